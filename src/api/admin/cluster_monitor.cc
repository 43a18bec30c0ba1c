#include "api/admin/cluster_monitor.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp {
namespace {

constexpr Duration kPollInterval = kSecond;

}  // namespace

std::string get_state_name(pb::Member::State state) {
  return absl::AsciiStrToLower(pb::Member::State_Name(state));
}

double get_lag_seconds(Time now, Time time) {
  // Subtracts in long double, which holds any Time exactly and cannot overflow.
  return static_cast<double>((static_cast<long double>(now) - time) / kSecond);
}

ClusterMonitor::ClusterMonitor(ApiContext& context) : context_(context) {
  context.workers.run_after(kPollInterval, [this] { poll_cluster(); });
}

bool ClusterMonitor::is_coordinator() const {
  const pb::Configuration& configuration = context_.service.get_configuration();
  return context_.service.get_statistics().is_ready &&
         configuration.coordinator() == context_.service.get_node_index();
}

void ClusterMonitor::poll_cluster() {
  context_.workers.run_after(kPollInterval, [this] { poll_cluster(); });
  if (!is_coordinator()) return status_.reset();
  context_.service.get_status([this](absl::StatusOr<pb::ClusterStatus> status) {
    status_.reset();
    if (!status.ok() || !status->confirmed()) return;
    if (status->has_coordinator_point() &&
        status->configuration().coordinator() ==
            context_.service.get_node_index()) {
      eviction_count_ = status->eviction_count();
    }
    status_ = *std::move(status);
  });
}

void ClusterMonitor::write_metrics(MetricWriter& writer) const {
  const NodeStatistics node = context_.service.get_statistics();
  const Time commit_point =
      std::max(node.commit_point, context_.service.get_genesis().start_time());
  writer.add_gauge(
      "commit_lag_seconds",
      "Wall-clock minus the last commit point announced to this node.",
      get_lag_seconds(context_.service.get_cluster_time().value_or(
                          context_.clock.get_wall_time()),
                      commit_point));
  writer.add_gauge("epoch", "The newest epoch known to this node.",
                   context_.service.get_configuration().epoch());
  writer.add_gauge("coordinator", "1 if this node is the coordinator.",
                   is_coordinator());
  writer.add_counter("admitted_readings_total",
                     "Readings admitted to this node's LPs.",
                     node.admitted_reading_count);
  writer.add_counter("executed_events_total", "Live events executed.",
                     node.executed_event_count);
  writer.add_counter("committed_events_total", "Live events committed.",
                     node.committed_event_count);
  writer.add_counter("rolled_back_events_total", "Live events undone.",
                     node.rolled_back_count);
  writer.add_counter("remote_anti_messages_total",
                     "Anti-messages sent to other nodes.",
                     node.remote_anti_message_count);
  writer.add_counter("commit_rounds_total", "Commit rounds.",
                     node.commit_round_count);
  writer.add_gauge("unsealed_readings",
                   "Readings that replicas on this node keep in memory.",
                   node.unsealed_reading_count);
  writer.add_gauge("missing_segments",
                   "History segments that this node has yet to copy.",
                   node.missing_segment_count);
  writer.add_gauge("unverified_segments",
                   "Stored segments that do not count as copies until this "
                   "node has verified them.",
                   node.unverified_segment_count);
  writer.add_counter("damaged_segments_total",
                     "Segments found damaged or lost on this node's disk.",
                     node.damaged_segment_count);
  writer.add_counter("scrubbed_bytes_total",
                     "Bytes that the scrubber has read.", node.scrubbed_bytes);
  writer.add_gauge("scrub_age_seconds",
                   "All segments on this node were written or verified within "
                   "this time.",
                   static_cast<double>(node.scrub_age) / kSecond);
  writer.add_gauge("failure_timeout_seconds",
                   "The setting, as lengthened by the delays of healthy nodes.",
                   static_cast<double>(node.failure_timeout) / kSecond);
  writer.add_gauge("engine_memory_bytes",
                   "Saved states and queues of the live timeline.",
                   node.engine_memory_bytes);
  // A series that began with a new coordinator's first eviction would hide
  // that.
  writer.add_counter("cluster_evictions_total",
                     "Evictions that this node has decided as the coordinator.",
                     eviction_count_);
  if (status_) write_cluster_metrics(writer);
}

void ClusterMonitor::write_cluster_metrics(MetricWriter& writer) const {
  writer.add_gauge("cluster_healthy",
                   "1 if every placed node responds and every holding source "
                   "is current.",
                   status_->healthy());
  writer.add_gauge("cluster_voters", "Control nodes that vote.",
                   status_->voters_size());
  writer.add_gauge("cluster_zone_risk",
                   "1 if the cluster has zones, and would not survive the loss "
                   "of each one now.",
                   !status_->zone_risk().empty());
  writer.add_gauge("cluster_warnings", "Warnings in the cluster status.",
                   status_->warnings_size());
  writer.add_gauge("cluster_failed_objects",
                   "Objects whose handler failed in committed history.",
                   status_->failed_object_count());
  writer.add_gauge("cluster_disagreeing_objects",
                   "Objects that keep disagreeing with their sensors.",
                   status_->disagreement_count());
  for (const pb::ObjectDisagreement& entry : status_->disagreements()) {
    if (entry.object() >= context_.get_plant()->objects.size()) continue;
    writer.add_gauge(
        "sensor_disagreement_seconds",
        "For how long the object has disagreed with its sensors; 16 objects at "
        "most.",
        get_lag_seconds(status_->now(), entry.since()),
        {{"object",
          std::string(context_.get_plant()->objects[entry.object()].name)},
         {"kind", std::string(plant::kDiscrepancyNames.at(entry.code()))}});
  }
  const auto& members = status_->configuration().members();
  for (int index = 0; index < pb::Member::State_ARRAYSIZE; ++index) {
    const auto state = static_cast<pb::Member::State>(index);
    writer.add_gauge("cluster_nodes", "Nodes by state.",
                     std::count_if(members.begin(), members.end(),
                                   [&](const pb::Member& member) {
                                     return get_reported_state(member) == state;
                                   }),
                     {{"state", get_state_name(state)}});
  }
  for (const pb::SourceStatus& source : status_->sources()) {
    const MetricLabels labels = {{"source", source.name()}};
    writer.add_gauge(
        "source_lag_seconds", "Wall-clock minus the source's watermark.",
        get_lag_seconds(status_->now(), source.watermark()), labels);
    writer.add_gauge("source_holding",
                     "1 if the source holds the commit point.",
                     source.holding(), labels);
  }
}

}  // namespace twinwarp
