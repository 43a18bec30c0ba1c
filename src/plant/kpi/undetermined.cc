#include "plant/kpi/undetermined.h"

#include <algorithm>
#include <limits>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "plant/definition/flow_graph.h"
#include "plant/definition/parameters.h"
#include "plant/inventory/inventory_records.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// These two bound the size of an answer.
constexpr std::size_t kMaxUndeterminedCount = 100;
constexpr std::size_t kMaxNamedObjectCount = 20;

struct UndeterminedValue {
  bool is_output = false;
  // The value is the sum over these stores or sinks.
  std::vector<ObjectIndex> objects;
  std::int64_t min_count = 0;
  std::optional<std::int64_t> max_count;
};

// Objects that bodies enter only through `entries` or from a source among them.
struct FlowRegion {
  std::vector<ObjectIndex> members;
  std::vector<ObjectIndex> entries;
};

struct GateFlow {
  std::int64_t count = 0;
  // The gates' own slots, and the passages on which twin and sensor differ.
  std::int64_t tolerance = 0;
};

bool is_gate_object(const ObjectDefinition& object) {
  return object.has_completion_sensor || object.has_body_id_sensor;
}

class UndeterminedValueFinder {
 public:
  UndeterminedValueFinder(const PlantDefinition& plant,
                          std::span<const FlowSample> from,
                          std::span<const FlowSample> to)
      : plant_(plant), objects_(plant.objects) {
    for (const FlowSample& sample : from) from_[sample.object] = sample;
    for (const FlowSample& sample : to) to_[sample.object] = sample;
  }

  void add_contents() {
    std::vector<bool> is_member(objects_.size());
    std::vector<bool> is_expanded(objects_.size());
    for (ObjectIndex index = 0; index < objects_.size(); ++index) {
      if (!is_member[index] && is_unmeasured_store(index))
        add_content(collect_section(index, is_member, is_expanded));
    }
  }

  void add_outputs(Time start_time) {
    const ObjectIndexSet sampled_flow = collect_sampled_flow(start_time);
    ObjectIndexSet listed_sinks;
    for (ObjectIndex index = 0; index < objects_.size(); ++index) {
      if (objects_[index].type != ObjectType::kSink ||
          !sampled_flow.contains(index) || listed_sinks.contains(index))
        continue;
      add_output(collect_sink_region(index));
      listed_sinks.insert(values_.back().objects.begin(),
                          values_.back().objects.end());
    }
  }

  // Lists outputs first, then the widest bounds, and the largest objects.
  nlohmann::json describe_values() {
    const std::size_t value_count = values_.size();
    std::ranges::stable_sort(values_, std::greater(), [](const auto& value) {
      constexpr auto kUnbounded = std::numeric_limits<std::int64_t>::max();
      return std::pair(value.is_output,
                       value.max_count.value_or(kUnbounded) - value.min_count);
    });
    values_.resize(std::min(value_count, kMaxUndeterminedCount));
    nlohmann::json entries = nlohmann::json::array();
    for (const UndeterminedValue& value : values_) {
      entries.push_back(
          {{"quantity", value.is_output ? "job_count" : "part_count"},
           {"objects", list_largest_objects(value.objects)},
           {"object_count", value.objects.size()},
           {"min", value.min_count},
           {"max", value.max_count ? nlohmann::json(*value.max_count)
                                   : nlohmann::json()}});
    }
    return {{"undetermined", entries}, {"undetermined_count", value_count}};
  }

 private:
  bool has_sensor(ObjectIndex index, SensorKind kind) const {
    return std::ranges::any_of(objects_[index].sensors, [&](auto sensor) {
      return plant_.sensors[sensor].kind == kind &&
             !plant_.sensors[sensor].is_removed;
    });
  }

  bool is_unmeasured_store(ObjectIndex index) const {
    const ObjectDefinition& object = objects_[index];
    return object.type >= ObjectType::kBuffer && object.can_hold_parts() &&
           object.holds_bodies() && get_capacity(index) > 0 &&
           !has_sensor(index, SensorKind::kCount);
  }

  bool is_ungated_source(ObjectIndex index) const {
    return objects_[index].type == ObjectType::kSource &&
           !is_gate_object(objects_[index]);
  }

  bool can_scrap(ObjectIndex index) const {
    const ObjectDefinition& object = objects_[index];
    if (object.type != ObjectType::kInspection) return false;
    const auto sample = to_.find(index);
    return object.parameters.scrap_rate > 0 || !object.has_rework_output ||
           has_sensor(index, SensorKind::kVerdict) ||
           (sample != to_.end() && sample->second.has_scrap_rate != 0);
  }

  // Returns the largest of the plant file and the two samples.
  std::int64_t get_capacity(ObjectIndex index) const {
    if (objects_[index].type == ObjectType::kSink) return 0;
    std::uint32_t capacity = objects_[index].parameters.capacity;
    for (const auto* samples : {&from_, &to_}) {
      if (const auto sample = samples->find(index); sample != samples->end())
        capacity = std::max(capacity, sample->second.capacity);
    }
    return capacity;
  }

