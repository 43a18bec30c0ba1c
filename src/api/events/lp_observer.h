#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "api/events/fact_change.h"
#include "history/entry_log.h"
#include "model/plant_version.h"

namespace twinwarp {

// Derives the FactChanges of one LP from its stored states and events, within
// one version of the plant. Runs no event handler.
class LpObserver {
 public:
  // Begins at `time`, without objects.
  explicit LpObserver(Time time) : time_(time) {}

  // The time through which it has reported changes.
  Time get_time() const { return time_; }

  // Entries through get_time() build the initial state; later ones are queued.
  // The changes of each object must be added in time order.
  void add_change(StateChange change);
  void add_event(const Event& event);

  // Appends each current fact, but no counter, with `time` and `count`.
  void list_facts(const PlantVersion& plant, Time time, std::int64_t count,
                  std::vector<FactChange>& changes);

  // Applies a bounded number of the queued entries. Returns false once it has
  // reached `end_time`. Requires: it has all entries through `end_time`, and no
  // later ones.
  bool advance_toward(const PlantVersion& plant, Time end_time,
                      std::vector<FactChange>& changes);

 private:
  struct Object {
    // Of this object alone, with the parts in transit to it.
    Snapshot snapshot;
    // Those of `snapshot`, if they have been computed.
    std::optional<std::vector<FactChange>> facts;
  };
  // What happens to one object at one instant.
  struct Update {
    std::optional<std::string> state;
    std::vector<Event> sent_parts;
  };

  Object& get_object(ObjectIndex index);

  Time time_;
  std::map<ObjectIndex, Object> objects_;
  std::map<std::pair<Time, ObjectIndex>, Update> updates_;
};

// Sorts `changes` by key, adds up equal keys, and erases those whose sum is 0.
void combine_fact_changes(std::vector<FactChange>& changes);

}  // namespace twinwarp
