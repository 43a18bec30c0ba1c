#include "plant/inventory/placement.h"

#include <algorithm>
#include <map>
#include <set>

#include "plant/flow/flow.h"
#include "plant/flow/jobs.h"
#include "plant/flow/transit_time.h"
#include "plant/inventory/gate_settlement.h"
#include "plant/inventory/move_paths.h"
#include "plant/inventory/shipment_corrections.h"
#include "plant/resources/availability.h"
#include "plant/resources/loans.h"
#include "plant/state/held_parts.h"
#include "plant/tracking/directory.h"

namespace twinwarp::plant {
namespace {

using Delivery = PlacementRecord::Delivery;
using ClaimPurpose = PartClaimRecord::Purpose;

// Keeps a census within kMaxSendsPerInstant.
constexpr std::uint32_t kMaxCensusPartCount = 65536;
constexpr std::size_t kMaxBranchLength = 64;
// Each costs an event for each object up to the sink.
constexpr std::size_t kMaxOmittedIdCount = 256;
// The flow resumes this long after a census, so that the state at the time of
// the request has the requested positions.
constexpr Duration kPlacementHoldTime = kMillisecond;

void hold_slot(Step& step, Slot& slot) {
  // A finished part would use any credit, such as that for a freed slot. Its
  // job ends again, unless that would count twice.
  const ObjectDefinition& object = step.get_object();
  if (slot.stage == Stage::kFinished && !object.has_completion_sensor &&
      object.type != ObjectType::kInspection &&
      !(step.is_station() && object.has_variant_times))
    slot.stage = Stage::kInProgress;
  if (slot.stage != Stage::kInProgress) return;
  slot.ready_clock = std::max(slot.ready_clock,
                              step.get_core().work_clock + kPlacementHoldTime);
}

// Ends an event that has changed the contents.
void schedule_flow(Step& step) {
  const Core& core = step.get_core();
  if (core.part_count > 0) hold_slot(step, step.modify_slot(0));
  update_activity_and_timer(step);
  step.send_message(step.get_index(), kPlacementHoldTime,
                    {.kind = MessageKind::kTrackingTimer});
}

// The pending event stays, and `record` hides its part from now on.
void withdraw_in_transit(Step& step, const InTransitRecord* record) {
  step.modify_record(record).identity.id = {};
}

void report_withdrawal(Step& step, const PartId& id) {
  if (is_presence_recorded(step, id))
    report_departure(step, id, DepartureReason::kWithdrawn);
}

Slot copy_part_in_transit(const StateView& state, std::uint32_t key,
                          const InTransitRecord& record) {
  Slot slot = decode_transit_record(key, record);
  if (const auto* const marks =
          state.find_record_by_id<TransitMarksRecord>(record.sent_id))
    slot.set_exit_marks(marks->marks);
  return slot;
}

// Returns a copy of the part `id`, which is Delivery::kAdopted in transit.
PlacementRecord copy_part(const StateView& state, const PartId& id) {
  PlacementRecord result;
  visit_held_parts(state, [&](const Slot& slot, Holding) {
    if (slot.part.id == id) result = {slot, Delivery::kMoved};
  });
  state.visit_records<InTransitRecord>([&](std::uint32_t key,
                                           const InTransitRecord& record) {
    if (record.identity.id == id)
      result = {copy_part_in_transit(state, key, record), Delivery::kAdopted};
  });
  return result;
}

void release_claimed_part(Step& step, const PartClaimRecord& claim) {
  const PartId& id = claim.id;
  std::optional<Slot> slot = take_part(step, id);
  for (const ComponentRecord& record : extract_records<ComponentRecord>(
           step, [&](const auto& other) { return other.slot.part.id == id; }))
    slot = record.slot;
  if (const auto* const record =
          step.get_view().search_records<InTransitRecord>(
              [&](auto, const auto& other) { return other.identity.id == id; }))
    withdraw_in_transit(step, record);
  if (claim.purpose == ClaimPurpose::kMove) return;
  if (claim.purpose == ClaimPurpose::kRemoval) report_withdrawal(step, id);
  if (!slot) return;
  step.upsert_record<WithdrawalRecord>().unit_count += slot->part.unit_count;
  return_carrier(step, slot->part);
}

// Gives `part` the carrier that the parts of this object have.
void assign_carrier(Step& step, Part& part) {
  const PlantDefinition& plant = step.get_plant();
  const std::uint16_t pool =
      plant.objects[step.get_index()].initial_carrier_pool;
  if (part.carrier_pool == pool) return;
  return_carrier(step, part);
  part.carrier_pool = pool;
  if (pool != kNoIndex)
    send_inventory_message(step, plant.pools[pool],
                           InventoryStep::kCarrierLoan);
}

Part adopt_part(Step& step, Part part) {
  if (part.unit_count == 0) part = create_part(step, part.id);
  part.is_adopted = true;
  auto& totals = step.upsert_record<TotalsRecord>();
  totals.entered_units += part.unit_count;
  totals.adopted_units += part.unit_count;
  return part;
}

// Unlike admit_part, this is no passage of a reader, and the job is in progress
// with `remaining_share` left.
void append_delivered_part(Step& step, const PlacementRecord& placement,
                           double remaining_share) {
  Slot slot = placement.slot;
  // A trace ends here, since the body was in no object just before.
  if (slot.part.unit_count == 0) slot.set_previous_object(kNoObject);
  if (placement.delivery == Delivery::kAdopted)
    slot.part = adopt_part(step, slot.part);
  slot.part.is_overdue = false;
  slot.arrival_time = step.get_time();
  assign_carrier(step, slot.part);
  ++step.get_core().admitted_count;
  begin_stay(step, slot);
  if (!step.has_type(ObjectType::kAgv)) {
    if (step.is_station()) start_job(step, slot);
    const Duration clock = step.get_core().work_clock;
    const Duration time = step.has_type(ObjectType::kTransfer)
                              ? step.get_input_links()[0].delay
                              : slot.ready_clock - clock;
    slot.ready_clock = clock + static_cast<Duration>(static_cast<double>(time) *
                                                     remaining_share);
  }
  hold_slot(step, slot);
  step.append_slot() = slot;
  if (is_presence_recorded(step, slot.part.id))
    report_location(step, slot.part.id);
}

void append_kept_part(Step& step, Slot slot) {
  // A route assigns its vehicles in order.
  const std::uint32_t count = step.get_core().part_count;
  if (slot.vehicle != kNoIndex && count > 0 &&
      step.get_slot(count - 1).stage == Stage::kWaiting) {
    return_vehicle(step, slot);
    slot.stage = Stage::kWaiting;
  }
  hold_slot(step, slot);
  step.append_slot() = slot;
}

using SlotsById =
    std::map<std::pair<std::uint64_t, std::uint64_t>, std::optional<Slot>>;

// Empties the slots. Returns those of the parts in `placements`, and withdraws
// all other parts, also in transit.
SlotsById clear_contents(Step& step,
                         const std::vector<PlacementRecord>& placements) {
  SlotsById slots;
  for (const PlacementRecord& placement : placements)
    slots[{placement.slot.part.id.high, placement.slot.part.id.low}];
  while (step.get_core().part_count > 0) {
    const std::uint32_t last = step.get_core().part_count - 1;
    const PartId id = step.get_slot(last).part.id;
    if (const auto entry = slots.find({id.high, id.low});
        entry != slots.end()) {
      entry->second = step.remove_last_slot();
    } else {
      withdraw_part(step, last);
    }
  }
  step.get_view().visit_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& record) {
        const PartId id = record.identity.id;
        if (id == PartId{} || slots.contains({id.high, id.low})) return;
        withdraw_in_transit(step, &record);
        report_withdrawal(step, id);
      });
  return slots;
}

