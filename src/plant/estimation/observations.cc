#include "plant/estimation/observations.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "plant/estimation/records.h"
#include "plant/model/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

constexpr std::uint8_t kSurveyJobCount = 64;
// The age at which an observation has about 1/e of its weight.
constexpr Duration kMemoryTime = 14 * kDay;
constexpr double kMinIntervalCount = 100;
constexpr double kMinLineFailureCount = 5;
// The model weighs as much as this many failures of a line.
constexpr double kLinePriorCount = 2;
constexpr double kMaxCycleVariation = 0.25;
constexpr std::uint64_t kMomentSampleCount = 64;

struct SurveyMessage {
  MessageKind kind = MessageKind::kSurvey;
  std::uint8_t reserved = 0;
  // Of the conveyors between the receiver and the counter.
  std::uint16_t slot_count = 0;
  LineFactors factors;
};

struct SurveyReply {
  MessageKind kind = MessageKind::kSurveyReply;
  bool has_new_cycle_model = false;
  bool has_new_failure_model = false;
  std::uint8_t reserved = 0;
  LineSurvey survey;
};

// Sets `time` to now, and returns the weight that earlier observations keep.
double advance_memory(const Step& step, Time& time) {
  const Time previous = std::exchange(time, step.get_time());
  if (previous == kMinTime) return 0;
  return static_cast<double>(kMemoryTime) /
         static_cast<double>(kMemoryTime + step.get_time() - previous);
}

std::size_t count_active_faults(const Step& step) {
  std::size_t count = 0;
  step.get_view().visit_records<ActiveSensorRecord>(
      [&](SensorIndex sensor, const ActiveSensorRecord&) {
        count += step.find_sensor(sensor)->kind == SensorKind::kFault ? 1 : 0;
      });
  return count;
}

ObservationRecord& update_observations(Step& step) {
  const Parameters model = step.get_parameters();
  const Core& core = step.get_core();
  const Duration clock =
      step.get_object().is_device()
          ? core.work_clock
          : core.activity_times[static_cast<std::size_t>(Activity::kWorking)];
  if (!step.upsert_record<ObservationRecord>().has_verdict_model(model))
    step.erase_all_records<OutcomesRecord>();
  auto& record = step.upsert_record<ObservationRecord>();
  double weight = advance_memory(step, record.time);
  if (!record.has_cycle_model(model)) {
    record.has_new_cycle_model = true;
    record.line.job_count = 0;
  }
  if (!record.has_failure_model(model)) {
    record.has_new_failure_model = true;
    record.line.failure_count = 0;
    weight = 0;
  }
  const Duration elapsed = clock - std::exchange(record.exposure_clock, clock);
  if (has_sensor_kind(step, SensorKind::kFault))
    record.exposure_time += static_cast<double>(elapsed);
  record.exposure_time *= weight;
  record.failure_count *= weight;
  record.repair_time *= weight;
  record.cycle_time = model.process_time.mean;
  record.mtbf = model.mtbf.mean;
  record.mttr = model.mttr.mean;
  record.rework_rate = model.rework_rate;
  record.scrap_rate = model.scrap_rate;
  return record;
}

// Returns the mean of function(sample).
template <typename Function>
double compute_moment(const Step& step, const Distribution& distribution,
                      Function function) {
  double sum = 0;
  for (std::uint64_t index = 0; index < kMomentSampleCount; ++index) {
    sum += function(static_cast<double>(
        step.draw_duration(distribution, Purpose::kMoment, index)));
  }
  return sum / kMomentSampleCount;
}

// Returns the mean cycle time of the plant's mix over that without a variant.
double compute_variant_factor(const Step& step) {
  if (!step.get_object().has_variant_times) return 1;
  const std::vector<double>& weights = step.get_plant().variant_weights;
  return std::inner_product(weights.begin(), weights.end(),
                            step.get_object().variant_time_factors.begin(),
                            0.0) /
         std::accumulate(weights.begin(), weights.end(), 0.0);
}

// Returns the mean for each job.
double compute_setup_time(const Step& step) {
  const Core& core = step.get_view().get_core();
  return static_cast<double>(
             core.activity_times[static_cast<std::size_t>(Activity::kSetup)]) /
         static_cast<double>(core.admitted_count + 1);
}

