#include "scenario/scheduler/run_dispatcher.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

// Between dispatches without ScenarioContext::is_dispatch_due.
constexpr Duration kDispatchInterval = 100 * kMillisecond;

}  // namespace

void RunDispatcher::tick_producers() {
  availability_monitor_.tick();
  for (RunProducer* const producer : producers_) {
    for (const NodeIndex node : producer->tick())
      pool_builder_.suspect_node(node);
  }
}

void RunDispatcher::start_runs() {
  const Time now = context_.get_monotonic_time();
  if ((!std::exchange(context_.is_dispatch_due, false) &&
       now < next_start_time_) ||
      std::ranges::none_of(producers_, &RunProducer::needs_dispatch)) {
    return;
  }
  next_start_time_ = now + kDispatchInterval;
  NodePool pool = pool_builder_.create_loaded_pool(pb::BACKGROUND_RUN);
  using enum DispatchStage;
  for (const DispatchStage stage :
       {kMaintenance, kRequested, kSpare, kBackup, kIdle}) {
    for (RunProducer* const producer : producers_) {
      if (!producer->start_runs(stage, pool)) return;
    }
  }
}

}  // namespace twinwarp
