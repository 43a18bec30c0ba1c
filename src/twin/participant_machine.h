#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"
#include "cluster/control.pb.h"

namespace twinwarp {

// One node's progress through one epoch: the recovery of its LPs, and then the
// waves that it has received and reported. Performs no I/O and reads no clock:
// each `now` is a monotonic time, and EpochSession carries out the returned
// actions.
class ParticipantMachine {
 public:
  enum class Phase { kRecovering, kFailed, kRecovered, kActive };

  struct Wave {
    std::uint64_t number = 0;
    Time arrival_time = 0;
    Time close_time = 0;
  };
  struct WaveActions {
    bool activates_epoch = false;
    // The wave shows that the coordinator has received another report.
    bool confirms_report = false;
  };

  // The recovery restores `commit_time`, and starts with one pending step.
  ParticipantMachine(Time commit_time, Time now)
      : recovered_time_(commit_time), waves_{{0, now, commit_time}} {}

  Phase get_phase() const { return phase_; }

  void start_recovery_step();
  // Returns whether the recovery has ended and must be reported.
  bool finish_recovery_step(bool has_succeeded);

  // False for the second copy of a wave, and after a wave that one tree has
  // lost, until the other delivers it.
  bool is_next_wave(const pb::Directive::Wave& wave) const {
    return phase_ != Phase::kFailed &&
           wave.number() == waves_.back().number + 1;
  }
  // Bounds the time since the coordinator sent `wave`, which is the next one.
  Duration get_max_delay(const pb::Directive::Wave& wave, Time now) const {
    return now - get_wave(wave.answered_number()).arrival_time;
  }
  // Requires: is_next_wave(directive.wave()).
  WaveActions receive_wave(const pb::Directive& directive, Time now);
  // Returns each received wave once, in order.
  std::optional<Wave> take_unreported_wave();

 private:
  const Wave& get_wave(std::uint64_t number) const {
    return waves_.at(number - waves_.front().number);
  }

  Phase phase_ = Phase::kRecovering;
  std::size_t pending_step_count_ = 1;
  bool has_failed_step_ = false;
  const Time recovered_time_;
  // From the last one that every node has answered. Number 0 is the recovery.
  std::deque<Wave> waves_;
  std::uint64_t reported_number_ = 0;
};

}  // namespace twinwarp
