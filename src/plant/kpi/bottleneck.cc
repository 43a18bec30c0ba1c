#include "plant/kpi/bottleneck.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/cooperative_yield.h"

namespace twinwarp::plant {
namespace {

// Disjoint sets in which each element has a potential relative to the others.
class PotentialForest {
 public:
  struct Position {
    std::size_t root = 0;
    double potential = 0;
  };

  explicit PotentialForest(std::size_t size) : nodes_(size) {}

  Position find_position(std::size_t element) const {
    Position position = {element};
    for (; nodes_[position.root].size == 0;
         position.root = nodes_[position.root].parent) {
      position.potential += nodes_[position.root].difference;
    }
    return position;
  }

  // Makes the potential of `to` exceed that of `from` by `difference`, unless
  // they are in one set already.
  void join_elements(std::size_t from, std::size_t to, double difference) {
    Position parent = find_position(from);
    Position child = find_position(to);
    if (parent.root == child.root) return;
    if (nodes_[parent.root].size < nodes_[child.root].size) {
      std::swap(parent, child);
      difference = -difference;
    }
    nodes_[parent.root].size += nodes_[child.root].size;
    nodes_[child.root] = {0, parent.root,
                          parent.potential + difference - child.potential};
  }

 private:
  struct Node {
    // 0 unless it is a root.
    std::size_t size = 1;
    std::size_t parent = 0;
    double difference = 0;
  };

  std::vector<Node> nodes_;
};

std::size_t get_entry_index(ObjectIndex object) {
  return 2 * std::size_t{object};
}
std::size_t get_exit_index(ObjectIndex object) {
  return get_entry_index(object) + 1;
}

// Shares below a few percent are noise, whose ratio says nothing.
double get_log_wait(float share) { return std::log(share + 0.03); }

// The chain of jobs that determines the output passes downstream where a
// station is blocked, and upstream where one is starved. So its time at a
// station, over that at the previous one, is about the previous one's blocked
// share over its own starved share. Returns the logarithm of that time at the
// entry and the exit of each object, plus that of the wait there.
PotentialForest compute_potentials(const PlantDefinition& plant,
                                   std::span<const StationLoad> loads) {
  PotentialForest forest(get_entry_index(plant.objects.size()));
  for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
    count_work_steps();
    const ObjectDefinition& object = plant.objects[index];
    if (!is_station(object.type))
      forest.join_elements(get_entry_index(index), get_exit_index(index), 0);
    for (const Link& link : object.outputs)
      forest.join_elements(get_exit_index(index), get_entry_index(link.peer),
                           0);
  }
  // Among parallel paths, the one with the most jobs counts.
  std::vector<StationLoad> stations(loads.begin(), loads.end());
  std::ranges::sort(stations, {}, [](const StationLoad& load) {
    return std::pair(-load.job_count, load.object);
  });
  for (const StationLoad& load : stations) {
    count_work_steps();
    if (load.working_share <= 0) continue;
    forest.join_elements(
        get_entry_index(load.object), get_exit_index(load.object),
        get_log_wait(load.blocked_share) - get_log_wait(load.starved_share));
  }
  return forest;
}

// Sorts `candidates`, which are among `loads`, by their estimated gain. Returns
// the logarithm of the first one's gain over the highest other in `loads`, or
// a lower value that results if downtime counts as work.
double sort_by_gain(const PlantDefinition& plant,
                    std::span<const StationLoad> loads,
                    std::vector<StationLoad>& candidates) {
  // A station that works 10% more gains about e times as much.
  constexpr double kWorkExponent = 10;
  if (candidates.size() < 2) return 0;
  const PotentialForest forest = compute_potentials(plant, loads);
  const auto get_position = [&](const StationLoad& load) {
    const auto entry = forest.find_position(get_entry_index(load.object));
    const auto exit = forest.find_position(get_exit_index(load.object));
    return PotentialForest::Position{
        entry.root, (entry.potential - get_log_wait(load.starved_share) +
                     exit.potential - get_log_wait(load.blocked_share)) /
                        2};
  };
  // Lines without a link between them have no common scale.
  std::map<std::size_t, double> max_potentials;
  for (const StationLoad& load : candidates) {
    const auto [root, potential] = get_position(load);
    double& max = max_potentials.try_emplace(root, potential).first->second;
    max = std::max(max, potential);
  }
  const auto estimate_gain = [&](const StationLoad& load,
                                 bool counts_downtime = false) -> double {
    count_work_steps();
    const auto [root, potential] = get_position(load);
    const auto max = max_potentials.find(root);
    if (max == max_potentials.end() || load.working_share <= 0)
      return -INFINITY;
    const float busy_share = std::max(
        1 - load.starved_share - load.blocked_share, load.working_share);
    return potential - max->second +
           kWorkExponent *
               std::log(counts_downtime ? busy_share : load.working_share);
  };
  std::vector<std::pair<double, StationLoad>> gains;
  gains.reserve(candidates.size());
  for (const StationLoad& load : candidates)
    gains.emplace_back(estimate_gain(load), load);
  std::ranges::stable_sort(gains, std::greater(),
                           [](const auto& entry) { return entry.first; });
  for (std::size_t index = 0; index < gains.size(); ++index)
    candidates[index] = gains[index].second;
  double margin = INFINITY;
  for (const bool counts_downtime : {false, true}) {
    const double first_gain =
        estimate_gain(candidates.front(), counts_downtime);
    if (std::isinf(first_gain)) return 0;
    for (const StationLoad& load : loads) {
      if (load.object != candidates.front().object)
        margin =
            std::min(margin, first_gain - estimate_gain(load, counts_downtime));
    }
  }
  return margin;
}

// `gain_margin` is a result of sort_by_gain. journal/bottleneck.md has the
// measurements behind the constants.
bool is_first_decided(const std::vector<StationLoad>& candidates,
                      double gain_margin) {
  // Beyond it, the load is that of a few jobs or of one long stop.
  constexpr float kMaxTolerance = 0.3F;
  if (candidates.empty()) return false;
  const StationLoad& first = candidates.front();
  // With a longer wait, a source, an oven, a split or a pool may set the
  // output.
  if (first.tolerance >= kMaxTolerance ||
      std::max(first.starved_share, first.blocked_share) >=
          first.tolerance - kMinLoadTolerance)
    return false;
  return candidates.size() == 1 ||
         gain_margin > 1 + 100 / std::sqrt(std::max(first.job_count, 1.0F));
}

// Returns them by falling load, and then by index.
std::vector<StationLoad> select_candidates(std::span<const StationLoad> loads) {
  double min_load = 1;
  for (const StationLoad& load : loads) {
    min_load = std::max(min_load, static_cast<double>(load.milliseconds) *
                                      (1.0 - load.tolerance));
  }
  std::vector<StationLoad> candidates;
  for (const StationLoad& load : loads) {
    if (static_cast<double>(load.milliseconds) >= min_load)
      candidates.push_back(load);
  }
  std::ranges::sort(candidates, {}, [](const StationLoad& load) {
    return std::pair(-load.milliseconds, load.object);
  });
  return candidates;
}

std::vector<ObjectIndex> list_objects(const std::vector<StationLoad>& loads,
                                      std::size_t max_count) {
  std::vector<ObjectIndex> objects(std::min(loads.size(), max_count));
  for (std::size_t index = 0; index < objects.size(); ++index)
    objects[index] = loads[index].object;
  return objects;
}

}  // namespace

