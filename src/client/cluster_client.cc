#include "client/cluster_client.h"

#include <algorithm>
#include <list>
#include <set>
#include <utility>

#include "base/compression.h"
#include "base/retry_policy.h"

namespace twinwarp {
namespace {

using std::chrono::nanoseconds;

constexpr Duration kAttemptTimeout = 10 * kSecond;
// How long a node is avoided. In a failover most nodes answer 503, and they are
// still a better choice than one that does not respond.
constexpr Duration kTimeoutEjectionDuration = 2 * kSecond;
constexpr Duration kErrorEjectionDuration = 200 * kMillisecond;
// Routing is fetched at the short interval while it is unknown or doubtful.
constexpr Duration kShortRoutingInterval = 500 * kMillisecond;
constexpr Duration kLongRoutingInterval = 10 * kSecond;
constexpr Duration kIdleConnectionTimeout = 30 * kSecond;
constexpr RetryPolicy kRequestRetryPolicy{.initial_delay = 5 * kMillisecond,
                                          .max_delay = 100 * kMillisecond};
constexpr Duration kMaxHedgeDelay = 2 * kSecond;
// Each copy of a command is audited, and waits for the same control nodes. So
// one is sent only after the silence that gets a node evicted.
constexpr Duration kCommandHedgeDelay = kSecond;
// Allows for a link of 1 MB/s, so that hedging does not congest it further.
constexpr Duration kHedgeDelayPerByte = kMicrosecond;
// For this long after a Retry-After, a request is hedged only once a node that
// works would have answered it.
constexpr Duration kOverloadDuration = 5 * kSecond;
constexpr Duration kOverloadHedgeDelay = 3 * kSecond;
// Meanwhile the routing is fetched for a request that has waited this long, and
// at most at this interval. It tells a silent node from an overloaded one.
constexpr Duration kOverloadRoutingInterval = kSecond;
// A saturated cluster replaces a silent primary only after 1 s. Before most of
// that has passed, a copy is only more work for that primary.
constexpr Duration kSaturatedHedgeDelay = 600 * kMillisecond;
constexpr Duration kMaxRetryAfter = 5 * kSecond;
constexpr std::size_t kMaxAttemptCount = 3;
// A chain of standbys may be a cycle.
constexpr std::size_t kMaxStandbyCount = 8;
constexpr std::size_t kMaxIdleConnectionCount = 16;

// A batch shrinks to about a quarter. See journal/heavy-ingest.md.
void compress_body(ClientRequest& request) {
  constexpr std::size_t kMinCompressedBytes = 1500;
  // A lower level leaves the digits without entropy coding.
  constexpr int kRequestCompressionLevel = 1;
  if (request.body.size() < kMinCompressedBytes) return;
  request.body = compress_bytes(request.body, kRequestCompressionLevel);
  request.headers.emplace_back("Content-Encoding", "zstd");
}

bool is_undecided(const ClientResponse& response) {
  return response.status == 429 || response.status >= 500;
}

}  // namespace

bool is_rejection(const absl::StatusOr<ClientResponse>& response) {
  return response.ok() ? response->status == 401 || response->status == 403
                       : absl::IsInvalidArgument(response.status());
}

void mark_as_copy(ClientRequest& request) {
  const std::pair<std::string, std::string> header("Twinwarp-Copy", "true");
  if (std::ranges::count(request.headers, header) == 0)
    request.headers.push_back(header);
}

class ClusterClient::HedgedRequest final : public PendingRequest {
 public:
  HedgedRequest(ClusterClient& client, ClientRequest request,
                Callback<ClientResponse> done)
      : client_(client),
        request_(std::move(request)),
        done_(std::move(done)),
        timer_(client.io_context_),
        hedge_delay_(client.get_hedge_delay(
            std::max(client.options_.hedge_delay,
                     request_.method == "DELETE" ? kCommandHedgeDelay : 0))),
        transfer_delay_(std::ssize(request_.body) * kHedgeDelayPerByte) {
    // Only a cluster on loopback addresses has no TLS.
    if (request_.allows_compression &&
        client.options_.urls.front().starts_with("https:")) {
      compress_body(request_);
    }
  }

  ~HedgedRequest() override {
    if (is_for_primary_ && done_) client_.primary_requests_.erase(this);
    release_attempts();
  }

