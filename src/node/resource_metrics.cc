#include "node/resource_metrics.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

double get_resident_bytes() {
  double total_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

// Skips the files that a compaction deletes meanwhile.
double get_directory_bytes(const fs::path& directory) {
  double total_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end;
       entry != end; entry.increment(error)) {
    const std::uintmax_t size = entry->file_size(error);
    if (!error) total_bytes += size;
  }
  return total_bytes;
}

}  // namespace

void write_resource_metrics(const fs::path& data_directory,
                            MetricWriter& writer) {
  const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  writer.add_families({{.name = "process_cpu_seconds_total",
                        .help = "User and system CPU time.",
                        .type = prometheus::MetricType::Counter,
                        .metric = {{.counter = {cpu_seconds}}}},
                       {.name = "process_resident_memory_bytes",
                        .help = "Resident memory size.",
                        .type = prometheus::MetricType::Gauge,
                        .metric = {{.gauge = {get_resident_bytes()}}}}});
  writer.add_gauge("storage_bytes", "Size of the files in the data directory.",
                   get_directory_bytes(data_directory));
  std::error_code error;
  const fs::space_info space = fs::space(data_directory, error);
  if (error) return;
  writer.add_gauge("disk_free_bytes", "Free space for the data directory.",
                   space.available);
  writer.add_gauge("disk_total_bytes",
                   "Size of the data directory's file system.", space.capacity);
}

}  // namespace twinwarp
