#include "api/events/feed_event.h"

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "api/events/lp_observer.h"

namespace twinwarp {
namespace {

using plant::kNoObject;
using plant::PartId;
using Type = FeedEvent::Type;

bool is_discrepancy(const FactChange& change, plant::Discrepancy discrepancy) {
  return change.kind == FactChange::Kind::kDiscrepancy &&
         change.number == static_cast<std::uint32_t>(discrepancy);
}

// Decomposes the hand-offs of one instant into the paths of parts. The states
// show only where each part was before and after the instant, and how many
// parts took each link. See journal/event-feed.md.
class PathResolver {
 public:
  PathResolver(std::vector<FeedEvent>& events, bool is_before_version_6)
      : events_(events), is_before_version_6_(is_before_version_6) {}

  void add_manual_correction(ObjectIndex object) {
    nodes_[object].is_manually_corrected = !is_before_version_6_;
  }

  void add_change(const FactChange& change) {
    Node& node = nodes_[change.object];
    node.balance -= change.count;
    if (change.kind == FactChange::Kind::kHandOff) {
      node.links.push_back({change.number, change.count});
      nodes_[change.number].balance += change.count;
    } else if (change.count < 0) {
      removals_.push_back({change.object, change.part});
    } else {
      node.added_parts.push_back(change.part);
      destinations_[{change.part.high, change.part.low}] = change.object;
    }
  }

  void resolve_paths() {
    std::erase_if(removals_, [&](auto& part) { return resolve_move(part); });
    for (const Removal& removal : removals_)
      ++nodes_[removal.object].removal_count;
    if (!is_before_version_6_) {
      std::erase_if(removals_, [&](auto& part) {
        return !is_overtaking(part) && resolve_exit(part);
      });
    }
    std::erase_if(removals_, [&](auto& part) { return resolve_exit(part); });
    for (auto& [object, node] : nodes_) resolve_entries_at_origins(object);
    for (auto& [object, node] : nodes_) resolve_other_entries(object);
    for (const Removal& removal : removals_) resolve_replacement(removal);
    for (auto& [object, node] : nodes_) {
      for (const PartId& part : node.added_parts)
        add_event(Type::kEntered, object, part);
      // A part that has returned to its object leaves only a cycle of links.
      for (Link& link : node.links) {
        for (; link.count > 0; --link.count)
          add_hand_off(object, link.peer, {});
      }
    }
  }

 private:
  struct Link {
    ObjectIndex peer = 0;
    // Of the hand-offs that no path has used.
    std::int64_t count = 0;
  };
  struct Node {
    std::vector<Link> links;
    // Those that no path has delivered.
    std::vector<PartId> added_parts;
    // The parts that have left the plant here, minus those that have entered.
    std::int64_t balance = 0;
    // Of the parts that have left it, and whose exit is still to be resolved.
    std::int64_t removal_count = 0;
    // An inventory or a move exchanges its parts, and renames none.
    bool is_manually_corrected = false;
  };
  struct Removal {
    ObjectIndex object = 0;
    PartId part;
  };
  // The objects from the start to the end, or empty for none.
  using Path = std::vector<ObjectIndex>;

  // Returns a shortest path of unused hand-offs.
  Path find_path(ObjectIndex start,
                 absl::FunctionRef<bool(ObjectIndex)> is_end) {
    absl::flat_hash_map<ObjectIndex, ObjectIndex> parents = {
        {start, kNoObject}};
    std::vector<ObjectIndex> queue = {start};
    for (std::size_t index = 0; index < queue.size(); ++index) {
      const ObjectIndex object = queue[index];
      if (is_end(object)) {
        Path path;
        for (auto step = object; step != kNoObject; step = parents[step])
          path.push_back(step);
        std::ranges::reverse(path);
        return path;
      }
      for (const Link& link : nodes_.at(object).links) {
        if (link.count > 0 && parents.try_emplace(link.peer, object).second)
          queue.push_back(link.peer);
      }
    }
    return {};
  }
  Path find_path_to(ObjectIndex start, ObjectIndex end) {
    return find_path(start, [end](auto object) { return object == end; });
  }
  Path find_path_to_exit(ObjectIndex start) {
    return find_path(start, [&](auto end) { return nodes_[end].balance > 0; });
  }
  Path find_path_to_addition(ObjectIndex start) {
    return find_path(
        start, [&](auto end) { return !nodes_[end].added_parts.empty(); });
  }

