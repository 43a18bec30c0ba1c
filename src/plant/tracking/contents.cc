#include "plant/tracking/contents.h"

#include <algorithm>
#include <vector>

#include "plant/flow/flow.h"
#include "plant/flow/jobs.h"
#include "plant/orders/orders.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/discrepancies.h"
#include "plant/tracking/outages.h"
#include "plant/tracking/saturation.h"

namespace twinwarp::plant {
namespace {

// After the first level, a difference must outlast this many arrivals.
constexpr std::uint64_t kLevelArrivalCount = 20;
// A mean difference must last for this many.
constexpr std::uint64_t kBiasArrivalCount = 40;
// A model that is early or late explains a difference of this many parts.
constexpr std::int32_t kLevelTolerance = 2;
// A larger one is corrected after this time, however few parts arrive.
constexpr Duration kMaxMismatchTime = 20 * kMinute;
constexpr std::uint16_t kMaxProbeHopCount = 1024;
// A smaller section cannot hide a queue.
constexpr std::int64_t kMinQueueCapacity = 4;

// Returns the part of `difference` that may be corrected now.
std::int64_t defer_large_correction(Step& step, std::int64_t difference) {
  if (const auto* const pending =
          step.get_view().find_record<LevelCorrectionRecord>()) {
    if (pending->resume_time > step.get_time()) {
      step.modify_record(pending).difference = difference;
      step.erase_all_records<MissingPartsRecord>();
      return 0;
    }
    step.erase_record(pending);
  }
  const std::int64_t limit = kMaxBurstSize;
  const std::int64_t current = std::clamp(difference, -limit, limit);
  if (current == difference) return current;
  const Duration pause = get_burst_pause(step.get_core().part_count);
  step.append_record(
      LevelCorrectionRecord{step.get_time() + pause, difference - current});
  step.send_message(
      step.get_index(), pause,
      {.kind = MessageKind::kLevelProbe, .number = step.get_index()});
  return current;
}

// Adds or withdraws parts without a real ID, and pushes other ones out. Slots
// for which the sender has credits are filled once it has returned those.
void correct_content(Step& step, std::int64_t difference) {
  difference = defer_large_correction(step, difference);
  for (; difference < 0 && withdraw_anonymous_parts(step, 1) > 0; ++difference)
    balance_content(step, 1);
  if (difference == 0) return;
  const std::uint64_t count =
      std::max<std::int64_t>(step.get_core().part_count + difference, 0);
  step.upsert_record<MissingPartsRecord>().count = count;
}

void forward_level_probe(Step& step, ObjectIndex sender, Message probe) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectIndex neighbor =
      find_main_neighbor(objects, objects[sender], probe.flag);
  if (probe.link-- == 0) return;
  if (neighbor != kNoObject) {
    step.send_message(neighbor, 0, probe);
  } else if (probe.flag && objects[sender].type == ObjectType::kSource) {
    // What a source without a gate supplies is a guess, so it has no debt.
    probe.flag = false;
    forward_level_probe(step, probe.number, probe);
  }
}

// Corrects the content by LevelRecord::difference if the gates agree.
void request_level_correction(Step& step) {
  const Core core = step.get_core();
  auto& level = step.upsert_record<LevelRecord>();
  level.admitted_count = core.admitted_count;
  if (!step.get_object().section.precedes_gates) {
    // The outflow is a guess: a surplus has left, and for a deficit
    // is_below_reported_level holds the parts.
    const std::int64_t count =
        std::int64_t{core.part_count} + std::exchange(level.difference, 0);
    if (count < core.part_count)
      step.upsert_record<MissingPartsRecord>().count = std::max(count, 0L);
    return;
  }
  forward_level_probe(step, step.get_index(),
                      {.kind = MessageKind::kLevelProbe,
                       .flag = true,
                       .link = kMaxProbeHopCount,
                       .number = step.get_index()});
}

// Returns the sign of the mean `difference` if this reading ends a window in
// which that exceeded half a part, or else 0. `is_lasting` restarts the window,
// so that a difference is not corrected twice.
int detect_level_bias(Step& step, std::int64_t difference, bool is_lasting) {
  const Section& section = step.get_object().section;
  const auto* const found = step.get_view().find_record<LevelBiasRecord>();
  // IDs give the exact content, and in a final loop it would change the output.
  if (found == nullptr || section.precedes_readers ||
      section.loop_sink != kNoObject)
    return 0;
  const std::uint64_t admitted_count = step.get_core().admitted_count;
  LevelBiasRecord& bias = step.modify_record(found);
  if (is_lasting) {
    bias = {};
    return 0;
  }
  if (bias.reading_count++ == 0) bias.admitted_count = admitted_count;
  bias.difference_sum += difference;
  if (admitted_count < bias.admitted_count + kBiasArrivalCount) return 0;
  const LevelBiasRecord window = std::exchange(bias, {});
  if (2 * std::abs(window.difference_sum) <= window.reading_count) return 0;
  return window.difference_sum > 0 ? 1 : -1;
}

void apply_level(Step& step, SensorIndex sensor, std::uint32_t count) {
  // No error in the modeled capacity explains such a value.
  if (count > 2 * step.get_capacity() + kMaxBurstSize) return;
  const Core core = step.get_core();
  const bool is_first = step.get_view().find_record<LevelRecord>() == nullptr;
  step.set_tracking_flag(kIsTracked, true);
  auto& level = step.upsert_record<LevelRecord>();
  level.sensor = sensor;
  level.count = std::min(count, step.get_parameters().capacity);
  std::int64_t difference = std::int64_t{level.count} - core.part_count;
  if (is_first ||
      step.get_view().find_record<LevelCorrectionRecord>() != nullptr) {
    if (difference != 0) step.upsert_record<LevelBiasRecord>();
    return correct_content(step, difference);
  }
  const bool is_new = difference * level.difference <= 0;
  if (is_new) level.admitted_count = core.admitted_count;
  if (is_new || std::abs(difference) < std::abs(level.difference)) {
    level.difference = static_cast<std::int32_t>(difference);
  }
  const bool is_lasting =
      core.admitted_count >= level.admitted_count + kLevelArrivalCount;
  const int bias = detect_level_bias(step, difference, is_lasting);
  if (bias != 0) level.difference = bias;
  if (is_lasting || bias != 0) request_level_correction(step);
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

// False if the sensor of `level` is removed, or has bad quality.
bool has_reported_count(const Step& step, const LevelRecord& level) {
  return step.find_sensor(level.sensor) != nullptr &&
         step.get_view().copy_record<OccupancyRecord>(level.sensor).count !=
             OccupancyRecord::kNoCount;
}

bool can_adopt_parts(const Step& step, GateKind kind) {
  return !step.get_object().is_in_side_branch && !is_recovering(step, kind);
}

}  // namespace

bool is_content_undetermined(const Step& step, GateKind kind) {
  const ObjectDefinition& object = step.get_object();
  const StateView state = step.get_view();
  const auto gate = state.copy_record<GateRecord>(kind);
  if (!can_adopt_parts(step, kind)) return false;
  if (state.get_core().admitted_count == 0) return true;
  // The model has more likely sent the missing part into the other branch.
  if (object.section.split != kNoObject) return false;
  return object.section.has_level_sensor ||
         object.section.loop_sink != kNoObject ||
         (gate.passed_count < 2 * object.section.capacity &&
          state.find_record<ListedSectionRecord>() == nullptr) ||
         (object.section.follows_source_reader && gate.written_off_count <= 0);
}

bool may_hide_initial_queue(const Step& step) {
  const Section& section = step.get_object().section;
  if (!can_adopt_parts(step, kCompletionGate) || section.split != kNoObject)
    return false;
  const StateView state = step.get_view();
  // Parts waited at the previous count, so the line is only late.
  if (state.copy_record<CounterPaceRecord>().supplied_count > 1 ||
      state.find_record<ListedSectionRecord>() != nullptr)
    return false;
  const auto adopted_count = static_cast<std::int64_t>(
      state.copy_record<TotalsRecord>().adopted_units);
  // In overtime, the stations of the section move parts only on evidence.
  const bool follows_overtime =
      step.has_condition(kOffShift) ||
      state.copy_record<OvertimeRecord>().work_end_time >
          step.get_time() - section.travel_time;
  // The capacity bounds the parts that a frozen counter upstream can cause.
  return adopted_count > 0 && adopted_count < section.capacity &&
         section.can_reveal_queue && !section.precedes_readers &&
         !step.get_object().has_body_id_sensor && !follows_overtime;
}

// The divisors are from journal/section-contents.md.
Duration get_max_skipped_time(const Step& step) {
  const StateView state = step.get_view();
  const Duration cycle_time = is_station(step.get_object().type)
                                  ? step.get_parameters().process_time.mean
                                  : 0;
  const Duration travel_time = step.get_object().section.travel_time;
  const Duration sampling_interval =
      state.copy_record<GateRecord>(kCompletionGate).sampling_interval;
  if (state.copy_record<TotalsRecord>().adopted_units == 0 &&
      !can_move_surplus(step))
    return sampling_interval + cycle_time + travel_time / 3;
  // The parts that have been moved into the section are still on their way.
  const Core& core = state.get_core();
  const std::uint64_t moved_count =
      can_move_surplus(step) ? state.copy_record<SurplusRecord>().moved_count
                             : 0;
  return sampling_interval + cycle_time / 2 + travel_time / 64 +
         static_cast<Duration>(core.work_clock / (core.admitted_count + 1) *
                               moved_count);
}

bool can_move_surplus(const Step& step) {
  const auto surplus = step.get_view().copy_record<SurplusRecord>();
  return surplus.moved_count < surplus.count &&
         step.get_object().section.follows_counter;
}

bool is_counter_ahead_of_ids(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  const auto gate = step.get_view().copy_record<GateRecord>(kCompletionGate);
  // Behind a split, a surplus is otherwise a part that took the wrong branch.
  const bool is_guessed_lane =
      object.section.is_between_gates &&
      step.get_view().copy_record<TotalsRecord>().adopted_units > 0;
  // The burst of a rare sample overfills a section by itself.
  return gate.sampling_interval == 0 &&
         step.get_plant().objects[object.outputs[0].peer].section.loop_sink ==
             object.section.loop_sink &&
         object.section.capacity >= kMinQueueCapacity &&
         (object.section.is_counted || is_guessed_lane) &&
         object.section.precedes_readers && !object.has_body_id_sensor &&
         gate.get_count_difference() < 0 &&
         gate.written_off_count > -object.section.max_skipped_count &&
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

std::int64_t withdraw_anonymous_parts(Step& step, std::int64_t max_count) {
  std::int64_t count = 0;
  for (std::uint32_t position = step.get_core().part_count;
       position-- > 0 && count < max_count;) {
    if (is_real_id(step.get_plant(), step.get_slot(position).part.id)) continue;
    withdraw_part(step, position);
    ++count;
  }
  return count;
}

std::int64_t withdraw_anonymous_arrivals(Step& step, std::int64_t max_count) {
  std::vector<const InTransitRecord*> records;
  step.get_view().visit_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& record) {
        const PartId& id = record.identity.id;
        if (id != PartId{} && !is_real_id(step.get_plant(), id))
          records.push_back(&record);
      });
  std::int64_t count = 0;
  for (; count < max_count && !records.empty(); ++count, records.pop_back()) {
    const PartId id =
        std::exchange(step.modify_record(records.back()).identity.id, {});
    if (is_presence_recorded(step, id))
      report_departure(step, id, DepartureReason::kWithdrawn);
  }
  return count;
}

