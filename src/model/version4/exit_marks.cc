#include "model/version4/exit_marks.h"

#include <algorithm>
#include <map>
#include <optional>

#include "model/resumption_event.h"
#include "model/revision/exit_mark_migration.h"
#include "model/version4/repair_loops.h"
#include "plant/definition/flow_graph.h"

namespace twinwarp::version4 {
namespace {

// Returns the nearest object from `holder` on for which `is_match` holds,
// without following rework links.
std::optional<ObjectIndex> find_next_object(
    const plant::ObjectDefinitions& objects, ObjectIndex holder,
    absl::FunctionRef<bool(ObjectIndex)> is_match) {
  if (is_match(holder)) return holder;
  std::optional<ObjectIndex> match;
  collect_reachable_objects(
      objects, {holder}, &plant::ObjectDefinition::outputs,
      [&](const plant::ObjectDefinition& object, const plant::Link& link) {
        if (match || !is_regular_body_link(object, link)) return false;
        if (is_match(link.peer)) match = link.peer;
        return true;
      });
  return match;
}

// Derives the marks of a part from its position and its loop depth.
class ExitMarkEstimator {
 public:
  explicit ExitMarkEstimator(const plant::PlantDefinition& definition)
      : plant_(definition) {}

  plant::ExitMarks estimate_marks(ObjectIndex holder, const plant::Slot& slot) {
    if (!plant_.has_exit_marks) return 0;
    const plant::AreaProfile* area =
        &get_area(find_first_uncounted(holder, slot));
    if (area->loop != get_area(holder).loop) area = &get_area(holder);
    plant::ExitMarks marks = 0;
    for (auto index = area->dominator; index;
         index = plant_.area_profiles[*index].dominator)
      marks = plant_.area_profiles[*index].add_exit_mark(marks);
    // Version 4 would have counted the part at its next exit from the area that
    // it has left for a repair. An exit from a later area now implies that one.
    const ObjectIndex origin = find_trip_origin(holder, slot);
    area = &get_area(origin);
    if (area == &get_area(holder) || area->exit_mask == 0 ||
        area->has_exit_mark(marks)) {
      return marks;
    }
    ++uncounted_exits_[holder][origin];
    return area->add_exit_mark(marks);
  }

  // The marks that stand for no job yet, by holder and by the object that the
  // part has left.
  const auto& get_uncounted_exits() const { return uncounted_exits_; }

 private:
  const plant::AreaProfile& get_area(ObjectIndex object) const {
    return plant_.area_profiles[plant_.objects[object].area];
  }

  // Returns an object of the first area in which the part has yet to count.
  ObjectIndex find_first_uncounted(ObjectIndex holder,
                                   const plant::Slot& slot) {
    if (const std::uint8_t depth = slot.high_exit_marks) {
      if (depths_.empty()) depths_ = compute_loop_depths(plant_);
      return find_next_object(
                 plant_.objects, holder,
                 [&](ObjectIndex index) { return depths_[index] == depth; })
          .value_or(holder);
    }
    return find_trip_origin(holder, slot);
  }

  // Returns `holder` unless the part is on a repair trip.
  ObjectIndex find_trip_origin(ObjectIndex holder, const plant::Slot& slot) {
    if (!slot.part.is_reworked) return holder;
    if (trip_origins_.empty()) find_trip_origins();
    return trip_origins_[holder] == plant::kNoObject ? holder
                                                     : trip_origins_[holder];
  }

  void find_trip_origins() {
    const plant::ObjectDefinitions& objects = plant_.objects;
    const plant::ObjectIndexSet main_flow = collect_main_flow(objects);
    trip_origins_.assign(objects.size(), plant::kNoObject);
    for (const auto& trip : find_repair_trips(plant_)) {
      for (const ObjectIndex index : collect_reachable_objects(
               objects, {objects[trip.first].outputs[trip.second].peer},
               &plant::ObjectDefinition::outputs,
               [&](const plant::ObjectDefinition&, const plant::Link& link) {
                 return !main_flow.contains(link.peer);
               })) {
        trip_origins_[index] = std::min(trip_origins_[index], trip.first);
      }
    }
  }

  const plant::PlantDefinition& plant_;
  // These two are by object, and computed on first use.
  std::vector<std::uint8_t> depths_;
  // The object from which a repair trip leads here.
  std::vector<ObjectIndex> trip_origins_;
  std::map<ObjectIndex, std::map<ObjectIndex, std::uint32_t>> uncounted_exits_;
};

}  // namespace

void migrate_exit_marks(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  ExitMarkEstimator estimator(*definition);
  const auto estimate_marks = [&](ObjectIndex holder, const plant::Slot& slot) {
    return estimator.estimate_marks(holder, slot);
  };
  plant::replace_exit_marks(snapshot.pending_events, estimate_marks);
  edit_states(definition, snapshot, [&](plant::Step& step) {
    plant::replace_exit_marks(step, estimate_marks);
    const auto exits = estimator.get_uncounted_exits().find(step.get_index());
    if (exits == estimator.get_uncounted_exits().end()) return;
    for (const auto& [origin, count] : exits->second) {
      step.append_record(
          plant::DeferredEventRecord{
              .time = snapshot.time,
              .payload = Payload::encode(
                  plant::ResumptionMessage{.uncounted_exit_count = count})},
          origin);
    }
    add_resumption_event(snapshot, step.get_index(), 5, {});
  });
}

}  // namespace twinwarp::version4
