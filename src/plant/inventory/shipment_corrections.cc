#include "plant/inventory/shipment_corrections.h"

#include <vector>

#include "plant/flow/area_exits.h"
#include "plant/flow/flow.h"
#include "plant/inventory/move_paths.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/directory.h"

namespace twinwarp::plant {
namespace {

constexpr std::size_t kMaxShippedOriginCount = 8;

}  // namespace

void record_generated_shipment(Step& step, const PartId& id) {
  if (has_departure_record(step.get_plant(), id)) return;
  const StateView state = step.get_view();
  const ObjectIndex origin = id.get_origin();
  if (state.find_record<ShippedSerialsRecord>(origin) == nullptr &&
      state.count_records<ShippedSerialsRecord>() == kMaxShippedOriginCount) {
    const ShippedSerialsRecord* oldest = nullptr;
    state.visit_records<ShippedSerialsRecord>([&](auto, const auto& record) {
      if (oldest == nullptr || record.time < oldest->time) oldest = &record;
    });
    step.erase_record(oldest);
  }
  auto& record = step.upsert_record<ShippedSerialsRecord>(origin);
  record.time = step.get_time();
  record.insert_serial_number(id.get_serial_number());
}

void answer_shipment_query(Step& step, const Message& query) {
  const PartId& id = query.part.id;
  const auto* const record =
      step.get_view().find_record<ShippedSerialsRecord>(id.get_origin());
  if (record == nullptr ||
      !step.modify_record(record).erase_serial_number(id.get_serial_number()))
    return;
  send_adoption(step, query.number, id, step.get_index());
}

void notify_sinks_of_adoption(Step& step, const PartId& id,
                              ObjectIndex requester, ObjectIndex last_holder) {
  const PlantDefinition& plant = step.get_plant();
  if (!has_departure_record(plant, id)) {
    for (const ObjectIndex sink : plant.objects[requester].reachable_sinks) {
      send_inventory_message(step, sink, InventoryStep::kShipmentQuery,
                             {.number = requester, .part = {.id = id}});
    }
  } else if (last_holder != kNoObject &&
             plant.objects[last_holder].type == ObjectType::kSink) {
    send_inventory_message(step, last_holder, InventoryStep::kRecallNotice);
  }
}

void count_recall_notice(Step& step) {
  ++step.upsert_record<RecallNoticeRecord>().count;
}

void offer_omitted_body(Step& step, const Slot& slot) {
  const auto& sinks = step.get_object().reachable_sinks;
  // Which part fails an inspection is a guess. Other omitted bodies may be
  // orders that the plant has yet to start.
  if (sinks.size() != 1 || !slot.part.has_failed_inspection ||
      !is_real_id(step.get_plant(), slot.part.id))
    return;
  send_inventory_message(
      step, sinks[0], InventoryStep::kOmittedBody,
      create_part_message(step, MessageKind::kInventory, slot));
}

void answer_omitted_body(Step& step, const Event& event, const Message& offer) {
  const auto* const notice = step.get_view().find_record<RecallNoticeRecord>();
  if (notice == nullptr || notice->count == 0) return;
  --step.modify_record(notice).count;
  Slot slot = {.part = offer.part,
               .packed_history = offer.number,
               .high_exit_marks = offer.high_exit_marks};
  slot.set_previous_object(event.sender);
  step.append_record(AcceptedBodyRecord{slot});
  send_inventory_message(step, event.sender, InventoryStep::kShipmentClaim,
                         {.part = {.id = offer.part.id}});
}

void report_accepted_bodies(Step& step) {
  std::vector<Slot*> slots;
  step.get_view().visit_records<AcceptedBodyRecord>(
      [&](std::uint32_t, const AcceptedBodyRecord& record) {
        slots.push_back(&step.modify_record(&record).slot);
      });
  report_move_paths(step, slots);
}

void ship_accepted_bodies(Step& step) {
  step.erase_all_records<RecallNoticeRecord>();
  for (const auto& [slot] : extract_records<AcceptedBodyRecord>(
           step, [](const AcceptedBodyRecord&) { return true; })) {
    if (is_repeated_exit(step, slot)) withdraw_area_jobs(step, 1);
    recall_shipments(step, -1);
    report_departure(step, slot.part.id, DepartureReason::kShipped);
  }
}

void forward_collected_body(Step& step, const PartId& id) {
  const auto flow = step.get_view().copy_record<CollectedFlowRecord>();
  const bool has_passed = flow.time == step.get_time();
  if (has_passed && flow.receiver != kNoObject) {
    send_inventory_message(step, flow.receiver, InventoryStep::kCollectedBody,
                           {.part = {.id = id}});
  } else if (has_passed || !step.has_type(ObjectType::kSink)) {
    send_inventory_message(
        step, get_home_object(step.get_plant(), id),
        InventoryStep::kCollectionEnd,
        {.flag = step.has_type(ObjectType::kSink), .part = {.id = id}});
  }
}

void move_departure(Step& step, ObjectIndex object, const Message& message) {
  const auto* const found =
      step.get_view().find_record_by_id<DepartureRecord>(message.part.id);
  if (found == nullptr || found->reason != DepartureReason::kWithdrawn) return;
  DepartureRecord& departure = step.modify_record(found);
  departure.object = object;
  if (!message.flag) return;
  departure.reason = DepartureReason::kShipped;
  departure.is_inferred = 1;
}

}  // namespace twinwarp::plant
