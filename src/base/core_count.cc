#include "base/core_count.h"

#include <sched.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "absl/strings/str_split.h"

namespace twinwarp {
namespace {

// Returns UINT32_MAX if the control group in `directory` has no quota, for
// which version 2 has "max" and version 1 has -1.
std::uint32_t read_quota_core_count(const std::filesystem::path& directory) {
  std::int64_t quota = 0;
  std::int64_t period = 0;
  if (!(std::ifstream(directory / "cpu.max") >> quota >> period)) {
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0
             ? std::min<std::int64_t>((quota - 1) / period + 1, UINT32_MAX)
             : UINT32_MAX;
}

}  // namespace

std::uint32_t count_usable_cores(const std::filesystem::path& root) {
  cpu_set_t cores;
  std::uint32_t count = sched_getaffinity(0, sizeof(cores), &cores) == 0
                            ? CPU_COUNT(&cores)
                            : std::thread::hardware_concurrency();
  std::ifstream groups(root / "proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH, and version 2 names no controller.
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    // A container may have its own group mounted here, and none of the path.
    std::filesystem::path directory = root / "sys/fs/cgroup" / fields[1];
    for (const auto& name : std::filesystem::path(fields[2])) {
      if (!name.is_absolute()) directory /= name;
      count = std::min(count, read_quota_core_count(directory));
    }
  }
  return std::max(count, 1U);
}

}  // namespace twinwarp