// Returns the parts that an inventory of this object withdraws.
std::set<std::pair<std::uint64_t, std::uint64_t>> collect_unlisted_ids(
    const StateView& state) {
  std::set<std::pair<std::uint64_t, std::uint64_t>> ids;
  if (state.find_record<InventoryRecord>() == nullptr) return ids;
  for (const PartId& id : list_part_ids(state)) ids.emplace(id.high, id.low);
  const auto erase_id = [&](const PartId& id) { ids.erase({id.high, id.low}); };
  state.visit_records<ComponentRecord>(
      [&](auto, const auto& record) { erase_id(record.slot.part.id); });
  state.visit_records<PlacementRecord>(
      [&](auto, const auto& record) { erase_id(record.slot.part.id); });
  state.visit_records<PartClaimRecord>(
      [&](auto, const auto& record) { erase_id(record.id); });
  return ids;
}

std::vector<Slot> copy_parts(
    const StateView& state,
    const std::set<std::pair<std::uint64_t, std::uint64_t>>& ids) {
  std::vector<Slot> slots;
  if (ids.empty()) return slots;
  const auto append_slot = [&](const Slot& slot) {
    if (ids.contains({slot.part.id.high, slot.part.id.low}))
      slots.push_back(slot);
  };
  visit_held_parts(state,
                   [&](const Slot& slot, Holding) { append_slot(slot); });
  state.visit_records<InTransitRecord>(
      [&](std::uint32_t key, const InTransitRecord& record) {
        append_slot(copy_part_in_transit(state, key, record));
      });
  return slots;
}

