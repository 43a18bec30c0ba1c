#pragma once

#include <mutex>

#include "model/version4/repair_loops.h"
#include "model/version5/reader.h"

namespace twinwarp::version4 {

// Gives the answers of model version 4.
class Reader : public version5::Reader {
 public:
  using version5::Reader::Reader;

  std::vector<plant::Wait> list_waits(const Snapshot& snapshot) const override;
  plant::KpiTotals count_kpis(const Snapshot& snapshot) const override;
  // KPIs listed no undetermined values.
  std::vector<plant::FlowSample> list_flow_samples(
      const Snapshot& /*snapshot*/) const override {
    return {};
  }
  plant::KpiReport derive_kpi_report(const plant::KpiTotals& from,
                                     const plant::KpiTotals& to) const override;

 private:
  mutable std::once_flag repair_trips_flag_;
  mutable OutputSet repair_trips_;
};

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition);

}  // namespace twinwarp::version4