std::vector<BottleneckCandidates> list_bottleneck_candidates(
    const PlantDefinition& plant, std::span<const StationLoad> plant_loads,
    std::span<const StationLoad> area_loads) {
  std::vector<StationLoad> candidates = select_candidates(plant_loads);
  const double gain_margin = sort_by_gain(plant, plant_loads, candidates);
  const bool is_decided = is_first_decided(candidates, gain_margin);
  std::vector<BottleneckCandidates> scopes = {
      {list_objects(candidates, kMaxPlantCandidateCount), is_decided}};
  const StationLoad bottleneck =
      candidates.empty() ? StationLoad() : candidates.front();
  std::vector<std::vector<StationLoad>> areas(plant.areas.size());
  for (const StationLoad& load : area_loads)
    areas.at(load.area).push_back(load);
  for (const std::vector<StationLoad>& loads : areas) {
    candidates = select_candidates(loads);
    // The plant's bottleneck is also its area's, unless an edit has moved it.
    const auto others = std::stable_partition(
        candidates.begin(), candidates.end(), [&](const StationLoad& load) {
          return load.object == bottleneck.object &&
                 load.milliseconds == bottleneck.milliseconds;
        });
    scopes.push_back({list_objects(candidates, kMaxAreaCandidateCount),
                      (is_decided && others != candidates.begin()) ||
                          is_first_decided(candidates, /*gain_margin=*/0)});
  }
  return scopes;
}

}  // namespace twinwarp::plant
