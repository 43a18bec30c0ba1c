#pragma once

#include <map>
#include <utility>
#include <vector>

#include "history/reading_set.h"
#include "ingest/batch.h"
#include "simulator/test_model.h"

namespace twinwarp::simulator {

// Checks the values that primaries store again after refusing them as late.
class ResendChecker {
 public:
  explicit ResendChecker(const TestModel& model) : model_(model) {}

  void record_submission(const IngestBatch& batch);
  void record_result(const IngestBatch& batch, const IngestResult& result);

  // Later results are not recorded, because their resends may follow the end of
  // the history that is verified. Returns the time of the last reported resend.
  Time stop_recording();

  // `history` reaches the result of stop_recording. Throws Violation.
  void verify_history(const ReadingSet& history,
                      const VersionSwitches& switches) const;

 private:
  // Returns the latest original time of each sensor.
  std::map<SensorIndex, Time> verify_order(const ReadingSet& history) const;
  void verify_origin(const Reading& resend) const;
  // Whether the late `reading` is a state or bad quality of a lasting sensor.
  bool requires_resend(const Reading& reading,
                       const VersionSwitches& switches) const;

  const TestModel& model_;
  bool is_recording_ = true;
  bool has_requested_resends_ = false;
  std::map<std::pair<SensorIndex, Time>, std::vector<Value>> submitted_values_;
  std::vector<Reading> reported_resends_;
  // The refused readings for which a resend was requested.
  std::vector<Reading> late_readings_;
};

}  // namespace twinwarp::simulator
