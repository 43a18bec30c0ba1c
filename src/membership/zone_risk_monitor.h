#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "cluster/node_context.h"

namespace twinwarp {

// Finds the reasons for ClusterStatus.zone_risk that only this node can see.
class ZoneRiskMonitor {
 public:
  explicit ZoneRiskMonitor(const NodeContext& context) : context_(context) {}

  void start_epoch(const pb::Configuration& activated);
  void tick();
  // Returns "" if this node knows no risk.
  std::string describe_risk(bool is_disk_full) const;

 private:
  std::string describe_zone_conflict(const pb::Configuration& activated) const;

  const NodeContext& context_;
  // Of the members in this node's first epoch. Any other has read its
  // configuration file after this node.
  std::set<std::uint64_t> first_incarnations_;
  std::string zone_conflict_;
  // The other voters of the epoch, if this node is one and there are zones.
  std::set<NodeIndex> pinged_voters_;
  Time next_ping_time_ = 0;
  // Since when some link of this node is relayed.
  std::optional<Time> detour_start_time_;
};

}  // namespace twinwarp
