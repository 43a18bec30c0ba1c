#include "plant/flow/flow.h"

#include <algorithm>
#include <optional>

#include "plant/changes/thresholds.h"
#include "plant/flow/area_exits.h"
#include "plant/flow/jobs.h"
#include "plant/flow/routing.h"
#include "plant/flow/transfer_pauses.h"
#include "plant/flow/transit_time.h"
#include "plant/inventory/placement.h"
#include "plant/resources/availability.h"
#include "plant/resources/crews.h"
#include "plant/resources/loans.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

using Request = OutputState::Request;

// Speculation can deliver more parts and releases than there were grants.
void settle_credits(AnyStep auto& step, std::uint16_t input,
                    std::uint32_t count) {
  InputState& state = step.get_input(input);
  count = std::min(count, state.granted_count);
  state.granted_count -= count;
  if (!is_component_input(step, input)) {
    step.get_core().granted_count -= count;
  }
}

void receive_part(AnyStep auto& step, const Event& event,
                  const Message& message) {
  settle_credits(step, message.link, 1);
  if (event.depth == 0) {
    step.get_core().part_microseconds +=
        step.get_time() / kMicrosecond - event.send_time / kMicrosecond;
  }
  Slot arrival = {.part = message.part,
                  .arrival_time = event.send_time,
                  .packed_history = message.number,
                  .high_exit_marks = message.high_exit_marks};
  if (step.get_core().has_tracking_flag(kHasAnnouncedParts) &&
      step.get_view().template count_records<InTransitRecord>() > 0)
      [[unlikely]] {
    // Passing a copy keeps `arrival` in registers.
    Slot announced = arrival;
    if (step.get_plant().has_exit_marks)
      erase_transit_marks(step, announced.part.id);
    apply_announcement(step, announced);
    if (announced.part.id == PartId{})
      return discard_withdrawn_arrival(step, announced.part, event.send_time);
    if (event.send_time == step.get_time() &&
        step.has_type(ObjectType::kTransfer))
      rotate_transit_identities(step, announced);
    arrival = announced;
  }
  if (is_component_input(step, message.link)) {
    step.append_record(ComponentRecord{arrival}, message.link);
    if (has_directory(step)) report_location(step, arrival.part.id);
  } else {
    admit_part(step, arrival);
    if (event.depth == 0 && step.has_type(ObjectType::kTransfer)) {
      step.modify_slot(step.get_core().part_count - 1).ready_clock +=
          sum_transfer_pauses(step.get_view(), event.send_time,
                              step.get_time());
      record_transit_time(step, event.send_time);
    }
  }
}

// With max_count=0, releases all credits.
void release_credits(AnyStep auto& step, std::size_t output, bool is_reply,
                     std::uint32_t max_count = 0) {
  std::uint32_t count = step.get_output(output).credit_count;
  if (max_count > 0) count = std::min(count, max_count);
  step.get_output(output).credit_count -= count;
  const Link& link = step.get_output_links()[output];
  step.send_message(link.peer, 0,
                    {.kind = MessageKind::kRelease,
                     .flag = is_reply,
                     .link = link.peer_link,
                     .number = count});
}

// A buffer without slots first revokes the credits that it has passed on,
// because a part that is already on its way could not leave again.
void handle_revocation(AnyStep auto& step, const Message& message) {
  if (!step.kHasSpecialRules || step.get_capacity() != 0 ||
      message.number > 0 || step.get_core().granted_count == 0) {
    return release_credits(step, message.link, true, message.number);
  }
  step.template upsert_record<DeferredRevocationRecord>(message.link);
  step.set_tracking_flag(kHasDeferredRevocation, true);
  for (std::size_t input = 0; input < step.get_input_count(); ++input) {
    InputState& state = step.get_input(input);
    if (state.granted_count == 0 || state.is_revoking) continue;
    state.is_revoking = true;
    step.send_over_link(step.get_input_links()[input],
                        {.kind = MessageKind::kRevoke});
  }
}

bool has_deferred_revocation(AnyStep auto& step) {
  return step.kHasSpecialRules &&
         step.get_core().has_tracking_flag(kHasDeferredRevocation);
}

