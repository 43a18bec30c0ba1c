// The observations of a counter, and its messages with the objects of its line.

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "plant/estimation/common_factors.h"
#include "plant/estimation/gap_leaders.h"
#include "plant/estimation/line_digest.h"
#include "plant/estimation/line_model.h"
#include "plant/estimation/neighbor_queries.h"
#include "plant/estimation/observations.h"
#include "plant/estimation/section_model.h"
#include "plant/estimation/section_queue.h"
#include "plant/resources/failure_times.h"
#include "plant/tracking/saturation.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

constexpr double kMinIntervalCount = 100;
constexpr double kMinLineFailureCount = 5;
// With more samples of several jobs between two surveys, the intervals are
// those of the polling.
constexpr std::uint8_t kMaxMultipleIncreaseCount = 2;
// Of a cycle. A shorter disturbance may be the phase of two sensors' polling.
constexpr double kMinDisturbanceShare = 0.05;
// Of a line's own downtime. With more from uncounted neighbors, the gaps
// between counts say too little about the line.
constexpr double kMaxNeighborDownShare = 0.25;
// A neighbor explains intervals of up to this multiple of its own.
constexpr double kPaceTolerance = 1.02;
// Bounds the search for the counters around a changed object.
constexpr std::size_t kMaxCounterSearchSize = 512;

constexpr double kFullShare = 255;
constexpr double kMaxSurveyedRepairCount = (1 << 15) - 1;

struct SurveyMessage {
  MessageKind kind = MessageKind::kSurvey;
  // 1 minus LineModel::Member::flow_share, in units of 1 / kFullShare.
  std::uint8_t bypass_share = 0;
  // See FaultObservationRecord::line_repair_count.
  std::uint16_t repair_count : 15 = 0;
  // This and `slack_time` are from LineModel::Member.
  std::uint16_t recovers_delays : 1 = 0;
  LineFactors factors;
  float slack_time = 0;
  // A count that is at most this late does not count as a stop.
  float max_delay = 0;
};

struct SurveyReply {
  MessageKind kind = MessageKind::kSurveyReply;
  bool has_new_cycle_model = false;
  bool has_new_failure_model = false;
  bool has_new_repair_model = false;
  // The expected stops are for each job of a station, and for each nanosecond
  // of another object's work.
  LineSurvey survey;
};

struct LineStatusMessage {
  MessageKind kind = MessageKind::kLineStatus;
  bool is_disturbed = false;
  bool is_removed = false;
  std::uint8_t distribution_kind = 0;
  std::uint32_t capacity = 0;
  Duration mean_time = 0;
  double first_shape = 0;
  double second_shape = 0;
};

struct DownShareMessage {
  MessageKind kind = MessageKind::kNeighborDownShare;
  std::array<std::uint8_t, 7> reserved{};
  NeighborDownShareRecord record;
};

// Whether this object of the line of `counter` waits for something outside it,
// as far as the counter's queries do not tell.
bool is_waiting_in_line(const Step& step, ObjectIndex counter) {
  const ObjectDefinition& object = step.get_object();
  if (step.get_view().get_core().part_count == 0) {
    if (!step.is_station() || object.is_device()) return false;
    const Link* const input = find_only_input(object);
    return input == nullptr ||
           step.get_plant().objects[input->peer].outputs.size() > 1;
  }
  const Stage stage = step.get_slot(0).stage;
  // Before a reader, a finished part also waits for its sighting.
  return stage == Stage::kWaiting ||
         (stage == Stage::kFinished && step.get_index() == counter &&
          !is_awaiting_verdict(step) &&
          std::ranges::none_of(object.outputs, [&](const Link& output) {
            return leads_to_reader(step, output);
          }));
}