  std::int64_t sum_capacities(const std::vector<ObjectIndex>& indexes) const {
    std::int64_t sum = 0;
    for (const ObjectIndex index : indexes) sum += get_capacity(index);
    return sum;
  }

  std::vector<std::string_view> list_largest_objects(
      const std::vector<ObjectIndex>& indexes) const {
    std::vector<ObjectIndex> largest(
        std::min(indexes.size(), kMaxNamedObjectCount));
    const auto get_rank = [&](ObjectIndex index) {
      return std::pair(-get_capacity(index), index);
    };
    std::ranges::partial_sort_copy(indexes, largest, {}, get_rank, get_rank);
    std::vector<std::string_view> names;
    names.reserve(largest.size());
    for (const ObjectIndex index : largest)
      names.push_back(objects_[index].name);
    return names;
  }

  std::optional<GateFlow> sum_flows(
      const std::vector<ObjectIndex>& gates) const {
    GateFlow flow = {.tolerance = sum_capacities(gates)};
    for (const ObjectIndex gate : gates) {
      if (!from_.contains(gate) || !to_.contains(gate)) return std::nullopt;
      const FlowSample& first = from_.at(gate);
      const FlowSample& last = to_.at(gate);
      if (last.has_closed_gate == 0) return std::nullopt;
      const std::int64_t count = last.sensor_count - first.sensor_count;
      flow.count += count;
      flow.tolerance +=
          std::abs(last.admitted_count - first.admitted_count - count);
    }
    return flow;
  }

  // Returns the objects that no gate separates from `store`, and the gates
  // through which bodies leave them.
  FlowRegion collect_section(ObjectIndex store, std::vector<bool>& is_member,
                             std::vector<bool>& is_expanded) const {
    FlowRegion section;
    const auto add_member = [&](ObjectIndex index) {
      if (!is_member[index]) section.members.push_back(index);
      is_member[index] = true;
    };
    const auto add_sender = [&](ObjectIndex index) {
      if (is_expanded[index]) return;
      is_expanded[index] = true;
      const ObjectDefinition& sender = objects_[index];
      is_gate_object(sender) ? section.entries.push_back(index)
                             : add_member(index);
      for (const Link& link : sender.outputs) {
        if (is_body_link(sender, link)) add_member(link.peer);
      }
    };
    add_member(store);
    for (std::size_t next = 0; next < section.members.size(); ++next) {
      const ObjectIndex index = section.members[next];
      if (!is_gate_object(objects_[index])) add_sender(index);
      for (const Link& link : objects_[index].inputs) {
        if (is_body_link(objects_[index], link)) add_sender(link.peer);
      }
    }
    return section;
  }

  // Whether bodies can end here other than by shipping.
  bool can_consume_bodies(ObjectIndex index) const {
    const ObjectDefinition& object = objects_[index];
    return can_scrap(index) ||
           !std::ranges::all_of(object.outputs, [&](const Link& link) {
             return is_body_link(object, link);
           });
  }

  void add_content(const FlowRegion& section) {
    UndeterminedValue value;
    std::vector<ObjectIndex> exits;
    bool has_ungated_inflow = false;
    bool has_sink = false;
    bool has_consumer = false;
    for (const ObjectIndex index : section.members) {
      if (is_unmeasured_store(index)) value.objects.push_back(index);
      has_ungated_inflow |= is_ungated_source(index);
      if (is_gate_object(objects_[index])) {
        exits.push_back(index);
        continue;
      }
      has_sink |= objects_[index].type == ObjectType::kSink;
      has_consumer |= can_consume_bodies(index);
    }
    for (const ObjectIndex index : section.entries)
      has_consumer |= can_consume_bodies(index);
    const auto is_reader = [&](ObjectIndex index) {
      return objects_[index].has_body_id_sensor;
    };
    // The offset between the ID sequences is the content.
    if (!has_ungated_inflow && !has_sink &&
        std::ranges::all_of(section.entries, is_reader) &&
        std::ranges::all_of(exits, is_reader))
      return;
    std::int64_t max_count = sum_capacities(value.objects);
    const std::optional<GateFlow> inflow = sum_flows(section.entries);
    if (const auto outflow = sum_flows(exits); inflow && outflow) {
      const std::int64_t increase = inflow->count - outflow->count;
      const std::int64_t tolerance = inflow->tolerance + outflow->tolerance +
                                     sum_capacities(section.members) -
                                     max_count;
      if (!has_sink && !has_consumer)
        value.min_count =
            std::clamp<std::int64_t>(increase - tolerance, 0, max_count);
      if (!has_ungated_inflow)
        max_count +=
            std::clamp<std::int64_t>(increase + tolerance, -max_count, 0);
    }
    value.max_count = max_count;
    values_.push_back(std::move(value));
  }

