#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "consensus/register.pb.h"

// The settings that the coordinator requests by itself, so that history
// outlasts its backup and a catch-up fits the disks.
namespace twinwarp {

// Records in `state` that the backup in `change` has finished at the wall-clock
// time `now`. If that is much later than its end, also requests `settings` with
// a new backup_lag, and returns true.
bool record_backup_run(const pb::SettingsChange& change, pb::Settings settings,
                       Time now, pb::ControlState& state);

// For a nearly full disk. The result expires the history that is older than the
// retention with downtime included, unless a backup directory lacks it. Returns
// nothing if `settings` need no change.
std::optional<pb::Settings> raise_retention_floor(pb::Settings settings,
                                                  const pb::Genesis& genesis,
                                                  const pb::ControlState& state,
                                                  Time commit_time);

// Returns a warning that names the backup directory for which a nearly full
// disk keeps history that is older than the retention, if there is one.
std::optional<std::string> describe_limiting_backup(
    const pb::Settings& settings, const pb::ControlState& state,
    Time commit_time);

}  // namespace twinwarp