void recall_shipments(Step& step, std::int64_t count) {
  step.set_tracking_flag(kIsTracked, true);
  std::uint64_t& recall_count = step.upsert_record<RecallRecord>().count;
  count += static_cast<std::int64_t>(recall_count);
  recall_count = std::max<std::int64_t>(count, 0);
  if (count >= 0) return;
  auto& totals = step.upsert_record<TotalsRecord>();
  const std::uint64_t unit_count =
      totals.shipped_count > 0
          ? -count * totals.shipped_units / totals.shipped_count
          : -count;
  totals.entered_units += unit_count;
  totals.shipped_units += unit_count;
  totals.shipped_count += -count;
}

void balance_content(Step& step, int count, const PartId& id) {
  const Section& section = step.get_object().section;
  const bool has_id = id != PartId{} && is_real_id(step.get_plant(), id);
  if (id.is_generated() && !has_id &&
      id.get_serial_number() <
          step.get_plant().objects[id.get_origin()].initial_part_count) {
    ++step.upsert_record<SurplusRecord>().count;
  } else if (is_recovering(step, kReaderGate) &&
             !(has_id && section.loop_sink != kNoObject)) {
    // A part that a level has adopted in the section was in no flow.
    if (!id.is_generated() || has_id ||
        step.get_plant().objects[id.get_origin()].type < ObjectType::kBuffer)
      step.upsert_record<OutageRecord>(kReaderGate).missing_count += count;
  } else if (section.loop_sink != kNoObject &&
             (has_id ||
              step.get_core().admitted_count >= section.loop_start_count)) {
    step.send_message(section.loop_sink, 0,
                      {.kind = MessageKind::kRecall,
                       .flag = count > 0,
                       .number = 1,
                       .part = {.id = has_id ? id : PartId{}}});
  }
}

