#include "plant/estimation/neighbor_queries.h"

#include <algorithm>

#include "plant/estimation/records.h"
#include "plant/state/records.h"
#include "plant/tracking/saturation.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// The parts by which a content must be below its peak. The twin only estimates
// where the parts are between two gates.
constexpr double kMinPeakDistance = 3;
// For each count, because corrections shift the twin's contents.
constexpr double kPeakDecay = 1.0 / 512;
constexpr std::uint8_t kMaxQueriedStoreCount = 16;
// Bounds the time of a query.
constexpr int kMaxAssemblyDistance = 64;

struct NeighborQuery {
  enum Subject : std::uint8_t {
    kReply,
    kWaitingPart,
    kFreeSlot,
    kHeadroom,
    // The reply to kWaitingPart.
    kNoWaitingPart,
    // No query; see prefer_full_lane.
    kFullLane,
    // Like kWaitingPart, for the split before a lane.
    kWaitingPartAtSplit
  };

  MessageKind kind = MessageKind::kSupplyQuery;
  Subject subject = kReply;
  // For kHeadroom, these three describe the stores that it has passed.
  std::uint8_t store_count = 0;
  bool has_queue = false;
  std::uint32_t part_count = 0;
  ObjectIndex counter = 0;
};

bool is_queried_store(const ObjectDefinition& object) {
  return object.type == ObjectType::kBuffer ||
         object.type == ObjectType::kConveyor ||
         object.type == ObjectType::kOven;
}

bool has_waiting_part(const Step& step) {
  return step.get_view().get_core().part_count > 0 &&
         step.get_slot(0).stage == Stage::kFinished;
}

// The only part of a short conveyor travels during much of the line's cycle.
bool can_supply_line(const Step& step) {
  return has_waiting_part(step) ||
         (step.has_type(ObjectType::kConveyor) &&
          step.get_view().get_core().part_count == step.get_capacity());
}

bool has_slot_for_counted_part(const Step& step) {
  const std::uint32_t part_count = step.get_view().get_core().part_count;
  return part_count < step.get_capacity() || step.has_type(ObjectType::kSink) ||
         (part_count > 0 &&
          step.get_slot(part_count - 1).arrival_time == step.get_time());
}

// The twin's content differs from the plant's by an unknown offset, and so does
// the usable capacity. Only a content below its own peak proves free slots.
bool is_below_peak(Step& step, ObjectIndex counter, double content,
                   double uncertain_count = 0) {
  double& peak = step.upsert_record<PeakContentRecord>(counter).content;
  peak = std::max(peak - kPeakDecay, content);
  return content + uncertain_count + kMinPeakDistance < peak;
}

// Returns the slots from the assembly that this store feeds to the next gate or
// larger store. While the plant's assembly is down or starved, the twin's fills
// them with components that the plant still has in this store. A level
// corrects that.
double count_ungated_assembly_slots(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const Links& outputs = step.get_object().outputs;
  if (outputs.size() != 1 || outputs[0].credit_mode != CreditMode::kComponent ||
      step.get_view().find_record<LevelRecord>() != nullptr)
    return 0;
  double slot_count = 0;
  ObjectIndex index = outputs[0].peer;
  for (int distance = 0; distance < kMaxAssemblyDistance && index != kNoObject;
       ++distance) {
    const ObjectDefinition& object = objects[index];
    if (object.has_completion_sensor || object.has_body_id_sensor ||
        (!is_station(object.type) && !is_in_line(object, object.parameters)))
      break;
    slot_count += object.parameters.capacity;
    index = find_main_neighbor(objects, object, /*is_upstream=*/false);
  }
  return slot_count;
}

// Returns false if this pool, or the consecutive stores that end here, may be
// exhausted. Forwards `query` if another store follows.
bool check_headroom(Step& step, NeighborQuery query) {
  const ObjectDefinition& object = step.get_object();
  if (is_pool(object.type)) {
    const auto loan_count = step.get_view().copy_record<LoanRecord>().count;
    return is_below_peak(step, query.counter,
                         static_cast<double>(loan_count)) ||
           2 * loan_count <= step.get_parameters().capacity;
  }
  query.part_count += step.get_core().part_count;
  query.has_queue |= has_waiting_part(step);
  if (object.outputs.size() == 1 &&
      is_queried_store(step.get_plant().objects[object.outputs[0].peer]) &&
      ++query.store_count < kMaxQueriedStoreCount) {
    step.send_message(object.outputs[0].peer, 0, query);
    return true;
  }
  return is_below_peak(step, query.counter, query.part_count,
                       count_ungated_assembly_slots(step)) ||
         !query.has_queue;
}

