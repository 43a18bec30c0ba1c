#include "plant/tracking/splits.h"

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

void erase_vacancies(Step& step) {
  step.erase_all_records<VacancyReportRecord>();
  step.erase_all_records<VacantReaderRecord>();
}

}  // namespace twinwarp::plant