void complete_revocations(Step& step) {
  if (step.get_core().granted_count > 0) return;
  step.get_view().visit_records<DeferredRevocationRecord>(
      [&](std::uint32_t output, const auto&) {
        release_credits(step, output, true);
      });
  step.erase_all_records<DeferredRevocationRecord>();
  step.set_tracking_flag(kHasDeferredRevocation, false);
}

bool is_entry_suspended(AnyStep auto& step) {
  return (step.has_condition(kStopped) && !is_idle_gate(step)) ||
         (step.has_condition(kOffShift) && !step.is_station()) ||
         (step.has_condition(kIsRemoved) && step.get_object().is_avoidable);
}

// Revoking and granting credits would each take the transfer's travel time, so
// its sender keeps them.
void report_transfer_status(AnyStep auto& step) {
  const bool is_suspended = is_entry_suspended(step);
  const Core& core = step.get_core();
  const auto withheld_count = static_cast<std::uint32_t>(
      std::clamp<std::int64_t>(std::int64_t{core.part_count} +
                                   core.granted_count - step.get_capacity(),
                               0, std::min(core.granted_count, kMaxGrantSize)));
  // The linear profiles would not report the next count.
  if (withheld_count > 0 && !step.has_condition(kHasOverrides | kIsRevised))
    static_cast<Step&>(step).reload_object();
  if (withheld_count !=
      step.get_view().template copy_record<WithheldCreditsRecord>().count) {
    step.template upsert_record<WithheldCreditsRecord>().count = withheld_count;
  } else if (step.get_input(0).is_suspended == is_suspended) {
    return;
  }
  step.get_input(0).is_suspended = is_suspended;
  const Link& link = step.get_input_links()[0];
  step.send_message(link.peer, 0,
                    {.kind = MessageKind::kTransferStatus,
                     .flag = is_suspended,
                     .link = link.peer_link,
                     .number = withheld_count});
}

bool is_admitting(AnyStep auto& step) {
  if (!step.kIsGeneral) return true;
  const Core& core = step.get_core();
  return (!is_entry_suspended(step) || step.has_type(ObjectType::kTransfer)) &&
         find_closed_gate(step.get_view(), kReaderGate) == nullptr &&
         !(core.has_tracking_flag(kIsTracked) &&
           (step.get_view().template find_record<MissingPartsRecord>() !=
                nullptr ||
            is_above_reported_level(step)));
}

// Returns the variant and color in the last request of `input` to a buffer
// without slots.
std::optional<Part> find_requested_part(Step& step, std::size_t input) {
  const auto* const record =
      step.get_view().find_record<RequestedPartRecord>(input);
  if (record == nullptr) return std::nullopt;
  return record->get_part();
}

bool has_same_route_attributes(const Part& left, const Part& right) {
  return left.variant == right.variant && left.color == right.color;
}

// The same for the part that it admits next.
std::optional<Part> find_requested_part(Step& step) {
  for (std::size_t input = 0; input < step.get_input_count(); ++input) {
    if (step.get_input(input).granted_count > 0)
      return find_requested_part(step, input);
  }
  const std::optional<std::size_t> input = find_next_request(step);
  return input ? find_requested_part(step, *input) : std::nullopt;
}

// The buffer has reserved a slot only on the route of the requested part.
[[gnu::noinline]] void send_part_credit(Step& step, std::size_t input) {
  const std::optional<Part> part = find_requested_part(step, input);
  if (!part) return send_credits(step, input, 1);
  ++step.get_input(input).granted_count;
  step.send_over_link(step.get_input_links()[input],
                      {.kind = MessageKind::kPartCredit, .part = *part});
}

// A reader grants no credit ahead of its sighting.
bool has_reader_successor(const Step& step) {
  return step.is_live() &&
         std::ranges::any_of(step.get_object().outputs, [&](const Link& link) {
           return step.get_plant().objects[link.peer].has_body_id_sensor;
         });
}

// Returns the output that the requested part must take, if there is one.
std::optional<std::size_t> find_requested_output(Step& step) {
  if (step.get_core().granted_count > 0 || has_reader_successor(step))
    return std::nullopt;
  const std::optional<Part> part = find_requested_part(step);
  return part ? find_required_output(step, *part) : std::nullopt;
}