  // Each attempt then goes to the standby of the last one's node. Attempts that
  // have lost run to their end, which keeps their connections and shows that
  // their nodes respond again.
  void start_at_primary(Endpoint primary) {
    is_for_primary_ = true;
    client_.primary_requests_.insert(this);
    start_attempt(choose_standby(primary), client_.get_standby_delay());
  }

  void start_at_endpoint(Endpoint endpoint) {
    start_attempt(client_.choose_endpoint(endpoint), hedge_delay_);
  }

  // Returns a node to ask for the routing, if the last attempt has been in
  // progress since `time`.
  std::optional<Endpoint> find_standby_if_overdue(
      SteadyClock::time_point time) const {
    if (attempts_.empty() || attempts_.back().start_time > time) return {};
    return choose_standby(last_endpoint_);
  }

  void leave_endpoints(const std::set<Endpoint>& replaced) {
    if (replaced.contains(last_endpoint_)) schedule_attempt(0);
  }

 private:
  // The next attempt follows after `delay` without a response.
  void start_attempt(Endpoint endpoint, Duration delay) {
    // The oldest attempt is kept: on a slow cluster it finishes first.
    if (attempts_.size() == kMaxAttemptCount) {
      const auto abandoned = std::next(attempts_.begin());
      client_.eject_silent_endpoint(abandoned->endpoint);
      attempts_.erase(abandoned);
    }
    const bool is_copy =
        is_for_primary_ && !std::ranges::all_of(attempts_, &Attempt::is_copy);
    ClientRequest request = request_;
    if (is_copy) mark_as_copy(request);
    const auto attempt = attempts_.insert(
        attempts_.end(), {endpoint, client_.acquire_connection(endpoint),
                          SteadyClock::now(), this, is_copy});
    attempt->connection->send_request(
        std::move(request),
        [&client = client_, attempt](absl::StatusOr<ClientResponse> response) {
          if (attempt->owner == nullptr)
            return client.finish_released_attempt(attempt, response);
          attempt->owner->handle_response(attempt, std::move(response));
        });
    last_endpoint_ = endpoint;
    schedule_attempt(delay + transfer_delay_);
  }

  // Returns the first usable node without an attempt among `endpoint` and its
  // chain of standbys. Unlike random nodes, those have connections already.
  Endpoint choose_standby(Endpoint endpoint) const {
    for (std::size_t count = 0; count < kMaxStandbyCount; ++count) {
      if (client_.is_usable(endpoint) &&
          std::ranges::count(attempts_, endpoint, &Attempt::endpoint) == 0) {
        return endpoint;
      }
      endpoint = client_.endpoints_[endpoint].standby.value_or(endpoint);
    }
    return client_.choose_endpoint();
  }

  // A firewall may block most nodes. So once the chain of standbys is silent,
  // every second attempt goes to an endpoint that is known to be reachable.
  Endpoint choose_next_endpoint() const {
    const Endpoint standby = choose_standby(last_endpoint_);
    const std::vector<EndpointState>& states = client_.endpoints_;
    const bool is_chain_silent =
        attempts_.size() == kMaxAttemptCount || states[standby].is_silent;
    if (!is_chain_silent || is_reachable(standby) ||
        is_reachable(last_endpoint_)) {
      return standby;
    }
    std::optional<Endpoint> best;
    for (Endpoint endpoint = 0; endpoint < states.size(); ++endpoint) {
      const bool is_busy =
          states[endpoint].is_node &&
          std::ranges::count(attempts_, endpoint, &Attempt::endpoint) > 0;
      if (is_reachable(endpoint) && !is_busy &&
          (!best ||
           states[endpoint].decision_time > states[*best].decision_time)) {
        best = endpoint;
      }
    }
    return best.value_or(standby);
  }

  bool is_reachable(Endpoint endpoint) const {
    const EndpointState& state = client_.endpoints_[endpoint];
    return endpoint < client_.options_.urls.size() ||
           (state.decision_time && !state.is_silent);
  }

  void release_attempts() {
    if (!is_for_primary_ || attempts_.empty()) return attempts_.clear();
    for (Attempt& attempt : attempts_) attempt.owner = nullptr;
    client_.released_attempts_.splice(client_.released_attempts_.end(),
                                      attempts_);
  }

