#pragma once

// The optional parts of an object's state. Each has a key, which is 0 unless
// the comment says otherwise, and a size that is a multiple of 8. See also
// plant/tracking/tracking_records.h.

#include <array>
#include <cstdint>
#include <limits>
#include <string_view>
#include <tuple>

#include "plant/state/record_kind.h"
#include "plant/state/state.h"

namespace twinwarp::plant {

struct TotalsRecord {
  static constexpr RecordKind kKind = RecordKind::kTotals;

  // These count components too.
  std::uint64_t entered_units = 0;
  std::uint64_t adopted_units = 0;
  std::uint64_t shipped_units = 0;
  std::uint64_t scrapped_units = 0;

  std::uint64_t shipped_count = 0;
  std::uint64_t scrapped_count = 0;
  // Inspections here that were no repetition, and those of them that passed.
  std::uint64_t inspected_count = 0;
  std::uint64_t passed_count = 0;
};

struct StoppageRecord {
  static constexpr RecordKind kKind = RecordKind::kStoppage;

  // The ends of a planned stop and of a sampled failure.
  Time stop_until = kMinTime;
  Time repair_time = kMinTime;
  // The working time lost by running slowly.
  Duration lost_time = 0;
  std::uint32_t failure_count = 0;
  std::int32_t stopped_device_count = 0;
};

// A fault, or an analog value out of range. The key is the sensor.
struct ActiveSensorRecord {
  static constexpr RecordKind kKind = RecordKind::kActiveSensor;

  Time since = 0;
};

struct OverrideRecord {
  static constexpr RecordKind kKind = RecordKind::kOverride;

  Parameters parameters;
};

// Overrides one weight of a source's mix. The key is the variant, or
// kColorKeyBase plus the color.
struct WeightRecord {
  static constexpr RecordKind kKind = RecordKind::kWeight;
  static constexpr std::uint32_t kColorKeyBase = 256;

  double weight = 0;
};

struct ShiftRecord {
  static constexpr RecordKind kKind = RecordKind::kShift;

  // When the one valid shift event is due.
  Time timer_time = kMaxTime;
};

struct SetupRecord {
  static constexpr RecordKind kKind = RecordKind::kSetup;

  // The value of Core::work_clock at which the changeover ends.
  Duration end_clock = 0;
  // The variant or color of the last job.
  std::uint64_t attribute = kNoIndex;
};

struct BatchRecord {
  static constexpr RecordKind kKind = RecordKind::kBatch;

  std::uint32_t color = kNoIndex;
  std::uint32_t released_count = 0;
};

// A component that waits in an assembly. The key is the input.
struct ComponentRecord {
  static constexpr RecordKind kKind = RecordKind::kComponent;

  Slot slot{};
};

struct WatchRecord {
  static constexpr RecordKind kKind = RecordKind::kWatch;

  PartId id;
  Time departure_time = kMaxTime;
};

// On a pool, what it has lent. On a borrower, its unanswered requests.
struct LoanRecord {
  static constexpr RecordKind kKind = RecordKind::kLoan;

  std::uint64_t count = 0;
};

// A request queued at a pool.
struct BorrowerRecord {
  static constexpr RecordKind kKind = RecordKind::kBorrower;

  std::uint64_t object = 0;
};

// The key is the vehicle. A vehicle without a record is idle and charged.
struct VehicleRecord {
  static constexpr RecordKind kKind = RecordKind::kVehicle;

  // Since the last charge.
  Duration driving_time = 0;
  // When it last returned or finished charging.
  Time idle_since = 0;
  ObjectIndex route = kNoObject;
  std::uint32_t is_charging = 0;
};

// Turns a spare into an object of `type`; see model/version2/spares.h.
struct InsertionRecord {
  static constexpr RecordKind kKind = RecordKind::kInsertion;

