#include "plant/tracking/outages.h"

#include <algorithm>
#include <vector>

#include "plant/flow/jobs.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/missed_reads.h"

namespace twinwarp::plant {
namespace {

// Two reference counts estimate an outage only if the reader has sighted at
// most this many bodies between them.
constexpr std::int64_t kMaxReferenceDelay = 16;
// A reader without a reference counter needs this many for its mean rate.
constexpr std::int64_t kMinRateSampleCount = 30;
// This many sightings after its debt is settled, an outage explains nothing.
constexpr std::int64_t kMaxRecoveryCount = 400;
// Nor does it after this many sightings in the modeled sequence, beyond the
// bodies that may have been in the section already.
constexpr std::uint32_t kMaxSequenceLength = 16;
constexpr std::size_t kMaxReaderDistance = 256;
// Bounds the parts that one estimate moves.
constexpr std::int64_t kMaxUnreadCount = 4096;
constexpr std::int64_t kUnlimitedCount = std::int64_t{1} << 40;

enum class Direction : std::uint8_t {
  kDownstream,
  kUpstream,
  // These three go upstream, and end at the first gate.
  kToCounter,
  kToReader,
  // See report_adoption.
  kAdoptionReport,
};

// Of the parts that have crossed `link`, `count` did not exist. If it is
// negative, that many more did.
struct WithdrawalMessage {
  MessageKind kind = MessageKind::kWithdrawal;
  Direction direction = Direction::kDownstream;
  std::uint16_t link = 0;
  // With kAdoptionReport: whether the section's content is undetermined.
  bool is_initial = false;
  // With kAdoptionReport: whether it ends at a split, which the report also
  // reaches through another branch.
  bool is_copy = false;
  // Selects the input of a merge.
  std::uint8_t turn = 0;
  // With kToReader: the kind of ID that the withdrawn part had.
  enum IdKind : std::uint8_t { kGenerated, kUnread, kReal } id_kind = {};
  std::int64_t count = 0;
  // With kAdoptionReport: Section::travel_time of the adopting counter.
  Duration travel_time = 0;
  // With kDownstream: a census from then on may have withdrawn those parts.
  Time outage_time = kMaxTime;
};

GateRecord get_reader(const Step& step) {
  return step.get_view().copy_record<GateRecord>(kReaderGate);
}

OutageRecord get_outage(const Step& step) {
  return step.get_view().copy_record<OutageRecord>(kReaderGate);
}

OutageRecord& modify_outage(Step& step) {
  return step.upsert_record<OutageRecord>(kReaderGate);
}

// Returns the slots between this reader and the previous one.
std::uint32_t count_section_slots(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  std::uint32_t count = 0;
  ObjectIndex index = step.get_index();
  for (std::size_t length = 0; length < kMaxReaderDistance; ++length) {
    index = find_main_neighbor(objects, objects[index], true);
    if (index == kNoObject || objects[index].has_body_id_sensor) break;
    count += objects[index].parameters.capacity;
  }
  return count;
}

bool awaits_estimate(const Step& step) {
  const OutageRecord outage = get_outage(step);
  return outage.awaits_estimate && outage.has_offset &&
         get_reader(step).sensor_count - outage.offset_sighting_count <=
             kMaxReferenceDelay;
}

std::int64_t count_passages(const Step& step, bool has_real_id) {
  std::int64_t count = 0;
  step.get_view().visit_records<PassageRecord>(
      [&](std::uint32_t, const PassageRecord& passage) {
        count +=
            is_real_id(step.get_plant(), passage.id) == has_real_id ? 1 : 0;
      });
  return count;
}

// Without a known debt, each part that has passed unsighted counts as a body.
std::int64_t count_unread_bodies(const Step& step) {
  const OutageRecord outage = get_outage(step);
  if (outage.has_difference) return outage.unread_count;
  return get_reader(step).written_off_count +
         static_cast<std::int64_t>(
             step.get_view().count_records<PassageRecord>());
}

void withdraw_jobs(Step& step, std::size_t output, std::int64_t count) {
  const std::int64_t departed = count_departures(step.get_view(), output);
  step.set_tracking_flag(kHasWithdrawnJobs, true);
  auto& jobs = step.upsert_record<WithdrawnJobsRecord>(output);
  jobs = {jobs.count + count, departed};
}

std::int64_t count_evidence(const Step& step) {
  const GateKind kind =
      step.get_object().has_completion_sensor ? kCompletionGate : kReaderGate;
  return step.get_view().copy_record<GateRecord>(kind).sensor_count;
}

// The next reader may yet ask this gate for the same correction.
void add_skipped_counts(Step& step, int skipped_count) {
  const std::int64_t count = count_evidence(step);
  auto& outage = step.upsert_record<OutageRecord>(kCompletionGate);
  if (count - std::exchange(outage.offset_sighting_count, count) >=
      kMaxRecoveryCount)
    outage.missing_count = 0;
  outage.missing_count += skipped_count;
}

void forward_adoption_report(Step& step, WithdrawalMessage message) {
  const Links links = list_main_inputs(step);
  for (std::size_t index = 0; index < links.size(); ++index) {
    step.send_message(links[(index + message.turn) % links.size()].peer, 0,
                      message);
    message.is_copy = true;
  }
}

void forward_upstream(Step& step, WithdrawalMessage message) {
  const Links links = list_main_inputs(step);
  std::int64_t count = message.count;
  for (auto index = std::ssize(links); index > 0; --index) {
    const Link& link = links[(index + message.turn) % links.size()];
    message.count = count / index;
    message.link = link.peer_link;
    count -= message.count;
    if (message.count != 0) step.send_message(link.peer, 0, message);
  }
}

// IDs have set the content between the readers, so no part is withdrawn. The
// difference is on the other side of a counter.
void handle_upstream_withdrawal(Step& step, const WithdrawalMessage& message) {
  const ObjectDefinition& object = step.get_object();
  const auto* const gate = find_closed_gate(step.get_view(), kCompletionGate);
  if (message.link >= object.outputs.size() ||
      (object.has_body_id_sensor &&
       (gate != nullptr || message.direction == Direction::kToCounter)))
    return;
  if (message.direction == Direction::kToReader) {
    if (!object.has_body_id_sensor) {
      if (gate != nullptr) return;
      if (message.id_kind == WithdrawalMessage::kUnread)
        withdraw_jobs(step, message.link, 1);
      forward_upstream(step, message);
    } else if (is_recovering(step, kReaderGate) &&
               get_outage(step).uncertainty > 0) {
      withdraw_jobs(step, message.link, 1);
      ++modify_outage(step).missing_count;
      if (message.id_kind == WithdrawalMessage::kReal)
        add_skipped_counts(step, -1);
    }
    return;
  }
  std::int64_t skipped_count = 0;
  if (gate != nullptr || object.has_body_id_sensor) {
    const std::int64_t sensor_count = count_evidence(step);
    auto& outage = step.upsert_record<OutageRecord>(kCompletionGate);
    if (sensor_count - outage.offset_sighting_count < kMaxRecoveryCount)
      skipped_count = std::clamp<std::int64_t>(
          -message.count, std::min(outage.missing_count, 0L),
          std::max(outage.missing_count, 0L));
    outage.missing_count -= skipped_count;
  }
  if (gate != nullptr) {
    step.upsert_record<GateRecord>(kCompletionGate).written_off_count +=
        message.count + skipped_count;
  }
  withdraw_jobs(step, message.link, message.count + skipped_count);
  if (gate != nullptr && message.direction == Direction::kToCounter) {
    ++step.upsert_record<SurplusRecord>().count;
  } else if (object.has_body_id_sensor && object.section.follows_counter &&
             step.get_view().find_record<SequenceRecord>() == nullptr) {
    modify_outage(step).missing_count += message.count;
  } else {
    forward_upstream(step, message);
  }
}

// Otherwise several jobs in one sample do not show that `counter` was frozen.
bool reports_single_jobs(const GateRecord& counter) {
  return counter.sensor_count > 0 && counter.sampling_interval == 0;
}

void handle_adoption_report(Step& step, const WithdrawalMessage& message) {
  const ObjectDefinition& object = step.get_object();
  if (message.is_copy && object.count_regular_outputs() > 1) return;
  if (!object.has_completion_sensor && !object.has_body_id_sensor)
    return forward_adoption_report(step, message);
  const auto* const gate = find_closed_gate(step.get_view(), kCompletionGate);
  if (gate == nullptr || (message.is_initial && !reports_single_jobs(*gate)))
    return;
  auto& lag = step.upsert_record<CounterLagRecord>();
  // The parts of late jobs are behind their true positions until they arrive.
  if (lag.late_count > 0 &&
      lag.burst_time > step.get_time() - message.travel_time) {
    --lag.late_count;
    ++lag.duplicate_count;
  } else {
    ++lag.adopted_count;
  }
}

// Divides message.count among the regular outputs as the parts were. A part
// that took a loop has since left by another output.
void forward_withdrawal(Step& step, WithdrawalMessage message) {
  const ObjectDefinition& object = step.get_object();
  std::int64_t count = message.count;
  if (count == 0) return;
  if (object.type == ObjectType::kSink) return recall_shipments(step, count);
  uncount_completions(step, count);
  for (std::uint32_t input = 0; input < object.inputs.size(); ++input) {
    if (object.inputs[input].credit_mode == CreditMode::kComponent)
      step.upsert_record<ComponentDebtRecord>(input).count -= count;
  }
  std::vector<std::size_t> outputs;
  std::int64_t total = 0;
  for (std::size_t output = 0; output < object.count_regular_outputs();
       ++output) {
    const ObjectIndex peer = object.outputs[output].peer;
    if (!can_forward_correction(object, step.get_plant().objects[peer], false))
      continue;
    outputs.push_back(output);
    total += count_departures(step.get_view(), output) + 1;
  }
  for (const std::size_t output : outputs) {
    const std::int64_t departed = count_departures(step.get_view(), output);
    message.count = count * (departed + 1) / total;
    message.link = object.outputs[output].peer_link;
    count -= message.count;
    total -= departed + 1;
    if (message.count == 0) continue;
    withdraw_jobs(step, output, message.count);
    step.send_message(object.outputs[output].peer, 0, message);
  }
}

// Withdraws the parts that are here, and then others downstream.
void withdraw_arrivals(Step& step, WithdrawalMessage message) {
  uncount_passages(step, message.count);
  message.count = absorb_census_gains(step, message.count, message.outage_time);
  const auto count_finished_jobs = [&] {
    return step.get_core().part_count > 0 &&
                   step.get_slot(0).stage == Stage::kFinished
               ? 1
               : 0;
  };
  const int finished_count = count_finished_jobs();
  message.count -= withdraw_anonymous_parts(step, message.count);
  message.count -= withdraw_anonymous_arrivals(step, message.count);
  uncount_completions(step, finished_count - count_finished_jobs());
  forward_withdrawal(step, message);
}

void set_unread_count(Step& step, std::int64_t count,
                      std::int64_t uncertainty) {
  const GateRecord gate = get_reader(step);
  const std::int64_t unsighted_count = gate.passed_count - gate.sensor_count;
  const std::int64_t count_difference =
      std::max(unsighted_count - count, -kMaxUnreadCount);
  OutageRecord& outage = modify_outage(step);
  outage.unread_count = unsighted_count - count_difference;
  outage.uncertainty = uncertainty;
  outage.has_difference = true;
  outage.end_count =
      gate.sensor_count + std::abs(count_difference) + kMaxRecoveryCount;
  // Bodies with a real ID are the oldest passages. They wait to be sighted.
  const std::int64_t surplus =
      std::max(count_difference - count_passages(step, true),
               std::min(count_difference, count_passages(step, false)));
  if (surplus <= 0 ||
      (outage.has_passed_bodies && count_passages(step, false) == 0))
    return;
  if (step.get_object().type != ObjectType::kSource)
    outage.missing_count += surplus;
  withdraw_arrivals(
      step,
      {.count = surplus,
       .outage_time = step.get_view().copy_record<ReleaseTimeRecord>().time});
}

void apply_reference_count(Step& step, const ReferenceMessage& message) {
  const GateRecord gate = get_reader(step);
  if (!message.is_continuous) discard_reference_offset(step);
  if (message.is_revocation ||
      find_closed_gate(step.get_view(), kReaderGate) == nullptr)
    return;
  const OutageRecord previous = get_outage(step);
  const std::int64_t slack = step.get_object().section.reference_slack;
  const std::int64_t estimate =
      message.count + previous.offset - gate.sensor_count;
  // A reader that was dead returns with the same ID although bodies passed.
  if (awaits_estimate(step) &&
      (previous.uncertainty > 0 ||
       estimate > count_unread_bodies(step) + slack + 2)) {
    set_unread_count(step, estimate, slack);
  }
  const std::int64_t body_count = gate.sensor_count + count_unread_bodies(step);
  OutageRecord& outage = modify_outage(step);
  outage.offset = body_count - message.count;
  outage.offset_sighting_count = gate.sensor_count;
  outage.has_offset = true;
  outage.awaits_estimate = false;
}

// Passes `message` from object to object if a level sensor is on its way.
void forward_reference_count(Step& step, const ReferenceMessage& message) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const Section& section = objects[message.reader].section;
  step.send_message(section.has_reference_levels
                        ? find_main_neighbor(objects, objects[step.get_index()],
                                             !section.is_reference_upstream)
                        : message.reader,
                    0, message);
}

}  // namespace

