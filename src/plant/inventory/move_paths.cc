#include "plant/inventory/move_paths.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "plant/definition/flow_graph.h"
#include "plant/flow/area_exits.h"

namespace twinwarp::plant {
namespace {

// Bounds the time of one event. A longer move corrects only a shipment.
constexpr std::size_t kMaxPathLength = 4096;

struct Crossing {
  ObjectIndex sender = kNoObject;
  std::uint16_t output = 0;
  // -1 on the way to the holder, and 1 on the way to the listing object.
  int sign = 0;
};

// Returns the input by which a body has presumably reached `index`, or null.
// At a merge, that is the lane of `other`.
const Link* select_path_input(const ObjectDefinitions& objects,
                              ObjectIndex index, ObjectIndex other) {
  const ObjectDefinition& object = objects[index];
  const ObjectIndex main_peer = find_main_neighbor(objects, object, true);
  const Link* selected = nullptr;
  for (const Link& link : object.inputs) {
    const ObjectDefinition& peer = objects[link.peer];
    if (!is_body_link(object, link) ||
        !can_forward_correction(object, peer, true) ||
        (peer.is_in_side_branch && !object.is_in_side_branch))
      continue;
    if (object.inputs.size() > 1 && is_lane_of(objects, link.peer, other))
      return &link;
    if (link.peer == main_peer) selected = &link;
  }
  return selected;
}

// Returns the links from the last common predecessor of the two objects to each
// of them, or none if they have no such predecessor.
std::vector<Crossing> list_crossings(const ObjectDefinitions& objects,
                                     ObjectIndex holder, ObjectIndex receiver) {
  std::vector<Crossing> crossings;
  while (holder != receiver) {
    const bool is_revoked =
        can_forward_correction(objects[holder], objects[receiver], true);
    ObjectIndex& end = is_revoked ? holder : receiver;
    const Link* const input =
        select_path_input(objects, end, is_revoked ? receiver : holder);
    if (input == nullptr || crossings.size() == kMaxPathLength) return {};
    crossings.push_back({input->peer, input->peer_link, is_revoked ? -1 : 1});
    end = input->peer;
  }
  return crossings;
}

// Keeps one body at one job in each area that parts can leave twice.
class ExitMarkUpdate {
 public:
  ExitMarkUpdate(const PlantDefinition& plant, ObjectIndex holder,
                 ObjectIndex receiver, ExitMarks marks,
                 std::span<const Crossing> crossings)
      : profiles_(plant.area_profiles),
        former_loop_(profiles_[plant.objects[holder].area].loop),
        loop_(profiles_[plant.objects[receiver].area].loop),
        former_marks_(marks),
        marks_(add_dominator_marks(plant, plant.objects[receiver].area,
                                   former_loop_ == loop_ ? marks : 0)) {
    for (const auto& [sender, output, sign] : crossings) {
      const ObjectDefinition& object = plant.objects[sender];
      if (object.outputs[output].crosses_areas)
        exits_.emplace(object.area, sign);
    }
    // The sink recalls the shipment.
    if (plant.objects[holder].type == ObjectType::kSink)
      recalled_area_ = plant.objects[holder].area;
  }

  // Returns whether a Crossing with `sign` out of `area` changes its jobs.
  bool cross_border(AreaIndex area, int sign) {
    const AreaProfile& profile = profiles_[area];
    // With a FormerExitRecord, the next exit is a repetition instead.
    if (profile.exit_mask == 0)
      return sign > 0 || !profile.records_exits || profile.loop != loop_;
    // Likewise with a mark.
    if (profile.loop == loop_) marks_ = profile.add_exit_mark(marks_);
    if (std::ranges::count(crossed_areas_, area) > 0) return false;
    const bool had_counted =
        area != recalled_area_ &&
        (exits_.contains({area, -1}) || has_former_mark(area));
    const bool has_counted =
        profile.loop == loop_ || exits_.contains({area, 1});
    if (has_counted - had_counted != sign) return false;
    crossed_areas_.push_back(area);
    return true;
  }

  // Whether the body has counted in `area`, and is now before its loop.
  bool has_lost_mark(AreaIndex area) const {
    return former_loop_ != loop_ && has_former_mark(area) &&
           !exits_.contains({area, -1}) && !exits_.contains({area, 1});
  }

