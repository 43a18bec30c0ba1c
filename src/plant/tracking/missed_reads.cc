#include "plant/tracking/missed_reads.h"

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/saturation.h"

namespace twinwarp::plant {
namespace {

// Ages count the reader's sightings.
constexpr std::int64_t kMinAgeInOrder = 5;
// Behind a split or an inspection, a body may be in repair, and a few may be
// scrap that no sensor has reported.
constexpr std::int64_t kMinAgeOutOfOrder = 30;
constexpr std::size_t kMaxUnreportedScrapCount = 8;
// Time for another reader to claim a body that rework has taken there.
constexpr std::int64_t kMinAgeWithReworkExit = 120;
constexpr std::int64_t kMaxAge = 400;
constexpr std::size_t kMaxRecordCount = 32;
constexpr std::size_t kMaxSightedIdCount = 64;
constexpr std::size_t kMaxSectionLength = 1000;

// Above this MissedReadRecord::count, no overtaken body is a duplicate.
constexpr std::int64_t kMaxIncidentalMissCount = 8;

void add_missed_reads(Step& step, std::int64_t increment) {
  std::int64_t& count = step.upsert_record<MissedReadRecord>().count;
  count = std::clamp<std::int64_t>(count + increment, 0, kMaxRecordCount);
}

bool loses_reads(const Step& step) {
  return step.get_view().copy_record<MissedReadRecord>().count >
         kMaxIncidentalMissCount;
}

// Attributes an overtaken body to a possible duplicate, if there is one.
bool consume_duplicate(Step& step) {
  if (step.get_view().copy_record<SequenceRecord>().duplicate_count == 0)
    return false;
  --step.upsert_record<SequenceRecord>().duplicate_count;
  add_missed_reads(step, -1);
  return true;
}

std::int64_t count_sightings(const Step& step) {
  return step.get_view().copy_record<GateRecord>(kReaderGate).sensor_count;
}

// Returns the inspection whose rework alone changes the order of the bodies
// before `reader`, or kNoObject.
ObjectIndex find_rework_exit(const ObjectDefinition& reader) {
  if (reader.is_in_side_branch) return kNoObject;
  for (const GateDependent& dependent : reader.gate_dependents) {
    if (dependent.output != kNoIndex) return dependent.object;
  }
  return kNoObject;
}

// Whether `holder` is on the single path from the previous reader to this one.
bool is_on_main_path(const Step& step, ObjectIndex holder) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  for (ObjectIndex index = step.get_index(); index != holder;) {
    index = find_only_input(objects[index])->peer;
    if (objects[index].has_body_id_sensor) return index == holder;
  }
  return true;
}

// Whether the part that went to repair for the body `id` should have been
// sighted by now. Otherwise its own body is in repair too.
bool is_rework_overdue(const Step& step, ObjectIndex inspection,
                       const PartId& id) {
  const StateView state = step.get_view();
  const auto* const record = state.find_record_by_id<OvertakenRecord>(id);
  if (record == nullptr || !is_real_id(step.get_plant(), id)) return false;
  const ObjectDefinitions& objects = step.get_plant().objects;
  auto timeout_count =
      static_cast<std::int64_t>(state.count_records<OvertakenRecord>());
  for (ObjectIndex index = step.get_index(); index != inspection;) {
    index = find_only_input(objects[index])->peer;
    timeout_count += objects[index].parameters.capacity;
  }
  const std::int64_t age = count_sightings(step) - record->sighting_count;
  return age > timeout_count && age < kMinAgeWithReworkExit;
}

void limit_overtaken_records(Step& step) {
  const auto* const oldest = step.get_view().find_record<OvertakenRecord>();
  if (count_sightings(step) - oldest->sighting_count > kMaxAge ||
      step.get_view().count_records<OvertakenRecord>() > kMaxRecordCount) {
    step.erase_record(oldest);
  }
}

// Returns the next reader in the main flow, or kNoObject. With
// `needs_inspection`, it is the first behind the next rework link.
ObjectIndex find_next_reader(const Step& step, bool needs_inspection = false) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  ObjectIndex index = step.get_index();
  for (std::size_t length = 0; length < kMaxSectionLength; ++length) {
    needs_inspection &= !objects[index].has_rework_output;
    index = find_main_neighbor(objects, objects[index], false);
    if (index == kNoObject ||
        (objects[index].has_body_id_sensor && !needs_inspection))
      return index;
  }
  return kNoObject;
}

