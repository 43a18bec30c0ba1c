#include "plant/flow/jobs.h"

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "plant/flow/area_exits.h"
#include "plant/flow/ideal_time.h"
#include "plant/inventory/shipment_corrections.h"
#include "plant/orders/due_orders.h"
#include "plant/orders/orders.h"
#include "plant/resources/availability.h"
#include "plant/resources/loans.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// Beyond this, a feeder that cannot keep up is no longer expected to.
constexpr std::int64_t kMaxComponentDebt = 100;

std::uint8_t draw_attribute(Step& step, Purpose purpose,
                            const std::vector<double>& declared_weights,
                            std::uint32_t key_base) {
  const std::size_t value_count = declared_weights.size();
  if (value_count == 1) return 0;
  absl::InlinedVector<double, 32> weights(declared_weights.begin(),
                                          declared_weights.end());
  step.get_view().visit_records<WeightRecord>(
      [&](std::uint32_t key, const WeightRecord& record) {
        if (key - key_base < value_count)
          weights[key - key_base] = record.weight;
      });
  return select_by_weight(
      weights, step.draw_bits(purpose, step.get_core().admitted_count));
}

// Forgets a part that no longer exists on its own.
void discard_part(Step& step, Part part, DepartureReason reason) {
  return_carrier(step, part);
  if (!step.get_plant().recording_exits.empty()) [[unlikely]]
    erase_former_exits(step, part.id);
  if (is_presence_recorded(step, part.id))
    report_departure(step, part.id, reason);
  if (step.get_core().has_tracking_flag(kLogsExits)) [[unlikely]]
    log_exit(step, part.id, reason == DepartureReason::kShipped);
  if (const auto* watch =
          step.get_view().find_record_by_id<WatchRecord>(part.id)) {
    step.modify_record(watch).departure_time = step.get_time();
  }
}

void retire_part(Step& step, const Slot& slot, DepartureReason reason) {
  const Part& part = slot.part;
  const bool is_shipped = reason == DepartureReason::kShipped;
  if (is_shipped && step.is_live()) record_generated_shipment(step, part.id);
  if (is_shipped && step.get_view().copy_record<RecallRecord>().count > 0) {
    --step.upsert_record<RecallRecord>().count;
    // This shipment would not have been a job of the area.
    if (is_repeated_exit(step, slot)) withdraw_area_jobs(step, 1);
    step.upsert_record<WithdrawalRecord>().unit_count += part.unit_count;
    return discard_part(step, part, reason);
  }
  auto& totals = step.upsert_record<TotalsRecord>();
  (is_shipped ? totals.shipped_units : totals.scrapped_units) +=
      part.unit_count;
  ++(is_shipped ? totals.shipped_count : totals.scrapped_count);
  if (is_shipped) count_repeated_exit(step, slot);
  discard_part(step, part, reason);
}

// Joins the component of `input` to the part at position 0. Returns false if
// there is none.
bool join_component(Step& step, std::uint32_t input) {
  const auto* const record =
      step.get_view().find_record<ComponentRecord>(input);
  if (record == nullptr) return false;
  const Part component = record->slot.part;
  Part& part = step.modify_slot(0).part;
  const std::uint32_t unit_count = part.unit_count + component.unit_count;
  if (unit_count > kMaxUnitCount) {
    step.fail_object(kUnitCountFailure);
    return false;
  }
  part.unit_count = unit_count;
  part.needs_rework |= component.needs_rework;
  step.erase_record(record);
  discard_part(step, component, DepartureReason::kJoined);
  return true;
}

std::int64_t get_component_debt(Step& step, std::uint32_t input) {
  return step.is_tracked()
             ? step.get_view().copy_record<ComponentDebtRecord>(input).count
             : 0;
}

// Whether the part at position 0 takes a component from `input`.
bool needs_component(const Step& step, std::uint32_t input) {
  return is_component_input(step, input) &&
         step.get_object().uses_component(input, step.get_slot(0).part.variant);
}

bool has_all_components(Step& step) {
  for (std::uint32_t input = 0; input < step.get_input_count(); ++input) {
    if (needs_component(step, input) &&
        step.get_view().find_record<ComponentRecord>(input) == nullptr &&
        get_component_debt(step, input) >= 0) {
      return false;
    }
  }
  return true;
}

// Uses one part from each component input for the job at position 0.
void use_components(Step& step) {
  for (std::uint32_t input = 0; input < step.get_input_count(); ++input) {
    if (!needs_component(step, input)) continue;
    const std::int64_t debt = get_component_debt(step, input);
    if (debt < 0 ||
        (!join_component(step, input) && debt < kMaxComponentDebt)) {
      ++step.upsert_record<ComponentDebtRecord>(input).count;
    }
  }
}

