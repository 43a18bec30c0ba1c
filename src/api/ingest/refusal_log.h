#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "api/metrics.h"
#include "base/time.h"

namespace twinwarp {

enum class RefusalCode : std::uint8_t {
  kTooLate,
  kTooFarAhead,
  kConflict,
  kExpired,
  kUnknownSensor,
  kInvalid,
};

// Returns the name in responses, such as "too_late".
std::string_view get_refusal_name(RefusalCode code);

struct Refusal {
  // Chosen by the parser: an array index or a line number.
  std::uint32_t index = 0;
  RefusalCode code = RefusalCode::kInvalid;
  std::string message;
  // Only for a sensor's reading with kTooLate: whether it is in the late
  // archive.
  std::optional<bool> is_archived;
};

// The refusals that one node has answered since it started: counts for each
// source, and the newest entries. Its size is bounded.
class RefusalLog {
 public:
  static constexpr std::size_t kMaxEntryCount = 2000;
  // So that one backlog does not displace the entries of all other sources.
  static constexpr std::size_t kMaxEntriesPerRequest = 100;
  // Further sources are counted together, as "(other)".
  static constexpr std::size_t kMaxSourceCount = 1000;

  // Records the refusals of one request. An empty `source` is counted as
  // "(anonymous)".
  void record_refusals(Time now, std::string_view source,
                       std::span<const Refusal> refusals);

  // Returns {"counts": {SOURCE: {CODE: COUNT}}, "refusals": [...]} with the
  // `limit` newest entries, of `source` or, if it is empty, of all sources.
  nlohmann::json export_log(std::string_view source, std::size_t limit) const;

  void write_metrics(MetricWriter& writer) const;

 private:
  struct Entry {
    Time time = 0;
    std::string source;
    Refusal refusal;
  };
  using Counts = std::map<RefusalCode, std::uint64_t>;

  std::deque<Entry> entries_;
  std::map<std::string, Counts, std::less<>> source_counts_;
};

}  // namespace twinwarp