Links list_main_inputs(const Step& step) {
  Links links;
  for (const Link& link : step.get_object().inputs) {
    const ObjectDefinition& peer = step.get_plant().objects[link.peer];
    if (link.credit_mode != CreditMode::kComponent && !peer.is_in_side_branch &&
        can_forward_correction(step.get_object(), peer, true))
      links.push_back(link);
  }
  return links;
}

void send_reference_counts(Step& step, bool is_continuous) {
  const auto gate = step.get_view().copy_record<GateRecord>(kCompletionGate);
  for (const GateDependent& dependent : step.get_object().gate_dependents) {
    if (!dependent.is_reader) continue;
    forward_reference_count(step, {.is_continuous = is_continuous,
                                   .reader = dependent.object,
                                   .count = gate.sensor_count});
  }
}

void revoke_reference_counts(Step& step) {
  for (const GateDependent& dependent : step.get_object().gate_dependents) {
    if (!dependent.is_reader) continue;
    step.send_message(
        dependent.object, 0,
        ReferenceMessage{.is_revocation = true, .reader = dependent.object});
  }
}

void discard_reference_offset(Step& step) {
  if (get_outage(step).has_offset) modify_outage(step).has_offset = false;
}

void handle_reference_count(Step& step, ReferenceMessage message) {
  if (message.reader == step.get_index())
    return apply_reference_count(step, message);
  const PlantDefinition& plant = step.get_plant();
  const int sign =
      plant.objects[message.reader].section.is_reference_upstream ? -1 : 1;
  if (const auto* const level = step.get_view().search_records<OccupancyRecord>(
          [&](SensorIndex sensor, const OccupancyRecord&) {
            return plant.sensors[sensor].kind == SensorKind::kCount;
          })) {
    message.count +=
        sign * std::int64_t{level->count != OccupancyRecord::kNoCount
                                ? level->count
                                : step.get_core().part_count};
  }
  forward_reference_count(step, message);
}

