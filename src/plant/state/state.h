#pragma once

// The model bytes of an object, in this order: a Core, an OutputState for each
// output, an InputState for each input, a ring of Slots, and a sequence of
// records (plant/state/records.h) for everything that most objects never need.
// No structure has implicit padding, so equal histories give equal bytes.

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <type_traits>

#include "kernel/event_context.h"
#include "kernel/snapshot.h"
#include "plant/definition/definition.h"
#include "plant/state/part_id.h"
#include "plant/state/record_kind.h"

namespace twinwarp::plant {

// In the order of kActivityNames.
enum class Activity : std::uint8_t {
  kWorking,
  kStarved,
  kBlocked,
  kDown,
  kSetup,
  kOffShift,
};
inline constexpr std::size_t kActivityCount = 6;

// A device is down only for its own failure.
constexpr Activity get_device_activity(Activity station_activity) {
  return station_activity == Activity::kDown ? Activity::kStarved
                                             : station_activity;
}

// The bits of Core::conditions. Each summarizes records.
enum Condition : std::uint8_t {
  kStopped = 1,
  kOffShift = 2,
  kSlowed = 4,
  kMarksRework = 8,
  kHasActiveSensor = 16,
  kHasOverrides = 32,
  // The state differs in structure from the plant file; see CurrentObject.
  kIsRevised = 64,
  // Also set on an unused spare, and for ObjectType::kRemoved.
  kIsRemoved = 128,
};

// The bits of Core::tracking_flags. They keep an object that no gate has
// affected off the slow paths.
enum TrackingFlag : std::uint16_t {
  // It has a gate, or has taken part in a search.
  kIsTracked = 1,
  // It awaits the reply to a search or a directory request, and until then
  // moves parts and credits only for that purpose.
  kIsLocked = 2,
  // It has had an InTransitRecord.
  kHasAnnouncedParts = 4,
  // It has a WithdrawnJobsRecord.
  kHasWithdrawnJobs = 8,
  // It has a DeferredRevocationRecord.
  kHasDeferredRevocation = 32,
  // See plant/orders/due_orders.h.
  kLogsExits = 128,
  // It is a source that has received orders.
  kHasOrders = 256,
  // A counter has surveyed it; see plant/estimation/observations.h.
  kIsInLine = 4096,
  // It has a SerialOffsetRecord.
  kHasSerialOffset = 16384,
  // See plant/changes/thresholds.h.
  kHasThresholds = 32768,
};

struct Part {
  PartId id;
  // 0 for the next part of a source, which has not entered the plant yet.
  std::uint32_t unit_count : 24 = 0;
  std::uint32_t needs_rework : 1 = 0;
  // Cleared by a failure at an inspection without `has_reinspection`.
  std::uint32_t is_inspected : 1 = 0;
  std::uint32_t is_adopted : 1 = 0;
  std::uint32_t is_overdue : 1 = 0;
  std::uint32_t has_failed_inspection : 1 = 0;
  // These two are cleared when the part leaves an area.
  std::uint32_t is_inspected_in_area : 1 = 0;
  std::uint32_t has_failed_in_area : 1 = 0;
  // Whether it failed its last inspection. With `is_inspected`, the next is a
  // repetition.
  std::uint32_t is_reworked : 1 = 0;
  // The index in PlantDefinition::pools of its carrier.
  std::uint16_t carrier_pool = kNoIndex;
  std::uint8_t variant = 0;
  std::uint8_t color = 0;
};
inline constexpr std::uint32_t kMaxUnitCount = (1U << 24) - 1;

enum class Stage : std::uint8_t {
  // For its turn, its components, a carrier or a vehicle.
  kWaiting = 0,
  kInProgress = 1,
  // Past the predicted completion, at a closed gate. Slot::ready_clock is when
  // it becomes kLongOverdue.
  kAwaitingReading = 2,
  kFinished = 4,
  // The station is presumed to be down, unless its silence has another cause.
  kLongOverdue = 5,
};

enum class Verdict : std::uint8_t { kNone, kPass, kRework, kScrap };

struct Slot {
  static constexpr int kObjectBitCount = 22;
  static constexpr std::uint32_t kObjectMask = (1U << kObjectBitCount) - 1;