void record_omitted_ids(Step& step, const std::vector<Slot>& slots) {
  extract_records<OmittedIdRecord>(step, [](const auto&) { return true; });
  std::size_t count = 0;
  for (const Slot& slot : slots) {
    if (is_real_id(step.get_plant(), slot.part.id) &&
        count++ < kMaxOmittedIdCount)
      step.append_record(OmittedIdRecord{slot.part.id});
  }
}

// Returns those of the parts `ids` that have counted as a job of the area in
// which they are, or to which their side branch returns.
std::int64_t count_marked_parts(
    const Step& step,
    const std::set<std::pair<std::uint64_t, std::uint64_t>>& ids) {
  const PlantDefinition& plant = step.get_plant();
  if (!plant.has_exit_marks) return 0;
  const ObjectDefinition* object = &step.get_object();
  for (std::size_t length = 0;
       length < kMaxBranchLength && object->is_in_side_branch &&
       !object->outputs.empty();
       ++length)
    object = &plant.objects[object->outputs[0].peer];
  return std::ranges::count_if(
      copy_parts(step.get_view(), ids), [&](const Slot& slot) {
        return plant.area_profiles[object->area].has_exit_mark(
            slot.get_exit_marks());
      });
}

}  // namespace

std::vector<PartId> list_part_ids(const StateView& state) {
  std::vector<PartId> ids;
  for (std::uint32_t position = 0;
       position < std::min(state.get_core().part_count, kMaxCensusPartCount);
       ++position) {
    const Part& part = state.get_slot(position).part;
    if (part.unit_count > 0) ids.push_back(part.id);
  }
  state.visit_records<ComponentRecord>(
      [&](std::uint32_t, const ComponentRecord& record) {
        ids.push_back(record.slot.part.id);
      });
  state.visit_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& record) {
        if (record.identity.id != PartId{}) ids.push_back(record.identity.id);
      });
  return ids;
}

bool can_list_all_parts(const StateView& state) {
  return state.get_core().part_count <= kMaxCensusPartCount &&
         state.copy_record<ExpectedArrivalRecord>().part_count <=
             state.count_records<InTransitRecord>();
}

