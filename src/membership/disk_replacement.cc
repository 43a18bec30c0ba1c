#include "membership/disk_replacement.h"

#include <algorithm>
#include <set>

#include "cluster/voter_set.h"
#include "placement/placement.h"

namespace twinwarp {

void keep_evicted_disks(const pb::Configuration& previous,
                        pb::Configuration& next) {
  for (pb::Member& member : *next.mutable_members()) {
    const pb::Member* owner = find_member(previous, member.index());
    if (member.state() == pb::Member::EVICTED && owner != nullptr &&
        owner->disk_id() != member.disk_id()) {
      member.set_disk_id(owner->disk_id());
      member.set_incarnation(owner->incarnation());
      member.set_address(owner->address());
      member.set_url(owner->url());
      member.set_zone(owner->zone());
      member.set_is_tiebreaker(owner->is_tiebreaker());
    }
  }
}

pb::DiskOwnerTable update_disk_owners(std::uint64_t cluster_id,
                                      const pb::DiskOwnerTable& table,
                                      const pb::Configuration& previous,
                                      const pb::Configuration& next) {
  pb::DiskOwnerTable updated;
  updated.set_cluster_id(cluster_id);
  updated.set_epoch(next.epoch());
  for (const pb::Member& member : next.members()) {
    std::set<std::uint64_t> disk_ids;
    // A control node's first disk has the id 0, and an earlier release has not
    // recorded its replacement.
    if (VoterSet(next).contains_node(member.index())) disk_ids = {0};
    if (const pb::Member* earlier = find_member(previous, member.index());
        earlier != nullptr && earlier->incarnation() != 0) {
      disk_ids.insert(earlier->disk_id());
    }
    if (const auto known = std::ranges::find(table.owners(), member.index(),
                                             &pb::DiskOwner::index);
        known != table.owners().end()) {
      disk_ids.insert(known->replaced_disk_ids().begin(),
                      known->replaced_disk_ids().end());
    }
    disk_ids.erase(member.disk_id());
    if (disk_ids.empty()) continue;
    pb::DiskOwner& owner = *updated.add_owners();
    owner.set_index(member.index());
    owner.set_address(member.address());
    owner.mutable_replaced_disk_ids()->Assign(disk_ids.begin(), disk_ids.end());
  }
  return updated;
}

}  // namespace twinwarp