  FeedEvent& add_event(Type type, ObjectIndex object, PartId part,
                       std::uint32_t number = kNoObject) {
    events_.push_back(
        {.type = type, .object = object, .number = number, .part = part});
    return events_.back();
  }
  void add_hand_off(ObjectIndex sender, ObjectIndex receiver, PartId part) {
    add_event(Type::kDeparted, sender, part, receiver);
    add_event(Type::kEntered, receiver, part, sender);
  }
  void follow_path(const Path& path, PartId part) {
    for (std::size_t index = 1; index < path.size(); ++index) {
      --std::ranges::find(nodes_[path[index - 1]].links, path[index],
                          &Link::peer)
            ->count;
      add_hand_off(path[index - 1], path[index], part);
    }
  }
  void follow_path_from_entry(const Path& path, PartId part) {
    ++nodes_[path.front()].balance;
    add_event(Type::kEntered, path.front(), part);
    follow_path(path, part);
    std::erase(nodes_[path.back()].added_parts, part);
  }
  void add_exit(ObjectIndex object, PartId part) {
    --nodes_[object].balance;
    add_event(Type::kDeparted, object, part);
  }

  bool resolve_move(const Removal& removal) {
    const auto end = destinations_.find({removal.part.high, removal.part.low});
    if (end == destinations_.end()) return false;
    const Path path = find_path_to(removal.object, end->second);
    if (path.empty()) return false;
    follow_path(path, removal.part);
    std::erase(nodes_[path.back()].added_parts, removal.part);
    return true;
  }

  // Whether the parts further along its path may need all exits at its end.
  // Call it once for each removal.
  bool is_overtaking(const Removal& removal) {
    --nodes_[removal.object].removal_count;
    const Path path = find_path_to_exit(removal.object);
    if (path.empty()) return false;
    std::int64_t exit_count = nodes_[path.back()].balance;
    for (std::size_t index = 1; index < path.size(); ++index)
      exit_count -= nodes_[path[index]].removal_count;
    return exit_count <= 0;
  }

  bool resolve_exit(const Removal& removal) {
    const Path path = find_path_to_exit(removal.object);
    if (path.empty()) return false;
    follow_path(path, removal.part);
    add_exit(path.back(), removal.part);
    return true;
  }

  // A generated ID names the object at which its part has entered.
  void resolve_entries_at_origins(ObjectIndex object) {
    for (const PartId& part : std::vector(nodes_[object].added_parts)) {
      if (!part.is_generated()) continue;
      const auto origin = nodes_.find(part.get_origin());
      if (origin == nodes_.end() || origin->second.balance >= 0) continue;
      const Path path = find_path_to(origin->first, object);
      if (!path.empty()) follow_path_from_entry(path, part);
    }
  }

  void resolve_other_entries(ObjectIndex object) {
    while (nodes_[object].balance < 0) {
      if (const Path path = find_path_to_addition(object); !path.empty()) {
        follow_path_from_entry(path, nodes_[path.back()].added_parts.front());
        continue;
      }
      // No state has the ID of a part that enters and leaves in one instant.
      const Path path = find_path_to_exit(object);
      if (path.empty()) return;
      follow_path_from_entry(path, {});
      add_exit(path.back(), {});
    }
  }

  void resolve_replacement(const Removal& removal) {
    const Path path = find_path_to_addition(removal.object);
    if (path.empty() || nodes_[removal.object].is_manually_corrected)
      return add_exit(removal.object, removal.part);
    follow_path(path, removal.part);
    std::vector<PartId>& parts = nodes_[path.back()].added_parts;
    add_event(Type::kCorrection, path.back(), parts.front(),
              FeedEvent::kReplacedId)
        .replaced_part = removal.part;
    parts.erase(parts.begin());
  }

