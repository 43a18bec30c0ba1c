#pragma once

#include "model/plant_version.h"

namespace twinwarp::version5 {

// Gives the answers of model version 5.
class Reader : public PlantVersion {
 public:
  using PlantVersion::PlantVersion;

  plant::KpiReport derive_kpi_report(const plant::KpiTotals& from,
                                     const plant::KpiTotals& to) const override;

 protected:
  // The first candidate was the bottleneck, whether decided or not.
  static void select_first_candidates(plant::KpiReport& report);
};

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition);

}  // namespace twinwarp::version5
