#include "control/coordinator_machine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "cluster/timeouts.h"

namespace twinwarp {
namespace {

class CoordinatorMachineTest : public ::testing::Test {
 protected:
  using Outcome = CoordinatorMachine::Outcome;

  // The recovery starts at time 0.
  CoordinatorMachine start_recovery() {
    CoordinatorMachine machine = start_health_check();
    EXPECT_TRUE(machine.check_health({.is_finished = true}, 0));
    return machine;
  }
  CoordinatorMachine start_health_check() {
    CoordinatorMachine machine(attempts_, 0);
    machine.finish_election(0);
    return machine;
  }
  CoordinatorMachine activate_epoch() {
    CoordinatorMachine machine = start_recovery();
    machine.finish_recovery(0);
    machine.finish_activation(kHour, 0);
    return machine;
  }
  static Outcome supervise_epoch(
      CoordinatorMachine machine, Time now,
      const CoordinatorMachine::Supervision& supervision = {}) {
    machine.supervise_epoch(supervision, now);
    return machine.get_outcome();
  }

 private:
  RecoveryAttempts attempts_;
};

TEST_F(CoordinatorMachineTest, RecoveryWaitsForTheClockUntilItsTimeout) {
  CoordinatorMachine machine = start_health_check();
  const CoordinatorMachine::HealthCheck check{.is_finished = true,
                                              .is_clock_synchronized = false,
                                              .clock_timeout = kSecond};
  EXPECT_FALSE(machine.check_health({}, 0));
  EXPECT_FALSE(machine.check_health(check, kSecond - 1));
  EXPECT_TRUE(machine.check_health(check, kSecond));
}

TEST_F(CoordinatorMachineTest, TheRecoveryTimeoutDoublesUntilAnActivation) {
  const Time now = kRecoveryTimeout + 1;
  EXPECT_EQ(supervise_epoch(start_recovery(), now), Outcome::kContinue);
  EXPECT_EQ(supervise_epoch(start_recovery(), now), Outcome::kPending);
  EXPECT_EQ(supervise_epoch(start_recovery(), 2 * now), Outcome::kContinue);
  EXPECT_EQ(supervise_epoch(activate_epoch(), kHour), Outcome::kPending);
  EXPECT_EQ(supervise_epoch(start_recovery(), now), Outcome::kContinue);
}

TEST_F(CoordinatorMachineTest, ABlockedEpochEndsAfterTheRetryInterval) {
  for (const bool should_resign : {false, true}) {
    CoordinatorMachine machine = start_recovery();
    machine.block_epoch(should_resign, 0);
    EXPECT_EQ(supervise_epoch(machine, kBlockedRetryInterval),
              Outcome::kPending);
    EXPECT_EQ(supervise_epoch(machine, kBlockedRetryInterval + 1),
              should_resign ? Outcome::kResign : Outcome::kContinue);
  }
}

TEST_F(CoordinatorMachineTest, AMoveWaitsAtMostTwoSecondsForTheCatchUp) {
  const CoordinatorMachine machine = activate_epoch();
  EXPECT_FALSE(machine.may_start_move(kHour + kSecond - 1, kSecond));
  EXPECT_TRUE(machine.may_start_move(kHour + kSecond, kSecond));
  EXPECT_TRUE(machine.may_start_move(kHour, 2 * kSecond));
}

}  // namespace
}  // namespace twinwarp
