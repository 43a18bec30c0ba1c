#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace twinwarp {

// The recoveries that one control node has attempted since its last activation.
struct RecoveryAttempts {
  int timeout_count = 0;
};

// The phases of one epoch's coordinator, and the rules that end the epoch.
// Performs no I/O and reads no clock: each `now` is a running time, and
// Coordinator carries out what the phase and the outcome require.
class CoordinatorMachine {
 public:
  enum class Phase {
    kElecting,
    kCheckingHealth,
    kRecovering,
    kBlocked,
    kActivating,
    kActive
  };
  enum class Outcome {
    kPending,
    // This node coordinates the next epoch too.
    kContinue,
    // Another control node should.
    kResign
  };

  struct HealthCheck {
    bool is_finished = false;
    bool is_clock_synchronized = true;
    // How long the recovery waits for is_clock_synchronized.
    Duration clock_timeout = 0;
  };
  struct Supervision {
    // See Membership::take_own_demotion.
    bool is_demoted = false;
    // This node has no LPs, and is slow.
    bool is_relieved = false;
    bool needs_new_epoch = false;
  };

  // `attempts` must outlive the machine.
  CoordinatorMachine(RecoveryAttempts& attempts, Time now)
      : attempts_(attempts), start_times_{{Phase::kElecting, now}} {}

  Phase get_phase() const { return phase_; }
  Duration get_phase_age(Time now) const {
    return now - start_times_.at(phase_);
  }
  Outcome get_outcome() const { return outcome_; }

  void finish_election(Time now);
  // Returns whether the recovery must start.
  bool check_health(const HealthCheck& check, Time now);
  // `should_resign`: another control node may not have this problem.
  void block_epoch(bool should_resign, Time now);
  // Every LP is recovered, so the configuration may be written to the register.
  void finish_recovery(Time now);
  void finish_activation(Time commit_time, Time now);
  // Requires: the health check has ended.
  void supervise_epoch(const Supervision& supervision, Time now);
  // Has no effect on an epoch that has ended.
  void end_epoch();

  // Whether commit has caught up since the activation. Consecutive planned
  // moves would otherwise add up their stalls. `commit_time` is empty until a
  // wave has ended. The wait is limited, since the move may be what commit
  // needs.
  bool may_start_move(std::optional<Time> commit_time, Time now) const;
  // Requires: kActive.
  std::string describe_phase_durations() const;

 private:
  void change_phase(Phase from, Phase to, Time now);

  RecoveryAttempts& attempts_;
  Phase phase_ = Phase::kElecting;
  Outcome outcome_ = Outcome::kPending;
  std::map<Phase, Time> start_times_;
  bool resigns_if_blocked_ = false;
  Time activation_commit_time_ = 0;
};

}  // namespace twinwarp
