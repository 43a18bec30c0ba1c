#pragma once

#include <filesystem>

#include "api/metrics.h"

namespace twinwarp {

// Writes the CPU and memory use of this process under their conventional
// Prometheus names, and the size and free space of `data_directory`.
void write_resource_metrics(const std::filesystem::path& data_directory,
                            MetricWriter& writer);

}  // namespace twinwarp
