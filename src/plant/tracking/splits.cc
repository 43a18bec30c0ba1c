#include "plant/tracking/splits.h"

#include "plant/flow/routing.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/search.h"

namespace twinwarp::plant {

void report_reader_vacancy(Step& step) {
  const bool is_vacant =
      find_closed_gate(step.get_view(), kReaderGate) != nullptr &&
      (!step.has_condition(kStopped) || is_idle_gate(step)) &&
      has_free_slot(step);
  const auto* const report = step.get_view().find_record<VacancyReportRecord>();
  if (is_vacant == (report != nullptr)) return;
  if (report != nullptr) step.erase_record(report);
  for (const Link& link : step.get_object().inputs) {
    const ObjectDefinition& sender = step.get_plant().objects[link.peer];
    if (sender.routing != Routing::kFirstFree ||
        link.peer_link + 1U >= sender.count_regular_outputs()) {
      continue;
    }
    if (is_vacant) step.upsert_record<VacancyReportRecord>();
    step.send_message(
        link.peer, 0,
        VacancyMessage{.is_vacant = is_vacant,
                       .timeout = get_max_skipped_time(step) +
                                  step.get_plant().clock_tolerance});
  }
}

void update_reader_vacancy(Step& step, ObjectIndex reader,
                           const VacancyMessage& message) {
  step.set_tracking_flag(kIsTracked, true);
  step.erase_records<VacantReaderRecord>(
      [&](ObjectIndex key, const auto&) { return key == reader; });
  if (message.is_vacant)
    step.append_record(VacantReaderRecord{message.timeout}, reader);
}

bool await_sighting(Step& step, std::size_t output) {
  const auto* const found = step.get_view().find_record<VacantReaderRecord>(
      step.get_object().outputs[output].peer);
  if (found == nullptr) return false;
  const std::uint64_t sent_count = step.get_output(output).sent_count;
  if (found->deadline != kMaxTime && found->sent_count == sent_count)
    return step.get_time() < found->deadline;
  const Duration timeout = found->timeout;
  step.modify_record(found) = {timeout, step.get_time() + timeout, sent_count};
  step.send_message(step.get_index(), timeout,
                    {.kind = MessageKind::kTrackingTimer});
  return true;
}

void report_idle_branch(Step& step, GateKind kind) {
  const Section& section = step.get_object().section;
  if (!section.is_split_counted) return;
  const Routing routing = step.get_plant().objects[section.split].routing;
  if (routing != Routing::kPercentage && routing != Routing::kRoundRobin)
    return;
  const auto gate = step.get_view().copy_record<GateRecord>(kind);
  const Duration cycle_time = step.get_parameters().process_time.mean /
                              std::max(step.get_capacity(), 1U);
  if (gate.sampling_interval > 0 ||
      step.get_time() - gate.increase_time < cycle_time + cycle_time / 4)
    return;
  // The reading moves its own part first.
  step.send_message(
      section.split, kMillisecond,
      {.kind = MessageKind::kIdleBranch, .link = section.split_output});
}

void record_idle_branch(Step& step, std::size_t output) {
  step.set_tracking_flag(kIsTracked, true);
  step.upsert_record<IdleBranchRecord>(output).time = step.get_time();
}

void record_overtaken_queue(Step& step, ObjectIndex reader,
                            std::uint32_t position) {
  if (step.get_plant().objects[reader].section.split != step.get_index())
    return;
  const std::uint64_t routed_count =
      count_routed_parts(step.get_object(), step.get_view()) + position + 1;
  step.set_tracking_flag(kIsTracked, true);
  step.upsert_record<OvertakenQueueRecord>().routed_count = routed_count;
}

std::optional<std::size_t> divert_part(Step& step, const Slot& slot,
                                       std::size_t output) {
  const auto* const idle =
      step.get_view().find_record<IdleBranchRecord>(output);
  const ObjectDefinition& object = step.get_object();
  const bool is_overtaken =
      count_routed_parts(object, step.get_view()) <
      step.get_view().copy_record<OvertakenQueueRecord>().routed_count;
  if (!is_overtaken && (idle == nullptr || idle->time < slot.arrival_time))
    return std::nullopt;
  for (std::size_t other = 0; other < object.count_regular_outputs(); ++other) {
    if (!step.get_output(other).has_usable_credit() ||
        step.get_plant().objects[object.outputs[other].peer].is_in_side_branch)
      continue;
    if (idle != nullptr) step.modify_record(idle) = {};
    return other;
  }
  return std::nullopt;
}

void erase_split_records(Step& step) {
  step.erase_all_records<IdleBranchRecord>();
  step.erase_all_records<OvertakenQueueRecord>();
  step.erase_all_records<VacancyReportRecord>();
  step.erase_all_records<VacantReaderRecord>();
}

}  // namespace twinwarp::plant