// Whether it is stopped or slowed for a cause other than an unobserved failure.
bool has_known_stoppage(const Step& step, ObjectIndex counter) {
  if (step.has_condition(kOffShift) && step.get_index() != counter &&
      step.get_parameters().calendar !=
          step.get_plant().objects[counter].parameters.calendar)
    return true;
  if (!step.has_condition(kStopped | kSlowed)) return false;
  const StateView state = step.get_view();
  return state.copy_record<StoppageRecord>().stop_until > step.get_time() ||
         state.copy_record<ObservationRecord>().down_clock != kMaxTime ||
         state.search_records<ActiveSensorRecord>(
             [&](SensorIndex index, const auto&) {
               const SensorDefinition& sensor = *step.find_sensor(index);
               return sensor.kind == SensorKind::kAnalog &&
                      sensor.effect != AlarmEffect::kRework;
             }) != nullptr;
}

void send_line_status(Step& step, ObjectIndex counter, bool is_disturbed,
                      MessageKind kind = MessageKind::kLineStatus) {
  Distribution time = step.get_process_time();
  if (kind == MessageKind::kLineStatus && step.has_type(ObjectType::kTransfer))
    time.mean = step.get_input_links()[0].delay;
  step.send_message(
      counter, 0,
      LineStatusMessage{
          .kind = kind,
          .is_disturbed = is_disturbed,
          .is_removed = step.has_condition(kIsRemoved),
          .distribution_kind = static_cast<std::uint8_t>(time.kind),
          .capacity = step.get_capacity(),
          .mean_time = time.mean,
          .first_shape = time.first_shape,
          .second_shape = time.second_shape});
}

// Returns the mean for each job.
double compute_setup_time(const Step& step) {
  const Core& core = step.get_view().get_core();
  return static_cast<double>(
             core.activity_times[static_cast<std::size_t>(Activity::kSetup)]) /
         static_cast<double>(core.admitted_count + 1);
}

LineSurvey describe_object(const Step& step, const SurveyMessage& message) {
  const auto record = step.get_view().copy_record<ObservationRecord>();
  const auto faults = step.get_view().copy_record<FaultObservationRecord>();
  if (record.mtbf == 0) return {};
  const auto mtbf = static_cast<double>(record.mtbf);
  const Distribution& mttr = get_repair_distribution(step.get_parameters());
  LineSurvey survey = {
      .failure_count = static_cast<float>(record.failure_count),
      .expected_failure_count = static_cast<float>(record.exposure_time / mtbf),
      .repair_count = static_cast<float>(record.repair_time /
                                         static_cast<double>(mttr.mean)),
      .repair_sample_count = static_cast<float>(faults.repair_count)};
  // The other lanes go on, so that a failure only lengthens the intervals.
  const bool is_lane = message.bypass_share > 0;
  const double flow_share = 1 - message.bypass_share / kFullShare;
  if (faults.is_reporting != 0 && !is_lane) return survey;
  const double work_time = step.is_station() && !step.get_object().is_device()
                               ? static_cast<double>(record.cycle_time) *
                                     record.line.cycle_time * flow_share
                               : 1;
  const auto samples = draw_moment_samples(mttr);
  const double rate = work_time / mtbf / samples.size();
  for (const double repair_time : samples) {
    const double delay =
        flow_share * std::max(repair_time - message.slack_time, 0.0);
    const bool is_stop = !is_lane && delay > message.max_delay;
    if (!is_stop && message.recovers_delays != 0) continue;
    if (is_stop) survey.expected_stop_count += static_cast<float>(rate);
    (is_stop ? survey.expected_stop_time : survey.expected_delay) +=
        static_cast<float>(rate * delay);
  }
  return survey;
}

void answer_survey(Step& step, ObjectIndex counter,
                   const SurveyMessage& message) {
  if (step.has_condition(kHasOverrides | kIsRemoved) ||
      step.get_view().find_record<TransferTimeRecord>(step.get_index()) !=
          nullptr)
    send_line_status(step, counter, false);
  if (!can_fail(step.get_object().type)) return;
  // The end of this event reports a disturbance again.
  step.upsert_record<LineMembershipRecord>() = {counter};
  step.set_tracking_flag(kIsInLine, true);
  ObservationRecord& record = update_observations(step);
  record.line = message.factors;
  if (record.has_new_cycle_model) record.line.job_count = 0;
  if (record.has_new_failure_model) record.line.failure_count = 0;
  step.upsert_record<FaultObservationRecord>().line_repair_count =
      record.has_new_repair_model ? 0 : message.repair_count;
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
                  .has_new_repair_model =
                      std::exchange(record.has_new_repair_model, false),
                  .survey = describe_object(step, message)});
}

