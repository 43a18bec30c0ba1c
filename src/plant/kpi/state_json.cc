#include "plant/kpi/state_json.h"

#include <cstring>
#include <map>
#include <nlohmann/json.hpp>

#include "plant/definition/parameters.h"
#include "plant/estimation/estimates.h"
#include "plant/flow/transit_time.h"
#include "plant/kpi/kpi.h"
#include "plant/resources/crews.h"
#include "plant/state/current_object.h"
#include "plant/state/held_parts.h"

namespace twinwarp::plant {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kActivityOffset =
    kStateHeaderSize + offsetof(Core, activity);

bool has_core(std::string_view state) {
  return state.size() >= kStateHeaderSize + sizeof(Core);
}

bool expects_arrival(std::string_view state) {
  const std::string aligned_state(state);
  const StateView view(aligned_state);
  return view.copy_record<ExpectedArrivalRecord>().time >
         view.get_core().updated_at;
}

// Returns null for a parameter whose value is not in Parameters.
Json convert_parameter(const PlantDefinition& plant,
                       const Parameters& parameters, Parameter parameter) {
  const auto format_mean = [](const Distribution& distribution) {
    return distribution.mean > 0 ? format_duration(distribution.mean) : "none";
  };
  switch (parameter) {
    case Parameter::kCycleTime:
    case Parameter::kInterval:
    case Parameter::kTravelTime:
    case Parameter::kDwellTime:
      return format_mean(parameters.process_time);
    case Parameter::kMtbf:
      return format_mean(parameters.mtbf);
    case Parameter::kMttr:
      return format_mean(parameters.mttr);
    case Parameter::kCapacity:
    case Parameter::kCount:
      return parameters.capacity;
    case Parameter::kBatchSize:
      return parameters.batch_size;
    case Parameter::kReworkRate:
      return parameters.rework_rate;
    case Parameter::kScrapRate:
      return parameters.scrap_rate;
    case Parameter::kCalendar:
      return parameters.calendar == kNoIndex
                 ? "none"
                 : plant.calendars[parameters.calendar].name;
    case Parameter::kOvertime:
      return format_duration(parameters.overtime);
    default:
      return nullptr;
  }
}

Json list_parameters(const PlantDefinition& plant,
                     const ObjectDefinition& object, const StateView& state) {
  Json result = Json::object();
  Parameters parameters = get_current_parameters(object, state);
  if (object.type == ObjectType::kTransfer)
    parameters.process_time.mean = object.inputs[0].delay;
  for (std::size_t index = 0; index < kParameterNames.size(); ++index) {
    const auto parameter = static_cast<Parameter>(index);
    if (!has_parameter(object, parameter)) continue;
    Json value = convert_parameter(plant, parameters, parameter);
    if (!value.is_null()) result[std::string(kParameterNames[index])] = value;
  }
  return result;
}

Json convert_estimates(const PlantDefinition& plant,
                       const ObjectDefinition& object, const StateView& state) {
  Json result = Json::object();
  const ParameterEstimates estimates = estimate_parameters(object, state);
  for (const auto& [parameter, sample_count] : estimates.entries) {
    result[std::string(kParameterNames[static_cast<std::size_t>(parameter)])] =
        {{"modeled",
          convert_parameter(plant, get_current_parameters(object, state),
                            parameter)},
         {"estimated",
          convert_parameter(plant, estimates.parameters, parameter)},
         {"sample_count", sample_count}};
  }
  return result;
}

void add_parts(const PlantDefinition& plant, ObjectIndex object,
               const StateView& state, Json& result) {
  Json parts = Json::array();
  visit_held_parts(state, [&](const Slot& slot, Holding holding) {
    parts.push_back(
        convert_to_json(plant, create_location(object, slot, holding)));
  });
  std::uint64_t part_count = parts.size();
  // The states of earlier model versions omit the parts in transit.
  if (const auto* const expected = state.find_record<ExpectedArrivalRecord>()) {
    if (plant.objects[object].type == ObjectType::kTransfer)
      part_count += expected->part_count;
    state.visit_records<InTransitRecord>(
        [&](std::uint32_t key, const InTransitRecord& record) {
          if (record.identity.id == PartId{}) {
            part_count -= std::min<std::uint64_t>(part_count, 1);
            return;
          }
          parts.push_back(convert_to_json(
              plant, create_location(object, decode_transit_record(key, record),
                                     Holding::kInTransit)));
        });
  }
  result["part_count"] = std::max<std::uint64_t>(part_count, parts.size());
  result["parts"] = std::move(parts);
  const auto totals = state.copy_record<TotalsRecord>();
  result["departed_count"] = totals.shipped_count + count_sent_parts(state);
  result["scrapped_count"] = totals.scrapped_count;
}

Json convert_alarms(const PlantDefinition& plant, const StateView& state) {
  Json alarms = Json::array();
  state.visit_records<ActiveSensorRecord>(
      [&](SensorIndex sensor, const ActiveSensorRecord& record) {
        alarms.push_back({{"sensor", get_sensor_name(plant, sensor)},
                          {"since", format_time(record.since)}});
      });
  return alarms;
}

void add_conditions(const PlantDefinition& plant, const StateView& state,
                    Json& result) {
  const Core& core = state.get_core();
  result["slowed"] = core.has_condition(kSlowed);
  result["alarms"] = convert_alarms(plant, state);
  const auto stoppage = state.copy_record<StoppageRecord>();
  result["failure_count"] = stoppage.failure_count;
  if (stoppage.stop_until > core.updated_at) {
    result["stopped_until"] = format_time(stoppage.stop_until);
  }
  if (const auto* const request = state.find_record<RepairRequestRecord>())
    result["awaits_crew"] = request->has_member == 0;
  if (const auto* const record = state.find_record<RepairPriorityRecord>())
    result["repair_priority"] = record->priority;
  const auto discrepancy = state.copy_record<DiscrepancyRecord>();
  result["discrepancy_count"] = discrepancy.count;
  if (discrepancy.count == 0) return;
  result["last_discrepancy"] = {
      {"kind",
       kDiscrepancyNames[static_cast<std::size_t>(discrepancy.discrepancy)]},
      {"time", format_time(discrepancy.time)},
      {"part", discrepancy.id == PartId{}
                   ? Json()
                   : Json(discrepancy.id.format_text())}};
}

void add_loans(const PlantDefinition& plant, const StateView& state,
               Json& result) {
  result["in_use_count"] = state.copy_record<LoanRecord>().count;
  state.visit_records<RepairJobRecord>(
      [&](ObjectIndex object, const RepairJobRecord& job) {
        result["repairs"].push_back({{"object", plant.objects[object].name},
                                     {"awaits_crew", job.has_member == 0}});
      });
  state.visit_records<VehicleRecord>(
      [&](std::uint32_t vehicle, const VehicleRecord& record) {
        const bool is_driving = record.route != kNoObject;
        result["vehicles"].push_back(
            {{"vehicle", vehicle + 1},
             {"charging", record.is_charging != 0},
             {"route",
              is_driving ? Json(plant.objects[record.route].name) : Json()}});
      });
}

void add_gates(const PlantDefinition& plant, const StateView& state,
               Json& result) {
  result["unaccounted_count"] = state.copy_record<UnaccountedRecord>().count;
  state.visit_records<GateRecord>([&](std::uint32_t, const GateRecord& gate) {
    result["gates"].push_back(
        {{"sensor", get_sensor_name(plant, gate.sensor)},
         {"status", kGateStatusNames[static_cast<std::size_t>(gate.status)]},
         {"sensor_count", gate.sensor_count},
         {"passed_count", gate.passed_count},
         {"debt", gate.get_count_difference()},
         {"written_off_count", gate.written_off_count}});
  });
}

// Describes an object that differs from the plant file.
void add_structure(const PlantDefinition& plant, const CurrentObject& current,
                   const StateView& state, Json& result) {
  const ObjectDefinition& object = current.get_definition();
  const auto* const insertion = state.find_record<InsertionRecord>();
  if (insertion != nullptr && insertion->is_attached) {
    result["type"] = get_type_name(insertion->type);
    result["area"] = plant.areas[object.area];
  }
  Json& structure = result["structure"] = {
      {"removed", state.get_core().has_condition(kIsRemoved)},
      {"next", Json::array()},
      {"sensors", Json::array()}};
  for (const Link& link : object.outputs) {
    structure["next"].push_back(plant.objects[link.peer].name);
  }
  for (const SensorIndex index : object.sensors) {
    const SensorDefinition& sensor = *current.find_sensor(index);
    Json& entry = structure["sensors"].emplace_back(
        Json{{"name", get_sensor_name(plant, index)},
             {"kind", get_kind_name(sensor.kind)}});
    if (sensor.min) entry["min"] = *sensor.min;
    if (sensor.max) entry["max"] = *sensor.max;
  }
}

template <typename Record>
void append_record_bytes(std::string& state, const Record& record,
                         std::uint32_t key) {
  const RecordHeader header = {Record::kKind, sizeof(Record), key};
  state.append(reinterpret_cast<const char*>(&header), sizeof(header));
  state.append(reinterpret_cast<const char*>(&record), sizeof(record));
}

}  // namespace