  ObjectIndex get_previous_object() const {
    const ObjectIndex object = packed_history & kObjectMask;
    return object == kObjectMask ? kNoObject : object;
  }
  void set_previous_object(ObjectIndex object) {
    packed_history = (packed_history & ~kObjectMask) | (object & kObjectMask);
  }
  ExitMarks get_exit_marks() const {
    return packed_history >> kObjectBitCount | high_exit_marks
                                                   << (32 - kObjectBitCount);
  }
  void set_exit_marks(ExitMarks marks) {
    packed_history = (packed_history & kObjectMask) | std::uint32_t{marks}
                                                          << kObjectBitCount;
    high_exit_marks = marks >> (32 - kObjectBitCount);
  }
  bool is_awaiting_reading() const {
    return stage == Stage::kAwaitingReading || stage == Stage::kLongOverdue;
  }

  Part part;
  Time arrival_time = 0;
  // The value of Core::work_clock at which the job ends.
  Duration ready_clock = 0;
  // The previous object, and above it the low 10 bits of the ExitMarks.
  std::uint32_t packed_history = kObjectMask;
  std::uint16_t vehicle = kNoIndex;
  Stage stage = Stage::kWaiting;
  // GCC 12 rejects a default initializer here, so write `Slot slot{}`.
  Verdict verdict : 2;
  std::uint8_t high_exit_marks : 6 = 0;
};

// All of its bytes are zero.
inline constexpr Slot kEmptySlot = {
    .part = {.carrier_pool = 0}, .packed_history = 0, .vehicle = 0};

struct OutputState {
  enum class Request : std::uint16_t {
    kNone,
    kSent,
    // Queued at the receiver, which has replied that it has no free slot.
    kQueued,
  };

  bool has_usable_credit() const {
    return credit_count > withheld_count && is_suspended == 0;
  }

  std::uint64_t sent_count = 0;
  std::uint32_t credit_count = 0;
  Request request = Request::kNone;
  // The last kTransferStatus. Only a push may use a suspended credit, and
  // nothing may use a withheld one.
  std::uint16_t is_suspended : 1 = 0;
  std::uint16_t withheld_count : 15 = 0;
};

struct InputState {
  // Credits that the sender holds, or that it has used for parts in transit.
  std::uint32_t granted_count = 0;
  // Orders the queued requests. 0 means none.
  std::uint32_t request_order : 30 = 0;
  // As in the sender's OutputState.
  std::uint32_t is_suspended : 1 = 0;
  std::uint32_t is_revoking : 1 = 0;
};

struct Core {
  bool has_condition(unsigned mask) const { return (conditions & mask) != 0; }
  bool has_tracking_flag(TrackingFlag flag) const {
    return (tracking_flags & flag) != 0;
  }
  bool is_running() const { return !has_condition(kStopped | kOffShift); }

  std::size_t get_inputs_offset() const {
    return sizeof(Core) + output_count * sizeof(OutputState);
  }
  std::size_t get_ring_offset() const {
    return get_inputs_offset() + input_count * sizeof(InputState);
  }
  // `position` 0 is the part nearest the exit. Requires: position < slot_count.
  std::uint32_t get_slot_index(std::uint32_t position) const {
    const std::uint32_t index = first_slot + position;
    return std::min(index, index - slot_count);
  }
  std::size_t get_slot_offset(std::uint32_t position) const {
    return get_ring_offset() + get_slot_index(position) * sizeof(Slot);
  }
  std::size_t get_records_offset() const {
    return get_ring_offset() + slot_count * sizeof(Slot);
  }

  // Adds the time since updated_at to activity_times and part_microseconds.
  void accumulate_until(Time time) {
    if (!has_condition(kIsRemoved)) {
      activity_times[static_cast<std::size_t>(activity)] += time - updated_at;
    }
    part_microseconds += std::uint64_t{part_count} *
                         static_cast<std::uint64_t>(time / kMicrosecond -
                                                    updated_at / kMicrosecond);
    updated_at = time;
  }