LineSurvey describe_object(const Step& step, const ObservationRecord& record,
                           int slot_count) {
  const ObjectDefinition& object = step.get_object();
  const Parameters& model = step.get_parameters();
  LineSurvey survey;
  if (is_station(object.type) && !object.is_device()) {
    const auto mean = static_cast<double>(model.process_time.mean);
    survey.station_count = 1;
    survey.cycle_time = static_cast<float>(mean * compute_variant_factor(step) +
                                           compute_setup_time(step));
    survey.has_variable_cycle =
        compute_moment(step, model.process_time, [&](double time) {
          return (time - mean) * (time - mean);
        }) > kMaxCycleVariation * kMaxCycleVariation * mean * mean;
  }
  if (record.mtbf == 0) return survey;
  const Distribution& mttr = record.mttr > 0 ? model.mttr : kDefaultRepairTime;
  if (has_sensor_kind(step, SensorKind::kFault)) {
    survey.failure_count = static_cast<float>(record.failure_count);
    survey.expected_failure_count = static_cast<float>(
        record.exposure_time / static_cast<double>(record.mtbf));
    survey.repair_count =
        static_cast<float>(record.repair_time / static_cast<double>(mttr.mean));
  } else {
    const auto cycle_time = static_cast<double>(
        (object.is_device()
             ? step.get_plant().objects[object.station].parameters
             : model)
            .process_time.mean);
    const double rate = cycle_time / static_cast<double>(record.mtbf);
    // The conveyors, taken as half full, hide the start of a failure.
    const auto compute_gap = [&](double repair_time) {
      const double gap = repair_time - cycle_time * slot_count / 2;
      return gap > cycle_time ? gap : 0;
    };
    survey.expected_stop_count =
        static_cast<float>(rate * compute_moment(step, mttr, [&](double time) {
                             return compute_gap(time) > 0 ? 1 : 0;
                           }));
    survey.expected_stop_time =
        static_cast<float>(rate * compute_moment(step, mttr, compute_gap));
  }
  return survey;
}

void answer_survey(Step& step, ObjectIndex counter, SurveyMessage message) {
  ObservationRecord& record = update_observations(step);
  if (record.has_new_cycle_model) message.factors.job_count = 0;
  if (record.has_new_failure_model) message.factors.failure_count = 0;
  record.line = message.factors;
  // Changeovers keep their modeled time, so the cycle makes up for them.
  record.line.cycle_time += static_cast<float>(
      (record.line.cycle_time - 1) * compute_setup_time(step) /
      static_cast<double>(std::max(record.cycle_time, kSecond)));
  step.send_message(
      counter, 0,
      SurveyReply{.has_new_cycle_model =
                      std::exchange(record.has_new_cycle_model, false),
                  .has_new_failure_model =
                      std::exchange(record.has_new_failure_model, false),
                  .survey = describe_object(step, record, message.slot_count)});
}

void add_survey_reply(Step& step, const SurveyReply& reply) {
  auto& line = step.upsert_record<LineRecord>();
  if (reply.has_new_cycle_model ||
      (reply.has_new_failure_model && reply.survey.expected_stop_count > 0)) {
    line.interval_count = line.interval_time = 0;
    line.stop_count = line.stop_time = 0;
  }
  LineSurvey& sum = line.survey;
  sum.cycle_time = std::max(sum.cycle_time, reply.survey.cycle_time);
  sum.failure_count += reply.survey.failure_count;
  sum.expected_failure_count += reply.survey.expected_failure_count;
  sum.repair_count += reply.survey.repair_count;
  sum.expected_stop_count += reply.survey.expected_stop_count;
  sum.expected_stop_time += reply.survey.expected_stop_time;
  sum.station_count += reply.survey.station_count;
  sum.has_variable_cycle |= reply.survey.has_variable_cycle;
}

// `repair_count` is the repair time in units of its modeled mean.
void set_failure_factors(double count, double expected_count,
                         double repair_count, LineFactors& factors) {
  if (expected_count <= 0 ||
      std::max(count, expected_count) < kMinLineFailureCount)
    return;
  factors.failure_count = std::max(std::llround(count), 1LL);
  factors.failure_rate = static_cast<float>((kLinePriorCount + count) /
                                            (kLinePriorCount + expected_count));
  factors.repair_time = static_cast<float>((kLinePriorCount + repair_count) /
                                           (kLinePriorCount + count));
}

// Without `knows_space`, a stop of the line may have been one downstream.
LineFactors compute_factors(const LineRecord& line, bool knows_space) {
  const LineSurvey& survey = line.survey;
  LineFactors factors;
  if (line.interval_count >= kMinIntervalCount && survey.cycle_time > 0) {
    factors.job_count = static_cast<std::uint32_t>(line.interval_count);
    factors.cycle_time = static_cast<float>(
        line.interval_time / line.interval_count / survey.cycle_time);
  }
  if (survey.expected_failure_count > 0) {
    set_failure_factors(survey.failure_count, survey.expected_failure_count,
                        survey.repair_count, factors);
  } else if (knows_space && !survey.has_variable_cycle &&
             survey.expected_stop_time > 0) {
    set_failure_factors(
        line.stop_count,
        (line.interval_count + line.stop_count) * survey.expected_stop_count,
        line.stop_time * survey.expected_stop_count / survey.expected_stop_time,
        factors);
  }
  return factors;
}