// Returns the changeover time for the part at position 0.
Duration begin_setup(Step& step) {
  const Changeover& changeover = step.get_object().changeover;
  const Part& part = step.get_slot(0).part;
  const std::uint8_t next = changeover.is_by_color ? part.color : part.variant;
  auto& setup = step.upsert_record<SetupRecord>();
  const Duration time = setup.attribute == kNoIndex
                            ? 0
                            : changeover.get_time(setup.attribute, next);
  setup = {.end_clock = step.get_core().work_clock + time, .attribute = next};
  return time;
}

void apply_pitch(const StateView& state, Slot& slot) {
  slot.ready_clock = std::max(slot.ready_clock,
                              state.copy_record<PitchRecord>().release_clock);
}

// Called when a part has left.
void delay_next_part(Step& step) {
  const Duration release_clock =
      step.get_core().work_clock + step.get_object().pitch;
  step.upsert_record<PitchRecord>().release_clock = release_clock;
  if (step.get_core().part_count > 0)
    apply_pitch(step.get_view(), step.modify_slot(0));
}

bool start_station_job(AnyStep auto& step) {
  if (!step.kHasSpecialRules) {
    start_job(step, step.modify_slot(0));
    return true;
  }
  const ObjectDefinition& object = step.get_object();
  if (object.pool != kNoObject && !acquire_carrier(step)) return false;
  if (object.type == ObjectType::kAssembly) {
    if (!has_all_components(step)) return false;
    use_components(step);
  }
  const Duration setup_time = object.has_changeover ? begin_setup(step) : 0;
  start_job(step, step.modify_slot(0), setup_time);
  return true;
}

Verdict draw_verdict(Step& step) {
  const Parameters& parameters = step.get_parameters();
  const double uniform = convert_to_uniform(
      step.draw_bits(Purpose::kVerdict, step.get_core().admitted_count));
  if (uniform < parameters.scrap_rate) return Verdict::kScrap;
  // A gate in the repair branch pulls the parts that go there.
  if (has_closed_dependency(step, step.get_object().count_regular_outputs())) {
    return Verdict::kPass;
  }
  return step.get_slot(0).part.needs_rework ||
                 uniform < parameters.scrap_rate + parameters.rework_rate
             ? Verdict::kRework
             : Verdict::kPass;
}

void count_inspection(Step& step, Slot& slot) {
  Part& part = slot.part;
  const bool has_failed = slot.verdict != Verdict::kPass;
  const bool is_repetition = part.is_reworked && part.is_inspected;
  if (!is_repetition) {
    auto& totals = step.upsert_record<TotalsRecord>();
    ++totals.inspected_count;
    if (!has_failed) ++totals.passed_count;
  }
  auto& yield = step.upsert_record<YieldRecord>();
  if (!part.is_inspected && !part.has_failed_inspection)
    ++yield.plant_inspected_count;
  if (has_failed && !part.has_failed_inspection) ++yield.plant_failed_count;
  part.is_inspected = !has_failed || step.get_object().has_reinspection;
  part.has_failed_inspection |= has_failed;
  // A part that returns from a repair in another area has been counted.
  if (!is_repetition && !part.is_inspected_in_area) {
    ++yield.area_inspected_count;
    part.is_inspected_in_area = true;
  }
  if (has_failed && part.is_inspected_in_area && !part.has_failed_in_area) {
    ++yield.area_failed_count;
    part.has_failed_in_area = true;
  }
  part.is_reworked = has_failed;
  part.needs_rework = false;
}

// `verdict` is as for force_job_end. A pull into the main flow leaves reported
// failures to later parts.
void end_job(AnyStep auto& step, Verdict verdict) {
  step.modify_slot(0).stage = Stage::kFinished;
  if (step.kHasSpecialRules && step.get_object().has_variant_times) {
    add_variant_ideal_time(step);
  }
  if (verdict != Verdict::kPass && step.has_type(ObjectType::kInspection)) {
    const Verdict reported =
        verdict == Verdict::kRework ? verdict : take_reported_verdict(step);
    set_verdict(step,
                reported != Verdict::kNone ? reported : draw_verdict(step));
    await_verdict(step);
  }
  if (step.kIsGeneral && step.get_object().has_completion_sensor) {
    observe_counted_part(step, 0);
    count_completion(step, verdict != Verdict::kNone);
  }
}

}  // namespace

