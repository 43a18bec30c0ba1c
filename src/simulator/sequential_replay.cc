#include "simulator/sequential_replay.h"

#include "simulator/environment.h"

namespace twinwarp::simulator {
namespace {

bool has_bad_quality(const Reading& reading) {
  return reading.value.get_type() == Value::Type::kBadQuality;
}

}  // namespace

SequentialReplay::SequentialReplay(const TestModel& model,
                                   const VersionSwitches& switches,
                                   const ReadingSet& readings)
    : versions_(model),
      model_(&model.partitioned),
      switches_(switches),
      next_switch_(switches.begin()),
      readings_(readings),
      next_reading_(readings.begin()),
      engine_(std::in_place, *model_->model,
              create_initial_snapshot(*model_->model, kSimulationStart)),
      lp_reading_digests_(model_->lp_count) {}

void SequentialReplay::run_until(Time time) {
  for (; next_reading_ != readings_.end() && next_reading_->time <= time;
       ++next_reading_) {
    const Reading& reading = *next_reading_;
    engine_->add_reading(reading);
    lp_reading_digests_[model_->get_sensor_lp(reading.sensor)] +=
        hash_reading(reading);
    std::vector<Reading>& last_readings = last_readings_[reading.sensor];
    if (!last_readings.empty() && !has_bad_quality(last_readings.front()) &&
        reading.is_outdated_by(last_readings.front().get_original_time())) {
      continue;
    }
    std::erase_if(last_readings, [&](const Reading& earlier) {
      return has_bad_quality(earlier) || !has_bad_quality(reading);
    });
    last_readings.push_back(reading);
  }
  engine_->run_until(time);
}

Snapshot SequentialReplay::compute_snapshot(Time time) {
  for (; next_switch_ != switches_.end() && next_switch_->time() < time;
       ++next_switch_) {
    run_until(next_switch_->time());
    Snapshot snapshot = engine_->take_snapshot();
    const std::uint32_t revision = next_switch_->revision();
    const PartitionedModel& next =
        revision > 0 ? versions_.get_revision(revision)
                     : versions_.get_version(next_switch_->model_version());
    next.migrate_snapshot(model_->version, next.version, snapshot);
    if (revision > 0) next.migrate_from_revision(*model_, snapshot);
    model_ = &next;
    engine_.emplace(*next.model, std::move(snapshot));
  }
  run_until(time);
  return engine_->take_snapshot();
}

std::vector<LpState> SequentialReplay::compute_lp_states(Time time) {
  Snapshot snapshot = compute_snapshot(time);
  std::vector<LpState> states(model_->lp_count);
  for (LpIndex lp = 0; lp < model_->lp_count; ++lp) {
    states[lp].snapshot.time = time;
    states[lp].snapshot.reading_digest = lp_reading_digests_[lp];
  }
  for (ObjectState& state : snapshot.objects) {
    states[model_->object_lps[state.object]].snapshot.objects.push_back(
        std::move(state));
  }
  for (const Event& event : snapshot.pending_events) {
    states[model_->object_lps[event.receiver]]
        .snapshot.pending_events.push_back(event);
  }
  for (const auto& [sensor, readings] : last_readings_) {
    std::vector<Reading>& target =
        states[model_->get_sensor_lp(sensor)].last_readings;
    target.insert(target.end(), readings.begin(), readings.end());
  }
  return states;
}

}  // namespace twinwarp::simulator
