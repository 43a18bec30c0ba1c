#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "history/segment.h"
#include "ingest/batch.h"
#include "model/partitioned_model.h"

namespace twinwarp {

// What an LP has stored for the sensor of a candidate.
struct SensorHistory {
  std::optional<Reading> last;
  // The last that a source sent, which has the latest original time.
  std::optional<Reading> newest;
  // The last resend of the candidate.
  std::optional<Reading> resend;
  // `last` is an outage reading, and the candidate's source has returned since.
  bool is_outage_over = false;
};
using SensorHistories = absl::flat_hash_map<SensorIndex, SensorHistory>;

// Searches `tail` once for all `candidates`, which have distinct sensors. Omits
// the sensors without a reading.
SensorHistories search_histories(std::span<const Reading> candidates,
                                 const Segment& tail);

// Returns the resends in `tail` and `sealed_resends` that repeat one of the
// `readings` at `indexes`, some of them twice.
std::vector<Resend> search_resends(std::span<const Reading> readings,
                                   std::span<const std::uint32_t> indexes,
                                   const Segment& tail,
                                   const std::deque<Reading>& sealed_resends);

// Returns the indexes of the readings that `options` select. Each is the newest
// of its sensor among those, and no later reading of the same time follows it.
std::vector<std::uint32_t> select_newest_readings(
    std::span<const Reading> readings, std::span<const Admission> admissions,
    ResendOptions options);

// Decides, on a sensor's primary, when a value that was refused because of its
// time is stored again, so that the twin does not keep an old state. A resend
// never supersedes a reading with a later original time. Performs no I/O. See
// journal/late-state.md.
class ResendPlanner {
 public:
  explicit ResendPlanner(const PartitionedModel& model) : model_(model) {}

  // As select_newest_readings, without events. `includes_gate_events` keeps the
  // duplicate events of gates.
  std::vector<std::uint32_t> select_candidates(
      std::span<const Reading> readings, std::span<const Admission> admissions,
      ResendOptions options, bool includes_gate_events) const;

  // A state, bad quality and a duplicate 0 of a bit can be resent. A count or
  // an event can only end bad quality, or undo a resent 0, with its own
  // timestamp.
  bool is_resendable(const Reading& candidate, Admission admission,
                     const SensorHistory& history) const;

  // Returns the resend of `candidate`, which an earlier attempt may have put in
  // `history`, or nothing if that has a newer value. A new one is after
  // `closed_time`.
  static std::optional<Reading> plan_resend(const Reading& candidate,
                                            Admission admission,
                                            const SensorHistory& history,
                                            Time closed_time,
                                            bool is_ordered_by_arrival);

  // Returns the resend that makes the stored `value` follow `last`, the last
  // reading of its sensor and time, if one is needed and allowed.
  std::optional<Reading> plan_restoration(const Value& value,
                                          const Reading& last) const;

  // Records a stored resend whose time is not closed.
  void record_resend(const Reading& resend);
  // Erases the recorded resend that the stored `reading` follows at its time.
  void erase_superseded_resend(const Reading& reading);
  // Erases the recorded resends through `time`. Visits no later one, since it
  // is called for each reading of a sealed segment.
  void close_time(Time time);

  // Returns the resends that keep the newly admitted `reading` from being
  // superseded by a recorded resend of an older value, and records them.
  // After bad quality, an event or a count needs none; see
  // Reading::is_outdated_by.
  std::vector<Reading> plan_corrections(const Reading& reading);
  bool has_open_resends() const { return !open_resends_.empty(); }

 private:
  bool is_count(const Reading& reading) const;
  // A 0 or 1 of a gate that is no counter.
  bool is_bit(const Reading& reading) const;
  bool is_repeatable(const Reading& reading) const;
  // Whether the stored `reading` may be repeated after `last`, which has the
  // same original time.
  bool is_restorable(const Reading& reading, const Reading& last) const;

  const PartitionedModel& model_;
  // The last resend of each sensor and time.
  std::map<std::pair<SensorIndex, Time>, Reading> open_resends_;
  // Has each key of open_resends_, with its fields exchanged.
  std::set<std::pair<Time, SensorIndex>> keys_by_time_;
};

}  // namespace twinwarp