void add_survey_reply(Step& step, ObjectIndex sender,
                      const SurveyReply& reply) {
  exclude_corrected_values(step, reply.has_new_cycle_model,
                           reply.has_new_failure_model);
  auto& line = step.upsert_record<LineRecord>();
  const LineSurvey& survey = reply.survey;
  if (reply.has_new_cycle_model) line.intervals = {};
  if (survey.expected_stop_count > 0) {
    if (reply.has_new_failure_model) line.stops = {};
    if (reply.has_new_repair_model) line.repairs = {};
  }
  const ObjectDefinition& object = step.get_plant().objects[sender];
  double factor = compute_variant_factor(object, line);
  if (object.is_device()) {
    factor = line.estimated_interval;
  } else if (!is_station(object.type)) {
    factor = std::min(line.estimated_interval,
                      static_cast<double>(object.parameters.process_time.mean));
  }
  LineSurvey& sum = line.survey;
  sum.failure_count += survey.failure_count;
  sum.expected_failure_count += survey.expected_failure_count;
  sum.repair_count += survey.repair_count;
  sum.repair_sample_count += survey.repair_sample_count;
  for (const auto field :
       {&LineSurvey::expected_stop_count, &LineSurvey::expected_stop_time,
        &LineSurvey::expected_delay}) {
    sum.*field += static_cast<float>(factor * survey.*field);
  }
}

// Whether a line waits depends on the times of its jobs. So the more these
// vary, the fewer may be left out.
bool is_representative(const CountWindow& window, const LinePace& pace) {
  const double omitted_share = 1 - window.job_count / kSurveyJobCount;
  return omitted_share <= 0.25 ||
         omitted_share * (pace.max_interval - pace.mean_interval) <=
             0.1 * pace.mean_interval;
}

// Compares the counts since the last survey with what the model expected.
void close_count_window(const Step& step, LineRecord& line) {
  const double weight = advance_memory(step.get_time(), line.time);
  CountWindow window = std::exchange(line.window, {});
  if (window.multiple_increase_count > kMaxMultipleIncreaseCount) window = {};
  const auto add_sums = [&](ObservedRatio& ratio, const ObservedRatio& sums) {
    ratio = {ratio.sample_count * weight + sums.sample_count,
             ratio.observed_sum * weight + sums.observed_sum,
             ratio.expected_sum * weight + sums.expected_sum};
  };
  const LineSurvey& survey = line.survey;
  add_sums(line.intervals,
           !step.get_object().has_completion_sensor ||
                   is_representative(window, line.pace)
               ? ObservedRatio{window.job_count, window.job_time,
                               window.job_count * line.pace.mean_interval}
               : ObservedRatio{});
  if (survey.expected_stop_time <= 0) window = {};
  add_sums(line.stops, {window.stop_count, window.stop_count,
                        window.exposed_job_count * survey.expected_stop_count});
  const double repair_count =
      window.stop_count > 0 ? window.stop_time * survey.expected_stop_count /
                                  survey.expected_stop_time
                            : 0;
  add_sums(line.repairs, {window.stop_count, repair_count, window.stop_count});
}

float compute_failure_factor(const ObservedRatio& ratio) {
  return static_cast<float>((kLinePriorCount + ratio.observed_sum) /
                            (kLinePriorCount + ratio.expected_sum));
}

// Returns the downtime of neighbors with `down_share` over the line's own,
// which must be positive.
double compute_neighbor_share(const LineRecord& line, double down_share) {
  return down_share * line.pace.mean_interval / line.survey.expected_stop_time;
}