void correct_shipments(Step& step, const Message& message) {
  const bool has_id = message.part.id != PartId{};
  if (message.flag) {
    recall_shipments(step, -std::int64_t{message.number});
    if (has_id)
      report_departure(step, message.part.id, DepartureReason::kShipped);
  } else if (!has_id || !step.get_object().section.is_counted) {
    // If a gate has counted a sighted body's shipment, only its ID was a guess.
    recall_shipments(step, 1);
  }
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
  if (step.find_sensor(sensor) == nullptr) return;
  step.upsert_record<OccupancyRecord>(sensor).has_timer = 0;
  debounce_occupancy(step, sensor);
}

void handle_level_probe(Step& step, Message probe) {
  const ObjectDefinition& object = step.get_object();
  if (probe.number == step.get_index()) {
    const auto* const level = step.get_view().find_record<LevelRecord>();
    // An edit may have removed the sensor.
    if (level == nullptr)
      return step.erase_all_records<LevelCorrectionRecord>();
    correct_content(
        step,
        std::exchange(step.modify_record(level).difference, 0) +
            step.get_view().copy_record<LevelCorrectionRecord>().difference);
  } else if (!object.has_completion_sensor && !object.has_body_id_sensor) {
    // A surplus upstream is pushed on first.
    const auto* const level = step.get_view().find_record<LevelRecord>();
    if (!probe.flag || level == nullptr ||
        step.get_core().part_count <= level->count + kLevelTolerance)
      forward_level_probe(step, step.get_index(), probe);
  } else if (!has_settled_gate(step)) {
    // Settling its debt will change the content.
  } else if (probe.flag) {
    probe.flag = false;
    forward_level_probe(step, probe.number, probe);
  } else {
    step.send_message(probe.number, 0, probe);
  }
}

