#include "placement/zones.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "cluster/voter_set.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

// The voters that remain are also enough nodes for three replicas.
std::string describe_voter_risk(const pb::Configuration& configuration,
                                const pb::ClusterStatus& status,
                                const ZoneMap& zones) {
  const VoterSet voters(configuration);
  for (const auto& [name, nodes] : zones) {
    std::vector<NodeIndex> inside;
    std::ranges::set_intersection(voters, nodes, std::back_inserter(inside));
    if (inside.size() < voters.get_quorum_size()) continue;
    return fmt::format(
        "zone \"{}\" has the voters [{}], which are a majority; the voters "
        "need three zones, or two zones and a tiebreaker",
        name, fmt::join(inside, ", "));
  }
  for (const auto& [name, nodes] : zones) {
    std::vector<NodeIndex> outside;
    std::ranges::set_difference(status.voters(), nodes,
                                std::back_inserter(outside));
    // A voter that has yet to rejoin may have restarted in this zone.
    std::erase_if(outside, [&](NodeIndex node) {
      return !is_participant(configuration, node);
    });
    if (outside.size() >= voters.get_quorum_size()) continue;
    return fmt::format(
        "only the nodes [{}] vote outside zone \"{}\", and {} are needed",
        fmt::join(outside, ", "), name, voters.get_quorum_size());
  }
  return "";
}

}  // namespace

ZoneMap create_zone_map(const pb::Configuration& configuration) {
  ZoneMap zones;
  for (const pb::Member& member : configuration.members()) {
    if (!member.zone().empty()) zones[member.zone()].insert(member.index());
  }
  return zones;
}

ZoneMap create_zone_map(std::span<const std::string> names) {
  ZoneMap zones;
  for (NodeIndex node = 0; node < names.size(); ++node) {
    if (!names[node].empty()) zones[names[node]].insert(node);
  }
  return zones;
}

bool is_within_fault_model(const ZoneMap& zones,
                           const std::set<NodeIndex>& nodes) {
  return nodes.size() <= kMaxFaultCount ||
         std::ranges::any_of(zones, [&nodes](const auto& zone) {
           return std::ranges::includes(zone.second, nodes);
         });
}

std::set<NodeIndex> choose_voters(std::span<const std::string> names,
                                  const std::set<NodeIndex>& avoided_nodes) {
  const std::size_t voter_count = get_voter_count(names.size());
  std::set<NodeIndex> voters;
  std::map<std::string, std::size_t> counts;
  std::vector<NodeIndex> nodes(names.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::stable_partition(nodes.begin(), nodes.end(), [&](NodeIndex node) {
    return !avoided_nodes.contains(node);
  });
  for (const NodeIndex node : nodes) {
    if (voters.size() == voter_count || avoided_nodes.contains(node)) break;
    if (names[node].empty() || ++counts[names[node]] <= kMaxFaultCount)
      voters.insert(node);
  }
  for (const NodeIndex node : nodes) {
    if (voters.size() < voter_count) voters.insert(node);
  }
  return voters;
}

std::optional<NodeIndex> find_tiebreaker(std::span<const std::string> names) {
  ZoneMap rooms = create_zone_map(names);
  std::erase_if(rooms,
                [](const auto& zone) { return zone.second.size() == 1; });
  std::vector<NodeIndex> others;
  for (NodeIndex node = 0; node < names.size(); ++node) {
    if (!rooms.contains(names[node])) others.push_back(node);
  }
  if (rooms.size() != 2 || others.size() != 1) return std::nullopt;
  return others.front();
}

std::string describe_zone_risk(const pb::Configuration& configuration,
                               const pb::ClusterStatus& status,
                               const std::string& reported_risk,
                               std::optional<NodeIndex> wrong_clock_voter) {
  if (!reported_risk.empty()) return reported_risk;
  if (wrong_clock_voter)
    return fmt::format("the clock of voter {} is wrong", *wrong_clock_voter);
  const ZoneMap zones = create_zone_map(configuration);
  if (std::string risk = describe_voter_risk(configuration, status, zones);
      !risk.empty())
    return risk;
  for (const auto& zone : zones) {
    std::vector<bool> mask(*zone.second.rbegin() + 1);
    for (const NodeIndex node : zone.second) mask[node] = true;
    const auto is_inside = [&mask](NodeIndex node) {
      return node < mask.size() && mask[node];
    };
    for (int lp = 0; lp < configuration.lps_size(); ++lp) {
      if (std::ranges::all_of(configuration.lps(lp).replicas(), is_inside)) {
        return fmt::format(
            "zone \"{}\" has all replicas of LP {}, because too few other "
            "nodes are active",
            zone.first, lp);
      }
    }
  }
  if (status.missing_segment_count() == 0) return "";
  return fmt::format(
      "history may be in only one zone until missing_segment_count={} is 0",
      status.missing_segment_count());
}

}  // namespace twinwarp
