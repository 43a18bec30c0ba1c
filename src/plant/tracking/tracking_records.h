#pragma once

// The records (plant/state/records.h) with which objects follow their sensors.
// The values of the enumerators are part of the stored format.

#include <array>
#include <cstdint>
#include <string_view>

#include "plant/state/record_kind.h"
#include "plant/state/state.h"

namespace twinwarp::plant {

// Where a part is, kept by the home object of its ID.
struct DirectoryRecord {
  static constexpr RecordKind kKind = RecordKind::kDirectory;

  PartId id;
  // kNoObject while the ID is reserved for a reader that has sighted it.
  ObjectIndex location = kNoObject;

  std::uint32_t reserved = kNoObject;
};

// kDisplaced occurs only in states that model version 1 left.
enum class Discrepancy : std::uint64_t {
  kRelocated = 0,
  kAdopted = 1,
  kDisplaced = 2,
  kUnknownId = 3,
  kEarlyCompletion = 4,
  kMissingCompletion = 5,
  kOccupancy = 6,
  kRejectedChange = 7,
  kExchanged,
  kShippedId,
  kUnaccounted,
  kUnconfirmedPassage,
  kCounterJump,
  kLastingDebt,
  kUnexpectedWork,
  kExcessReadings,
  kManualCorrection,
};
inline constexpr std::array<std::string_view, 17> kDiscrepancyNames = {
    "relocated",       "adopted",          "displaced",
    "unknown_id",      "early_completion", "missing_completion",
    "occupancy",       "rejected_change",  "exchanged",
    "shipped_id",      "unaccounted",      "unconfirmed_passage",
    "counter_jump",    "lasting_debt",     "unexpected_work",
    "excess_readings", "manual_correction"};

// The count and the last of the disagreements between sensors and the model.
struct DiscrepancyRecord {
  static constexpr RecordKind kKind = RecordKind::kDiscrepancy;

  std::uint64_t count = 0;
  Time time = 0;
  Discrepancy discrepancy = Discrepancy::kRelocated;
  // Zero if no part is involved.
  PartId id;
};

// The key is the sensor.
struct OccupancyRecord {
  static constexpr RecordKind kKind = RecordKind::kOccupancy;

  static constexpr std::uint32_t kNoCount = 0xffffffff;

  Time since = 0;
  std::uint32_t count = kNoCount;
  std::uint32_t has_timer = 0;
};

// The last stable value of a count sensor.
struct LevelRecord {
  static constexpr RecordKind kKind = RecordKind::kLevel;

  // Core::admitted_count when `difference` last changed its sign.
  std::uint64_t admitted_count = 0;
  // `count` minus the modeled parts: the value nearest to 0 since then.
  std::int32_t difference = 0;
  std::uint32_t count = 0;
  SensorIndex sensor = 0;
  std::uint32_t reserved = 0;
};

// Exists if the first value of a count sensor differed from the model. The sums
// cover the readings since Core::admitted_count was `admitted_count`.
struct LevelBiasRecord {
  static constexpr RecordKind kKind = RecordKind::kLevelBias;

  std::uint64_t admitted_count = 0;
  // Of the value minus the modeled parts.
  std::int64_t difference_sum = 0;
  std::int64_t reading_count = 0;
};

// Exists while the modeled parts differ from LevelRecord::count by more than
// the timing of the model explains.
struct LevelMismatchRecord {
  static constexpr RecordKind kKind = RecordKind::kLevelMismatch;

  Time start_time = 0;
  // When the next correction is due.
  Time correction_time = 0;
  // Like LevelRecord::difference, since the last correction.
  std::int32_t difference = 0;
  // Whether it is large and has lasted, so that the object disagrees.
  std::uint32_t is_reported = 0;
};

// The object revokes its credits, and then adopts parts until it has `count`.
struct MissingPartsRecord {
  static constexpr RecordKind kKind = RecordKind::kMissingParts;

  std::uint64_t count = 0;
};

// Exists while a level's correction of more than kMaxBurstSize parts lasts.
struct LevelCorrectionRecord {
  static constexpr RecordKind kKind = RecordKind::kLevelCorrection;

