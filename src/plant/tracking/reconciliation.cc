#include "plant/tracking/reconciliation.h"

#include <algorithm>
#include <bit>

#include "plant/definition/sensor_values.h"
#include "plant/flow/flow.h"
#include "plant/flow/jobs.h"
#include "plant/inventory/placement.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/discrepancies.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/missed_reads.h"
#include "plant/tracking/outages.h"
#include "plant/tracking/pacing.h"
#include "plant/tracking/report_rate.h"
#include "plant/tracking/saturation.h"
#include "plant/tracking/search.h"
#include "plant/tracking/sighting_queue.h"
#include "plant/tracking/sink_output.h"
#include "plant/tracking/splits.h"
#include "plant/tracking/statuses.h"

namespace twinwarp::plant {
namespace {

using Level = SearchLevel;

// Collisions within one instant are over after this many attempts.
constexpr std::uint32_t kQuickAttemptCount = 8;
constexpr Duration kMaxRetryDelay = 4 * kSecond;
constexpr Duration kTransitRetryDelay = kSecond;
// A request to another LP may cost a network round trip, during which simulated
// time stands still. So that no sensor can make the twin fall behind the clock,
// each is charged with simulated time, and a gate pauses while it is ahead by
// more than a burst. See journal/tracking.md.
constexpr Duration kCrossingTime = 50 * kMillisecond;
constexpr Duration kMaxBurstTime = kSecond;
// Completions for which there is no part make a source with a reader supply an
// unread one only beyond either limit. Usually the model has sent the part down
// another branch, and the next one takes its turn.
constexpr std::int64_t kMaxBacklogCount = 2;
constexpr Duration kMaxBacklogTime = 5 * kMinute;
// More unknown IDs in a row than this are bodies that the model lacks.
constexpr std::uint64_t kMaxMisreadCount = 2;

AttemptRecord& modify_attempt(Step& step) {
  return step.upsert_record<AttemptRecord>();
}

void reset_attempt(Step& step) {
  AttemptRecord& attempt = modify_attempt(step);
  attempt = {.rate_limit_time = attempt.rate_limit_time,
             .serial_number = attempt.serial_number};
}

void delay_attempt(Step& step, Duration delay) {
  modify_attempt(step).retry_time = step.get_time() + delay;
  step.send_message(step.get_index(), delay,
                    {.kind = MessageKind::kTrackingTimer});
}

// The delay is random, so that two searches do not collide again and again.
void schedule_retry(Step& step) {
  AttemptRecord& attempt = modify_attempt(step);
  if (attempt.failure_count++ == 0)
    attempt.first_failure_time = step.get_time();
  const Duration limit = std::min(
      Duration{1} << 2 * std::min(attempt.failure_count, 16U), kMaxRetryDelay);
  const auto delay = static_cast<Duration>(
      1 + step.draw_bits(Purpose::kRetryDelay, step.get_time()) % limit);
  attempt.level = Level::kPrediction;
  delay_attempt(step, delay);
}

bool is_retry_pending(Step& step) {
  const auto attempt = step.get_view().copy_record<AttemptRecord>();
  return attempt.retry_time > step.get_time() ||
         attempt.rate_limit_time > step.get_time() + kMaxBurstTime;
}

// Returns the number of jobs that have been reported and have not ended.
std::int64_t count_backlog(Step& step) {
  const auto* const gate =
      step.get_view().find_record<GateRecord>(kCompletionGate);
  return gate != nullptr
             ? std::max<std::int64_t>(-gate->get_count_difference(), 0)
             : 0;
}

// Requires: there is a sighting.
SightingRecord& modify_sighting(Step& step) {
  return step.upsert_record<SightingRecord>();
}

bool has_sighting(Step& step) {
  return step.get_view().find_record<SightingRecord>() != nullptr;
}

// Whether a counter directly before this reader supplies a part for each body.
// If the reader adopted one, that part would be pushed through and ship unread,
// and be adopted in turn.
bool is_supplied_by_counter(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  const Link* const input = find_only_input(object);
  return (object.is_main_flow_reader || object.is_in_side_branch) &&
         input != nullptr &&
         step.get_plant().objects[input->peer].has_completion_sensor;
}

// Whether the sighted body cannot be a part that has a real ID. One that has
// shipped is a reused tag, or has returned to a reader that it had passed.
bool needs_anonymous_part(Step& step) {
  const SightingStage stage =
      step.get_view().copy_record<SightingRecord>().stage;
  return stage == SightingStage::kUnknown || stage == SightingStage::kShipped ||
         (stage == SightingStage::kRecalled &&
          step.get_object().is_main_flow_reader &&
          !is_supplied_by_counter(step));
}

// Whether the sighted body has returned from a reported repair, to which the
// model has sent another part while it shipped this one.
bool is_return_from_repair(Step& step) {
  const ObjectDefinition& object = step.get_object();
  return step.get_view().copy_record<SightingRecord>().stage ==
             SightingStage::kRecalled &&
         object.section.is_in_reported_loop && object.is_main_flow_reader &&
         object.section.loop_sink == kNoObject;
}

// Whether this reader has been sighting the IDs that the model has.
bool is_in_sequence(Step& step) {
  const auto* const record = step.get_view().find_record<SequenceRecord>();
  return record != nullptr && record->absent_id_count <= kMaxMisreadCount;
}

// Whether this reader of a repair branch has sighted a body that the model has
// let pass the inspection. Another part takes the rework link in its place, so
// that the failure counts once and the number of parts stays the same.
bool needs_reworked_part(Step& step) {
  const auto sighting = step.get_view().copy_record<SightingRecord>();
  return is_repair_reader(step) &&
         (sighting.stage == SightingStage::kKnown ||
          sighting.stage == SightingStage::kLocated ||
          sighting.stage == SightingStage::kScrapped ||
          sighting.stage == SightingStage::kRecalled);
}

// Whether a part enters here if no modeled one can plausibly have arrived.
bool can_enter_part(Step& step, bool is_for_sighting) {
  if (!is_for_sighting) {
    return is_content_undetermined(step, kCompletionGate) ||
           may_hide_initial_queue(step);
  }
  const auto sighting = step.get_view().copy_record<SightingRecord>();
  return (has_reserved_id(sighting.stage) && !needs_reworked_part(step)) ||
         (sighting.id == kFailedReadId &&
          is_content_undetermined(step, kReaderGate));
}

// Returns the position of the last part to arrive, if it has not been sighted.
std::optional<std::uint32_t> find_unsighted_part(Step& step) {
  const std::uint32_t count = step.get_core().part_count;
  if (count == 0 || step.get_view().find_record_by_id<PassageRecord>(
                        step.get_slot(count - 1).part.id) == nullptr) {
    return std::nullopt;
  }
  return count - 1;
}

void confirm_sighting(Step& step, PartId passed_id) {
  erase_overtaken_record(step, modify_sighting(step).id);
  const SightingRecord sighting = modify_sighting(step);
  // Parts without a real ID before it may not have existed.
  const bool is_in_order =
      passed_id == sighting.id && is_real_id(step.get_plant(), passed_id) &&
      step.get_view()
              .search_records<PassageRecord>(
                  [&](std::uint32_t, const PassageRecord& passage) {
                    return passage.id == passed_id ||
                           !is_real_id(step.get_plant(), passage.id);
                  })
              ->id == passed_id;
  // A failed read or a single unknown ID may be for an earlier passage.
  // So may the next ID, if the order changes behind an outage.
  if ((sighting.stage <= SightingStage::kLocated || !is_in_sequence(step)) &&
      (find_outage_difference(step).value_or(0) <= 0 || is_order_fixed(step))) {
    discard_earlier_passages(step, passed_id);
  }
  const bool has_passed_open_gate =
      sighting.stage == SightingStage::kNew &&
      step.get_view().find_record_by_id<PassageRecord>(passed_id)->was_forced ==
          0;
  if (is_in_order &&
      (sighting.stage == SightingStage::kNew || is_order_restored(step))) {
    confirm_sequence(step, has_passed_open_gate);
  }
  clear_settled_difference(step);
  record_sighted_id(step, sighting.id);
  confirm_passage(step, passed_id);
  reset_attempt(step);
}

void discard_sighting(Step& step) {
  cancel_reservation(step, SightingRecord(modify_sighting(step)));
  discard_evidence(step, kReaderGate);
  reset_attempt(step);
}

// No modeled part can be the body of the oldest sighting.
void mark_adoptable(Step& step) {
  if (modify_sighting(step).stage == SightingStage::kRecalled) {
    step.send_message(modify_sighting(step).holder, 0,
                      {.kind = MessageKind::kRecall,
                       .part = {.id = modify_sighting(step).id}});
  }
  SightingRecord& sighting = modify_sighting(step);
  sighting.stage = sighting.stage == SightingStage::kMisread
                       ? SightingStage::kUnread
                       : SightingStage::kAdoptable;
}

void handle_failed_pull(Step& step) {
  const bool is_for_sighting = modify_attempt(step).is_for_sighting;
  if (is_for_sighting ? !has_sighting(step) : count_backlog(step) == 0) return;
  if (can_enter_part(step, is_for_sighting) ||
      (is_for_sighting && has_reserved_id(modify_sighting(step).stage))) {
    if (is_for_sighting) return mark_adoptable(step);
    step.upsert_record<MissingPartsRecord>().count = 1;
    report_adoption(step);
  } else if (!is_for_sighting) {
    discard_evidence(step, kCompletionGate);
    record_discrepancy(step, Discrepancy::kEarlyCompletion);
  } else if (modify_sighting(step).stage == SightingStage::kKnown) {
    modify_sighting(step).needs_relocation = true;
  } else if (modify_sighting(step).stage == SightingStage::kShipped &&
             find_closed_gate(step.get_view(), kCompletionGate) != nullptr) {
    // The counter would pull the next body, which would then be early too.
    modify_sighting(step) = {.id = kFailedReadId,
                             .stage = SightingStage::kAdoptable};
  } else {
    discard_sighting(step);
  }
}

// No level lets the search succeed.
void handle_failed_search(Step& step, SearchKind kind) {
  if (kind == SearchKind::kPull) {
    handle_failed_pull(step);
  } else if (kind == SearchKind::kName) {
    if (has_sighting(step)) {
      if (modify_sighting(step).stage == SightingStage::kUnknown &&
          is_in_sequence(step)) {
        modify_sighting(step).stage = SightingStage::kMisread;
      } else {
        mark_adoptable(step);
      }
    }
  } else if (step.get_core().part_count > 0) {
    remove_unaccounted_part(step);
  } else if (has_sighting(step)) {
    discard_sighting(step);
  }
  reset_attempt(step);
}

// The reading that explains this evidence may come from a sensor with a later
// clock. Returns whether the search is repeated at its current level for that.
bool await_other_sensors(Step& step) {
  const Time now = step.get_time();
  const Duration tolerance = step.get_plant().clock_tolerance;
  Time& start_time = step.upsert_record<ToleranceRecord>().start_time;
  start_time = std::min(start_time, now);
  const Duration elapsed = now - start_time;
  if (elapsed >= tolerance) return false;
  const Duration delay =
      std::min(1 + std::max(3 * elapsed, tolerance / 16), tolerance - elapsed);
  delay_attempt(step, delay);
  return true;
}

// Whether the model may have sent the sighted, known body into another branch.
bool may_have_bypassed_reader(Step& step) {
  const auto sighting = step.get_view().copy_record<SightingRecord>();
  return (!step.get_object().is_main_flow_reader ||
          step.get_object().has_rework_output) &&
         !is_repair_reader(step) && sighting.stage == SightingStage::kKnown &&
         sighting.holder != kNoObject;
}

// Repeats a search that has found nothing at its next level.
void escalate_search(Step& step, const SearchResult& result) {
  if (result.next_level == Level::kNone)
    return handle_failed_search(step, result.kind);
  if (result.next_level < Level::kSideBranch || !await_other_sensors(step))
    modify_attempt(step).level = result.next_level;
}

// Before a push contradicts a gate, weaker evidence yields.
void escalate_push(Step& step, const SearchResult& result) {
  if (result.next_level < Level::kSparseGate)
    return escalate_search(step, result);
  if (step.get_view().find_record<MissingPartsRecord>() != nullptr) {
    withdraw_surplus_bodies(step);
    return reset_attempt(step);
  }
  if (discard_estimate(step)) return reset_attempt(step);
  if (result.next_level < Level::kGate || result.next_level == Level::kNone ||
      !is_counter_ahead_of_ids(step)) {
    return escalate_search(step, result);
  }
  if (await_other_sensors(step)) return;
  skip_count(step);
  record_discrepancy(step, Discrepancy::kEarlyCompletion);
  reset_attempt(step);
}

// Whether completions have waited long enough for a part; see kMaxBacklogCount.
bool is_backlog_overdue(Step& step) {
  const AttemptRecord attempt = modify_attempt(step);
  return count_backlog(step) > kMaxBacklogCount ||
         (attempt.failure_count > 0 &&
          step.get_time() - attempt.first_failure_time >= kMaxBacklogTime);
}

// Before a pull contradicts a gate, the modeled content and routing yield.
void escalate_pull(Step& step, const SearchResult& result) {
  if (result.next_level < Level::kGate) return escalate_search(step, result);
  const bool is_for_sighting = modify_attempt(step).is_for_sighting;
  if (result.next_level == Level::kGate && can_move_surplus(step)) {
    if (!await_other_sensors(step)) move_surplus_upstream(step);
    return;
  }
  if (can_enter_part(step, is_for_sighting) ||
      (is_for_sighting && needs_anonymous_part(step))) {
    if (is_for_sighting || !await_other_sensors(step))
      handle_failed_search(step, result.kind);
    return;
  }
  if (result.next_level == Level::kPartCount) {
    if (is_for_sighting && !needs_reworked_part(step))
      return handle_failed_search(step, result.kind);
    if (!is_backlog_overdue(step)) return schedule_retry(step);
    if (is_for_sighting) return handle_failed_search(step, result.kind);
  }
  if (result.next_level == Level::kGate && is_for_sighting &&
      may_have_bypassed_reader(step)) {
    if (await_other_sensors(step)) {
      // The body may move meanwhile, so the retry looks it up again.
      modify_sighting(step).stage = SightingStage::kNew;
      return;
    }
    if (!is_upstream_object(step, modify_sighting(step).holder))
      return handle_failed_search(step, result.kind);
  }
  escalate_search(step, result);
}

void apply_search_result(Step& step, const SearchResult& result) {
  if (result.outcome == SearchOutcome::kFound) {
    // A buffer without slots has only got a credit, which it may lose again. If
    // that reset the level, its pushes and pulls could alternate forever.
    if (result.kind == SearchKind::kPush && step.get_parameters().capacity == 0)
      return;
    if (result.kind == SearchKind::kName && has_sighting(step)) {
      modify_sighting(step).stage = SightingStage::kKnown;
    }
    return reset_attempt(step);
  }
  if (result.outcome == SearchOutcome::kInconclusive &&
      (modify_attempt(step).failure_count < kQuickAttemptCount ||
       result.next_level > Level::kGate)) {
    return schedule_retry(step);
  }
  switch (result.kind) {
    case SearchKind::kPull:
      return escalate_pull(step, result);
    case SearchKind::kPush:
      return escalate_push(step, result);
    case SearchKind::kName:
      return escalate_search(step, result);
  }
}

// Within one LP, only a backlog of more than a burst is charged. It still moves
// far faster than the line.
Duration get_search_charge(Step& step, const SearchResult& result) {
  constexpr int kMinSearchesPerPart = 100;
  if (result.crossing_count > 0 || count_backlog(step) <= kMaxBurstSize) {
    return result.crossing_count * kCrossingTime;
  }
  return std::min(kMillisecond,
                  get_part_interval(step.get_object(), step.get_parameters()) /
                      kMinSearchesPerPart);
}

void charge_requests(Step& step, Duration charge) {
  if (charge == 0) return;
  const Time now = step.get_time();
  AttemptRecord& attempt = modify_attempt(step);
  attempt.rate_limit_time = std::max(attempt.rate_limit_time, now) + charge;
  const Time resume_time = attempt.rate_limit_time - kMaxBurstTime;
  if (resume_time <= now) return;
  step.send_message(step.get_index(), resume_time - now,
                    {.kind = MessageKind::kTrackingTimer});
}

void handle_search_result(Step& step, const SearchResult& result) {
  apply_search_result(step, result);
  charge_requests(step, get_search_charge(step, result));
}

// Charges a claim and its lookup. A sighting of the expected body needs no
// claim, so only conflicts are limited.
void charge_claim(Step& step, const SightingRecord& sighting) {
  const PlantDefinition& plant = step.get_plant();
  Duration charge = 0;
  for (const ObjectIndex receiver :
       {get_home_object(plant, sighting.id), sighting.holder}) {
    if (plant.objects[receiver].lp != plant.objects[step.get_index()].lp)
      charge += kCrossingTime;
  }
  charge_requests(step, charge);
}

// The functions that return bool return whether they have done something.

bool run_search(Step& step, SearchKind kind, bool is_for_sighting,
                SearchArgument argument = {}) {
  if (is_retry_pending(step)) return false;
  if (kind == SearchKind::kPull) {
    const bool is_limited =
        can_enter_part(step, is_for_sighting) &&
        !(is_for_sighting &&
          (modify_sighting(step).stage == SightingStage::kMisread ||
           modify_sighting(step).stage == SightingStage::kScrapped ||
           is_return_from_repair(step) || is_recovering(step, kReaderGate)));
    const auto sighting = step.get_view().copy_record<SightingRecord>();
    const bool has_holder = is_for_sighting &&
                            sighting.stage == SightingStage::kKnown &&
                            sighting.holder != kNoObject;
    argument = std::bit_cast<SearchArgument>(PullLimit{
        get_max_skipped_time(step), is_limited || can_move_surplus(step),
        has_holder, has_holder ? sighting.holder : 0,
        is_for_sighting && needs_anonymous_part(step),
        is_for_sighting && is_return_from_repair(step)});
  }
  AttemptRecord& attempt = modify_attempt(step);
  attempt.is_for_sighting = is_for_sighting;
  if (const std::optional<SearchResult> result = start_search(
          step, kind, attempt.level, ++attempt.serial_number, argument)) {
    handle_search_result(step, *result);
  }
  return true;
}

bool request_lookup(Step& step, PartId id) {
  if (is_retry_pending(step)) return false;
  step.set_tracking_flag(kIsLocked, true);
  // The first sighting of a main flow may be an old value of the register.
  const bool can_recall = step.get_object().type != ObjectType::kSource &&
                          (step.get_object().is_in_side_branch ||
                           !modify_sighting(step).is_first) &&
                          (!is_order_fixed(step) ||
                           step.get_object().section.loop_sink != kNoObject);
  step.send_message(
      get_home_object(step.get_plant(), id), get_search_delay(step),
      {.kind = MessageKind::kLookup, .flag = can_recall, .part = {.id = id}});
  return true;
}

void handle_lookup_reply(Step& step, const Message& reply) {
  step.set_tracking_flag(kIsLocked, false);
  const SightingRecord update = {
      .id = reply.part.id,
      .holder = reply.number,
      .stage = static_cast<SightingStage>(reply.link)};
  if (!has_sighting(step) || modify_sighting(step).id != update.id) {
    return cancel_reservation(step, update);
  }
  // Another reader has sighted the ID in this instant, and gives it to a part.
  if (update.stage == SightingStage::kUnusable &&
      is_real_id(step.get_plant(), update.id) &&
      modify_attempt(step).failure_count < kQuickAttemptCount) {
    return schedule_retry(step);
  }
  if (update.stage == SightingStage::kLocated &&
      modify_sighting(step).stage == SightingStage::kNew) {
    step.upsert_record<SequenceRecord>().absent_id_count = 0;
  }
  SightingRecord& sighting = modify_sighting(step);
  sighting.holder = update.holder;
  sighting.stage = update.stage;
  if (update.stage == SightingStage::kLocated) {
    // An exchange would put the next ID behind the reader too, and so on.
    sighting.needs_relocation |= has_passed_early(step, update.holder);
    return;
  }
  if (const auto* const record =
          step.get_view().find_record<SequenceRecord>()) {
    ++step.modify_record(record).absent_id_count;
  }
  if (has_reserved_id(update.stage)) return;
  const bool is_shipped = update.stage == SightingStage::kShipped;
  if (is_shipped && sighting.is_first) discard_sighting(step);
  record_discrepancy(
      step, is_shipped ? Discrepancy::kShippedId : Discrepancy::kUnknownId,
      update.id);
}

bool request_claim(Step& step, std::optional<std::uint32_t> position) {
  const SightingRecord sighting = modify_sighting(step);
  if (sighting.stage != SightingStage::kLocated) {
    return request_lookup(step, sighting.id);
  }
  modify_sighting(step).stage = SightingStage::kKnown;
  charge_claim(step, sighting);
  step.set_tracking_flag(kIsLocked, true);
  send_claim(
      step, sighting.holder, sighting.id, position,
      position && is_surplus_part(step, step.get_slot(*position).part.id));
  return true;
}

void handle_claim_reply(Step& step, const Message& reply) {
  step.set_tracking_flag(kIsLocked, false);
  const bool is_relocation = reply.link == kRelocated;
  const std::optional<PartId> passed_id = complete_exchange(step, reply);
  if (reply.link == kInTransit && has_sighting(step) &&
      is_upstream_object(step, modify_sighting(step).holder)) {
    // A later pull brings the body, once it has arrived in its transfer.
    modify_sighting(step).needs_relocation = false;
    delay_attempt(step, kTransitRetryDelay);
  } else if (!reply.flag) {
    if (modify_attempt(step).failure_count < kQuickAttemptCount) {
      schedule_retry(step);
    } else if (has_sighting(step)) {
      modify_sighting(step).stage = SightingStage::kUnusable;
    }
  } else if (is_relocation) {
    record_discrepancy(step, Discrepancy::kRelocated, reply.part.id);
    admit_part(step, {.part = reply.part,
                      .arrival_time = step.get_time(),
                      .packed_history = reply.number,
                      .high_exit_marks = reply.high_exit_marks});
  } else if (passed_id) {
    record_discrepancy(step, Discrepancy::kExchanged, reply.part.id);
    record_overtaking(step, *passed_id, reply.link == kExchangedAndWithdrawn);
    if (has_sighting(step) &&
        step.get_view().find_record_by_id<PassageRecord>(*passed_id)) {
      confirm_sighting(step, *passed_id);
    }
  }
}

// Gives the sighted ID to the part at `position`, if it can have it.
bool identify_part(Step& step, const SightingRecord& sighting,
                   std::uint32_t position) {
  const PartId passed_id = step.get_slot(position).part.id;
  switch (sighting.stage) {
    case SightingStage::kKnown:
    case SightingStage::kLocated:
      return request_claim(step, position);
    case SightingStage::kUnknown:
    case SightingStage::kMisread:
    case SightingStage::kUnread:
      rename_part(step, position, sighting.id, DepartureReason::kRenamed);
      break;
    case SightingStage::kScrapped:
      // The model scrapped the wrong body, or one too early.
      rename_part(step, position, sighting.id, DepartureReason::kScrapped);
      record_discrepancy(step, Discrepancy::kExchanged, sighting.id);
      break;
    case SightingStage::kRecalled:
      // A reused tag, or else the model shipped the wrong body.
      rename_part(step, position, sighting.id, std::nullopt);
      step.send_message(sighting.holder, 0,
                        {.kind = MessageKind::kRecall,
                         .flag = true,
                         .part = {.id = passed_id}});
      record_discrepancy(step, Discrepancy::kExchanged, sighting.id);
      break;
    default:
      break;
  }
  // That this part, which others have overtaken, is the body is only a guess.
  if (erase_overtaken_record(step, passed_id) &&
      step.get_object().section.loop_sink == kNoObject) {
    count_possible_duplicate(step);
  }
  confirm_sighting(step, passed_id);
  return true;
}

// Brings a part here for `sighting`.
bool fetch_part(Step& step, const SightingRecord& sighting) {
  const bool is_located = sighting.stage == SightingStage::kLocated;
  const bool is_adoptable = sighting.stage == SightingStage::kAdoptable;
  if (has_free_slot(step)) {
    if (is_adoptable) {
      if (sighting.id == kFailedReadId)
        modify_sighting(step).id = create_next_id(step);
      enter_part(step, modify_sighting(step).id);
      const bool is_recalled =
          sighting.holder != kNoObject &&
          step.get_plant().objects[sighting.holder].type == ObjectType::kSink &&
          !step.get_plant().objects[sighting.holder].section.is_counted;
      if (!is_recalled && step.get_object().type != ObjectType::kSource) {
        count_possible_duplicate(step);
        // A body that was withdrawn upstream has only changed its section.
        if (sighting.holder == kNoObject ||
            sighting.holder == step.get_index() ||
            !step.get_plant().objects[sighting.holder].has_completion_sensor ||
            step.get_object().section.loop_sink != kNoObject)
          balance_content(step, -1);
      }
      return true;
    }
    if (sighting.needs_relocation &&
        (is_located || sighting.stage == SightingStage::kKnown)) {
      return request_claim(step, std::nullopt);
    }
  }
  if (is_located) modify_sighting(step).stage = SightingStage::kKnown;
  const bool has_credit = step.get_core().granted_count > 0;
  // Only a pull can use a credit that the sender has. The gate revokes it.
  if (has_credit && !has_free_slot(step) &&
      (is_adoptable || sighting.needs_relocation)) {
    return false;
  }
  return run_search(
      step,
      has_credit || has_free_slot(step) ? SearchKind::kPull : SearchKind::kPush,
      true);
}

// A source supplies a body only for an ID that no part has or had.
bool serve_source_sighting(Step& step, SightingRecord sighting) {
  if (!has_reserved_id(sighting.stage) && sighting.id != kFailedReadId) {
    discard_sighting(step);
    count_contradiction(step, kReaderGate);
    return true;
  }
  discard_source_part(step);
  if (find_outage_difference(step).value_or(0) < -1 && has_free_slot(step)) {
    enter_part(step, create_next_id(step));
    return true;
  }
  sighting.stage = SightingStage::kAdoptable;
  return fetch_part(step, sighting);
}

// Whether a body that the model has scrapped or shipped is one more part here.
// If not, the next part is the one that has left.
bool is_additional_part(Step& step, SightingStage stage) {
  const StateView state = step.get_view();
  if (needs_reworked_part(step) || is_return_from_repair(step)) return false;
  if (stage == SightingStage::kScrapped) {
    return find_closed_gate(state, kCompletionGate) != nullptr &&
           step.get_object().is_unavoidable_reader;
  }
  return stage == SightingStage::kRecalled && !is_supplied_by_counter(step) &&
         (step.get_object().is_in_side_branch || (is_in_sequence(step)));
}

// Whether this reader has adopted a body, and is so close to a source that its
// clock may be the cause.
bool may_precede_source_reading(const Step& step) {
  const Section& section = step.get_object().section;
  return section.follows_source_reader &&
         section.travel_time < step.get_plant().clock_tolerance &&
         step.get_view().copy_record<TotalsRecord>().adopted_units > 0;
}

// Finds the part for `sighting`, whose ID has not passed this reader.
bool match_sighting(Step& step, const SightingRecord& sighting) {
  const std::optional<std::uint32_t> position = find_unsighted_part(step);
  if (is_additional_part(step, sighting.stage)) {
    mark_adoptable(step);
    return true;
  }
  // In a fixed order, a part without a real ID cannot have overtaken the next.
  if (sighting.stage == SightingStage::kUnknown && is_in_sequence(step) &&
      is_order_fixed(step)) {
    modify_sighting(step).stage = SightingStage::kMisread;
    return true;
  }
  const bool is_unread = sighting.stage == SightingStage::kUnread;
  // After a start, a part far upstream must not get the ID.
  if ((is_unread || sighting.stage == SightingStage::kUnknown) &&
      (!position ||
       is_real_id(step.get_plant(), step.get_slot(*position).part.id))) {
    // The counters on its way have counted the body, so the source supplies it.
    if (is_unread && step.get_object().section.follows_counter) {
      modify_attempt(step).level = Level::kPartCount;
    }
    if (position || is_in_sequence(step) || is_unread ||
        !is_content_undetermined(step, kReaderGate)) {
      return run_search(step, SearchKind::kName, true, sighting.id);
    }
  }
  if (position && sighting.stage != SightingStage::kAdoptable) {
    const PartId id = step.get_slot(*position).part.id;
    if (find_outage_difference(step).value_or(0) < 0) {
      discard_passage(step, id);
      return true;
    }
    if (is_presumed_missed(step, id)) {
      erase_overtaken_record(step, id);
      discard_passage(step, id);
      count_missed_read(step, id);
      // Where bodies can overtake, the counts of gates are better evidence.
      const Section& section = step.get_object().section;
      if (is_order_fixed(step) ||
          (section.supply_capacity == 0 && !section.has_unreported_scrap))
        count_unread_job(step, id);
      return true;
    }
    return identify_part(step, sighting, *position);
  }
  return fetch_part(step, sighting);
}

// Like match_sighting, for an ID that the model does not have.
bool match_after_outage(Step& step, const SightingRecord& sighting) {
  step.upsert_record<OutageRecord>(kReaderGate).has_passed_bodies = false;
  const StateView state = step.get_view();
  const std::optional<std::uint32_t> position = find_unsighted_part(step);
  const std::optional<std::int64_t> count_difference =
      find_outage_difference(step);
  // Behind another reader, the IDs set the content instead.
  const std::int64_t missing_count =
      state.find_record<SequenceRecord>() == nullptr
          ? state.copy_record<OutageRecord>(kReaderGate).missing_count
          : 0;
  const auto* const oldest = state.find_record<PassageRecord>();
  if (count_difference && *count_difference < (position ? 0 : -1)) {
    if (!position) return fetch_part(step, sighting);
    discard_passage(step, step.get_slot(*position).part.id);
  } else if (count_difference && *count_difference >= 0 && oldest != nullptr &&
             is_real_id(step.get_plant(), oldest->id)) {
    // The line is catching up with the bodies that have passed.
    const PartId id = oldest->id;
    cancel_reservation(step, sighting);
    confirm_sighting(step, id);
  } else if (missing_count < 0) {
    if (!position) return fetch_part(step, sighting);
    balance_content(step, 1);
    uncount_passages(step, withdraw_anonymous_parts(step, 1));
  } else if (!position && missing_count > 0) {
    mark_adoptable(step);
  } else {
    return match_sighting(step, sighting);
  }
  return true;
}

bool serve_sighting(Step& step) {
  const StateView state = step.get_view();
  const SightingRecord sighting = *state.find_record<SightingRecord>();
  if (state.find_record_by_id<PassageRecord>(sighting.id) != nullptr &&
      (sighting.stage <= SightingStage::kLocated ||
       holds_part(state, sighting.id))) {
    confirm_sighting(step, sighting.id);
    return true;
  }
  if (holds_part(state, sighting.id)) {
    discard_evidence(step, kReaderGate);
    return true;
  }
  if (sighting.stage == SightingStage::kNew) {
    if (is_retry_pending(step) ||
        (may_precede_source_reading(step) && await_other_sensors(step)))
      return false;
    return request_lookup(step, sighting.id);
  }
  if (step.get_object().type == ObjectType::kSource) {
    return serve_source_sighting(step, sighting);
  }
  if (is_recovering(step, kReaderGate) &&
      (sighting.stage == SightingStage::kUnknown ||
       (sighting.stage == SightingStage::kUnusable &&
        sighting.id == kFailedReadId))) {
    return match_after_outage(step, sighting);
  }
  return match_sighting(step, sighting);
}

bool serve_evidence(Step& step) {
  if (const auto* target = step.get_view().find_record<MissingPartsRecord>()) {
    return step.get_core().part_count > target->count
               ? run_search(step, SearchKind::kPush, false)
               : enter_missing_parts(step);
  }
  if (step.get_object().has_body_id_sensor && dequeue_sightings(step))
    return true;
  const bool has_backlog = count_backlog(step) > 0;
  if (!has_backlog && !has_sighting(step))
    step.erase_all_records<ToleranceRecord>();
  const bool has_part = step.get_core().part_count > 0;
  const bool can_complete =
      has_backlog && has_part && step.get_slot(0).stage != Stage::kFinished;
  // The part gets its ID before it can leave.
  if (has_sighting(step) && (!can_complete || find_unsighted_part(step))) {
    return serve_sighting(step);
  }
  if (can_complete) {
    count_skipped_work(step);
    force_job_end(step);
    if (withdraw_duplicate_part(step)) return true;
    // Whatever the calendar or a fault bit says.
    if (!step.get_core().is_running()) {
      // A rare sample may report jobs from before the stop.
      if (step.get_view()
              .copy_record<GateRecord>(kCompletionGate)
              .sampling_interval == 0) {
        record_discrepancy(step, Discrepancy::kUnexpectedWork);
      }
      release_part(step);
    }
    return true;
  }
  return has_backlog &&
         run_search(step, has_part ? SearchKind::kPush : SearchKind::kPull,
                    false);
}

}  // namespace

bool reconcile_evidence(Step& step) {
  while (!step.get_core().has_tracking_flag(kIsLocked)) {
    if (!step.is_live() || !serve_evidence(step)) {
      if (step.get_object().type == ObjectType::kAssembly) {
        settle_component_debts(step);
      }
      if (step.is_live() && step.get_object().type >= ObjectType::kBuffer)
        check_level_mismatch(step);
      if (step.is_live() && step.get_object().type == ObjectType::kSink)
        settle_sink_output(step);
      return true;
    }
  }
  return false;
}

void handle_tracking_message(Step& step, const Event& event,
                             const Message& message) {
  if (message.kind >= MessageKind::kUpstreamSearch &&
      message.kind <= MessageKind::kSearchReply) {
    if (const auto result = handle_search_message(step, event)) {
      handle_search_result(step, *result);
    }
    return;
  }
  if (!step.is_live()) return;
  switch (message.kind) {
    case MessageKind::kLookupReply:
      return handle_lookup_reply(step, message);
    case MessageKind::kClaimReply:
      return handle_claim_reply(step, message);
    case MessageKind::kAnnouncement:
      announce_part(step, event, message);
      return record_transit_marks(step, message);
    case MessageKind::kTrackingTimer:
      return check_gate_timeouts(step);
    case MessageKind::kPacing:
      return handle_pacing_message(step, event.payload.decode<PacingMessage>());
    case MessageKind::kSilenceProbe:
      return handle_silence_probe(step, event.payload.decode<SilenceProbe>());
    case MessageKind::kWithdrawal:
      return handle_withdrawal(step, event);
    case MessageKind::kLevelProbe:
      return handle_level_probe(step, message);
    case MessageKind::kReferenceCount:
      return handle_reference_count(step,
                                    event.payload.decode<ReferenceMessage>());
    case MessageKind::kRecall:
      return correct_shipments(step, message);
    case MessageKind::kSinkSupply:
      return add_sink_supply(step, message.number);
    case MessageKind::kSaturationProbe:
      return handle_saturation_probe(step, event);
    case MessageKind::kUnreadBody:
      return expect_unread_body(step, message);
    case MessageKind::kReaderVacancy:
      return update_reader_vacancy(step, event.sender,
                                   event.payload.decode<VacancyMessage>());
    case MessageKind::kIdleBranch:
      return record_idle_branch(step, message.link);
    case MessageKind::kGateStatus:
      return update_gate_dependent(step, event.sender, message);
    default:
      return handle_claim_message(step, event, message);
  }
}

}  // namespace twinwarp::plant
