#include "plant/tracking/contents.h"

#include <algorithm>

#include "plant/model/flow.h"
#include "plant/model/jobs.h"
#include "plant/model/orders.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/discrepancies.h"

namespace twinwarp::plant {
namespace {

// A difference of this many parts from a level is one of timing.
constexpr std::int64_t kLevelTolerance = 1;
// After the first level, a difference must outlast this many arrivals.
constexpr std::uint64_t kLevelArrivalCount = 20;
// A smaller section cannot hide a queue.
constexpr std::int64_t kMinQueueCapacity = 4;

// Adds or withdraws parts without a real ID. Slots for which the sender has
// credits are filled once it has returned those.
void correct_content(Step& step, std::int64_t difference) {
  for (std::uint32_t position = step.get_core().part_count;
       position-- > 0 && difference < 0;) {
    if (is_real_id(step.get_plant(), step.get_slot(position).part.id)) continue;
    withdraw_part(step, position);
    ++difference;
  }
  if (difference <= 0) return;
  const std::uint64_t count = step.get_core().part_count + difference;
  step.upsert_record<MissingPartsRecord>().count = count;
}

void apply_level(Step& step, SensorIndex sensor, std::uint32_t count) {
  const Core core = step.get_core();
  const bool is_first = step.get_view().find_record<LevelRecord>() == nullptr;
  step.set_tracking_flag(kIsTracked, true);
  auto& level = step.upsert_record<LevelRecord>();
  level.sensor = sensor;
  level.count = std::min(count, step.get_parameters().capacity);
  std::int64_t difference = std::int64_t{level.count} - core.part_count;
  if (std::abs(difference) <= kLevelTolerance) difference = 0;
  if (is_first) return correct_content(step, difference);
  const bool is_new = difference * level.difference <= 0;
  if (is_new) level.admitted_count = core.admitted_count;
  if (is_new || std::abs(difference) < std::abs(level.difference)) {
    level.difference = static_cast<std::int32_t>(difference);
  }
  // Without gates on both sides, the model's flow would undo the correction.
  if (step.get_object().section.is_between_gates &&
      core.admitted_count >= level.admitted_count + kLevelArrivalCount) {
    correct_content(step, std::exchange(level.difference, 0));
  }
}

void reconcile_occupancy(Step& step, SensorKind kind, std::uint32_t count) {
  const std::uint32_t part_count = step.get_core().part_count;
  if (kind == SensorKind::kPresence && count > 0) {
    count = std::max(count, part_count);
  }
  for (std::uint32_t position = 0; position < part_count; ++position) {
    const bool is_overdue = position + count < part_count;
    if (step.get_slot(position).part.is_overdue != is_overdue) {
      step.modify_slot(position).part.is_overdue = is_overdue;
    }
  }
  if (count == part_count) return;
  record_discrepancy(step, Discrepancy::kOccupancy);
  const Links& inputs = step.get_object().inputs;
  if (count > part_count && part_count < step.get_parameters().capacity &&
      inputs.size() == 1) {
    step.send_over_link(inputs[0], {.kind = MessageKind::kExpedite});
  }
}

// Reconciles if the value has been stable long enough, or else sets a timer.
void debounce_occupancy(Step& step, SensorIndex index) {
  const SensorDefinition& sensor = step.get_plant().sensors[index];
  auto& record = step.upsert_record<OccupancyRecord>(index);
  const std::uint32_t count = record.count;
  const Duration delay = record.since + sensor.debounce_time - step.get_time();
  if (count == OccupancyRecord::kNoCount) return;
  if (delay <= 0) {
    if (sensor.kind == SensorKind::kCount && step.is_live() &&
        step.get_object().type >= ObjectType::kBuffer) {
      apply_level(step, index, count);
    }
    return reconcile_occupancy(step, sensor.kind, count);
  }
  if (std::exchange(record.has_timer, 1) != 0) return;
  step.send_message(step.get_index(), delay,
                    {.kind = MessageKind::kDebounceTimer, .number = index});
}

}  // namespace

bool is_content_undetermined(const Step& step, GateKind kind) {
  const ObjectDefinition& object = step.get_object();
  const StateView state = step.get_view();
  const auto gate = state.copy_record<GateRecord>(kind);
  if (object.is_in_side_branch) return false;
  return state.get_core().admitted_count == 0 ||
         object.section.has_level_sensor ||
         gate.passed_count < 2 * object.section.capacity ||
         (object.section.follows_source_reader && gate.written_off_count <= 0);
}

// The divisors are from journal/section-contents.md.
Duration get_max_skipped_time(const Step& step) {
  const StateView state = step.get_view();
  const Duration cycle_time = is_station(step.get_object().type)
                                  ? step.get_parameters().process_time.mean
                                  : 0;
  const Duration travel_time = step.get_object().section.travel_time;
  return state.copy_record<GateRecord>(kCompletionGate).sampling_interval +
         (state.copy_record<TotalsRecord>().adopted_units > 0
              ? cycle_time / 2 + travel_time / 64
              : cycle_time + travel_time / 3);
}

bool is_counter_ahead_of_ids(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  const auto gate = step.get_view().copy_record<GateRecord>(kCompletionGate);
  // The burst of a rare sample overfills a section by itself.
  return gate.sampling_interval == 0 &&
         object.section.capacity >= kMinQueueCapacity &&
         object.section.is_counted && object.section.precedes_readers &&
         !object.has_body_id_sensor && gate.get_debt() < 0 &&
         gate.written_off_count > -object.section.capacity &&
         step.get_view().get_core().part_count > 0 &&
         is_real_id(step.get_plant(), step.get_slot(0).part.id);
}

void enter_part(Step& step, PartId id) {
  Part part = create_part(step, id);
  const bool is_source = step.get_object().type == ObjectType::kSource;
  if (has_orders(step.get_view())) part = start_order(step, part);
  auto& totals = step.upsert_record<TotalsRecord>();
  ++totals.entered_units;
  if (!is_source) {
    ++totals.adopted_units;
    part.is_adopted = true;
    record_discrepancy(step, Discrepancy::kAdopted, id);
  }
  admit_part(step, {.part = part, .arrival_time = step.get_time()});
  if (is_source) {
    step.modify_slot(step.get_core().part_count - 1).stage = Stage::kFinished;
  }
}

void correct_shipments(Step& step, const Message& message) {
  if (!message.flag) {
    // If a gate has counted a sighted body's shipment, only its ID was a guess.
    if (message.part.id == PartId{} || !step.get_object().section.is_counted)
      ++step.upsert_record<RecallRecord>().count;
    return;
  }
  auto& totals = step.upsert_record<TotalsRecord>();
  totals.entered_units += message.number;
  totals.shipped_units += message.number;
  totals.shipped_count += message.number > 0 ? 1 : 0;
  report_departure(step, message.part.id, DepartureReason::kShipped);
}

void apply_occupancy(Step& step, SensorIndex sensor, const Value& value) {
  std::uint32_t count = OccupancyRecord::kNoCount;
  if (value.get_type() != Value::Type::kBadQuality) {
    count = static_cast<std::uint32_t>(std::min(value.get_number(), 1e9));
  } else if (const auto* level = step.get_view().find_record<LevelRecord>()) {
    step.modify_record(level) = {};
  }
  auto& record = step.upsert_record<OccupancyRecord>(sensor);
  if (std::exchange(record.count, count) != count)
    record.since = step.get_time();
  debounce_occupancy(step, sensor);
}

void handle_debounce_timer(Step& step, SensorIndex sensor) {
  step.upsert_record<OccupancyRecord>(sensor).has_timer = 0;
  debounce_occupancy(step, sensor);
}

bool enter_missing_parts(Step& step) {
  if (step.get_core().granted_count > 0) return false;
  const auto* const record = step.get_view().find_record<MissingPartsRecord>();
  const std::uint32_t count =
      std::min<std::uint64_t>(record->count, step.get_parameters().capacity);
  step.erase_record(record);
  while (step.get_core().part_count < count) {
    enter_part(step, create_next_id(step));
  }
  // Spreads the parts evenly over the travel time.
  const Duration spacing =
      step.get_parameters().process_time.mean / std::max(count, 1U);
  for (std::uint32_t position = 0; position < count; ++position) {
    Duration& ready_clock = step.modify_slot(position).ready_clock;
    ready_clock =
        std::min(ready_clock, step.get_core().work_clock + spacing * position);
  }
  return true;
}

bool is_below_reported_level(const Step& step) {
  const auto level = step.get_view().copy_record<LevelRecord>();
  return step.get_view().get_core().part_count < level.count &&
         step.find_sensor(level.sensor) != nullptr;
}

}  // namespace twinwarp::plant
