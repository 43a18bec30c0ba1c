#include "model/version4/reader.h"

#include "plant/state/current_object.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::version4 {

// A split waited for every output without a credit.
std::vector<plant::Wait> Reader::list_waits(const Snapshot& snapshot) const {
  std::vector<plant::Wait> waits = version5::Reader::list_waits(snapshot);
  for (plant::Wait& wait : waits) {
    if (wait.reason == plant::Wait::Reason::kUnselectedOutput)
      wait.reason = plant::Wait::Reason::kSlot;
  }
  return waits;
}

// An exit for a repair trip was no job of the area.
plant::KpiTotals Reader::count_kpis(const Snapshot& snapshot) const {
  const plant::PlantDefinition& definition = get_definition();
  std::call_once(repair_trips_flag_,
                 [&] { repair_trips_ = find_repair_trips(definition); });
  plant::KpiTotals totals = version5::Reader::count_kpis(snapshot);
  for (const ObjectState& state : snapshot.objects) {
    const plant::StateView view(state.bytes);
    const plant::CurrentObject current(definition, state.object, view);
    const plant::ObjectDefinition& object = current.get_definition();
    if (!definition.counts_in_area(object)) continue;
    for (std::size_t output = 0; output < object.outputs.size(); ++output) {
      if (object.outputs[output].crosses_areas &&
          repair_trips_.contains({state.object, output}))
        totals.areas[object.area].job_count -= count_departures(view, output);
    }
  }
  return totals;
}

// The bottleneck was the station that was active longest, without candidates.
plant::KpiReport Reader::derive_kpi_report(const plant::KpiTotals& from,
                                           const plant::KpiTotals& to) const {
  plant::KpiReport report = version5::Reader::derive_kpi_report(from, to);
  const auto list_active_times = [](const auto& increases) {
    std::vector<plant::StationLoad> loads;
    loads.reserve(increases.size());
    for (const plant::ActiveTime& increase : increases)
      loads.push_back({increase.object, increase.area, increase.milliseconds});
    return loads;
  };
  plant::assign_bottlenecks(get_definition(), from, to, list_active_times,
                            report);
  select_first_candidates(report);
  report.plant.bottleneck_candidates.clear();
  for (plant::Kpis& kpis : report.areas) kpis.bottleneck_candidates.clear();
  return report;
}

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version4
