#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"

namespace twinwarp {

// The LP of each sensor name.
using SensorLps = absl::flat_hash_map<std::string, std::uint32_t>;

// The response to GET /v1/routing.
struct Routing {
  struct Node {
    std::string url;
    bool is_evicted = false;
  };

  std::uint64_t epoch = 0;
  // The nodes that have a URL; not empty.
  std::vector<Node> nodes;
  // For each LP, an index into `nodes`; 0 if its primary has no URL.
  std::vector<std::size_t> lp_primaries;
  // Likewise for a replica that may replace the primary.
  std::vector<std::size_t> lp_standbys;
};

absl::StatusOr<Routing> parse_routing(const std::string& body);

}  // namespace twinwarp