  ExitMarks get_marks() const { return marks_; }

 private:
  bool has_former_mark(AreaIndex area) const {
    return profiles_[area].loop == former_loop_ &&
           profiles_[area].has_exit_mark(former_marks_);
  }

  const std::vector<AreaProfile>& profiles_;
  const std::uint32_t former_loop_;
  const std::uint32_t loop_;
  const ExitMarks former_marks_;
  ExitMarks marks_;
  // The areas that the crossings leave, with their signs.
  std::set<std::pair<AreaIndex, int>> exits_;
  std::optional<AreaIndex> recalled_area_;
  absl::InlinedVector<AreaIndex, 4> crossed_areas_;
};

// Returns the exits of areas from `holder` on, as far as its loop extends.
std::vector<ObjectIndex> list_later_exits(const PlantDefinition& plant,
                                          ObjectIndex holder) {
  const auto get_loop = [&](ObjectIndex index) {
    return plant.area_profiles[plant.objects[index].area].loop;
  };
  std::vector<ObjectIndex> exits;
  ObjectIndex index = holder;
  for (std::size_t length = 0; length < kMaxPathLength && index != kNoObject &&
                               get_loop(index) == get_loop(holder);
       ++length) {
    const ObjectDefinition& object = plant.objects[index];
    const ObjectIndex next =
        object.is_in_side_branch && !object.outputs.empty()
            ? object.outputs[0].peer
            : find_main_neighbor(plant.objects, object, false);
    if (next == kNoObject || plant.objects[next].area != object.area)
      exits.push_back(index);
    index = next;
  }
  return exits;
}

// By sender and output.
using CrossingTotals =
    std::map<std::pair<ObjectIndex, std::uint16_t>, CrossingMessage>;

void add_body_crossings(Step& step, std::span<const Crossing> crossings,
                        Slot& slot, CrossingTotals& totals) {
  const PlantDefinition& plant = step.get_plant();
  ExitMarkUpdate update(plant, slot.get_previous_object(), step.get_index(),
                        slot.get_exit_marks(), crossings);
  if (slot.get_exit_marks() != 0 && !crossings.empty()) {
    for (const ObjectIndex exit :
         list_later_exits(plant, slot.get_previous_object())) {
      if (update.has_lost_mark(plant.objects[exit].area))
        step.send_message(exit, 0, AreaJobsMessage{.count = 1});
    }
  }
  for (const auto& [sender, output, sign] : crossings) {
    const ObjectDefinition& object = plant.objects[sender];
    const Link& link = object.outputs[output];
    CrossingMessage& total = totals[{sender, output}];
    total.output = output;
    total.passage_count += sign;
    if (!link.crosses_areas || update.cross_border(object.area, sign))
      total.job_count += sign;
    // The other half is left for the messages of the placement.
    if (plant.objects[link.peer].has_body_id_sensor &&
        step.get_send_count() < kMaxSendsPerInstant / 2) {
      send_inventory_message(step, link.peer, InventoryStep::kReaderCrossing,
                             {.flag = sign > 0, .part = {.id = slot.part.id}});
    }
  }
  slot.set_exit_marks(update.get_marks());
}

}  // namespace

void report_move_paths(Step& step, std::span<Slot* const> moved_slots) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  std::map<ObjectIndex, std::vector<Slot*>> slots_by_holder;
  for (Slot* const slot : moved_slots)
    slots_by_holder[slot->get_previous_object()].push_back(slot);
  CrossingTotals totals;
  for (const auto& [holder, slots] : slots_by_holder) {
    const std::vector<Crossing> crossings =
        list_crossings(objects, holder, step.get_index());
    for (Slot* const slot : slots)
      add_body_crossings(step, crossings, *slot, totals);
    if (objects[holder].type != ObjectType::kSink) continue;
    send_inventory_message(
        step, holder, InventoryStep::kRecall,
        {.number = static_cast<std::uint32_t>(slots.size())});
  }
  for (const auto& [link, total] : totals) {
    if (step.get_send_count() < kMaxSendsPerInstant * 3 / 4)
      step.send_message(link.first, 0, total);
  }
}

}  // namespace twinwarp::plant