void check_level_mismatch(Step& step) {
  const StateView state = step.get_view();
  const auto* const level = state.find_record<LevelRecord>();
  const bool has_count = level != nullptr && has_reported_count(step, *level);
  const auto difference = static_cast<std::int32_t>(
      has_count ? std::int64_t{std::min(level->count, step.get_capacity())} -
                      step.get_core().part_count
                : 0);
  if (std::abs(difference) <= kLevelTolerance)
    return step.erase_all_records<LevelMismatchRecord>();
  const Time now = step.get_time();
  auto mismatch = state.copy_record<LevelMismatchRecord>();
  const bool is_new = std::int64_t{difference} * mismatch.difference <= 0;
  if (is_new) mismatch = {.start_time = now, .correction_time = now};
  if (std::abs(difference) < std::abs(mismatch.difference))
    mismatch.difference = difference;
  if (mismatch.correction_time <= now) {
    mismatch.is_reported =
        !is_new && std::abs(difference) > 2 * kLevelTolerance;
    // A stopped line has some of its queue in objects without a sensor. Only
    // sightings would return such parts once they are withdrawn here.
    const bool can_correct =
        has_directory(step) || step.get_core().admitted_count >=
                                   level->admitted_count + kLevelArrivalCount;
    if (!is_new && can_correct) {
      step.modify_record(level).difference = mismatch.difference;
      request_level_correction(step);
    }
    mismatch.difference = difference;
    mismatch.correction_time = now + kMaxMismatchTime;
    step.send_message(step.get_index(), kMaxMismatchTime,
                      {.kind = MessageKind::kTrackingTimer});
  }
  step.upsert_record<LevelMismatchRecord>() = mismatch;
}

