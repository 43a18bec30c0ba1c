#include "commit/tree_reducer.h"

#include <algorithm>
#include <utility>

#include "flow/flow_controller.h"
#include "membership/slow_node_detector.h"

namespace twinwarp {
namespace {

void merge_report(pb::Report& merged, pb::Report report) {
  if (merged.epoch() == 0) return merged.Swap(&report);
  if (report.minimum_time() < merged.minimum_time()) {
    merged.set_minimum_time(report.minimum_time());
    merged.set_minimum_node(report.minimum_node());
  }
  if (report.has_unwritten_time() &&
      (!merged.has_unwritten_time() ||
       report.unwritten_time() < merged.unwritten_time())) {
    merged.set_unwritten_time(report.unwritten_time());
  }
  if (report.has_window_width() &&
      (!merged.has_window_width() ||
       report.window_width() < merged.window_width())) {
    merged.set_window_width(report.window_width());
  }
  merged.mutable_bulk_busy_times()->insert(report.bulk_busy_times().begin(),
                                           report.bulk_busy_times().end());
  merge_load_report(report.load(), *merged.mutable_load());
  if (report.max_delay().duration() > merged.max_delay().duration()) {
    *merged.mutable_max_delay() = report.max_delay();
  }
  merged.mutable_primaries()->MergeFrom(report.primaries());
  merged.mutable_batch_counts()->MergeFrom(report.batch_counts());
  merged.set_in_flight_count(merged.in_flight_count() +
                             report.in_flight_count());
  merged.set_lost_segment_count(merged.lost_segment_count() +
                                report.lost_segment_count());
  merged.set_missing_segment_count(merged.missing_segment_count() +
                                   report.missing_segment_count());
  merged.set_committed_event_count(merged.committed_event_count() +
                                   report.committed_event_count());
  merged.set_rolled_back_count(merged.rolled_back_count() +
                               report.rolled_back_count());
  if (report.is_ingest_blocked()) merged.set_is_ingest_blocked(true);
  if (report.is_disk_nearly_full()) merged.set_is_disk_nearly_full(true);
  if (report.is_free_space_low()) merged.set_is_free_space_low(true);
  if (report.is_revocation_overdue()) merged.set_is_revocation_overdue(true);
  if (report.has_flow())
    merge_flow_report(report.flow(), *merged.mutable_flow());
  merged.set_failed_object_count(merged.failed_object_count() +
                                 report.failed_object_count());
  for (const pb::FailedObject& failure : report.failed_objects()) {
    if (merged.failed_objects_size() == kMaxProblemCount) break;
    *merged.add_failed_objects() = failure;
  }
  merged.set_disagreement_count(merged.disagreement_count() +
                                report.disagreement_count());
  for (const pb::ObjectDisagreement& disagreement : report.disagreements()) {
    if (merged.disagreements_size() == kMaxProblemCount) break;
    *merged.add_disagreements() = disagreement;
  }
  for (const NodeIndex node : report.awaited_nodes()) {
    add_awaited_node(node, merged);
  }
  for (const std::string& problem : report.problems()) {
    if (merged.problems_size() < kMaxProblemCount) merged.add_problems(problem);
  }
}

}  // namespace

void add_awaited_node(NodeIndex node, pb::Report& report) {
  if (std::ranges::count(report.awaited_nodes(), node) == 0) {
    report.add_awaited_nodes(node);
  }
}

TreeReducer::TreeReducer(const NodeContext& context,
                         const pb::Configuration& configuration)
    : context_(context),
      epoch_(configuration.epoch()),
      position_(find_tree_position(configuration, context.get_index())) {}

void TreeReducer::forward_directive(const pb::Directive& directive) {
  for (const NodeIndex child : position_.children) {
    context_.messenger.send_message(child, directive);
  }
  reductions_.emplace_back(merge_report)
      .await_parts(position_.children.size() + 1,
                   std::bind_front(&TreeReducer::send_report, this));
}

void TreeReducer::add_own_report(pb::Report report) {
  report.set_epoch(epoch_);
  report.set_minimum_node(context_.get_index());
  add_report(context_.get_index(), std::move(report));
}

void TreeReducer::add_report(NodeIndex node, pb::Report report) {
  // After a lost report only a new epoch continues.
  if (report.wave() != next_waves_[node]) return;
  const std::uint64_t position = next_waves_[node]++ - first_wave_;
  TWINWARP_CHECK(position < reductions_.size());
  reductions_[position].add_part(std::move(report));
  if (reductions_.front().has_parts()) return;
  reductions_.pop_front();
  ++first_wave_;
}

void TreeReducer::send_report(pb::Report report) const {
  if (position_.parent != context_.get_index()) {
    return context_.messenger.send_message(position_.parent, report);
  }
  pb::RootReport root;
  root.mutable_report()->Swap(&report);
  context_.messenger.send_message(position_.parent, root);
}

}  // namespace twinwarp
