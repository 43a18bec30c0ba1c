#include "client/event_consumer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/strings/match.h"
#include "client/blocking_retry.h"
#include "client/http_client.h"
#include "client/routing.h"

namespace twinwarp {
namespace {

constexpr RetryPolicy kEventRetryPolicy{20 * kMillisecond, kSecond};
constexpr Duration kEventRetryTimeout = 30 * kSecond;
// A node sends a progress marker or an error within 4 s.
constexpr Duration kEventSilenceTimeout = 5 * kSecond;

class EventConnection {
 public:
  EventConnection(const ClusterClientOptions& options,
                  std::map<std::string, std::string> parameters,
                  const EventHandler& handle_events)
      : options_(options),
        parameters_(std::move(parameters)),
        handle_events_(handle_events) {
    // Without markers, a search for rare events would look like a dead node.
    const auto types = parameters_.find("types");
    if (types == parameters_.end() || parameters_.contains("follow")) return;
    drops_markers_ = !absl::StrContains(types->second, "progress");
    if (drops_markers_) types->second += ",progress";
  }

  // Reads from the next node. kUnavailable means that another may succeed.
  absl::Status read_from_next_node() {
    HttpClient client(
        {choose_url(), options_.token, options_.ca_file, kEventSilenceTimeout});
    TWINWARP_RETURN_IF_ERROR(discover_nodes(client));
    buffer_.clear();
    return client.stream_body(
        "/v1/events" + encode_url_query(parameters_),
        std::bind_front(&EventConnection::handle_text, this));
  }

  // Whether events have arrived since the last call.
  bool poll_progress() { return std::exchange(has_progress_, false); }
  const absl::Status& get_handler_status() const { return handler_status_; }

 private:
  // Every second attempt uses a given URL, since a firewall may block all
  // discovered ones.
  const std::string& choose_url() {
    if (attempt_count_++ % 2 == 1 && !discovered_urls_.empty())
      return discovered_urls_[discovered_index_++ % discovered_urls_.size()];
    return options_.urls[given_index_++ % options_.urls.size()];
  }

  absl::Status discover_nodes(HttpClient& client) {
    TWINWARP_ASSIGN_OR_RETURN(const ClientResponse response,
                              client.send_request("GET", "/v1/routing"));
    TWINWARP_RETURN_IF_ERROR(convert_to_status(response));
    TWINWARP_ASSIGN_OR_RETURN(const Routing routing,
                              parse_routing(response.body));
    for (const Routing::Node& node : routing.nodes) {
      if (std::ranges::count(options_.urls, node.url) == 0 &&
          std::ranges::count(discovered_urls_, node.url) == 0) {
        discovered_urls_.push_back(node.url);
      }
    }
    return absl::OkStatus();
  }

  absl::Status handle_text(std::string_view text) {
    buffer_ += text;
    std::vector<ReceivedEvent> events;
    std::size_t start = 0;
    for (std::size_t end = 0;
         (end = buffer_.find('\n', start)) != std::string::npos;
         start = end + 1) {
      std::string line = buffer_.substr(start, end - start);
      const auto entry = nlohmann::json::parse(line, nullptr, false);
      // The last line of an aborted response has its error.
      if (!entry.contains("cursor")) break;
      events.push_back({entry.at("cursor"), entry.at("type"),
                        entry.value("object", ""), std::move(line)});
    }
    buffer_.erase(0, start);
    if (events.empty()) return absl::OkStatus();
    has_progress_ = true;
    parameters_.erase("from");
    parameters_["cursor"] = events.back().cursor;
    std::erase_if(events, [this](const ReceivedEvent& event) {
      return drops_markers_ && event.type == "progress";
    });
    handler_status_ = handle_events_(events, parameters_["cursor"]);
    return handler_status_;
  }

  const ClusterClientOptions& options_;
  std::vector<std::string> discovered_urls_;
  std::map<std::string, std::string> parameters_;
  const EventHandler& handle_events_;
  bool drops_markers_ = false;
  std::size_t attempt_count_ = 0;
  std::size_t given_index_ = 0;
  std::size_t discovered_index_ = 0;
  // An incomplete line.
  std::string buffer_;
  bool has_progress_ = false;
  absl::Status handler_status_;
};

}  // namespace

absl::Status consume_events(const ClusterClientOptions& options,
                            std::map<std::string, std::string> parameters,
                            const EventHandler& handle_events) {
  const auto timeout = parameters.contains("follow")
                           ? std::nullopt
                           : std::optional(kEventRetryTimeout);
  EventConnection connection(options, std::move(parameters), handle_events);
  absl::Status status;
  bool is_final = false;
  const auto attempt_read = [&] {
    status = connection.read_from_next_node();
    is_final =
        !connection.get_handler_status().ok() ||
        !(absl::IsUnavailable(status) || absl::IsResourceExhausted(status));
    if (!is_final) spdlog::warn("resuming: {}", std::string(status.message()));
    return is_final || connection.poll_progress();
  };
  while (retry_until_done(kEventRetryPolicy, timeout, attempt_read) &&
         !is_final) {
  }
  return status;
}

}  // namespace twinwarp
