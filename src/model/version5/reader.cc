#include "model/version5/reader.h"

namespace twinwarp::version5 {

void Reader::select_first_candidates(plant::KpiReport& report) {
  const auto select_first = [](plant::Kpis& kpis) {
    if (!kpis.bottleneck_candidates.empty())
      kpis.bottleneck = kpis.bottleneck_candidates.front();
  };
  select_first(report.plant);
  for (plant::Kpis& kpis : report.areas) select_first(kpis);
}

plant::KpiReport Reader::derive_kpi_report(const plant::KpiTotals& from,
                                           const plant::KpiTotals& to) const {
  plant::KpiReport report = PlantVersion::derive_kpi_report(from, to);
  select_first_candidates(report);
  return report;
}

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version5