// Whether the part that a buffer without slots admits next would wait in it for
// the reader of a preferred output.
bool awaits_preferred_reader(Step& step) {
  if (step.get_object().routing != Routing::kFirstFree ||
      !find_next_request(step))
    return false;
  for (std::size_t output = 0; output < step.get_core().output_count;
       ++output) {
    if (step.get_output(output).has_usable_credit()) break;
    if (await_sighting(step, output)) return true;
  }
  return false;
}

// Returns how many parts may be here or have a credit to come here.
std::uint32_t compute_slot_limit(AnyStep auto& step) {
  if (!is_admitting(step) || has_deferred_revocation(step)) return 0;
  const std::uint32_t capacity = step.get_capacity();
  if (!step.kHasSpecialRules ||
      (capacity != 0 && !step.get_object().reserves_exit)) {
    return capacity;
  }

  if (capacity != 0) {
    if (has_reader_successor(step)) return capacity;
  } else if (const auto output = find_requested_output(step)) {
    return step.get_output(*output).has_usable_credit() ? 1 : 0;
  } else if (step.is_tracked() && awaits_preferred_reader(step)) {
    return 0;
  }
  // The limit is the space beyond the exit.
  std::uint32_t credit_count = 0;
  for (const OutputState& output : step.get_view().get_outputs()) {
    if (output.has_usable_credit())
      credit_count += output.credit_count - output.withheld_count;
  }
  return std::min(credit_count, std::max(capacity, 1U));
}

void grant_credits(AnyStep auto& step) {
  const std::uint32_t limit = compute_slot_limit(step);
  Core& core = step.get_core();
  const auto count_free_slots = [&] {
    return std::int64_t{limit} - core.part_count - core.granted_count;
  };
  const std::span inputs = step.get_input_links();
  bool has_requests = false;
  for (std::size_t input = 0; input < step.get_input_count(); ++input) {
    InputState& state = step.get_input(input);
    const CreditMode mode = inputs[input].credit_mode;
    const std::int64_t free_count = count_free_slots();
    if (!step.kIsLinear && mode == CreditMode::kOnRequest) {
      has_requests |= state.request_order != 0;
    } else if (is_component_input(step, input)) {
      if (state.granted_count == 0 &&
          step.get_view().template find_record<ComponentRecord>(input) ==
              nullptr) {
        send_credits(step, input, 1);
      }
    } else if (free_count > 0) {
      if (mode == CreditMode::kBatched && state.granted_count > 0) continue;
      const auto count = static_cast<std::uint32_t>(std::min<std::int64_t>(
          free_count, kMaxGrantSize - state.granted_count));
      if (count == 0) continue;
      core.granted_count += count;
      send_credits(step, input, count);
    } else if (free_count < 0 && state.granted_count > 0 &&
               !state.is_revoking &&
               !(step.is_tracked() && has_served_push(step))) {
      // Granting credits again would take the link's delay, so those within the
      // limit are only withheld; see report_transfer_status.
      const bool has_delay = inputs[input].delay > 0;
      if (has_delay && core.granted_count <= limit) continue;
      state.is_revoking = true;
      const std::uint32_t count = has_delay ? core.granted_count - limit : 0;
      step.send_over_link(inputs[input],
                          {.kind = MessageKind::kRevoke, .number = count});
    }
  }
  while (has_requests && count_free_slots() > 0) {
    const std::optional<std::size_t> input = find_next_request(step);
    if (!input) break;
    step.get_input(*input).request_order = 0;
    ++core.granted_count;
    if (step.kHasSpecialRules && step.get_capacity() == 0 &&
        step.get_object().may_route_requests) {
      send_part_credit(step, *input);
    } else {
      send_credits(step, *input, 1);
    }
  }
}

// Withdraws the requests that named another part, so that the next part
// names itself.
[[gnu::cold, gnu::noinline]] void reset_part_requests(Step& step) {
  for (std::size_t output = 0; output < step.get_core().output_count;
       ++output) {
    if (step.get_plant()
            .objects[step.get_output_links()[output].peer]
            .may_route_requests)
      step.get_output(output).request = Request::kNone;
  }
}