  Link input;
  Link output;
  AreaIndex area = 0;
  ObjectType type = ObjectType::kSpare;
  // False until the sender of `input` has agreed.
  bool is_attached = false;
  bool is_feeder = false;
  std::uint8_t reserved = 0;
};

// Replaces an output or an input, whose index is the key.
struct OutputRecord {
  static constexpr RecordKind kKind = RecordKind::kOutput;

  Link link;
};
struct InputRecord {
  static constexpr RecordKind kKind = RecordKind::kInput;

  Link link;
};

// See plant/flow/transfer_time.h. The key is the transfer.
struct TransferTimeRecord {
  static constexpr RecordKind kKind = RecordKind::kTransferTime;

  Duration travel_time = 0;
};

// Marks the output whose index is the key: its receiver has been removed.
struct ClosedOutputRecord {
  static constexpr RecordKind kKind = RecordKind::kClosedOutput;

  std::uint64_t reserved = 0;
};

// Marks an oven whose default reservation follows from changed capacities.
struct ExitCapacityRecord {
  static constexpr RecordKind kKind = RecordKind::kExitCapacity;

  static constexpr std::uint32_t kDeclaredCapacity = 0xffffffff;

  // Of the successor.
  std::uint32_t capacity = kDeclaredCapacity;
  std::uint32_t reserved = 0;
};

// How many of a transfer's credits exceed its capacity, as its sender knows.
struct WithheldCreditsRecord {
  static constexpr RecordKind kKind = RecordKind::kWithheldCredits;

  std::uint32_t count = 0;
  std::uint32_t reserved = 0;
};

// Defines a sensor slot. The key is the sensor.
struct AddedSensorRecord {
  static constexpr RecordKind kKind = RecordKind::kAddedSensor;

  double min = -std::numeric_limits<double>::infinity();
  double max = std::numeric_limits<double>::infinity();
  SensorKind sensor_kind = SensorKind::kAnalog;
  AlarmEffect effect = AlarmEffect::kStop;
  std::array<std::uint8_t, 6> reserved{};
};

// Marks the sensor that is the key.
struct RemovedSensorRecord {
  static constexpr RecordKind kKind = RecordKind::kRemovedSensor;

  std::uint64_t reserved = 0;
};

// The parts that had their first inspection, or their first failure, here: of
// the whole plant, and since they entered the area.
struct YieldRecord {
  static constexpr RecordKind kKind = RecordKind::kYield;

  std::int64_t plant_inspected_count = 0;
  std::int64_t plant_failed_count = 0;
  std::int64_t area_inspected_count = 0;
  std::int64_t area_failed_count = 0;
};

// The sum of the ideal cycle times of a station's first `job_count` jobs. Later
// jobs have the current cycle time.
struct IdealTimeRecord {
  static constexpr RecordKind kKind = RecordKind::kIdealTime;

  Duration ideal_time = 0;
  std::uint64_t job_count = 0;
};

// The ideal cycle time of the job that follows those of the IdealTimeRecord, if
// it began before a change.
struct StartedJobRecord {
  static constexpr RecordKind kKind = RecordKind::kStartedJob;

  Duration cycle_time = 0;
};

// On a station: the kSlowed and kMarksRework bits of the device that is the
// key.
struct DeviceAlarmRecord {
  static constexpr RecordKind kKind = RecordKind::kDeviceAlarm;

  std::uint64_t conditions = 0;
};

// See plant/flow/transfer_pauses.h.
struct TransferPauseRecord {
  static constexpr RecordKind kKind = RecordKind::kTransferPause;

  Time begin = 0;
  Time end = kMaxTime;
};

// On a buffer without slots: the part of the last request. The key is the
// input.
struct RequestedPartRecord {
  static constexpr RecordKind kKind = RecordKind::kRequestedPart;
  // The key for the part that the buffer's own requests and credits are for.
  static constexpr std::uint32_t kForwardedKey = kNoIndex;

  Part get_part() const {
    return {.variant = static_cast<std::uint8_t>(variant),
            .color = static_cast<std::uint8_t>(color)};
  }

