#include "plant/model/part_relabeling.h"

#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/cooperative_yield.h"
#include "plant/orders/due_orders.h"
#include "plant/state/current_object.h"
#include "plant/state/message.h"
#include "plant/state/records.h"

namespace twinwarp::plant {
namespace {

constexpr LabelFields kIdField = 1;
constexpr LabelFields kVariantField = 2;
constexpr LabelFields kColorField = 4;
constexpr LabelFields kAttributeFields = kVariantField | kColorField;

// Every forecast rule or KPI that depends on a label needs a case here.
LabelFields get_read_fields(const PlantDefinition& plant, const Tiling& tiling,
                            ObjectIndex index, const StateView& state) {
  // The links may differ from those of the definition.
  if (plant.has_spares || state.get_core().has_condition(kIsRevised))
    return kIdField | kAttributeFields;
  const ObjectDefinition& object = plant.objects[index];
  const Parameters& parameters = get_current_parameters(object, state);
  LabelFields fields = 0;
  if (state.count_records<WatchRecord>() > 0 || !plant.recording_exits.empty())
    fields |= kIdField;
  if (parameters.capacity == 0 && object.can_hold_parts())
    fields |= kAttributeFields;
  // A kRequest has both attributes, but no ID by which to relabel it.
  for (const Link& link : object.outputs) {
    if (link.credit_mode == CreditMode::kOnRequest &&
        (link.delay > 0 ||
         tiling.object_tiles[link.peer] != tiling.object_tiles[index]))
      fields |= kAttributeFields;
  }
  if (object.has_changeover)
    fields |= object.changeover.is_by_color ? kColorField : kVariantField;
  if (object.routing == Routing::kColor || parameters.batch_size > 1)
    fields |= kColorField;
  if (object.routing == Routing::kVariant || object.has_variant_times ||
      object.has_component_variants)
    fields |= kVariantField;
  return fields;
}

class PartRelabeling final : public Relabeling {
 public:
  explicit PartRelabeling(const PlantDefinition& plant)
      : plant_(plant), is_reachable_(plant.objects.size()) {}

  bool try_map_label(const Payload& recorded,
                     const Payload& simulated) override {
    auto message = recorded.decode<Message>();
    if (message.kind != MessageKind::kPart) return recorded == simulated;
    const Key key = get_key(message.part);
    if (recorded == simulated) {
      parts_.erase(key);
      return true;
    }
    copy_label(simulated.decode<Message>().part, message.part);
    if (Payload::encode(message) != simulated) return false;
    parts_[key] = message.part;
    return true;
  }

  LabelFields get_changed_fields(const Payload& recorded) const override {
    const auto message = recorded.decode<Message>();
    if (message.kind != MessageKind::kPart) return 0;
    const auto entry = parts_.find(get_key(message.part));
    if (entry == parts_.end()) return 0;
    const Part& simulated = entry->second;
    return (simulated.id != message.part.id ? kIdField : 0) |
           (simulated.variant != message.part.variant ? kVariantField : 0) |
           (simulated.color != message.part.color ? kColorField : 0);
  }

  void relabel_payload(Payload& payload) override {
    auto message = payload.decode<Message>();
    if (message.kind != MessageKind::kPart) return;
    relabel_part(message.part);
    payload = Payload::encode(message);
  }

  void relabel_state(std::span<char> state) override {
    const StateView view(std::string_view(state.data(), state.size()));
    for (std::uint32_t position = 0; position < view.get_core().part_count;
         ++position) {
      relabel_part(const_cast<Part&>(view.get_slot(position).part));
    }
    view.visit_records<ComponentRecord>(
        [&](std::uint32_t, const ComponentRecord& record) {
          relabel_part(const_cast<Part&>(record.slot.part));
        });
  }

  std::vector<ObjectIndex> list_newly_reachable(ObjectIndex first) override {
    std::vector<ObjectIndex> objects;
    const auto add_object = [&](ObjectIndex object) {
      if (!is_reachable_[object]) objects.push_back(object);
      is_reachable_[object] = true;
    };
    add_object(first);
    for (std::size_t visited_count = 0; visited_count < objects.size();) {
      for (const Link& link : plant_.objects[objects[visited_count++]].outputs)
        add_object(link.peer);
    }
    return objects;
  }

 private:
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  static Key get_key(const Part& part) { return {part.id.high, part.id.low}; }

  static void copy_label(const Part& source, Part& target) {
    target.id = source.id;
    target.variant = source.variant;
    target.color = source.color;
  }

  void relabel_part(Part& part) {
    const auto entry = parts_.find(get_key(part));
    if (entry == parts_.end()) return;
    copy_label(entry->second, part);
    parts_.erase(entry);
  }

  const PlantDefinition& plant_;
  std::vector<bool> is_reachable_;
  // From a recorded ID to a part with the simulated label.
  absl::flat_hash_map<Key, Part> parts_;
};

}  // namespace

std::vector<LabelFields> list_read_label_fields(const PlantDefinition& plant,
                                                const Tiling& tiling,
                                                const Snapshot& fork) {
  std::vector<LabelFields> fields(tiling.tile_groups.size());
  const bool logs_exits = has_due_times(fork);
  for (const ObjectState& state : fork.objects) {
    count_work_steps();
    if (logs_exits && is_exit(plant.objects[state.object]))
      fields[tiling.object_tiles[state.object]] |= kIdField;
    fields[tiling.object_tiles[state.object]] |=
        get_read_fields(plant, tiling, state.object, StateView(state.bytes));
  }
  return fields;
}

std::unique_ptr<Relabeling> create_part_relabeling(
    const PlantDefinition& plant) {
  return std::make_unique<PartRelabeling>(plant);
}

}  // namespace twinwarp::plant
