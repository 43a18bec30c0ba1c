#pragma once

#include <map>
#include <set>

#include "plant/state/step.h"

namespace twinwarp::plant {

// Keeps each body at one job in each area, if an edit moves a border past it.
// Requires: `step` has the next revision, and the link states of `former`.
class AreaJobMigration {
 public:
  // `former` includes the effects of changes.
  AreaJobMigration(const PlantDefinition& former_plant,
                   const ObjectDefinition& former, Step& step);

  // Called for each part of the object. Returns its new marks.
  ExitMarks convert_part(const Slot& slot);
  // Sends the corrections for these parts, and those that the object's exits
  // have yet to make up for, to the areas' exits in the next revision.
  void send_corrections();

 private:
  // The areas on the main flow from the object, including its own, as far as
  // the edit has changed them.
  struct NearAreas {
    std::set<AreaIndex> upstream;
    std::set<AreaIndex> downstream;
  };

  bool has_moved() const;
  NearAreas collect_near_areas(const PlantDefinition& plant) const;
  bool has_counted(AreaIndex area, ExitMarks former_marks) const;
  void collect_pending_jobs();

  const PlantDefinition& former_plant_;
  const ObjectDefinition& former_;
  const PlantDefinition& plant_;
  Step& step_;
  const AreaIndex area_;
  // Both are empty unless the object has parts and another area.
  NearAreas former_areas_;
  NearAreas next_areas_;
  // As AreaJobsRecord::count.
  std::map<AreaIndex, std::int64_t> surplus_counts_;
};

}  // namespace twinwarp::plant