// Returns the modeled seconds from the entry of `start` to that of `end`.
double sum_process_times(const ObjectDefinitions& objects, ObjectIndex start,
                         ObjectIndex end) {
  double seconds = 0;
  for (std::size_t length = 0; length < kMaxSectionLength; ++length) {
    const ObjectDefinition& object = objects[start];
    if (start == end || object.outputs.empty()) break;
    seconds += static_cast<double>(object.parameters.process_time.mean +
                                   object.outputs[0].delay) /
               kSecond;
    start = object.outputs[0].peer;
  }
  return seconds;
}

// Whether a failed body returns here before `reader` has detected its failure
// and then sighted the ID of the part that went to repair for it. Each takes
// the time from the inspection to `reader`, and queues may add as much.
bool is_repair_short(const Step& step, ObjectIndex reader) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectIndex inspection = find_rework_exit(objects[reader]);
  return inspection != kNoObject &&
         sum_process_times(objects, objects[inspection].outputs.back().peer,
                           step.get_index()) <
             3 * sum_process_times(objects, inspection, reader);
}

// If the sighted body has returned from a short repair while the model had let
// it pass the inspection, `id` now has that position. Others overtake that ID,
// although its own body has not failed.
void report_returned_body(Step& step, PartId id) {
  const StateView state = step.get_view();
  const std::uint32_t part_count = state.get_core().part_count;
  const ObjectIndex holder = state.copy_record<SightingRecord>().holder;
  if (part_count == 0 || !state.get_slot(part_count - 1).part.is_reworked ||
      holder == kNoObject ||
      step.get_plant().objects[holder].is_in_side_branch ||
      is_upstream_object(step, holder))
    return;
  const ObjectIndex reader = find_next_reader(step, /*needs_inspection=*/true);
  if (reader == kNoObject || !is_repair_short(step, reader)) return;
  step.send_message(
      reader, 0,
      {.kind = MessageKind::kUnreadBody, .flag = true, .part = {.id = id}});
}

// Whether the order is fixed, and `excluded` is not on the way to this reader.
bool is_serial_section(const Step& step, ObjectIndex excluded) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectDefinition* object = &objects[step.get_index()];
  for (std::size_t length = 0; length < kMaxSectionLength; ++length) {
    const Link* const input = find_only_input(*object);
    if (input == nullptr || input->peer == excluded) return false;
    object = &objects[input->peer];
    if (object->outputs.size() > 1 || object->parameters.batch_size > 1 ||
        object->type == ObjectType::kInspection) {
      return false;
    }
    if (object->has_body_id_sensor) return true;
  }
  return false;
}

// Whether only one path leads here from the previous reader.
bool has_single_path(const Step& step) {
  const ObjectDefinition* object = &step.get_object();
  for (std::size_t length = 0; length < kMaxSectionLength; ++length) {
    const Link* const input = find_only_input(*object);
    if (input == nullptr) return false;
    object = &step.get_plant().objects[input->peer];
    if (object->has_body_id_sensor) return true;
  }
  return false;
}

// Behind a merge or a sampled routing, another part has more likely taken the
// body's turn, unless this reader has itself exchanged the ID away.
bool has_taken_other_branch(const Step& step, ObjectIndex holder) {
  const StateView state = step.get_view();
  const Section& section = step.get_object().section;
  if (section.split != kNoObject &&
      step.get_plant().objects[section.split].routing == Routing::kPercentage)
    return false;
  const bool was_exchanged =
      !section.is_between_gates &&
      state.find_record_by_id<OvertakenRecord>(
          state.copy_record<SightingRecord>().id) != nullptr;
  return (was_exchanged || has_single_path(step)) &&
         !is_upstream_object(step, holder);
}

}  // namespace

