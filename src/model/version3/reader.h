#pragma once

#include "model/version4/reader.h"

namespace twinwarp::version3 {

// Gives the answers of model version 3.
// tests/end_to_end/storage/test_stored_cluster.py compares them with those that
// its release recorded.
class Reader : public version4::Reader {
 public:
  using version4::Reader::Reader;

  nlohmann::json describe_state(ObjectIndex object,
                                std::string_view state) const override;
  std::vector<plant::Wait> list_waits(const Snapshot& snapshot) const override;
  plant::KpiTotals count_kpis(const Snapshot& snapshot) const override;
  plant::Kpis derive_kpis(const plant::KpiCounters& from,
                          const plant::KpiCounters& to,
                          Duration interval) const override;
  plant::KpiReport derive_kpi_report(const plant::KpiTotals& from,
                                     const plant::KpiTotals& to) const override;

 private:
  mutable std::once_flag main_flow_flag_;
  // For each area, whether an object that is not a feeder holds parts.
  mutable std::vector<bool> has_main_flow_;
};

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition);

}  // namespace twinwarp::version3
