#include "control/coordinator_machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "cluster/timeouts.h"

namespace twinwarp {
namespace {

constexpr int kMaxRecoveryTimeoutExponent = 8;
// How long a planned move waits for the commit point to catch up.
constexpr Duration kMaxCatchUpWait = 2 * kSecond;
// A relieved coordinator resigns once its epoch has run this long.
constexpr Duration kRelievedResignationDelay = 3 * kSecond;

}  // namespace

void CoordinatorMachine::finish_election(Time now) {
  change_phase(Phase::kElecting, Phase::kCheckingHealth, now);
}

bool CoordinatorMachine::check_health(const HealthCheck& check, Time now) {
  TWINWARP_CHECK(phase_ == Phase::kCheckingHealth);
  TWINWARP_CHECK(outcome_ == Outcome::kPending);
  const bool awaits_clock =
      !check.is_clock_synchronized && get_phase_age(now) < check.clock_timeout;
  if (awaits_clock || !check.is_finished) return false;
  change_phase(Phase::kCheckingHealth, Phase::kRecovering, now);
  return true;
}

void CoordinatorMachine::block_epoch(bool should_resign, Time now) {
  change_phase(Phase::kRecovering, Phase::kBlocked, now);
  resigns_if_blocked_ = should_resign;
}

void CoordinatorMachine::finish_recovery(Time now) {
  change_phase(Phase::kRecovering, Phase::kActivating, now);
}

void CoordinatorMachine::finish_activation(Time commit_time, Time now) {
  change_phase(Phase::kActivating, Phase::kActive, now);
  activation_commit_time_ = commit_time;
  attempts_ = {};
}

void CoordinatorMachine::supervise_epoch(const Supervision& supervision,
                                         Time now) {
  TWINWARP_CHECK(phase_ > Phase::kCheckingHealth);
  TWINWARP_CHECK(outcome_ == Outcome::kPending);
  const Duration age = get_phase_age(now);
  const bool is_retry_due =
      phase_ == Phase::kBlocked && age > kBlockedRetryInterval;
  const bool has_timed_out = phase_ == Phase::kRecovering &&
                             age > kRecoveryTimeout
                                       << std::min(attempts_.timeout_count,
                                                   kMaxRecoveryTimeoutExponent);
  attempts_.timeout_count += has_timed_out ? 1 : 0;
  // A slow coordinator would delay every round.
  const bool is_slow = phase_ == Phase::kActive && supervision.is_relieved &&
                       age > kRelievedResignationDelay;
  const bool should_resign = is_slow || supervision.is_demoted ||
                             (is_retry_due && resigns_if_blocked_);
  if (!should_resign && !is_retry_due && !has_timed_out &&
      !supervision.needs_new_epoch) {
    return;
  }
  outcome_ = should_resign ? Outcome::kResign : Outcome::kContinue;
}

void CoordinatorMachine::end_epoch() {
  if (outcome_ == Outcome::kPending) outcome_ = Outcome::kContinue;
}

bool CoordinatorMachine::may_start_move(std::optional<Time> commit_time,
                                        Time now) const {
  TWINWARP_CHECK(phase_ == Phase::kActive);
  TWINWARP_CHECK(!commit_time || *commit_time >= activation_commit_time_);
  const Duration phase_age = get_phase_age(now);
  return phase_age >= kMaxCatchUpWait ||
         (commit_time && *commit_time - activation_commit_time_ >= phase_age);
}

std::string CoordinatorMachine::describe_phase_durations() const {
  const auto measure_interval = [this](Phase from, Phase to) {
    return (start_times_.at(to) - start_times_.at(from)) / kMillisecond;
  };
  return fmt::format(
      "election_ms={} health_check_ms={} recovery_ms={} activation_ms={}",
      measure_interval(Phase::kElecting, Phase::kCheckingHealth),
      measure_interval(Phase::kCheckingHealth, Phase::kRecovering),
      measure_interval(Phase::kRecovering, Phase::kActivating),
      measure_interval(Phase::kActivating, Phase::kActive));
}

void CoordinatorMachine::change_phase(Phase from, Phase to, Time now) {
  TWINWARP_CHECK(phase_ == from);
  TWINWARP_CHECK(get_phase_age(now) >= 0);
  phase_ = to;
  start_times_[to] = now;
}

}  // namespace twinwarp
