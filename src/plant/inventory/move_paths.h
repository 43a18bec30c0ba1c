#pragma once

// The model has taken a body to its holder, and the plant to the object that
// lists it. A census that moves the body revokes the hand-offs on the first
// way, and adds those on the second. See journal/inventory-accounting.md.

#include <span>

#include "plant/inventory/inventory_records.h"

namespace twinwarp::plant {

// Sends kCrossing, kReaderCrossing and kRecall for the bodies that move here
// from their previous objects, and gives them their new ExitMarks.
void report_move_paths(Step& step, std::span<Slot* const> moved_slots);

}  // namespace twinwarp::plant
