#include "commit/retention_change.h"

#include <algorithm>

#include "cluster/version_history.h"
#include "commit/settings_change.h"

namespace twinwarp {

std::optional<pb::Settings> add_backup_lag(pb::Settings settings,
                                           Time backup_time, Time now) {
  const Time end_time = now - settings.lateness();
  Time covered_time =
      std::max<Time>(backup_time, settings.backup_lag().end_time());
  for (const pb::Downtime& downtime : settings.downtimes()) {
    if (downtime.begin_time() <= covered_time)
      covered_time = std::max<Time>(covered_time, downtime.end_time());
  }
  if (end_time - covered_time < get_min_downtime(settings)) return std::nullopt;
  settings.mutable_backup_lag()->set_begin_time(backup_time);
  settings.mutable_backup_lag()->set_end_time(end_time);
  count_automatic_change(settings);
  return settings;
}

std::optional<pb::Settings> raise_retention_floor(pb::Settings settings,
                                                  const pb::Genesis& genesis,
                                                  const pb::ControlState& state,
                                                  Time commit_time) {
  if (settings.retention() == 0) return std::nullopt;
  const Time floor = std::max<Time>(genesis.start_time(),
                                    get_retention_floor(settings, commit_time));
  // Earlier releases recorded no backup_time, so their last backup may end at
  // any retained time before the upgrade.
  if (!state.has_backup_time() &&
      get_model_version(genesis, find_version(genesis, floor)) !=
          get_newest_model_version(genesis)) {
    return std::nullopt;
  }
  Time next_floor = commit_time - settings.retention();
  // A backup that ends before the floor has a gap in any case.
  if (state.has_backup_time() && state.backup_time() >= floor)
    next_floor = std::min<Time>(next_floor, state.backup_time());
  if (next_floor - floor < get_min_downtime(settings)) return std::nullopt;
  settings.set_retention_floor(next_floor);
  count_automatic_change(settings);
  return settings;
}

}  // namespace twinwarp
