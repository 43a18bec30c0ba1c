#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "flow/request_control.h"
#include "ingest/series.pb.h"
#include "kernel/reading.h"
#include "sources/request_arrival.h"

namespace twinwarp {

// See derive_watermark.
struct DerivedWatermark {
  std::optional<Time> time;
  // As in SourceReport.
  std::optional<Time> clock_time;
  // How much lower `time` is because a heartbeat counts from the coordinator's
  // last message, or from its source's previous request. That does not keep the
  // source from being current.
  Duration clock_lag = 0;
  // Whether `time` is that of a heartbeat without a timestamp, and only a delay
  // of the request can keep it from being current.
  bool must_be_current = false;
};

enum class Admission : std::uint8_t {
  kAccepted,
  kDuplicate,
  kTooLate,
  kTooFarAhead,
  kConflict,
  kExpired,
  // See TimestampQuota.
  kTimestampFull,
};

// Which values the primary stores again; see ResendPlanner.
struct ResendOptions {
  bool can_only_end_outage(Admission admission) const {
    return admission == Admission::kDuplicate && !resends_quality_changes;
  }

  // States and bad quality that are refused because of their time, and the
  // unchanged values that a source repeats after an outage.
  bool resends_late_states = false;
  // A duplicate that changes the quality of the value at its timestamp.
  bool resends_quality_changes = false;
  // Of two values with one timestamp the later arrival counts, whatever their
  // sequences, and also if it is a duplicate.
  bool is_ordered_by_arrival = false;
};

struct IngestBatch {
  std::optional<Time> get_watermark() const {
    return watermark ? watermark : derived_watermark.time;
  }

  // Empty for an anonymous writer, which cannot hold the commit point.
  std::string source;
  // The source has no further readings at or before this time.
  std::optional<Time> watermark;
  // Every sensor exists in the model.
  std::vector<Reading> readings;
  // Counts only without `watermark`.
  DerivedWatermark derived_watermark;
  ResendOptions resend_options;
  // The source sends watermarks, although this batch may have none.
  bool is_holding = false;
  // Of the uncommitted readings of a holder's request of several batches. Flow
  // control uses it for each, because the watermark follows the last one.
  Time request_oldest_time = kMaxTime;
  // The newest revision that was known when the readings were validated. If it
  // has ended before one of them, the batch fails with kUnavailable.
  std::uint32_t revision = 0;
  // `revision` has refused or ignored other values of the request, which a
  // later one may accept. The batch then fails with kUnavailable unless it is
  // the newest.
  bool has_refusals = false;
  // If set, the readings are from assign_occurrence_indexes, and the primary
  // assigns their sequences.
  std::optional<pb::RequestIdentity> identity;
  // If it is set and returns true, `identity` becomes outdated: the sender has
  // closed its connection, and may have sent further requests since.
  std::function<bool()> is_abandoned;
  // If set, it precedes each request to a primary, which is then valid only in
  // the current epoch.
  RequestCheck check_awaited;
  // Empty if the request arrives with this batch.
  std::optional<RequestArrival> arrival;
  // Those of the request's token, if it has one; see sources/hold_owners.h.
  std::optional<std::set<std::string>> areas = std::nullopt;
  // As in pb::HoldRequest.
  std::string token_id = {};
};

inline bool is_refusal(Admission admission) {
  return admission != Admission::kAccepted &&
         admission != Admission::kDuplicate;
}

// The value of the reading at `index` is stored again with this identity.
struct Resend {
  std::uint32_t index = 0;
  Time time = 0;
  std::uint32_t sequence = 0;
};

struct IngestResult {
  // One entry for each reading of the batch.
  std::vector<Admission> admissions;
  // A committed time, at or after every kTooLate reading.
  Time commit_point = kMinTime;
  std::vector<Resend> resends;
};

}  // namespace twinwarp
