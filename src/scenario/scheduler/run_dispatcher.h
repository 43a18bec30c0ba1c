#pragma once

#include <vector>

#include "scenario/scheduler/availability_monitor.h"
#include "scenario/scheduler/pool_builder.h"

namespace twinwarp {

// Offers the idle nodes to the producers.
class RunDispatcher {
 public:
  explicit RunDispatcher(ScenarioContext& context) : context_(context) {}

  // Within a stage, earlier producers come first.
  void add_producer(RunProducer& producer) { producers_.push_back(&producer); }

  const PoolBuilder& get_pool_builder() const { return pool_builder_; }

  void tick_producers();
  void start_runs();

 private:
  ScenarioContext& context_;
  std::vector<RunProducer*> producers_;
  AvailabilityMonitor availability_monitor_{context_};
  PoolBuilder pool_builder_{context_, producers_};
  Time next_start_time_ = 0;
};

}  // namespace twinwarp