Snapshot derive_device_activities(const PlantDefinition& definition,
                                  Snapshot snapshot) {
  for (ObjectState& state : snapshot.objects) {
    const ObjectDefinition& object = definition.objects[state.object];
    if (!object.is_device() || !has_core(state.bytes) ||
        StateView(state.bytes)
            .get_core()
            .has_condition(kStopped | kOffShift | kIsRemoved)) {
      continue;
    }
    const auto station = std::ranges::lower_bound(
        snapshot.objects, object.station, {}, &ObjectState::object);
    if (station == snapshot.objects.end() ||
        station->object != object.station || !has_core(station->bytes)) {
      continue;
    }
    state.bytes[kActivityOffset] = static_cast<char>(
        get_device_activity(StateView(station->bytes).get_core().activity));
  }
  return snapshot;
}

Snapshot derive_transfer_activities(Snapshot snapshot) {
  for (const Event& event : snapshot.pending_events) {
    if (!find_part_in_transit(event)) continue;
    const auto transfer = std::ranges::lower_bound(
        snapshot.objects, event.receiver, {}, &ObjectState::object);
    if (transfer != snapshot.objects.end() &&
        transfer->object == event.receiver && has_core(transfer->bytes) &&
        StateView(transfer->bytes).get_core().activity == Activity::kStarved)
      transfer->bytes[kActivityOffset] = static_cast<char>(Activity::kWorking);
  }
  return snapshot;
}

