#pragma once

#include <cstdint>

#include "cluster/cluster.pb.h"
#include "transport/transport.pb.h"

// An index passes to another disk only when an epoch is activated in which that
// disk takes part.
namespace twinwarp {

// Gives each evicted member of `next` the disk that it has in `previous`, and
// that machine's identity. It copies no field that describes an epoch.
void keep_evicted_disks(const pb::Configuration& previous,
                        pb::Configuration& next);

// Returns the table of `next`, given `table` for `previous`.
pb::DiskOwnerTable update_disk_owners(std::uint64_t cluster_id,
                                      const pb::DiskOwnerTable& table,
                                      const pb::Configuration& previous,
                                      const pb::Configuration& next);

}  // namespace twinwarp