// Returns how many of the long intervals between counts are failures of the
// line itself, or nothing if they do not tell.
std::optional<double> count_own_stops(const Step& step, const LineRecord& line,
                                      const LineNeighbors& neighbors) {
  // After a start without initial parts, the queue between two counters is
  // unknown until the model's has been full.
  const ObjectDefinition& station = step.get_object();
  const bool knows_space =
      neighbors.counted_interval == 0 || line.was_blocked ||
      station.initial_part_count > 0 ||
      step.get_plant().objects[station.outputs[0].peer].type ==
          ObjectType::kSink;
  const double own_time = line.survey.expected_stop_time;
  if (!knows_space || line.pace.has_variable_cycle != 0 || own_time <= 0 ||
      neighbors.has_sampled_rejects ||
      neighbors.max_interval >= 2 * line.pace.mean_interval)
    return std::nullopt;
  const double neighbor_share =
      compute_neighbor_share(line, neighbors.down_share);
  // Queues in a reader's section hide some of its failures.
  if (station.has_completion_sensor &&
      neighbor_share <= kMaxNeighborDownShare &&
      neighbors.max_interval <= line.pace.mean_interval)
    return line.stops.observed_sum;
  // Only a significant excess over what the neighbors can add is evidence.
  const double expected_count = (1 + neighbor_share) * line.stops.expected_sum;
  const double excess_count = line.stops.observed_sum - expected_count;
  if (excess_count <= 2 * std::sqrt(expected_count)) return std::nullopt;
  return line.stops.expected_sum + excess_count;
}

// Whether a neighbor explains the `observed` mean interval between counts. That
// may be a counted one, because the twin's queues can be off by a few parts.
bool has_neighbor_pace(double observed, double modeled,
                       const LineNeighbors& neighbors) {
  const auto is_observed_pace = [&](double interval) {
    return interval > 1.1 * modeled && std::abs(observed / interval - 1) < 0.03;
  };
  return (observed > modeled &&
          observed <= kPaceTolerance * neighbors.max_interval) ||
         std::ranges::any_of(neighbors.counted_intervals, is_observed_pace);
}

double get_longest_interval(const LineNeighbors& neighbors) {
  return std::max(neighbors.max_interval, neighbors.counted_interval);
}

// Discards the observations whose pace a neighbor has set that differs from the
// plant file, or has become faster. Returns the neighbors for the others.
LineNeighbors account_for_neighbor_changes(const Step& step,
                                           const LineModel& model,
                                           LineRecord& line) {
  const LineNeighbors declared =
      describe_line_neighbors(step, model, /*uses_changes=*/false);
  LineNeighbors neighbors =
      step.get_view().count_records<LineNeighborRecord>() > 0
          ? describe_line_neighbors(step, model, /*uses_changes=*/true)
          : declared;
  for (const auto field :
       {&LineNeighbors::max_interval, &LineNeighbors::counted_interval}) {
    if (neighbors.*field <= declared.*field) continue;
    if (line.window.job_time <=
        kPaceTolerance * neighbors.*field * line.window.job_count)
      line.window = {};
    neighbors.*field = declared.*field;
    neighbors.counted_intervals = declared.counted_intervals;
  }
  // The variant mix alone causes smaller differences.
  if (get_longest_interval(neighbors) <
      0.95 * std::exchange(line.neighbor_interval, 0)) {
    line.window = {};
    line.intervals = {};
  }
  return neighbors;
}

// Discards the stops that neighbors may have caused which now fail less.
void discard_neighbor_stops(const Step& step, const LineNeighbors& neighbors,
                            LineRecord& line) {
  const double decrease =
      step.get_view()
          .copy_record<NeighborDownShareRecord>(step.get_index())
          .share -
      neighbors.down_share;
  if (line.survey.expected_stop_time > 0 &&
      compute_neighbor_share(line, decrease) > kMaxNeighborDownShare)
    line.stops = line.repairs = {};
}

