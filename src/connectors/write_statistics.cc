#include "connectors/write_statistics.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace twinwarp {

void WriteStatistics::add_result(const WriteResult& result) {
  sent_count += result.resends.size();
  resent_count += result.resends.size();
  accepted_count += result.accepted_count + result.resends.size();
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
          {"resent", resent_count},
          {"ignored", ignored.get_total_count()},
          {"ignored_by_rule", ignored.get_counts_by_rule()},
          {"unacknowledged", get_undecided_count()},
          {"acknowledgement_latency_ms", latencies.convert_to_json()}};
}

}  // namespace twinwarp
