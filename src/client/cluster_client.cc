#include "client/cluster_client.h"

#include <simdjson.h>

#include <algorithm>
#include <list>
#include <thread>
#include <utility>

namespace twinwarp {
namespace {

using std::chrono::nanoseconds;

constexpr Duration kAttemptTimeout = 10 * kSecond;
constexpr Duration kSuspicionDuration = 2 * kSecond;
constexpr Duration kRoutingInterval = kSecond;
constexpr Duration kMinRetryDelay = 5 * kMillisecond;
constexpr Duration kMaxRetryDelay = 100 * kMillisecond;
constexpr Duration kMaxHedgeDelay = 2 * kSecond;
// Allows for a link of 1 MB/s, so that hedging does not congest it further.
constexpr Duration kHedgeDelayPerByte = kMicrosecond;
constexpr std::size_t kMaxAttemptCount = 3;
constexpr std::size_t kMaxIdleConnectionCount = 16;

bool is_undecided(const ClientResponse& response) {
  return response.status == 429 || response.status >= 500;
}

}  // namespace

class ClusterClient::HedgedRequest final : public PendingRequest {
 public:
  HedgedRequest(ClusterClient& client, ClientRequest request,
                Callback<ClientResponse> done)
      : client_(client),
        request_(std::move(request)),
        done_(std::move(done)),
        timer_(client.io_context_),
        hedge_delay_(
            std::max(client.options_.hedge_delay,
                     std::min(4 * client.smoothed_latency_, kMaxHedgeDelay))) {}

  void start_attempt(Endpoint endpoint) {
    // The oldest attempt is kept: on a slow cluster it finishes first.
    if (attempts_.size() == kMaxAttemptCount) {
      attempts_.erase(std::next(attempts_.begin()));
    }
    const auto attempt = attempts_.insert(
        attempts_.end(),
        {endpoint, client_.acquire_connection(endpoint), SteadyClock::now()});
    attempt->connection->send_request(
        request_, [this, attempt](absl::StatusOr<ClientResponse> response) {
          handle_response(attempt, std::move(response));
        });
    schedule_attempt(hedge_delay_ +
                     static_cast<Duration>(request_.body.size()) *
                         kHedgeDelayPerByte);
  }

 private:
  struct Attempt {
    Endpoint endpoint = 0;
    std::unique_ptr<AsyncHttpClient> connection;
    SteadyClock::time_point start_time;
  };

  void schedule_attempt(Duration delay) {
    timer_.expires_after(nanoseconds(delay));
    // A handler that is already queued survives cancellation of the timer.
    timer_token_ = std::make_shared<bool>();
    timer_.async_wait([this, token = std::weak_ptr(timer_token_)](
                          boost::system::error_code /*error*/) {
      if (token.expired()) return;
      ++client_.retry_count_;
      if (!attempts_.empty()) {
        client_.suspect_endpoint(attempts_.back().endpoint);
        hedge_delay_ +=
            std::min(hedge_delay_, kMaxHedgeDelay - hedge_delay_) / 8;
      }
      start_attempt(client_.choose_endpoint());
    });
  }

  void handle_response(std::list<Attempt>::iterator position,
                       absl::StatusOr<ClientResponse> response) {
    Attempt attempt = std::move(*position);
    attempts_.erase(position);
    if (response.ok()) {
      client_.release_connection(attempt.endpoint,
                                 std::move(attempt.connection));
    }
    const bool is_decided =
        response.ok() ? !is_undecided(*response)
                      : attempt.endpoint < client_.options_.urls.size() &&
                            absl::IsInvalidArgument(response.status());
    if (!is_decided) {
      client_.last_error_ =
          response.ok() ? convert_to_status(*response) : response.status();
      client_.suspect_endpoint(attempt.endpoint);
      schedule_attempt(retry_delay_);
      retry_delay_ = std::min(2 * retry_delay_, kMaxRetryDelay);
      return;
    }
    const Duration latency = (SteadyClock::now() - attempt.start_time).count();
    client_.smoothed_latency_ += (latency - client_.smoothed_latency_) / 64;
    client_.endpoints_[attempt.endpoint].suspected_until = {};
    attempts_.clear();
    timer_token_.reset();
    timer_.cancel();
    // The callback may destroy this object.
    std::exchange(done_, nullptr)(std::move(response));
  }

