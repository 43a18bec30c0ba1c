#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/version_history.h"
#include "query/kpi_sample.h"

namespace twinwarp {

// Derives the KPIs of (from, to] from the cumulative counters at the boundaries
// of its steps. A KPI is a function of two samples, so its cost does not depend
// on the interval's length.
class KpiAccumulator {
 public:
  // kAfterSwitch is of the migrated state.
  enum class SampleKind : std::uint8_t {
    kBoundary,
    kBeforeSwitch,
    kAfterSwitch
  };
  struct Sample {
    Time time = 0;
    SampleKind kind = SampleKind::kBoundary;
    ModelVersion model_version = 0;
  };

  // Without `object`, it reports the plant and its areas.
  KpiAccumulator(const pb::Genesis& genesis, std::optional<ObjectIndex> object,
                 Time from, Time to, std::optional<Duration> step);

  // In the order in which they must be added.
  const std::vector<Sample>& get_samples() const { return samples_; }
  // Returns null once all have been added.
  const Sample* find_next_sample() const {
    return sample_count_ < samples_.size() ? &samples_[sample_count_] : nullptr;
  }
  void add_sample(const PlantVersion& plant, const KpiSample& counters);
  // Returns the steps that have ended, which take_report then omits.
  nlohmann::json take_steps() {
    return std::exchange(steps_, nlohmann::json::array());
  }
  // Returns the form of GET /v1/kpis, without "consistency".
  nlohmann::json take_report();

 private:
  // The counters of two versions are not comparable, so an interval sums the
  // increments within each version. `from` and `to` hold the sums of the
  // samples that begin and end these parts.
  struct SampleSums {
    KpiSample from;
    KpiSample to;
    // For how long each area, and the selected object, existed.
    std::map<plant::AreaIndex, Duration> area_durations;
    Duration object_duration = 0;
  };

  // `definition` is the revision during `duration`.
  void add_durations(const plant::PlantDefinition& definition,
                     Duration duration);
  // `plant` is the version at `end`, whose formulas apply.
  nlohmann::json describe_interval(const PlantVersion& plant, SampleSums sums,
                                   Time start_time, const Sample& end) const;

  const std::optional<ObjectIndex> object_;
  const bool has_steps_;
  std::vector<Sample> samples_;
  std::size_t sample_count_ = 0;
  SampleSums interval_sums_;
  SampleSums step_sums_;
  // Of the first sample. Empty after a version switch.
  std::vector<plant::FlowSample> first_flows_;
  Time step_start_time_ = 0;
  nlohmann::json body_;
  nlohmann::json steps_ = nlohmann::json::array();
};

}  // namespace twinwarp
