#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <queue>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "kernel/execution_observer.h"
#include "kernel/object_timeline.h"
#include "kernel/time_warp_engine.h"
#include "kernel/transmission.h"

namespace twinwarp {

// Indexes by time what a CommitSink will receive, so that an export visits only
// the objects that changed since the last one. An `index` is a position in the
// `objects` of the engine.
class HistoryRecorder {
 public:
  // A tentative export has at most `max_object_count` objects.
  HistoryRecorder(Time start_time, std::size_t max_object_count)
      : max_object_count_(max_object_count), exported_time_(start_time) {}

  void add_transmission(const Transmission& transmission, std::uint32_t index);
  void cancel_transmission(const AntiMessage& anti_message,
                           std::uint32_t index);

  // The execution `record` has resulted in `state`.
  void add_state_change(ExecutionRecord& record, std::uint32_t index,
                        std::string_view state) {
    const Time time = record.event.time;
    if (time <= observed_time_) return report_state(record, index, state);
    if (time <= exported_time_) return revise_history(time, index);
    if (has_earlier_change(record)) return;
    state_changes_.emplace(time, index);
    count_changed_object(time);
  }
  void undo_state_change(const Transmission& event, std::uint32_t index);

  // See TimeWarpEngine::observe_history. Requires: no later event is executed.
  void observe_through(Time time, ExecutionObserver& observer);

  Time get_exported_time() const { return exported_time_; }
  Time get_unexported_time() const {
    return std::min(revision_time_ - 1, exported_time_) + 1;
  }

  // See TimeWarpEngine::find_large_instant.
  Time find_large_instant() const {
    return large_instant_time_ > exported_time_ ? large_instant_time_
                                                : kMaxTime;
  }

  // Passes the revised history, and the new history through `time`, to `sink`
  // unless that is null.
  void export_through(Time time, std::span<ObjectTimeline> objects,
                      CommitSink* sink);
  // The same, after revoking what it replaces, for the max_object_count_
  // objects that are furthest behind. The others stay unexported.
  void export_tentatively(Time time, std::span<ObjectTimeline> objects,
                          TentativeSink& sink);
  // Requires: the history through `time` is exported and final.
  void release_through(Time time);

  std::size_t get_memory_bytes() const {
    return events_.size() * sizeof(EventMap::value_type) +
           state_changes_.size() * sizeof(TimedIndex);
  }

 private:
  struct ReceivedEvent {
    Event event;
    std::uint32_t index = 0;
  };
  // Keyed by send time first.
  using EventMap =
      absl::btree_map<std::pair<Time, TransmissionId>, ReceivedEvent>;
  using TimedIndex = std::pair<Time, std::uint32_t>;

  // Whether the object has already changed in the instant of `record`.
  static bool has_earlier_change(const ExecutionRecord& record) {
    for (RecordLink link = record.previous; link.time == record.event.time;
         link = link.record->previous) {
      if (link.record->change_size > 0) return true;
    }
    return false;
  }
  // The majority vote of Boyer and Moore, since stragglers interrupt an
  // instant.
  void count_changed_object(Time time) {
    if (vote_count_ == 0) voted_time_ = time;
    if (time != voted_time_) {
      --vote_count_;
    } else if (++vote_count_ > max_object_count_) {
      large_instant_time_ = std::min(find_large_instant(), time);
      vote_count_ = 0;
    }
  }
  void report_state(ExecutionRecord& record, std::uint32_t index,
                    std::string_view state);
  // Records that what was exported of the object is wrong from `time` on.
  void revise_history(Time time, std::uint32_t index);
  // The export of the object is right through the returned time.
  Time get_valid_time(std::uint32_t index) const;
  // Returns, sorted, the objects with revisions or with changes through `time`.
  std::vector<std::uint32_t> take_changed_indexes(Time time);
  // Omits the events to the sorted `deferred_indexes`.
  void record_history(Time time, std::span<const std::uint32_t> indexes,
                      std::span<const std::uint32_t> deferred_indexes,
                      std::span<ObjectTimeline> objects, CommitSink& sink);
  void finish_export(Time time);
  void record_states(Time from, Time to, ObjectTimeline& object,
                     CommitSink& sink);

  const std::size_t max_object_count_;
  Time exported_time_;
  // Receives the uncommitted history through observed_time_.
  ExecutionObserver* observer_ = nullptr;
  Time observed_time_ = kMinTime;
  // Scratch space. Never empty.
  std::vector<ChangedWord> changed_words_{1};
  EventMap events_;
  // The instants after exported_time_. An entry stays after a rollback.
  std::priority_queue<TimedIndex, std::vector<TimedIndex>, std::greater<>>
      state_changes_;
  Time voted_time_ = kMinTime;
  std::size_t vote_count_ = 0;
  Time large_instant_time_ = kMaxTime;
  // The earliest revised time of each object, and of all.
  absl::btree_map<std::uint32_t, Time> revisions_;
  Time revision_time_ = kMaxTime;
  std::vector<ExecutionRecord*> undone_;
};

}  // namespace twinwarp