  ClusterClient& client_;
  ClientRequest request_;
  Callback<ClientResponse> done_;
  std::list<Attempt> attempts_;
  boost::asio::steady_timer timer_;
  std::shared_ptr<bool> timer_token_;
  Duration hedge_delay_;
  Duration retry_delay_ = kMinRetryDelay;
};

ClusterClient::ClusterClient(boost::asio::io_context& io_context,
                             ClusterClientOptions options)
    : io_context_(io_context),
      options_(std::move(options)),
      routing_timer_(io_context) {
  for (const std::string& url : options_.urls) add_endpoint(url);
}

void ClusterClient::start_routing(
    absl::flat_hash_map<std::string, std::uint32_t> sensor_lps) {
  sensor_lps_ = std::move(sensor_lps);
  refresh_routing();
}

ClusterClient::Endpoint ClusterClient::find_primary(
    std::string_view sensor) const {
  const auto entry =
      sensor_lps_.find(absl::string_view(sensor.data(), sensor.size()));
  if (entry == sensor_lps_.end() || entry->second >= lp_primaries_.size()) {
    return 0;
  }
  return lp_primaries_[entry->second];
}

ClusterClient::Endpoint ClusterClient::choose_endpoint() {
  const Endpoint first = random_() % endpoints_.size();
  Endpoint least_recently_suspected = first;
  for (std::size_t offset = 0; offset < endpoints_.size(); ++offset) {
    const Endpoint endpoint = (first + offset) % endpoints_.size();
    if (is_usable(endpoint)) return endpoint;
    if (endpoints_[endpoint].suspected_until <
        endpoints_[least_recently_suspected].suspected_until) {
      least_recently_suspected = endpoint;
    }
  }
  return least_recently_suspected;
}

std::unique_ptr<PendingRequest> ClusterClient::send_until_decided(
    Endpoint endpoint, ClientRequest request, Callback<ClientResponse> done) {
  auto pending = std::make_unique<HedgedRequest>(*this, std::move(request),
                                                 std::move(done));
  pending->start_attempt(is_usable(endpoint) ? endpoint : choose_endpoint());
  return pending;
}

ClusterClient::Endpoint ClusterClient::add_endpoint(const std::string& url) {
  const auto [entry, is_new] =
      endpoints_by_url_.emplace(url, endpoints_.size());
  if (is_new) endpoints_.push_back({.url = url});
  return entry->second;
}

bool ClusterClient::is_usable(Endpoint endpoint) const {
  return endpoints_[endpoint].is_active &&
         endpoints_[endpoint].suspected_until <= SteadyClock::now();
}

void ClusterClient::suspect_endpoint(Endpoint endpoint) {
  endpoints_[endpoint].suspected_until =
      SteadyClock::now() + nanoseconds(kSuspicionDuration);
}

std::unique_ptr<AsyncHttpClient> ClusterClient::acquire_connection(
    Endpoint endpoint) {
  auto& idle_connections = endpoints_[endpoint].idle_connections;
  if (idle_connections.empty()) {
    return std::make_unique<AsyncHttpClient>(
        io_context_, ClientOptions{endpoints_[endpoint].url, options_.token,
                                   options_.ca_file, kAttemptTimeout});
  }
  auto connection = std::move(idle_connections.back());
  idle_connections.pop_back();
  return connection;
}

void ClusterClient::release_connection(
    Endpoint endpoint, std::unique_ptr<AsyncHttpClient> connection) {
  auto& idle_connections = endpoints_[endpoint].idle_connections;
  if (idle_connections.size() < kMaxIdleConnectionCount) {
    idle_connections.push_back(std::move(connection));
  }
}

void ClusterClient::refresh_routing() {
  routing_request_ = send_until_decided(
      choose_endpoint(), {.target = "/v1/routing"},
      [this](const absl::StatusOr<ClientResponse>& response) {
        // Without routing every node still forwards, so errors are not fatal.
        if (response.ok() && response->status == 200) {
          apply_routing(response->body);
        }
        routing_timer_.expires_after(nanoseconds(kRoutingInterval));
        routing_timer_.async_wait([this](boost::system::error_code error) {
          if (!error) refresh_routing();
        });
      });
}

void ClusterClient::apply_routing(const std::string& body) try {
  simdjson::dom::parser parser;
  const simdjson::dom::element routing = parser.parse(body);
  const std::uint64_t epoch = routing["epoch"];
  if (epoch <= routing_epoch_) return;
  absl::flat_hash_map<std::uint64_t, Endpoint> node_endpoints;
  for (const simdjson::dom::element node : routing["nodes"]) {
    const std::string url{std::string_view(node["url"])};
    if (url.empty()) continue;
    const Endpoint endpoint = add_endpoint(url);
    endpoints_[endpoint].is_active =
        std::string_view(node["state"]) != "evicted";
    node_endpoints[std::uint64_t(node["index"])] = endpoint;
  }
  lp_primaries_.clear();
  for (const std::uint64_t primary : routing["lp_primaries"]) {
    lp_primaries_.push_back(node_endpoints[primary]);
  }
  routing_epoch_ = epoch;
} catch (const simdjson::simdjson_error& error) {
  last_error_ = absl::InternalError(
      std::string("invalid response to GET /v1/routing: ") + error.what());
}

absl::StatusOr<std::string> fetch_from_any_node(
    const ClusterClientOptions& options, std::string_view target,
    Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + nanoseconds(timeout);
  while (true) {
    absl::Status error;
    bool is_any_node_running = false;
    for (const std::string& url : options.urls) {
      auto response = HttpClient({url, options.token, options.ca_file})
                          .send_request("GET", target);
      error = response.ok() ? convert_to_status(*response) : response.status();
      if (error.ok()) return std::move(response->body);
      if (!absl::IsUnavailable(error)) return error;
      is_any_node_running |= response.ok();
    }
    if (!is_any_node_running || std::chrono::steady_clock::now() > deadline) {
      return error;
    }
    std::this_thread::sleep_for(nanoseconds(kMaxRetryDelay));
  }
}

absl::StatusOr<absl::flat_hash_map<std::string, std::uint32_t>>
fetch_sensor_lps(const ClusterClientOptions& options) try {
  TWINWARP_ASSIGN_OR_RETURN(const std::string body,
                            fetch_from_any_node(options, "/v1/sensors"));
  simdjson::dom::parser parser;
  absl::flat_hash_map<std::string, std::uint32_t> sensor_lps;
  for (const simdjson::dom::element sensor : parser.parse(body)["sensors"]) {
    sensor_lps.emplace(std::string(std::string_view(sensor["name"])),
                       std::uint64_t(sensor["lp"]));
  }
  return sensor_lps;
} catch (const simdjson::simdjson_error& error) {
  return absl::InternalError(
      std::string("invalid response to GET /v1/sensors: ") + error.what());
}

}  // namespace twinwarp
