#include "plant/estimation/observations.h"

#include <algorithm>
#include <utility>

#include "plant/resources/failure_times.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// The age at which an observation has about 1/e of its weight.
constexpr auto kMemoryTime = static_cast<double>(14 * kDay);

// Bounds the time of an inspection's event.
constexpr int kMaxGateDistance = 256;
// In each direction, for one kFlowGateQuery.
constexpr std::uint16_t kMaxQueriedGateCount = 8;
// The inspections from one kFlowGateQuery to the next.
constexpr std::uint32_t kGateQueryInterval = 8;
// Exceeds the parts between a gate and an inspection, and the pending verdicts.
constexpr int kMaxRecoveryInspectionCount = 256;

struct PlannedStopMessage {
  MessageKind kind = MessageKind::kPlannedStop;
  std::array<std::uint8_t, 7> reserved{};
  Time stop_until = kMinTime;
};

// Whether a `stop_for` applies to this object, to its station, or to a device
// of either.
bool has_planned_stop(const Step& step) {
  const StateView state = step.get_view();
  return state.copy_record<StoppageRecord>().stop_until > step.get_time() ||
         state.search_records<PlannedStopRecord>(
             [&](ObjectIndex, const PlannedStopRecord& record) {
               return record.stop_until > step.get_time();
             }) != nullptr;
}

bool is_fault_sensor(const Step& step, SensorIndex sensor) {
  return step.find_sensor(sensor)->kind == SensorKind::kFault;
}

// Returns when the oldest active fault began, or kMaxTime.
Time find_fault_start(const Step& step) {
  const auto* const record = step.get_view().search_records<ActiveSensorRecord>(
      [&](SensorIndex sensor, const auto&) {
        return is_fault_sensor(step, sensor);
      });
  return record != nullptr ? record->since : kMaxTime;
}

Duration get_down_clock(const Step& step) {
  return step.get_view()
      .get_core()
      .activity_times[static_cast<std::size_t>(Activity::kDown)];
}

// Like update_observations, but ignores changes of the model.
ObservationRecord& advance_own_observations(Step& step) {
  const ObservationRecord former = step.upsert_record<ObservationRecord>();
  if (step.get_view().find_record<FaultObservationRecord>() == nullptr)
    step.append_record(derive_fault_observations(former));
  auto& faults = step.upsert_record<FaultObservationRecord>();
  auto& record = step.upsert_record<ObservationRecord>();
  advance_observations(step.get_object(), step.get_core(), record, faults);
  return record;
}

// Counts the current fault, if there is one, and its time if `is_repaired`.
void end_fault_observation(Step& step, bool is_repaired) {
  ObservationRecord& record = advance_own_observations(step);
  const Duration begin_clock = std::exchange(record.down_clock, kMaxTime);
  // An object is not down outside its shifts.
  if (get_down_clock(step) <= begin_clock) return;
  record.failure_count += 1;
  if (!is_repaired) return;
  record.repair_time += static_cast<double>(get_down_clock(step) - begin_clock);
  step.upsert_record<FaultObservationRecord>().repair_count += 1;
}

// A fault that lasts into a planned stop gives no repair time.
void interrupt_fault_observation(Step& step) {
  if (has_planned_stop(step) &&
      step.get_view().copy_record<ObservationRecord>().down_clock != kMaxTime)
    end_fault_observation(step, false);
}

// Returns the new FaultObservationRecord::is_reporting.
bool update_fault_reporting(Step& step) {
  const auto has_signal = [&](bool is_good) {
    return step.get_view().search_records<FaultSignalRecord>(
               [&](SensorIndex sensor, const FaultSignalRecord& signal) {
                 return (signal.is_good != 0) == is_good &&
                        is_fault_sensor(step, sensor);
               }) != nullptr;
  };
  const bool is_reporting = has_signal(true) && !has_signal(false);
  advance_own_observations(step);
  step.upsert_record<FaultObservationRecord>().is_reporting = is_reporting;
  if (!is_reporting) end_fault_observation(step, false);
  return is_reporting;
}

void discard_cycle_observations(ObservationRecord& record) {
  record.has_new_cycle_model = true;
  record.line.job_count = 0;
}

