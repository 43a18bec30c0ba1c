#pragma once

// Traversals of the links of a plant.

#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

using ObjectIndexSet = absl::flat_hash_set<ObjectIndex>;

// Returns `queue` and the objects that it reaches over those of `links` for
// which is_followed(object, link) holds.
ObjectIndexSet collect_reachable_objects(
    const ObjectDefinitions& objects, std::vector<ObjectIndex> queue,
    Links ObjectDefinition::*links,
    absl::FunctionRef<bool(const ObjectDefinition&, const Link&)> is_followed);

std::vector<ObjectIndex> filter_object_indexes(
    const ObjectDefinitions& objects,
    absl::FunctionRef<bool(ObjectIndex)> is_match);

// Returns the inspections that have a rework link.
std::vector<ObjectIndex> list_rework_senders(const ObjectDefinitions& objects);

bool is_body_link(const ObjectDefinition& object, const Link& link);
// Also excludes the rework link.
bool is_regular_body_link(const ObjectDefinition& object, const Link& output);

// Whether `member` is `last`, or shortly before it in the main flow.
bool is_lane_of(const ObjectDefinitions& objects, ObjectIndex last,
                ObjectIndex member);

// Whether `input` is neither the rework link nor a minor share of its sender.
bool is_main_input(const ObjectDefinitions& objects, const Link& input);

// Returns the number of each object's strongly connected component. No
// included link leads to a higher number.
std::vector<ObjectIndex> number_loops(const ObjectDefinitions& objects,
                                      bool includes_rework);

// Returns the objects that bodies reach without rework.
ObjectIndexSet collect_main_flow(const ObjectDefinitions& objects);

struct RepairBranch {
  // The inspection, and what follows its rework link outside the main flow.
  ObjectIndexSet objects;
  // Where the links of those enter the area of the inspection.
  std::vector<ObjectIndex> reentries;
};

RepairBranch collect_repair_branch(const ObjectDefinitions& objects,
                                   ObjectIndex inspection,
                                   const ObjectIndexSet& main_flow);

}  // namespace twinwarp::plant
