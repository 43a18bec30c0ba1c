#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "kernel/time_warp_engine.h"
#include "scenario/context.h"
#include "scenario/run/run_program.h"
#include "scenario/run/state_meter.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// What RunHost provides to one worker of a run. It is valid, and its callbacks
// run, only while that worker's RunDriver exists.
struct RunEnvironment {
  const ScenarioContext& context;
  const pb::RunSpecification& specification;
  std::shared_ptr<const RunInputs> inputs;
  WorkerIndex self = 0;
  // Loads the start state of the given LPs, or of all if there are none. The
  // callback may run within the call. After an error the run fails instead.
  std::function<void(std::vector<LpIndex>, std::function<void(RunProgram)>)>
      load_program;
  // Reaches RunDriver::handle_message of the given worker.
  std::function<void(WorkerIndex, std::string)> send_message;
  // Takes a serialized pb::RunResult. Does not destroy the driver.
  Callback<std::string> done;
};

// Drives one engine in executor tasks. All calls are on the protocol thread.
// Destruction stops the worker.
class RunDriver {
 public:
  virtual ~RunDriver() = default;

  // Returns the simulation time that the run has reached.
  virtual Time get_time() const = 0;

  // Returns the recent size of the states of this worker's objects.
  virtual StateUsage get_state_usage() const = 0;

  // The size of the baseline that it is recording.
  virtual std::size_t get_recorded_bytes() const { return 0; }
  // Continues without recording a baseline.
  virtual void cancel_recording() {}

  // A paused run on one node submits no further task.
  virtual void set_paused(bool /*is_paused*/) {}

  virtual void handle_message(WorkerIndex /*sender*/,
                              std::string_view /*message*/) {}
};

}  // namespace twinwarp
