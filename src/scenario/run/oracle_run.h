#pragma once

#include <utility>

#include "kernel/sequential_engine.h"
#include "scenario/run/run_program.h"

namespace twinwarp {

// For tests and benchmarks: the result that every engine must reproduce.
inline pb::RunResult run_oracle(RunProgram program) {
  auto [snapshot, readings] = program.load_start_state();
  SequentialEngine engine(program.inputs->model, std::move(snapshot));
  for (const Reading& reading : readings) engine.add_reading(reading);
  for (const Time time : program.inputs->sample_times) {
    engine.run_until(time);
    program.recorder->record_sample(engine.take_snapshot());
  }
  pb::RunResult result = program.recorder->take_result();
  result.mutable_outcome()->set_event_count(engine.get_event_count());
  complete_run_result(program.inputs->model.get_definition(), result);
  return result;
}

}  // namespace twinwarp