void start_survey(Step& step) {
  auto& line = step.upsert_record<LineRecord>();
  // After a start without initial parts, the queue behind the line is unknown
  // until the model's has been full.
  const ObjectDefinition& station = step.get_object();
  const bool knows_space =
      line.was_blocked || station.initial_part_count > 0 ||
      step.get_plant().objects[station.outputs[0].peer].type ==
          ObjectType::kSink;
  SurveyMessage message = {.factors = compute_factors(line, knows_space)};
  step.send_message(step.get_index(), 0, message);
  for (const GateDependent& dependent : step.get_object().gate_dependents) {
    if (dependent.output != kNoIndex || dependent.is_reader) continue;
    step.send_message(dependent.object, 0, message);
    const ObjectDefinition& object = step.get_plant().objects[dependent.object];
    if (!is_station(object.type))
      message.slot_count += object.parameters.capacity;
  }
  const double weight = advance_memory(step, line.time);
  for (double* sum : {&line.interval_count, &line.interval_time,
                      &line.stop_count, &line.stop_time}) {
    *sum *= weight;
  }
  line.survey = {};
  line.count = 0;
}

// A gap or a queue takes about two jobs to pass each station.
void mark_uneven(LineRecord& line) {
  line.uneven_count =
      static_cast<std::uint8_t>(std::max(2 * line.survey.station_count - 1, 1));
}

}  // namespace

void observe_count(Step& step, bool is_single) {
  const Core core = step.get_core();
  const bool is_blocked = !has_space(step);
  auto& line = step.upsert_record<LineRecord>();
  const LineSurvey& survey = line.survey;
  const auto interval = static_cast<double>(
      core.work_clock - std::exchange(line.clock, core.work_clock));
  // Variable stations in series are slower together than the slowest alone.
  const double max_cycle_count = !survey.has_variable_cycle  ? 2
                                 : survey.station_count == 1 ? 8
                                                             : 0;
  // The line may be far slower than its model.
  line.typical_interval = std::max<double>(
      line.typical_interval * (interval > line.typical_interval ? 1.05 : 0.95),
      survey.cycle_time);
  const bool is_long =
      interval >=
      max_cycle_count *
          std::max<double>(survey.cycle_time, 0.75 * line.typical_interval);
  line.was_blocked |= is_blocked;
  // A feeder is usually blocked. If the model's never is, it lacks its queue.
  if (is_single && survey.cycle_time > 0 && line.uneven_count == 0 &&
      (line.was_blocked || !step.get_object().is_feeder)) {
    if (!is_long) {
      line.interval_count += 1;
      line.interval_time += interval;
    } else if (core.activity != Activity::kBlocked) {
      line.stop_count += 1;
      line.stop_time += interval - survey.cycle_time;
    }
  }
  if (line.uneven_count > 0) --line.uneven_count;
  if (is_blocked || is_long || !is_single) mark_uneven(line);
  if (const ObjectIndex supplier = step.get_object().section.supplier;
      supplier != kNoObject) {
    step.send_message(supplier, 0, {.kind = MessageKind::kSupplyQuery});
  }
  if (++line.count == kSurveyJobCount || line.time == kMinTime)
    start_survey(step);
}

void observe_fault(Step& step, bool is_active) {
  if (count_active_faults(step) != (is_active ? 1 : 0)) return;
  const Duration clock =
      step.get_core().activity_times[static_cast<std::size_t>(Activity::kDown)];
  ObservationRecord& record = update_observations(step);
  const Duration begin_clock =
      std::exchange(record.down_clock, is_active ? clock : kMaxTime);
  // An object is not down outside its shifts.
  if (is_active || clock <= begin_clock) return;
  record.failure_count += 1;
  record.repair_time += static_cast<double>(clock - begin_clock);
}

void observe_inspection(Step& step) {
  const ObjectDefinition& object = step.get_object();
  const std::size_t rework_output = object.count_regular_outputs();
  const bool has_verdicts =
      step.get_view().copy_record<VerdictRecord>().last_verdict !=
      Verdict::kNone;
  const bool reports_rework =
      has_verdicts || has_closed_dependency(step, rework_output);
  if (!reports_rework &&
      step.get_view().find_record<OutcomesRecord>() == nullptr)
    return;
  update_observations(step);
  const std::uint64_t scrap_count =
      step.get_view().copy_record<TotalsRecord>().scrapped_count;
  const std::array totals = {
      count_sent_parts(step.get_view()) + scrap_count,
      object.has_rework_output ? step.get_output(rework_output).sent_count : 0,
      scrap_count};
  auto& outcomes = step.upsert_record<OutcomesRecord>();
  const double weight = advance_memory(step, outcomes.time);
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
}

void handle_estimation_message(Step& step, const Event& event) {
  if (!step.is_live()) return;
  const auto message = event.payload.decode<Message>();
  if (message.kind == MessageKind::kSurvey) {
    answer_survey(step, event.sender, event.payload.decode<SurveyMessage>());
  } else if (message.kind == MessageKind::kSurveyReply) {
    add_survey_reply(step, event.payload.decode<SurveyReply>());
  } else if (message.flag) {
    mark_uneven(step.upsert_record<LineRecord>());
  } else if (step.get_core().part_count == 0 ||
             step.get_slot(0).stage != Stage::kFinished) {
    step.send_message(event.sender, 0,
                      {.kind = MessageKind::kSupplyQuery, .flag = true});
  }
}

}  // namespace twinwarp::plant
