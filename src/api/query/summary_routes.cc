#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "base/record_codec.h"

namespace twinwarp {
namespace {

using nlohmann::json;

struct LpSummary {
  std::uint64_t digest = 0;
  plant::PartTotals parts;
};

std::string summarize_snapshot(const PlantVersion& plant,
                               const Snapshot& snapshot,
                               std::string_view /*argument*/) {
  return encode_record(
      LpSummary{compute_digest(snapshot), plant.count_parts(snapshot)});
}

LpSummary sum_summaries(std::span<const std::string> results) {
  LpSummary total;
  for (const std::string& result : results) {
    const auto summary = decode_record<LpSummary>(result);
    total.digest += summary.digest;
    total.parts += summary.parts;
  }
  return total;
}

std::string merge_summaries(std::span<const std::string> results) {
  return encode_record(sum_summaries(results));
}

json reduce_summary(const PlantAnswer& answer) {
  const LpSummary total = sum_summaries(answer.results);
  return {{"digest", format_digest(total.digest)},
          {"parts", answer.plant->describe_part_totals(total.parts)},
          {"handoff_count", total.parts.handoff_count},
          {"discrepancy_count", total.parts.discrepancy_count},
          {"failed_object_count", total.parts.failed_object_count}};
}

}  // namespace

void add_summary_routes(ApiContext& context) {
  add_reduction_route(
      context, "summary", summarize_snapshot, reduce_summary, {},
      {.merge_results = merge_summaries, .has_reading_digest = true});
}

}  // namespace twinwarp
