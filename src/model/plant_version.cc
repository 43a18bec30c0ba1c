#include "model/plant_version.h"

#include <nlohmann/json.hpp>

#include "plant/kpi/state_json.h"

namespace twinwarp {

using nlohmann::json;

json PlantVersion::describe_state(ObjectIndex object,
                                  std::string_view state) const {
  return plant::convert_state_to_json(*definition_, object, state);
}

std::string_view PlantVersion::get_status_name(std::string_view state) const {
  return plant::get_status_name(state);
}

nlohmann::json PlantVersion::list_alarms(std::string_view state) const {
  return plant::list_alarms(*definition_, state);
}

std::vector<plant::Wait> PlantVersion::list_waits(
    const Snapshot& snapshot) const {
  return plant::list_waits(*definition_, snapshot);
}

plant::PartTotals PlantVersion::count_parts(const Snapshot& snapshot) const {
  return plant::count_parts(*definition_, snapshot);
}

json PlantVersion::describe_part_totals(const plant::PartTotals& totals) const {
  return plant::convert_to_json(totals);
}

std::vector<plant::PartLocation> PlantVersion::list_parts(
    const Snapshot& snapshot) const {
  return plant::list_parts(*definition_, snapshot);
}

std::optional<plant::PartLocation> PlantVersion::find_part(
    const Snapshot& snapshot, std::string_view id) const {
  return plant::find_part(*definition_, snapshot, id);
}

json PlantVersion::describe_part(const plant::PartLocation& location) const {
  return plant::convert_to_json(*definition_, location);
}

std::vector<plant::FlowSample> PlantVersion::list_flow_samples(
    const Snapshot& snapshot) const {
  return plant::list_flow_samples(*definition_, snapshot);
}

plant::KpiTotals PlantVersion::count_kpis(const Snapshot& snapshot) const {
  return plant::count_kpis(*definition_, snapshot);
}

plant::KpiCounters PlantVersion::count_object_kpis(const Snapshot& snapshot,
                                                   ObjectIndex object) const {
  return plant::count_object_kpis(*definition_, snapshot, object);
}

plant::Kpis PlantVersion::derive_kpis(const plant::KpiCounters& from,
                                      const plant::KpiCounters& to,
                                      Duration interval) const {
  return plant::derive_kpis(from, to, interval);
}

plant::KpiReport PlantVersion::derive_kpi_report(
    const plant::KpiTotals& from, const plant::KpiTotals& to) const {
  return plant::derive_kpi_report(*definition_, from, to);
}

json PlantVersion::describe_kpis(const plant::KpiTotals& from,
                                 const plant::KpiTotals& to) const {
  return plant::convert_to_json(*definition_, derive_kpi_report(from, to));
}

json PlantVersion::describe_object_kpis(const plant::KpiCounters& from,
                                        const plant::KpiCounters& to,
                                        Duration interval) const {
  return plant::convert_to_json(*definition_, derive_kpis(from, to, interval));
}

}  // namespace twinwarp
