#include "replication/log_writer.h"

#include <fmt/format.h>

#include <utility>

#include "history/codec.h"
#include "placement/placement.h"

namespace twinwarp {

LogWriter::LogWriter(const NodeContext& context,
                     const pb::Configuration& configuration,
                     const pb::RecoveryTarget& target, ReplicaStore& replicas)
    : context_(context),
      replicas_(replicas),
      lp_groups_(context.model.lp_count) {
  std::map<std::vector<NodeIndex>, QuorumLog::Options> logs;
  for (const LpIndex lp :
       list_primary_lps(configuration, context.get_index())) {
    std::vector<NodeIndex> members = list_log_members(configuration, lp);
    lp_groups_[lp] = &groups_[members];
    pb::SyncRequest& start = logs[std::move(members)].start;
    start.add_lps(lp);
    start.add_reading_digests(
        replicas.summarize_tail(lp, target.previous()).reading_digest());
  }
  for (auto& [members, options] : logs) {
    *options.start.mutable_target() = target;
    options.start.set_primary(context.get_index());
    options.start.set_primary_incarnation(context.self.incarnation());
    *options.start.mutable_epoch_ends() = configuration.epoch_ends();
    options.quorum_size = context.get_replica_count();
    for (const NodeIndex node : members) {
      options.members.push_back(
          {node, find_member(configuration, node)->incarnation(),
           options.members.size() >= context.get_replica_count()});
    }
    // The send queues have a quarter of the budget.
    options.max_retained_bytes = context.memory_budget_bytes / 32 / logs.size();
    options.on_progress = std::bind_front(&LogWriter::finish_writes, this);
    writes_.push_back({.log = &groups_.at(members).log.emplace(
                           context, replicas, std::move(options)),
                       .first_time = kMinTime});
  }
}

void LogWriter::tick() {
  if (!status_.ok()) return;
  for (auto& [members, group] : groups_) group.log->tick();
}

void LogWriter::write_readings(const ReadingSet& readings) {
  for (const Reading& reading : readings) {
    const LpIndex lp = context_.model.get_sensor_lp(reading.sensor);
    append_reading(reading, *get_append(lp).mutable_readings());
  }
  for (auto& [members, group] : groups_) {
    if (group.append.has_readings()) send_append(group, readings.begin()->time);
  }
}

void LogWriter::write_batch(Time first_time, Time covered_time) {
  TWINWARP_CHECK(first_time > replicas_.get_commit_time());
  pb::BatchPosition position;
  position.set_primary(context_.get_index());
  position.set_batch_count(batch_count_ + 1);
  position.set_commit_time(replicas_.get_commit_time());
  std::size_t remaining_count = groups_.size();
  for (auto& [members, group] : groups_) {
    if (--remaining_count == 0) ++batch_count_;
    group.append.set_covered_time(covered_time);
    *group.append.mutable_position() = position;
    group.change_encoder = {};
    send_append(group, first_time);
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

void LogWriter::send_append(Group& group, Time first_time) {
  pb::Append append = std::exchange(group.append, {});
  if (!status_.ok()) return;
  const std::size_t byte_count = group.log->append_record(append);
  writes_.push_back({&*group.log, group.log->get_last_index(), first_time,
                     batch_count_, byte_count});
  undurable_bytes_ += byte_count;
}

void LogWriter::finish_writes(const absl::Status& status) {
  if (!status_.ok()) return;
  if (!status.ok()) {
    status_ = absl::UnavailableError(
        fmt::format("node {} cannot write to its log: {}", context_.get_index(),
                    std::string(status.message())));
    for (Write& write : writes_) {
      for (const StatusCallback& done : std::exchange(write.waiters, {}))
        done(status_);
    }
    return;
  }
  while (!writes_.empty() &&
         writes_.front().log->is_durable(writes_.front().record_index)) {
    const auto waiters = std::move(writes_.front().waiters);
    durable_batch_count_ = writes_.front().batch_count;
    undurable_bytes_ -= writes_.front().byte_count;
    writes_.pop_front();
    for (const StatusCallback& done : waiters) done(absl::OkStatus());
  }
}

}  // namespace twinwarp