// Which lane has the parts behind a split is a guess. So the entry of a lane
// proves supply only if parts also wait before the split.
void query_split_before_lane(Step& step, NeighborQuery query) {
  const Link* const input = find_only_input(step.get_object());
  if (input == nullptr || !is_in_line(step.get_object(), step.get_parameters()))
    return;
  const ObjectDefinition& split = step.get_plant().objects[input->peer];
  if (!is_queried_store(split) || split.count_regular_outputs() < 2) return;
  query.subject = NeighborQuery::kWaitingPartAtSplit;
  step.send_message(input->peer, 0, query);
}

// The plant's merge may serve its lanes in another order than the twin's. A
// lane that counts a part without space for it has had too few turns, so its
// request goes first. Forwards `query` until it reaches that merge.
void prefer_full_lane(Step& step, ObjectIndex sender, NeighborQuery query) {
  const ObjectDefinition& object = step.get_object();
  if (object.inputs.size() == 1) {
    if (object.outputs.size() == 1 && is_queried_store(object) &&
        ++query.store_count < kMaxQueriedStoreCount)
      step.send_message(object.outputs[0].peer, 0, query);
    return;
  }
  for (std::size_t input = 0; input < object.inputs.size(); ++input) {
    InputState& state = step.get_input(input);
    if (state.request_order == 0) continue;
    state.request_order =
        object.inputs[input].peer == sender ? 1 : state.request_order + 1;
  }
}

}  // namespace

bool leads_to_reader(const Step& step, const Link& output) {
  return step.get_plant().objects[output.peer].has_body_id_sensor;
}

void query_line_neighbors(Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectDefinition& station = step.get_object();
  const auto send_query = [&](ObjectIndex receiver,
                              NeighborQuery::Subject subject) {
    if (receiver == kNoObject) return;
    step.send_message(
        receiver, 0,
        NeighborQuery{.subject = subject, .counter = step.get_index()});
  };
  send_query(station.section.supplier, NeighborQuery::kWaitingPart);
  send_query(station.pool, NeighborQuery::kHeadroom);
  for (const GateDependent& member : station.gate_dependents) {
    if (member == GateDependent{member.object} &&
        is_station(objects[member.object].type))
      send_query(objects[member.object].pool, NeighborQuery::kHeadroom);
  }
  const std::size_t output_count = station.count_regular_outputs();
  for (std::size_t index = 0; index < output_count; ++index) {
    const Link& output = station.outputs[index];
    // A reader grants no credit in advance.
    if (leads_to_reader(step, output))
      send_query(output.peer, NeighborQuery::kFreeSlot);
    if (output_count == 1 && is_queried_store(objects[output.peer]))
      send_query(output.peer, NeighborQuery::kHeadroom);
    if (output_count == 1 && !station.section.is_counted && !has_space(step))
      send_query(output.peer, NeighborQuery::kFullLane);
  }
}

bool handle_neighbor_query(Step& step, const Event& event) {
  const auto query = event.payload.decode<NeighborQuery>();
  NeighborQuery reply;
  bool is_ready = false;
  switch (query.subject) {
    case NeighborQuery::kReply:
      return true;
    case NeighborQuery::kNoWaitingPart:
      step.upsert_record<CounterPaceRecord>().supplied_count = 0;
      return true;
    case NeighborQuery::kFullLane:
      prefer_full_lane(step, event.sender, query);
      return false;
    case NeighborQuery::kWaitingPart:
      is_ready = can_supply_line(step);
      reply.subject = NeighborQuery::kNoWaitingPart;
      if (is_ready) query_split_before_lane(step, query);
      break;
    case NeighborQuery::kWaitingPartAtSplit:
      is_ready = can_supply_line(step);
      break;
    case NeighborQuery::kFreeSlot:
      is_ready = has_slot_for_counted_part(step);
      break;
    case NeighborQuery::kHeadroom:
      is_ready = check_headroom(step, query);
  }
  if (!is_ready) step.send_message(query.counter, 0, reply);
  return false;
}

}  // namespace twinwarp::plant
