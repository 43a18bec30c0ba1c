#include "connectors/duration_histogram.h"

#include <nlohmann/json.hpp>

namespace twinwarp {
namespace {

constexpr Duration kBucketsPerMillisecond = 10;
constexpr Duration kBucketWidth = kMillisecond / kBucketsPerMillisecond;

}  // namespace

void DurationHistogram::add_sample(Duration duration) {
  ++bucket_counts_[(duration + kBucketWidth - 1) / kBucketWidth];
  ++sample_count_;
}

double DurationHistogram::get_quantile_milliseconds(double quantile) const {
  std::uint64_t rank = 0;
  for (const auto& [bucket, count] : bucket_counts_) {
    rank += count;
    if (static_cast<double>(rank) >=
        quantile * static_cast<double>(sample_count_)) {
      return static_cast<double>(bucket) / kBucketsPerMillisecond;
    }
  }
  return 0;
}

nlohmann::json DurationHistogram::convert_to_json() const {
  return {{"count", sample_count_},
          {"p50", get_quantile_milliseconds(0.5)},
          {"p90", get_quantile_milliseconds(0.9)},
          {"p99", get_quantile_milliseconds(0.99)},
          {"p999", get_quantile_milliseconds(0.999)},
          {"max", get_quantile_milliseconds(1)}};
}

}  // namespace twinwarp