void discard_changed_outcomes(Step& step, const ObservationRecord& record) {
  const StateView state = step.get_view();
  if (state.find_record<OutcomesRecord>() == nullptr) return;
  auto& outcomes = step.upsert_record<OutcomesRecord>();
  const auto discard_verdicts = [&](Outcome outcome) {
    if (const auto* counts = state.find_record<VerdictCountRecord>(outcome))
      step.modify_record(counts) = {};
  };
  if (record.rework_rate != step.get_parameters().rework_rate) {
    outcomes.rework_sample_count = outcomes.rework_count = 0;
    discard_verdicts(kReworkOutcome);
  }
  if (record.scrap_rate != step.get_parameters().scrap_rate) {
    outcomes.scrap_sample_count = outcomes.scrap_count = 0;
    discard_verdicts(kScrapOutcome);
  }
}

void create_verdict_counts(Step& step) {
  if (step.get_view().find_record<VerdictCountRecord>() != nullptr) return;
  // Those of model version 3 are for other inspections than the new counts.
  step.erase_all_records<OutcomesRecord>();
  for (const Outcome outcome : {kReworkOutcome, kScrapOutcome})
    step.append_record(VerdictCountRecord{}, outcome);
}

bool has_outcome(const Step& step, Verdict verdict, Outcome outcome) {
  if (verdict == Verdict::kNone || verdict == Verdict::kPass) return false;
  return (outcome == kReworkOutcome) ==
         (verdict == Verdict::kRework && step.get_object().has_rework_output);
}

// Sends the kFlowGateQuery `query` to the next gate in its direction, if any.
void forward_gate_query(Step& step, Message query) {
  if (query.link-- == 0) return;
  const ObjectDefinitions& objects = step.get_plant().objects;
  ObjectIndex index = step.get_index();
  for (int distance = 0; distance < kMaxGateDistance; ++distance) {
    index = find_main_neighbor(objects, objects[index], query.flag);
    if (index == kNoObject) return;
    if (objects[index].has_completion_sensor ||
        objects[index].has_body_id_sensor)
      return step.send_message(index, 0, query);
  }
}

bool has_own_closed_gate(const Step& step) {
  return find_closed_gate(step.get_view(), kCompletionGate) != nullptr ||
         find_closed_gate(step.get_view(), kReaderGate) != nullptr;
}

// Counts an inspection toward the next kFlowGateQuery. Returns whether a gate
// in the main flow determines how many parts pass this object.
bool poll_flow_gates(Step& step) {
  if (has_own_closed_gate(step)) return true;
  auto& record = step.upsert_record<FlowGateRecord>();
  const bool is_closed = record.is_closed != 0;
  if (record.remaining_count-- > 0) return is_closed;
  record = {.remaining_count = kGateQueryInterval - 1};
  for (const bool is_upstream : {true, false}) {
    forward_gate_query(step, {.kind = MessageKind::kFlowGateQuery,
                              .flag = is_upstream,
                              .link = kMaxQueriedGateCount,
                              .number = step.get_index()});
  }
  return is_closed;
}

// Returns whether the verdict of this inspection is a sample. A model that got
// ahead during bad quality pauses, and the failures of that pause then go to
// consecutive parts. So each guessed verdict excludes a later one.
bool advance_verdict_recovery(Step& step) {
  const auto* const found = step.get_view().find_record<VerdictRecord>();
  if (found == nullptr) return false;
  const bool is_guessed = found->last_verdict == Verdict::kNone;
  if (!is_guessed && found->recovery_count == 0) return true;
  std::uint16_t& count = step.modify_record(found).recovery_count;
  count = static_cast<std::uint16_t>(
      std::min(count + (is_guessed ? 1 : -1), kMaxRecoveryInspectionCount));
  return false;
}

bool has_equal_job_times(const ObjectDefinition& former,
                         const ObjectDefinition& next) {
  const auto get_factor = [](const ObjectDefinition& object,
                             std::size_t index) {
    return index < object.variant_time_factors.size()
               ? object.variant_time_factors[index]
               : 1;
  };
  for (std::size_t index = 0;
       index < std::max(former.variant_time_factors.size(),
                        next.variant_time_factors.size());
       ++index) {
    if (get_factor(former, index) != get_factor(next, index)) return false;
  }
  return former.changeover.is_by_color == next.changeover.is_by_color &&
         former.changeover.default_time == next.changeover.default_time &&
         std::ranges::equal(former.changeover.times, next.changeover.times,
                            [](const auto& left, const auto& right) {
                              return left.values == right.values &&
                                     left.time == right.time;
                            });
}

}  // namespace

double advance_memory(Time now, Time& time) {
  const Time previous = std::exchange(time, now);
  if (previous == kMinTime) return 0;
  // Approximates std::exp, whose last bit differs between platforms.
  double weight =
      kMemoryTime / (kMemoryTime + static_cast<double>(now - previous) / 64);
  for (int exponent = 1; exponent < 64; exponent *= 2) weight *= weight;
  return weight;
}