SurveyMessage compute_factors(const Step& step, LineRecord& line,
                              const LineNeighbors& neighbors) {
  const LineSurvey& survey = line.survey;
  ObservedRatio failures = {survey.failure_count, survey.failure_count,
                            survey.expected_failure_count};
  ObservedRatio repairs = {survey.repair_sample_count, survey.repair_count,
                           survey.repair_sample_count};
  if (const auto stop_count = count_own_stops(step, line, neighbors);
      stop_count && line.stops.expected_sum > failures.expected_sum) {
    failures = {*stop_count, *stop_count, line.stops.expected_sum};
    repairs = line.repairs;
  }
  SurveyMessage message;
  LineFactors& factors = message.factors;
  if (std::max(failures.observed_sum, failures.expected_sum) >=
      kMinLineFailureCount) {
    factors.failure_count = std::max(std::llround(failures.sample_count), 1LL);
    factors.failure_rate = compute_failure_factor(failures);
  }
  if (repairs.sample_count >= kMinLineFailureCount) {
    message.repair_count = std::llround(
        std::min<double>(repairs.sample_count, kMaxSurveyedRepairCount));
    factors.repair_time = compute_failure_factor(repairs);
  }
  const ObservedRatio& intervals = line.intervals;
  if (intervals.sample_count < kMinIntervalCount || intervals.expected_sum <= 0)
    return message;
  // A forecast samples the short failures in these intervals again.
  const double work_time = std::max(
      intervals.observed_sum - intervals.sample_count * survey.expected_delay *
                                   factors.failure_rate * factors.repair_time,
      intervals.observed_sum / 4);
  if (has_neighbor_pace(work_time / intervals.sample_count,
                        intervals.expected_sum / intervals.sample_count,
                        neighbors)) {
    line.neighbor_interval = get_longest_interval(neighbors);
    return message;
  }
  factors.job_count = static_cast<std::uint32_t>(intervals.sample_count);
  factors.cycle_time = static_cast<float>(work_time / intervals.expected_sum);
  return message;
}

// Returns the interval between counts from which on it is a stop.
double compute_stop_threshold(const LineRecord& line) {
  const LinePace& pace = line.pace;
  // The line may be far slower than its model.
  const double factor = std::max(
      0.75 * line.typical_interval / std::max(pace.mean_interval, 1.0), 1.0);
  return factor *
         std::max((pace.has_variable_cycle != 0 ? 8 : 2) * pace.mean_interval,
                  1.5 * pace.max_interval);
}

void start_survey(Step& step, const LineModel& model) {
  step.erase_all_records<LineMemberRecord>();
  record_line_digest(step);
  // A new record would invalidate `line`.
  step.upsert_record<CommonFactorsRecord>();
  auto& line = step.upsert_record<LineRecord>();
  line.pace = model.pace;
  // A section has no uncounted neighbors.
  const LineNeighbors neighbors =
      step.get_object().has_completion_sensor
          ? account_for_neighbor_changes(step, model, line)
          : LineNeighbors{};
  step.get_view().visit_records<LineNeighborRecord>(
      [&](ObjectIndex, const LineNeighborRecord& record) {
        step.modify_record(&record).slowest = record.current;
      });
  close_count_window(step, line);
  discard_neighbor_stops(step, neighbors, line);
  SurveyMessage message = compute_factors(step, line, neighbors);
  message.factors = exchange_common_factors(step, line, message.factors);
  line.survey = {};
  line.estimated_interval =
      line.pace.mean_interval * message.factors.cycle_time;
  message.max_delay = static_cast<float>(
      std::max(compute_stop_threshold(line) - line.estimated_interval, 0.0));
  for (const LineModel::Member& member : model.members) {
    message.slack_time = static_cast<float>(member.slack_time);
    message.recovers_delays = member.recovers_delays;
    message.bypass_share = static_cast<std::uint8_t>(
        std::lround(kFullShare * (1 - member.flow_share)));
    step.send_message(member.object, 0, message);
    for (const ObjectIndex device :
         step.get_plant().objects[member.object].devices)
      step.send_message(device, 0, message);
  }
  if (neighbors.down_share !=
      step.get_view()
          .copy_record<NeighborDownShareRecord>(step.get_index())
          .share)
    step.upsert_record<NeighborDownShareRecord>(step.get_index()).share =
        neighbors.down_share;
}

