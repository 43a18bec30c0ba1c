#include "plant/tracking/sighting_queue.h"

#include <algorithm>
#include <span>

#include "plant/definition/sensor_values.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/report_rate.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// Gives about the rate that admit_reported_parts allows any reader.
constexpr Duration kSightingPageInterval = kSecond;

bool is_already_sighted(const StateView& state, const PartId& id) {
  return state.find_record_by_id<SightingRecord>(id) != nullptr ||
         (holds_part(state, id) &&
          state.find_record_by_id<PassageRecord>(id) == nullptr);
}

void append_sighting(Step& step, PartId id) {
  const bool is_first =
      step.upsert_record<GateRecord>(kReaderGate).sensor_count++ == 0;
  step.append_record(SightingRecord{.id = id,
                                    .stage = id == kFailedReadId
                                                 ? SightingStage::kUnusable
                                                 : SightingStage::kNew,
                                    .is_first = is_first});
}

void enqueue_sighting(Step& step, PartId id) {
  const SightingPageRecord* last_page = nullptr;
  Time due_time = step.get_time();
  step.get_view().visit_records<SightingPageRecord>(
      [&](std::uint32_t, const SightingPageRecord& page) {
        last_page = &page;
        due_time = std::max(due_time, page.due_time);
      });
  if (last_page == nullptr || last_page->id_count == kMaxSightingCount) {
    due_time += kSightingPageInterval;
    step.send_message(step.get_index(), due_time - step.get_time(),
                      {.kind = MessageKind::kTrackingTimer});
    last_page = &step.append_record(SightingPageRecord{.due_time = due_time});
  }
  step.modify_record(&last_page->ids[last_page->id_count]) = id;
  ++step.modify_record(&last_page->id_count);
}

}  // namespace

bool add_sighting(Step& step, PartId id) {
  const StateView state = step.get_view();
  if (is_already_sighted(state, id)) return false;
  std::size_t queued_count = 0;
  state.visit_records<SightingPageRecord>(
      [&](std::uint32_t, const SightingPageRecord& page) {
        queued_count += page.id_count;
      });
  const std::size_t waiting_count =
      queued_count + state.count_records<SightingRecord>();
  if (waiting_count >= kMaxSightingCount &&
      waiting_count >= compute_max_lot_size(step)) {
    record_discrepancy(step, Discrepancy::kExcessReadings);
    return false;
  }
  if (!admit_reported_parts(
          step, kReaderGate, 1,
          state.copy_record<GateRecord>(kReaderGate).reading_time)) {
    return false;
  }
  if (queued_count == 0 && waiting_count < kMaxSightingCount) {
    append_sighting(step, id);
  } else {
    enqueue_sighting(step, id);
  }
  return true;
}

bool dequeue_sightings(Step& step) {
  const auto* const found = step.get_view().find_record<SightingPageRecord>();
  if (found == nullptr || found->due_time > step.get_time() ||
      step.get_view().find_record<SightingRecord>() != nullptr) {
    return false;
  }
  const SightingPageRecord page = *found;
  step.erase_record(found);
  for (const PartId& id : std::span(page.ids).first(page.id_count)) {
    if (!is_already_sighted(step.get_view(), id)) append_sighting(step, id);
  }
  return true;
}

}  // namespace twinwarp::plant
