#include "plant/tracking/directory.h"

#include "plant/flow/area_exits.h"
#include "plant/flow/flow.h"
#include "plant/flow/jobs.h"
#include "plant/flow/transit_time.h"
#include "plant/inventory/inventory_records.h"
#include "plant/orders/orders.h"
#include "plant/resources/loans.h"
#include "plant/tracking/splits.h"

namespace twinwarp::plant {
namespace {

// The parts of a source have their homes among this many objects after it.
constexpr std::uint64_t kHomeSpread = 256;
// A home object erases a departure beyond either limit.
constexpr std::size_t kMaxDepartureCount = 256;
constexpr Duration kMaxDepartureAge = 7 * kDay;

const ObjectDefinition* find_origin(const PlantDefinition& plant,
                                    const PartId& id) {
  return id.is_generated() && id.get_origin() < plant.objects.size()
             ? &plant.objects[id.get_origin()]
             : nullptr;
}

void send_update(Step& step, PartId id, ObjectIndex location,
                 DepartureReason reason) {
  step.send_message(get_home_object(step.get_plant(), id), 0,
                    {.kind = MessageKind::kLocationUpdate,
                     .link = static_cast<std::uint16_t>(reason),
                     .number = location,
                     .part = {.id = id}});
}

void append_departure(Step& step, const DepartureRecord& departure) {
  step.append_record(departure);
  std::size_t count = step.get_view().count_records<DepartureRecord>();
  for (;; --count) {
    const auto* const oldest = step.get_view().find_record<DepartureRecord>();
    const Time time = oldest->time;
    // The state at the end of an instant has all of its departures.
    if (time == departure.time || (count <= kMaxDepartureCount &&
                                   departure.time - time <= kMaxDepartureAge)) {
      return;
    }
    step.erase_record(oldest);
    step.upsert_record<EvictionRecord>().time = time;
  }
}

void update_location(Step& step, const Event& event, const Message& message) {
  const PartId& id = message.part.id;
  // No lookup has erased the former departure of an ID that an order reuses.
  if (!has_directory(step) && message.number != kNoObject) {
    step.erase_records<DepartureRecord>(
        [&](auto, const DepartureRecord& record) { return record.id == id; });
  }
  const auto* const entry =
      step.get_view().find_record_by_id<DirectoryRecord>(id);
  if (message.number != kNoObject) {
    if (entry == nullptr || entry->location == kNoObject) {
      report_new_id(step, id, message.number);
    }
    (entry != nullptr ? step.modify_record(entry)
                      : step.append_record(DirectoryRecord{id}))
        .location = message.number;
    return;
  }
  if (entry != nullptr) {
    step.erase_record(entry);
  } else if (const auto* const departure =
                 step.get_view().find_record_by_id<DepartureRecord>(id)) {
    step.erase_record(departure);
  }
  const auto reason = static_cast<DepartureReason>(message.link);
  if (has_departure_record(step.get_plant(), id)) {
    append_departure(step, {id, event.time, event.sender, reason});
  }
}

SightingStage classify_departure(const DepartureRecord& departure,
                                 ObjectIndex reader, bool can_recall) {
  switch (departure.reason) {
    case DepartureReason::kShipped:
      return can_recall ? SightingStage::kRecalled : SightingStage::kShipped;
    case DepartureReason::kJoined:
      return SightingStage::kShipped;
    case DepartureReason::kScrapped:
      return SightingStage::kScrapped;
    case DepartureReason::kRenamed:
      // What `reader` took for an error in this ID was another body.
      return departure.object == reader ? SightingStage::kUnread
                                        : SightingStage::kUnknown;
    default:
      return SightingStage::kAdoptable;
  }
}

// Reserves the ID if the reader may give it to a part.
void answer_lookup(Step& step, ObjectIndex reader, const Message& request) {
  const PartId& id = request.part.id;
  const StateView state = step.get_view();
  ObjectIndex holder = kNoObject;
  SightingStage stage = SightingStage::kUnknown;
  if (const auto* const entry = state.find_record_by_id<DirectoryRecord>(id)) {
    holder = entry->location;
    stage = holder != kNoObject ? SightingStage::kLocated
                                : SightingStage::kUnusable;
  } else if (!is_real_id(step.get_plant(), id)) {
    stage = SightingStage::kUnusable;
  } else if (const auto* const departure =
                 state.find_record_by_id<DepartureRecord>(id)) {
    holder = departure->object;
    stage = classify_departure(*departure, reader, request.flag);
    // The body had only been taken off the line, so it was no job.
    if (departure->is_inferred != 0) {
      send_inventory_message(step, std::exchange(holder, kNoObject),
                             InventoryStep::kRecall,
                             {.flag = true, .number = 1});
      stage = SightingStage::kAdoptable;
    }
    if (has_reserved_id(stage)) step.erase_record(departure);
  }
  if (has_reserved_id(stage)) step.append_record(DirectoryRecord{id});
  step.send_message(reader, 0,
                    {.kind = MessageKind::kLookupReply,
                     .link = static_cast<std::uint16_t>(stage),
                     .number = holder,
                     .part = {.id = id}});
}

std::optional<std::uint32_t> find_position(const StateView& state,
                                           const PartId& id) {
  for (std::uint32_t position = 0; position < state.get_core().part_count;
       ++position) {
    if (state.get_slot(position).part.id == id) return position;
  }
  return std::nullopt;
}

const ComponentRecord* find_component(const StateView& state,
                                      const PartId& id) {
  return state.search_records<ComponentRecord>(
      [&](std::uint32_t, const ComponentRecord& record) {
        return record.slot.part.id == id;
      });
}

const InTransitRecord* find_transit_record(const StateView& state,
                                           const PartId& id) {
  return state.search_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& record) {
        return record.identity.id == id;
      });
}

