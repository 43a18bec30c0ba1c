#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <utility>

#include "transport/network.h"

namespace twinwarp {

// Decides between two running machines with one index, before an epoch has
// recorded the replacement. All peers prefer the new disk, since the machines
// would otherwise keep closing each other's connections.
class SuccessorTracker {
 public:
  using SteadyTime = std::chrono::steady_clock::time_point;

  SuccessorTracker(const DiskOwners& owners,
                   std::function<SteadyTime()> get_time)
      : owners_(owners), get_time_(std::move(get_time)) {}

  // Call for each frame from `peer`. Fails with kFailedPrecondition if a
  // successor of `disk_id` has sent one within kSuccessorTimeout.
  absl::Status admit_frame(NodeIndex peer, std::uint64_t cluster_id,
                           std::uint64_t disk_id) {
    if (owners_.is_successor(peer, disk_id)) {
      if (cluster_id == owners_.get_table().cluster_id())
        contacts_[peer] = {disk_id, get_time_()};
      return absl::OkStatus();
    }
    const auto contact = contacts_.find(peer);
    if (contact == contacts_.end()) return absl::OkStatus();
    if (disk_id == contact->second.disk_id ||
        get_time_() - contact->second.time > kSuccessorTimeout) {
      contacts_.erase(contact);
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(
        fmt::format("a machine with a new disk is joining as node {}; stop the "
                    "former machine",
                    peer));
  }

 private:
  static constexpr std::chrono::seconds kSuccessorTimeout{2};

  struct Contact {
    std::uint64_t disk_id = 0;
    SteadyTime time;
  };

  const DiskOwners& owners_;
  const std::function<SteadyTime()> get_time_;
  // The last frame of each node's successor.
  std::map<NodeIndex, Contact> contacts_;
};

}  // namespace twinwarp
