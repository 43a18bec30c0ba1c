#include "model/version1/reader.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "model/version1/records.h"
#include "model/version2/reader.h"
#include "plant/state/current_object.h"
#include "plant/state/held_parts.h"

namespace twinwarp::version1 {
namespace {

using nlohmann::json;
using plant::KpiCounters;
using plant::PartLocation;
using plant::StateView;

// Calls visit(slot) for each unlocated part of `state`.
template <typename Visitor>
void visit_unlocated_parts(const ObjectState& state, Visitor visit) {
  StateView(state.bytes)
      .visit_records<UnlocatedRecord>(
          [&](auto, const UnlocatedRecord& record) { visit(record.slot); });
}

std::vector<PartLocation> list_unlocated_parts(const ObjectState& state) {
  std::vector<PartLocation> parts;
  visit_unlocated_parts(state, [&](const plant::Slot& slot) {
    parts.push_back(
        plant::create_location(state.object, slot, plant::Holding::kInSlot));
    parts.back().is_unlocated = true;
  });
  return parts;
}

// Returns the working time that full speed would have needed, which version 1
// took as the ideal time.
std::int64_t compute_ideal_milliseconds(const StateView& state, Time time) {
  plant::Core core = state.get_core();
  Duration lost_time = state.copy_record<plant::StoppageRecord>().lost_time;
  if (core.has_condition(plant::kSlowed) &&
      core.activity == plant::Activity::kWorking) {
    lost_time += (time - core.updated_at) / 2;
  }
  core.accumulate_until(time);
  const auto working = static_cast<std::size_t>(plant::Activity::kWorking);
  return (core.activity_times[working] - lost_time) / kMillisecond;
}

void clear_redefined_counters(KpiCounters& counters) {
  counters.inspected_count = counters.passed_count =
      counters.ideal_milliseconds = 0;
}

class Reader : public version2::Reader {
 public:
  using version2::Reader::Reader;

  bool has_gates() const override { return false; }

  json describe_state(ObjectIndex object,
                      std::string_view state) const override {
    json description = version2::Reader::describe_state(object, state);
    // A failed object may have no state.
    if (!description.contains("parts")) return description;
    description.erase("unaccounted_count");
    json& parts = description["parts"];
    for (const PartLocation& part :
         list_unlocated_parts({object, std::string(state)})) {
      parts.push_back(describe_part(part));
    }
    description["part_count"] = parts.size();
    return description;
  }

  std::vector<plant::Wait> list_waits(const Snapshot& snapshot) const override {
    std::vector<plant::Wait> waits = version2::Reader::list_waits(snapshot);
    for (const ObjectState& state : snapshot.objects) {
      visit_unlocated_parts(state, [&](const plant::Slot& slot) {
        if (slot.part.carrier_pool == plant::kNoIndex) return;
        waits.push_back({get_definition().pools[slot.part.carrier_pool],
                         state.object, plant::Wait::Reason::kReturn});
      });
    }
    return waits;
  }

  plant::PartTotals count_parts(const Snapshot& snapshot) const override {
    plant::PartTotals totals = version2::Reader::count_parts(snapshot);
    for (const ObjectState& state : snapshot.objects) {
      visit_unlocated_parts(state, [&](const plant::Slot& slot) {
        totals.present += slot.part.unit_count;
        totals.unlocated += slot.part.unit_count;
      });
    }
    return totals;
  }

  // An object's unlocated parts follow its others, and parts in transit are
  // last.
  std::vector<PartLocation> list_parts(
      const Snapshot& snapshot) const override {
    std::vector<PartLocation> parts = version2::Reader::list_parts(snapshot);
    for (const ObjectState& state : snapshot.objects) {
      std::ranges::move(list_unlocated_parts(state), std::back_inserter(parts));
    }
    std::ranges::stable_sort(parts, {}, [](const PartLocation& part) {
      return part.is_in_transit ? plant::kNoObject : part.object;
    });
    return parts;
  }

  std::optional<PartLocation> find_part(const Snapshot& snapshot,
                                        std::string_view id) const override {
    if (auto part = version2::Reader::find_part(snapshot, id)) return part;
    const std::optional<plant::PartId> expected = plant::PartId::parse_text(id);
    for (const ObjectState& state : snapshot.objects) {
      for (PartLocation& part : list_unlocated_parts(state)) {
        if (plant::PartId::parse_text(part.id) == expected)
          return std::move(part);
      }
    }
    return std::nullopt;
  }

  // First-pass yield counted each body's first inspection, where it happened.
  plant::KpiTotals count_kpis(const Snapshot& snapshot) const override {
    const plant::PlantDefinition& definition = get_definition();
    plant::KpiTotals totals = version2::Reader::count_kpis(snapshot);
    clear_redefined_counters(totals.plant);
    for (auto& [area, counters] : totals.areas)
      clear_redefined_counters(counters);
    for (const ObjectState& state : snapshot.objects) {
      const StateView view(state.bytes);
      const plant::CurrentObject current(definition, state.object, view);
      const plant::ObjectDefinition& object = current.get_definition();
      const auto record = view.copy_record<plant::TotalsRecord>();
      const auto add_counters = [&](KpiCounters& counters, bool has_activity) {
        counters.inspected_count +=
            static_cast<std::int64_t>(record.inspected_count);
        counters.passed_count += static_cast<std::int64_t>(record.passed_count);
        if (has_activity) {
          counters.ideal_milliseconds +=
              compute_ideal_milliseconds(view, snapshot.time);
        }
      };
      const bool is_equipment = is_station(object.type) && !object.is_device();
      add_counters(totals.plant, is_equipment);
      add_counters(
          totals.areas[object.area],
          is_equipment || !definition.area_profiles[object.area].has_station);
    }
    return totals;
  }

  KpiCounters count_object_kpis(const Snapshot& snapshot,
                                ObjectIndex object) const override {
    KpiCounters counters =
        version2::Reader::count_object_kpis(snapshot, object);
    const auto state = std::ranges::lower_bound(snapshot.objects, object, {},
                                                &ObjectState::object);
    counters.ideal_milliseconds =
        compute_ideal_milliseconds(StateView(state->bytes), snapshot.time);
    return counters;
  }
};

}  // namespace

std::shared_ptr<const PlantVersion> create_reader(
    std::shared_ptr<const plant::PlantDefinition> definition) {
  return std::make_shared<Reader>(std::move(definition));
}

}  // namespace twinwarp::version1
