#include "plant/definition/lead_time.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <utility>
#include <vector>

namespace twinwarp::plant {

Duration estimate_lead_time(const PlantDefinition& plant,
                            const ProcessTimes& longer_times,
                            double queue_occupancy) {
  // Prevents overflow.
  constexpr double kMaxLeadTime = 52 * kWeek;
  const auto cycle_time = static_cast<double>(get_median_cycle_time(plant));
  using Path = std::pair<double, ObjectIndex>;
  std::priority_queue<Path, std::vector<Path>, std::greater<>> paths;
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    if (plant.objects[index].type == ObjectType::kSink) paths.emplace(0, index);
  }
  std::vector<bool> is_reached(plant.objects.size());
  double lead_time = 0;
  while (!paths.empty()) {
    const auto [remaining_time, index] = paths.top();
    paths.pop();
    if (is_reached[index]) continue;
    is_reached[index] = true;
    const ObjectDefinition& object = plant.objects[index];
    // Sinks and transfers may have no limit.
    const bool has_queue = object.type == ObjectType::kBuffer ||
                           object.type == ObjectType::kConveyor;
    Duration process_time = object.parameters.process_time.mean;
    if (const auto entry = longer_times.find(index);
        entry != longer_times.end()) {
      // The link to a transfer has its travel time.
      const Duration link_time =
          object.type == ObjectType::kTransfer ? object.inputs[0].delay : 0;
      process_time = std::max(process_time, entry->second - link_time);
    }
    const double duration =
        remaining_time +
        std::max(static_cast<double>(process_time),
                 has_queue
                     ? cycle_time * object.parameters.capacity * queue_occupancy
                     : 0);
    lead_time = std::max(lead_time, duration);
    for (const Link& input : object.inputs)
      paths.emplace(duration + static_cast<double>(input.delay), input.peer);
  }
  return static_cast<Duration>(std::min(lead_time, kMaxLeadTime));
}

Duration get_median_cycle_time(const PlantDefinition& plant) {
  std::vector<Duration> cycle_times = {0};
  for (const ObjectDefinition& object : plant.objects) {
    if (is_station(object.type) && !object.is_device()) {
      cycle_times.push_back(object.parameters.process_time.mean);
    }
  }
  const auto median = cycle_times.begin() + std::ssize(cycle_times) / 2;
  std::ranges::nth_element(cycle_times, median);
  return *median;
}

}  // namespace twinwarp::plant
