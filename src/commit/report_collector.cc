#include "commit/report_collector.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "flow/flow_controller.h"
#include "placement/placement.h"
#include "placement/terms.h"

namespace twinwarp {
namespace {

void merge_gvt(pb::Report& merged, NodeIndex node, const pb::Report& report) {
  if (report.minimum_time() < merged.minimum_time()) {
    merged.set_minimum_time(report.minimum_time());
    merged.set_minimum_node(node);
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
  merged.mutable_primaries()->MergeFrom(report.primaries());
  merged.mutable_batch_counts()->MergeFrom(report.batch_counts());
  merged.set_in_flight_count(merged.in_flight_count() +
                             report.in_flight_count());
}

void merge_health(pb::Report& merged, const pb::Report& report) {
  merged.mutable_node_loads()->insert(report.node_loads().begin(),
                                      report.node_loads().end());
  merged.set_task_duration(
      std::max(merged.task_duration(), report.task_duration()));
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
  if (!report.zone_risk().empty()) merged.set_zone_risk(report.zone_risk());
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

ReportCollector::ReportCollector(const pb::Configuration& configuration) {
  for (const NodeIndex node : list_primaries(configuration)) {
    const bool is_recovering = !is_term_continued(configuration, node);
    next_waves_[node] = is_recovering ? 0 : 1;
    recovering_count_ += is_recovering ? 1 : 0;
  }
  if (recovering_count_ == 0) first_wave_ = 1;
  for (const pb::Member& member : configuration.members()) {
    if (is_participant(configuration, member.index()) &&
        !next_waves_.contains(member.index())) {
      latest_reports_[member.index()];
    }
  }
}

std::optional<pb::Report> ReportCollector::add_report(
    NodeIndex node, const pb::Report& report) {
  const auto next_wave = next_waves_.find(node);
  if (next_wave == next_waves_.end()) {
    latest_reports_.at(node) = report;
    return std::nullopt;
  }
  ++next_wave->second;
  const std::uint64_t index = report.wave() - first_wave_;
  if (index == waves_.size()) waves_.emplace_back();
  Wave& wave = waves_.at(index);
  if (wave.report_count++ == 0) {
    wave.merged = report;
    wave.merged.set_minimum_node(node);
  } else {
    merge_gvt(wave.merged, node, report);
    merge_health(wave.merged, report);
  }
  if (report.machine_load().is_saturated())
    wave.merged.add_saturated_primaries(node);
  if (wave.report_count <
      (first_wave_ == 0 ? recovering_count_ : next_waves_.size()))
    return std::nullopt;
  TWINWARP_CHECK(index == 0);
  pb::Report merged = std::move(wave.merged);
  waves_.pop_front();
  ++first_wave_;
  for (const auto& [other, latest] : latest_reports_) {
    merge_health(merged, latest);
    // Only the report of a wave shows that a replica has all of its segments.
    if (latest.wave() == 0)
      merged.set_missing_segment_count(merged.missing_segment_count() + 1);
  }
  return merged;
}

std::vector<NodeIndex> ReportCollector::list_awaited_primaries() const {
  std::vector<NodeIndex> nodes;
  for (const auto& [node, wave] : next_waves_) {
    if (wave == first_wave_) nodes.push_back(node);
  }
  return nodes;
}

std::uint64_t ReportCollector::get_broadcast_wave() const {
  std::uint64_t wave = std::max<std::uint64_t>(first_wave_, 1) - 1;
  for (const auto& [node, latest] : latest_reports_) {
    wave = std::min(wave, latest.wave());
  }
  return wave;
}

}  // namespace twinwarp
