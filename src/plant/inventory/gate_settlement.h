#pragma once

// A gate pays a debt by holding back or pulling parts, which would correct
// again what a census has corrected. So the census settles the gates behind the
// objects that it sets. See journal/inventory-accounting.md.

#include "plant/inventory/inventory_records.h"

namespace twinwarp::plant {

// Called before a census places bodies here. `gain` is the unknown bodies that
// it adopts, minus the unlisted parts that it withdraws.
void report_placement(Step& step, bool is_inventory, std::int64_t gain,
                      bool has_unknown_bodies);
// The census takes the finished part away, whose job has not counted.
void revoke_completion(Step& step);

// These handle the InventoryStep kSectionPlacement, kCrossing and
// kReaderCrossing.
void add_section_placement(Step& step, const SectionPlacementMessage& message);
void apply_crossing(Step& step, const CrossingMessage& message);
void apply_reader_crossing(Step& step, const PartId& id, bool has_passed);

// Called once the census has placed the bodies.
void settle_gates(Step& step);
// Called after each reading. A counter that was released, or is sampled rarely,
// did not know its debt at the census.
void resume_counter_settlement(Step& step, SensorIndex sensor);
// Handles InventoryStep::kFlowCorrection.
void handle_flow_correction(Step& step, FlowCorrectionMessage message);

}  // namespace twinwarp::plant
