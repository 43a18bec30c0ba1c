#include "sources/hold_registrar.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

#include "cluster/timeouts.h"
#include "sources/hold_owners.h"
#include "sources/source_table.h"

namespace twinwarp {
namespace {

// With one, a hold would wait for its predecessor at each level of the tree.
// More would add to the load of a slow coordinator.
constexpr std::size_t kMaxOutstandingRequestCount = 4;

}  // namespace

// It grows with the failovers of a large cluster, after which all gateways
// would otherwise register again, but not beyond the silence that evicts a
// node. All nodes must agree on it, so neither the load nor added nodes count.
Duration get_hold_cache_timeout(const pb::Genesis& genesis) {
  const pb::Settings& settings = genesis.settings();
  TimeoutBackoff idle_backoff;
  idle_backoff.set_cluster_size(0, genesis.node_count());
  const Duration timeout = idle_backoff.get_timeout(settings.failure_timeout());
  return std::max({2 * settings.failure_timeout(), timeout,
                   std::min(2 * timeout, kEvictionTimeout)}) +
         settings.round_interval();
}

HoldRegistrar::HoldRegistrar(const NodeContext& context, ClusterView& view,
                             const ClusterClock& clock)
    : context_(context), view_(view), clock_(clock) {
  context.messenger.register_service<pb::RelayedHolds, pb::HoldReply>(
      [this](Peer, pb::RelayedHolds& request, Callback<pb::HoldReply> reply) {
        auto& entries = *request.mutable_holds()->mutable_entries();
        queue_holds(0, {{std::make_move_iterator(entries.begin()),
                         std::make_move_iterator(entries.end())},
                        {std::move(reply)}});
      });
}

RequestArrival HoldRegistrar::describe_arrival(Duration age) const {
  return {
      .epoch = view_.configuration.epoch(),
      .source_version = view_.source_version,
      .time = clock_.is_synchronized()
                  ? clock_.get_time() - context_.tasks.get_max_input_age() - age
                  : kMinTime,
      .running_time = context_.get_running_time()};
}

pb::HoldRequest::Entry HoldRegistrar::create_entry(
    const std::string& source, Time watermark, const RequestArrival& arrival) {
  pb::HoldRequest::Entry entry;
  entry.set_source(source);
  entry.set_watermark(watermark);
  entry.set_epoch(arrival.epoch);
  entry.set_source_version(arrival.source_version);
  entry.set_arrival_time(arrival.time);
  return entry;
}

void HoldRegistrar::register_source(const pb::HoldRequest::Entry& entry,
                                    const RequestArrival& arrival,
                                    Duration timeout,
                                    Callback<std::uint64_t> done) {
  const std::string& source = entry.source();
  if (!clock_.is_confirmed()) {
    return done(absl::UnavailableError(fmt::format(
        "node {} does not know the cluster's time yet", context_.get_index())));
  }
  // Only the coordinator decides that a watermark is too far ahead, because a
  // hypervisor may have stopped all clocks of this machine.
  const bool is_ahead = is_too_far_ahead(entry.watermark(), clock_.get_time(),
                                         context_.get_settings());
  const bool is_behind = !is_ahead && !is_current(entry.watermark(), arrival);
  const auto renewal = renewals_.find(source);
  const bool are_areas_accepted =
      renewal != renewals_.end() &&
      renewal->second.token_id == entry.token_id() &&
      has_same_areas(renewal->second.areas, entry.areas());
  // Such a watermark still advances a holder that lags.
  if (is_behind && (entry.areas().names().empty() || are_areas_accepted))
    return done(get_source_version());
  // At another source_version, the known hold may have followed a close.
  if (!is_ahead && is_hold_known(source) && are_areas_accepted &&
      arrival.source_version == view_.source_version &&
      !must_store_watermark(source, entry.decided_time())) {
    record_renewal(source);
    return done(get_source_version());
  }
  const auto pending =
      std::make_shared<Callback<std::uint64_t>>(std::move(done));
  const auto handle_reply = [this, source, pending, is_behind,
                             version = get_source_version(),
                             areas = entry.areas(), token_id = entry.token_id(),
                             decided_time = entry.decided_time(),
                             request_time = context_.get_running_time(),
                             suspended_duration = get_suspended_duration()](
                                const absl::StatusOr<pb::HoldReply>& reply) {
    const Callback<std::uint64_t> done = std::exchange(*pending, nullptr);
    if (!done) return;
    if (!reply.ok()) return done(reply.status());
    for (const pb::HoldRequest::Entry& forbidden : reply->forbidden_entries()) {
      if (forbidden.source() == source &&
          has_same_areas(forbidden.areas(), areas))
        return done(create_hold_owner_error(source));
    }
    if (is_behind) return done(version);
    if (std::ranges::count(reply->refused_sources(), source) > 0) {
      return done(absl::ResourceExhaustedError(fmt::format(
          "source \"{}\" cannot hold the commit point: {} sources already do",
          source, kMaxHolderCount)));
    }
    if (std::ranges::count(reply->aborted_sources(), source) > 0) {
      return done(absl::AbortedError(
          fmt::format("the request may have arrived before source \"{}\" was "
                      "closed; repeat it to start a new hold",
                      source)));
    }
    // No later hold may use the watermark of this request.
    if (std::ranges::count(reply->closed_sources(), source) > 0)
      return done(std::uint64_t{0});
    if (std::ranges::count(reply->deferred_sources(), source) > 0) {
      return done(absl::UnavailableError(
          fmt::format("source \"{}\" is being closed", source)));
    }
    replied_source_version_ =
        std::max(replied_source_version_, reply->source_version());
    if (reply->source_version() >= view_.source_version &&
        std::ranges::count(reply->wrong_clock_sources(), source) == 0) {
      view_.holders.insert(source);
      renewals_[source].stored_watermark = decided_time;
      renewals_[source].suspended_duration = suspended_duration;
      renewals_[source].request_time = request_time;
      renewals_[source].areas = areas;
      renewals_[source].token_id = token_id;
      record_renewal(source);
    }
    done(reply->source_version());
  };
  context_.tasks.schedule_timer(timeout, [handle_reply] {
    handle_reply(
        absl::UnavailableError("the coordinator did not answer in time"));
  });
  // The first reply counts, or else the last error.
  const std::size_t tree_count = std::max<std::size_t>(view_.parents.size(), 1);
  const auto pending_count = std::make_shared<std::size_t>(tree_count);
  const auto handle_first_reply =
      [handle_reply,
       pending_count](const absl::StatusOr<pb::HoldReply>& reply) {
        if (--*pending_count == 0 || reply.ok()) handle_reply(reply);
      };
  pb::HoldRequest::Entry sent_entry = entry;
  sent_entry.set_is_owner_check(is_behind);
  for (std::size_t tree = 0; tree < tree_count; ++tree)
    queue_holds(tree, {{sent_entry}, {handle_first_reply}});
}

void HoldRegistrar::start_epoch() {
  replied_source_version_ = 0;
  for (std::size_t tree = 0; tree < uplinks_.size(); ++tree) {
    for (const auto& [id, waiters] :
         std::exchange(uplinks_.at(tree).sent_waiters, {})) {
      for (const auto& done : waiters)
        done(absl::UnavailableError("new epoch"));
    }
    send_request(tree);
  }
}

bool HoldRegistrar::is_hold_known(const std::string& source) const {
  // A close does not wait for a node that was evicted while it was suspended.
  // The suspension also delays the timeouts by which it notices the eviction.
  const Duration timeout = context_.get_settings().failure_timeout();
  if (context_.tasks.get_max_input_age() >= timeout) return false;
  // Nodes that are cut off together respond to each other, but get no waves.
  if (context_.get_running_time() - view_.directive_time >=
      get_hold_cache_timeout(context_.genesis)) {
    return false;
  }
  const auto renewal = renewals_.find(source);
  // A directive that ends such a gap may have been sent before a close.
  return view_.holders.contains(source) && renewal != renewals_.end() &&
         renewal->second.request_time >= view_.reconnection_time &&
         get_suspended_duration() - renewal->second.suspended_duration <
             timeout &&
         context_.clock.get_monotonic_time() - renewal->second.monotonic_time <
             get_max_hold(context_.get_settings(), source) / 2;
}

void HoldRegistrar::record_renewal(const std::string& source) {
  renewals_[source].monotonic_time = context_.clock.get_monotonic_time();
  if (renewals_.size() <= 2 * view_.holders.size()) return;
  std::erase_if(renewals_, [this](const auto& renewal) {
    return !view_.holders.contains(renewal.first);
  });
}

Duration HoldRegistrar::get_suspended_duration() const {
  return context_.clock.get_monotonic_time() - context_.get_running_time();
}

std::uint64_t HoldRegistrar::get_source_version() const {
  return std::max(view_.source_version, replied_source_version_);
}

bool HoldRegistrar::is_current(Time watermark,
                               const RequestArrival& arrival) const {
  const Time now = clock_.get_time();
  // The limit keeps a request from outlasting the record of a close.
  const Duration wait_duration = std::min(
      context_.get_running_time() - arrival.running_time, kRequestTimeout);
  return watermark >= now - wait_duration - clock_.get_unconfirmed_lead() -
                          kCurrentSourceLag &&
         !is_too_far_ahead(watermark, now, context_.get_settings());
}

bool HoldRegistrar::must_store_watermark(const std::string& source,
                                         Time watermark) const {
  // A smaller advance may be lost, because a new coordinator starts max_hold
  // afresh. This bounds the writes for a source that is always in the future.
  constexpr Duration kMinStoredLead = kSecond;
  Time known_time = clock_.get_time();
  if (const auto renewal = renewals_.find(source); renewal != renewals_.end())
    known_time = std::max(known_time, renewal->second.stored_watermark);
  return watermark > known_time + kMinStoredLead &&
         !is_too_far_ahead(watermark, clock_.get_time(),
                           context_.get_settings());
}

void HoldRegistrar::queue_holds(std::size_t tree, Holds holds) {
  Holds& queued = uplinks_.at(tree).queued;
  std::ranges::move(holds.entries, std::back_inserter(queued.entries));
  std::ranges::move(holds.waiters, std::back_inserter(queued.waiters));
  send_request(tree);
}

void HoldRegistrar::send_request(std::size_t tree) {
  Uplink& uplink = uplinks_.at(tree);
  const Time now = context_.get_running_time();
  const Duration interval = context_.get_heartbeat_interval();
  if (uplink.queued.waiters.empty() ||
      uplink.sent_waiters.size() == kMaxOutstandingRequestCount ||
      (!uplink.sent_waiters.empty() && now < uplink.next_send_time)) {
    return;
  }
  Holds holds = std::exchange(uplink.queued, {});
  const std::uint64_t id = ++uplink.last_request_id;
  uplink.sent_waiters[id] = std::move(holds.waiters);
  pb::RelayedHolds request;
  for (pb::HoldRequest::Entry& entry : holds.entries)
    *request.mutable_holds()->add_entries() = std::move(entry);
  if (!view_.is_connected) {
    return finish_request(
        tree, id,
        absl::UnavailableError(fmt::format(
            "node {} cannot reach the coordinator", context_.get_index())));
  }
  uplink.next_send_time = now + interval;
  context_.tasks.schedule_timer(interval, [this, tree] { send_request(tree); });
  const auto call_node = [&](NodeIndex node, const auto& message) {
    context_.messenger.call_peer<pb::HoldReply>(
        node, Lane::kLive, message, 2 * context_.get_call_timeout(),
        [this, tree, id](const absl::StatusOr<pb::HoldReply>& reply) {
          finish_request(tree, id, reply);
        });
  };
  if (view_.parents.empty())
    return call_node(context_.get_index(), request.holds());
  // A new epoch may have left this node only one parent.
  call_node(view_.parents[tree % view_.parents.size()], request);
}

void HoldRegistrar::finish_request(std::size_t tree, std::uint64_t id,
                                   const absl::StatusOr<pb::HoldReply>& reply) {
  const auto request = uplinks_.at(tree).sent_waiters.extract(id);
  if (request.empty()) return;
  for (const auto& done : request.mapped()) done(reply);
  send_request(tree);
}

}  // namespace twinwarp
