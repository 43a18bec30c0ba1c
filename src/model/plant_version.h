#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "plant/kpi/deadlock.h"
#include "plant/kpi/kpi.h"
#include "plant/kpi/parts.h"
#include "plant/kpi/undetermined.h"

namespace twinwarp {

// Reads the states that one model version wrote for one plant. This class is
// the current model version, and forwards to the functions of src/plant/kpi. A
// subclass for an earlier version overrides what has changed since, so that no
// answer about its history changes. Thread-safe.
class PlantVersion {
 public:
  explicit PlantVersion(std::shared_ptr<const plant::PlantDefinition> plant)
      : definition_(std::move(plant)) {}
  virtual ~PlantVersion() = default;

  const plant::PlantDefinition& get_definition() const { return *definition_; }
  const std::shared_ptr<const plant::PlantDefinition>& share_definition()
      const {
    return definition_;
  }

  virtual nlohmann::json describe_state(ObjectIndex object,
                                        std::string_view state) const;
  virtual std::string_view get_status_name(std::string_view state) const;
  virtual nlohmann::json list_alarms(std::string_view state) const;
  virtual std::vector<plant::Wait> list_waits(const Snapshot& snapshot) const;
  // Whether the states have gates, and their directory has departures.
  virtual bool has_gates() const { return true; }

  virtual plant::PartTotals count_parts(const Snapshot& snapshot) const;
  virtual nlohmann::json describe_part_totals(
      const plant::PartTotals& totals) const;
  virtual std::vector<plant::PartLocation> list_parts(
      const Snapshot& snapshot) const;
  virtual std::optional<plant::PartLocation> find_part(
      const Snapshot& snapshot, std::string_view id) const;
  virtual nlohmann::json describe_part(
      const plant::PartLocation& location) const;

  virtual plant::KpiTotals count_kpis(const Snapshot& snapshot) const;
  virtual plant::KpiCounters count_object_kpis(const Snapshot& snapshot,
                                               ObjectIndex object) const;
  virtual std::vector<plant::FlowSample> list_flow_samples(
      const Snapshot& snapshot) const;
  virtual plant::Kpis derive_kpis(const plant::KpiCounters& from,
                                  const plant::KpiCounters& to,
                                  Duration interval) const;
  virtual plant::KpiReport derive_kpi_report(const plant::KpiTotals& from,
                                             const plant::KpiTotals& to) const;
  // Returns {"plant": KPIS, "areas": {NAME: KPIS}}.
  nlohmann::json describe_kpis(const plant::KpiTotals& from,
                               const plant::KpiTotals& to) const;
  nlohmann::json describe_object_kpis(const plant::KpiCounters& from,
                                      const plant::KpiCounters& to,
                                      Duration interval) const;

 private:
  std::shared_ptr<const plant::PlantDefinition> definition_;
};

}  // namespace twinwarp
