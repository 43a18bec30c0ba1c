#include "plant/tracking/missed_reads.h"

#include "plant/tracking/directory.h"
#include "plant/tracking/gates.h"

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
constexpr std::size_t kMaxSectionLength = 1000;

std::int64_t count_sightings(const Step& step) {
  return step.get_view().copy_record<GateRecord>(kReaderGate).sensor_count;
}

}  // namespace

bool is_order_fixed(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectDefinition* object = &objects[step.get_index()];
  for (std::size_t length = 0; length < kMaxSectionLength; ++length) {
    const Link* const input = find_only_input(*object);
    if (input == nullptr) return false;
    object = &objects[input->peer];
    if (object->outputs.size() > 1 || object->parameters.batch_size > 1 ||
        object->type == ObjectType::kInspection) {
      return false;
    }
    if (object->has_body_id_sensor) return true;
  }
  return false;
}

void record_overtaking(Step& step, PartId id, std::uint32_t withdrawn_units) {
  if (withdrawn_units > 0) {
    auto& sequence = step.upsert_record<SequenceRecord>();
    if (sequence.duplicate_count > 0) {
      --sequence.duplicate_count;
    } else if (sequence.sink != kNoObject && is_real_id(step.get_plant(), id)) {
      step.send_message(sequence.sink, 0,
                        {.kind = MessageKind::kRecall,
                         .flag = true,
                         .number = withdrawn_units,
                         .part = {.id = id}});
    }

    erase_overtaken_record(step, id);
    return;
  }

  const std::int64_t sighting_count = count_sightings(step);
  if (step.get_view().find_record_by_id<OvertakenRecord>(id) == nullptr) {
    step.append_record(OvertakenRecord{id, sighting_count});
  }
  const auto* const oldest = step.get_view().find_record<OvertakenRecord>();
  if (sighting_count - oldest->sighting_count > kMaxAge ||
      step.get_view().count_records<OvertakenRecord>() > kMaxRecordCount) {
    step.erase_record(oldest);
  }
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

bool is_surplus_part(const Step& step, const PartId& id) {
  const StateView state = step.get_view();
  if (!step.get_object().is_main_flow_reader ||
      !is_real_id(step.get_plant(), state.copy_record<SightingRecord>().id)) {
    return false;
  }
  const bool is_anonymous = !is_real_id(step.get_plant(), id);
  if (is_anonymous &&
      (is_order_fixed(step) ||
       state.count_records<OvertakenRecord>() >= kMaxRecordCount / 2)) {
    return true;
  }
  const auto* const record = state.find_record_by_id<OvertakenRecord>(id);
  const GateRecord* const counter = find_closed_gate(state, kCompletionGate);
  const auto sequence = state.copy_record<SequenceRecord>();
  const bool has_not_passed =
      (counter != nullptr && counter->sampling_interval == 0) ||
      sequence.duplicate_count > 0 || sequence.sink != kNoObject;
  return record != nullptr && (is_anonymous || has_not_passed) &&
         count_sightings(step) - record->sighting_count >=
             (is_order_fixed(step) ? kMinAgeInOrder : kMinAgeOutOfOrder);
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
  const bool loses_reads = std::cmp_greater(
      state.copy_record<GateRecord>(kReaderGate).written_off_count,
      kMaxUnreportedScrapCount);
  return old_count > kMaxUnreportedScrapCount / (loses_reads ? 4 : 1) ||
         is_order_fixed(step);
}

}  // namespace twinwarp::plant
