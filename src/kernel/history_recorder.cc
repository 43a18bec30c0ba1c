#include "kernel/history_recorder.h"

#include <algorithm>

namespace twinwarp {

void HistoryRecorder::add_transmission(const Transmission& transmission) {
  if (transmission.time == transmission.send_time) return;
  events_.try_emplace({transmission.send_time, transmission.get_id()},
                      transmission);
}

void HistoryRecorder::cancel_transmission(const AntiMessage& anti_message) {
  events_.erase({anti_message.send_time, anti_message.get_id()});
}

void HistoryRecorder::commit_interval(Time from, Time to,
                                      std::span<ObjectTimeline> objects,
                                      CommitSink* sink) {
  auto event = events_.begin();
  for (; event != events_.end() && event->second.send_time <= to; ++event) {
    if (sink != nullptr) sink->record_event(event->second);
  }
  events_.erase(events_.begin(), event);

  std::vector<std::uint32_t> indexes;
  for (; !state_changes_.empty() && state_changes_.top().first <= to;
       state_changes_.pop()) {
    indexes.push_back(state_changes_.top().second);
  }
  if (sink == nullptr) return;
  std::sort(indexes.begin(), indexes.end());
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
  for (const std::uint32_t index : indexes) {
    record_states(from, to, objects[index], *sink);
  }
}

void HistoryRecorder::record_states(Time from, Time to, ObjectTimeline& object,
                                    CommitSink& sink) {
  object.rewind_state([&](const RecordLink& link) { return link.time > from; },
                      undone_);
  while (!undone_.empty() && undone_.back()->event.time <= to) {
    const Time time = undone_.back()->event.time;
    bool is_modified = false;
    for (; !undone_.empty() && undone_.back()->event.time == time;
         undone_.pop_back()) {
      is_modified |= undone_.back()->change_size > 0;
      redo_changes(*undone_.back(), object.state);
    }
    if (is_modified) {
      sink.record_state(time, object.object, object.state.get_bytes());
    }
  }
  object.restore_state(undone_);
}

}  // namespace twinwarp
