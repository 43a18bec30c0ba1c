#include "query/kpi_accumulator.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

using nlohmann::json;

// Earlier model versions divide by the whole interval, even for an area or an
// object that existed in only a part of it.
constexpr ModelVersion kFirstCoverageModelVersion = 4;

// The answers of earlier model versions have no observed_share. In a longer
// interval, their time counts as unobserved.
constexpr ModelVersion kFirstObservedShareModelVersion = 5;
constexpr ModelVersion kFirstUndeterminedModelVersion = 5;

}  // namespace

KpiAccumulator::KpiAccumulator(const pb::Genesis& genesis,
                               std::optional<ObjectIndex> object, Time from,
                               Time to, std::optional<Duration> step)
    : object_(object), has_steps_(step.has_value()) {
  const auto plan_sample = [&](Time time, SampleKind kind) {
    samples_.push_back(
        {time, kind, get_model_version(genesis, find_version(genesis, time))});
  };
  plan_sample(from, SampleKind::kBoundary);
  while (from < to) {
    const Time end_time = from + std::min(step.value_or(kMaxTime), to - from);
    for (const Time time : list_switch_times(genesis, from, end_time)) {
      // One migration applies all switches of an instant.
      if (samples_.back().kind == SampleKind::kAfterSwitch &&
          samples_.back().time == time)
        continue;
      plan_sample(time, SampleKind::kBeforeSwitch);
      plan_sample(time, SampleKind::kAfterSwitch);
    }
    plan_sample(end_time, SampleKind::kBoundary);
    from = end_time;
  }
}

void KpiAccumulator::add_sample(const PlantVersion& plant,
                                const KpiSample& counters) {
  const Sample& sample = samples_.at(sample_count_++);
  const bool is_first = sample_count_ == 1;
  if (!is_first)
    add_durations(plant.get_definition(),
                  sample.time - samples_[sample_count_ - 2].time);
  if (sample.kind != SampleKind::kBoundary) {
    for (SampleSums* sums : {&interval_sums_, &step_sums_}) {
      (sample.kind == SampleKind::kBeforeSwitch ? sums->to : sums->from)
          .merge(counters);
    }
    first_flows_.clear();
    return;
  }
  if (is_first) {
    interval_sums_.from = counters;
    first_flows_ = counters.flows;
  } else if (has_steps_) {
    step_sums_.to.merge(counters);
    steps_.push_back(describe_interval(plant, std::move(step_sums_),
                                       step_start_time_, sample));
  }
  if (sample_count_ == samples_.size()) {
    interval_sums_.to.merge(counters);
    body_ = describe_interval(plant, std::move(interval_sums_),
                              samples_.front().time, sample);
    if (!object_ && sample.model_version >= kFirstUndeterminedModelVersion)
      body_.update(plant::describe_undetermined_values(
          plant.get_definition(), samples_.front().time, first_flows_,
          counters.flows));
  }
  step_sums_ = {.from = counters};
  step_start_time_ = sample.time;
}

json KpiAccumulator::take_report() {
  if (has_steps_) body_["steps"] = std::move(steps_);
  return std::move(body_);
}

void KpiAccumulator::add_durations(const plant::PlantDefinition& definition,
                                   Duration duration) {
  if (duration == 0) return;
  for (SampleSums* sums : {&interval_sums_, &step_sums_}) {
    if (!object_) {
      for (std::size_t area = 0; area < definition.areas.size(); ++area) {
        if (definition.area_profiles[area].has_objects)
          sums->area_durations[area] += duration;
      }
    } else if (*object_ < definition.objects.size() &&
               definition.objects[*object_].type !=
                   plant::ObjectType::kRemoved) {
      sums->object_duration += duration;
    }
  }
}

json KpiAccumulator::describe_interval(const PlantVersion& plant,
                                       SampleSums sums, Time start_time,
                                       const Sample& end) const {
  sums.from.totals.time = start_time;
  sums.to.totals.time = end.time;
  json report;
  if (object_) {
    report["object"] = plant.describe_object_kpis(
        sums.from.totals.plant, sums.to.totals.plant, end.time - start_time);
  } else {
    report = plant.describe_kpis(sums.from.totals, sums.to.totals);
  }
  report["from"] = format_time(start_time);
  report["to"] = format_time(end.time);
  if (end.model_version < kFirstCoverageModelVersion) return report;
  const auto restrict_kpis = [&](const plant::KpiCounters& from,
                                 const plant::KpiCounters& to,
                                 Duration duration, json& kpis) {
    if (duration == end.time - start_time) return;
    json restricted = plant.describe_object_kpis(from, to, duration);
    for (const char* const field : {"bottleneck", "bottleneck_candidates"}) {
      if (kpis.contains(field)) restricted[field] = kpis[field];
    }
    restricted["covered_seconds"] = static_cast<double>(duration) / kSecond;
    kpis = std::move(restricted);
  };
  if (object_)
    restrict_kpis(sums.from.totals.plant, sums.to.totals.plant,
                  sums.object_duration, report["object"]);
  const plant::PlantDefinition& definition = plant.get_definition();
  // Includes the areas that have no objects at the end of `interval`.
  std::optional<plant::KpiReport> full_report;
  for (const auto& [area, duration] : sums.area_durations) {
    json& kpis = report["areas"][definition.areas.at(area)];
    if (kpis.is_null()) {
      if (!full_report)
        full_report = plant.derive_kpi_report(sums.from.totals, sums.to.totals);
      kpis = plant::convert_to_json(definition, full_report->areas[area]);
    }
    restrict_kpis(sums.from.totals.areas[area], sums.to.totals.areas[area],
                  duration, kpis);
  }
  if (end.model_version >= kFirstObservedShareModelVersion)
    plant::add_observed_shares(definition, sums.from.observed_times,
                               sums.to.observed_times, report);
  return report;
}

}  // namespace twinwarp
