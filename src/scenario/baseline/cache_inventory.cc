#include "scenario/baseline/cache_inventory.h"

#include "query/query_service.h"
#include "rpc/message_codec.h"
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
  for (const std::vector<std::string>& values : *inventories) {
    for (const std::string& value : values) {
      // Its node did not answer.
      if (value.empty()) continue;
      const auto inventory = parse_message<pb::NodeInventory>(value);
      baselines_.set_copies(inventory.node(), inventory.baselines());
      for (const std::string& key : inventory.result_keys())
        locations_[key] = {inventory.node()};
      for (const auto& entry : inventory.run_progress()) {
        const ResultLocation run = {inventory.node(), true, entry.second};
        // A run may have a backup.
        ResultLocation& best =
            locations_.try_emplace(entry.first, run).first->second;
        if (best.is_running && run.progress > best.progress) best = run;
      }
    }
  }
  baselines_.set_result_locations(locations_);
}

}  // namespace twinwarp
