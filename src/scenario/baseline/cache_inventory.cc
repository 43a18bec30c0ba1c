#include "scenario/baseline/cache_inventory.h"

#include "query/query_service.h"
#include "scenario/inventory.pb.h"
#include "scenario/membership.h"
#include "scenario/run/run_host.h"

namespace twinwarp {
namespace {

constexpr Duration kInventoryTimeout = 3 * kSecond;

}  // namespace

bool CacheInventory::poll_completion() {
  if (!deadline_) {
    const std::vector<NodeIndex> nodes =
        list_worker_nodes(context_.twin.get_configuration());
    if (nodes.empty()) return false;
    deadline_ = context_.get_monotonic_time() + kInventoryTimeout;
    context_.twin.get_query_service().run_query(
        {.function = kInventoryFunction, .nodes = nodes},
        lifetime_.guard_callback(
            std::bind_front(&CacheInventory::record_inventories, this)));
  }
  return context_.get_monotonic_time() >= deadline_;
}

void CacheInventory::record_inventories(
    const absl::StatusOr<HistoryResult>& inventories) {
  deadline_ = kMinTime;
  if (!inventories.ok()) return;
  for (const auto& inventory :
       parse_node_results<pb::NodeInventory>(*inventories)) {
    baselines_.set_copies(inventory.node(), inventory.baselines());
    for (const std::string& key : inventory.result_keys())
      locations_[key] = {.nodes = {inventory.node()}};
    for (const pb::NodeInventory::Run& entry : inventory.runs()) {
      const ResultLocation run = {
          .nodes = {entry.nodes().begin(), entry.nodes().end()},
          .is_running = true,
          .progress = entry.progress()};
      // A run may have a backup.
      ResultLocation& best =
          locations_.try_emplace(entry.result_key(), run).first->second;
      if (best.is_running && run.progress > best.progress) best = run;
    }
  }
  baselines_.set_result_locations(locations_);
}

}  // namespace twinwarp
