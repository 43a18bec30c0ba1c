#include "replication/recovery_client.h"

#include "membership/bulk_ping.h"

namespace twinwarp {

void RecoveryClient::watch_bulk_lane(NodeIndex peer) {
  BulkLane& lane = bulk_lanes_[peer];
  if (lane.call_count++ == 0)
    lane.silence_start_time = context_.get_running_time();
  if (!lane.is_check_scheduled) schedule_lane_check(peer);
}

void RecoveryClient::record_bulk_reply(NodeIndex peer) {
  BulkLane& lane = bulk_lanes_.at(peer);
  --lane.call_count;
  lane.silence_start_time = context_.get_running_time();
}

void RecoveryClient::schedule_lane_check(NodeIndex peer) {
  bulk_lanes_.at(peer).is_check_scheduled = true;
  context_.tasks.schedule_timer(
      context_.get_silent_link_timeout() / 6,
      lifetime_.guard_callback([this, peer] { check_bulk_lane(peer); }));
}

// A call may wait for the peer's tasks or disk, but a ping does not.
void RecoveryClient::check_bulk_lane(NodeIndex peer) {
  BulkLane& lane = bulk_lanes_.at(peer);
  lane.is_check_scheduled = false;
  if (lane.call_count == 0) return;
  const Duration timeout = std::max(context_.get_silent_link_timeout(),
                                    2 * context_.get_failure_timeout(peer));
  if (context_.get_running_time() - lane.silence_start_time >= timeout)
    return monitor_.report_failed_transfer(peer);
  send_bulk_ping(context_.messenger, peer, timeout,
                 lifetime_.guard_callback([this, &lane](bool has_reply) {
                   if (has_reply)
                     lane.silence_start_time = context_.get_running_time();
                 }));
  schedule_lane_check(peer);
}

// After kRecoveryTimeout, the coordinator would repeat the same recovery.
void RecoveryClient::check_call_duration(NodeIndex peer, Time start_time) {
  if (context_.get_running_time() - start_time >=
      context_.extend_timeout(2 * kRecoveryCallTimeout)) {
    monitor_.report_failed_transfer(peer);
  }
}

}  // namespace twinwarp
