// Finds the stations that the calendars of other objects can starve or block.

#include <algorithm>
#include <queue>
#include <set>

#include "plant/definition/flow_graph.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

// Bounds the time and the memory, which grow with calendars times objects.
constexpr std::size_t kMaxCoupledCalendarCount = 32;

// Appends the stations that all parts reach over `links` through an object with
// `calendar`. `opposite_links` are those of the other direction.
void append_couplings(PlantDefinition& plant, std::uint16_t calendar,
                      Links ObjectDefinition::*links,
                      Links ObjectDefinition::*opposite_links) {
  const ObjectDefinitions& objects = plant.objects;
  const auto has_calendar = [&](ObjectIndex index) {
    return objects[index].parameters.calendar == calendar;
  };
  const auto is_open_end = [&](ObjectIndex index) {
    return (objects[index].*opposite_links).empty() && !has_calendar(index);
  };
  ObjectIndexSet visited = collect_reachable_objects(
      objects, filter_object_indexes(objects, is_open_end), links,
      [&](const ObjectDefinition& object, const Link& link) {
        return !has_calendar(link.peer) &&
               (links == &ObjectDefinition::inputs ||
                is_body_link(object, link));
      });
  // Each object with the number of slots since the calendar, fewest first.
  using Entry = std::pair<std::int64_t, ObjectIndex>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  for (const ObjectIndex index : filter_object_indexes(objects, has_calendar))
    queue.emplace(0, index);
  while (!queue.empty()) {
    const auto [slot_count, index] = queue.top();
    queue.pop();
    if (!visited.insert(index).second) continue;
    const ObjectDefinition& object = objects[index];
    const double buffered_time =
        static_cast<double>(slot_count) *
        static_cast<double>(object.parameters.process_time.mean);
    if (is_station(object.type) && !has_calendar(index) &&
        buffered_time < kWeek) {
      plant.calendar_couplings.push_back(
          {index, calendar, static_cast<Duration>(buffered_time)});
    }
    for (const Link& link : object.*links)
      queue.emplace(slot_count + objects[link.peer].parameters.capacity,
                    link.peer);
  }
}

}  // namespace

void find_calendar_couplings(PlantDefinition& plant) {
  std::set<std::uint16_t> calendars;
  for (const ObjectDefinition& object : plant.objects) {
    if (object.can_hold_parts() &&
        calendars.size() < kMaxCoupledCalendarCount &&
        (is_station(object.type) || object.parameters.calendar != kNoIndex))
      calendars.insert(object.parameters.calendar);
  }
  if (calendars.size() < 2) return;
  calendars.erase(kNoIndex);
  for (const std::uint16_t calendar : calendars) {
    append_couplings(plant, calendar, &ObjectDefinition::outputs,
                     &ObjectDefinition::inputs);
    append_couplings(plant, calendar, &ObjectDefinition::inputs,
                     &ObjectDefinition::outputs);
  }
  std::ranges::stable_sort(plant.calendar_couplings, {},
                           &CalendarCoupling::station);
}

}  // namespace twinwarp::plant
