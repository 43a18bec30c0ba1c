#include "commit/tree_relay.h"

#include <algorithm>

namespace twinwarp {
namespace {

// The coordinator's machine spends most of its time on packets, so a node
// limits those to its parents. See journal/commit-grants.md.
constexpr Duration kMinBatchInterval = 3500 * kMicrosecond;
constexpr Duration kMeanPacketInterval = 8 * kMillisecond;
constexpr int kMaxPacketBacklogCount = 8;
// For the root's children. The coordinator of a large cluster needs that time
// for the updates themselves. See journal/voter-load.md.
constexpr Duration kRootPacketIntervalPerNode = 40 * kMicrosecond;
// Source reports wait for another packet at most this long after the last.
constexpr Duration kSourceReportInterval = 60 * kMillisecond;

}  // namespace

void TreeRelay::start_epoch(const pb::Configuration& configuration) {
  epoch_ = configuration.epoch();
  // The new epoch may discard the readings behind these; see is_tentative.
  if (!std::exchange(is_activated_, false)) own_update_.clear_watermarks();
  position_ = find_tree_position(configuration, context_.get_index());
  packet_interval_ =
      std::max(kMeanPacketInterval,
               position_.parents.size() == 1
                   ? kRootPacketIntervalPerNode * configuration.members_size()
                   : 0);
  own_update_.clear_reports();
  own_update_.clear_grant();
  own_awaited_times_.clear();
  relayed_updates_.clear_awaited_times();
  sent_count_ = 0;
  commit_point_.set_time(kMinTime);
  commit_waiters_.clear();
  backlog_end_time_ = send_time_ = kInfinitePast;
  for (auto& [child, batch] : std::exchange(early_batches_, {})) {
    receive_updates(child, batch);
  }
}

void TreeRelay::announce_commit(const pb::CommitPoint& point) {
  if (point.time() > commit_point_.time()) commit_point_ = point;
  std::set<NodeIndex> children;
  while (!commit_waiters_.empty() &&
         commit_waiters_.begin()->first <= commit_point_.time()) {
    children.insert(commit_waiters_.begin()->second);
    commit_waiters_.erase(commit_waiters_.begin());
  }
  for (const NodeIndex child : children) {
    context_.messenger.send_message(child, commit_point_);
  }
}

void TreeRelay::add_report(pb::Report report) {
  *own_update_.add_reports() = std::move(report);
  is_own_update_urgent_ = true;
}

void TreeRelay::set_grant(const pb::Grant& grant, bool is_urgent) {
  *own_update_.mutable_grant() = grant;
  is_own_update_urgent_ |= is_urgent;
}

void TreeRelay::add_watermark(pb::DurableWatermark watermark) {
  *own_update_.add_watermarks() = std::move(watermark);
  is_own_update_urgent_ = true;
}

void TreeRelay::await_commit(Time time) {
  own_awaited_times_.push_back(time);
  is_own_update_urgent_ = true;
}

void TreeRelay::receive_updates(NodeIndex child, pb::UpdateBatch& batch) {
  if (batch.epoch() > epoch_) {
    early_batches_.emplace_back(child, std::move(batch));
    return;
  }
  if (batch.epoch() == epoch_) {
    for (const Time time : batch.awaited_times()) {
      commit_waiters_.emplace(time, child);
      if (!position_.parents.empty()) relayed_updates_.add_awaited_times(time);
    }
  }
  visit_serialized_updates(batch, [this](const SerializedUpdate& update) {
    if (!position_.parents.empty() || accept_update(update))
      append_update(update, relayed_updates_);
  });
  announce_commit(commit_point_);
}

bool TreeRelay::accept_update(const SerializedUpdate& update) {
  auto& last = accepted_[update.node];
  const std::pair key(update.epoch, update.sequence);
  const std::uint64_t next_sequence =
      last.first == update.epoch ? last.second + 1 : 0;
  // After a gap in one tree, the other delivers the missing update and its
  // successors. Of an earlier epoch only the sources' entries count.
  if (key <= last ||
      (update.epoch == epoch_ && update.sequence != next_sequence)) {
    return false;
  }
  last = key;
  return true;
}

bool TreeRelay::is_flush_due(const SourceReportBuffer& source_reports) const {
  const Time now = context_.get_running_time();
  const bool is_urgent =
      is_own_update_urgent_ || !relayed_updates_.nodes().empty();
  if (!is_urgent && !source_reports.has_reports()) return false;
  // The next wave of a catch-up waits for this node's report.
  if (position_.parents.empty() || !own_update_.reports().empty()) return true;
  if (!is_urgent) return now - send_time_ >= kSourceReportInterval;
  return context_.messenger.has_buffered_messages(position_.parents.front()) ||
         (now - send_time_ >= kMinBatchInterval &&
          backlog_end_time_ - now <=
              (kMaxPacketBacklogCount - 1) * packet_interval_);
}

pb::UpdateBatch TreeRelay::take_own_update(SourceReportBuffer& source_reports) {
  pb::UpdateBatch batch;
  batch.set_epoch(epoch_);
  if (!std::exchange(is_own_update_urgent_, false) &&
      !source_reports.has_reports()) {
    return batch;
  }
  own_update_.set_is_tentative(!is_activated_);
  if (source_reports.has_reports()) {
    *own_update_.mutable_source_reports() = source_reports.take_reports();
  }
  append_update({context_.get_index(), epoch_, sent_count_++,
                 serialize_message(own_update_)},
                batch);
  own_update_.Clear();
  for (const Time time : std::exchange(own_awaited_times_, {}))
    batch.add_awaited_times(time);
  return batch;
}

pb::UpdateBatch TreeRelay::flush_updates(SourceReportBuffer& source_reports) {
  if (epoch_ == 0 || !is_flush_due(source_reports)) return {};
  const Time now = context_.get_running_time();
  send_time_ = now;
  backlog_end_time_ =
      std::min(std::max(backlog_end_time_, now) + packet_interval_,
               now + kMaxPacketBacklogCount * packet_interval_);
  const pb::UpdateBatch own = take_own_update(source_reports);
  pb::UpdateBatch batch = std::exchange(relayed_updates_, {});
  batch.set_epoch(epoch_);
  batch.mutable_awaited_times()->MergeFrom(own.awaited_times());
  visit_serialized_updates(own, [&batch](const SerializedUpdate& update) {
    append_update(update, batch);
  });
  if (position_.parents.empty()) return batch;
  context_.messenger.send_message(position_.parents.front(), batch);
  if (position_.parents.size() > 1 && !own.nodes().empty()) {
    context_.messenger.send_message(position_.parents.back(), own);
  }
  return {};
}

}  // namespace twinwarp