  std::uint32_t variant = 0;
  std::uint32_t color = 0;
};

// The parts that have left the area here, or shipped, and had left it before.
struct RepeatedExitRecord {
  static constexpr RecordKind kKind = RecordKind::kRepeatedExit;

  std::int64_t count = 0;
};

// On each of PlantDefinition::recording_exits: the part `id` has left its area,
// and is still in the loop. The oldest is first.
struct FormerExitRecord {
  static constexpr RecordKind kKind = RecordKind{294};

  PartId id;
};

// The jobs that this object's area has counted before an edit, and would count
// again here; negative for those that it would miss. Totals only rise, so later
// jobs make up for them. The object has the flag kHasWithdrawnJobs.
struct AreaJobsRecord {
  static constexpr RecordKind kKind = RecordKind{293};

  std::int64_t count = 0;
  // The jobs that had counted here when `count` last changed.
  std::int64_t job_count = 0;
};

// See plant/flow/transit_time.h. All are totals at the last arrival.
struct TransitTimeRecord {
  static constexpr RecordKind kKind = RecordKind::kTransitTime;

  // The time of Activity::kStarved.
  Duration starved_time = 0;
  // The share of it with a part in transit.
  Duration transit_time = 0;
  // The share of that which has counted as working.
  Duration working_time = 0;
};

// When the last of the parts that have entered a live transfer arrives.
struct ExpectedArrivalRecord {
  static constexpr RecordKind kKind = RecordKind::kExpectedArrival;

  Time time = kMinTime;
  // Those of them that are still in transit.
  std::uint64_t part_count = 0;
};

// On a paused or blocked object with Routing::kPercentage: the output of its
// first part. Deadlock detection has no seed to sample it with.
struct SelectedOutputRecord {
  static constexpr RecordKind kKind = RecordKind::kSelectedOutput;

  std::uint64_t output = 0;
};

// On a buffer without slots: a kRevoke that awaits the credits which the buffer
// has passed on. The key is the output.
struct DeferredRevocationRecord {
  static constexpr RecordKind kKind = RecordKind::kDeferredRevocation;

  std::uint64_t reserved = 0;
};

// On an assembly: the components that its jobs have used, minus those that it
// has joined. Evidence can put a job before its component, or after. The key is
// the input.
struct ComponentDebtRecord {
  static constexpr RecordKind kKind = RecordKind::kComponentDebt;

  std::int64_t count = 0;
};

// The parts that left by outputs which only earlier revisions have.
struct FormerOutputsRecord {
  static constexpr RecordKind kKind = RecordKind::kFormerOutputs;

  std::uint64_t sent_count = 0;
};

// An event that a migration could not send, because it sees only one LP. The
// key is the receiver. MessageKind::kResumption sends it.
struct DeferredEventRecord {
  static constexpr RecordKind kKind = RecordKind::kDeferredEvent;

  Time time = 0;
  Payload payload;
};

// On a device: the Activity that its station gives it.
struct StationActivityRecord {
  static constexpr RecordKind kKind = RecordKind::kStationActivity;

  Activity activity = Activity::kStarved;
  std::array<std::uint8_t, 7> reserved{};
};

// Returns the number of parts that have left by an output.
inline std::uint64_t count_sent_parts(const StateView& state) {
  std::uint64_t count = state.copy_record<FormerOutputsRecord>().sent_count;
  for (const OutputState& output : state.get_outputs()) {
    count += output.sent_count;
  }
  return count;
}

// In place of a variant or a color: it is drawn from the mix.
inline constexpr std::uint8_t kNoAttribute = 0xff;

enum class OrderStatus : std::uint8_t {
  kNone,
  kPlanned,
  kStarted,
  kSkipped,
  kRejected
};
inline constexpr std::array<std::string_view, 5> kOrderStatusNames = {
    "none", "planned", "started", "skipped", "rejected"};

struct Order {
  auto get_rank() const { return std::tuple(sequence, id.high, id.low); }
  bool operator==(const Order&) const = default;