// Returns the identity in a message, for a part that has it from now on.
Identity read_identity(const Step& step, const Message& message) {
  return {.id = message.part.id,
          .arrival_time = step.get_time(),
          .previous_object = message.number,
          .variant = message.part.variant,
          .color = message.part.color,
          .is_adopted = message.part.is_adopted != 0};
}

// Gives `identity` to the part `id`. Returns its slot as it was.
std::optional<Slot> replace_identity(Step& step, const PartId& id,
                                     const Identity& identity) {
  const StateView state = step.get_view();
  Slot former{};
  if (const auto position = find_position(state, id)) {
    former = state.get_slot(*position);
    assign_identity(step.modify_slot(*position), identity);
  } else if (const auto* const component = find_component(state, id)) {
    former = component->slot;
    assign_identity(step.modify_record(component).slot, identity);
  } else if (const auto* const record = find_transit_record(state, id)) {
    assign_identity(former, record->identity);
    step.modify_record(record).identity = identity;
  } else {
    return std::nullopt;
  }
  report_location(step, identity.id);
  return former;
}

// If the claimant sent `id` into this transfer again in the same instant, no
// InTransitRecord could tell the two parts apart.
bool was_just_sent(const Step& step, const PartId& id) {
  return step.get_view().search_records<InTransitRecord>(
             [&](std::uint32_t, const InTransitRecord& record) {
               return record.sent_id == id &&
                      record.send_time == step.get_time();
             }) != nullptr;
}

void replace_id(Step& step, const Slot& slot, PartId id,
                std::optional<DepartureReason> reason) {
  const PartId former_id = slot.part.id;
  replace_identity(step, former_id,
                   {.id = id,
                    .arrival_time = step.get_time(),
                    .variant = slot.part.variant,
                    .color = slot.part.color});
  rename_former_exits(step, former_id, id);
  if (reason) report_departure(step, former_id, *reason);
}

}  // namespace

ObjectIndex get_home_object(const PlantDefinition& plant, const PartId& id) {
  const ObjectDefinition* const origin = find_origin(plant, id);
  if (origin == nullptr || id.get_origin() >= plant.home_object_count) {
    return draw_random_bits(id.high, 0, Purpose::kRouting, id.low) %
           plant.home_object_count;
  }
  if (origin->type != ObjectType::kSource &&
      origin->former_type != ObjectType::kSource) {
    return id.get_origin();
  }
  return (id.get_origin() + id.get_serial_number() % kHomeSpread) %
         plant.home_object_count;
}

