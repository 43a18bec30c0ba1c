#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <cstdint>
#include <memory>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/async_http_client.h"

namespace twinwarp {

struct ClusterClientOptions {
  // Base URLs of one or more nodes; the others are discovered.
  std::vector<std::string> urls;
  std::string token;
  std::string ca_file;
  // The minimum wait for a response before a request is also sent to another
  // node. See journal/writer-failover.md.
  Duration hedge_delay = 250 * kMillisecond;
};

// A request in progress. Destruction cancels it, and is allowed in its
// callback.
class PendingRequest {
 public:
  virtual ~PendingRequest() = default;
};

// Sends idempotent requests to a cluster until some node decides them. Use it
// only on the thread that runs `io_context`. It must outlive its requests.
class ClusterClient {
 public:
  // An index into the client's list of URLs; stable for its lifetime.
  using Endpoint = std::size_t;

  // Requires: options.urls is not empty.
  ClusterClient(boost::asio::io_context& io_context,
                ClusterClientOptions options);

  // Starts to follow the placement of LPs. `sensor_lps` maps names to LPs.
  void start_routing(
      absl::flat_hash_map<std::string, std::uint32_t> sensor_lps);

  // Returns the last known primary of `sensor`, or else the first URL.
  Endpoint find_primary(std::string_view sensor) const;

  // Returns a random endpoint, avoiding those that failed recently.
  Endpoint choose_endpoint();

  // Sends `request` to `endpoint`, and to other nodes after a connection
  // failure, a status of 429 or 5xx, or a slow response. Fails only if the
  // options are invalid. `done` never runs within this call.
  [[nodiscard]] std::unique_ptr<PendingRequest> send_until_decided(
      Endpoint endpoint, ClientRequest request, Callback<ClientResponse> done);

  // The number of attempts after the first, over all requests.
  std::uint64_t get_retry_count() const { return retry_count_; }
  // The error of the latest failed attempt.
  const absl::Status& get_last_error() const { return last_error_; }

 private:
  class HedgedRequest;
  using SteadyClock = std::chrono::steady_clock;

  struct EndpointState {
    std::string url;
    // False for a node that the cluster has evicted.
    bool is_active = true;
    SteadyClock::time_point suspected_until;
    std::vector<std::unique_ptr<AsyncHttpClient>> idle_connections;
  };

  Endpoint add_endpoint(const std::string& url);
  bool is_usable(Endpoint endpoint) const;
  void suspect_endpoint(Endpoint endpoint);
  std::unique_ptr<AsyncHttpClient> acquire_connection(Endpoint endpoint);
  void release_connection(Endpoint endpoint,
                          std::unique_ptr<AsyncHttpClient> connection);
  void refresh_routing();
  void apply_routing(const std::string& body);

  boost::asio::io_context& io_context_;
  ClusterClientOptions options_;
  std::vector<EndpointState> endpoints_;
  absl::flat_hash_map<std::string, Endpoint> endpoints_by_url_;
  absl::flat_hash_map<std::string, std::uint32_t> sensor_lps_;
  std::vector<Endpoint> lp_primaries_;
  std::uint64_t routing_epoch_ = 0;
  std::minstd_rand random_{std::random_device()()};
  Duration smoothed_latency_ = 0;
  std::uint64_t retry_count_ = 0;
  absl::Status last_error_;
  boost::asio::steady_timer routing_timer_;
  std::unique_ptr<PendingRequest> routing_request_;
};

// Sends one GET request to each URL in turn, and returns the first 2xx body.
// Repeats this for up to `timeout` while a node answers 503. Blocks.
absl::StatusOr<std::string> fetch_from_any_node(
    const ClusterClientOptions& options, std::string_view target,
    Duration timeout = 30 * kSecond);

// Returns the LP of each sensor, for start_routing. Blocks.
absl::StatusOr<absl::flat_hash_map<std::string, std::uint32_t>>
fetch_sensor_lps(const ClusterClientOptions& options);

}  // namespace twinwarp
