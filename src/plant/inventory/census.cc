#include "plant/inventory/census.h"

#include <algorithm>

#include "plant/inventory/gate_settlement.h"
#include "plant/inventory/placement.h"
#include "plant/inventory/shipment_corrections.h"
#include "plant/orders/orders.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/sink_output.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

constexpr ObjectIndex kCensusRoot = 0;
constexpr ObjectIndex kCensusGroupSize = 1024;
constexpr std::uint32_t kMaxBackoffExponent = 40;

// Events are ordered by depth within an instant, so a depth is a barrier for
// the whole plant. kCensus has depth 2, and its abort has depth 5.
constexpr std::uint32_t kClaimDepth = 6;
// After kClaim and kDelivery.
constexpr std::uint32_t kOmissionDepth = kClaimDepth + 2;
// After the sinks' adoptions and kShipmentClaim.
constexpr std::uint32_t kAccountingDepth = kOmissionDepth + 3;
// After the messages to gates and to the objects on the ways of moved bodies.
constexpr std::uint32_t kPlacementDepth = kAccountingDepth + 2;

void send_to_home(Step& step, InventoryStep purpose, const PartId& id,
                  bool flag = false) {
  send_inventory_message(step, get_home_object(step.get_plant(), id), purpose,
                         {.flag = flag, .part = {.id = id}});
}

void request_placement(Step& step, const PartId& id, bool is_in_inventory) {
  step.append_record(PlacementRecord{.slot = {.part = {.id = id}},
                                     .is_in_inventory = is_in_inventory});
  send_to_home(step, InventoryStep::kRequest, id);
}

template <typename Predicate>
void cancel_placements(Step& step, Predicate is_match) {
  for (const auto& record : extract_records<PlacementRecord>(step, is_match))
    send_to_home(step, InventoryStep::kCancellation, record.slot.part.id);
}

void cancel_inventory(Step& step) {
  step.erase_all_records<InventoryRecord>();
  cancel_placements(step, [](const PlacementRecord& record) {
    return record.is_in_inventory != 0;
  });
}

