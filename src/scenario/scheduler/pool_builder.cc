#include "scenario/scheduler/pool_builder.h"

#include "scenario/membership.h"

namespace twinwarp {
namespace {

constexpr Duration kSuspicionDuration = 2 * kSecond;
constexpr double kStarvedSlowdown = 100;
// A suspended run keeps part of the cache and the thread. An early one also
// delays the first interval of one or many scenarios.
constexpr double kSuspendedRunPenalty = 1.5;
constexpr double kSuspendedEarlyRunPenalty = 4;

}  // namespace

void PoolBuilder::suspect_node(NodeIndex node) {
  suspicion_end_times_[node] =
      context_.get_monotonic_time() + kSuspicionDuration;
}

NodePool PoolBuilder::create_empty_pool() const {
  return create_pool(context_.twin.get_configuration(), {});
}

NodePool PoolBuilder::create_complete_pool() const {
  pb::Configuration configuration = context_.twin.get_configuration();
  for (pb::Member& member : *configuration.mutable_members()) {
    if (!member.is_tiebreaker()) member.set_state(pb::Member::ACTIVE);
  }
  return create_pool(configuration, {});
}

NodePool PoolBuilder::create_pool(const pb::Configuration& configuration,
                                  const SuspicionEndTimes& suspicions) const {
  const std::vector<NodeIndex> nodes = list_worker_nodes(configuration);
  const NodeIndex node_count = nodes.empty() ? 1 : nodes.back() + 1;
  const Time now = context_.get_monotonic_time();
  std::map<NodeIndex, double> slowdowns;
  for (const NodeIndex node : nodes) {
    slowdowns[node] = context_.run_costs.get_slowdown(node, now) *
                      (context_.is_known_starved(node) ? kStarvedSlowdown : 1);
  }
  for (const auto& [node, end_time] : suspicions) {
    if (now < end_time) slowdowns.erase(node);
  }
  return {{.object_count = context_.definition->objects.size(),
           .lp_count = context_.definition->lp_count,
           .thread_count = context_.executor.get_thread_count(),
           .memory_budget_bytes = context_.memory_budget_bytes -
                                  context_.get_checkpoint_budget_bytes(),
           .speculation_budget_bytes = context_.get_speculation_budget_bytes()},
          context_.run_costs,
          slowdowns,
          node_count,
          list_spared_nodes(configuration)};
}

NodePool PoolBuilder::create_loaded_pool(pb::RunPriority priority) const {
  NodePool pool =
      create_pool(context_.twin.get_configuration(), suspicion_end_times_);
  for (const RunProducer* const producer : producers_)
    producer->add_runs_to_pool(pool, priority);
  return pool;
}

NodePool PoolBuilder::create_preemption_pool() const {
  NodePool pool = create_loaded_pool(pb::URGENT_RUN);
  pool.penalize_busier_nodes(create_loaded_pool(pb::BACKGROUND_RUN),
                             kSuspendedRunPenalty);
  pool.penalize_busier_nodes(create_loaded_pool(pb::EARLY_RUN),
                             kSuspendedEarlyRunPenalty);
  return pool;
}

}  // namespace twinwarp