void answer_claim(Step& step, const Message& claim) {
  const PlacementRecord copy = copy_part(step.get_view(), claim.part.id);
  if (copy.delivery == Delivery::kNone) return;
  step.append_record(PartClaimRecord{claim.part.id, claim.flag
                                                        ? ClaimPurpose::kRemoval
                                                        : ClaimPurpose::kMove});
  if (claim.flag) return;
  Message delivery =
      create_part_message(step, MessageKind::kInventory, copy.slot);
  delivery.flag = copy.delivery == Delivery::kAdopted;
  send_inventory_message(step, claim.number, InventoryStep::kDelivery,
                         delivery);
}

void store_delivery(Step& step, const Message& delivery) {
  const auto* const record = step.get_view().search_records<PlacementRecord>(
      [&](std::uint32_t, const PlacementRecord& other) {
        return other.slot.part.id == delivery.part.id;
      });
  // Speculation can deliver a part that is not requested.
  if (record == nullptr) return;
  PlacementRecord& placement = step.modify_record(record);
  placement.slot.part = delivery.part;
  placement.delivery = delivery.flag ? Delivery::kAdopted : Delivery::kMoved;
  placement.slot.packed_history = delivery.number;
  placement.slot.high_exit_marks = delivery.high_exit_marks;
}

bool reserve_serial_number(Step& step, std::uint64_t serial_number) {
  const PartId next_id = create_next_id(step);
  if (is_real_id(step.get_plant(),
                 PartId::generate_id(step.get_index(), serial_number)))
    return true;
  // A source has numbered the part that it supplies next.
  const bool has_next_part =
      step.get_core().part_count > 0 && step.get_slot(0).part.unit_count == 0;
  const std::uint64_t first_unused =
      next_id.get_serial_number() - has_next_part;
  if (serial_number < first_unused) return false;
  step.set_tracking_flag(kHasSerialOffset, true);
  step.upsert_record<SerialOffsetRecord>().offset +=
      serial_number + 1 - first_unused;
  if (has_next_part &&
      !is_real_id(step.get_plant(), step.get_slot(0).part.id)) {
    step.modify_slot(0).part.id =
        PartId::generate_id(step.get_index(), serial_number + 1);
  }
  return true;
}

void record_carrier_loan(Step& step) {
  advance_clocks(step);
  ++step.upsert_record<LoanRecord>().count;
  update_activity_and_timer(step);
}

void offer_unlisted_parts(Step& step) {
  const StateView state = step.get_view();
  for (const Slot& slot : copy_parts(state, collect_unlisted_ids(state)))
    offer_omitted_body(step, slot);
}

void report_corrections(Step& step) {
  const StateView state = step.get_view();
  const bool is_inventory = state.find_record<InventoryRecord>() != nullptr;
  const auto unlisted_ids = collect_unlisted_ids(state);
  std::int64_t gain = -std::ssize(unlisted_ids);
  std::vector<Slot*> moved_slots;
  bool has_placements = is_inventory;
  bool has_unknown_bodies = false;
  state.visit_records<PlacementRecord>(
      [&](std::uint32_t, const PlacementRecord& record) {
        if (record.delivery == Delivery::kNone) return;
        has_placements = true;
        if (record.slot.get_previous_object() == kNoObject) {
          ++gain;
          has_unknown_bodies = true;
        } else {
          moved_slots.push_back(&step.modify_record(&record).slot);
        }
      });
  report_move_paths(step, moved_slots);
  const auto former = state.copy_record<ListingRecord>();
  ListingRecord listing = {
      .time = step.get_time(),
      .marked_count = count_marked_parts(step, unlisted_ids),
      .identified_count = std::ranges::count_if(
          unlisted_ids,
          [&](const auto& id) {
            return is_real_id(step.get_plant(),
                              {.high = id.first, .low = id.second});
          }),
      .has_baseline = former.has_baseline != 0 || former.is_collected != 0};
  if (step.get_object().has_completion_sensor &&
      state.get_core().part_count > 0 &&
      state.get_slot(0).stage == Stage::kFinished) {
    const PartId id = state.get_slot(0).part.id;
    const auto* const claim = state.find_record_by_id<PartClaimRecord>(id);
    const bool is_unconfirmed =
        state.copy_record<GateRecord>(kCompletionGate).get_count_difference() >
        0;
    const bool is_unlisted = unlisted_ids.contains({id.high, id.low});
    listing.counted_count =
        is_unlisted && !is_unconfirmed && listing.identified_count == 0;
    if (claim != nullptr ? claim->purpose != ClaimPurpose::kRemoval
                         : is_unconfirmed && is_unlisted)
      revoke_completion(step);
  }
  if (is_inventory) {
    step.upsert_record<ListingRecord>() = listing;
    record_omitted_ids(step, listing.has_baseline != 0
                                 ? copy_parts(step.get_view(), unlisted_ids)
                                 : std::vector<Slot>());
  }
  if (has_placements)
    report_placement(step, is_inventory, gain, has_unknown_bodies);
}