// The requests and credits of a buffer without slots cover only one part.
void update_forwarded_part(Step& step) {
  constexpr auto kKey = RequestedPartRecord::kForwardedKey;
  const std::optional<Part> part = find_requested_part(step);
  const std::optional<Part> former = find_requested_part(step, kKey);
  if (!part || (former && has_same_route_attributes(*part, *former))) return;
  step.upsert_record<RequestedPartRecord>(kKey) = {part->variant, part->color};
  reset_part_requests(step);
  for (std::size_t output = 0; output < step.get_core().output_count;
       ++output) {
    const Link& link = step.get_output_links()[output];
    if (link.credit_mode == CreditMode::kOnRequest &&
        step.get_plant().objects[link.peer].may_route_requests &&
        step.get_output(output).credit_count > 0) {
      release_credits(step, output, false);
    }
  }
}

// A buffer without slots passes requests on, so that it can grant a credit for
// the one that it gets. Returns whether it needs its credits.
bool forward_requests(AnyStep auto& step) {
  if (!step.kHasSpecialRules || step.get_capacity() != 0) return false;
  if (step.get_object().may_route_requests && step.get_core().part_count == 0)
    update_forwarded_part(step);
  if (!is_admitting(step)) return false;
  const Core& core = step.get_core();
  const bool is_expecting_part =
      core.granted_count > 0 || find_next_request(step) ||
      std::any_of(step.get_object().inputs.begin(),
                  step.get_object().inputs.end(), [](const Link& link) {
                    return link.credit_mode != CreditMode::kOnRequest;
                  });
  if (is_expecting_part && core.part_count == 0 &&
      (core.granted_count == 0 ||
       step.get_object().routing == Routing::kFirstFree)) {
    const std::optional<Part> part = find_requested_part(step);
    if (part && !has_reader_successor(step)) {
      request_output(step, *part);
    } else {
      select_free_output(step, part.value_or(Part{}));
    }
  }
  return is_expecting_part && core.part_count == 0;
}

// A credit for a shared slot must not be kept, or other senders would starve.
void release_shared_credits(AnyStep auto& step) {
  std::optional<std::size_t> kept_output;
  if (forward_requests(step)) {
    kept_output = find_requested_output(step);
    if (!kept_output) return;
  }
  const std::span outputs = step.get_output_links();
  for (std::size_t output = 0; output < outputs.size(); ++output) {
    if (outputs[output].credit_mode == CreditMode::kOnRequest &&
        step.get_output(output).credit_count > 0 && output != kept_output) {
      release_credits(step, output, false);
    }
  }
}

void queue_request(AnyStep auto& step, const Message& message) {
  std::uint32_t last_order = 0;
  for (std::size_t input = 0; input < step.get_input_count(); ++input) {
    last_order = std::max<std::uint32_t>(last_order,
                                         step.get_input(input).request_order);
  }
  if (step.get_input(message.link).request_order == 0)
    step.get_input(message.link).request_order = last_order + 1;
  if (step.kHasSpecialRules && step.get_capacity() == 0) {
    step.template upsert_record<RequestedPartRecord>(message.link) = {
        message.part.variant, message.part.color};
  }
  if (!message.flag) return;
  if (!step.get_core().has_tracking_flag(kIsLocked)) grant_credits(step);
  if (step.get_input(message.link).request_order != 0) {
    step.send_over_link(step.get_input_links()[message.link],
                        {.kind = MessageKind::kBusy});
  }
}

// Delays the next part if it would leave now. The kernel limits the
// events of one instant, which filling or draining a large buffer would exceed.
[[gnu::cold, gnu::noinline]] void interrupt_burst(Step& step) {
  if (!finish_first_job(step) || is_station(step.get_object().type)) return;
  const Duration clock = step.get_core().work_clock;
  Duration resume_clock = clock + 1;
  if (step.is_live() && step.get_send_count() >= kMaxBurstSize) {
    auto& burst = step.upsert_record<BurstRecord>();
    // A series may contain pauses of 1 ns.
    if (clock > burst.resume_clock + kMillisecond) burst.part_count = 0;
    burst.part_count += kMaxBurstSize;
    resume_clock = burst.resume_clock =
        clock + get_burst_pause(burst.part_count);
  }
  Slot& next = step.modify_slot(0);
  next.stage = Stage::kInProgress;
  next.ready_clock = resume_clock;
}