void begin_reader_outage(Step& step) {
  const std::int64_t unread_count = count_unread_bodies(step);
  const bool is_repeated = is_recovering(step, kReaderGate);
  step.upsert_record<ReleaseTimeRecord>().time = step.get_time();
  OutageRecord& outage = modify_outage(step);
  outage.unread_count = unread_count;
  outage.release_clock = step.get_core().work_clock;
  outage.end_count = kUnlimitedCount;
  if (!is_repeated) outage.uncertainty = outage.missing_count = 0;
  outage.sequence_length = 0;
  outage.has_difference = false;
}

void end_reader_outage(Step& step, bool is_unchanged) {
  if (get_outage(step).end_count != kUnlimitedCount) return;
  const std::int64_t sighting_count = get_reader(step).sensor_count;
  OutageRecord& outage = modify_outage(step);
  outage.awaits_estimate = true;
  outage.has_passed_bodies = count_passages(step, false) == 0;
  outage.end_count = sighting_count + kMaxRecoveryCount;
  if (is_unchanged)
    return set_unread_count(step, outage.unread_count, outage.uncertainty);
  outage.uncertainty = kUnlimitedCount;
  const ObjectDefinition& object = step.get_object();
  const std::int64_t body_count = sighting_count + outage.unread_count;
  // The work clock of a conveyor also runs outside the shifts.
  if (object.section.reference_counter != kNoObject ||
      !follows_shifts(object.type) || body_count < kMinRateSampleCount) {
    return;
  }
  const Duration interval =
      1 + (outage.release_clock - outage.first_clock) / (body_count - 1);
  set_unread_count(
      step,
      outage.unread_count +
          (step.get_core().work_clock - outage.release_clock) / interval,
      kUnlimitedCount);
}

