#include "plant/generator/ground_truth.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "kernel/sequential_engine.h"
#include "plant/definition/sensor_values.h"
#include "plant/model/plant_model.h"
#include "plant/state/message.h"
#include "plant/state/records.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// What the discrete sensors of an object can observe.
struct Observation {
  bool has_failed = false;
  std::uint32_t part_count = 0;
  std::uint64_t completed_count = 0;
  std::uint64_t admitted_count = 0;
  std::uint64_t sent_count = 0;
  std::uint64_t rework_count = 0;
  std::uint64_t scrap_count = 0;
  // Of a finished part that has not left.
  Verdict verdict = Verdict::kNone;
};

Observation observe_object(const ObjectDefinition& object,
                           const EventContext& context) {
  const StateView state(context);
  const Core& core = state.get_core();
  Observation result = {
      .has_failed =
          state.copy_record<StoppageRecord>().repair_time > core.updated_at,
      .part_count = core.part_count,
      .admitted_count = core.admitted_count,
      .scrap_count = state.copy_record<TotalsRecord>().scrapped_count};
  for (const OutputState& output : state.get_outputs()) {
    result.sent_count += output.sent_count;
  }
  if (object.has_rework_output)
    result.rework_count = state.get_outputs().back().sent_count;
  result.completed_count = result.sent_count + result.scrap_count;
  if (core.part_count > 0 && state.get_slot(0).stage == Stage::kFinished) {
    ++result.completed_count;
    result.verdict = state.get_slot(0).verdict;
  }
  return result;
}

Verdict infer_verdict(const Observation& before, const Observation& after) {
  if (after.verdict != Verdict::kNone) return after.verdict;
  if (after.scrap_count > before.scrap_count) return Verdict::kScrap;
  return after.rework_count > before.rework_count ? Verdict::kRework
                                                  : Verdict::kPass;
}

// Derives readings from the changes that each event makes. Unlike other models
// it has mutable data, so it is only for the sequential engine.
class ObservedModel final : public PlantModel {
 public:
  ObservedModel(std::shared_ptr<const PlantDefinition> definition,
                std::uint64_t seed, std::vector<Reading>& readings)
      : PlantModel(std::move(definition), seed, Mode::kForecast),
        readings_(readings) {
    is_observed_.resize(get_object_count());
    for (const SensorDefinition& sensor : get_definition().sensors) {
      if (sensor.kind != SensorKind::kAnalog)
        is_observed_[sensor.object] = true;
    }
  }

  void handle_event(const Event& event, EventContext& context) const override {
    if (!event.is_reading()) report_position(event);
    if (!is_observed_[event.receiver])
      return PlantModel::handle_event(event, context);
    const ObjectDefinition& object = get_definition().objects[event.receiver];
    const Observation before = observe_object(object, context);
    PlantModel::handle_event(event, context);
    const Observation after = observe_object(object, context);
    for (const SensorIndex sensor : object.sensors) {
      report_changes(event, sensor, before, after);
    }
  }

 private:
  void add_reading(Time time, SensorIndex sensor, const Value& value) const {
    readings_.push_back({.time = time, .sensor = sensor, .value = value});
  }

  // A vehicle reports once, when it starts on a route.
  void report_position(const Event& event) const {
    const auto message = event.payload.decode<LoanMessage>();
    if (message.kind != MessageKind::kLend) return;
    for (const SensorIndex index :
         get_definition().objects[event.sender].sensors) {
      const SensorDefinition& sensor = get_definition().sensors[index];
      if (sensor.kind == SensorKind::kAgvPosition &&
          sensor.vehicle == message.vehicle) {
        add_reading(event.time, index, Value::from_number(0));
      }
    }
  }

