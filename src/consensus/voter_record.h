#pragma once

#include <string>

#include "consensus/register.pb.h"
#include "storage/storage.h"

// The stored state of a voter. The large ControlState has a key of its own and
// is written only when it changes, so a checksum ties the two keys together.
namespace twinwarp {

// Adds `voter` to `batch`, and the serialized ControlState unless it is null.
void write_voter_record(pb::VoterState& voter, const std::string* control_state,
                        WriteBatch& batch);

// Returns false, as for an empty disk, unless both keys are from the same write
// history. The outputs are then unchanged.
bool read_voter_record(Storage& storage, pb::VoterState& voter,
                       pb::ControlState& control_state);

}  // namespace twinwarp