  Time resume_time = kMinTime;
  // The parts that remain to be added, or if negative to be taken out.
  std::int64_t difference = 0;
};

// Exists once this object's reader has sighted an ID that a part had.
struct SequenceRecord {
  static constexpr RecordKind kKind = RecordKind::kSequence;

  // The sightings of other IDs since the last such one.
  std::uint32_t absent_id_count = 0;
  // Bodies adopted after an unknown ID that may have been another part's.
  std::uint32_t duplicate_count = 0;
};

// Initial parts that did not exist, and have been taken out of this gate's
// section although their queue may have been before the previous counter.
struct SurplusRecord {
  static constexpr RecordKind kKind = RecordKind::kSurplus;

  std::uint32_t count = 0;
  // Those that have since been taken out there instead.
  std::uint32_t moved_count = 0;
};

// On a sink: shipments that evidence has revoked. As many parts leave as
// withdrawn, so that each body counts as one job.
struct RecallRecord {
  static constexpr RecordKind kKind = RecordKind::kRecall;

  std::uint64_t count = 0;
};

// On a sink with a reader; see plant/tracking/sink_output.h.
struct SinkOutputRecord {
  static constexpr RecordKind kKind = RecordKind::kSinkOutput;

  // The total that the evidence supports.
  std::int64_t job_count = 0;
  // By how much that exceeds the shipments of the model.
  std::int64_t correction_count = 0;
  // The sightings that have been matched or discarded.
  std::int64_t sighting_count = 0;
  // The shipments that have been withdrawn since the last of them.
  std::int64_t unsighted_count = 0;
  // The first `job_count`, plus the parts of all kSinkSupply messages.
  std::int64_t supplied_count = 0;
  // If 0, `job_count` follows the model.
  std::uint64_t is_active = 0;
};

// On that sink, once it has sighted a body after its shipment.
struct SightingLagRecord {
  static constexpr RecordKind kKind = RecordKind::kSightingLag;

  // The most passages that were pending at such a sighting.
  std::uint64_t passage_count = 0;
};

// On that sink: one of the latest bodies that count as jobs without a sighting.
struct UnreadJobRecord {
  static constexpr RecordKind kKind = RecordKind::kUnreadJob;

  PartId id;
};

// The key of a GateRecord.
enum GateKind : std::uint32_t {
  // A counter or a completion bit. A part passes when its job ends.
  kCompletionGate,
  // A part passes when it arrives, or when it leaves a source.
  kReaderGate,
};

enum class GateStatus : std::uint8_t {
  // Parts pass only on evidence. With any other status the model decides.
  kClosed,
  kBadQuality,
  kTimedOut,
  // Other gates kept forcing parts through while the sensor reported none.
  kContradicted,
};
inline constexpr std::array<std::string_view, 4> kGateStatusNames = {
    "closed", "bad_quality", "timed_out", "contradicted"};

// Exists from the first reading of the sensor on.
struct GateRecord {
  static constexpr RecordKind kKind = RecordKind::kGate;

  // The gate's "debt" in answers. Negative while evidence waits for parts.
  std::int64_t get_count_difference() const {
    return passed_count - sensor_count - written_off_count;
  }
  bool is_closed() const { return status == GateStatus::kClosed; }

  std::int64_t sensor_count = 0;
  std::int64_t passed_count = 0;
  // Debt that the sensor is not expected to settle, minus evidence for which no
  // part was found.
  std::int64_t written_off_count = 0;
  // The last number from a counter or a completion bit, if `has_value`.
  double value = 0;
  // The last ID from a reader.
  PartId last_id;
  // Of the last reading that changed the state.
  Time reading_time = 0;
  // Of the last reading that reported a part, or else of the first reading.
  Time increase_time = 0;
  // The time before the last increase if that was by several parts, or else 0.
  Duration sampling_interval = 0;
  // When the job that awaits its reading was predicted to end.
  Time due_time = 0;
  // When the pending timeout event is due.
  Time timer_time = kMaxTime;
  SensorIndex sensor = 0;
  // Parts that were forced through or unaccounted since increase_time.
  std::uint32_t contradiction_count = 0;
  // Consecutive increases that came too late for a part that was forced.
  std::uint32_t late_increase_count = 0;
  // The debt that the last reading of a counter left, minus the parts that have
  // since been unaccounted here.
  std::uint32_t surplus_count = 0;
  GateStatus status = GateStatus::kClosed;
  bool has_value = false;
  // Whether a completion bit has reported 0.
  bool is_level = false;
  // Whether a part has been pulled through since increase_time.
  bool was_pulled = false;
  // Whether a resend has set the `value` of a completion bit.
  bool is_value_resent = false;
  std::array<std::uint8_t, 3> reserved{};
};

// See plant/tracking/report_rate.h. The key is the GateKind.
struct ReportRateRecord {
  static constexpr RecordKind kKind = RecordKind::kReportRate;