// A gap or a queue takes about two jobs to pass each station.
void mark_uneven(LineRecord& line) {
  line.uneven_count =
      std::max(line.uneven_count,
               static_cast<std::uint8_t>(
                   2 * std::clamp(line.pace.station_count, 1U, 128U) - 1));
}

void account_for_disturbance(const Step& step, const LineMemberRecord& member,
                             LineRecord& line) {
  if (member.disturbance_time < step.get_time() &&
      static_cast<double>(step.get_time() - member.disturbance_time) >
          kMinDisturbanceShare * line.pace.mean_interval)
    mark_uneven(line);
}

LineMemberRecord decode_line_status(const Step& step,
                                    const LineStatusMessage& message) {
  return {{static_cast<Distribution::Kind>(message.distribution_kind),
           message.mean_time, message.first_shape, message.second_shape},
          message.capacity,
          message.is_removed,
          message.is_disturbed ? step.get_time() : kMaxTime};
}

void update_line_member(Step& step, ObjectIndex sender,
                        const LineStatusMessage& message) {
  // A copy, since appending a LineRecord may move the state.
  const LineMemberRecord former = step.upsert_record<LineMemberRecord>(sender);
  account_for_disturbance(step, former, step.upsert_record<LineRecord>());
  step.upsert_record<LineMemberRecord>(sender) =
      decode_line_status(step, message);
}

void update_line_neighbor(Step& step, ObjectIndex sender,
                          const LineStatusMessage& message) {
  const auto get_interval = [](const LineMemberRecord& values) {
    return values.process_time.mean / std::max(values.capacity, 1U);
  };
  auto& [current, slowest] = step.upsert_record<LineNeighborRecord>(sender);
  current = decode_line_status(step, message);
  const std::uint32_t was_removed = slowest.is_removed | current.is_removed;
  if (get_interval(current) >= get_interval(slowest)) slowest = current;
  slowest.is_removed = was_removed;
}

void add_count_interval(const Step& step, double interval,
                        std::int64_t increase, LineRecord& line) {
  // Too much of the pace of several variable stations depends on their shapes.
  // A feeder is usually blocked. If the model's never is, it lacks its queue.
  if (line.pace.mean_interval <= 0 || line.uneven_count > 0 ||
      (line.pace.has_variable_cycle != 0 && line.pace.station_count > 1) ||
      (step.get_object().is_feeder && !line.was_blocked))
    return;
  if (interval < compute_stop_threshold(line)) {
    line.window.exposed_job_count += static_cast<double>(increase);
    if (line.backlog_time > 0) return;
    line.window.job_count += static_cast<double>(increase);
    line.window.job_time += interval;
  } else if (increase == 1 &&
             step.get_view().get_core().activity != Activity::kBlocked) {
    line.window.exposed_job_count += 1;
    line.window.stop_count += 1;
    line.window.stop_time += std::max(interval - line.estimated_interval, 0.0);
  }
}

// After a delay, parts queue behind the line's slowest station, and the counter
// runs at the pace of the faster ones until they have left.
void update_line_backlog(double interval, LineRecord& line) {
  // Where job times vary, such queues come and go all the time.
  if (line.pace.max_interval > 1.2 * line.pace.mean_interval) {
    line.backlog_time = 0;
    return;
  }
  const double mean = line.estimated_interval;
  const bool is_uneven = line.uneven_count > 0 || line.backlog_time > 0;
  line.regular_count =
      is_uneven && interval >= 0.98 * mean && interval < 1.5 * mean
          ? std::min(line.regular_count + 1, 3)
          : 0;
  line.backlog_time =
      is_uneven && line.regular_count < 3 && line.typical_interval < 1.4 * mean
          ? std::clamp(line.backlog_time + interval - mean, 0.0,
                       mean * (std::max(line.pace.station_count, 1U) - 1))
          : 0;
}

