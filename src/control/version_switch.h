#pragma once

#include <functional>

#include "consensus/proposer.h"

// The coordinator's part of a version switch; see docs/internals/versions.md.
namespace twinwarp {

// If the register names an earlier model version than this release runs, writes
// a switch at the commit time. Calls `done`, possibly at once, when every
// switch of proposer.get_state() is chosen. Requires: `proposer` has just been
// elected, so that its commit time is final.
void switch_model_version(const NodeContext& context, Proposer& proposer,
                          std::function<void()> done);

// Returns why this release cannot continue the history of `state`, if it
// cannot.
absl::Status check_model_version(const NodeContext& context,
                                 const pb::ControlState& state);

}  // namespace twinwarp
