#include "scenario/run/run_program.h"

#include <algorithm>

#include "plant/changes/changes.h"
#include "plant/changes/fork_state.h"
#include "plant/changes/thresholds.h"
#include "plant/definition/parameters.h"
#include "plant/estimation/failure_factors.h"
#include "plant/orders/due_orders.h"
#include "scenario/request.h"

namespace twinwarp {

std::vector<Time> list_checkpoint_times(const pb::RunSpecification& forecast) {
  const std::vector<Time> sample_times = list_sample_times(forecast.request());
  const std::size_t stride = forecast.checkpoint_stride();
  std::vector<Time> times = {forecast.request().fork_time()};
  for (std::size_t count = stride; count <= sample_times.size();
       count += stride) {
    times.push_back(sample_times[count - 1]);
  }
  return times;
}

RunInputs::RunInputs(const SharedDefinition& definition,
                     const pb::RunSpecification& specification)
    : request(specification.request()),
      is_baseline(specification.is_baseline()),
      model(definition, request.seed(), plant::Mode::kForecast),
      start_time(request.fork_time()),
      sample_times(list_sample_times(request)) {
  if (!specification.has_query()) return;
  sample_times = {specification.query().time()};
  for (const Time time : list_checkpoint_times(specification)) {
    if (time <= get_end_time()) start_time = time;
  }
}

Snapshot RunInputs::load_start_state(const Fork& fork) const {
  Snapshot start = decompress_fork(fork);
  if (migrate_fork) migrate_fork(start);
  return start;
}

absl::Status RunInputs::check_changes() const {
  std::call_once(conversion_flag_, [this] { changes_ = convert_changes(); });
  return changes_.status();
}

std::vector<Reading> RunInputs::list_changes() const {
  TWINWARP_CHECK(check_changes().ok());
  std::vector<Reading> changes = plant::create_departure_readings(
      model.get_definition(), completed_ids, request.fork_time());
  std::ranges::copy(plant::create_exit_log_readings(
                        model.get_definition(), *changes_, request.fork_time()),
                    std::back_inserter(changes));
  changes.insert(changes.end(), changes_->begin(), changes_->end());
  return changes;
}

absl::StatusOr<std::vector<Reading>> RunInputs::convert_changes() const {
  const plant::PlantDefinition& definition = model.get_definition();
  // Only the edited plant may have an object through which bodies leave.
  if (is_baseline &&
      std::ranges::none_of(definition.objects, [](const auto& object) {
        return object.is_declared() &&
               plant::has_parameter(object, plant::Parameter::kWatch);
      })) {
    return std::vector<Reading>();
  }
  TWINWARP_ASSIGN_OR_RETURN(std::vector<Reading> changes,
                            convert_request_changes(definition, request));
  for (const Reading& reading : plant::create_threshold_readings(
           list_thresholds(request), plant::kFirstRequestThresholdKey,
           std::max(request.fork_time(), request.window_start()))) {
    changes.insert(std::ranges::upper_bound(changes, reading, ReadingOrder()),
                   reading);
  }
  // Watching a body changes no behavior, so the baseline does it too.
  std::erase_if(changes, [&](const Reading& change) {
    return is_baseline &&
           plant::get_parameter(change.sensor) != plant::Parameter::kWatch;
  });
  return changes;
}

std::vector<Reading> RunInputs::list_readings(const Snapshot& start) const {
  if (start_time != request.fork_time()) return {};
  const plant::PlantDefinition& definition = model.get_definition();
  std::vector<bool> is_local(definition.objects.size());
  for (const ObjectState& state : start.objects) is_local[state.object] = true;

  std::vector<Reading> readings = plant::create_fork_readings(
      definition, start, !request.uses_modeled_parameters());
  plant::enable_failure_factors(request.seed(), plant_seed, readings);
  for (const Reading& change : list_changes()) {
    if (is_local[model.get_reading_receiver(change.sensor)]) {
      readings.push_back(change);
    }
  }
  return readings;
}

double RunInputs::get_progress(Time time) const {
  if (time >= get_end_time()) return 1;
  return static_cast<double>(time - start_time) /
         static_cast<double>(get_end_time() - start_time);
}

std::pair<Snapshot, std::vector<Reading>> RunProgram::load_start_state(
    const PartFilter& filter) {
  const Fork fork = std::exchange(start_state, nullptr);
  std::vector<Snapshot> parts;
  for (std::size_t index = 0; index < fork->size(); ++index) {
    Snapshot& part = parts.emplace_back(decompress_fork_part(fork, index));
    if (inputs->migrate_fork) inputs->migrate_fork(part);
    if (filter) filter(index, part);
  }
  Snapshot snapshot = merge_snapshots(std::move(parts));
  recorder->record_sample(snapshot);
  std::vector<Reading> readings = inputs->list_readings(snapshot);
  return {std::move(snapshot), std::move(readings)};
}

RunProgram create_kpi_program(const std::shared_ptr<const RunInputs>& inputs,
                              Fork start_state) {
  return {inputs, std::move(start_state),
          std::make_shared<KpiRecorder>(inputs->model.share_definition(),
                                        inputs->request)};
}

}  // namespace twinwarp
