#pragma once

#include <cstdint>
#include <vector>

#include "kernel/snapshot.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// An edge of the wait-for graph: `object` can proceed only after one of its
// targets has. Trivially copyable.
struct Wait {
  enum class Reason : std::uint32_t {
    kSlot,
    kPart,
    kLoan,
    // `object` is a pool and `target` holds something that it has lent.
    kReturn,
    // An event that is on its way will let `object` proceed. No `target`.
    kNone,
    // Like kPart, but `object` grants `target` a slot only after its pause.
    kPartAfterPause,
    // Like kSlot, but `target` is out of service, so it grants no slot.
    kClosedOutput,
    // `target` has no slot, but the routing has selected another successor.
    kUnselectedOutput,
  };

  ObjectIndex object = 0;
  ObjectIndex target = 0;
  Reason reason = Reason::kSlot;
};

// The results for disjoint snapshots concatenate to their union's.
std::vector<Wait> list_waits(const PlantDefinition& definition,
                             const Snapshot& snapshot);

// Given the waits of the whole plant, returns one cycle of objects for each
// deadlock. Each object waits for the next, and the last for the first.
std::vector<std::vector<ObjectIndex>> find_deadlocks(
    const PlantDefinition& definition, const std::vector<Wait>& waits);

}  // namespace twinwarp::plant
