#pragma once

// The state and the messages of inventories and manual corrections.

#include <algorithm>
#include <array>
#include <vector>

#include "plant/state/step.h"

namespace twinwarp::plant {

// On an object whose contents are to be replaced.
struct InventoryRecord {
  static constexpr RecordKind kKind = RecordKind::kInventory;

  Time reading_time = 0;
  std::uint32_t expected_count = 0;
  std::uint32_t received_count = 0;
};

// On the object that is to hold slot.part.id, in the order of the readings.
struct PlacementRecord {
  static constexpr RecordKind kKind = RecordKind::kPlacement;

  enum class Delivery : std::uint32_t { kNone, kMoved, kAdopted };

  // With kAdopted, a unit_count of 0 means that only the ID is known. The
  // previous object is the one in which the model has the body, or had it last.
  Slot slot{};
  Delivery delivery = Delivery::kNone;
  std::uint32_t is_in_inventory = 0;
};

// On the home object of `id`. The last request for an ID replaces the others.
struct PartRequestRecord {
  static constexpr RecordKind kKind = RecordKind::kPartRequest;

  PartId id;
  ObjectIndex requester = kNoObject;
  // As of the census at `census_time`.
  ObjectIndex holder = kNoObject;
  Time census_time = kMinTime;
  std::uint64_t is_removal = 0;
};

// On the holder of a requested part, until it releases that part.
struct PartClaimRecord {
  static constexpr RecordKind kKind = RecordKind::kPartClaim;

  enum class Purpose : std::uint64_t { kMove, kRemoval, kShipment };

  PartId id;
  Purpose purpose = Purpose::kMove;
};

// On the object that starts each census, and on the first of each group, which
// forwards only the kSchedule messages that add to it.
struct CensusScheduleRecord {
  static constexpr RecordKind kKind = RecordKind::kCensusSchedule;

  Time start_time = kMinTime;
  Time abort_time = kMinTime;
  // A Bloom filter of the requested IDs; other parts are not reported.
  std::uint64_t id_filter = 0;
};

// On an object with requests or claims, during a census that has not been
// aborted.
struct CensusParticipantRecord {
  static constexpr RecordKind kKind = RecordKind::kCensusParticipant;

  std::uint64_t reserved = 0;
};

// On the first object and the participants of the census at `time`, in which an
// object could not list all of its parts.
struct IncompleteCensusRecord {
  static constexpr RecordKind kKind = RecordKind{290};

  Time time = kMinTime;
};

// The unknown bodies that the census at `time` has adopted here, minus the
// parts that it has withdrawn, as far as no corrected flow explains them yet.
// The oldest is first.
struct CensusGainRecord {
  static constexpr RecordKind kKind = RecordKind{291};

  Time time = kMinTime;
  std::int64_t count = 0;
};

// Of this object's last inventory.
struct ListingRecord {
  static constexpr RecordKind kKind = RecordKind{296};

  Time time = kMinTime;
  // The parts that it has withdrawn, and that an area would not count again.
  std::int64_t marked_count = 0;
  // The withdrawn parts with a real ID, by which they can return.
  std::int64_t identified_count = 0;
  // 1 if it has withdrawn a finished part that the counter here has reported.
  std::uint32_t counted_count = 0;
  // Whether a FlowCorrectionMessage has collected its gains since.
  std::uint16_t is_collected = 0;
  // Whether one had done so after an earlier inventory. Otherwise the gain may
  // be an error of the initial contents, and none of the flow.
  std::uint16_t has_baseline = 0;
};

// A real ID that this object's last inventory has withdrawn, until its gains
// are collected. The first was nearest the exit.
struct OmittedIdRecord {
  static constexpr RecordKind kKind = RecordKind{304};

  PartId id;
};

// This object has passed on collected gains at `time`, to `receiver` or as a
// sink.
struct CollectedFlowRecord {
  static constexpr RecordKind kKind = RecordKind{305};

  Time time = kMinTime;
  std::uint64_t receiver = kNoObject;
};

// The last inventory that changed the number of parts here by bodies which no
// flow accounts for. The jobs behind this object may be off by those.
struct UnexplainedGainRecord {
  static constexpr RecordKind kKind = RecordKind{303};

  Time time = kMinTime;
  // The value before that inventory, whose gain a counter may yet explain.
  Time former_time = kMinTime;
};

// On a counter, from when it last started to collect gains.
struct GainCollectionRecord {
  static constexpr RecordKind kKind = RecordKind{299};