bool is_recovering(const Step& step, GateKind kind) {
  const StateView state = step.get_view();
  const auto outage = state.copy_record<OutageRecord>(kind);
  return state.copy_record<GateRecord>(kind).sensor_count < outage.end_count &&
         outage.sequence_length <
             kMaxSequenceLength + count_section_slots(step);
}

std::optional<std::int64_t> find_outage_difference(const Step& step) {
  const OutageRecord outage = get_outage(step);
  if (!outage.has_difference || !is_recovering(step, kReaderGate))
    return std::nullopt;
  const GateRecord gate = get_reader(step);
  const auto later_count = static_cast<std::int64_t>(
      std::max(step.get_view().count_records<SightingRecord>(), 1UL) - 1);
  return gate.passed_count - gate.sensor_count + later_count -
         outage.unread_count;
}

void confirm_sequence(Step& step, bool has_passed_early) {
  if (!is_recovering(step, kReaderGate) || !get_reader(step).is_closed() ||
      (!has_passed_early && awaits_estimate(step)))
    return;
  OutageRecord& outage = modify_outage(step);
  if (!is_order_fixed(step)) {
    // One ID does not tell how many bodies have passed.
    if (has_passed_early) outage.sequence_length = 0;
  } else if (outage.sequence_length == 0 &&
             (has_passed_early || outage.has_passed_bodies)) {
    outage.awaits_estimate = false;
    outage.uncertainty = 0;
    if (has_passed_early)
      return set_unread_count(step, get_reader(step).written_off_count, 0);
    outage.has_difference = false;
  }
  // Until then, the previous reader may still make its own correction.
  if (++outage.sequence_length < kMaxSequenceLength) return;
  outage.has_difference = outage.awaits_estimate = false;
  // The IDs have set the content of the section. What remains of the balance is
  // an error in the flow through this reader, or else through the previous one.
  const std::int64_t error = -std::exchange(outage.missing_count, 0);
  const std::int64_t own_error =
      std::clamp(error, -outage.uncertainty, outage.uncertainty);
  uncount_passages(step, own_error);
  forward_withdrawal(step, {.count = own_error});
  const Section& section = step.get_object().section;
  if (own_error == error) return;
  if (section.loop_sink != kNoObject) {
    step.send_message(section.loop_sink, 0,
                      WithdrawalMessage{.count = error - own_error});
  } else {
    forward_upstream(
        step, {.direction = Direction::kUpstream, .count = own_error - error});
  }
}