void advance_observations(const ObjectDefinition& object, const Core& core,
                          ObservationRecord& record,
                          FaultObservationRecord& faults) {
  const Time previous_time = record.time;
  const double weight = advance_memory(core.updated_at, record.time);
  for (double* sum : {&record.exposure_time, &record.failure_count,
                      &record.repair_time, &faults.repair_count}) {
    *sum *= weight;
  }
  const Duration clock = get_exposure_clock(object, core);
  const Duration exposure = clock - std::exchange(record.exposure_clock, clock);
  if (faults.is_reporting == 0 || exposure <= 0) return;
  const Duration elapsed = core.updated_at - previous_time;
  const double mean_weight = elapsed < kHour ? 1
                                             : (1 - weight) * kMemoryTime /
                                                   static_cast<double>(elapsed);
  record.exposure_time += static_cast<double>(exposure) * mean_weight;
}

ObservationRecord& update_observations(Step& step) {
  ObservationRecord& record = advance_own_observations(step);
  auto& faults = step.upsert_record<FaultObservationRecord>();
  const Parameters& model = step.get_parameters();
  if (!record.has_cycle_model(model)) discard_cycle_observations(record);
  if (record.mtbf != model.mtbf.mean) {
    record.has_new_failure_model = true;
    record.line.failure_count = 0;
    record.exposure_time = record.failure_count = 0;
  }
  if (record.mttr != model.mttr.mean) {
    record.has_new_repair_model = true;
    faults.line_repair_count = 0;
    record.repair_time = faults.repair_count = 0;
  }
  discard_changed_outcomes(step, record);
  record.cycle_time = model.process_time.mean;
  record.mtbf = model.mtbf.mean;
  record.mttr = model.mttr.mean;
  record.rework_rate = model.rework_rate;
  record.scrap_rate = model.scrap_rate;
  return record;
}

void observe_fault(Step& step, const Reading& reading) {
  step.upsert_record<FaultSignalRecord>(reading.sensor) = {
      .is_good = reading.value.get_type() != Value::Type::kBadQuality,
      .is_outage = is_shared_outage_reading(reading)};
  if (!is_fault_sensor(step, reading.sensor)) return;
  ObservationRecord& record = update_observations(step);
  const bool was_reporting =
      step.get_view().copy_record<FaultObservationRecord>().is_reporting != 0;
  if (!update_fault_reporting(step)) return;
  const Time start_time = find_fault_start(step);
  if (start_time == kMaxTime) return end_fault_observation(step, true);
  // A fault that a sensor has in its first good reading began at an unknown
  // time.
  if (was_reporting && start_time == step.get_time() && !has_planned_stop(step))
    record.down_clock = std::min(record.down_clock, get_down_clock(step));
}

void observe_planned_stop(Step& step) {
  if (!step.is_live()) return;
  interrupt_fault_observation(step);
  const ObjectDefinitions& objects = step.get_plant().objects;
  const auto notify_object = [&](ObjectIndex object) {
    if (object == step.get_index() || !objects[object].has_fault_sensor) return;
    step.send_message(
        object, 0,
        PlannedStopMessage{
            .stop_until =
                step.get_view().copy_record<StoppageRecord>().stop_until});
  };
  const ObjectIndex station = step.get_object().is_device()
                                  ? step.get_object().station
                                  : step.get_index();
  notify_object(station);
  std::ranges::for_each(objects[station].devices, notify_object);
}

void handle_planned_stop_message(Step& step, const Event& event) {
  step.upsert_record<PlannedStopRecord>(event.sender).stop_until =
      event.payload.decode<PlannedStopMessage>().stop_until;
  interrupt_fault_observation(step);
}

void handle_flow_gate_message(Step& step, const Message& message) {
  if (message.kind == MessageKind::kFlowGateReply) {
    step.upsert_record<FlowGateRecord>().is_closed = 1;
  } else if (has_own_closed_gate(step)) {
    step.send_message(message.number, 0, {.kind = MessageKind::kFlowGateReply});
  } else {
    forward_gate_query(step, message);
  }
}

void erase_removed_fault_signals(Step& step) {
  const std::size_t count = step.get_view().count_records<FaultSignalRecord>();
  step.erase_records<FaultSignalRecord>([&](SensorIndex sensor, const auto&) {
    return step.find_sensor(sensor) == nullptr;
  });
  if (step.get_view().count_records<FaultSignalRecord>() < count &&
      step.get_view().find_record<FaultObservationRecord>() != nullptr)
    update_fault_reporting(step);
}