  // The end of the time that the reported parts so far are charged with.
  Time end_time = kMinTime;
};

// Exists from a reset or a jump of the counter until its next change.
struct FormerCountRecord {
  static constexpr RecordKind kKind = RecordKind::kFormerCount;

  // The last sample before the discontinuity.
  double value = 0;
  Time time = 0;
  // The debt that the discontinuity wrote off.
  std::int64_t count_difference = 0;
};

// Of a counter that has reported several jobs at once, or whose next counter
// has adopted parts of a presumed initial queue. Those may be the same parts.
struct CounterLagRecord {
  static constexpr RecordKind kKind = RecordKind::kCounterLag;

  // The last increase by several jobs, and how many of them it reported late
  // without a matching adoption.
  Time burst_time = kMinTime;
  std::int64_t late_count = 0;
  // The unmatched adoptions since the last increase.
  std::int64_t adopted_count = 0;
  // The matched adoptions for which no part has been withdrawn yet.
  std::int64_t duplicate_count = 0;
};

// Of a counter that is faster than its model.
struct CounterSpeedRecord {
  static constexpr RecordKind kKind = RecordKind::kCounterSpeed;

  // The moving average of its increase in one modeled cycle.
  double speed_factor = 1;
};

// What a gate knows about its last outage; see plant/tracking/outages.h. The
// key is the GateKind. A counter has only `end_count`, and in `missing_count`
// the counts that it has skipped until `offset_sighting_count`.
struct OutageRecord {
  static constexpr RecordKind kKind = RecordKind::kOutage;

  // The GateRecord::sensor_count from which the outage explains no discrepancy.
  std::int64_t end_count = 0;
  // With `has_difference`: all bodies that have passed this reader unsighted.
  std::int64_t unread_count = 0;
  // The parts that this reader has withdrawn, minus those that it has adopted.
  // Unless a flow is wrong, its section lacks that many.
  std::int64_t missing_count = 0;
  // By how many parts the IDs may yet correct the flow through this reader.
  std::int64_t uncertainty = 0;
  // With `has_offset`: the bodies that have passed minus the last reference
  // count, and GateRecord::sensor_count at that time.
  std::int64_t offset = 0;
  std::int64_t offset_sighting_count = 0;
  // Core::work_clock at the first sighting, and when the outage began.
  Duration first_clock = 0;
  Duration release_clock = 0;
  bool has_difference = false;
  bool has_offset = false;
  // Whether the next reference count is the first after the outage.
  bool awaits_estimate = false;
  // Whether each part that passed in the outage had a real ID, and each sighted
  // ID has been known since.
  bool has_passed_bodies = false;
  // The sightings since then whose ID was that of the next part.
  std::uint32_t sequence_length = 0;
};

// The parts that left by an output, which is the key, and did not exist. Totals
// only rise, so later departures make up for them; see count_departures.
struct WithdrawnJobsRecord {
  static constexpr RecordKind kKind = RecordKind::kWithdrawnJobs;

  std::int64_t count = 0;
  // The departures that had been counted when `count` last changed.
  std::int64_t departure_count = 0;
};

// Exists from when evidence first waits for other sensors until none is left.
struct ToleranceRecord {
  static constexpr RecordKind kKind = RecordKind::kTolerance;

  Time start_time = kMaxTime;
};

// Exists while a gate's silence needs a cause; see plant/tracking/statuses.h.
struct SilenceRecord {
  static constexpr RecordKind kKind = RecordKind::kSilence;