PartId create_next_id(Step& step) {
  const bool reads_ids =
      step.has_type(ObjectType::kSource) &&
      step.get_plant().objects[step.get_index()].has_body_id_sensor;
  std::uint64_t offset = reads_ids ? kUnreadSerialOffset : 0;
  if (step.get_core().has_tracking_flag(kHasSerialOffset)) [[unlikely]] {
    offset += step.get_view().copy_record<SerialOffsetRecord>().offset;
  }
  return PartId::generate_id(step.get_index(),
                             step.get_core().admitted_count + offset);
}

[[gnu::noinline]] Part create_part(Step& step, const PartId& id) {
  const PlantDefinition& plant = step.get_plant();
  const ObjectDefinition& object = step.get_object();
  return {.id = id,
          .unit_count = 1,
          .variant = draw_attribute(step, Purpose::kVariant,
                                    object.variant_weights.empty()
                                        ? plant.variant_weights
                                        : object.variant_weights,
                                    0),
          .color = draw_attribute(step, Purpose::kColor,
                                  object.color_weights.empty()
                                      ? plant.color_weights
                                      : object.color_weights,
                                  WeightRecord::kColorKeyBase)};
}

void create_initial_parts(Step& step) {
  const ObjectDefinition& object = step.get_object();
  const double phase =
      convert_to_uniform(step.draw_bits(Purpose::kInitialProgress, 0));
  for (std::uint32_t position = 0; position < object.initial_part_count;
       ++position) {
    Part part = create_part(step, create_next_id(step));
    part.carrier_pool = object.initial_carrier_pool;
    ++step.get_core().admitted_count;
    Slot& slot =
        step.append_slot() = {.part = part, .arrival_time = step.get_time()};
    if (object.type != ObjectType::kAgv) {
      start_job(step, slot);
      slot.ready_clock =
          static_cast<Duration>(static_cast<double>(slot.ready_clock) *
                                (position + phase) / object.initial_part_count);
    }
    register_initial_part(step, part.id);
  }
}

bool prepare_source_part(AnyStep auto& step) {
  if (!step.has_type(ObjectType::kSource) || step.has_condition(kIsRemoved)) {
    return false;
  }
  Part part = create_part(step, create_next_id(step));
  part.unit_count = 0;
  ++step.get_core().admitted_count;
  begin_stay(step, step.append_slot() = {.part = part});
  if (has_orders(step.get_view())) update_source_part(step);
  return true;
}

void discard_source_part(Step& step) {
  if (step.get_core().part_count == 0 || step.get_slot(0).part.unit_count > 0) {
    return;
  }
  const PartId id = step.remove_slot(0).part.id;
  if (has_directory(step) && is_real_id(step.get_plant(), id)) {
    report_departure(step, id, DepartureReason::kRenamed);
  }
}

void begin_stay(AnyStep auto& step, Slot& slot) {
  if (step.has_condition(kMarksRework)) slot.part.needs_rework = true;
  if (!step.is_station() && !step.has_type(ObjectType::kAgv))
    start_job(step, slot);
}

void start_job(AnyStep auto& step, Slot& slot, Duration setup_time) {
  // The first events are due 1 ns after the start of the plant. Their jobs
  // count from the start, so that 60 jobs of a minute fit into the first hour.
  const Duration clock = step.get_core().work_clock;
  slot.stage = Stage::kInProgress;
  Duration time =
      step.draw_duration(step.get_process_time(), Purpose::kProcessTime,
                         step.get_core().admitted_count);
  if (step.kHasSpecialRules) {
    time = step.get_object().scale_by_variant(time, slot.part.variant);
  }
  slot.ready_clock = (clock == 1 ? 0 : clock) + setup_time + time;
  if (step.kHasSpecialRules && step.get_object().has_pitch) {
    apply_pitch(step.get_view(), slot);
  }
}

bool finish_first_job(AnyStep auto& step) {
  const ObjectDefinition& object = step.get_object();
  if (step.get_core().part_count == 0 &&
      ((step.kIsGeneral && object.has_body_id_sensor &&
        is_gated_source(step)) ||
       !prepare_source_part(step))) {
    return false;
  }
  if (step.has_type(ObjectType::kAgv)) request_vehicles(step);
  const Stage stage = step.get_slot(0).stage;
  if (stage == Stage::kFinished) return true;
  if (stage == Stage::kWaiting &&
      (step.has_type(ObjectType::kAgv) || !start_station_job(step))) {
    return false;
  }
  if (step.get_slot(0).ready_clock > step.get_core().work_clock) return false;
  if (step.kIsGeneral && object.has_completion_sensor &&
      !accept_completion(step))
    return false;
  end_job(step, Verdict::kNone);
  return true;
}