void withdraw_surplus_bodies(Step& step) {
  const std::uint64_t count =
      step.get_view().copy_record<MissingPartsRecord>().count;
  step.erase_all_records<MissingPartsRecord>();
  // A single body may only be waiting for evidence. Readers downstream remove
  // a small surplus themselves, and know which bodies it consists of.
  const std::uint32_t tolerance =
      step.get_object().section.precedes_readers ? 2 * kLevelTolerance : 1;
  if (step.get_core().part_count <=
      step.get_view().copy_record<LevelRecord>().count + tolerance)
    return;
  while (step.get_core().part_count > count) {
    const PartId id = step.get_slot(0).part.id;
    withdraw_part(step, 0);
    balance_content(step, 1, id);
  }
}

bool enter_missing_parts(Step& step) {
  if (step.get_core().granted_count > 0) return false;
  const auto* const record = step.get_view().find_record<MissingPartsRecord>();
  const std::uint32_t count =
      std::min<std::uint64_t>(record->count, step.get_parameters().capacity);
  step.erase_record(record);
  while (step.get_core().part_count < count) {
    enter_part(step, create_next_id(step));
    balance_content(step, -1);
  }
  // Spreads the parts evenly over the travel time.
  const Duration spacing =
      step.get_parameters().process_time.mean / std::max(count, 1U);
  for (std::uint32_t position = 0; position < count; ++position) {
    const Duration ready_clock =
        step.get_core().work_clock + spacing * position;
    if (ready_clock < step.get_slot(position).ready_clock) {
      step.modify_slot(position).ready_clock = ready_clock;
    }
  }
  return true;
}

bool is_above_reported_level(const Step& step) {
  const StateView state = step.get_view();
  const auto* const level = state.find_record<LevelRecord>();
  const ObjectDefinition& object = step.get_object();
  return level != nullptr && has_directory(step) &&
         object.section.is_between_gates && !object.inputs.empty() &&
         step.get_plant().objects[object.inputs[0].peer].has_rework_output &&
         has_reported_count(step, *level) &&
         state.get_core().part_count > level->count &&
         is_real_id(step.get_plant(), step.get_slot(0).part.id);
}

bool is_below_reported_level(const Step& step) {
  const auto level = step.get_view().copy_record<LevelRecord>();
  return step.get_view().get_core().part_count <
             std::min(level.count, step.get_capacity()) &&
         step.find_sensor(level.sensor) != nullptr;
}

}  // namespace twinwarp::plant