  Time next_probe_time = kMinTime;
  Activity cause = Activity::kDown;
  std::array<std::uint8_t, 7> reserved{};
};

// Evidence has ended jobs of this station outside its calendar.
struct OvertimeRecord {
  static constexpr RecordKind kKind = RecordKind::kOvertime;

  // The station counts as working until then, one cycle for each job.
  Time work_end_time = kMinTime;
};

// Evidence has ended a job whose part the model had supplied too late.
struct SkippedWorkRecord {
  static constexpr RecordKind kKind = RecordKind::kSkippedWork;

  // Until then the station counts as working instead of starved.
  Time work_end_time = kMinTime;
};

// A part that has passed this object's reader and has not been sighted.
struct PassageRecord {
  static constexpr RecordKind kKind = RecordKind::kPassage;

  PartId id;
  // Whether it passed while the gate was closed.
  std::uint64_t was_forced = 0;
};

// An ID that this object's reader expected, and that others have overtaken.
struct OvertakenRecord {
  static constexpr RecordKind kKind = RecordKind::kOvertaken;

  PartId id;
  // GateRecord::sensor_count when that first happened.
  std::int64_t sighting_count = 0;
};

// On a sink, or with Section::is_sampled_by_split: one of its latest IDs.
struct SightedIdRecord {
  static constexpr RecordKind kKind = RecordKind::kSightedId;

  PartId id;
};

// The overtaken bodies that no possible duplicate explains, minus those that
// one does.
struct MissedReadRecord {
  static constexpr RecordKind kKind = RecordKind::kMissedRead;

  std::int64_t count = 0;
};

// What is known about a sighted ID.
enum class SightingStage : std::uint16_t {
  kNew,
  // A part has it.
  kKnown,
  // Likewise, and SightingRecord::holder is current.
  kLocated,
  // These three have reserved it. No part has had it.
  kUnknown,
  // No part has had it, and no modeled part can be the body.
  kAdoptable,
  // The model had scrapped it.
  kScrapped,
  // No part can get it. The sighting only counts a part.
  kShipped,
  kUnusable,
  // These three have reserved it too. It is unknown, and may be the next part's
  // ID with an error.
  kMisread,
  // The body has passed the previous reader unread.
  kUnread,
  // The model had shipped it, and SightingRecord::holder is the sink.
  kRecalled,
};

constexpr bool has_reserved_id(SightingStage stage) {
  return stage >= SightingStage::kUnknown && stage != SightingStage::kShipped &&
         stage != SightingStage::kUnusable;
}

// A reading that has not been matched with a part yet. The oldest is first.
struct SightingRecord {
  static constexpr RecordKind kKind = RecordKind::kSighting;

  PartId id;
  ObjectIndex holder = kNoObject;
  SightingStage stage = SightingStage::kNew;
  // Whether no part can be pulled, so that the sighted one must move here.
  bool needs_relocation = false;
  // Whether this is the reader's first, which may be an old register value.
  bool is_first = false;
};

inline constexpr std::size_t kMaxSightingCount = 256;

// See plant/tracking/sighting_queue.h. The oldest is first.
struct SightingPageRecord {
  static constexpr RecordKind kKind = RecordKind::kSightingPage;

  Time due_time = 0;
  std::uint64_t id_count = 0;
  std::array<PartId, kMaxSightingCount> ids{};
};

enum class SearchKind : std::uint8_t {
  // Upstream, for the next part.
  kPull,
  // Downstream, for a free slot.
  kPush,
  // Upstream, for a part without a real ID.
  kName,
};

// How much a search may contradict. Each level includes those before it.
enum class SearchLevel : std::uint8_t {
  // Only predicted times and sampled outcomes.
  kPrediction,
  // Faults, planned stops and calendars.
  kStoppage,
  // Counters that are sampled rarely.
  kSparseGate,
  // The expectation that a part stays in the main flow.
  kSideBranch,
  kGate,
  // The number of parts: a source with a reader supplies an unread one, and a
  // counter with a surplus removes one.
  kPartCount,
  kNone,
};

enum class SearchOutcome : std::uint8_t {
  kFound,
  kNotFound,
  // Another search, or a part or credit in transit, was in the way.
  kInconclusive,
};

// For SearchKind::kName, the ID. A pull has a PullLimit in its place.
using SearchArgument = PartId;

struct PullLimit {
  // The modeled time that a part may skip at the receiver and before it. More
  // takes SearchLevel::kGate.
  Duration max_skipped_time = 0;
  std::uint32_t is_limited : 1 = 0;
  // Whether the model has the sighted body, and in which object.
  std::uint32_t has_holder : 1 = 0;
  std::uint32_t holder : 30 = 0;
  // Whether a part with a real ID takes that level too.
  std::uint16_t needs_anonymous_part = 0;
  // Whether a part that has failed an inspection is exempt from that.
  std::uint16_t accepts_reworked_part = 0;
};

// This object's step in the search that reached it last.
struct SearchRecord {
  static constexpr RecordKind kKind = RecordKind::kSearch;

