#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/plant_version.h"
#include "plant/kpi/observed_time.h"

namespace twinwarp {

// The cumulative counters of some or all objects of the live twin at one time.
struct KpiSample {
  void merge(const KpiSample& other);

  plant::KpiTotals totals;
  plant::ObservedTimes observed_times;
  std::vector<plant::FlowSample> flows;
};

// With `object`, totals.plant has the counters of that object alone. They are 0
// if only a later revision has it.
KpiSample take_kpi_sample(const PlantVersion& plant, const Snapshot& snapshot,
                          std::optional<ObjectIndex> object);

std::string encode_kpi_sample(const KpiSample& sample);
absl::StatusOr<KpiSample> decode_kpi_sample(std::string_view bytes);

}  // namespace twinwarp
