#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string_view>
#include <tuple>
#include <vector>

#include "cluster/version_history.h"
#include "ingest/batch.h"
#include "simulator/history_functions.h"
#include "simulator/parameters.h"
#include "simulator/resend_checker.h"

namespace twinwarp::simulator {

// Records what clients send and receive, and holds it against the promises P1
// to P5 of docs/guarantees.md. Every method may throw Violation.
class InvariantChecker {
 public:
  // What was known when a request was sent.
  struct Invocation {
    NodeIndex node = 0;
    Time time = 0;
    Time commit_point = kMinTime;
    // The highest commit_point in a response of `node` to a write.
    Time write_commit_point = kMinTime;
    // The machine answered after another one had taken its index.
    bool is_former_machine = false;
  };

  InvariantChecker(const Environment& environment, const Parameters& parameters,
                   const TestModel& model)
      : environment_(environment), parameters_(parameters), model_(model) {}

  Invocation begin_invocation(NodeIndex node) const;

  // The highest time that any node has reported as committed.
  Time get_commit_point() const { return commit_point_; }

  // `observer` is called whenever get_commit_point() has risen.
  void set_commit_observer(std::function<void()> observer) {
    commit_observer_ = std::move(observer);
  }

  // The largest error of the median of the control nodes' clocks.
  Duration get_clock_error() const {
    return parameters_.max_clock_skew + extrapolation_error_;
  }
  // A coordinator whose monotonic clock is wrong may be ahead by this much
  // more.
  void allow_extrapolation_error() { extrapolation_error_ = 75 * kMillisecond; }

  // `time` is at or before the commit point according to `node`.
  void record_committed_time(NodeIndex node, Time time);
  // `time` is the result of a linearizable read.
  void record_commit_point(const Invocation& invocation, Time time);

  void record_submission(const IngestBatch& batch);
  // Readings after `held_since` come from a source that holds the commit point.
  void record_admissions(const Invocation& invocation, const IngestBatch& batch,
                         const IngestResult& result, Time held_since);

  // See ResendChecker::stop_recording.
  Time stop_recording_resends() { return resends_.stop_recording(); }

  void record_query(const Invocation& invocation, const HistoryQuery& query,
                    const absl::StatusOr<HistoryResult>& result);

  // A state that the disks prove to be committed, perhaps before any node has
  // reported that.
  void record_offline_state(LpIndex lp, Time time, const LpSummary& summary) {
    summary_answers_.emplace(
        time, Answer<LpSummary>{kOfflineNode, {.lps = {lp}}, {summary}});
  }

  // All nodes must know prefixes of one list, which the replay of
  // verify_history follows.
  void record_switches(NodeIndex node, const VersionSwitches& switches);
  const VersionSwitches& get_switches() const { return switches_; }

  // Checks the record against `readings`, which are all readings in committed
  // history through `end_time`, and against their sequential replay.
  // Requires: no later reading has been acknowledged.
  void verify_history(std::vector<Reading> readings, Time end_time) const;

 private:
  // In messages, stands for `backup --data-dir`.
  static constexpr NodeIndex kOfflineNode = 999;

  using Identity = std::tuple<Time, SensorIndex, std::uint32_t>;

  struct Outcome {
    Value value;
    Admission admission;
    NodeIndex node;
    Time reply_time;
  };

  struct ReadingRecord {
    std::vector<Value> submitted_values;
    std::vector<Outcome> outcomes;
  };

  template <typename Record>
  struct Answer {
    NodeIndex node;
    HistoryQuery query;
    std::vector<Record> records;
  };

  void check_admission(const Invocation& invocation, const Reading& reading,
                       Admission admission, Time held_since) const;
  // `node` has treated `time` as older than the retention period.
  void record_expired_time(NodeIndex node, Time time);
  void verify_outcomes(const ReadingSet& history) const;
  void verify_reading_answers(const ReadingSet& history, Time end_time) const;
  void verify_summary_answers(const ReadingSet& history, Time end_time) const;

  const Environment& environment_;
  const Parameters& parameters_;
  const TestModel& model_;
  VersionSwitches switches_;
  Duration extrapolation_error_ = 0;
  Time commit_point_ = kMinTime;
  std::map<NodeIndex, Time> write_commit_points_;
  std::function<void()> commit_observer_ = [] {};
  std::map<Identity, ReadingRecord> readings_;
  ResendChecker resends_{model_};
  std::vector<Answer<Reading>> reading_answers_;
  std::multimap<Time, Answer<LpSummary>> summary_answers_;
};

std::string format_reading(const Reading& reading);
std::string_view get_admission_name(Admission admission);

}  // namespace twinwarp::simulator
