#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/lifetime.h"
#include "base/semaphore.h"
#include "history/segment.h"
#include "membership/peer_monitor.h"
#include "placement/placement.h"
#include "replication/replication.pb.h"
#include "replication/tail_pages.h"
#include "rpc/retry.h"

namespace twinwarp {

// One incarnation of a node, and how to reach it.
struct ReplicaAddress {
  PeerRoute route;
  std::uint64_t incarnation = 0;
};

// A primary's calls to replicas during the recovery of one epoch. No callback
// runs after its destruction, or within the call that it is given to.
class RecoveryClient {
 public:
  // The arguments must outlive the client.
  RecoveryClient(const NodeContext& context, const pb::Directive& directive,
                 PeerMonitor& monitor)
      : context_(context), directive_(directive), monitor_(monitor) {}

  const NodeContext& get_context() const { return context_; }
  const pb::Directive& get_directive() const { return directive_; }
  const pb::Directive::Recover& get_plan() const {
    return directive_.recover();
  }

  AsyncSemaphore& get_transfer_permits() { return transfer_permits_; }
  std::uint32_t get_page_size() const { return limits_.reading_count; }

  // Requires: `node` takes part in the epoch.
  ReplicaAddress get_address(NodeIndex node) const {
    return {node, find_member(get_plan().next(), node)->incarnation()};
  }

  // A call to a participant is repeated until it succeeds; the PeerMonitor ends
  // the epoch if that node or its link has failed. A call to an evicted node
  // may fail.
  template <typename Reply, typename Request>
  void call_replica(LpIndex lp, const ReplicaAddress& address, Lane lane,
                    Request request, Callback<Reply> done) {
    set_target(lp, address.incarnation, *request.mutable_target());
    const PeerRoute route = address.route;
    if (!is_participant(get_plan().next(), route.target)) {
      return call_evicted_replica(route, lane, request, std::move(done));
    }
    monitor_.watch_peer(route.target);
    if (lane == Lane::kBulk) watch_bulk_lane(route.target);
    const Duration delay = context_.get_heartbeat_interval();
    run_with_retries<Reply>(
        context_.tasks, RetrySchedule({delay, delay}),
        lifetime_.guard_callback([this, route, lane,
                                  request = std::move(request),
                                  start_time = context_.get_running_time()](
                                     Duration, int, Callback<Reply> reply) {
          check_call_duration(route.target, start_time);
          context_.messenger.call_peer<Reply>(
              route, lane, request, kRecoveryCallTimeout, std::move(reply));
        }),
        defer_callback<Reply>([this, route, lane, done = std::move(done)](
                                  absl::StatusOr<Reply> reply) {
          if (lane == Lane::kBulk) record_bulk_reply(route.target);
          // A node that refuses is in a later epoch, or fails its next
          // ping.
          if (reply.ok()) done(std::move(reply));
        }));
  }

  // Fences a node that is not in the epoch, through any route.
  void fence_evicted_replica(LpIndex lp, NodeIndex node,
                             Callback<RoutedReply<pb::FenceReply>> done) {
    pb::FenceRequest request;
    set_target(lp, 0, *request.mutable_target());
    send_hedged_call<pb::FenceReply>(
        context_.messenger,
        context_.list_recovery_routes(
            node, directive_.epoch() / context_.voters.size()),
        request, 2 * context_.get_call_timeout(),
        defer_callback(std::move(done)));
  }

 private:
  // The connection to one participant on Lane::kBulk.
  struct BulkLane {
    std::size_t call_count = 0;
    // The running time of the last reply, or of the first call after it.
    Time silence_start_time = 0;
    bool is_check_scheduled = false;
  };

  // It may have the only current copy, and be evicted for its bulk lane.
  template <typename Reply, typename Request>
  void call_evicted_replica(PeerRoute route, Lane lane, const Request& request,
                            Callback<Reply> done) {
    if (live_only_nodes_.contains(route.target)) lane = Lane::kLive;
    context_.messenger.call_peer<Reply>(
        route, lane, request, kRecoveryCallTimeout,
        defer_callback<Reply>([=, this](absl::StatusOr<Reply> reply) {
          if (lane == Lane::kLive || !absl::IsUnavailable(reply.status()))
            return done(std::move(reply));
          live_only_nodes_.insert(route.target);
          call_evicted_replica(route, lane, request, done);
        }));
  }

  void watch_bulk_lane(NodeIndex peer);
  void record_bulk_reply(NodeIndex peer);
  void schedule_lane_check(NodeIndex peer);
  void check_bulk_lane(NodeIndex peer);
  void check_call_duration(NodeIndex peer, Time start_time);

  void set_target(LpIndex lp, std::uint64_t incarnation,
                  pb::RecoveryTarget& target) const {
    target.set_epoch(directive_.epoch());
    target.set_incarnation(incarnation);
    target.set_lp(lp);
    target.mutable_previous()->set_epoch(get_plan().previous().epoch());
    target.mutable_previous()->set_time(directive_.commit_time());
    *target.mutable_previous()->mutable_batch_counts() =
        get_plan().batch_counts();
    *target.mutable_switches() = get_plan().switches();
  }

  // One envelope may carry the replies for hundreds of LPs, so each is handled
  // in a task of its own.
  template <typename Result>
  Callback<Result> defer_callback(Callback<Result> done) {
    return [&tasks = context_.tasks,
            guarded = lifetime_.guard_callback(std::move(done))](
               absl::StatusOr<Result> result) {
      tasks.post_task(WorkClass::kRecovery,
                      [call = guarded, result = std::move(result)]() mutable {
                        call(std::move(result));
                      });
    };
  }

  const NodeContext& context_;
  const pb::Directive& directive_;
  PeerMonitor& monitor_;
  const PageLimits limits_{context_.memory_budget_bytes};
  AsyncSemaphore transfer_permits_{limits_.transfer_count};
  std::map<NodeIndex, BulkLane> bulk_lanes_;
  std::set<NodeIndex> live_only_nodes_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
