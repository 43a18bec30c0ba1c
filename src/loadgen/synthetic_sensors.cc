#include "loadgen/synthetic_sensors.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <utility>

#include "model/revision/migration.h"
#include "plant/changes/changes.h"

namespace twinwarp {
namespace {

constexpr Duration kMaxStep = 100 * kMillisecond;
constexpr Duration kMaxSwitchLead = 500 * kMillisecond;
constexpr double kMaxJitter = 20 * kMillisecond;
constexpr std::size_t kScanPrefetchDistance = 16;

}  // namespace

SyntheticSensors::SyntheticSensors(Revision revision,
                                   const SyntheticOptions& options,
                                   Time start_time)
    : ground_truth_(std::make_unique<plant::GroundTruth>(
          revision.definition, options.seed, start_time)),
      options_(options),
      // The complement decorrelates hot sensors from the excursion order.
      random_(~options.seed),
      time_(start_time) {
  start_revision(std::move(revision));
}

Time SyntheticSensors::advance_switches(bool may_wait) {
  while (true) {
    if (migration_.valid()) {
      if (!may_wait && migration_.wait_for(std::chrono::seconds(0)) !=
                           std::future_status::ready) {
        return time_;
      }
      migration_.get();
    }
    if (switches_.empty()) return kMaxTime;
    const Switch& next = switches_.front();
    if (next.time > time_) return next.time;
    if (!may_wait && next.is_loading()) return time_;
    migration_ =
        std::async(std::launch::async, &SyntheticSensors::migrate_plant, this,
                   next.load_revision());
    switches_.pop_front();
  }
}

void SyntheticSensors::migrate_plant(Revision next) {
  Snapshot snapshot = take_snapshot();
  plant::migrate_to_revision(
      plant::PlantModel(definition_, options_.seed, plant::Mode::kForecast),
      plant::PlantModel(next.definition, options_.seed, plant::Mode::kForecast),
      snapshot);
  ground_truth_ = std::make_unique<plant::GroundTruth>(
      next.definition, options_.seed, std::move(snapshot));
  for (const Reading& reading : excursions_->get_pending_transitions()) {
    if (!next.definition->sensors[reading.sensor].is_removed)
      inherited_transitions_.push_back(reading);
  }
  start_revision(std::move(next));
}

void SyntheticSensors::start_revision(Revision revision) {
  const SyntheticOptions& options = options_;
  definition_ = std::move(revision.definition);
  is_in_shard_ = std::move(revision.is_in_shard);
  excursions_ = std::make_unique<ExcursionSchedule>(
      *definition_, options.rate * options.transition_share, options.seed,
      time_);
  std::vector<SensorIndex> sensors;
  for (SensorIndex index = 0; index < definition_->sensors.size(); ++index) {
    if (definition_->sensors[index].kind == plant::SensorKind::kAnalog &&
        !definition_->sensors[index].is_removed) {
      sensors.push_back(index);
    }
  }
  std::shuffle(sensors.begin(), sensors.end(), random_);
  const std::size_t hot_count =
      options.skew == 0
          ? 0
          : std::min<std::size_t>(options.hot_sensor_count, sensors.size() / 8);
  const double hot_rate = hot_count == 0 ? 0 : options.rate * options.skew;
  hot_scan_ = create_scan(std::span(sensors).first(hot_count), hot_rate);
  cold_scan_ = create_scan(std::span(sensors).subspan(hot_count),
                           options.rate - hot_rate);
}

SyntheticSensors::Scan SyntheticSensors::create_scan(
    std::span<const SensorIndex> sensors, double rate) const {
  Scan scan;
  if (rate <= 0) return scan;
  std::copy_if(sensors.begin(), sensors.end(), std::back_inserter(scan.sensors),
               [this](SensorIndex sensor) { return is_in_shard_[sensor]; });
  if (scan.sensors.empty()) return scan;
  scan.slot_duration = kSecond / rate * static_cast<double>(sensors.size()) /
                       static_cast<double>(scan.sensors.size());
  return scan;
}

absl::Status SyntheticSensors::slow_down_stations(double share) {
  const nlohmann::json change = {
      {"type", "station"},
      {"set", {{"cycle_time", fmt::format("*{:.6f}", 1 + share)}}}};
  TWINWARP_ASSIGN_OR_RETURN(
      const std::vector<Reading> readings,
      plant::convert_changes(*definition_, nlohmann::json::array({change}),
                             time_));
  for (const Reading& reading : readings) ground_truth_->add_reading(reading);
  return absl::OkStatus();
}

void SyntheticSensors::skip_until(Time time) {
  while (time_ < time) {
    time_ = std::min(
        {time, time_ + 10 * kSecond, advance_switches(/*may_wait=*/true)});
    run_plant(time_);
  }
}

std::vector<Reading> SyntheticSensors::run_plant(Time end_time) {
  std::vector<Reading> transitions = std::exchange(inherited_transitions_, {});
  excursions_->generate_transitions(end_time, transitions);
  for (const Reading& reading : transitions)
    ground_truth_->add_reading(reading);
  std::vector<Reading> changes = ground_truth_->run_until(end_time);
  for (Reading& reading : changes) {
    if (options_.has_real_ids && definition_->sensors[reading.sensor].kind ==
                                     plant::SensorKind::kBodyId) {
      reading.value = Value::from_string(
          fmt::format("V{}", reading.value.get_string().substr(1)));
    }
  }
  changes.insert(changes.end(), transitions.begin(), transitions.end());
  return changes;
}

Time SyntheticSensors::generate_readings(Time end_time,
                                         std::vector<Reading>& readings) {
  if (is_exhausted()) return end_time;
  const Time switch_time = advance_switches(/*may_wait=*/false);
  // The gateways would hold the commit point during the migration, so the plant
  // runs ahead to the switch.
  const bool is_switch_near = switch_time - kMaxSwitchLead <= end_time;
  const Time step_end_time = std::min(
      {is_switch_near ? switch_time : end_time, time_ + kMaxStep, stop_time_});
  if (step_end_time > time_) generate_step(step_end_time, readings);
  return std::min(end_time, time_);
}

void SyntheticSensors::generate_step(Time end_time,
                                     std::vector<Reading>& readings) {
  std::vector<Reading> changes = run_plant(end_time);
  if (end_time == stop_time_) {
    const std::vector<Reading>& pending =
        excursions_->get_pending_transitions();
    changes.insert(changes.end(), pending.begin(), pending.end());
  }
  for (const Reading& reading : changes) {
    if (!is_in_shard_[reading.sensor]) continue;
    readings.push_back(reading);
    ++cold_scan_.skip_count;
  }
  run_scan(hot_scan_, end_time, readings);
  run_scan(cold_scan_, end_time, readings);
  time_ = end_time;
}

void SyntheticSensors::run_scan(Scan& scan, Time end_time,
                                std::vector<Reading>& readings) {
  if (scan.sensors.empty()) return;
  // Less than a sensor's period, which keeps its timestamps distinct.
  const double max_jitter =
      std::min(kMaxJitter, scan.slot_duration *
                               static_cast<double>(scan.sensors.size()) / 2);
  const auto scan_cycle = static_cast<Duration>(
      std::pow(10, std::floor(std::log10(std::max(1.0, max_jitter)))));
  const auto get_value =
      options_.has_plc_values ? get_plc_value : get_normal_value;
  std::uniform_real_distribution<double> draw_unit;
  const auto step = static_cast<double>(end_time - time_);
  for (; scan.next_slot_offset < step;
       scan.next_slot_offset += scan.slot_duration) {
    if (scan.skip_count > 0) {
      --scan.skip_count;
      continue;
    }
    const SensorIndex index = scan.sensors[scan.next_position];
    scan.next_position = (scan.next_position + 1) % scan.sensors.size();
    if (const std::size_t ahead = scan.next_position + kScanPrefetchDistance;
        ahead < scan.sensors.size()) {
      excursions_->prefetch_sensor(scan.sensors[ahead]);
    }
    const double jitter =
        options_.has_plc_values ? 0 : max_jitter * draw_unit(random_);
    Time time =
        time_ + 1 + static_cast<Duration>(scan.next_slot_offset + jitter);
    if (options_.has_plc_values) time += scan_cycle - time % scan_cycle;
    // The jitter may cross a switch, after which the sensor may not exist.
    if (!switches_.empty() && time > switches_.front().time) continue;
    const bool is_out_of_range = excursions_->is_out_of_range(index, time);
    // An excursion that begins after the stop would never end.
    if (is_out_of_range && time > stop_time_) continue;
    const double first_draw = draw_unit(random_);
    const double noise = first_draw - draw_unit(random_);
    const plant::SensorDefinition& sensor = definition_->sensors[index];
    readings.push_back(
        {time, index, 0,
         Value::from_number(is_out_of_range ? get_alarm_value(sensor, noise)
                                            : get_value(sensor, noise))});
  }
  scan.next_slot_offset -= step;
}

}  // namespace twinwarp
