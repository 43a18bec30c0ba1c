#include "scenario/run/local_run.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "plant/model/part_relabeling.h"
#include "plant/model/plant_tiling.h"

namespace twinwarp {
namespace {

constexpr std::uint64_t kSliceEventCount = 30'000;
constexpr std::size_t kSliceSampledObjectCount = 10'000;
constexpr std::size_t kSliceRecordedObjectCount = 1'000;
// See journal/differential-simulation.md.
constexpr Duration kMinBaselineSegmentDuration = kHour;
constexpr Duration kMaxBaselineSegmentDuration = 2 * kHour;

}  // namespace

LocalRun::LocalRun(RunProgram program, SharedBaseline baseline,
                   bool is_recorded)
    : program_(std::move(program)),
      baseline_(std::move(baseline)),
      is_recorded_(is_recorded),
      sample_times_(program_.inputs->sample_times) {
  sample_times_.insert(sample_times_.begin(), program_.inputs->start_time);
}

void LocalRun::decompress_start_parts() {
  for (std::size_t object_count = 0;
       object_count < kSliceSampledObjectCount &&
       start_parts_.size() < program_.start_state->size();) {
    start_parts_.push_back(
        decompress_fork_part(program_.start_state, start_parts_.size()));
    object_count += start_parts_.back().objects.size();
  }
}

void LocalRun::create_engine() {
  const RunInputs& inputs = *program_.inputs;
  TWINWARP_CHECK(!is_recorded_ || inputs.list_changes().empty());
  const plant::PlantDefinition& definition = inputs.model.get_definition();
  TiledRun run = {.is_recorded = is_recorded_};
  if (baseline_ != nullptr) {
    run.recording = &baseline_->get_recording();
    run.create_relabeling =
        std::bind_front(plant::create_part_relabeling, std::cref(definition));
    run.readings = inputs.list_changes();
    if (is_recorded_) {
      writer_.emplace(*baseline_);
      segment_end_time_ = get_next_segment_end(baseline_->get_end_time());
    }
  } else {
    run.tiling = plant::create_plant_tiling(definition);
    Snapshot start = merge_snapshots(std::move(start_parts_));
    if (inputs.migrate_fork) inputs.migrate_fork(start);
    run.readings = inputs.list_readings(start);
    if (is_recorded_) {
      run.tiling.read_label_fields =
          plant::list_read_label_fields(definition, run.tiling, start);
      writer_.emplace(run.tiling);
      segment_end_time_ = inputs.start_time;
    }
    run.load_start = [&inputs, start = std::move(start),
                      fork = program_.start_state]() mutable {
      return start.objects.empty() ? inputs.load_start_state(fork)
                                   : std::exchange(start, {});
    };
  }
  engine_ = std::make_unique<TiledEngine>(inputs.model, std::move(run));
  TWINWARP_CHECK(engine_->get_time() == inputs.start_time);
}

Time LocalRun::get_next_segment_end(Time start_time) const {
  if (start_time >= sample_times_.back()) return kMaxTime;
  const Duration duration =
      std::clamp(start_time - sample_times_.front(),
                 kMinBaselineSegmentDuration, kMaxBaselineSegmentDuration);
  return std::min(start_time + duration, sample_times_.back());
}

bool LocalRun::run_slice() {
  if (engine_ == nullptr) {
    if (baseline_ == nullptr &&
        start_parts_.size() < program_.start_state->size()) {
      decompress_start_parts();
    } else {
      create_engine();
    }
    return false;
  }
  state_meter_.record_slice(*engine_);
  const Time time = std::min(sample_times_[sample_count_], segment_end_time_);
  if (!engine_->run_toward(time, kSliceEventCount)) return false;
  if (time != segment_end_time_) {
    return continue_sample() && ++sample_count_ == sample_times_.size();
  }
  if (engine_->record_segment(*writer_, kSliceRecordedObjectCount)) {
    segment_end_time_ = get_next_segment_end(time);
  }
  return false;
}

void LocalRun::cancel_recording() {
  is_recorded_ = false;
  writer_.reset();
  if (engine_ != nullptr) engine_->cancel_recording();
  segment_end_time_ = kMaxTime;
}

std::string_view LocalRun::find_baseline_sample() const {
  return baseline_ != nullptr ? baseline_->find_sample(get_time()) : "";
}

bool LocalRun::continue_sample() {
  RunRecorder& recorder = *program_.recorder;
  const bool needs_snapshot = recorder.needs_snapshot(get_time());
  const std::string_view baseline_sample = find_baseline_sample();
  if (engine_->is_differential() &&
      (needs_snapshot || baseline_sample.empty())) {
    engine_->leave_recording();
    return false;
  }
  const bool writes_sample = is_recorded_ && baseline_sample.empty();
  if (writes_sample || !needs_snapshot) {
    if (!sampler_) {
      sampler_.emplace(program_.inputs->model.get_definition(), *engine_,
                       baseline_sample);
    }
    if (!sampler_->add_objects(kSliceSampledObjectCount)) return false;
  }
  if (writes_sample) writer_->add_sample(get_time(), sampler_->encode_sample());
  if (needs_snapshot) {
    recorder.record_sample(engine_->take_snapshot());
  } else {
    recorder.record_totals(sampler_->sum_tiles());
  }
  sampler_.reset();
  return true;
}

pb::RunResult LocalRun::take_result() {
  pb::RunResult result = program_.recorder->take_result();
  result.mutable_outcome()->set_event_count(engine_->get_event_count());
  complete_run_result(program_.inputs->model.get_definition(), result);
  return result;
}

}  // namespace twinwarp