// Rejects an inventory that lacks readings, and whatever exceeds the capacity.
void reject_infeasible_placements(Step& step) {
  if (const auto* const found = step.get_view().find_record<InventoryRecord>();
      found != nullptr && (found->received_count != found->expected_count ||
                           found->expected_count > step.get_capacity() ||
                           !can_list_all_parts(step.get_view()))) {
    cancel_inventory(step);
    record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  const StateView state = step.get_view();
  const auto* const inventory = state.find_record<InventoryRecord>();
  const bool replaces_contents = inventory != nullptr;
  std::uint64_t part_count =
      replaces_contents
          ? inventory->expected_count
          : state.get_core().part_count +
                state.copy_record<ExpectedArrivalRecord>().part_count;
  std::vector<PartId> rejected_ids;
  cancel_placements(step, [&](const PlacementRecord& record) {
    const PartId& id = record.slot.part.id;
    if (record.is_in_inventory != 0 ||
        (!replaces_contents && holds_part(state, id)) ||
        ++part_count <= step.get_capacity())
      return false;
    rejected_ids.push_back(id);
    return true;
  });
  for (const PartId& id : rejected_ids)
    record_discrepancy(step, Discrepancy::kRejectedChange, id);
}

std::uint64_t get_filter_bit(const PartId& id) {
  return std::uint64_t{1} << draw_random_bits(id.high, 1, Purpose::kRouting,
                                              id.low) %
                                 64;
}

void request_census(Step& step, ObjectIndex receiver, std::uint64_t id_filter) {
  send_inventory_message(step, receiver, InventoryStep::kSchedule,
                         {.part = {.id = {.low = id_filter}}});
}

void forward_census_request(Step& step, std::uint64_t id_filter) {
  auto& schedule = step.upsert_record<CensusScheduleRecord>();
  if (schedule.start_time != step.get_time())
    schedule = {.start_time = step.get_time()};
  if ((id_filter & ~schedule.id_filter) == 0) return;
  schedule.id_filter |= id_filter;
  request_census(step, kCensusRoot, id_filter);
}

void schedule_census(Step& step, std::uint32_t abort_count,
                     std::uint64_t id_filter) {
  auto& schedule = step.upsert_record<CensusScheduleRecord>();
  schedule.id_filter |= id_filter;
  if (schedule.start_time > step.get_time()) return;
  const Duration delay = Duration{1}
                         << std::min(abort_count, kMaxBackoffExponent);
  schedule.start_time = step.get_time() + delay;
  send_inventory_message(step, kCensusRoot, InventoryStep::kStart,
                         {.number = abort_count}, delay);
}

// Sends `message` to each `stride`th object from this one to before `end`.
void broadcast_census_message(Step& step, InventoryStep purpose,
                              const Message& message, std::size_t end,
                              ObjectIndex stride) {
  end = std::min(end, step.get_plant().objects.size());
  for (ObjectIndex object = step.get_index(); object < end; object += stride)
    send_inventory_message(step, object, purpose, message);
}

void broadcast_census(Step& step, const Message& message) {
  broadcast_census_message(step, InventoryStep::kRelay, message, SIZE_MAX,
                           kCensusGroupSize);
}

void start_census(Step& step, Message census) {
  census.part.id.low =
      std::exchange(step.upsert_record<CensusScheduleRecord>().id_filter, 0);
  broadcast_census(step, census);
}

void abort_census(Step& step, const Message& census) {
  if (std::exchange(step.upsert_record<CensusScheduleRecord>().abort_time,
                    step.get_time()) == step.get_time())
    return;
  broadcast_census(step, {.flag = true});
  schedule_census(step, census.number + 1, census.part.id.low);
}

bool is_census_incomplete(const Step& step) {
  return step.get_view().copy_record<IncompleteCensusRecord>().time ==
         step.get_time();
}

void broadcast_omission(Step& step) {
  if (is_census_incomplete(step)) return;
  step.upsert_record<IncompleteCensusRecord>().time = step.get_time();
  broadcast_census_message(step, InventoryStep::kOmissionRelay, {}, SIZE_MAX,
                           kCensusGroupSize);
}

void record_omission(Step& step) {
  if (step.get_view().find_record<CensusParticipantRecord>() != nullptr)
    step.upsert_record<IncompleteCensusRecord>().time = step.get_time();
}

void join_census(Step& step) {
  if (step.get_view().find_record<CensusParticipantRecord>() != nullptr) return;
  step.append_record(CensusParticipantRecord{});
  send_inventory_message(step, step.get_index(), InventoryStep::kTick);
}

// Whatever else happens in this instant has begun at depth 0, at an object
// whose clocks it has advanced.
void answer_census(Step& step, const Message& census) {
  const Core& core = step.get_core();
  if (core.updated_at == step.get_time() || core.has_tracking_flag(kIsLocked)) {
    return send_inventory_message(step, kCensusRoot, InventoryStep::kBusy,
                                  census);
  }
  for (const PartId& id : list_part_ids(step.get_view())) {
    if ((census.part.id.low & get_filter_bit(id)) != 0)
      send_to_home(step, InventoryStep::kPresence, id);
  }
  const StateView state = step.get_view();
  // The directory knows of the other parts.
  if (!has_directory(step) && !can_list_all_parts(state))
    send_inventory_message(step, kCensusRoot, InventoryStep::kOmission);
  if (state.find_record<InventoryRecord>() == nullptr &&
      state.find_record<PlacementRecord>() == nullptr &&
      state.find_record<PartRequestRecord>() == nullptr)
    return;
  reject_infeasible_placements(step);
  join_census(step);
}

// Returns the object up to which the flow has counted the body, or kNoObject.
ObjectIndex find_last_holder(const PlantDefinition& plant,
                             const DepartureRecord& departure) {
  const bool is_sink =
      plant.objects[departure.object].type == ObjectType::kSink;
  const bool is_withdrawn = departure.reason == DepartureReason::kWithdrawn ||
                            departure.reason == DepartureReason::kUnaccounted;
  return (is_sink ? departure.reason == DepartureReason::kShipped
                  : is_withdrawn)
             ? departure.object
             : kNoObject;
}

// If the census is incomplete, a part may have any ID that has been generated.
void answer_serial_reservation(Step& step, const Message& message) {
  const PartId& id = message.part.id;
  const bool is_unused = reserve_serial_number(step, id.get_serial_number());
  if (!message.flag) return;
  if (is_unused) return send_adoption(step, message.number, id, kNoObject);
  send_inventory_message(step, message.number, InventoryStep::kRejection,
                         {.part = {.id = id}});
}

// No object has listed the ID of `request`.
void serve_absent_part(Step& step, const PartRequestRecord& request) {
  const PartId& id = request.id;
  // The directory may have reserved the ID for a reader.
  if (request.is_removal != 0 ||
      step.get_view().find_record_by_id<DirectoryRecord>(id) != nullptr) {
    return send_inventory_message(step, request.requester,
                                  InventoryStep::kRejection,
                                  {.part = {.id = id}});
  }
  ObjectIndex last_holder = kNoObject;
  if (const auto* const departure =
          step.get_view().find_record_by_id<DepartureRecord>(id)) {
    last_holder = find_last_holder(step.get_plant(), *departure);
    step.erase_record(departure);
  }
  record_adoption(step, id, request.requester);
  if (id.is_generated() && id.get_origin() < step.get_plant().objects.size()) {
    send_inventory_message(step, id.get_origin(),
                           InventoryStep::kSerialReservation,
                           {.flag = is_census_incomplete(step),
                            .number = request.requester,
                            .part = {.id = id}});
    if (is_census_incomplete(step)) return;
  }
  // The order must start before a placement can free a slot for its source.
  report_new_id(step, id, request.requester);
  send_adoption(step, request.requester, id, last_holder);
  notify_sinks_of_adoption(step, id, request.requester, last_holder);
}

void serve_part_requests(Step& step) {
  for (const PartRequestRecord& request : extract_records<PartRequestRecord>(
           step, [](const PartRequestRecord&) { return true; })) {
    if (request.census_time != step.get_time()) {
      serve_absent_part(step, request);
    } else if (request.is_removal != 0 || request.holder != request.requester) {
      send_inventory_message(step, request.holder, InventoryStep::kClaim,
                             {.flag = request.is_removal != 0,
                              .number = request.requester,
                              .part = {.id = request.id}});
    }
  }
}

void handle_census_tick(Step& step) {
  if (step.get_view().find_record<CensusParticipantRecord>() == nullptr) return;
  if (step.get_depth() == kClaimDepth) serve_part_requests(step);
  if (step.get_depth() == kOmissionDepth) offer_unlisted_parts(step);
  if (step.get_depth() == kAccountingDepth) {
    report_corrections(step);
    report_accepted_bodies(step);
  }
  if (step.get_depth() < kPlacementDepth)
    return send_inventory_message(step, step.get_index(), InventoryStep::kTick);
  step.erase_all_records<CensusParticipantRecord>();
  ship_accepted_bodies(step);
  place_parts(step);
}

void update_part_request(Step& step, ObjectIndex sender, InventoryStep purpose,
                         const Message& message) {
  const PartId& id = message.part.id;
  const auto* const found =
      step.get_view().find_record_by_id<PartRequestRecord>(id);
  if (purpose == InventoryStep::kRequest) {
    (found != nullptr ? step.modify_record(found)
                      : step.append_record(PartRequestRecord{})) = {
        .id = id, .requester = sender, .is_removal = message.flag};
  } else if (found == nullptr) {
    // Nobody has asked for this part.
  } else if (purpose == InventoryStep::kPresence) {
    PartRequestRecord& request = step.modify_record(found);
    request.holder = sender;
    request.census_time = step.get_time();
  } else if (found->requester == sender && found->is_removal == 0) {
    step.erase_record(found);
  }
}

}  // namespace

