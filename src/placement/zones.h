#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/cluster.pb.h"
#include "transport/network.h"

// A zone is a set of machines that can fail together. A node without a zone
// name is its own zone.
namespace twinwarp {

// The faulty machines that the fault model allows, unless they share a zone.
inline constexpr std::size_t kMaxFaultCount = 2;

// The nodes of each named zone.
using ZoneMap = std::map<std::string, std::set<NodeIndex>>;

ZoneMap create_zone_map(const pb::Configuration& configuration);
// `names` is indexed by node.
ZoneMap create_zone_map(std::span<const std::string> names);

// Whether `nodes` are at most kMaxFaultCount, or all in one zone.
bool is_within_fault_model(const ZoneMap& zones,
                           const std::set<NodeIndex>& nodes);

// Returns the first nodes of which no zone has a quorum, as far as the zones
// allow. They include node 0, unless it is among `avoided_nodes`, which are the
// last choice.
std::set<NodeIndex> choose_voters(
    std::span<const std::string> names,
    const std::set<NodeIndex>& avoided_nodes = {});

// With exactly three zones, returns the only node that is alone in its zone.
std::optional<NodeIndex> find_tiebreaker(std::span<const std::string> names);

// Returns the value of ClusterStatus.zone_risk for the rest of `status`, and
// for Report.zone_risk.
std::string describe_zone_risk(
    const pb::Configuration& configuration, const pb::ClusterStatus& status,
    const std::string& reported_risk = "",
    std::optional<NodeIndex> wrong_clock_voter = std::nullopt);

}  // namespace twinwarp