  std::vector<FeedEvent>& events_;
  const bool is_before_version_6_;
  std::map<ObjectIndex, Node> nodes_;
  std::vector<Removal> removals_;
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, ObjectIndex>
      destinations_;
};

// A sink's reader names or adopts a part in the instant in which it leaves, so
// no state holds that ID. Completes the instant's events, from `first_index`
// on.
void name_shipped_parts(std::span<const FactChange> changes,
                        std::size_t first_index,
                        std::vector<FeedEvent>& events) {
  // Of the shipments that no exit has matched, by object.
  absl::flat_hash_map<ObjectIndex, std::vector<PartId>> shipped_ids;
  for (const FactChange& change : changes) {
    if (change.kind == FactChange::Kind::kShipment)
      shipped_ids[change.object].push_back(change.part);
  }
  if (shipped_ids.empty()) return;
  std::vector<std::size_t> unmatched_indexes;
  for (std::size_t index = first_index; index < events.size(); ++index) {
    const FeedEvent& event = events[index];
    if (event.type == Type::kDeparted && event.number == kNoObject &&
        event.part != PartId{} &&
        std::erase(shipped_ids[event.object], event.part) == 0) {
      unmatched_indexes.push_back(index);
    }
  }
  for (; !unmatched_indexes.empty(); unmatched_indexes.pop_back()) {
    const auto exit =
        events.begin() + static_cast<std::ptrdiff_t>(unmatched_indexes.back());
    std::vector<PartId>& ids = shipped_ids[exit->object];
    if (ids.empty()) continue;
    const FeedEvent rename = {
        .type = Type::kCorrection,
        .object = exit->object,
        .number = FeedEvent::kReplacedId,
        .part = ids.back(),
        .replaced_part = std::exchange(exit->part, ids.back())};
    events.insert(exit, rename);
    ids.pop_back();
  }
  for (const FactChange& change : changes) {
    if (!is_discrepancy(change, plant::Discrepancy::kAdopted) ||
        std::erase(shipped_ids[change.object], change.part) == 0)
      continue;
    for (const Type type : {Type::kEntered, Type::kDeparted})
      events.push_back(
          {.type = type, .object = change.object, .part = change.part});
  }
}

// `changes` are combined, and of one instant.
void resolve_instant(std::span<const FactChange> changes,
                     bool is_before_version_6, std::vector<FeedEvent>& events) {
  using enum FactChange::Kind;
  const std::size_t first_index = events.size();
  PathResolver paths(events, is_before_version_6);
  auto change = changes.begin();
  for (; change != changes.end() && change->kind <= kHandOff; ++change)
    paths.add_change(*change);
  for (const FactChange& other : changes) {
    if (is_discrepancy(other, plant::Discrepancy::kManualCorrection))
      paths.add_manual_correction(other.object);
  }
  paths.resolve_paths();
  if (!is_before_version_6) name_shipped_parts(changes, first_index, events);
  for (; change != changes.end() && change->kind < kShipment; ++change) {
    if (change->kind == kStatus && change->count < 0) continue;
    events.push_back({.type = change->kind == kStatus  ? Type::kStatus
                              : change->kind == kAlarm ? Type::kAlarm
                                                       : Type::kCorrection,
                      .object = change->object,
                      .number = change->number,
                      .count = change->count,
                      .part = change->part});
  }
  for (std::size_t index = first_index; index < events.size(); ++index) {
    events[index].time = changes.front().time;
    events[index].index = index - first_index;
  }
}

}  // namespace

std::vector<FeedEvent> resolve_events(std::vector<FactChange> changes,
                                      Time version_6_time) {
  combine_fact_changes(changes);
  std::vector<FeedEvent> events;
  for (auto first = changes.begin(); first != changes.end();) {
    const auto last = std::find_if(first, changes.end(), [&](auto& change) {
      return change.time != first->time;
    });
    resolve_instant({first, last}, first->time <= version_6_time, events);
    first = last;
  }
  return events;
}

}  // namespace twinwarp
