#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "api/metrics.h"

namespace twinwarp {

// The process's CPU time and memory, and the use of its disk.
class ResourceMetrics {
 public:
  explicit ResourceMetrics(std::filesystem::path data_directory);

  void write_metrics(MetricWriter& writer) const;

 private:
  void measure_directory(const std::stop_token& stop);

  const std::filesystem::path data_directory_;
  std::atomic<double> storage_bytes_ = 0;
  // A month of history has 100,000 files, too many to visit in a scrape.
  std::jthread measuring_thread_;
};

}  // namespace twinwarp
