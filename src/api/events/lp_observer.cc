#include "api/events/lp_observer.h"

#include <algorithm>
#include <span>

#include "plant/kpi/state_json.h"
#include "plant/state/current_object.h"
#include "plant/state/held_parts.h"

namespace twinwarp {
namespace {

using Kind = FactChange::Kind;
using PartIds = std::span<const plant::PartId>;

// An update counts as kUpdateCost, and each of its parts and facts as 1.
constexpr std::size_t kUpdateCost = 16;
constexpr std::size_t kObserverStepCost = 512 * kUpdateCost;

// A failed object may have no state.
bool has_model_state(std::string_view bytes) {
  return get_model_bytes(bytes).size() >= sizeof(plant::Core);
}

std::optional<std::vector<plant::InTransitRecord>> copy_announcements(
    std::string_view bytes) {
  if (!has_model_state(bytes)) return std::nullopt;
  std::vector<plant::InTransitRecord> records;
  const plant::StateView state(bytes);
  if (state.get_core().has_tracking_flag(plant::kHasAnnouncedParts)) {
    state.visit_records<plant::InTransitRecord>(
        [&](auto, const auto& record) { records.push_back(record); });
  }
  return records;
}

void add_part_facts(ObjectIndex object, PartIds parts, std::int64_t count,
                    std::vector<FactChange>& changes) {
  for (const plant::PartId& part : parts)
    changes.push_back({0, Kind::kPart, object, 0, part, count});
}

// Appends changes whose sum turns `former` into `next`. It skips the parts that
// keep their order, so that the caller need not sort a large buffer.
void add_part_difference(ObjectIndex object, PartIds former, PartIds next,
                         std::vector<FactChange>& changes) {
  static constexpr std::size_t kMaxSearchCount = 16;
  const auto find_near = [](PartIds parts, const plant::PartId& part) {
    parts = parts.first(std::min(parts.size(), kMaxSearchCount));
    const auto found = std::ranges::find(parts, part);
    return found == parts.end() ? 0 : found - parts.begin();
  };
  while (true) {
    const auto [former_rest, next_rest] = std::ranges::mismatch(former, next);
    former = {former_rest, former.end()};
    next = {next_rest, next.end()};
    if (former.empty() || next.empty()) break;
    const std::size_t added_count = find_near(next, former.front());
    add_part_facts(object, next.first(added_count), 1, changes);
    next = next.subspan(added_count);
    if (added_count > 0) continue;
    add_part_facts(object, former.first(1), -1, changes);
    former = former.subspan(1);
  }
  add_part_facts(object, former, -1, changes);
  add_part_facts(object, next, 1, changes);
}

void subtract_facts(std::span<const FactChange> facts,
                    std::vector<FactChange>& changes) {
  for (FactChange fact : facts) {
    fact.count = -fact.count;
    changes.push_back(fact);
  }
}

void add_shipments(const plant::StateView& state, Time time,
                   std::vector<FactChange>& changes) {
  state.visit_records<plant::DepartureRecord>([&](auto, const auto& record) {
    if (record.time == time &&
        record.reason == plant::DepartureReason::kShipped)
      changes.push_back({0, Kind::kShipment, record.object, 0, record.id});
  });
}

bool is_counter(const FactChange& change) {
  return change.kind == Kind::kHandOff || change.kind == Kind::kDiscrepancy ||
         change.kind == Kind::kShipment;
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

LpObserver::StateFacts LpObserver::compute_facts(const PlantVersion& version,
                                                 ObjectIndex object,
                                                 std::string_view bytes) {
  const plant::PlantDefinition& plant = version.get_definition();
  const std::string_view status =
      plant.objects[object].type == plant::ObjectType::kRemoved
          ? "removed"
          : version.get_status_name(bytes);
  StateFacts facts;
  const auto add_fact = [&](Kind kind, std::size_t number,
                            std::uint64_t count = 1) {
    facts.other_facts.push_back({0,
                                 kind,
                                 object,
                                 static_cast<std::uint32_t>(number),
                                 {},
                                 static_cast<std::int64_t>(count)});
  };
  add_fact(Kind::kStatus,
           std::ranges::find(kStatusNames, status) - kStatusNames.begin());
  if (!has_model_state(bytes)) return facts;
  const plant::StateView state(bytes);
  if (version.has_gates()) {
    facts.held_parts.reserve(state.get_core().part_count);
    plant::visit_held_parts(state, [&](const plant::Slot& slot, auto) {
      facts.held_parts.push_back(slot.part.id);
    });
  } else {
    // Model version 1 also has unlocated parts.
    for (const plant::PartLocation& part :
         version.list_parts({.objects = {{object, std::string(bytes)}}})) {
      facts.held_parts.push_back(plant::PartId::parse_text(part.id).value());
    }
  }
  const plant::CurrentObject current(plant, object, state);
  const auto& links = current.get_definition().outputs;
  for (std::size_t output = 0;
       output < std::min(links.size(), state.get_outputs().size()); ++output) {
    add_fact(Kind::kHandOff, links[output].peer,
             state.get_outputs()[output].sent_count);
  }
  state.visit_records<plant::ActiveSensorRecord>(
      [&](SensorIndex sensor, const auto&) { add_fact(Kind::kAlarm, sensor); });
  add_fact(Kind::kDiscrepancy, 0,
           state.copy_record<plant::DiscrepancyRecord>().count);
  return facts;
}

std::vector<plant::PartId> LpObserver::Object::list_parts_in_transit() const {
  std::vector<plant::PartId> parts;
  if (!announcements) return parts;
  for (const Event& event : pending_events) {
    const plant::Slot slot = plant::find_part_in_transit(event).value();
    const auto record =
        std::ranges::find_if(*announcements, [&](const auto& other) {
          return other.sent_id == slot.part.id &&
                 other.send_time == slot.arrival_time;
        });
    const plant::PartId id =
        record == announcements->end() ? slot.part.id : record->identity.id;
    if (id != plant::PartId{}) parts.push_back(id);
  }
  return parts;
}

LpObserver::Object& LpObserver::load_object(const PlantVersion& plant,
                                            ObjectIndex index) {
  Object& object = objects_[index];
  if (const auto state = std::exchange(object.initial_state, std::nullopt)) {
    object.last_facts = compute_facts(plant, index, *state);
    object.announcements = copy_announcements(*state);
  }
  return object;
}

void LpObserver::add_change(const PlantVersion& plant, Time time,
                            ObjectIndex index, std::string_view state) {
  if (time <= time_) {
    objects_[index].initial_state = state;
    return;
  }
  StateFacts& facts = load_object(plant, index).last_facts;
  const StateFacts former =
      std::exchange(facts, compute_facts(plant, index, state));
  Update& update = updates_[{time, index}];
  update.has_state = true;
  update.announcements = copy_announcements(state);
  std::vector<FactChange>& difference = update.state_difference;
  if (has_model_state(state)) {
    const plant::StateView view(state);
    update.last_discrepancy = view.copy_record<plant::DiscrepancyRecord>();
    if (plant.has_gates()) add_shipments(view, time, difference);
  }
  add_part_difference(index, former.held_parts, facts.held_parts, difference);
  subtract_facts(former.other_facts, difference);
  std::ranges::copy(facts.other_facts, std::back_inserter(difference));
  combine_fact_changes(difference);
  difference.shrink_to_fit();
}

void LpObserver::add_event(const Event& event) {
  if (event.time <= time_ || !plant::find_part_in_transit(event)) return;
  updates_.try_emplace({event.time, event.receiver});
  (event.send_time > time_
       ? updates_[{event.send_time, event.receiver}].sent_parts
       : objects_[event.receiver].pending_events)
      .push_back(event);
}

void LpObserver::list_facts(const PlantVersion& plant, Time time,
                            std::int64_t count,
                            std::vector<FactChange>& changes) {
  std::vector<FactChange> facts;
  for (const auto& entry : objects_) {
    const ObjectIndex index = entry.first;
    const Object& object = load_object(plant, index);
    add_part_facts(index, object.last_facts.held_parts, 1, facts);
    add_part_facts(index, object.list_parts_in_transit(), 1, facts);
    std::ranges::copy(object.last_facts.other_facts, std::back_inserter(facts));
  }
  for (const auto& [key, update] : updates_)
    subtract_facts(update.state_difference, facts);
  combine_fact_changes(facts);
  for (FactChange& fact : facts) {
    fact.time = time;
    fact.count *= count;
    if (!is_counter(fact)) changes.push_back(fact);
  }
}

bool LpObserver::advance_toward(const PlantVersion& plant, Time end_time,
                                std::vector<FactChange>& changes) {
  for (std::size_t cost = 0; cost < kObserverStepCost;) {
    if (updates_.empty() || updates_.begin()->first.first > end_time) {
      time_ = end_time;
      return false;
    }
    auto entry = updates_.extract(updates_.begin());
    const Time time = entry.key().first;
    const ObjectIndex index = entry.key().second;
    Update& update = entry.mapped();
    Object& object = load_object(plant, index);

    const auto former_parts = object.list_parts_in_transit();
    if (update.has_state)
      object.announcements = std::move(update.announcements);
    std::erase_if(object.pending_events,
                  [time](const Event& event) { return event.time <= time; });
    std::ranges::copy(update.sent_parts,
                      std::back_inserter(object.pending_events));
    std::vector<FactChange>& difference = update.state_difference;
    add_part_difference(index, former_parts, object.list_parts_in_transit(),
                        difference);
    cost += kUpdateCost + former_parts.size() + difference.size();

    combine_fact_changes(difference);
    for (FactChange& change : difference) {
      // A link that an object has lost takes its counter with it.
      if (is_counter(change) && change.count < 0) continue;
      change.time = time;
      if (change.kind == Kind::kDiscrepancy) {
        change.number =
            static_cast<std::uint32_t>(update.last_discrepancy.discrepancy);
        change.part = update.last_discrepancy.id;
      }
      changes.push_back(change);
    }
  }
  return true;
}

}  // namespace twinwarp
