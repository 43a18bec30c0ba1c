#include "model/revision/exit_mark_migration.h"

#include "plant/state/held_parts.h"

namespace twinwarp::plant {

void replace_exit_marks(Step& step, ExitMarkMapper map_marks) {
  for (std::uint32_t position = 0; position < step.get_core().part_count;
       ++position) {
    Slot& slot = step.modify_slot(position);
    slot.set_exit_marks(map_marks(step.get_index(), slot));
  }
}

void replace_exit_marks(std::vector<Event>& events, ExitMarkMapper map_marks) {
  for (Event& event : events) {
    std::optional<Slot> slot = find_part_in_transit(event);
    if (!slot) continue;
    slot->set_exit_marks(map_marks(event.receiver, *slot));
    auto message = event.payload.decode<Message>();
    message.number = slot->packed_history;
    message.high_exit_marks = slot->high_exit_marks;
    event.payload = Payload::encode(message);
  }
}

bool is_exit_marked(const PlantDefinition& plant, ObjectIndex holder,
                    AreaIndex area) {
  const std::vector<AreaProfile>& profiles = plant.area_profiles;
  return area < profiles.size() && profiles[area].exit_mask != 0 &&
         profiles[area].loop == profiles[plant.objects[holder].area].loop;
}

ExitMarks convert_exit_marks(const PlantDefinition& former,
                             const PlantDefinition& next, ObjectIndex holder,
                             ExitMarks marks) {
  const auto is_known = [&](AreaIndex area) {
    return is_exit_marked(former, holder, area);
  };
  const std::vector<AreaProfile>& profiles = next.area_profiles;
  const AreaProfile& own = profiles[next.objects[holder].area];
  ExitMarks result = 0;
  for (auto area = own.dominator; area; area = profiles[*area].dominator) {
    if (!is_known(*area)) result = profiles[*area].add_exit_mark(result);
  }
  for (AreaIndex area = 0; marks != 0 && area < former.areas.size(); ++area) {
    if (is_known(area) && former.area_profiles[area].has_exit_mark(marks) &&
        profiles[area].loop == own.loop)
      result = profiles[area].add_exit_mark(result);
  }
  return result;
}

}  // namespace twinwarp::plant