  bool operator==(const GainCollectionRecord&) const = default;

  // As in the GateRecord.
  std::int64_t written_off_count = 0;
  std::uint64_t sensor = UINT64_MAX;
};

// On a gate that a census has affected, until it is settled. The key is the
// GateKind. See plant/inventory/gate_settlement.h.
struct GateCensusRecord {
  static constexpr RecordKind kKind = RecordKind{292};

  // Of the first and the last such census.
  Time first_time = kMaxTime;
  Time time = kMinTime;
  // The sum of their SectionPlacementMessage::gain. The others are of the last.
  std::int64_t gain = 0;
  std::int64_t listed_capacity = 0;
  // The bodies that it has moved past the gate, minus those moved back.
  std::int64_t forward_count = 0;
  // GateRecord::passed_count after it, and the finished parts among those.
  std::int64_t passed_count = 0;
  std::uint32_t finished_count = 0;
  std::uint16_t has_inventory = 0;
  std::uint16_t has_unknown_bodies = 0;
};

// Accompanies the InTransitRecord with the sent_id `id`, unless `marks` is 0.
struct TransitMarksRecord {
  static constexpr RecordKind kKind = RecordKind{297};

  PartId id;
  std::uint64_t marks = 0;
};

// The serial numbers that an object skips, because adopted parts have them.
struct SerialOffsetRecord {
  static constexpr RecordKind kKind = RecordKind::kSerialOffset;

  std::uint64_t offset = 0;
};

// On a sink: which of the last generated IDs of the origin in the key it has
// shipped.
struct ShippedSerialsRecord {
  static constexpr RecordKind kKind = RecordKind{300};
  static constexpr std::uint64_t kWordCount = 16;

  void insert_serial_number(std::uint64_t serial_number) {
    const std::uint64_t word_index = serial_number / 64;
    if (word_index + kWordCount <= last_word_index) return;
    for (std::uint64_t index = word_index;
         index > last_word_index && index + kWordCount > word_index; --index)
      words[index % kWordCount] = 0;
    last_word_index = std::max(last_word_index, word_index);
    words[word_index % kWordCount] |= std::uint64_t{1} << serial_number % 64;
  }
  // Returns whether it had `serial_number`.
  bool erase_serial_number(std::uint64_t serial_number) {
    const std::uint64_t word_index = serial_number / 64;
    if (last_word_index - word_index >= kWordCount) return false;
    std::uint64_t& word = words[word_index % kWordCount];
    const std::uint64_t bit = std::uint64_t{1} << serial_number % 64;
    return (std::exchange(word, word & ~bit) & bit) != 0;
  }

  // Of the last shipment.
  Time time = kMinTime;
  std::uint64_t last_word_index = 0;
  // A ring buffer with one bit for each serial number.
  std::array<std::uint64_t, kWordCount> words{};
};

// On a sink, during a census: the bodies with a real ID that it recalls, and
// for which it has accepted no other.
struct RecallNoticeRecord {
  static constexpr RecordKind kKind = RecordKind{301};

  std::uint64_t count = 0;
};

// On a sink, during a census: an omitted body that has shipped instead of a
// recalled one. Its previous object is its holder.
struct AcceptedBodyRecord {
  static constexpr RecordKind kKind = RecordKind{302};