  SearchArgument argument;
  Time time = kMinTime;
  // Core::admitted_count when the search arrived.
  std::uint64_t admitted_count = 0;
  // With `serial_number`, identifies the search.
  ObjectIndex origin = kNoObject;
  // The object that awaits the reply; kNoObject at the origin.
  ObjectIndex requester = kNoObject;
  std::uint16_t serial_number = 0;
  // The output (upstream search) or input that leads to `requester`.
  std::uint16_t requester_link = 0;
  // The link to try first, and how many have been tried.
  std::uint16_t first_link = 0;
  std::uint16_t tried_count = 0;
  SearchKind kind = SearchKind::kPull;
  SearchLevel level = SearchLevel::kPrediction;
  // The lowest level that would have let the search go further.
  SearchLevel next_level = SearchLevel::kNone;
  bool is_inconclusive = false;
  // Whether the request brought a credit.
  bool has_credit = false;
  std::uint8_t reserved = 0;
  // The requests from here on that went to another LP.
  std::uint16_t crossing_count = 0;
};

// When a push last found a slot here.
struct PushRecord {
  static constexpr RecordKind kKind = RecordKind::kPush;

  Time time = kMinTime;
};

// The progress of a gate's object with its oldest unmatched evidence.
struct AttemptRecord {
  static constexpr RecordKind kKind = RecordKind::kAttempt;

  // No search or claim starts before this time.
  Time retry_time = kMinTime;
  // The end of the time that the searches so far are charged with.
  Time rate_limit_time = kMinTime;
  // The time of the first failure, if failure_count > 0.
  Time first_failure_time = 0;
  std::uint32_t failure_count = 0;
  // Of the last search that started here.
  std::uint16_t serial_number = 0;
  SearchLevel level = SearchLevel::kPrediction;
  // Whether that search was for a sighting, or else for a completion.
  bool is_for_sighting = false;
};

// Marks a closed gate on which this object depends (GateDependent). The key is
// the gate's object.
struct ClosedGateRecord {
  static constexpr RecordKind kKind = RecordKind::kClosedGate;

  std::uint64_t output = kNoIndex;
};

// On a reader that has reported a free slot; see plant/tracking/splits.h.
struct VacancyReportRecord {
  static constexpr RecordKind kKind = RecordKind::kVacancyReport;

  std::uint64_t reserved = 0;
};

// On a split that has received that report. The key is the reader's object.
struct VacantReaderRecord {
  static constexpr RecordKind kKind = RecordKind::kVacantReader;

  // If no sighting pulls a part that has waited this long, the reader's branch
  // counts as stopped until one does.
  Duration timeout = 0;
  // The end of that wait, and OutputState::sent_count when it began.
  Time deadline = kMaxTime;
  std::uint64_t sent_count = 0;
};

// On a split: when the gate behind an output, which is the key, reported a part
// after it had been idle.
struct IdleBranchRecord {
  static constexpr RecordKind kKind = RecordKind::kIdleBranch;

  Time time = kMinTime;
};

// On a split: the reader of a branch has sighted a body that was queued here.
// The parts that were ahead of it have left by other branches.
struct OvertakenQueueRecord {
  static constexpr RecordKind kKind = RecordKind::kOvertakenQueue;

