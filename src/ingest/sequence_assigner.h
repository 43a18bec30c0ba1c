#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "history/reading_set.h"
#include "ingest/series.pb.h"
#include "model/partitioned_model.h"

namespace twinwarp {

// Continues the sequences of one sensor and time across requests that each
// number their values from 0. Values that repeat the end of what is stored are
// duplicates, and the others follow it, unless the request's identity shows
// otherwise. Performs no I/O. See journal/line-protocol-identity.md.
class SequenceAssigner {
 public:
  // Of one request.
  struct Origin {
    static Origin from_request(const std::string& source,
                               const pb::RequestIdentity& identity);
    bool operator==(const Origin&) const = default;

    std::size_t source_hash = 0;
    // The others are as in pb::RequestIdentity.
    std::uint64_t first_line_hash = 0;
    std::uint64_t body_hash = 0;
    // Both are kMinTime without a heartbeat.
    Time first_heartbeat_time = kMinTime;
    Time last_heartbeat_time = kMinTime;
    bool is_resubmitted = false;
  };

  // What a request shares with the readings that were stored before it.
  struct Overlap {
    // The request's values of a sensor after this time are copies if they are
    // stored. Has the sensors for which it repeats another time than the
    // newest.
    absl::flat_hash_map<SensorIndex, Time> copy_start_times;
  };
  using StoredReadingsGetter =
      absl::FunctionRef<const ReadingSet&(SensorIndex)>;

  explicit SequenceAssigner(const PartitionedModel& model) : model_(model) {}

  // Returns `readings` with the sequences under which each is, or is to be,
  // stored. Nothing can be added at or before `closed_time`. The first call for
  // a request sets `overlap`, since later ones find its own readings stored.
  std::vector<Reading> assign_sequences(
      std::vector<Reading> readings, const Origin& origin,
      std::optional<Overlap>& overlap, StoredReadingsGetter get_stored_readings,
      Time closed_time) const;

  // Call this for each reading whose admission is decided.
  // `is_new_first_value`: it had sequence 0 in its request, and is accepted.
  void record_reading(const Reading& reading, bool is_new_first_value,
                      const Origin& origin, Time closed_time);

  // Whether a request of the same source with a later heartbeat has had a
  // reading of this sensor, at this time or later.
  bool is_superseded(const Reading& reading, const Origin& origin) const;

 private:
  struct Record {
    Time time = 0;
    Origin origin;
    // Of the request's first value at `time` if that was new, else 0: a
    // duplicate can match a later equal value.
    std::uint32_t first_sequence = 0;
  };
  // Of a request to the earlier ones with the same sensor and time.
  enum class Relation : std::uint8_t { kUnknown, kCopy, kDistinct };

  // Erases the oldest record. If its time is after `closed_time`, prefers one
  // between two of the same request: consecutive requests share only their
  // first and last times.
  static void evict_record(std::vector<Record>& records, Time closed_time);
  std::span<const Record> get_records(SensorIndex sensor) const;
  Relation find_relation(const Reading& reading, const Origin& origin,
                         const Overlap& overlap) const;
  // Whether the timestamp of `run` plausibly has the same changes twice, as a
  // rounded one does.
  bool may_recur(std::span<const Reading> run) const;
  // Whether `reading` plausibly returns to an earlier value of its time.
  bool may_return(const Reading& reading) const;
  // Returns the index in `stored_run` of the first attempt of `run`, if
  // `origin` adds heartbeats to that attempt and `run` starts with all values
  // from that index. Otherwise returns 0.
  std::size_t find_first_attempt_index(std::span<const Reading> run,
                                       std::span<const Reading> stored_run,
                                       const Origin& origin) const;
  // Sets the sequences of `run`, the values of one sensor and time, for which
  // the non-empty `stored_run` is stored.
  void merge_run(std::vector<Reading>& run, std::vector<Reading> stored_run,
                 const Origin& origin, Relation relation) const;

  const PartitionedModel& model_;
  // The last few of each sensor, oldest first.
  absl::flat_hash_map<SensorIndex, std::vector<Record>> records_;
};

}  // namespace twinwarp
