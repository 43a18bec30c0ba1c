#include "model/version1/migration.h"

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "model/resumption_event.h"
#include "model/version1/records.h"
#include "plant/state/held_parts.h"
#include "plant/state/step.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::version1 {
namespace {

using plant::Slot;
using plant::Stage;
using plant::Step;

// Puts the unlocated parts before the others, as version 1 did when the next
// job ended. Returns whether there were any.
bool restore_unlocated_parts(Step& step) {
  std::vector<Slot> slots;
  step.get_view().visit_records<UnlocatedRecord>(
      [&](auto, const UnlocatedRecord& record) {
        slots.emplace_back(record.slot).stage = Stage::kFinished;
      });
  if (slots.empty()) return false;
  step.erase_all_records<UnlocatedRecord>();
  while (step.get_core().part_count > 0) slots.push_back(step.remove_slot(0));
  for (const Slot& slot : slots) step.append_slot() = slot;
  return true;
}

// Returns whether a job was waiting for its reading, or had just got it.
bool migrate_slots(Step& step) {
  bool has_due_job = false;
  for (std::uint32_t position = 0; position < step.get_core().part_count;
       ++position) {
    Slot& slot = step.modify_slot(position);
    if (slot.stage == Stage::kAwaitingReading ||
        slot.stage == kConfirmedStage) {
      slot.stage = Stage::kInProgress;
      slot.ready_clock = step.get_core().work_clock;
      has_due_job = true;
    }
  }
  return has_due_job;
}

// The field after the location was the object that had claimed the part.
void clear_claimants(Step& step) {
  step.get_view().visit_records<plant::DirectoryRecord>(
      [&](auto, const plant::DirectoryRecord& record) {
        step.modify_record(&record) = {record.id, record.location};
      });
}

void migrate_reported_verdict(Step& step) {
  const plant::Verdict verdict =
      step.get_view().copy_record<CompletionRecord>().verdict;
  step.erase_all_records<CompletionRecord>();
  if (verdict == plant::Verdict::kNone) return;
  step.set_tracking_flag(plant::kIsTracked, true);
  step.append_record(
      plant::VerdictRecord{.rework_count = verdict == plant::Verdict::kRework,
                           .scrap_count = verdict == plant::Verdict::kScrap,
                           .last_verdict = verdict});
}

// Returns the message that completes the migration, if one is needed.
std::optional<plant::ResumptionMessage> migrate_object(
    Step& step, const std::vector<Slot>& arriving_parts) {
  plant::ResumptionMessage message;
  bool needs_message = restore_unlocated_parts(step);
  needs_message |= migrate_slots(step);
  clear_claimants(step);
  migrate_reported_verdict(step);
  step.get_view().visit_records<CounterRecord>(
      [&](SensorIndex sensor, const CounterRecord& record) {
        message.has_counter = true;
        message.counter = sensor;
        message.counter_value = record.value;
      });
  step.erase_all_records<CounterRecord>();
  announce_parts(step, arriving_parts);

  // Only a reader overfilled its object. Parts beyond a capacity that a change
  // has lowered stay, and so do the bodies that a source has read.
  const plant::ObjectDefinition& declared =
      step.get_plant().objects[step.get_index()];
  if (declared.has_body_id_sensor &&
      declared.type != plant::ObjectType::kSource) {
    message.slot_count =
        std::max(declared.parameters.capacity, step.get_parameters().capacity);
    needs_message = true;
  }
  if (needs_message || message.has_counter || !arriving_parts.empty())
    return message;
  return std::nullopt;
}

}  // namespace

void migrate_snapshot(
    const std::shared_ptr<const plant::PlantDefinition>& definition,
    Snapshot& snapshot) {
  // By receiver, in the order of arrival. Only the directory needs them.
  absl::flat_hash_map<ObjectIndex, std::vector<Slot>> arriving_parts;
  std::ranges::sort(snapshot.pending_events, {}, &Event::get_key);
  for (const Event& event : snapshot.pending_events) {
    const std::optional<Slot> slot = plant::find_part_in_transit(event);
    if (slot && definition->has_body_id_sensors) {
      arriving_parts[event.receiver].push_back(*slot);
    }
  }

  edit_states(definition, snapshot, [&](Step& step) {
    const auto message = migrate_object(step, arriving_parts[step.get_index()]);
    if (message) add_resumption_event(snapshot, step.get_index(), 1, *message);
  });
}

}  // namespace twinwarp::version1
