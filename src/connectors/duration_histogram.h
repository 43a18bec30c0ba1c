#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

#include "absl/container/btree_map.h"
#include "base/time.h"

namespace twinwarp {

// Counts durations, rounded up to 0.1 ms.
class DurationHistogram {
 public:
  void add_sample(Duration duration);

  // Returns the nearest-rank quantile, or 0 if there is no sample.
  double get_quantile_milliseconds(double quantile) const;

  // Returns {"count", "p50", "p90", "p99", "p999", "max"} in milliseconds.
  nlohmann::json convert_to_json() const;

 private:
  absl::btree_map<std::int64_t, std::uint64_t> bucket_counts_;
  std::uint64_t sample_count_ = 0;
};

}  // namespace twinwarp
