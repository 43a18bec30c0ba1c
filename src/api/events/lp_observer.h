#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/events/fact_change.h"
#include "model/plant_version.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp {

// Derives the FactChanges of one LP from its stored states and events, within
// one version of the plant. Runs no event handler. Of a state it keeps only
// the difference to its predecessor, since states may have megabytes.
class LpObserver {
 public:
  // Begins at `time`, without objects.
  explicit LpObserver(Time time) : time_(time) {}

  // The time through which it has reported changes.
  Time get_time() const { return time_; }

  // Entries through get_time() build the initial state; later ones are queued.
  // The changes of each object must be added in time order.
  void add_change(const PlantVersion& plant, Time time, ObjectIndex index,
                  std::string_view state);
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
  // What a state says about the parts in transit to its object. Absent for a
  // failed object without a state, which has no such parts.
  using Announcements = std::optional<std::vector<plant::InTransitRecord>>;

  struct StateFacts {
    std::vector<plant::PartId> held_parts;
    std::vector<FactChange> other_facts;
  };
  struct Object {
    std::vector<plant::PartId> list_parts_in_transit() const;

    // Until the object's first queued entry. Most objects have none.
    std::optional<std::string> initial_state = "";
    // Of the state that was added last, which may be queued.
    StateFacts last_facts;
    // These two are for the last applied entry.
    Announcements announcements;
    std::vector<Event> pending_events;
  };
  // What happens to one object at one instant.
  struct Update {
    bool has_state = false;
    // These three require has_state.
    std::vector<FactChange> state_difference;
    Announcements announcements;
    plant::DiscrepancyRecord last_discrepancy;
    std::vector<Event> sent_parts;
  };

  static StateFacts compute_facts(const PlantVersion& version,
                                  ObjectIndex object, std::string_view bytes);
  // Replaces the object's initial_state by its facts.
  Object& load_object(const PlantVersion& plant, ObjectIndex index);

  Time time_;
  std::map<ObjectIndex, Object> objects_;
  std::map<std::pair<Time, ObjectIndex>, Update> updates_;
};

// Sorts `changes` by key, adds up equal keys, and erases those whose sum is 0.
void combine_fact_changes(std::vector<FactChange>& changes);

}  // namespace twinwarp
