#include "replication/log_writer.h"

#include <fmt/format.h>

#include <utility>

#include "history/codec.h"
#include "placement/placement.h"

namespace twinwarp {

LogWriter::LogWriter(const NodeContext& context,
                     const pb::Configuration& configuration,
                     ReplicaStore& replicas, PeerMonitor& monitor)
    : context_(context),
      epoch_(configuration.epoch()),
      replicas_(replicas),
      monitor_(monitor),
      lp_groups_(context.model.lp_count) {
  for (const LpIndex lp :
       list_primary_lps(configuration, context.get_index())) {
    const auto& nodes = get_replicas(configuration, lp);
    lp_groups_[lp] = &groups_[{nodes.begin() + 1, nodes.end()}];
    lp_groups_[lp]->lps.push_back(lp);
  }
}

void LogWriter::write_readings(const ReadingSet& readings) {
  for (const Reading& reading : readings) {
    const LpIndex lp = context_.model.get_sensor_lp(reading.sensor);
    append_reading(reading, *get_append(lp).mutable_readings());
  }
  for (auto& [backups, group] : groups_) {
    if (group.append.has_readings()) {
      send_append(backups, std::exchange(group.append, {}),
                  readings.begin()->time);
    }
  }
}

void LogWriter::write_batch(Time first_time, Time covered_time) {
  TWINWARP_CHECK(first_time > replicas_.get_commit_time());
  pb::BatchPosition position;
  position.set_primary(context_.get_index());
  position.set_batch_count(batch_count_ + 1);
  position.set_commit_time(replicas_.get_commit_time());
  std::size_t remaining_count = groups_.size();
  for (auto& [backups, group] : groups_) {
    if (--remaining_count == 0) ++batch_count_;
    group.append.mutable_covered_lps()->Add(group.lps.begin(), group.lps.end());
    group.append.set_covered_time(covered_time);
    *group.append.mutable_position() = position;
    group.change_encoder = {};
    send_append(backups, std::exchange(group.append, {}), first_time);
  }
}

void LogWriter::revoke_history(Time time, ObjectIndex object) {
  pb::Append& append = get_append(context_.model.object_lps[object]);
  append.add_revoked_objects(object);
  append.add_revoked_times(time);
}

void LogWriter::record_state(Time time, ObjectIndex object,
                             std::string_view state) {
  Group& group = *lp_groups_[context_.model.object_lps[object]];
  group.change_encoder.append_state(time, object, state,
                                    *group.append.mutable_changes());
}

void LogWriter::record_event(const Event& event) {
  append_event(
      event,
      *get_append(context_.model.object_lps[event.receiver]).mutable_events());
}

Time LogWriter::get_undurable_time() const {
  // After a failure, writes are dropped.
  Time time = status_.ok() ? kMaxTime : kInfinitePast;
  for (const Write& write : writes_) time = std::min(time, write.first_time);
  return time;
}

void LogWriter::await_durable_before(Time time, StatusCallback done) {
  const auto last = std::find_if(
      writes_.rbegin(), writes_.rend(),
      [time](const Write& write) { return write.first_time < time; });
  if (last == writes_.rend() || !status_.ok()) return done(status_);
  last->waiters.push_back(std::move(done));
}

void LogWriter::send_append(const std::vector<NodeIndex>& backups,
                            pb::Append append, Time first_time) {
  if (!status_.ok()) return;
  append.set_epoch(epoch_);
  Write& write = writes_.emplace_back(Write{
      first_time, batch_count_, backups.size() + 1, append.ByteSizeLong()});
  undurable_bytes_ += write.byte_count;
  for (const NodeIndex node : backups) {
    context_.messenger.call_peer<pb::Empty>(
        node, Lane::kLive, append, context_.extend_timeout(kAppendTimeout),
        lifetime_.guard_callback(
            [this, node, &write](const absl::StatusOr<pb::Empty>& reply) {
              if (!reply.ok()) return fail_writes(node, reply.status());
              monitor_.record_reply(node);
              finish_copy(write);
            }));
  }
  replicas_.append_history(std::move(append));
  replicas_.await_durable(
      lifetime_.guard_callback([this, &write] { finish_copy(write); }));
}

void LogWriter::finish_copy(Write& write) {
  --write.awaited_count;
  while (!writes_.empty() && writes_.front().awaited_count == 0) {
    const auto waiters = std::move(writes_.front().waiters);
    durable_batch_count_ = writes_.front().batch_count;
    undurable_bytes_ -= writes_.front().byte_count;
    writes_.pop_front();
    for (const StatusCallback& done : waiters) done(absl::OkStatus());
  }
}

void LogWriter::fail_writes(NodeIndex node, const absl::Status& error) {
  // A replica that refuses is in a later epoch, or fails the next ping.
  if (absl::IsUnavailable(error)) monitor_.suspect_peer(node);
  status_ = absl::UnavailableError(
      fmt::format("node {} cannot write to its replica: {}",
                  context_.get_index(), std::string(error.message())));
  for (Write& write : writes_) {
    for (const StatusCallback& done : std::exchange(write.waiters, {})) {
      done(status_);
    }
  }
}

}  // namespace twinwarp