  // The cluster is overloaded, so another node would only add a hop.
  void back_off(Endpoint endpoint, Duration retry_after) {
    client_.overload_end_time_ =
        SteadyClock::now() + nanoseconds(kOverloadDuration);
    hedge_delay_ = std::max(hedge_delay_, kOverloadHedgeDelay);
    retry_after = std::min(retry_after, kMaxRetryAfter);
    last_endpoint_ = endpoint;
    schedule_attempt(std::uniform_int_distribution<Duration>(
                         retry_after, retry_after * 5 / 4)(client_.random_),
                     endpoint);
  }

  void schedule_attempt(Duration delay, std::optional<Endpoint> endpoint = {}) {
    timer_.expires_after(nanoseconds(delay));
    // A handler that is already queued survives cancellation of the timer.
    timer_token_ = std::make_shared<bool>();
    timer_.async_wait([this, endpoint, token = std::weak_ptr(timer_token_)](
                          boost::system::error_code /*error*/) {
      if (token.expired()) return;
      ++client_.retry_count_;
      if (attempts_.size() > 1)
        hedge_delay_ =
            std::max(hedge_delay_, std::min(2 * hedge_delay_, kMaxHedgeDelay));
      const Endpoint next = endpoint ? *endpoint : choose_next_endpoint();
      // Each further connection costs the only known node a handshake.
      if (!attempts_.empty() && attempts_.back().endpoint == next) {
        hedge_delay_ = std::max(hedge_delay_, kMaxHedgeDelay);
      }
      start_attempt(next, hedge_delay_);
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
    bool is_decided = response.ok()
                          ? !is_undecided(*response)
                          : attempt.endpoint < client_.options_.urls.size() &&
                                absl::IsInvalidArgument(response.status());
    if (is_rejection(response)) {
      rejecting_endpoints_.insert(attempt.endpoint);
      is_decided &= is_rejection_final(rejecting_endpoints_.size(),
                                       client_.endpoints_.size());
    }
    if (!is_decided) {
      client_.last_error_ =
          response.ok() ? convert_to_status(*response) : response.status();
      if (response.ok() && response->retry_after > 0) {
        return back_off(attempt.endpoint, response->retry_after);
      }
      client_.eject_endpoint(attempt.endpoint,
                             response.ok() && !is_rejection(response)
                                 ? kErrorEjectionDuration
                                 : kTimeoutEjectionDuration);
      // The schedule has no deadline, so it always yields a delay.
      schedule_attempt(retry_schedule_.take_next_delay(0).value_or(0));
      return;
    }
    const Duration latency = (SteadyClock::now() - attempt.start_time).count();
    client_.smoothed_latency_ += (latency - client_.smoothed_latency_) / 64;
    client_.record_decision(attempt.endpoint);
    if (response.ok() && response->is_saturated) {
      client_.saturation_end_time_ =
          SteadyClock::now() + nanoseconds(kOverloadDuration);
    }
    // While the whole cluster waits, a delay says nothing about one node.
    for (const Attempt& other : attempts_) {
      if (other.start_time < attempt.start_time)
        client_.eject_silent_endpoint(other.endpoint);
    }
    client_.record_epoch(attempt.endpoint, response.ok() ? response->epoch : 0);
    client_.primary_requests_.erase(this);
    release_attempts();
    timer_token_.reset();
    timer_.cancel();
    // The callback may destroy this object.
    std::exchange(done_, nullptr)(std::move(response));
  }

  ClusterClient& client_;
  ClientRequest request_;
  Callback<ClientResponse> done_;
  std::list<Attempt> attempts_;
  bool is_for_primary_ = false;
  Endpoint last_endpoint_ = 0;
  std::set<Endpoint> rejecting_endpoints_;
  boost::asio::steady_timer timer_;
  std::shared_ptr<bool> timer_token_;
  Duration hedge_delay_;
  const Duration transfer_delay_;
  RetrySchedule retry_schedule_{kRequestRetryPolicy};
};

ClusterClient::ClusterClient(boost::asio::io_context& io_context,
                             ClusterClientOptions options)
    : io_context_(io_context),
      options_(std::move(options)),
      maintenance_timer_(io_context) {
  for (const std::string& url : options_.urls) add_endpoint(url);
}

void ClusterClient::start_routing(SensorLps sensor_lps) {
  sensor_lps_ = std::move(sensor_lps);
  handle_maintenance_tick();
}

void ClusterClient::await_routing(std::function<void()> done) {
  if (!routing_request_) return done();
  on_routing_ = std::move(done);
}

ClusterClient::Endpoint ClusterClient::find_primary(
    std::string_view sensor) const {
  const auto entry =
      sensor_lps_.find(absl::string_view(sensor.data(), sensor.size()));
  return entry == sensor_lps_.end() ? 0 : find_lp_primary(entry->second);
}

ClusterClient::Endpoint ClusterClient::find_lp_primary(std::uint32_t lp) const {
  return lp < lp_primaries_.size() ? lp_primaries_[lp] : 0;
}

ClusterClient::Endpoint ClusterClient::choose_endpoint(
    std::optional<Endpoint> preferred) {
  if (preferred && is_usable(*preferred)) return *preferred;
  const Endpoint first = random_() % endpoints_.size();
  Endpoint least_recently_ejected = first;
  for (std::size_t offset = 0; offset < endpoints_.size(); ++offset) {
    const Endpoint endpoint = (first + offset) % endpoints_.size();
    if (is_usable(endpoint)) return endpoint;
    if (endpoints_[endpoint].ejected_until <
        endpoints_[least_recently_ejected].ejected_until) {
      least_recently_ejected = endpoint;
    }
  }
  return least_recently_ejected;
}

std::unique_ptr<PendingRequest> ClusterClient::send_until_decided(
    Endpoint endpoint, ClientRequest request, Callback<ClientResponse> done) {
  auto pending = std::make_unique<HedgedRequest>(*this, std::move(request),
                                                 std::move(done));
  pending->start_at_endpoint(endpoint);
  return pending;
}

std::unique_ptr<PendingRequest> ClusterClient::send_to_primary(
    Endpoint primary, ClientRequest request, Callback<ClientResponse> done) {
  auto pending = std::make_unique<HedgedRequest>(*this, std::move(request),
                                                 std::move(done));
  pending->start_at_primary(primary);
  return pending;
}

void ClusterClient::finish_released_attempt(
    std::list<Attempt>::iterator attempt,
    const absl::StatusOr<ClientResponse>& response) {
  if (response.ok()) {
    if (!is_undecided(*response) && !is_rejection(response))
      record_decision(attempt->endpoint);
    release_connection(attempt->endpoint, std::move(attempt->connection));
  }
  released_attempts_.erase(attempt);
}

Duration ClusterClient::get_hedge_delay(Duration min_delay) const {
  const SteadyClock::time_point now = SteadyClock::now();
  return std::max({min_delay, std::min(4 * smoothed_latency_, kMaxHedgeDelay),
                   now < saturation_end_time_ ? kSaturatedHedgeDelay : 0,
                   now < overload_end_time_ ? kOverloadHedgeDelay : 0});
}

ClusterClient::Endpoint ClusterClient::add_endpoint(const std::string& url) {
  const auto [entry, is_new] =
      endpoints_by_url_.emplace(url, endpoints_.size());
  if (is_new) endpoints_.push_back({.url = url});
  return entry->second;
}

bool ClusterClient::is_usable(Endpoint endpoint) const {
  return endpoints_[endpoint].is_active &&
         endpoints_[endpoint].ejected_until <= SteadyClock::now();
}

void ClusterClient::eject_endpoint(Endpoint endpoint, Duration duration) {
  endpoints_[endpoint].ejected_until =
      SteadyClock::now() + nanoseconds(duration);
}

void ClusterClient::eject_silent_endpoint(Endpoint endpoint) {
  eject_endpoint(endpoint, kTimeoutEjectionDuration);
  endpoints_[endpoint].is_silent = true;
}

void ClusterClient::record_decision(Endpoint endpoint) {
  endpoints_[endpoint].ejected_until = {};
  endpoints_[endpoint].decision_time = SteadyClock::now();
  endpoints_[endpoint].is_silent = false;
}

std::unique_ptr<AsyncHttpClient> ClusterClient::acquire_connection(
    Endpoint endpoint) {
  auto& idle_connections = endpoints_[endpoint].idle_connections;
  if (idle_connections.empty()) {
    return std::make_unique<AsyncHttpClient>(
        io_context_, ClientOptions{endpoints_[endpoint].url, options_.token,
                                   options_.ca_file, kAttemptTimeout});
  }
  auto connection = std::move(idle_connections.back().connection);
  idle_connections.pop_back();
  return connection;
}

void ClusterClient::release_connection(
    Endpoint endpoint, std::unique_ptr<AsyncHttpClient> connection) {
  auto& idle_connections = endpoints_[endpoint].idle_connections;
  if (idle_connections.size() < kMaxIdleConnectionCount) {
    idle_connections.push_back({std::move(connection), SteadyClock::now()});
  }
}

void ClusterClient::handle_maintenance_tick() {
  const SteadyClock::time_point now = SteadyClock::now();
  for (EndpointState& endpoint : endpoints_) {
    std::erase_if(endpoint.idle_connections, [&](const IdleConnection& idle) {
      return now > idle.release_time + nanoseconds(kIdleConnectionTimeout);
    });
  }
  const bool is_routing_due =
      routing_epoch_ == 0 || lower_epoch_count_ > 0 ||
      now > routing_time_ + nanoseconds(kLongRoutingInterval);
  if (is_routing_due && !routing_request_) refresh_routing(choose_endpoint());
  refresh_routing_in_overload(now);
  maintenance_timer_.expires_after(nanoseconds(kShortRoutingInterval));
  maintenance_timer_.async_wait([this](boost::system::error_code error) {
    if (!error) handle_maintenance_tick();
  });
}

void ClusterClient::refresh_routing_in_overload(SteadyClock::time_point now) {
  const SteadyClock::time_point time =
      now - nanoseconds(kOverloadRoutingInterval);
  // A request that began in an overload keeps its delay.
  if (now > overload_end_time_ + nanoseconds(kOverloadHedgeDelay) ||
      routing_time_ > time || routing_request_) {
    return;
  }
  for (const HedgedRequest* request : primary_requests_) {
    if (const auto standby = request->find_standby_if_overdue(time))
      return refresh_routing(*standby);
  }
}

void ClusterClient::record_epoch(Endpoint endpoint, std::uint64_t epoch) {
  if (epoch != 0 && routing_epoch_ != 0 && epoch != routing_epoch_ &&
      epoch != std::exchange(announced_epoch_, epoch)) {
    refresh_routing(endpoint);
  }
}

void ClusterClient::refresh_routing(Endpoint endpoint) {
  routing_time_ = SteadyClock::now();
  routing_request_ = send_until_decided(
      endpoint, {.target = "/v1/routing"},
      [this](const absl::StatusOr<ClientResponse>& response) {
        routing_request_.reset();
        // Without routing every node still forwards, so errors are not fatal.
        const absl::StatusOr<Routing> routing =
            response.ok() ? parse_routing(response->body) : response.status();
        if (routing.ok()) apply_routing(*routing);
        if (on_routing_) std::exchange(on_routing_, nullptr)();
      });
}

void ClusterClient::apply_routing(const Routing& routing) {
  // One node may be outdated, but after a restore every epoch is lower.
  constexpr int kMaxLowerEpochCount = 3;
  if (routing.epoch < routing_epoch_ &&
      ++lower_epoch_count_ <= kMaxLowerEpochCount)
    return;
  lower_epoch_count_ = 0;
  routing_epoch_ = routing.epoch;
  // The nodes that have been evicted, or have lost all their primary roles.
  std::set<Endpoint> replaced(lp_primaries_.begin(), lp_primaries_.end());
  std::vector<Endpoint> node_endpoints;
  for (const Routing::Node& node : routing.nodes) {
    const Endpoint endpoint = add_endpoint(node.url);
    if (std::exchange(endpoints_[endpoint].is_active, !node.is_evicted) &&
        node.is_evicted) {
      replaced.insert(endpoint);
    }
    endpoints_[endpoint].is_node = true;
    node_endpoints.push_back(endpoint);
  }
  lp_primaries_.clear();
  for (std::size_t lp = 0; lp < routing.lp_primaries.size(); ++lp) {
    const Endpoint primary = node_endpoints[routing.lp_primaries[lp]];
    const Endpoint standby = node_endpoints[routing.lp_standbys[lp]];
    lp_primaries_.push_back(primary);
    if (standby != primary) endpoints_[primary].standby = standby;
    replaced.erase(primary);
  }
  for (const Endpoint endpoint : replaced)
    eject_endpoint(endpoint, kErrorEjectionDuration);
  for (HedgedRequest* request : primary_requests_)
    request->leave_endpoints(replaced);
}

}  // namespace twinwarp