bool forms_batches(const AnyStep auto& step) {
  return step.kHasSpecialRules && step.get_parameters().batch_size > 1;
}

std::uint32_t select_leaving_part(const AnyStep auto& step) {
  return forms_batches(step) ? select_batch_part(step) : 0;
}

// If this is inlined, every hand-off unpacks and repacks the bit-fields.
[[gnu::noinline]] Part clear_area_flags(Part part) {
  part.is_inspected_in_area = part.has_failed_in_area = false;
  return part;
}

// Returns the number of parts that have left by `output`.
std::uint64_t send_part(AnyStep auto& step, std::uint32_t position,
                        std::size_t output, Duration delay) {
  const Link& link = step.get_output_links()[output];
  if (link.crosses_areas && step.get_plant().has_exit_marks) [[unlikely]] {
    record_area_exit(step, position, link.peer);
  }
  Slot slot = end_stay(step, position);
  if (forms_batches(step)) count_batch_part(step, slot.part);
  if (link.crosses_areas) slot.part = clear_area_flags(slot.part);
  Message message = create_part_message(step, MessageKind::kPart, slot);
  message.link = link.peer_link;
  step.send_message(link.peer, delay, message);
  if (delay > 0 && step.is_live()) {
    step.send_message(link.peer, 0,
                      TransitMessage{.arrival_time = step.get_time() + delay});
    message.kind = MessageKind::kAnnouncement;
    step.send_message(link.peer, 0, message);
  }
  OutputState& state = step.get_output(output);
  --state.credit_count;
  return ++state.sent_count;
}

void record_selected_output(Step& step) {
  if (step.get_object().routing != Routing::kPercentage ||
      (step.get_core().part_count == 0 && step.get_capacity() > 0)) {
    return;
  }
  const std::size_t output = select_fixed_output(step, Part{});
  step.upsert_record<SelectedOutputRecord>().output = output;
}

void finish_event(AnyStep auto& step) {
  if (!step.is_running() || (step.kHasSpecialRules && step.get_capacity() == 0))
    record_selected_output(step);
  if (has_deferred_revocation(step)) complete_revocations(step);
  release_shared_credits(step);
  if (step.kHasSpecialRules && step.has_type(ObjectType::kTransfer)) {
    report_transfer_status(step);
    record_transfer_pause(step);
  }
  grant_credits(step);
  if (step.is_tracked()) [[unlikely]] {
    report_reader_vacancy(step);
  }
  if (step.kIsGeneral && step.get_core().has_tracking_flag(kHasThresholds))
    check_thresholds(step);
  update_activity_and_timer(step);
}

// A failure ends what a SpecializedStep assumes.
[[gnu::noinline]] void finish_event_with_failure(Step& step) {
  begin_failure(step);
  finish_event(step);
}

}  // namespace

void send_credits(AnyStep auto& step, std::size_t input, std::uint32_t count) {
  step.get_input(input).granted_count += count;
  step.send_over_link(step.get_input_links()[input],
                      {.kind = MessageKind::kCredit, .number = count});
}

std::optional<std::size_t> find_next_request(AnyStep auto& step) {
  std::optional<std::size_t> next;
  for (std::size_t input = 0; input < step.get_input_count(); ++input) {
    const std::uint32_t order = step.get_input(input).request_order;
    if (order == 0) continue;
    if (step.get_object().has_merge_priority &&
        input < step.get_object().priority_input_count) {
      return input;
    }
    if (!next || order < step.get_input(*next).request_order) next = input;
  }
  return next;
}

void receive_credits(AnyStep auto& step, std::size_t output,
                     std::uint32_t count) {
  step.get_output(output).credit_count += count;
  step.get_output(output).request = Request::kNone;
}

void receive_part_credit(Step& step, const Message& message) {
  receive_credits(step, message.link, 1);
  const std::optional<Part> part =
      step.get_core().part_count > 0
          ? step.get_slot(select_leaving_part(step)).part
          : find_requested_part(step);
  if (part && !has_same_route_attributes(*part, message.part))
    release_credits(step, message.link, false);
}