// Returns the time on shift since the previous count, and accounts for the
// disturbances in it.
double measure_count_interval(const Step& step, std::int64_t increase,
                              LineRecord& line) {
  const Time clock =
      step.get_time() -
      step.get_view()
          .get_core()
          .activity_times[static_cast<std::size_t>(Activity::kOffShift)];
  const auto interval =
      static_cast<double>(clock - std::exchange(line.clock, clock));
  const bool is_above_median =
      interval > line.typical_interval * static_cast<double>(increase);
  line.typical_interval =
      std::max(line.typical_interval * (is_above_median ? 1.05 : 0.95),
               line.pace.mean_interval);
  step.get_view().visit_records<LineMemberRecord>(
      [&](ObjectIndex, const LineMemberRecord& member) {
        account_for_disturbance(step, member, line);
      });
  return interval;
}

}  // namespace

void observe_count(Step& step, std::int64_t increase, bool is_continuous) {
  const bool is_blocked = !has_space(step);
  const bool is_measurable = is_continuous && !step.has_condition(kOffShift);
  ++step.upsert_record<CounterPaceRecord>().supplied_count;
  auto& line = step.upsert_record<LineRecord>();
  CountWindow& window = line.window;
  const double interval = measure_count_interval(step, increase, line);
  line.was_blocked |= is_blocked;
  if (is_measurable) add_count_interval(step, interval, increase, line);
  std::optional<CountInterval> rating;
  if (is_measurable && increase == 1 && line.pace.mean_interval > 0) {
    rating = {.ratio = static_cast<float>(interval / line.pace.mean_interval),
              .is_stop = interval >= compute_stop_threshold(line),
              .is_unconstrained = line.uneven_count == 0};
    rating->is_within_travel =
        rating->is_stop &&
        interval + 2 * line.pace.station_count * line.pace.mean_interval <
            static_cast<double>(step.get_object().section.travel_time);
  }
  if (line.uneven_count > 0) --line.uneven_count;
  if (is_blocked || !is_measurable || interval >= compute_stop_threshold(line))
    mark_uneven(line);
  update_line_backlog(interval, line);
  query_line_neighbors(step);
  if (increase > 1) ++window.multiple_increase_count;
  if (++window.reading_count == kSurveyJobCount || line.time == kMinTime)
    start_survey(step, simulate_line(step, line));
  if (rating && observe_count_interval(step, *rating)) {
    LineRecord& record = step.upsert_record<LineRecord>();
    record.intervals = record.stops = record.repairs = {};
    record.window = {.reading_count = record.window.reading_count};
  }
}

void observe_sighting(Step& step, bool is_continuous) {
  if (!surveys_section(step)) return;
  const double mean_interval =
      step.upsert_record<LineRecord>().pace.mean_interval;
  const bool has_own_pace =
      mean_interval > 0 && observe_section_queue(step, mean_interval);
  const bool is_measurable = is_continuous && !step.has_condition(kOffShift);
  auto& line = step.upsert_record<LineRecord>();
  const double interval = measure_count_interval(step, 1, line);
  const auto gate = step.get_view().copy_record<GateRecord>(kReaderGate);
  const bool follows_break =
      static_cast<double>(step.get_time() - gate.increase_time) >
      interval + mean_interval;
  // The probe for `has_own_pace` precedes this interval, so a stop has not
  // caused the queue that makes it a sample.
  if (has_own_pace && is_measurable && !follows_break)
    add_count_interval(step, interval, 1, line);
  // The lines behind the slowest one make up for a stop at their own pace. They
  // also do after a break, in which ovens empty and so cause gaps.
  if (follows_break) line.uneven_count = kSurveyJobCount;
  line.backlog_time = interval >= compute_stop_threshold(line)
                          ? (kSurveyJobCount - 1) * mean_interval
                          : std::max(line.backlog_time - mean_interval, 0.0);
  if (line.uneven_count > 0) --line.uneven_count;
  if (!has_space(step) || !is_measurable) mark_uneven(line);
  query_line_neighbors(step);
  if (++line.window.reading_count < kSurveyJobCount && line.time != kMinTime)
    return;
  const SectionModel model = simulate_section(step, line);
  step.upsert_record<SectionQueueRecord>().limit_distance =
      model.limit_distance;
  start_survey(step, model.line);
}

