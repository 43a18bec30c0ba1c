#include "node/resource_metrics.h"

#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <ctime>
#include <fstream>
#include <functional>

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

double get_resident_bytes() {
  double total_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

// Skips the files that are deleted meanwhile, and the holes that retention
// leaves.
double get_directory_bytes(const fs::path& directory) {
  double total_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end;
       entry != end; entry.increment(error)) {
    struct stat status {};
    if (lstat(entry->path().c_str(), &status) == 0)
      total_bytes += status.st_blocks * S_BLKSIZE;
  }
  return total_bytes;
}

}  // namespace

ResourceMetrics::ResourceMetrics(fs::path data_directory)
    : data_directory_(std::move(data_directory)),
      measuring_thread_(
          std::bind_front(&ResourceMetrics::measure_directory, this)) {}

void ResourceMetrics::measure_directory(const std::stop_token& stop) {
  constexpr std::chrono::seconds kMinPause(1);
  constexpr int kPauseFactor = 500;
  // On Linux this affects only the calling thread.
  std::ignore = nice(10);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any is_stopped;
  while (!stop.stop_requested()) {
    const auto start_time = std::chrono::steady_clock::now();
    storage_bytes_ = get_directory_bytes(data_directory_);
    const auto duration = std::chrono::steady_clock::now() - start_time;
    is_stopped.wait_for(lock, stop, kMinPause + kPauseFactor * duration,
                        [] { return false; });
  }
}

void ResourceMetrics::write_metrics(MetricWriter& writer) const {
  const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  writer.add_families({{.name = "process_cpu_seconds_total",
                        .help = "User and system CPU time.",
                        .type = prometheus::MetricType::Counter,
                        .metric = {{.counter = {cpu_seconds}}}},
                       {.name = "process_resident_memory_bytes",
                        .help = "Resident memory size.",
                        .type = prometheus::MetricType::Gauge,
                        .metric = {{.gauge = {get_resident_bytes()}}}}});
  writer.add_gauge("storage_bytes", "Disk space of the data directory.",
                   storage_bytes_);
  std::error_code error;
  const fs::space_info space = fs::space(data_directory_, error);
  if (error) return;
  writer.add_gauge("disk_free_bytes", "Free space for the data directory.",
                   space.available);
  writer.add_gauge("disk_total_bytes",
                   "Size of the data directory's file system.", space.capacity);
}

}  // namespace twinwarp