void clear_settled_difference(Step& step) {
  if (get_outage(step).has_difference &&
      find_outage_difference(step).value_or(0) == 0)
    modify_outage(step).has_difference = false;
}

void settle_missing_parts(Step& step, std::int64_t count) {
  if (is_recovering(step, kReaderGate))
    modify_outage(step).missing_count -= count;
}

bool has_settled_gate(const Step& step) {
  const StateView state = step.get_view();
  const bool has_reader = find_closed_gate(state, kReaderGate) != nullptr;
  if (has_reader && is_recovering(step, kReaderGate) &&
      (awaits_estimate(step) ||
       state.find_record<SequenceRecord>() != nullptr ||
       std::abs(get_outage(step).missing_count +
                find_outage_difference(step).value_or(0)) > 1)) {
    return false;
  }
  const GateRecord* const counter = find_closed_gate(state, kCompletionGate);
  return counter != nullptr ? counter->surplus_count <= 1 : has_reader;
}

bool may_lack_passages(const Step& step) {
  const OutageRecord outage = get_outage(step);
  return outage.has_difference
             ? find_outage_difference(step).value_or(0) < 0
             : awaits_estimate(step) && outage.uncertainty > 0;
}

bool discard_estimate(Step& step) {
  if (find_outage_difference(step).value_or(0) >= -1 ||
      get_outage(step).uncertainty == 0)
    return false;
  modify_outage(step).has_difference = false;
  return true;
}

void skip_count(Step& step) {
  discard_evidence(step, kCompletionGate);
  withdraw_jobs(step, 0, -1);
  add_skipped_counts(step, 1);
}

bool has_skipped_count(const Step& step) {
  const auto* const gate = find_closed_gate(step.get_view(), kCompletionGate);
  return gate != nullptr && gate->get_count_difference() == 0 &&
         gate->written_off_count < 0 &&
         step.get_view().copy_record<WithdrawnJobsRecord>(0).count < 0;
}