  // The result of count_routed_parts once they have left the model too.
  std::uint64_t routed_count = 0;
};

// What a reader can exchange between two parts.
struct Identity {
  PartId id;
  Time arrival_time = 0;
  ObjectIndex previous_object = kNoObject;
  std::uint8_t variant = 0;
  std::uint8_t color = 0;
  bool is_adopted = false;
  std::uint8_t reserved = 0;
};

// On a transfer: the current identity of the part in a pending event. From
// model version 4 on, the key is that of encode_transit_key. The ID of
// `identity` is zero if the part has been withdrawn.
struct InTransitRecord {
  static constexpr RecordKind kKind = RecordKind::kInTransit;

  // The ID and the send time of the event.
  PartId sent_id;
  Time send_time = 0;
  Identity identity;
};

// On a reader, between its MessageKind::kOffer and the reply.
struct OfferedIdRecord {
  static constexpr RecordKind kKind = RecordKind::kOfferedId;

  PartId id;
};

// Holds a MessageKind::kOffer until its kClaim. The key is the sender.
struct OfferRecord {
  static constexpr RecordKind kKind = RecordKind::kOffer;

  Identity identity;
};

enum class DepartureReason : std::uint16_t {
  kShipped,
  kScrapped,
  kUnaccounted,
  // As a component.
  kJoined,
  // The part got another ID.
  kRenamed,
  kWithdrawn,
  // No departure; see record_adoption.
  kAdopted,
};
inline constexpr std::array<std::string_view, 6> kDepartureReasonNames = {
    "shipped", "scrapped", "unaccounted", "joined", "renamed", "withdrawn"};

// On the home object of an ID that has left the plant. The oldest is first.
struct DepartureRecord {
  static constexpr RecordKind kKind = RecordKind::kDeparture;

  PartId id;
  Time time = 0;
  ObjectIndex object = 0;
  DepartureReason reason = DepartureReason::kShipped;
  // Whether only its omission from an inventory says that it has shipped.
  std::uint16_t is_inferred = 0;
};

// The time of the last DepartureRecord that this object has erased. Its state
// at that time has that record and those before it.
struct EvictionRecord {
  static constexpr RecordKind kKind = RecordKind::kEviction;

  Time time = kMinTime;
};

struct VerdictRecord {
  static constexpr RecordKind kKind = RecordKind::kVerdict;

  Time reading_time = kMinTime;
  // Reported, and not yet given to a part.
  std::uint16_t rework_count = 0;
  std::uint16_t scrap_count = 0;
  // kNone after bad quality.
  Verdict last_verdict = Verdict::kNone;
  // Whether the sensor has repeated a verdict too soon for another inspection.
  bool is_level : 1 = false;
  // During bad quality, the rework or scrap verdict before it; otherwise kNone.
  Verdict interrupted_failure : 7 = Verdict::kNone;
  // The next inspections that estimates leave out because of bad quality.
  std::uint16_t recovery_count = 0;
};

// On an inspection with a closed gate.
struct VerdictTimingRecord {
  static constexpr RecordKind kKind = RecordKind::kVerdictTiming;

  Time job_end_time = kMinTime;
  // The finished part waits for its verdict until then.
  Time deadline = kMinTime;
  // By how much the last verdict followed the end of its job.
  Duration delay = 0;
};

// The parts that left the plant here because they could not move. They are
// included in the WithdrawalRecord, or before model version 3 in the scrap.
struct UnaccountedRecord {
  static constexpr RecordKind kKind = RecordKind::kUnaccounted;

  std::uint64_t count = 0;
};

// The parts that left the plant here because only the model had supplied them.
struct WithdrawalRecord {
  static constexpr RecordKind kKind = RecordKind::kWithdrawal;

  // With their components.
  std::uint64_t unit_count = 0;
};

// The latest series of discrepancies in the number of parts.
struct DiscrepancySeriesRecord {
  static constexpr RecordKind kKind = RecordKind::kDiscrepancySeries;

  Time first_time = kMinTime;
  Time last_time = kMinTime;
  std::uint64_t count = 0;
  Discrepancy last_discrepancy = Discrepancy::kRelocated;
};

}  // namespace twinwarp::plant
