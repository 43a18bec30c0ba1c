#include "plant/kpi/disagreement.h"

#include <nlohmann/json.hpp>

#include "plant/tracking/discrepancies.h"
#include "plant/tracking/gates.h"

namespace twinwarp::plant {
namespace {

constexpr std::uint64_t kMinSeriesLength = 5;
constexpr Duration kMinBacklogTime = 10 * kMinute;

Disagreement create_disagreement(Discrepancy kind, Time since,
                                 Time until = kMaxTime) {
  return {since, until, static_cast<std::uint32_t>(kind)};
}

}  // namespace

std::optional<Disagreement> find_disagreement(std::string_view state) {
  if (state.size() < kStateHeaderSize + sizeof(Core)) return std::nullopt;
  const StateView view(
      reinterpret_cast<const std::byte*>(state.data()) + kStateHeaderSize,
      state.size() - kStateHeaderSize);
  if (!view.get_core().has_tracking_flag(kIsTracked)) return std::nullopt;

  if (const auto* const gate = view.search_records<GateRecord>(
          [](std::uint32_t, const GateRecord& other) {
            return other.status == GateStatus::kContradicted ||
                   other.surplus_count >= kLastingDebtCount;
          })) {
    return create_disagreement(Discrepancy::kLastingDebt, gate->increase_time);
  }
  const auto attempt = view.copy_record<AttemptRecord>();
  if (attempt.failure_count > 0 &&
      attempt.retry_time >= view.get_core().updated_at &&
      attempt.retry_time - attempt.first_failure_time >= kMinBacklogTime) {
    return create_disagreement(Discrepancy::kEarlyCompletion,
                               attempt.first_failure_time);
  }
  if (const auto mismatch = view.copy_record<LevelMismatchRecord>();
      mismatch.is_reported != 0) {
    return create_disagreement(Discrepancy::kOccupancy, mismatch.start_time);
  }
  const auto series = view.copy_record<DiscrepancySeriesRecord>();
  if (series.count < kMinSeriesLength) return std::nullopt;
  return create_disagreement(series.last_discrepancy, series.first_time,
                             series.last_time + kMaxSeriesGap);
}

nlohmann::json convert_to_json(const PlantDefinition& definition,
                               ObjectIndex object,
                               const Disagreement& disagreement) {
  return {{"object", definition.objects[object].name},
          {"kind", kDiscrepancyNames.at(disagreement.code)},
          {"since", format_time(disagreement.since)}};
}

}  // namespace twinwarp::plant