void request_correction(Step& step, const PartCorrection& correction) {
  if (!step.is_live()) return;
  if (correction.parameter == Parameter::kRemovePart) {
    send_to_home(step, InventoryStep::kRequest, correction.id, true);
  } else if (correction.parameter == Parameter::kMovePart) {
    request_placement(step, correction.id, false);
  } else if (correction.id == PartId{}) {
    cancel_inventory(step);
    step.append_record(InventoryRecord{step.get_time(), correction.part_count});
  } else {
    const auto* const inventory =
        step.get_view().find_record<InventoryRecord>();
    if (inventory == nullptr || inventory->reading_time != step.get_time() ||
        inventory->received_count == inventory->expected_count)
      return;
    ++step.modify_record(inventory).received_count;
    return request_placement(step, correction.id, true);
  }
  request_census(
      step, step.get_index() / kCensusGroupSize * kCensusGroupSize,
      correction.id == PartId{} ? UINT64_MAX : get_filter_bit(correction.id));
}

void handle_inventory_message(Step& step, const Event& event) {
  if (!step.is_live()) return;
  const auto message = event.payload.decode<Message>();
  switch (const auto purpose = static_cast<InventoryStep>(message.link)) {
    case InventoryStep::kRequest:
    case InventoryStep::kCancellation:
    case InventoryStep::kPresence:
      return update_part_request(step, event.sender, purpose, message);
    case InventoryStep::kSchedule:
      return step.get_index() == kCensusRoot
                 ? schedule_census(step, 0, message.part.id.low)
                 : forward_census_request(step, message.part.id.low);
    case InventoryStep::kStart:
      return start_census(step, message);
    case InventoryStep::kBusy:
      return abort_census(step, message);
    case InventoryStep::kRelay:
      return broadcast_census_message(step, InventoryStep::kCensus, message,
                                      step.get_index() + kCensusGroupSize, 1);
    case InventoryStep::kCensus:
      return message.flag ? step.erase_all_records<CensusParticipantRecord>()
                          : answer_census(step, message);
    case InventoryStep::kTick:
      return handle_census_tick(step);
    case InventoryStep::kClaim:
      answer_claim(step, message);
      return join_census(step);
    case InventoryStep::kDelivery:
      return store_delivery(step, message);
    case InventoryStep::kRejection:
      return record_discrepancy(step, Discrepancy::kRejectedChange,
                                message.part.id);
    case InventoryStep::kSerialReservation:
      return answer_serial_reservation(step, message);
    case InventoryStep::kCarrierLoan:
      return record_carrier_loan(step);
    case InventoryStep::kOmission:
      return broadcast_omission(step);
    case InventoryStep::kOmissionRelay:
      return broadcast_census_message(step, InventoryStep::kIncompleteCensus,
                                      {}, step.get_index() + kCensusGroupSize,
                                      1);
    case InventoryStep::kIncompleteCensus:
      return record_omission(step);
    case InventoryStep::kCrossing:
      apply_crossing(step, event.payload.decode<CrossingMessage>());
      if (step.get_object().has_completion_sensor) join_census(step);
      return;
    case InventoryStep::kReaderCrossing:
      return apply_reader_crossing(step, message.part.id, message.flag);
    case InventoryStep::kRecall:
      if (message.flag) revoke_inferred_job(step);
      return recall_shipments(step, message.number);
    case InventoryStep::kFlowCorrection:
      return handle_flow_correction(
          step, event.payload.decode<FlowCorrectionMessage>());
    case InventoryStep::kShipmentQuery:
      return answer_shipment_query(step, message);
    case InventoryStep::kRecallNotice:
      count_recall_notice(step);
      return join_census(step);
    case InventoryStep::kOmittedBody:
      return answer_omitted_body(step, event, message);
    case InventoryStep::kCollectedBody:
      return forward_collected_body(step, message.part.id);
    case InventoryStep::kCollectionEnd:
      return move_departure(step, event.sender, message);
    case InventoryStep::kShipmentClaim:
      step.append_record(PartClaimRecord{message.part.id,
                                         PartClaimRecord::Purpose::kShipment});
      return;
    case InventoryStep::kSectionPlacement:
      add_section_placement(step,
                            event.payload.decode<SectionPlacementMessage>());
      return join_census(step);
  }
}

}  // namespace twinwarp::plant
