#include "query/kpi_sample.h"

#include "base/record_codec.h"
#include "base/status.h"

namespace twinwarp {

void KpiSample::merge(const KpiSample& other) {
  totals.merge(other.totals);
  flows.insert(flows.end(), other.flows.begin(), other.flows.end());
  for (const auto& [area, time] : other.observed_times)
    observed_times[area] += time;
}

KpiSample take_kpi_sample(const PlantVersion& plant, const Snapshot& snapshot,
                          std::optional<ObjectIndex> object) {
  KpiSample sample = {.observed_times = plant::count_observed_times(
                          plant.get_definition(), snapshot, object)};
  if (!object) {
    sample.totals = plant.count_kpis(snapshot);
    sample.flows = plant.list_flow_samples(snapshot);
  } else if (*object < plant.get_definition().objects.size()) {
    sample.totals.plant = plant.count_object_kpis(snapshot, *object);
  }
  return sample;
}

std::string encode_kpi_sample(const KpiSample& sample) {
  std::string bytes;
  append_sized_bytes(bytes, plant::encode_kpi_totals(sample.totals));
  append_sized_bytes(bytes, get_array_bytes(sample.flows));
  for (const auto& [area, time] : sample.observed_times) {
    append_record(bytes, area);
    append_record(bytes, time);
  }
  return bytes;
}

absl::StatusOr<KpiSample> decode_kpi_sample(std::string_view bytes) {
  KpiSample sample;
  TWINWARP_ASSIGN_OR_RETURN(
      sample.totals, plant::decode_kpi_totals(consume_sized_bytes(bytes)));
  sample.flows = decode_array<plant::FlowSample>(consume_sized_bytes(bytes));
  while (!bytes.empty()) {
    const auto area = consume_record<plant::AreaIndex>(bytes);
    sample.observed_times[area] = consume_record<plant::ObservedTime>(bytes);
  }
  return sample;
}

}  // namespace twinwarp