  // Returns the objects where the model decides how many bodies go on, or has
  // held another number than an inventory after `start_time`, and those from
  // there up to the next gates.
  ObjectIndexSet collect_sampled_flow(Time start_time) const {
    const auto samples_flow = [&](ObjectIndex index) {
      const ObjectDefinition& object = objects_[index];
      const auto sample = to_.find(index);
      if (sample != to_.end() &&
          sample->second.unexplained_gain_time > start_time)
        return true;
      return is_ungated_source(index) || object.count_regular_outputs() > 1 ||
             (object.type == ObjectType::kInspection &&
              !has_sensor(index, SensorKind::kVerdict));
    };
    return collect_reachable_objects(
        objects_, filter_object_indexes(objects_, samples_flow),
        &ObjectDefinition::outputs,
        [&](const ObjectDefinition& object, const Link& link) {
          return is_body_link(object, link) &&
                 !is_gate_object(objects_[link.peer]);
        });
  }

  // Returns the smallest region around `sink` that no body link leaves.
  FlowRegion collect_sink_region(ObjectIndex sink) const {
    FlowRegion region = {{sink}};
    ObjectIndexSet members = {sink};
    const auto add_member = [&](ObjectIndex index) {
      if (members.insert(index).second) region.members.push_back(index);
    };
    for (std::size_t next = 0; next < region.members.size(); ++next) {
      const ObjectDefinition& object = objects_[region.members[next]];
      for (const Link& link : object.outputs) {
        if (is_body_link(object, link)) add_member(link.peer);
      }
      for (const Link& link : object.inputs) {
        if (!is_body_link(object, link)) continue;
        const ObjectDefinition& peer = objects_[link.peer];
        const bool is_entry = is_gate_object(peer) &&
                              peer.outputs.size() == 1 && !can_scrap(link.peer);
        is_entry ? region.entries.push_back(link.peer) : add_member(link.peer);
      }
    }
    std::erase_if(region.entries,
                  [&](ObjectIndex index) { return members.contains(index); });
    return region;
  }

  void add_output(const FlowRegion& region) {
    UndeterminedValue& value = values_.emplace_back();
    value.is_output = true;
    bool has_source = false;
    bool has_consumer = false;
    for (const ObjectIndex index : region.members) {
      const ObjectType type = objects_[index].type;
      if (type == ObjectType::kSink) value.objects.push_back(index);
      has_source |= type == ObjectType::kSource;
      has_consumer |= can_consume_bodies(index);
    }
    const std::optional<GateFlow> inflow = sum_flows(region.entries);
    if (!inflow) return;
    const std::int64_t tolerance =
        inflow->tolerance + sum_capacities(region.members);
    if (!has_consumer)
      value.min_count = std::max<std::int64_t>(inflow->count - tolerance, 0);
    if (!has_source) value.max_count = inflow->count + tolerance;
  }

  const PlantDefinition& plant_;
  const ObjectDefinitions& objects_;
  absl::flat_hash_map<ObjectIndex, FlowSample> from_;
  absl::flat_hash_map<ObjectIndex, FlowSample> to_;
  std::vector<UndeterminedValue> values_;
};

}  // namespace

std::vector<FlowSample> list_flow_samples(const PlantDefinition& definition,
                                          const Snapshot& snapshot) {
  std::vector<FlowSample> samples;
  for (const ObjectState& state : snapshot.objects) {
    const ObjectDefinition& object = definition.objects[state.object];
    const StateView view(state.bytes);
    const Time gain_time = view.copy_record<UnexplainedGainRecord>().time;
    if (!is_gate_object(object) && gain_time == kMinTime &&
        !view.get_core().has_condition(kHasOverrides))
      continue;
    const Parameters parameters = get_current_parameters(object, view);
    const auto* const gate = view.find_record<GateRecord>(
        object.has_completion_sensor ? kCompletionGate : kReaderGate);
    samples.push_back({.object = state.object,
                       .capacity = parameters.capacity,
                       .sensor_count = gate != nullptr ? gate->sensor_count : 0,
                       .admitted_count = static_cast<std::int64_t>(
                           view.get_core().admitted_count),
                       .has_closed_gate = gate != nullptr && gate->is_closed(),
                       .has_scrap_rate = parameters.scrap_rate > 0,
                       .unexplained_gain_time = gain_time});
  }
  return samples;
}

nlohmann::json describe_undetermined_values(const PlantDefinition& definition,
                                            Time start_time,
                                            std::span<const FlowSample> from,
                                            std::span<const FlowSample> to) {
  UndeterminedValueFinder finder(definition, from, to);
  finder.add_contents();
  finder.add_outputs(start_time);
  return finder.describe_values();
}

nlohmann::json describe_undetermined_contents(
    const PlantDefinition& definition) {
  UndeterminedValueFinder finder(definition, {}, {});
  finder.add_contents();
  return finder.describe_values();
}

}  // namespace twinwarp::plant
