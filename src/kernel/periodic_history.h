#pragma once

#include <cstring>
#include <string>
#include <vector>

#include "kernel/experiment.h"
#include "kernel/model.h"

namespace twinwarp {

// Periodic state saving for one object: a rollback restores a checkpoint and
// executes the events after it again, discarding their outputs.
class PeriodicHistory {
 public:
  static inline const Model* model = nullptr;

  // Call before `event` is executed on `state`.
  void append_event(const Event& event, const StateBuffer& state,
                    Time committed_time) {
    const std::size_t interval = experiment::kCheckpointInterval;
    if (events_.size() % interval == 0) {
      std::size_t count = 0;
      while ((count + 1) * interval <= events_.size() &&
             events_[(count + 1) * interval - 1].time <= committed_time) {
        ++count;
      }
      events_.erase(events_.begin(), events_.begin() + count * interval);
      std::rotate(checkpoints_.begin(), checkpoints_.begin() + count,
                  checkpoints_.end());
      const std::size_t index = events_.size() / interval;
      if (index == checkpoints_.size()) checkpoints_.emplace_back();
      checkpoints_[index].assign(state.get_bytes());
    }
    events_.push_back(event);
  }

  void redo_event(const Event& event, StateBuffer& state) {
    append_event(event, state, kMinTime);
    replay_event(event, state);
  }

  void undo_events(std::size_t count, StateBuffer& state) {
    if (count == 0) return;
    const std::size_t interval = experiment::kCheckpointInterval;
    events_.resize(events_.size() - count);
    const std::size_t index = events_.size() / interval;
    state.resize_bytes(checkpoints_[index].size());
    std::memcpy(state.get_data(), checkpoints_[index].data(), state.get_size());
    for (std::size_t next = index * interval; next < events_.size(); ++next) {
      replay_event(events_[next], state);
    }
  }

 private:
  static void replay_event(const Event& event, StateBuffer& state) {
    thread_local EventContext context(model->get_object_count());
    invoke_handler(*model, event, state, 0, context);
  }

  std::vector<Event> events_;
  std::vector<std::string> checkpoints_;
};

}  // namespace twinwarp
