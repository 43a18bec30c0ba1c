#include "client/hedged_fetch.h"

#include <chrono>
#include <list>
#include <memory>

#include "client/async_http_client.h"

namespace twinwarp {
namespace {

constexpr std::chrono::seconds kFetchHedgeDelay(2);

class HedgedFetch {
 public:
  HedgedFetchResult fetch_body(const ClusterClientOptions& options,
                               std::string_view target) {
    for (const std::string& url : options.urls) {
      start_attempt({url, options.token, options.ca_file}, target);
      do {
        has_progress_ = false;
        io_context_.restart();
        io_context_.run_for(kFetchHedgeDelay);
        if (is_decided()) return std::move(result_);
      } while (has_progress_ && !io_context_.stopped());
    }
    do {
      io_context_.restart();
    } while (io_context_.run() > 0 && !is_decided());
    if (!is_decided() && rejection_count_ > 0) {
      result_.body = is_rejection_final(rejection_count_, options.urls.size())
                         ? rejection_
                         : absl::UnavailableError(rejection_.message());
    }
    return std::move(result_);
  }

 private:
  bool is_decided() const {
    return !absl::IsUnavailable(result_.body.status());
  }

  // The attempt stops io_context_ when it ends.
  void start_attempt(ClientOptions options, std::string_view target) {
    const auto body = std::make_shared<std::string>();
    const auto append_body = [this, body](std::string_view piece) {
      body->append(piece);
      has_progress_ = true;
      return absl::OkStatus();
    };
    const auto record_result = [this,
                                body](absl::StatusOr<ClientResponse> response) {
      io_context_.stop();
      const absl::Status status =
          response.ok() ? convert_to_status(*response) : response.status();
      if (is_rejection(response)) {
        ++rejection_count_;
        return rejection_.Update(status);
      }
      result_.has_response |= response.ok();
      result_.body = std::move(*body);
      if (!status.ok()) result_.body = status;
    };
    clients_.emplace_back(io_context_, std::move(options))
        .send_request(
            {.target = std::string(target), .consume_body = append_body},
            record_result);
  }

  boost::asio::io_context io_context_;
  std::list<AsyncHttpClient> clients_;
  HedgedFetchResult result_{absl::UnavailableError("options.urls is empty")};
  absl::Status rejection_;
  std::size_t rejection_count_ = 0;
  bool has_progress_ = false;
};

}  // namespace

HedgedFetchResult fetch_with_hedging(const ClusterClientOptions& options,
                                     std::string_view target) {
  return HedgedFetch().fetch_body(options, target);
}

}  // namespace twinwarp
