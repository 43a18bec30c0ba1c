#pragma once

// What holds in every cut of a plant. For tests.

#include <gtest/gtest.h>

#include <set>

#include "plant/state/current_object.h"
#include "plant/state/held_parts.h"

namespace twinwarp::plant {

inline void check_parts(const PlantDefinition& plant,
                        const Snapshot& snapshot) {
  const PartTotals totals = count_parts(plant, snapshot);
  ASSERT_EQ(totals.failed_object_count, 0);
  ASSERT_EQ(totals.entered, totals.present + totals.shipped + totals.scrapped +
                                totals.withdrawn);
  std::set<std::string> ids;
  for (const PartLocation& part : list_parts(plant, snapshot)) {
    ASSERT_TRUE(ids.insert(part.id).second) << part.id << " exists twice";
    ASSERT_LE(part.arrival_time, snapshot.time);
  }
}

// Skips the objects whose capacity a change may have reduced. A buffer without
// slots keeps a part whose receiver stops in the instant of the hand-off.
inline void check_capacities(const PlantDefinition& plant,
                             const Snapshot& snapshot) {
  std::vector<std::uint32_t> counts(plant.objects.size());
  visit_parts(snapshot, [&](ObjectIndex object, const Slot&, Holding holding) {
    if (holding != Holding::kComponent) ++counts[object];
  });
  for (const ObjectState& state : snapshot.objects) {
    const Core& core = StateView(state.bytes).get_core();
    if (core.has_condition(kHasOverrides | kIsRevised)) continue;
    const ObjectDefinition& object = plant.objects[state.object];
    ASSERT_LE(counts[state.object], std::max(object.parameters.capacity, 1U))
        << object.name;
  }
}

// Every carrier and vehicle that a pool has lent is on a part or in a message.
inline void check_loans(const PlantDefinition& plant,
                        const Snapshot& snapshot) {
  std::int64_t count = 0;
  visit_parts(snapshot, [&](ObjectIndex, const Slot& slot, Holding holding) {
    if (holding == Holding::kInTransit) return;
    count += (slot.part.carrier_pool != kNoIndex) + (slot.vehicle != kNoIndex);
  });
  for (const Event& event : snapshot.pending_events) {
    const MessageKind kind = event.payload.decode<Message>().kind;
    // A part that was withdrawn in transit keeps its carrier until it arrives.
    if (const std::optional<Slot> slot = find_part_in_transit(event))
      count += slot->part.carrier_pool != kNoIndex;
    count += kind == MessageKind::kLend || kind == MessageKind::kReturn;
  }
  for (const ObjectState& state : snapshot.objects) {
    const ObjectType type = plant.objects[state.object].type;
    if (!is_pool(type) || type == ObjectType::kCrew) continue;
    count -= StateView(state.bytes).copy_record<LoanRecord>().count;
  }
  ASSERT_EQ(count, 0);
}

// A credit that a rewired link lost or duplicated would stall or overfill it.
inline void check_credits(const PlantDefinition& plant,
                          const Snapshot& snapshot) {
  for (const ObjectState& state : snapshot.objects) {
    const StateView view(state.bytes);
    const CurrentObject object(plant, state.object, view);
    const Links& outputs = object.get_definition().outputs;
    for (std::size_t output = 0; output < outputs.size(); ++output) {
      const Link& link = outputs[output];
      if (link.delay > 0) continue;
      ASSERT_EQ(view.get_outputs()[output].credit_count,
                StateView(snapshot.objects[link.peer].bytes)
                    .get_inputs()[link.peer_link]
                    .granted_count);
    }
  }
}

}  // namespace twinwarp::plant
