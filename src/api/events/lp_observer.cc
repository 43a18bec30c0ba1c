#include "api/events/lp_observer.h"

#include <algorithm>

#include "plant/kpi/state_json.h"
#include "plant/state/current_object.h"
#include "plant/state/held_parts.h"

namespace twinwarp {
namespace {

using Kind = FactChange::Kind;

constexpr int kUpdatesPerStep = 256;

std::vector<FactChange> compute_facts(const PlantVersion& version,
                                      const Snapshot& snapshot) {
  const plant::PlantDefinition& plant = version.get_definition();
  const auto& [object, bytes] = snapshot.objects.front();
  const std::string_view status =
      plant.objects[object].type == plant::ObjectType::kRemoved
          ? "removed"
          : version.get_status_name(bytes);
  std::vector<FactChange> facts;
  const auto add_fact = [&, object = object](Kind kind, std::size_t number,
                                             plant::PartId part = {},
                                             std::uint64_t count = 1) {
    facts.push_back({0, kind, object, static_cast<std::uint32_t>(number), part,
                     static_cast<std::int64_t>(count)});
  };
  add_fact(Kind::kStatus,
           std::ranges::find(kStatusNames, status) - kStatusNames.begin());
  // A failed object may have no state.
  if (get_model_bytes(bytes).size() < sizeof(plant::Core)) return facts;
  for (const plant::PartLocation& part : version.list_parts(snapshot)) {
    add_fact(Kind::kPart, 0, plant::PartId::parse_text(part.id).value());
  }
  const plant::StateView state(bytes);
  const plant::CurrentObject current(plant, object, state);
  const auto& links = current.get_definition().outputs;
  for (std::size_t output = 0;
       output < std::min(links.size(), state.get_outputs().size()); ++output) {
    add_fact(Kind::kHandOff, links[output].peer, {},
             state.get_outputs()[output].sent_count);
  }
  state.visit_records<plant::ActiveSensorRecord>(
      [&](SensorIndex sensor, const auto&) { add_fact(Kind::kAlarm, sensor); });
  add_fact(Kind::kDiscrepancy, 0, {},
           state.copy_record<plant::DiscrepancyRecord>().count);
  return facts;
}

bool is_counter(const FactChange& change) {
  return change.kind == Kind::kHandOff || change.kind == Kind::kDiscrepancy;
}

}  // namespace

void combine_fact_changes(std::vector<FactChange>& changes) {
  std::ranges::sort(changes, {}, &FactChange::get_key);
  std::size_t count = 0;
  for (const FactChange& change : changes) {
    if (count > 0 && changes[count - 1].get_key() == change.get_key()) {
      changes[count - 1].count += change.count;
    } else {
      changes[count++] = change;
    }
  }
  changes.resize(count);
  std::erase_if(changes, [](const auto& change) { return change.count == 0; });
}

LpObserver::Object& LpObserver::get_object(ObjectIndex index) {
  Object& object = objects_[index];
  if (object.snapshot.objects.empty()) object.snapshot.objects = {{index, {}}};
  return object;
}

void LpObserver::add_change(StateChange change) {
  const ObjectIndex index = change.state.object;
  if (change.time > time_) {
    updates_[{change.time, index}].state = std::move(change.state.bytes);
  } else {
    get_object(index).snapshot.objects.front() = std::move(change.state);
  }
}

void LpObserver::add_event(const Event& event) {
  if (event.time <= time_ || !plant::find_part_in_transit(event)) return;
  updates_.try_emplace({event.time, event.receiver});
  (event.send_time > time_
       ? updates_[{event.send_time, event.receiver}].sent_parts
       : get_object(event.receiver).snapshot.pending_events)
      .push_back(event);
}

void LpObserver::list_facts(const PlantVersion& plant, Time time,
                            std::int64_t count,
                            std::vector<FactChange>& changes) {
  for (const auto& [index, object] : objects_) {
    for (FactChange fact : compute_facts(plant, object.snapshot)) {
      fact.time = time;
      fact.count = count;
      if (!is_counter(fact)) changes.push_back(fact);
    }
  }
}

bool LpObserver::advance_toward(const PlantVersion& plant, Time end_time,
                                std::vector<FactChange>& changes) {
  for (int step = 0; step < kUpdatesPerStep; ++step) {
    if (updates_.empty() || updates_.begin()->first.first > end_time) {
      time_ = end_time;
      return false;
    }
    auto entry = updates_.extract(updates_.begin());
    const Time time = entry.key().first;
    Object& object = get_object(entry.key().second);
    Snapshot& snapshot = object.snapshot;
    std::vector<FactChange> difference = object.facts
                                             ? *std::move(object.facts)
                                             : compute_facts(plant, snapshot);
    for (FactChange& fact : difference) fact.count = -fact.count;

    std::string& state = snapshot.objects.front().bytes;
    if (entry.mapped().state) state = *std::move(entry.mapped().state);
    std::erase_if(snapshot.pending_events,
                  [time](const Event& event) { return event.time <= time; });
    std::ranges::copy(entry.mapped().sent_parts,
                      std::back_inserter(snapshot.pending_events));
    object.facts = compute_facts(plant, snapshot);

    std::ranges::copy(*object.facts, std::back_inserter(difference));
    combine_fact_changes(difference);
    for (FactChange& change : difference) {
      // A link that an object has lost takes its counter with it.
      if (is_counter(change) && change.count < 0) continue;
      change.time = time;
      if (change.kind == Kind::kDiscrepancy) {
        const auto last =
            plant::StateView(state).copy_record<plant::DiscrepancyRecord>();
        change.number = static_cast<std::uint32_t>(last.discrepancy);
        change.part = last.id;
      }
      changes.push_back(change);
    }
  }
  return true;
}

}  // namespace twinwarp