void restore_skipped_count(Step& step) {
  ++step.upsert_record<GateRecord>(kCompletionGate).written_off_count;
  withdraw_jobs(step, 0, 1);
  add_skipped_counts(step, -1);
}

void withdraw_forced_part(Step& step) {
  if (!is_recovering(step, kReaderGate) || !is_order_fixed(step) ||
      step.get_object().has_completion_sensor)
    return;
  ++modify_outage(step).missing_count;
  forward_withdrawal(step, {.count = 1});
}

void return_unaccounted_part(Step& step) {
  const PartId id = step.get_slot(0).part.id;
  WithdrawalMessage message = {.direction = Direction::kToReader, .count = 1};
  if (is_real_id(step.get_plant(), id)) {
    message.id_kind = WithdrawalMessage::kReal;
    add_skipped_counts(step, -1);
  } else if (is_unread_id(id)) {
    message.id_kind = WithdrawalMessage::kUnread;
  }
  if (has_directory(step)) forward_upstream(step, message);
}

void move_surplus_upstream(Step& step) {
  const std::uint8_t turn = step.upsert_record<SurplusRecord>().moved_count++;
  forward_upstream(
      step, {.direction = Direction::kToCounter, .turn = turn, .count = 1});
}

void report_adoption(Step& step) {
  const auto turn = static_cast<std::uint8_t>(
      step.get_view().copy_record<TotalsRecord>().adopted_units);
  forward_adoption_report(
      step, {.direction = Direction::kAdoptionReport,
             .is_initial = is_content_undetermined(step, kCompletionGate),
             .turn = turn,
             .count = 1,
             .travel_time = step.get_object().section.travel_time});
}

void match_adoptions(Step& step, std::int64_t job_count) {
  // The newest job has only just ended.
  const std::int64_t late_count = std::max<std::int64_t>(job_count - 1, 0);
  if (late_count == 0 &&
      step.get_view().copy_record<CounterLagRecord>().adopted_count == 0)
    return;
  auto& lag = step.upsert_record<CounterLagRecord>();
  const std::int64_t matched_count =
      std::min(late_count, std::exchange(lag.adopted_count, 0));
  if (late_count == 0) return;
  lag.burst_time = step.get_time();
  lag.late_count = late_count - matched_count;
  lag.duplicate_count += matched_count;
}

bool withdraw_duplicate_part(Step& step) {
  const auto* const lag = step.get_view().find_record<CounterLagRecord>();
  if (lag == nullptr || lag->duplicate_count == 0) return false;
  --step.modify_record(lag).duplicate_count;
  withdraw_part(step, 0);
  withdraw_jobs(step, 0, -1);
  return true;
}

void handle_withdrawal(Step& step, const Event& event) {
  auto message = event.payload.decode<WithdrawalMessage>();
  if (message.direction == Direction::kAdoptionReport)
    return handle_adoption_report(step, message);
  const ObjectDefinition& object = step.get_object();
  step.set_tracking_flag(kIsTracked, true);
  if (message.direction != Direction::kDownstream)
    return handle_upstream_withdrawal(step, message);
  if (message.link >= object.inputs.size()) return;
  if (step.get_core().has_tracking_flag(kIsLocked))
    return step.send_message(step.get_index(), kMicrosecond, message);
  if (object.inputs[message.link].credit_mode == CreditMode::kComponent) {
    step.upsert_record<ComponentDebtRecord>(message.link).count +=
        message.count;
    return;
  }
  if (find_closed_gate(step.get_view(), kReaderGate) != nullptr) {
    // This reader has sighted each body, or has made its own correction.
    if (get_reader(step).sensor_count >= get_outage(step).end_count) return;
    OutageRecord& outage = modify_outage(step);
    const std::int64_t withdrawn_count = std::max<std::int64_t>(
        std::min(message.count, outage.missing_count), 0);
    const std::int64_t count =
        std::clamp(message.count - withdrawn_count, -outage.uncertainty,
                   outage.uncertainty);
    outage.missing_count -= std::exchange(message.count, count) - count;
    outage.sequence_length = std::min(outage.sequence_length, 1U);
  }
  withdraw_arrivals(step, message);
}

}  // namespace twinwarp::plant