void place_parts(Step& step) {
  const bool replaces_contents =
      step.get_view().find_record<InventoryRecord>() != nullptr;
  step.erase_all_records<InventoryRecord>();
  const auto placements = extract_records<PlacementRecord>(
      step, [](const PlacementRecord&) { return true; });
  const auto claims = extract_records<PartClaimRecord>(
      step, [](const PartClaimRecord&) { return true; });
  if (!replaces_contents && placements.empty() && claims.empty())
    return settle_gates(step);
  advance_clocks(step);
  const std::vector<PartId> former_ids = list_part_ids(step.get_view());
  for (const PartClaimRecord& claim : claims) release_claimed_part(step, claim);
  SlotsById kept_slots;
  if (replaces_contents) {
    kept_slots = clear_contents(step, placements);
    step.erase_all_records<MissingPartsRecord>();
  }
  // As for initial parts, the jobs end evenly spread.
  const double phase = convert_to_uniform(step.draw_bits(
      Purpose::kInitialProgress, step.get_core().admitted_count + 1));
  for (const PlacementRecord& placement : placements) {
    const PartId& id = placement.slot.part.id;
    if (auto kept = std::exchange(kept_slots[{id.high, id.low}], {})) {
      append_kept_part(step, *kept);
    } else if (placement.delivery != Delivery::kNone) {
      const double share = (step.get_core().part_count + phase) /
                           static_cast<double>(placements.size());
      append_delivered_part(step, placement,
                            placement.is_in_inventory != 0 ? share : 1);
    }
  }
  if (list_part_ids(step.get_view()) != former_ids)
    record_discrepancy(step, Discrepancy::kManualCorrection);
  settle_gates(step);
  schedule_flow(step);
  // Revokes the credits for the slots that are now occupied.
  if (step.get_core().part_count + step.get_core().granted_count >
      step.get_capacity())
    advance_object(step);
}

void record_transit_marks(Step& step, const Message& announcement) {
  const Slot slot = {.part = announcement.part,
                     .arrival_time = step.get_time(),
                     .packed_history = announcement.number,
                     .high_exit_marks = announcement.high_exit_marks};
  if (slot.get_exit_marks() != 0 &&
      find_announcement(step.get_view(), slot) != nullptr)
    step.append_record(TransitMarksRecord{slot.part.id, slot.get_exit_marks()});
}

void erase_transit_marks(Step& step, PartId sent_id) {
  if (const auto* const record =
          step.get_view().find_record_by_id<TransitMarksRecord>(sent_id))
    step.erase_record(record);
}

void discard_withdrawn_arrival(Step& step, Part part, Time send_time) {
  step.upsert_record<WithdrawalRecord>().unit_count += part.unit_count;
  return_carrier(step, part);
  record_transit_time(step, send_time);
}

}  // namespace twinwarp::plant