bool is_upstream_object(const Step& step, ObjectIndex start) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  std::vector<ObjectIndex> queue = {step.get_index()};
  absl::flat_hash_set<ObjectIndex> visited;
  for (std::size_t next = 0; next < queue.size(); ++next) {
    if (queue[next] == start || next == kMaxSectionLength) return true;
    const ObjectDefinition& object = objects[queue[next]];
    for (const Link& link : object.inputs) {
      if (can_forward_correction(object, objects[link.peer], true) &&
          visited.insert(link.peer).second) {
        queue.push_back(link.peer);
      }
    }
  }
  return false;
}

bool is_order_fixed(const Step& step) {
  return is_serial_section(step, kNoObject);
}

bool is_repair_reader(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  const auto is_regular_link = [&](const GateDependent& dependent) {
    return dependent.output <
           step.get_plant().objects[dependent.object].count_regular_outputs();
  };
  return object.is_in_side_branch &&
         std::ranges::none_of(object.gate_dependents, is_regular_link);
}

bool is_order_restored(const Step& step) {
  const StateView state = step.get_view();
  const auto* const sequence = state.find_record<SequenceRecord>();
  return sequence != nullptr && sequence->absent_id_count == 0 &&
         state.search_records<OvertakenRecord>(
             [&](std::uint32_t, const OvertakenRecord& record) {
               return !is_real_id(step.get_plant(), record.id);
             }) == nullptr;
}

bool has_passed_early(const Step& step, ObjectIndex holder) {
  if (!step.get_object().is_main_flow_reader)
    return !is_repair_reader(step) && has_taken_other_branch(step, holder);
  // A counter here would count the returning body twice.
  if (step.get_object().has_completion_sensor ||
      !is_serial_section(step, holder)) {
    return false;
  }
  const ObjectDefinitions& objects = step.get_plant().objects;
  std::vector<ObjectIndex> queue = {step.get_index()};
  absl::flat_hash_set<ObjectIndex> downstream;
  for (std::size_t next = 0; next < std::min(queue.size(), kMaxSectionLength);
       ++next) {
    for (const Link& link : objects[queue[next]].outputs) {
      if (!objects[link.peer].is_in_side_branch &&
          downstream.insert(link.peer).second) {
        queue.push_back(link.peer);
      }
    }
  }
  return downstream.contains(holder) && !downstream.contains(step.get_index());
}

void record_overtaking(Step& step, PartId id, bool is_withdrawn) {
  if (is_withdrawn) {
    consume_duplicate(step);
    balance_content(step, 1, id);
    erase_overtaken_record(step, id);
    return;
  }

  report_returned_body(step, id);
  // An unknown ID says nothing about the bodies that its part has overtaken.
  if (step.get_view().copy_record<SequenceRecord>().absent_id_count > 0 &&
      is_order_fixed(step))
    return;
  const ObjectIndex inspection = find_rework_exit(step.get_object());
  if (inspection != kNoObject) {
    const bool has_left = !is_on_main_path(
        step, step.get_view().copy_record<SightingRecord>().holder);
    if (has_left || is_rework_overdue(step, inspection, id))
      erase_overtaken_record(step, id);
    if (has_left) return;
  }
  if (step.get_view().find_record_by_id<OvertakenRecord>(id) == nullptr) {
    step.append_record(OvertakenRecord{id, count_sightings(step)});
    // The body is in repair. The next inspected part goes there, and its
    // sighting exchanges the two IDs.
    if (inspection != kNoObject && is_real_id(step.get_plant(), id))
      request_rework(step, inspection);
  }
  limit_overtaken_records(step);
}

bool erase_overtaken_record(Step& step, PartId id) {
  if (const auto* record =
          step.get_view().find_record_by_id<OvertakenRecord>(id)) {
    step.erase_record(record);
    return true;
  }
  return false;
}

void count_possible_duplicate(Step& step) {
  if (step.get_view().find_record<SequenceRecord>() == nullptr ||
      is_order_fixed(step))
    return;
  std::uint32_t& count = step.upsert_record<SequenceRecord>().duplicate_count;
  if (count < kMaxRecordCount) ++count;
}