  void report_bodies(const Event& event, SensorIndex sensor,
                     const Observation& before,
                     const Observation& after) const {
    const auto message = event.payload.decode<Message>();
    const auto add_id = [&](PartId id) {
      // The source's reader has reported the serial number without the offset.
      if (id.is_generated() && id.get_serial_number() >= kUnreadSerialOffset) {
        id = PartId::generate_id(id.get_origin(),
                                 id.get_serial_number() - kUnreadSerialOffset);
      }
      add_reading(event.time, sensor, Value::from_string(id.format_text()));
    };
    if (get_definition().objects[event.receiver].type == ObjectType::kSource) {
      for (auto serial = before.sent_count; serial < after.sent_count;
           ++serial) {
        add_id(PartId::generate_id(event.receiver, serial));
      }
    } else if (after.admitted_count > before.admitted_count) {
      add_id(message.part.id);
    }
  }

  void report_changes(const Event& event, SensorIndex index,
                      const Observation& before,
                      const Observation& after) const {
    const SensorDefinition& sensor = get_definition().sensors[index];
    const auto report_if = [&](bool has_changed, double number) {
      if (has_changed)
        add_reading(event.time, index, Value::from_number(number));
    };
    const bool has_completed = after.completed_count > before.completed_count;
    switch (sensor.kind) {
      case SensorKind::kFault:
      case SensorKind::kRunning:
        return report_if(
            before.has_failed != after.has_failed,
            after.has_failed == (sensor.kind == SensorKind::kFault) ? 1 : 0);
      case SensorKind::kCycleComplete:
        return report_if(has_completed, 1);
      case SensorKind::kCounter:
        return report_if(has_completed,
                         std::fmod(static_cast<double>(after.completed_count),
                                   sensor.max.value_or(0x1p53) + 1));
      case SensorKind::kPresence:
        return report_if((before.part_count > 0) != (after.part_count > 0),
                         after.part_count > 0 ? 1 : 0);
      case SensorKind::kCount:
        return report_if(before.part_count != after.part_count,
                         after.part_count);
      case SensorKind::kBodyId:
        return report_bodies(event, index, before, after);
      case SensorKind::kVerdict:
        if (!has_completed) return;
        return add_reading(
            event.time, index,
            Value::from_string(kVerdictNames[static_cast<std::size_t>(
                infer_verdict(before, after))]));
      default:
        return;
    }
  }

  std::vector<bool> is_observed_;
  std::vector<Reading>& readings_;
};

}  // namespace

class GroundTruth::Implementation {
 public:
  Implementation(std::shared_ptr<const PlantDefinition> definition,
                 std::uint64_t seed, Snapshot start)
      : model(std::move(definition), seed, readings),
        engine(model, std::move(start)) {}

  std::vector<Reading> readings;
  ObservedModel model;
  SequentialEngine engine;
};

GroundTruth::GroundTruth(std::shared_ptr<const PlantDefinition> definition,
                         std::uint64_t seed, Time start_time)
    : GroundTruth(
          definition, seed,
          create_initial_snapshot(PlantModel(definition, seed, Mode::kForecast),
                                  start_time)) {}

GroundTruth::GroundTruth(std::shared_ptr<const PlantDefinition> definition,
                         std::uint64_t seed, Snapshot start)
    : implementation_(std::make_unique<Implementation>(
          std::move(definition), seed, std::move(start))) {}

GroundTruth::~GroundTruth() = default;

void GroundTruth::add_reading(const Reading& reading) {
  implementation_->engine.add_reading(reading);
}

std::vector<Reading> GroundTruth::run_until(Time end_time) {
  implementation_->engine.run_until(end_time);
  std::vector<Reading> readings = std::exchange(implementation_->readings, {});
  std::stable_sort(readings.begin(), readings.end(), ReadingOrder());
  for (std::size_t index = 1; index < readings.size(); ++index) {
    const Reading& previous = readings[index - 1];
    if (previous.time == readings[index].time &&
        previous.sensor == readings[index].sensor) {
      readings[index].sequence = previous.sequence + 1;
    }
  }
  return readings;
}

Snapshot GroundTruth::take_snapshot() const {
  return implementation_->engine.take_snapshot();
}

}  // namespace twinwarp::plant
