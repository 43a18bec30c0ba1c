#pragma once

#include <optional>

#include "base/time.h"
#include "consensus/register.pb.h"

// The settings that the coordinator requests by itself, so that history
// outlasts its backup and a catch-up fits the disks. Both functions return
// nothing if `settings` need no change.
namespace twinwarp {

// A backup that ends at `backup_time` has finished at the wall-clock time
// `now`. If that is much later, the result has it as backup_lag.
std::optional<pb::Settings> add_backup_lag(pb::Settings settings,
                                           Time backup_time, Time now);

// For a nearly full disk. The result expires the history that is older than the
// retention with downtime included, unless the last backup has yet to copy it.
std::optional<pb::Settings> raise_retention_floor(pb::Settings settings,
                                                  const pb::Genesis& genesis,
                                                  const pb::ControlState& state,
                                                  Time commit_time);

}  // namespace twinwarp
