#include "membership/zone_risk_monitor.h"

#include <fmt/format.h>

#include "cluster/control.pb.h"
#include "placement/placement.h"
#include "placement/zones.h"

namespace twinwarp {
namespace {

constexpr Duration kVoterPingInterval = kSecond;

}  // namespace

void ZoneRiskMonitor::start_epoch(const pb::Configuration& activated) {
  if (first_incarnations_.empty()) {
    for (const pb::Member& member : activated.members())
      first_incarnations_.insert(member.incarnation());
  }
  zone_conflict_ = describe_zone_conflict(activated);
  pinged_voters_.clear();
  if (!context_.voters.contains_node(context_.get_index()) ||
      create_zone_map(activated).empty()) {
    return;
  }
  for (const NodeIndex voter : context_.voters) {
    if (voter != context_.get_index() && is_participant(activated, voter))
      pinged_voters_.insert(voter);
  }
}

void ZoneRiskMonitor::tick() {
  const Time now = context_.get_running_time();
  if (now < next_ping_time_) return;
  next_ping_time_ = now + kVoterPingInterval;
  if (!context_.messenger.get_routes().describe_detour()) {
    detour_start_time_.reset();
  } else if (!detour_start_time_) {
    detour_start_time_ = now;
  }
  // Only a call detects a cut link, and the voters that outlive the
  // coordinator's zone need links that are unused until then.
  for (const NodeIndex voter : pinged_voters_) {
    context_.messenger.call_peer<pb::PingReply>(
        voter, Lane::kLive, pb::PingRequest(), context_.get_call_timeout(),
        [](const absl::StatusOr<pb::PingReply>&) {});
  }
}

std::string ZoneRiskMonitor::describe_risk(bool is_disk_full) const {
  if (!zone_conflict_.empty()) return zone_conflict_;
  // The detour to a node that has just restarted ends sooner.
  if (detour_start_time_ && context_.get_running_time() - *detour_start_time_ >=
                                context_.get_silent_link_timeout()) {
    return context_.messenger.get_routes().describe_detour().value_or("");
  }
  if (pinged_voters_.empty() || !is_disk_full) return "";
  return fmt::format("the disk of voter {} is full", context_.get_index());
}

// A member has the zone that its own file had at its start. The file of a node
// that has started later, or any zone in place of none, contradicts that.
std::string ZoneRiskMonitor::describe_zone_conflict(
    const pb::Configuration& activated) const {
  const std::vector<std::string>& zones = context_.configured_zones;
  const bool has_zones = !create_zone_map(zones).empty();
  for (const pb::Member& member : activated.members()) {
    const NodeIndex index = member.index();
    if (index >= zones.size() || zones[index] == member.zone()) continue;
    const bool supersedes_file =
        !member.zone().empty() &&
        !first_incarnations_.contains(member.incarnation());
    if (has_zones && (supersedes_file || !is_participant(activated, index)))
      continue;
    return fmt::format(
        "node {} runs with zone=\"{}\", but node {} has read zone=\"{}\" for "
        "it; give all machines the same configuration file, and restart the "
        "nodes in turn",
        index, member.zone(), context_.get_index(), zones[index]);
  }
  return "";
}

}  // namespace twinwarp
