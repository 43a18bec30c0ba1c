#include "plant/estimation/common_factors.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace twinwarp::plant {
namespace {

// With fewer, one line's own problem could be the median.
constexpr std::size_t kMinLineCount = 3;
// Bounds the state and the time of the collecting object.
constexpr std::size_t kMaxLineCount = 64;
// Of CommonFactorsRecord::max_cycle_factor, for each survey.
constexpr double kQuantileStep = 0.005;
// So that a late reading rolls back no other LP.
constexpr Duration kExchangeDelay = kMinute;

struct CommonFactorsMessage {
  MessageKind kind = MessageKind::kCommonFactors;
  bool is_reply = false;
  std::uint16_t reserved = 0;
  LineFactors factors;
};

// Returns the plant's first gate. Requires: this object is a gate.
ObjectIndex find_collector(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  ObjectIndex index = 0;
  while (index < step.get_index() && !objects[index].has_completion_sensor &&
         !objects[index].has_body_id_sensor)
    ++index;
  return index;
}

// Sets both members of `common` from the reported lines whose `count` is
// positive. Of two middle factors, it takes that which is nearer to 1.
void compute_median_factor(const StateView& state, float LineFactors::*factor,
                           std::uint32_t LineFactors::*count,
                           LineFactors& common) {
  std::vector<float> values;
  state.visit_records<ReportedFactorsRecord>(
      [&](ObjectIndex, const ReportedFactorsRecord& record) {
        if (record.factors.*count > 0) values.push_back(record.factors.*factor);
      });
  if (values.size() < kMinLineCount) return;
  std::ranges::sort(values);
  common.*factor = std::clamp(1.0F, values[(values.size() - 1) / 2],
                              values[values.size() / 2]);
  common.*count = static_cast<std::uint32_t>(values.size());
}

void collect_line_factors(Step& step, ObjectIndex line,
                          const LineFactors& factors) {
  if (const auto* record =
          step.get_view().find_record<ReportedFactorsRecord>(line))
    step.erase_record(record);
  if (factors.job_count > 0 || factors.failure_count > 0) {
    if (step.get_view().count_records<ReportedFactorsRecord>() ==
        kMaxLineCount) {
      step.erase_record(step.get_view().search_records<ReportedFactorsRecord>(
          [](ObjectIndex, const auto&) { return true; }));
    }
    step.append_record(ReportedFactorsRecord{factors}, line);
  }
  CommonFactorsMessage reply = {.is_reply = true};
  compute_median_factor(step.get_view(), &LineFactors::cycle_time,
                        &LineFactors::job_count, reply.factors);
  compute_median_factor(step.get_view(), &LineFactors::failure_rate,
                        &LineFactors::failure_count, reply.factors);
  step.send_message(line, kExchangeDelay, reply);
}

}  // namespace

LineFactors exchange_common_factors(Step& step, const LineRecord& line,
                                    LineFactors factors) {
  step.send_message(find_collector(step), kExchangeDelay,
                    CommonFactorsMessage{.factors = factors});
  const double window_time = kSurveyJobCount * line.pace.mean_interval;
  auto& record = step.upsert_record<CommonFactorsRecord>();
  const Time former_clock = std::exchange(record.clock, line.clock);
  if (record.survey_count++ > 0 && window_time > 0) {
    const double ratio =
        static_cast<double>(line.clock - former_clock) / window_time;
    record.max_cycle_factor += std::clamp(ratio - record.max_cycle_factor,
                                          -3 * kQuantileStep, kQuantileStep);
  }
  const LineFactors& common = record.factors;
  if (factors.job_count == 0 && !record.has_corrected_cycle) {
    factors.job_count = common.job_count;
    factors.cycle_time =
        std::min(common.cycle_time,
                 static_cast<float>(std::max(record.max_cycle_factor, 1.0)));
  }
  if (factors.failure_count == 0 && !record.has_corrected_failures) {
    factors.failure_count = common.failure_count;
    factors.failure_rate = common.failure_rate;
  }
  return factors;
}

void exclude_corrected_values(Step& step, bool has_new_cycle_model,
                              bool has_new_failure_model) {
  if (!has_new_cycle_model && !has_new_failure_model) return;
  auto& record = step.upsert_record<CommonFactorsRecord>();
  if (record.survey_count <= 1) return;
  record.has_corrected_cycle |= has_new_cycle_model;
  record.has_corrected_failures |= has_new_failure_model;
}

void handle_common_factors_message(Step& step, const Event& event) {
  const auto message = event.payload.decode<CommonFactorsMessage>();
  if (!message.is_reply)
    return collect_line_factors(step, event.sender, message.factors);
  step.upsert_record<CommonFactorsRecord>().factors = message.factors;
}

}  // namespace twinwarp::plant
