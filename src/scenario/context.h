#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "model/plant_version.h"
#include "plant/definition/definition.h"
#include "scenario/executor.h"
#include "scenario/scheduler/fork_relay_tree.h"
#include "scenario/scheduler/run_cost_model.h"
#include "twin/twin_service.h"

namespace twinwarp {

using SharedDefinition = std::shared_ptr<const plant::PlantDefinition>;

// Evaluates a query on the forecast state of some or all LPs. Runs on an
// executor thread, so it may read only immutable data.
using ForecastFunction = std::function<std::string(const PlantVersion& plant,
                                                   const Snapshot& snapshot,
                                                   std::string_view argument)>;

// The memory of a run: states, queues and one snapshot.
inline constexpr std::size_t kRunBytesPerObject = 1200;

// What the components of one ScenarioService share.
struct ScenarioContext {
  Time get_monotonic_time() const { return clock.get_monotonic_time(); }

  // Fails with kUnavailable if this node lacks the revision of `request`, and
  // with kInvalidArgument if the plant had another one at its fork time.
  absl::Status check_revision(const pb::ScenarioRequest& request) const;

  // Calls `done` with the plant that `request` simulates, at once if that is in
  // memory. Fails as check_revision does, or if the edit does not apply.
  void load_model(const pb::ScenarioRequest& request,
                  Callback<SharedModel> done) const {
    if (absl::Status status = check_revision(request); !status.ok())
      return done(std::move(status));
    twin.get_models().load_model(
        find_revision_id(twin.get_genesis(), request.fork_time()),
        std::move(done), request.plant_delta());
  }

  // Whether an attempt was recently abandoned while `node` was starved.
  bool is_known_starved(NodeIndex node) const {
    const auto entry = starvation_end_times.find(node);
    return entry != starvation_end_times.end() &&
           get_monotonic_time() < entry->second;
  }

  // Returns the commit lag beyond the 2 s of a healthy cluster, as far as
  // more frequent forecasts can compensate for it.
  Duration get_excess_commit_lag() const {
    const Time commit_point = twin.get_statistics().commit_point;
    const Time now = twin.get_cluster_time().value_or(commit_point);
    return std::clamp<Duration>(now - commit_point - 2 * kSecond, 0,
                                45 * kSecond);
  }

  // Returns a value that differs from all others in the cluster.
  std::uint64_t generate_id() { return ++last_id; }

  // The part of the memory budget that the forecast's checkpoints may use.
  std::size_t get_checkpoint_budget_bytes() const {
    return memory_budget_bytes / 4;
  }

  // For the result of one scenario on the scheduler's node.
  std::size_t get_result_budget_bytes() const {
    return std::max<std::size_t>(memory_budget_bytes / 4 * 3, 64 << 20);
  }

  // Bounds what a Time Warp worker keeps in order to undo events, with its
  // event queue.
  std::size_t get_speculation_budget_bytes() const {
    return std::clamp<std::size_t>(memory_budget_bytes / 10 * 3, 32 << 20,
                                   128 << 20);
  }

  // See pb::RunSpecification::max_group_size. A larger group would limit the
  // speedup too much, or take too much of one node's memory.
  std::size_t get_max_group_size() const {
    return std::min(definition->objects.size(),
                    memory_budget_bytes / kRunBytesPerObject) /
           4;
  }

  TwinService& twin;
  const Clock& clock;
  Executor& executor;
  // The newest revision, for estimates of cost. A run has that of its fork
  // time.
  SharedDefinition definition;
  std::size_t memory_budget_bytes = 0;
  // As in ScenarioOptions.
  Duration baseline_threshold = 0;
  // Starts at a random value.
  std::uint64_t last_id = 0;
  std::map<std::string, ForecastFunction> forecast_functions;
  // The unfinished scenarios that a scheduler of this process has had.
  std::set<std::string> scheduled_ids;
  // Set when a run may have become startable, so that it need not wait for the
  // next periodic dispatch.
  bool is_dispatch_due = false;
  // Set while a scheduler is destroyed, whose runs the next one recovers.
  bool is_handing_over = false;
  std::map<NodeIndex, Time> starvation_end_times;
  ForkRelayTree fork_relays;
  RunCostModel run_costs{twin.get_model().object_lps,
                         twin.get_model().lp_count};
};

}  // namespace twinwarp