Snapshot derive_parts_in_transit(Snapshot snapshot) {
  std::map<ObjectIndex, std::map<decltype(Event{}.get_key()), Slot>> arrivals;
  for (const Event& event : snapshot.pending_events) {
    if (const std::optional<Slot> slot = find_part_in_transit(event))
      arrivals[event.receiver].emplace(event.get_key(), *slot);
  }
  for (auto& [object, bytes] : snapshot.objects) {
    if (!arrivals.contains(object) || !has_core(bytes)) continue;
    std::size_t listed_count =
        StateView(bytes).count_records<InTransitRecord>();
    for (const auto& [key, slot] : arrivals[object]) {
      if (listed_count >= kMaxListedTransitCount) break;
      if (find_announcement(StateView(bytes), slot) != nullptr) continue;
      append_record_bytes(bytes, create_transit_record(slot),
                          encode_transit_key(slot.part));
      ++listed_count;
    }
    if (StateView(bytes).find_record<ExpectedArrivalRecord>() == nullptr)
      append_record_bytes(bytes, ExpectedArrivalRecord{}, 0);
    const_cast<ExpectedArrivalRecord*>(
        StateView(bytes).find_record<ExpectedArrivalRecord>())
        ->part_count = arrivals[object].size();
  }
  return snapshot;
}

Json convert_state_to_json(const PlantDefinition& definition,
                           ObjectIndex object, std::string_view state) {
  const ObjectDefinition& fields = definition.objects[object];
  Json result = {{"name", fields.name},
                 {"type", get_type_name(fields.type)},
                 {"area", definition.areas[fields.area]},
                 {"status", get_status_name(state)}};
  if (fields.type == ObjectType::kRemoved) result["status"] = "removed";
  if (const std::uint32_t code = get_failure_code(state); code != 0) {
    result["failure_code"] = code;
  }
  if (!has_core(state)) return result;
  const std::string aligned_state(state);
  const StateView view(aligned_state);
  add_parts(definition, object, view, result);
  add_conditions(definition, view, result);
  add_gates(definition, view, result);
  if (is_pool(fields.type)) add_loans(definition, view, result);
  const CurrentObject current(definition, object, view);
  result["parameters"] =
      list_parameters(definition, current.get_definition(), view);
  // A smaller capacity takes effect as parts leave.
  if (Json& parameters = result["parameters"];
      view.get_core().has_condition(kHasOverrides | kIsRemoved) &&
      parameters.contains("capacity") &&
      parameters["capacity"] < result["part_count"]) {
    result["target_capacity"] =
        std::exchange(parameters["capacity"], result["part_count"]);
  }
  if (Json estimates =
          convert_estimates(definition, current.get_definition(), view);
      !estimates.empty()) {
    result["estimates"] = std::move(estimates);
  }
  if (view.get_core().has_condition(kIsRevised)) {
    add_structure(definition, current, view, result);
  }
  return result;
}

Json list_alarms(const PlantDefinition& definition, std::string_view state) {
  if (!has_core(state)) return Json::array();
  const std::string aligned_state(state);
  return convert_alarms(definition, StateView(aligned_state));
}

Json list_estimates(const PlantDefinition& definition, ObjectIndex object,
                    std::string_view state) {
  if (!has_core(state)) return Json::object();
  const std::string aligned_state(state);
  return convert_estimates(definition, definition.objects[object],
                           StateView(aligned_state));
}

std::string_view get_status_name(std::string_view state) {
  if (get_failure_code(state) != 0 || !has_core(state)) return "failed";
  auto activity = static_cast<Activity>(state[kActivityOffset]);
  if (activity == Activity::kStarved && expects_arrival(state))
    activity = Activity::kWorking;
  return kActivityNames.at(static_cast<std::size_t>(activity));
}

}  // namespace twinwarp::plant