  PartId id;
  // When it was planned, started or skipped.
  Time end_time = 0;
  std::uint32_t sequence = 0;
  std::uint8_t variant = kNoAttribute;
  std::uint8_t color = kNoAttribute;
  OrderStatus status = OrderStatus::kNone;
  // The number of later orders that have started.
  std::uint8_t overtaken_count = 0;
  // Of the generated ID with which its body started in a plant with readers.
  std::uint64_t serial_number : 43 = 0;
  // How many times `sequence` includes the modulus of a sequence that wraps.
  std::uint64_t cycle_index : 19 = 0;
  std::uint64_t has_serial_number : 1 = 0;
  // Whether a reader has identified that body since.
  std::uint64_t is_sighted : 1 = 0;
};

// The orders of a source before model version 4.
struct OrderBlockRecord {
  static constexpr RecordKind kKind = RecordKind::kOrderBlock;

  // The first fields of Order.
  struct Entry {
    PartId id;
    Time end_time = 0;
    std::uint32_t sequence = 0;
    std::uint8_t variant = kNoAttribute;
    std::uint8_t color = kNoAttribute;
    OrderStatus status = OrderStatus::kNone;
    std::uint8_t overtaken_count = 0;
  };
  std::array<Entry, 128> orders{};
};

// On a source; see plant/orders/order_table.h. The array records with its
// `capacity` entries follow it directly.
struct OrderTableRecord {
  static constexpr RecordKind kKind = RecordKind::kOrderTable;

  // A power of two.
  std::uint32_t capacity = 0;
  std::uint32_t order_count = 0;
  std::uint32_t planned_count = 0;
  // Whether array records with `capacity` OrderDueTimes follow the entries.
  std::uint32_t has_due_times = 0;
};
struct OrderEntry {
  static constexpr RecordKind kKind = RecordKind::kOrderEntry;

  Order order;
  // For each tree, the value of the inner node that has this entry's index.
  std::array<std::uint32_t, 2> first_leaves{};
};
struct OrderDueTime {
  static constexpr RecordKind kKind = RecordKind::kOrderDueTime;

  // 0 if the order with the same index has none.
  Time time = 0;
};

// On a source; see plant/orders/evicted_orders.h. The key is the position in a
// ring of these hash tables, which use linear probing.
struct OrderFingerprintRecord {
  static constexpr RecordKind kKind = RecordKind::kOrderFingerprint;
  static constexpr std::size_t kCapacity = 4096;

  // 0 is an empty entry.
  std::array<std::uint64_t, kCapacity> fingerprints{};
};
struct OrderFingerprintCountRecord {
  static constexpr RecordKind kKind = RecordKind::kOrderFingerprintCount;

  std::uint64_t added_count = 0;
};

// On a home object. The key is a source that has an order with an ID from here.
struct OrderSourceRecord {
  static constexpr RecordKind kKind = RecordKind::kOrderSource;

  std::uint64_t reserved = 0;
};

// The latest series of live bursts; see get_burst_pause.
struct BurstRecord {
  static constexpr RecordKind kKind = RecordKind::kBurst;

  // The value of Core::work_clock at which the last pause ends.
  Duration resume_clock = 0;
  std::int64_t part_count = 0;
};

struct PitchRecord {
  static constexpr RecordKind kKind = RecordKind::kPitch;

  // The value of Core::work_clock before which no part leaves.
  Duration release_clock = 0;
};

// In a forecast whose OverrideRecord has plant/estimation's values.
struct EstimatedRecord {
  static constexpr RecordKind kKind = RecordKind::kEstimated;

  // The modeled cycle time, which stays the ideal one, over the estimated one.
  double ideal_share = 1;
};

// Returns the parameters of `object`, which comes from CurrentObject, with the
// changes recorded in `state`.
inline const Parameters& get_current_parameters(const ObjectDefinition& object,
                                                const StateView& state) {
  const Core& core = state.get_core();
  return core.has_condition(kHasOverrides) && !core.has_condition(kIsRemoved)
             ? state.find_record<OverrideRecord>()->parameters
             : object.parameters;
}

}  // namespace twinwarp::plant