  Time updated_at = 0;
  // Advances while the object runs, so a stoppage delays all of its jobs.
  Duration work_clock = 0;
  // When the one valid timer event is due; any other is stale.
  Time timer_time = kMaxTime;
  // The working time until the next sampled failure.
  Duration work_until_failure = kMaxTime;
  std::uint32_t part_count = 0;
  std::uint32_t first_slot = 0;
  std::uint32_t slot_count = 0;
  // The sum of InputState::granted_count, without component inputs.
  std::uint32_t granted_count = 0;
  std::uint16_t output_count = 0;
  std::uint16_t input_count = 0;
  Activity activity = Activity::kStarved;
  std::uint8_t conditions = 0;
  std::uint16_t tracking_flags = 0;
  // Also the serial number of the next part that this object creates.
  std::uint64_t admitted_count = 0;
  std::uint64_t part_microseconds = 0;
  std::array<Duration, kActivityCount> activity_times{};
};

static_assert(std::has_unique_object_representations_v<Core> &&
              std::has_unique_object_representations_v<OutputState> &&
              sizeof(InputState) == 8 && sizeof(Slot) == 48);

// Precedes each record.
struct RecordHeader {
  RecordKind kind = {};
  // Without this header.
  std::uint16_t size = 0;
  std::uint32_t key = 0;
};

// Read-only access to model bytes that are aligned to 8.
class StateView {
 public:
  StateView(const std::byte* data, std::size_t size)
      : data_(data), size_(size) {}
  // `state` includes the kernel header.
  explicit StateView(std::string_view state)
      : StateView(
            reinterpret_cast<const std::byte*>(state.data()) + kStateHeaderSize,
            state.size() - kStateHeaderSize) {}

  explicit StateView(const EventContext& context)
      : StateView(&context.read_state<std::byte>(), context.get_state_size()) {}

  const Core& get_core() const { return get_field<Core>(0); }
  std::span<const OutputState> get_outputs() const {
    return {&get_field<OutputState>(sizeof(Core)), get_core().output_count};
  }
  std::span<const InputState> get_inputs() const {
    return {&get_field<InputState>(get_core().get_inputs_offset()),
            get_core().input_count};
  }
  const Slot& get_slot(std::uint32_t position) const {
    return get_field<Slot>(get_core().get_slot_offset(position));
  }

  // Returns the first record for which is_match(key, record) holds, or null.
  template <typename Record, typename Predicate>
  const Record* search_records(Predicate is_match) const {
    for (std::size_t offset = get_core().get_records_offset();
         offset < size_;) {
      const auto& header = get_field<RecordHeader>(offset);
      offset += sizeof(RecordHeader);
      if (header.kind == Record::kKind &&
          is_match(header.key, get_field<Record>(offset))) {
        return &get_field<Record>(offset);
      }
      offset += header.size;
    }
    return nullptr;
  }

  // Calls visit(key, record) for each record of type Frequent, and returns the
  // first of type Record, or null. The constant stride makes it several times
  // faster than search_records on long runs of Frequent.
  template <typename Frequent, typename Record, typename Visitor>
  const Record* scan_records(Visitor visit) const {
    const Record* first = nullptr;
    for (std::size_t offset = get_core().get_records_offset();
         offset < size_;) {
      const auto& header = get_field<RecordHeader>(offset);
      offset += sizeof(RecordHeader);
      if (header.kind == Frequent::kKind) [[likely]] {
        visit(header.key, get_field<Frequent>(offset));
        offset += sizeof(Frequent);
        continue;
      }
      if (header.kind == Record::kKind && first == nullptr) {
        first = &get_field<Record>(offset);
      }
      offset += header.size;
    }
    return first;
  }

  template <typename Record>
  const Record* find_record(std::uint32_t key = 0) const {
    return search_records<Record>(
        [key](std::uint32_t other, const Record&) { return other == key; });
  }

  // Returns a default value if there is no such record.
  template <typename Record>
  Record copy_record(std::uint32_t key = 0) const {
    const Record* const record = find_record<Record>(key);
    return record != nullptr ? *record : Record{};
  }

  // Calls visit(key, record) for each record of this type, oldest first.
  template <typename Record, typename Visitor>
  void visit_records(Visitor visit) const {
    search_records<Record>([&](std::uint32_t key, const Record& record) {
      visit(key, record);
      return false;
    });
  }

  template <typename Record>
  std::size_t count_records() const {
    std::size_t count = 0;
    visit_records<Record>([&](std::uint32_t, const Record&) { ++count; });
    return count;
  }

  // Returns the first record whose member `id` equals `id`, or null.
  template <typename Record>
  const Record* find_record_by_id(const PartId& id) const {
    return search_records<Record>(
        [&](std::uint32_t, const Record& record) { return record.id == id; });
  }

  std::size_t get_offset(const void* field) const {
    return static_cast<const std::byte*>(field) - data_;
  }

 private:
  template <typename Field>
  const Field& get_field(std::size_t offset) const {
    return *reinterpret_cast<const Field*>(data_ + offset);
  }

  const std::byte* data_;
  std::size_t size_;
};

}  // namespace twinwarp::plant