bool release_part(AnyStep auto& step) {
  if (step.is_tracked() && is_awaiting_verdict(step)) [[unlikely]] {
    return false;
  }
  if (retire_first_part(step)) return true;
  // The search for a batch's color may visit every part.
  if (forms_batches(step) && awaits_all_outputs(step)) return false;
  const std::uint32_t position = select_leaving_part(step);
  const std::optional<std::size_t> output =
      select_output(step, step.get_slot(position));
  if (!output) return false;
  const Duration delay = step.get_output_links()[*output].delay;
  if (send_part(step, position, *output, delay) % kMaxBurstSize == 0) {
    interrupt_burst(step);
  }
  if (!step.kIsLinear && step.get_object().may_abandon_requests) [[unlikely]] {
    reset_part_requests(step);
  }
  return true;
}

void force_hand_off(Step& step, std::size_t output, Duration delay) {
  const bool is_rework = output >= step.get_object().count_regular_outputs();
  force_job_end(step, is_rework ? Verdict::kRework : Verdict::kPass);
  send_part(step, select_leaving_part(step), output, delay);
}

void handle_link_message(AnyStep auto& step, const Event& event,
                         const Message& message) {
  switch (message.kind) {
    case MessageKind::kPart:
      return receive_part(step, event, message);
    case MessageKind::kRequest:
      return queue_request(step, message);
    case MessageKind::kRelease:
      if (message.flag) step.get_input(message.link).is_revoking = false;
      return settle_credits(step, message.link, message.number);
    case MessageKind::kCredit:
      return receive_credits(step, message.link, message.number);
    case MessageKind::kBusy:
      if (step.get_output(message.link).request == Request::kSent) {
        step.get_output(message.link).request = Request::kQueued;
      }
      return;
    case MessageKind::kRevoke:
      return handle_revocation(step, message);
    default:
      return expedite_job(step);
  }
}

void admit_part(AnyStep auto& step, const Slot& arrival) {
  Slot& slot =
      step.append_slot() = {.part = arrival.part,
                            .arrival_time = arrival.arrival_time,
                            .packed_history = arrival.packed_history,
                            .high_exit_marks = arrival.high_exit_marks};
  if (slot.part.is_overdue) slot.part.is_overdue = false;
  ++step.get_core().admitted_count;
  begin_stay(step, slot);
  if (!has_directory(step)) return;
  report_location(step, arrival.part.id);
  if (step.kIsGeneral && step.get_object().has_body_id_sensor)
    count_passage(step, arrival.part.id);
}

Message create_part_message(const AnyStep auto& step, MessageKind kind,
                            const Slot& slot) {
  return {.kind = kind,
          .high_exit_marks = slot.high_exit_marks,
          .number = slot.arrival_time == step.get_time()
                        ? slot.packed_history
                        : (slot.packed_history & ~Slot::kObjectMask) |
                              step.get_index(),
          .part = slot.part};
}

void advance_object(AnyStep auto& step) {
  if (step.is_tracked() && !reconcile_evidence(step)) [[unlikely]] {
    return;
  }
  if (step.kIsGeneral && step.has_type(ObjectType::kCrew)) [[unlikely]] {
    assign_crew_members(step);
  } else if (step.is_running()) {
    if (step.kHasSpecialRules && is_pool(step.get_object().type)) {
      serve_borrowers(step);
    } else {
      while (finish_first_job(step) &&
             !(step.is_tracked() &&
               (is_below_reported_level(step) || is_awaiting_identity(step))) &&
             release_part(step)) {
      }
    }
  }
  if (step.get_core().work_until_failure <= 0) [[unlikely]] {
    return finish_event_with_failure(step);
  }
  finish_event(step);
}

template void handle_link_message(Step&, const Event&, const Message&);
template void admit_part(Step&, const Slot&);
template Message create_part_message(const Step&, MessageKind, const Slot&);
template void receive_credits(Step&, std::size_t, std::uint32_t);
template void send_credits(Step&, std::size_t, std::uint32_t);
template std::optional<std::size_t> find_next_request(Step&);
template bool release_part(Step&);
template void advance_object(Step&);

}  // namespace twinwarp::plant