bool has_departure_record(const PlantDefinition& plant, const PartId& id) {
  const ObjectDefinition* const origin = find_origin(plant, id);
  return origin == nullptr ||
         (origin->type == ObjectType::kSource && origin->has_body_id_sensor);
}

void record_adoption(Step& step, const PartId& id, ObjectIndex object) {
  if (has_departure_record(step.get_plant(), id)) return;
  append_departure(step,
                   {id, step.get_time(), object, DepartureReason::kAdopted});
}

bool completes_order(const DepartureRecord& departure) {
  return departure.reason == DepartureReason::kShipped ||
         departure.reason == DepartureReason::kScrapped;
}

bool is_real_id(const PlantDefinition& plant, const PartId& id) {
  return has_departure_record(plant, id) &&
         (find_origin(plant, id) == nullptr ||
          id.get_serial_number() < kUnreadSerialOffset);
}

void register_initial_part(Step& step, const PartId& id) {
  if (!has_directory(step)) return;
  step.append_record(DirectoryRecord{.id = id, .location = step.get_index()});
}

void report_location(Step& step, PartId id) {
  send_update(step, id, step.get_index(), DepartureReason{});
}

void report_departure(Step& step, PartId id, DepartureReason reason) {
  send_update(step, id, kNoObject, reason);
}

void cancel_reservation(Step& step, const SightingRecord& sighting) {
  if (has_reserved_id(sighting.stage)) {
    report_departure(step, sighting.id,
                     sighting.stage == SightingStage::kRecalled
                         ? DepartureReason::kShipped
                         : DepartureReason::kRenamed);
  }
}

void handle_directory_message(Step& step, const Event& event,
                              const Message& message) {
  if (message.kind == MessageKind::kLookup) {
    answer_lookup(step, event.sender, message);
  } else {
    update_location(step, event, message);
  }
}

bool holds_part(const StateView& state, const PartId& id) {
  return find_position(state, id) || find_component(state, id) != nullptr;
}

// Cancels the job: the timer finds nothing to do when it fires.
std::optional<Slot> take_part(Step& step, const PartId& id) {
  const auto position = find_position(step.get_view(), id);
  if (!position || step.get_slot(*position).part.unit_count == 0) {
    return std::nullopt;
  }
  Slot slot = step.remove_slot(*position);
  if (slot.vehicle != kNoIndex) return_vehicle(step, slot);
  return slot;
}

bool is_awaiting_identity(const Step& step) {
  const StateView state = step.get_view();
  return step.get_object().type == ObjectType::kSink &&
         state.find_record<SightingRecord>() != nullptr &&
         state.find_record_by_id<PassageRecord>(state.get_slot(0).part.id) !=
             nullptr;
}

void announce_part(Step& step, const Event& event, const Message& message) {
  if (!has_directory(step) &&
      step.get_view().count_records<InTransitRecord>() >=
          kMaxListedTransitCount)
    return;
  step.set_tracking_flag(kHasAnnouncedParts, true);
  step.append_record(InTransitRecord{message.part.id, event.send_time,
                                     read_identity(step, message)},
                     encode_transit_key(message.part));
  if (has_directory(step)) report_location(step, message.part.id);
}

void apply_announcement(Step& step, Slot& arrival) {
  const auto* const record = find_announcement(step.get_view(), arrival);
  if (record == nullptr) return;
  assign_identity(arrival, record->identity);
  step.erase_record(record);
}