void force_job_end(Step& step, Verdict verdict) {
  const ObjectDefinition& object = step.get_object();
  const Stage stage = step.get_slot(0).stage;
  if (verdict == Verdict::kRework && step.get_slot(0).verdict != verdict)
    consume_rework_report(step);
  if (stage != Stage::kFinished) {
    if (stage == Stage::kWaiting && object.type == ObjectType::kAssembly) {
      use_components(step);
    }
    if (step.has_condition(kOffShift)) count_overtime_job(step);
    end_job(step, verdict);
  }
  if (verdict != Verdict::kNone && object.type == ObjectType::kInspection) {
    set_verdict(step, verdict);
  }
  end_sampled_failure(step);
}

bool join_component_early(Step& step, std::uint32_t input) {
  if (step.get_core().part_count == 0 || !join_component(step, input)) {
    return false;
  }
  --step.upsert_record<ComponentDebtRecord>(input).count;
  return true;
}

void settle_component_debts(Step& step) {
  for (std::uint32_t input = 0; input < step.get_input_count(); ++input) {
    if (get_component_debt(step, input) > 0) join_component_early(step, input);
  }
}

void expedite_job(Step& step) {
  if (step.get_core().part_count == 0 ||
      step.get_slot(0).stage != Stage::kInProgress) {
    return;
  }
  Duration& ready_clock = step.modify_slot(0).ready_clock;
  ready_clock = std::min(ready_clock, step.get_core().work_clock);
}

void set_verdict(Step& step, Verdict verdict) {
  step.modify_slot(0).verdict =
      verdict == Verdict::kRework && !step.get_object().has_rework_output
          ? Verdict::kScrap
          : verdict;
}

Slot end_stay(AnyStep auto& step, std::uint32_t position) {
  const ObjectDefinition& object = step.get_object();
  Slot slot = step.remove_slot(position);
  if (!step.kHasSpecialRules) return slot;
  if (slot.part.unit_count == 0) {
    if (has_orders(step.get_view())) slot.part = start_order(step, slot.part);
    slot.part.unit_count = 1;
    slot.arrival_time = step.get_time();
    ++step.template upsert_record<TotalsRecord>().entered_units;
    if (object.has_body_id_sensor && step.is_live()) {
      count_passage(step, slot.part.id);
    }
  }
  if (object.has_pitch) delay_next_part(step);
  if (slot.verdict != Verdict::kNone) count_inspection(step, slot);
  if (slot.vehicle != kNoIndex) return_vehicle(step, slot);
  if (object.unloads_carrier) return_carrier(step, slot.part);
  if (object.type == ObjectType::kOven && object.max_dwell_time != 0 &&
      step.get_time() - slot.arrival_time > object.max_dwell_time) {
    slot.part.needs_rework = true;
  }
  return slot;
}

bool retire_first_part(AnyStep auto& step) {
  const bool is_scrap =
      step.kHasSpecialRules && step.get_slot(0).verdict == Verdict::kScrap;
  if (!is_scrap && !step.has_type(ObjectType::kSink)) return false;
  retire_part(
      step, end_stay(step, 0),
      is_scrap ? DepartureReason::kScrapped : DepartureReason::kShipped);
  return true;
}

void remove_unaccounted_part(Step& step) {
  ++step.upsert_record<UnaccountedRecord>().count;
  offset_unaccounted_part(step);
  record_discrepancy(step, Discrepancy::kUnaccounted, step.get_slot(0).part.id);
  withdraw_part(step, 0);
}

void withdraw_part(Step& step, std::uint32_t position) {
  Slot slot = position > 0 && position + 1 == step.get_core().part_count
                  ? step.remove_last_slot()
                  : step.remove_slot(position);
  if (slot.vehicle != kNoIndex) return_vehicle(step, slot);
  step.upsert_record<WithdrawalRecord>().unit_count += slot.part.unit_count;
  discard_part(step, slot.part, DepartureReason::kWithdrawn);
}

template bool prepare_source_part(Step&);
template void begin_stay(Step&, Slot&);
template void start_job(Step&, Slot&, Duration);
template bool finish_first_job(Step&);
template Slot end_stay(Step&, std::uint32_t);
template bool retire_first_part(Step&);

}  // namespace twinwarp::plant
