#pragma once

#include <memory>
#include <optional>

#include "kernel/tiled_engine.h"
#include "scenario/run/baseline.h"
#include "scenario/run/run_program.h"
#include "scenario/run/state_meter.h"
#include "scenario/run/tile_sampler.h"

namespace twinwarp {

// A run of the whole plant on the calling thread, in slices of a few
// milliseconds.
class LocalRun {
 public:
  // With a `baseline` of the same plant, fork time and seed, the run is
  // differential and needs no program.start_state. With `is_recorded`, it
  // creates a baseline or extends `baseline`, and must have no changes.
  LocalRun(RunProgram program, SharedBaseline baseline, bool is_recorded);

  // Returns whether the run is complete.
  bool run_slice();

  // Returns the size of what this run has recorded.
  std::size_t get_recorded_bytes() const {
    return writer_ ? writer_->get_added_bytes() : 0;
  }

  StateUsage get_state_usage() const { return state_meter_.get_usage(); }

  void cancel_recording();
  Time get_time() const {
    return engine_ ? engine_->get_time() : sample_times_.front();
  }
  std::uint64_t get_executed_count() const {
    return engine_ ? engine_->get_executed_count() : 0;
  }

  // These require a complete run. The baseline is null if none was recorded.
  pb::RunResult take_result();
  SharedBaseline take_baseline() {
    return writer_ ? writer_->take_baseline() : nullptr;
  }

 private:
  void decompress_start_parts();
  void create_engine();
  Time get_next_segment_end(Time start_time) const;
  // Returns whether the sample at the engine's time is complete.
  bool continue_sample();
  std::string_view find_baseline_sample() const;

  RunProgram program_;
  SharedBaseline baseline_;
  bool is_recorded_;
  // Of program_.start_state, until the engine exists.
  std::vector<Snapshot> start_parts_;
  std::unique_ptr<TiledEngine> engine_;
  StateMeter state_meter_;
  // The start time, then the sample times of the request.
  std::vector<Time> sample_times_;
  std::size_t sample_count_ = 0;
  std::optional<TileSampler> sampler_;
  std::optional<BaselineWriter> writer_;
  // kMaxTime if no segment is left to record.
  Time segment_end_time_ = kMaxTime;
};

}  // namespace twinwarp