void rotate_transit_identities(Step& step, Slot& arrival) {
  Identity first = {.id = arrival.part.id,
                    .arrival_time = arrival.arrival_time,
                    .previous_object = arrival.get_previous_object(),
                    .variant = arrival.part.variant,
                    .color = arrival.part.color,
                    .is_adopted = arrival.part.is_adopted != 0};
  const Identity last = first;
  Identity* previous = &first;
  step.get_view().visit_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& record) {
        if (record.identity.id == PartId{}) return;
        *previous = record.identity;
        previous = &step.modify_record(&record).identity;
      });
  if (previous == &first) return;
  *previous = last;
  assign_identity(arrival, first);
  if (has_directory(step)) report_location(step, last.id);
}

void rename_part(Step& step, std::uint32_t position, PartId id,
                 std::optional<DepartureReason> reason) {
  replace_id(step, Slot(step.get_slot(position)), id, reason);
  // An exchange may take `id` away before the part leaves this source.
  if (has_orders(step.get_view())) {
    step.modify_slot(position).part =
        start_order(step, step.get_slot(position).part);
  }
}

bool name_anonymous_part(Step& step, PartId id) {
  const PlantDefinition& plant = step.get_plant();
  for (std::uint32_t position = 0; position < step.get_core().part_count;
       ++position) {
    if (is_real_id(plant, step.get_slot(position).part.id)) continue;
    rename_part(step, position, id, DepartureReason::kRenamed);
    return true;
  }
  const auto* const record = step.get_view().search_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& other) {
        return !is_real_id(plant, other.identity.id);
      });
  if (record == nullptr) return false;
  Slot slot{};
  assign_identity(slot, record->identity);
  replace_id(step, slot, id, DepartureReason::kRenamed);
  return true;
}

void send_claim(Step& step, ObjectIndex holder, PartId id,
                std::optional<std::uint32_t> position, bool is_surplus) {
  if (position) {
    const PartId offered_id = step.get_slot(*position).part.id;
    step.upsert_record<OfferedIdRecord>().id = offered_id;
    step.send_message(holder, 0,
                      create_part_message(step, MessageKind::kOffer,
                                          step.get_slot(*position)));
  }
  step.send_message(holder, 0,
                    {.kind = MessageKind::kClaim,
                     .flag = !position,
                     .link = is_surplus,
                     .part = {.id = id}});
}

void handle_claim_message(Step& step, const Event& event,
                          const Message& message) {
  if (message.kind == MessageKind::kOffer) {
    step.upsert_record<OfferRecord>(event.sender) = {
        read_identity(step, message)};
    return;
  }
  std::optional<Identity> offer;
  if (const auto* record =
          step.get_view().find_record<OfferRecord>(event.sender)) {
    offer = record->identity;
    step.erase_record(record);
  }
  // A locked object may have offered the claimed identity to another.
  std::optional<Slot> slot;
  ClaimOutcome outcome = message.flag ? kRelocated : kExchanged;
  if (!step.get_core().has_tracking_flag(kIsLocked)) {
    if (message.flag) {
      slot = take_part(step, message.part.id);
      if (find_transit_record(step.get_view(), message.part.id) != nullptr)
        outcome = kInTransit;
    } else if (offer && !was_just_sent(step, message.part.id)) {
      slot = replace_identity(step, message.part.id, *offer);
      const auto position = find_position(step.get_view(), offer->id);
      if (slot && slot->part.unit_count > 0 && position && message.link != 0) {
        withdraw_part(step, *position);
        outcome = kExchangedAndWithdrawn;
      } else if (slot && position) {
        record_overtaken_queue(step, event.sender, *position);
      }
    }
  }
  Message reply = create_part_message(step, MessageKind::kClaimReply,
                                      slot.value_or(Slot{}));
  reply.flag = slot.has_value();
  reply.link = outcome;
  step.send_message(event.sender, 0, reply);
}

std::optional<PartId> complete_exchange(Step& step, const Message& reply) {
  const auto* const record = step.get_view().find_record<OfferedIdRecord>();
  if (record == nullptr) return std::nullopt;
  const PartId offered_id = record->id;
  step.erase_record(record);
  if (!reply.flag) return std::nullopt;
  replace_identity(step, offered_id, read_identity(step, reply));
  return offered_id;
}

}  // namespace twinwarp::plant
