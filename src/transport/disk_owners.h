#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"
#include "transport/transport.pb.h"

namespace twinwarp {

// The newest DiskOwnerTable that a node has seen. A replaced disk that is found
// at its owner's address is that machine with an old disk. Anywhere else it is
// a former machine, which no node may take for the owner.
class DiskOwners {
 public:
  // `cluster_id` is 0 until the genesis is known.
  void set_local_disk(std::uint64_t cluster_id, std::uint64_t disk_id);
  std::uint64_t get_local_disk_id() const { return local_disk_id_; }

  const pb::DiskOwnerTable& get_table() const { return table_; }
  // Ignores a table of an earlier epoch or of another cluster.
  void adopt_table(const pb::DiskOwnerTable& table);
  // Increases when an owner changes. An earlier reply may then be from a former
  // machine.
  std::uint64_t get_change_count() const { return change_count_; }

  // Returns null unless the disk `disk_id` of node `index` was replaced.
  const pb::DiskOwner* find_replacement(std::uint32_t index,
                                        std::uint64_t disk_id) const;
  // Fails with kFailedPrecondition for a former machine.
  absl::Status check_machine(std::uint32_t index, std::uint64_t disk_id,
                             std::string_view address) const;

  // Records the disk that node `index` has in an activated epoch.
  void set_member_disk(std::uint32_t index, std::uint64_t disk_id) {
    member_disk_ids_[index] = disk_id;
  }
  // Whether `disk_id` would replace that disk if it took part in an epoch.
  bool is_successor(std::uint32_t index, std::uint64_t disk_id) const;

 private:
  std::map<std::uint32_t, std::uint64_t> member_disk_ids_;
  pb::DiskOwnerTable table_;
  // The newest with another cluster_id, which an empty node may yet adopt.
  pb::DiskOwnerTable foreign_table_;
  std::uint64_t local_disk_id_ = 0;
  std::uint64_t change_count_ = 0;
};

// Tells an operator why a disk that `owner` has replaced is refused.
std::string describe_replacement(const pb::DiskOwner& owner);

}  // namespace twinwarp
