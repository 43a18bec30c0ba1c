#include "scenario/scheduler/availability_monitor.h"

#include "query/query_service.h"
#include "scenario/inventory.pb.h"
#include "scenario/membership.h"
#include "scenario/run/run_host.h"

namespace twinwarp {
namespace {

constexpr Duration kAvailabilityQueryInterval = 5 * kSecond;

}  // namespace

void AvailabilityMonitor::tick() {
  if (context_.get_monotonic_time() < next_query_time_) return;
  const std::vector<NodeIndex> nodes =
      list_worker_nodes(context_.twin.get_configuration());
  if (nodes.empty()) return;
  next_query_time_ = kMaxTime;
  context_.twin.get_query_service().run_query(
      {.function = kAvailabilityFunction, .nodes = nodes},
      lifetime_.guard_callback(
          std::bind_front(&AvailabilityMonitor::record_availabilities, this)));
}

void AvailabilityMonitor::record_availabilities(
    const absl::StatusOr<HistoryResult>& values) {
  next_query_time_ = context_.get_monotonic_time() + kAvailabilityQueryInterval;
  if (!values.ok()) return;
  for (const auto& report : parse_node_results<pb::NodeAvailability>(*values))
    context_.run_costs.set_availability(report.node(), report.availability());
}

}  // namespace twinwarp
