#include "plant/kpi/parts.h"

#include <nlohmann/json.hpp>

#include "plant/state/held_parts.h"
#include "plant/tracking/directory.h"

namespace twinwarp::plant {

PartTotals& PartTotals::operator+=(const PartTotals& other) {
  entered += other.entered;
  present += other.present;
  shipped += other.shipped;
  scrapped += other.scrapped;
  withdrawn += other.withdrawn;
  adopted += other.adopted;
  unlocated += other.unlocated;
  handoff_count += other.handoff_count;
  discrepancy_count += other.discrepancy_count;
  failed_object_count += other.failed_object_count;
  estimated_object_count += other.estimated_object_count;
  return *this;
}

PartTotals count_parts(const PlantDefinition& definition,
                       const Snapshot& snapshot) {
  PartTotals totals;
  for (const ObjectState& object : snapshot.objects) {
    const StateView state(object.bytes);
    const auto record = state.copy_record<TotalsRecord>();
    totals.entered += definition.objects[object.object].initial_part_count +
                      record.entered_units;
    totals.adopted += record.adopted_units;
    totals.shipped += record.shipped_units;
    totals.scrapped += record.scrapped_units;
    totals.withdrawn += state.copy_record<WithdrawalRecord>().unit_count;
    totals.handoff_count += count_sent_parts(state);
    totals.discrepancy_count += state.copy_record<DiscrepancyRecord>().count;
    if (get_failure_code(object.bytes) != 0) ++totals.failed_object_count;
    if (state.get_core().has_condition(kHasOverrides))
      totals.estimated_object_count += state.count_records<EstimatedRecord>();
  }
  // visit_parts omits the parts that were withdrawn in transit.
  for (const Event& event : snapshot.pending_events) {
    if (const std::optional<Slot> slot = find_part_in_transit(event))
      totals.withdrawn += slot->part.unit_count;
  }
  visit_parts(snapshot, [&](ObjectIndex, const Slot& slot, Holding holding) {
    totals.present += slot.part.unit_count;
    if (holding == Holding::kInTransit)
      totals.withdrawn -= slot.part.unit_count;
  });
  return totals;
}

std::uint64_t count_unaccounted_parts(const Snapshot& snapshot) {
  std::uint64_t count = 0;
  for (const ObjectState& object : snapshot.objects) {
    count += StateView(object.bytes).copy_record<UnaccountedRecord>().count;
  }
  return count;
}

nlohmann::json convert_to_json(const PartTotals& totals) {
  return {{"entered", totals.entered},
          {"present", totals.present},
          {"shipped", totals.shipped},
          {"scrapped", totals.scrapped},
          {"withdrawn", totals.withdrawn}};
}

PartLocation create_location(ObjectIndex object, const Slot& slot,
                             Holding holding) {
  return {.id = slot.part.id.format_text(),
          .object = object,
          .arrival_time = slot.arrival_time,
          .previous_object = slot.get_previous_object(),
          .variant = slot.part.variant,
          .color = slot.part.color,
          .unit_count = slot.part.unit_count,
          .is_in_transit = holding == Holding::kInTransit,
          .is_adopted = slot.part.is_adopted != 0,
          .is_overdue = slot.part.is_overdue || slot.is_awaiting_reading(),
          .needs_rework = slot.part.needs_rework != 0};
}

nlohmann::json convert_to_json(const PlantDefinition& definition,
                               const PartLocation& location) {
  nlohmann::json previous;
  if (location.previous_object != kNoObject) {
    previous = definition.objects[location.previous_object].name;
  }
  return {{"id", location.id},
          {"object", definition.objects[location.object].name},
          {"arrival_time", format_time(location.arrival_time)},
          {"previous_object", previous},
          {"variant", definition.variants[location.variant]},
          {"color", definition.colors[location.color]},
          {"unit_count", location.unit_count},
          {"in_transit", location.is_in_transit},
          {"unlocated", location.is_unlocated},
          {"adopted", location.is_adopted},
          {"overdue", location.is_overdue},
          {"needs_rework", location.needs_rework}};
}

std::vector<PartLocation> list_parts(const PlantDefinition&,
                                     const Snapshot& snapshot) {
  std::vector<PartLocation> locations;
  visit_parts(snapshot,
              [&](ObjectIndex object, const Slot& slot, Holding holding) {
                locations.push_back(create_location(object, slot, holding));
              });
  return locations;
}

std::optional<PartLocation> find_part(const PlantDefinition&,
                                      const Snapshot& snapshot,
                                      std::string_view id) {
  const std::optional<PartId> expected = PartId::parse_text(id);
  std::optional<PartLocation> location;
  visit_parts(snapshot,
              [&](ObjectIndex object, const Slot& slot, Holding holding) {
                if (slot.part.id == expected)
                  location = create_location(object, slot, holding);
              });
  return location;
}

DepartureLookup find_departure(const PlantDefinition& definition,
                               const Snapshot& snapshot, const PartId& id) {
  const StateView home(std::ranges::lower_bound(snapshot.objects,
                                                get_home_object(definition, id),
                                                {}, &ObjectState::object)
                           ->bytes);
  const auto* const record = home.find_record_by_id<DepartureRecord>(id);
  if (record == nullptr) {
    return {.eviction_time = home.copy_record<EvictionRecord>().time};
  }
  return {
      .time = record->time, .object = record->object, .reason = record->reason};
}

std::vector<Departure> list_departures(const PlantDefinition&,
                                       const Snapshot& snapshot) {
  std::vector<Departure> departures;
  for (const ObjectState& state : snapshot.objects) {
    StateView(state.bytes)
        .visit_records<WatchRecord>([&](auto, const WatchRecord& record) {
          if (record.departure_time == kMaxTime) return;
          departures.push_back(
              {record.id.format_text(), state.object, record.departure_time});
        });
  }
  return departures;
}

}  // namespace twinwarp::plant
