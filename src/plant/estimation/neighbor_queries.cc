#include "plant/estimation/neighbor_queries.h"

#include <algorithm>

#include "plant/estimation/records.h"
#include "plant/state/records.h"
#include "plant/tracking/saturation.h"

namespace twinwarp::plant {
namespace {

// The parts by which a content must be below its peak. The twin only estimates
// where the parts are between two gates.
constexpr double kMinPeakDistance = 3;
// For each count, because corrections shift the twin's contents.
constexpr double kPeakDecay = 1.0 / 512;
constexpr std::uint8_t kMaxQueriedStoreCount = 16;

struct NeighborQuery {
  enum Subject : std::uint8_t {
    kReply,
    kWaitingPart,
    kFreeSlot,
    kHeadroom,
    // The reply to kWaitingPart.
    kNoWaitingPart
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
bool is_below_peak(Step& step, ObjectIndex counter, double content) {
  double& peak = step.upsert_record<PeakContentRecord>(counter).content;
  peak = std::max(peak - kPeakDecay, content);
  return content + kMinPeakDistance < peak;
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
  return is_below_peak(step, query.counter, query.part_count) ||
         !query.has_queue;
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
    case NeighborQuery::kWaitingPart:
      is_ready = can_supply_line(step);
      reply.subject = NeighborQuery::kNoWaitingPart;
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
