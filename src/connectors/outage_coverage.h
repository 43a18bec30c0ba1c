#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "ingest/poll_detector.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// Decides which outages the forwarded buffers of their sources cover. A *mark*
// is an outage reading. Performs no I/O. See journal/outage-sources.md.
class OutageCoverage {
 public:
  struct Result {
    // The sensor and time of each mark that a replay leaves out.
    std::set<std::pair<SensorIndex, Time>> covered_marks;
    // For the buffers that have gaps, or end before their outages.
    std::set<Reading, ReadingOrder> added_marks;
    // The intervals for which a buffer may be incomplete, although they count
    // as covered.
    std::vector<std::pair<Time, Time>> doubtful_intervals;
  };

  // `plant` must outlive this object. Only outages through `end_time` count.
  OutageCoverage(const plant::PlantDefinition& plant, Time end_time)
      : plant_(plant), end_time_(end_time) {}

  // Call these two for history and the late archive, in order of time.
  void add_committed_reading(const Reading& reading);
  void add_late_reading(const Reading& reading);

  // Whether an outage has neither ended nor had a buffer.
  bool is_awaiting_buffer() const;
  // Whether the late `reading` may belong to such an outage.
  bool is_awaited(const Reading& reading) const;

  Result take_result();

 private:
  // A SourceId, or kAnonymousKey.
  using OutageKey = std::uint64_t;
  // Has the marks without a source, as those of a restore.
  static constexpr OutageKey kUnknownKey = 0;
  // Has those of them that an anonymous late reading follows.
  static constexpr OutageKey kAnonymousKey = OutageKey{1} << 32;

  struct LateSeries {
    Reading last_reading;
    PollDetector polls;
  };

  struct Outage {
    bool is_awaiting_buffer() const { return !marks.empty() && !has_buffer; }

    std::map<SensorIndex, Reading> marks;
    // Of the first mark.
    Time start_time = kMaxTime;
    Time first_late_time = kMaxTime;
    Time last_late_time = kMinTime;
    // The consecutive late readings that are over kOutageTolerance apart.
    std::vector<std::pair<Time, Time>> silences;
    // Between any other two.
    Duration max_short_interval = 0;
    std::map<SensorIndex, LateSeries> series;
    // The shortest at which the source has polled a sensor.
    Duration poll_interval = kMaxTime;
    // Whether a sensor has late readings of two times. A single one may be its
    // current value, with the time of its last change.
    bool has_buffer = false;
    // Whether there are late readings of an analog sensor, and of a gate or a
    // verdict.
    bool has_samples = false;
    bool has_events = false;
    // Those with a mark or a late reading.
    std::set<SensorIndex> sensors;
  };

  void add_mark(OutageKey key, const Reading& mark);
  // Moves the open mark of `sensor`, if it has one, to the outage `key`.
  void move_mark(SensorIndex sensor, OutageKey key);
  void add_sensor(SensorIndex sensor, OutageKey key);
  void detect_polls(const Reading& reading, Outage& outage) const;
  // Returns the longest interval between two late readings that is no gap.
  Duration mark_gaps(const Outage& outage);
  // `time` is that of the source's return, or the end of the known readings.
  void finish_outage(OutageKey key, Time time);

  const plant::PlantDefinition& plant_;
  const Time end_time_;
  // The marks that no reading of their sensors has followed.
  std::map<SensorIndex, Reading> open_marks_;
  std::map<OutageKey, Outage> outages_;
  // The outage that has each sensor among its `sensors`.
  std::map<SensorIndex, OutageKey> sensor_keys_;
  Result result_;
};

}  // namespace twinwarp