  Slot slot{};
};

// Message::link of MessageKind::kInventory. The values are stored.
enum class InventoryStep : std::uint16_t {
  // To the home object of the ID of `part`. `flag` asks for its removal.
  kRequest,
  kCancellation,
  // To the first object. `number` counts the aborted attempts. These and the
  // next two have a CensusScheduleRecord::id_filter as part.id.low.
  kSchedule,
  kStart,
  kBusy,
  // To the first object of a group, and from there to each member. With `flag`,
  // the census is aborted.
  kRelay,
  kCensus,
  // To the object itself; advances the event depth.
  kTick,
  // To the home object: the sender has `part`.
  kPresence,
  // To the holder: send a copy of `part` to the object `number`, unless `flag`
  // asks for its removal.
  kClaim,
  // To the requester. With `flag`, `part` is to be adopted. `number` is as for
  // MessageKind::kPart.
  kDelivery,
  kRejection,
  // To the origin of the generated ID of an adopted `part`. With `flag`, the
  // census is incomplete, and the origin answers the requester `number`.
  kSerialReservation,
  // To a pool: an adopted or moved part is on one of its carriers.
  kCarrierLoan,
  // To the first object, and from there like kRelay and kCensus; see
  // IncompleteCensusRecord.
  kOmission,
  kOmissionRelay,
  kIncompleteCensus,
  // See CrossingMessage.
  kCrossing,
  // To a reader: `part` has moved past it with `flag`, or else back.
  kReaderCrossing,
  // To a sink: `number` bodies that it has shipped are in the plant.
  kRecall,
  // See SectionPlacementMessage.
  kSectionPlacement,
  // See FlowCorrectionMessage.
  kFlowCorrection,
  // To a sink: if it has shipped the generated ID of `part`, it repeats the
  // adoption by the object `number` as a recall.
  kShipmentQuery,
  // To a sink: see RecallNoticeRecord.
  kRecallNotice,
  // To a sink: an inventory of the sender omits `part`. `number` is as for
  // MessageKind::kPart.
  kOmittedBody,
  // The reply to that, if the sink ships `part`.
  kShipmentClaim,
  // Follows a FlowCorrectionMessage that counts the omitted `part` as a job.
  kCollectedBody,
  // To the home object: that correction has ended at the sender. With `flag`,
  // it has shipped `part`.
  kCollectionEnd,
};

// From a settled counter to the next gates: `count` of the parts that have
// arrived did not exist, or if it is negative, that many more did. The
// CensusGainRecords from `census_time` on account for them first.
struct FlowCorrectionMessage {
  MessageKind kind = MessageKind::kInventory;
  // Each listed object adds its remaining gain if it has a baseline, and an
  // unlisted one ends it.
  bool collects_gains = false;
  InventoryStep purpose = InventoryStep::kFlowCorrection;
  // With `collects_gains`: 1 if the counter has reported each job since its
  // previous such message.
  std::uint32_t is_continuous = 0;
  std::int64_t count = 0;
  Time census_time = kMinTime;
  // The collected ListingRecord::marked_count, up to the exit of the area.
  std::int64_t marked_count = 0;
};

// To an object on the way of moved bodies. The counts are the bodies that have
// moved forward over `output`, minus those that have moved back.
struct CrossingMessage {
  MessageKind kind = MessageKind::kInventory;
  std::uint8_t reserved = 0;
  InventoryStep purpose = InventoryStep::kCrossing;
  std::uint32_t output = 0;
  std::int64_t passage_count = 0;
  // Without those that ExitMarks account for.
  std::int64_t job_count = 0;
};

// From an object that has placements to the next gates.
struct SectionPlacementMessage {
  MessageKind kind = MessageKind::kInventory;
  bool is_inventory = false;
  InventoryStep purpose = InventoryStep::kSectionPlacement;
  // The slots whose contents an inventory sets.
  std::uint32_t capacity = 0;
  // As CensusGainRecord::count.
  std::int64_t gain = 0;
  std::uint64_t has_unknown_bodies = 0;
};

inline void send_inventory_message(Step& step, ObjectIndex receiver,
                                   InventoryStep purpose, Message message = {},
                                   Duration delay = 0) {
  message.kind = MessageKind::kInventory;
  message.link = static_cast<std::uint16_t>(purpose);
  step.send_message(receiver, delay, message);
}

// `last_holder` is kNoObject for an unknown body.
inline void send_adoption(Step& step, ObjectIndex requester, const PartId& id,
                          ObjectIndex last_holder) {
  send_inventory_message(step, requester, InventoryStep::kDelivery,
                         {.flag = true,
                          .number = last_holder & Slot::kObjectMask,
                          .part = {.id = id}});
}

// Erases and returns the records for which is_match(record) holds. Unlike
// Step::erase_records, it erases adjacent ones together.
template <typename Record, typename Predicate>
std::vector<Record> extract_records(Step& step, Predicate is_match) {
  std::vector<Record> records;
  std::vector<std::pair<std::size_t, std::size_t>> ranges;
  const StateView state = step.get_view();
  state.visit_records<Record>([&](std::uint32_t, const Record& record) {
    if (!is_match(record)) return;
    records.push_back(record);
    const std::size_t offset = state.get_offset(&record);
    if (ranges.empty() ||
        ranges.back().second + sizeof(RecordHeader) + sizeof(Record) != offset)
      ranges.emplace_back(offset, offset);
    ranges.back().second = offset;
  });
  for (; !ranges.empty(); ranges.pop_back())
    step.erase_record_range(ranges.back().first, ranges.back().second);
  return records;
}

}  // namespace twinwarp::plant
