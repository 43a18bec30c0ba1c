#include "api/scenario/threshold_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/status.h"
#include "plant/file/read_thresholds.h"
#include "scenario/store/result_reader.h"

namespace twinwarp {
namespace {

pb::ScenarioThreshold encode_threshold(const plant::PlantDefinition& plant,
                                       const plant::Threshold& threshold) {
  pb::ScenarioThreshold entry;
  entry.set_object(threshold.object);
  entry.set_object_name(std::string(plant.objects[threshold.object].name));
  entry.set_part_count(threshold.part_count);
  entry.set_is_upper_bound(threshold.is_upper_bound);
  return entry;
}

const char* get_bound_name(bool is_upper_bound) {
  return is_upper_bound ? "at_most" : "at_least";
}

}  // namespace

absl::Status parse_request_thresholds(const plant::PlantDefinition& plant,
                                      const nlohmann::json& body,
                                      pb::ScenarioRequest& request) {
  if (!body.contains("thresholds")) return absl::OkStatus();
  const nlohmann::json fields = {{"thresholds", body["thresholds"]}};
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<plant::Threshold> thresholds,
                            plant::parse_thresholds(plant, fields.dump()));
  for (const plant::Threshold& threshold : thresholds)
    *request.add_thresholds() = encode_threshold(plant, threshold);
  return absl::OkStatus();
}

nlohmann::json describe_threshold(const pb::ScenarioThreshold& threshold) {
  nlohmann::json description = {{"object", threshold.object_name()}};
  description["part_count"][get_bound_name(threshold.is_upper_bound())] =
      threshold.part_count();
  return description;
}

nlohmann::json describe_time_percentiles(const TimePercentiles& times) {
  nlohmann::json description;
  for (std::size_t index = 0; index < times.size(); ++index) {
    const std::optional<Time> time = times[index];
    description[fmt::format("p{}", kPercentiles[index])] =
        time ? nlohmann::json(format_time(*time)) : nlohmann::json();
  }
  return description;
}

void add_threshold_estimates(const plant::PlantDefinition& plant,
                             const pb::ScenarioRequest& request,
                             const pb::ScenarioResult& result,
                             nlohmann::json& description) {
  for (const auto& [threshold, probability, times] :
       estimate_thresholds(plant, request, result)) {
    nlohmann::json& entry = description["thresholds"].emplace_back(
        describe_threshold(encode_threshold(plant, threshold)));
    entry.update({{"probability", probability.probability},
                  {"low", probability.low},
                  {"high", probability.high}});
    entry["time"] = describe_time_percentiles(times);
  }
}

void write_threshold_metrics(const plant::PlantDefinition& plant,
                             const pb::ScenarioRecord& forecast,
                             MetricWriter& writer) {
  constexpr std::size_t kMedianIndex = 1;
  static_assert(kPercentiles[kMedianIndex] == 50);
  const pb::ScenarioRequest& request = forecast.request();
  if (request.revision() != plant.revision) return;
  for (const auto& [threshold, probability, times] :
       estimate_thresholds(plant, request, decode_result(forecast))) {
    const MetricLabels labels = {
        {"object", std::string(plant.objects[threshold.object].name)},
        {"part_count",
         fmt::format("{} {}", get_bound_name(threshold.is_upper_bound),
                     threshold.part_count)}};
    writer.add_gauge("forecast_threshold_probability",
                     "Of a crossing within the rolling forecast; only on the "
                     "scheduler's node.",
                     probability.probability, labels);
    const std::optional<Time> median = times[kMedianIndex];
    if (!median) continue;
    writer.add_gauge(
        "forecast_threshold_seconds",
        "The median time from the forecast's start to the first crossing.",
        static_cast<double>(*median - request.fork_time()) / kSecond, labels);
  }
}

}  // namespace twinwarp
