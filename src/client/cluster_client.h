#pragma once

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <chrono>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/async_http_client.h"
#include "client/routing.h"

namespace twinwarp {

struct ClusterClientOptions {
  // Base URLs of one or more nodes; the others are discovered.
  std::vector<std::string> urls;
  std::string token;
  std::string ca_file;
  // The minimum wait for a response before a request is also sent to another
  // node. See journal/writer-failover.md.
  Duration hedge_delay = 100 * kMillisecond;
  // The same before a request to a primary is also sent to its standby.
  Duration standby_delay = 25 * kMillisecond;
};

// Whether a node has refused the token, or has an invalid URL or certificate.
bool is_rejection(const absl::StatusOr<ClientResponse>& response);

// Up to two nodes may have outdated credentials. So a rejection is final only
// from three nodes, or from most of the `node_count` known ones.
inline bool is_rejection_final(std::size_t rejection_count,
                               std::size_t node_count) {
  return rejection_count > std::min<std::size_t>(node_count / 2, 2);
}

// Keeps the node from counting the refusals of `request`, because another
// request has the same readings.
void mark_as_copy(ClientRequest& request);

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

  boost::asio::io_context& get_io_context() const { return io_context_; }

  // Starts to follow the membership and the placement of LPs.
  void start_routing(SensorLps sensor_lps);
  // Calls `done`, possibly at once, when no request for those is in progress.
  void await_routing(std::function<void()> done);

  // Returns the last known primary of `sensor`, or else the first URL.
  Endpoint find_primary(std::string_view sensor) const;
  Endpoint find_lp_primary(std::uint32_t lp) const;

  // Returns `preferred` or a random endpoint, avoiding those that failed
  // recently.
  Endpoint choose_endpoint(std::optional<Endpoint> preferred = {});

  // Sends `request` to `endpoint`, and to other nodes after a connection
  // failure, a status of 429 or 5xx, a rejection that is not final, or a slow
  // response. Fails only if the options are invalid. `done` never runs within
  // this call.
  [[nodiscard]] std::unique_ptr<PendingRequest> send_until_decided(
      Endpoint endpoint, ClientRequest request, Callback<ClientResponse> done);

  // Likewise, but the second node is the standby of `primary`, and attempts in
  // progress outlive the request.
  [[nodiscard]] std::unique_ptr<PendingRequest> send_to_primary(
      Endpoint primary, ClientRequest request, Callback<ClientResponse> done);

  // A request to a primary is overdue after this long.
  Duration get_standby_delay() const {
    return get_hedge_delay(options_.standby_delay);
  }

  // The number of attempts after the first, over all requests.
  std::uint64_t get_retry_count() const { return retry_count_; }
  // The error of the latest failed attempt.
  const absl::Status& get_last_error() const { return last_error_; }

 private:
  class HedgedRequest;
  using SteadyClock = std::chrono::steady_clock;

  struct Attempt {
    Endpoint endpoint = 0;
    std::unique_ptr<AsyncHttpClient> connection;
    SteadyClock::time_point start_time;
    // Null once its request has ended.
    HedgedRequest* owner = nullptr;
    // It started while an attempt that is no copy was in progress.
    bool is_copy = false;
  };

  struct IdleConnection {
    std::unique_ptr<AsyncHttpClient> connection;
    SteadyClock::time_point release_time;
  };

  struct EndpointState {
    std::string url;
    // False for a node that the cluster has evicted.
    bool is_active = true;
    // False for a load balancer.
    bool is_node = false;
    SteadyClock::time_point ejected_until;
    // When it last decided a request, and whether it has been silent since.
    std::optional<SteadyClock::time_point> decision_time;
    bool is_silent = false;
    // Of one of the LPs of which it is the primary.
    std::optional<Endpoint> standby;
    std::vector<IdleConnection> idle_connections;
  };

  // Returns `min_delay`, or more if the cluster is slow or overloaded.
  Duration get_hedge_delay(Duration min_delay) const;
  Endpoint add_endpoint(const std::string& url);
  bool is_usable(Endpoint endpoint) const;
  void eject_endpoint(Endpoint endpoint, Duration duration);
  void eject_silent_endpoint(Endpoint endpoint);
  void record_decision(Endpoint endpoint);
  std::unique_ptr<AsyncHttpClient> acquire_connection(Endpoint endpoint);
  void release_connection(Endpoint endpoint,
                          std::unique_ptr<AsyncHttpClient> connection);
  void finish_released_attempt(std::list<Attempt>::iterator attempt,
                               const absl::StatusOr<ClientResponse>& response);
  void handle_maintenance_tick();
  void refresh_routing_in_overload(SteadyClock::time_point now);
  // `endpoint` has sent `epoch` in a response.
  void record_epoch(Endpoint endpoint, std::uint64_t epoch);
  void refresh_routing(Endpoint endpoint);
  void apply_routing(const Routing& routing);

  boost::asio::io_context& io_context_;
  ClusterClientOptions options_;
  std::vector<EndpointState> endpoints_;
  absl::flat_hash_map<std::string, Endpoint> endpoints_by_url_;
  std::list<Attempt> released_attempts_;
  // Those of send_to_primary that are undecided.
  std::set<HedgedRequest*> primary_requests_;
  SensorLps sensor_lps_;
  std::vector<Endpoint> lp_primaries_;
  std::uint64_t routing_epoch_ = 0;
  // The last one for which record_epoch has fetched the routing.
  std::uint64_t announced_epoch_ = 0;
  // Of consecutive routings with an epoch below routing_epoch_.
  int lower_epoch_count_ = 0;
  std::minstd_rand random_{std::random_device()()};
  Duration smoothed_latency_ = 0;
  std::uint64_t retry_count_ = 0;
  absl::Status last_error_;
  SteadyClock::time_point overload_end_time_;
  SteadyClock::time_point saturation_end_time_;
  SteadyClock::time_point routing_time_;
  boost::asio::steady_timer maintenance_timer_;
  std::unique_ptr<PendingRequest> routing_request_;
  std::function<void()> on_routing_;
};

}  // namespace twinwarp