void count_missed_read(Step& step, PartId id) {
  if (!consume_duplicate(step)) add_missed_reads(step, 1);
  if (const ObjectIndex reader = find_next_reader(step); reader != kNoObject)
    step.send_message(reader, 0,
                      {.kind = MessageKind::kUnreadBody, .part = {.id = id}});
}

void expect_unread_body(Step& step, const Message& message) {
  if (find_rework_exit(step.get_object()) == kNoObject) return;
  erase_overtaken_record(step, message.part.id);
  const std::int64_t age = message.flag ? 0 : kMinAgeWithReworkExit;
  step.append_record(
      OvertakenRecord{message.part.id, count_sightings(step) - age});
  limit_overtaken_records(step);
}

void record_sighted_id(Step& step, PartId id) {
  if (!step.get_object().section.is_sampled_by_split &&
      !step.has_type(ObjectType::kSink))
    return;
  step.append_record(SightedIdRecord{id});
  if (step.get_view().count_records<SightedIdRecord>() > kMaxSightedIdCount)
    step.erase_record(step.get_view().find_record<SightedIdRecord>());
}

bool is_surplus_part(const Step& step, const PartId& id) {
  const StateView state = step.get_view();
  if (!is_real_id(step.get_plant(), state.copy_record<SightingRecord>().id)) {
    return false;
  }
  // If it returns after all, its next sighting recalls it.
  if ((step.get_object().section.is_rework_sampled &&
       state.get_slot(state.get_core().part_count - 1).part.is_reworked) ||
      state.find_record_by_id<SightedIdRecord>(id) != nullptr) {
    return true;
  }
  const auto* const record = state.find_record_by_id<OvertakenRecord>(id);
  const std::int64_t age =
      record != nullptr ? count_sightings(step) - record->sighting_count : 0;
  const auto sequence = state.copy_record<SequenceRecord>();
  // Where bodies can bypass this reader, only its own adoptions are a surplus.
  if (!step.get_object().is_main_flow_reader)
    return sequence.duplicate_count > 0 && age >= kMinAgeInOrder;
  const bool is_anonymous = !is_real_id(step.get_plant(), id);
  if (is_anonymous && is_order_fixed(step)) return true;
  const GateRecord* const counter = find_closed_gate(state, kCompletionGate);
  const bool has_not_passed =
      (counter != nullptr && counter->sampling_interval == 0) ||
      (sequence.duplicate_count > 0 && !loses_reads(step)) ||
      step.get_object().section.loop_sink != kNoObject;
  return (is_anonymous || has_not_passed) &&
         age >= (is_order_fixed(step) ? kMinAgeInOrder : kMinAgeOutOfOrder);
}

bool is_presumed_missed(const Step& step, const PartId& id) {
  const StateView state = step.get_view();
  const auto* const record = state.find_record_by_id<OvertakenRecord>(id);
  // A counter here pulls the unread bodies through by itself. Where bodies can
  // bypass the reader, an overtaken one may have done so.
  if (record == nullptr || !step.get_object().is_main_flow_reader ||
      !is_real_id(step.get_plant(), id) || is_surplus_part(step, id) ||
      find_closed_gate(state, kCompletionGate) != nullptr) {
    return false;
  }
  const std::int64_t sighting_count = count_sightings(step);
  const std::int64_t age = sighting_count - record->sighting_count;
  if (age < (step.get_object().is_unavoidable_reader ? kMinAgeOutOfOrder
                                                     : kMinAgeWithReworkExit))
    return age >= kMinAgeInOrder && is_order_fixed(step);
  std::size_t old_count = 0;
  state.visit_records<OvertakenRecord>(
      [&](std::uint32_t, const OvertakenRecord& other) {
        if (sighting_count - other.sighting_count >= kMinAgeOutOfOrder)
          ++old_count;
      });
  // A reader that is known to lose reads makes scrap the less likely cause.
  return old_count > kMaxUnreportedScrapCount / (loses_reads(step) ? 4 : 1) ||
         is_order_fixed(step);
}

}  // namespace twinwarp::plant
