#include "connectors/write_statistics.h"

#include <nlohmann/json.hpp>

namespace twinwarp {

void WriteStatistics::add_result(const WriteResult& result) {
  accepted_count += result.accepted_count;
  duplicate_count += result.duplicate_count;
  for (const WriteRefusal& refusal : result.refusals) {
    add_refusal(refusal.code, refusal.message);
  }
  if (!result.readings.empty()) latencies.add_sample(result.latency);
}

void WriteStatistics::add_refusal(const std::string& code,
                                  const std::string& message) {
  ++refused_count;
  ++refused_counts[code];
  first_messages.try_emplace(code, message);
}

nlohmann::json WriteStatistics::convert_to_json() const {
  return {{"sent", sent_count},
          {"accepted", accepted_count},
          {"duplicates", duplicate_count},
          {"refused", refused_count},
          {"refused_by_code", refused_counts},
          {"first_refusal_by_code", first_messages},
          {"unacknowledged", get_undecided_count()},
          {"acknowledgement_latency_ms", latencies.convert_to_json()}};
}

}  // namespace twinwarp