void erase_outdated_neighbors(Step& step) {
  step.erase_records<NeighborDownShareRecord>(
      [&](ObjectIndex key, const auto&) { return key != step.get_index(); });
  step.erase_records<LineNeighborRecord>([&](ObjectIndex neighbor,
                                             const LineNeighborRecord& record) {
    const Parameters& declared = step.get_plant().objects[neighbor].parameters;
    return record.current.process_time != declared.process_time ||
           record.current.capacity != declared.capacity;
  });
}

void observe_verdict(Step& step, Verdict verdict, Verdict previous_verdict) {
  create_verdict_counts(step);
  for (const Outcome outcome : {kReworkOutcome, kScrapOutcome}) {
    auto& counts = step.upsert_record<VerdictCountRecord>(outcome);
    counts.verdict_count += 1;
    if (previous_verdict == verdict) counts.repeated_count += 1;
    if (verdict == Verdict::kPass) {
      counts.pass_count += 1;
      if (previous_verdict == verdict) counts.repeated_pass_count += 1;
    } else if (has_outcome(step, verdict, outcome)) {
      counts.outcome_count += 1;
    }
  }
}

void observe_inspection(Step& step) {
  const ObjectDefinition& object = step.get_object();
  const std::size_t rework_output = object.count_regular_outputs();
  const Verdict verdict =
      step.get_view().copy_record<VerdictRecord>().last_verdict;
  const bool has_verdicts = advance_verdict_recovery(step);
  const bool reports_rework =
      has_verdicts || has_closed_dependency(step, rework_output);
  if (!reports_rework &&
      step.get_view().find_record<OutcomesRecord>() == nullptr)
    return;
  create_verdict_counts(step);
  update_observations(step);
  const std::uint64_t scrap_count =
      step.get_view().copy_record<TotalsRecord>().scrapped_count;
  const std::array totals = {
      count_sent_parts(step.get_view()) + scrap_count,
      object.has_rework_output ? step.get_output(rework_output).sent_count : 0,
      scrap_count};
  auto& outcomes = step.upsert_record<OutcomesRecord>();
  const double weight = advance_memory(step.get_time(), outcomes.time);
  const auto add_departures = [&](double& sum, bool is_reported,
                                  std::size_t index) {
    if (is_reported && totals[index] > outcomes.totals[index])
      sum += static_cast<double>(totals[index] - outcomes.totals[index]);
    sum *= weight;
  };
  add_departures(outcomes.rework_sample_count, reports_rework, 0);
  add_departures(outcomes.rework_count, reports_rework, 1);
  add_departures(outcomes.scrap_sample_count, has_verdicts, 0);
  add_departures(outcomes.scrap_count, has_verdicts, 2);
  outcomes.totals = totals;
  const bool is_gated = poll_flow_gates(step);
  for (const Outcome outcome : {kReworkOutcome, kScrapOutcome}) {
    auto& counts = step.upsert_record<VerdictCountRecord>(outcome);
    for (double* sum : {&counts.verdict_count, &counts.pass_count,
                        &counts.repeated_pass_count, &counts.outcome_count,
                        &counts.marked_count, &counts.ungated_count,
                        &counts.held_count, &counts.repeated_count}) {
      *sum *= weight;
    }
    if (!(outcome == kReworkOutcome ? reports_rework : has_verdicts)) continue;
    if (step.get_slot(0).part.needs_rework) counts.marked_count += 1;
    if (!is_gated) counts.ungated_count += 1;
    if (has_outcome(step, verdict, outcome)) counts.held_count += 1;
  }
}

void revise_observations(Step& step, const ObjectDefinition& former,
                         const Parameters& former_parameters) {
  const ObjectDefinition& object = step.get_object();
  const StateView state = step.get_view();
  if (state.find_record<ObservationRecord>() == nullptr) return;
  const auto* const membership = state.find_record<LineMembershipRecord>();
  const bool has_left_line =
      membership != nullptr &&
      (membership->counter == step.get_index()
           ? !step.get_plant().objects[step.get_index()].has_completion_sensor
           : std::ranges::count(
                 step.get_plant().objects[membership->counter].gate_dependents,
                 GateDependent{step.get_index()}) == 0);
  if (has_left_line) leave_line(step);
  if (!has_equal_job_times(former, object) ||
      former_parameters.process_time != step.get_process_time()) {
    discard_cycle_observations(update_observations(step));
  } else if (former_parameters != step.get_parameters()) {
    update_observations(step);
  }
}

void leave_line(Step& step) {
  step.erase_all_records<LineMembershipRecord>();
  step.set_tracking_flag(kIsInLine, false);
}

}  // namespace twinwarp::plant