void observe_counted_part(Step& step, std::uint32_t position) {
  const auto* const found = step.get_view().find_record<LineRecord>();
  if (found == nullptr) return;
  LineRecord& line = step.modify_record(found);
  line.variants[line.next_part_index] = step.get_slot(position).part.variant;
  line.colors[line.next_part_index] = step.get_slot(position).part.color;
  line.next_part_index = (line.next_part_index + 1) % kSurveyJobCount;
}

void report_line_status(Step& step) {
  const auto* const record =
      step.get_view().find_record<LineMembershipRecord>();
  const bool is_disturbed = is_waiting_in_line(step, record->counter) ||
                            has_known_stoppage(step, record->counter);
  if (is_disturbed == (record->is_disturbed != 0) || !step.is_live()) return;
  step.modify_record(record).is_disturbed = is_disturbed;
  send_line_status(step, record->counter, is_disturbed);
}

void notify_neighbor_counters(Step& step) {
  if (!step.is_live()) return;
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectDefinition& object = step.get_object();
  const ObjectIndex origin =
      object.is_device() ? object.station : step.get_index();
  const auto notify_counter = [&](ObjectIndex counter) {
    if (!object.is_device())
      send_line_status(step, counter, false, MessageKind::kNeighborStatus);
    if (!can_fail(object.type)) return;
    step.send_message(counter, 0,
                      DownShareMessage{.record = {compute_unreported_down_share(
                                           object, step.get_parameters())}});
  };
  for (const auto links :
       {&ObjectDefinition::inputs, &ObjectDefinition::outputs}) {
    // Each object with the number of counters on the path to it. The first may
    // be that of this object's own line.
    std::vector<std::pair<ObjectIndex, int>> queue = {{origin, 0}};
    absl::flat_hash_set<ObjectIndex> visited = {origin};
    for (std::size_t next = 0; next < queue.size(); ++next) {
      const auto [index, counter_count] = queue[next];
      if (counter_count == 2) continue;
      for (const Link& link : objects[index].*links) {
        if (queue.size() >= kMaxCounterSearchSize) break;
        if (!visited.insert(link.peer).second) continue;
        const bool is_counter = objects[link.peer].has_completion_sensor;
        if (is_counter) notify_counter(link.peer);
        queue.emplace_back(link.peer, counter_count + (is_counter ? 1 : 0));
      }
    }
  }
}

void handle_estimation_message(Step& step, const Event& event) {
  if (!step.is_live()) return;
  const auto message = event.payload.decode<Message>();
  if (message.kind == MessageKind::kSurvey) {
    answer_survey(step, event.sender, event.payload.decode<SurveyMessage>());
  } else if (message.kind == MessageKind::kSurveyReply) {
    add_survey_reply(step, event.sender, event.payload.decode<SurveyReply>());
  } else if (message.kind == MessageKind::kLineStatus) {
    update_line_member(step, event.sender,
                       event.payload.decode<LineStatusMessage>());
  } else if (message.kind == MessageKind::kNeighborStatus) {
    update_line_neighbor(step, event.sender,
                         event.payload.decode<LineStatusMessage>());
  } else if (message.kind == MessageKind::kNeighborDownShare) {
    step.upsert_record<NeighborDownShareRecord>(event.sender) =
        event.payload.decode<DownShareMessage>().record;
  } else if (message.kind == MessageKind::kTransitSurvey) {
    handle_transit_message(step, event);
  } else if (message.kind == MessageKind::kCommonFactors) {
    handle_common_factors_message(step, event);
  } else if (is_section_probe(event)) {
    handle_section_probe(step, event);
  } else if (handle_neighbor_query(step, event)) {
    mark_uneven(step.upsert_record<LineRecord>());
  }
}

}  // namespace twinwarp::plant
