#pragma once

#include <functional>

#include "cluster/node_context.h"
#include "consensus/proposer.h"

// Settings change between two epochs, so all nodes of an epoch have the same.
// See journal/changeable-settings.md.
namespace twinwarp {

inline constexpr std::size_t kMaxSourceSettingCount = 1000;

// Writes the changed settings to the register as requested_settings, and
// replies with them.
void request_settings(const NodeContext& context, Proposer& proposer,
                      const pb::SettingsChange& change,
                      Callback<pb::Settings> reply);

// Puts the register's settings into effect on this node. Requires: `proposer`
// has won its ballot, and has not advanced the commit point.
void activate_settings(const NodeContext& context, Proposer& proposer,
                       std::function<void()> done);

// Raises the version for a change that no operator has made.
void count_automatic_change(pb::Settings& settings);

// A shorter interruption counts toward the retention.
Duration get_min_downtime(const pb::Settings& settings);

// Returns the settings of an epoch that starts at `commit_time` and at the
// wall-clock time `now`. If that is much later, they record it as downtime.
// The gap of a restore ends at `now`.
pb::Settings add_downtime(pb::Settings settings, Time commit_time, Time now);

// Includes a change that is not in effect yet.
const pb::Settings& get_newest_settings(const NodeContext& context,
                                        const pb::ControlState& state);

}  // namespace twinwarp
