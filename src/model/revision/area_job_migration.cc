#include "model/revision/area_job_migration.h"

#include <algorithm>
#include <vector>

#include "model/revision/exit_mark_migration.h"
#include "plant/definition/flow_graph.h"
#include "plant/flow/area_exits.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// Bounds the objects that each search visits.
constexpr std::size_t kMaxBorderDistance = 1024;

bool is_area_exit(const ObjectDefinition& object, AreaIndex area) {
  return object.area == area &&
         (object.type == ObjectType::kSink ||
          std::ranges::any_of(object.outputs, [&](const Link& link) {
            return link.crosses_areas && is_regular_body_link(object, link);
          }));
}

// Returns the next exits of `area` from `start` on, or else the previous ones.
std::set<ObjectIndex> find_area_exits(const ObjectDefinitions& objects,
                                      ObjectIndex start, AreaIndex area) {
  if (is_area_exit(objects[start], area)) return {start};
  std::set<ObjectIndex> exits;
  for (const auto links :
       {&ObjectDefinition::outputs, &ObjectDefinition::inputs}) {
    std::size_t link_count = 0;
    collect_reachable_objects(
        objects, {start}, links,
        [&](const ObjectDefinition& object, const Link& link) {
          const ObjectDefinition& peer = objects[link.peer];
          if (!is_body_link(object, link) ||
              (peer.is_in_side_branch && !object.is_in_side_branch) ||
              ++link_count > kMaxBorderDistance)
            return false;
          if (!is_area_exit(peer, area)) return true;
          exits.insert(link.peer);
          return false;
        });
    if (!exits.empty()) break;
  }
  return exits;
}

}  // namespace

AreaJobMigration::AreaJobMigration(const PlantDefinition& former_plant,
                                   const ObjectDefinition& former, Step& step)
    : former_plant_(former_plant),
      former_(former),
      plant_(step.get_plant()),
      step_(step),
      area_(plant_.objects[step.get_index()].area) {}

ExitMarks AreaJobMigration::convert_part(const Slot& slot) {
  const ObjectIndex holder = step_.get_index();
  const ExitMarks former_marks = slot.get_exit_marks();
  ExitMarks marks =
      convert_exit_marks(former_plant_, plant_, holder, former_marks);
  if (slot.part.unit_count == 0 || !has_moved()) return marks;
  // A correction has taken this part out of its transfer.
  if (const auto* const record = find_announcement(step_.get_view(), slot);
      record != nullptr && record->identity.id == PartId{})
    return marks;
  if (next_areas_.downstream.empty()) {
    former_areas_ = collect_near_areas(former_plant_);
    next_areas_ = collect_near_areas(plant_);
  }
  for (const AreaIndex area : next_areas_.downstream) {
    if (!has_counted(area, former_marks)) continue;
    if (is_exit_marked(plant_, holder, area)) {
      marks = plant_.area_profiles[area].add_exit_mark(marks);
    } else {
      ++surplus_counts_[area];
    }
  }
  for (const AreaIndex area : former_areas_.downstream) {
    if (area == area_ || !next_areas_.upstream.contains(area) ||
        has_counted(area, former_marks))
      continue;
    if (is_exit_marked(plant_, holder, area)) {
      marks = plant_.area_profiles[area].add_exit_mark(marks);
    } else if (next_areas_.downstream.contains(area)) {
      continue;
    }
    --surplus_counts_[area];
  }
  return marks;
}

void AreaJobMigration::send_corrections() {
  collect_pending_jobs();
  for (auto [area, count] : surplus_counts_) {
    if (count == 0) continue;
    const std::set<ObjectIndex> exits =
        find_area_exits(plant_.objects, step_.get_index(), area);
    std::int64_t exit_count = std::ssize(exits);
    for (const ObjectIndex exit : exits) {
      const std::int64_t share = count / exit_count--;
      count -= share;
      step_.send_message(exit, 0, AreaJobsMessage{.count = share});
    }
  }
}

// Renaming an area moves no border.
bool AreaJobMigration::has_moved() const {
  const ObjectDefinition& next = plant_.objects[step_.get_index()];
  return former_.area != area_ && next.can_hold_parts() &&
         plant_.counts_in_area(next) &&
         (area_ < former_plant_.areas.size() ||
          plant_.area_profiles[former_.area].has_objects);
}

AreaJobMigration::NearAreas AreaJobMigration::collect_near_areas(
    const PlantDefinition& plant) const {
  NearAreas areas;
  for (const bool is_upstream : {false, true}) {
    ObjectIndex index = step_.get_index();
    for (std::size_t length = 0;
         length < kMaxBorderDistance && index != kNoObject; ++length) {
      const ObjectDefinition& object = plant.objects[index];
      (is_upstream ? areas.upstream : areas.downstream).insert(object.area);
      if (index < former_plant_.objects.size() &&
          former_plant_.objects[index].area == plant_.objects[index].area)
        break;
      index = find_main_neighbor(plant.objects, object, is_upstream);
    }
  }
  return areas;
}

bool AreaJobMigration::has_counted(AreaIndex area,
                                   ExitMarks former_marks) const {
  return is_exit_marked(former_plant_, step_.get_index(), area)
             ? former_plant_.area_profiles[area].has_exit_mark(former_marks)
             : area != former_.area && former_areas_.upstream.contains(area);
}

// A link or a sink makes up for its withdrawn jobs in the area that it ends.
void AreaJobMigration::collect_pending_jobs() {
  const StateView state = step_.get_view();
  const auto move_jobs = [&](std::int64_t count, bool was_exit, bool is_exit) {
    if (was_exit) surplus_counts_[former_.area] += count;
    if (is_exit) surplus_counts_[area_] -= count;
  };
  if (const auto* const recall = state.find_record<RecallRecord>())
    move_jobs(static_cast<std::int64_t>(recall->count), true, true);
  if (!state.get_core().has_tracking_flag(kHasWithdrawnJobs)) return;
  for (std::size_t output = 0; output < former_.outputs.size(); ++output) {
    const Link& link = former_.outputs[output];
    const Links& next_outputs = plant_.objects[step_.get_index()].outputs;
    const auto next = std::ranges::find(next_outputs, link.peer, &Link::peer);
    // A rewired link may keep its record.
    if (next == next_outputs.end()) continue;
    move_jobs(
        count_departures(state, output) +
            state.copy_record<WithdrawnJobsRecord>(output).count -
            static_cast<std::int64_t>(state.get_outputs()[output].sent_count),
        link.crosses_areas, next->crosses_areas);
  }
  surplus_counts_[former_.area] += state.copy_record<AreaJobsRecord>().count -
                                   count_withdrawn_area_jobs(former_, state);
  step_.erase_all_records<AreaJobsRecord>();
}

}  // namespace twinwarp::plant
