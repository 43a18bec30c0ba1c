#include "twin/participant_machine.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

constexpr Time kRecoveredTime = kHour;

pb::Directive create_wave_directive(std::uint64_t number,
                                    std::uint64_t answered_number,
                                    Time close_time) {
  pb::Directive directive;
  directive.set_commit_time(kRecoveredTime);
  pb::Directive::Wave& wave = *directive.mutable_wave();
  wave.set_number(number);
  wave.set_answered_number(answered_number);
  wave.set_close_time(close_time);
  wave.set_final_time(kRecoveredTime);
  return directive;
}

TEST(ParticipantMachineTest, OneFailedStepFailsTheRecoveryAfterTheLastStep) {
  ParticipantMachine machine(kRecoveredTime, 0);
  machine.start_recovery_step();
  EXPECT_FALSE(machine.finish_recovery_step(false));
  EXPECT_TRUE(machine.finish_recovery_step(true));
  EXPECT_EQ(machine.get_phase(), ParticipantMachine::Phase::kFailed);
}

TEST(ParticipantMachineTest, OverlappingWavesAreReportedInOrder) {
  ParticipantMachine machine(kRecoveredTime, 0);
  ASSERT_TRUE(machine.finish_recovery_step(true));
  const auto first =
      machine.receive_wave(create_wave_directive(1, 0, kRecoveredTime), 10);
  EXPECT_TRUE(first.activates_epoch && first.confirms_report);
  const auto second =
      machine.receive_wave(create_wave_directive(2, 0, kRecoveredTime + 5), 20);
  EXPECT_FALSE(second.activates_epoch || second.confirms_report);
  for (const Time close_time : {kRecoveredTime, kRecoveredTime + 5}) {
    EXPECT_EQ(machine.take_unreported_wave().value().close_time, close_time);
  }
  EXPECT_FALSE(machine.take_unreported_wave().has_value());

  EXPECT_FALSE(machine.is_next_wave(
      create_wave_directive(4, 1, kRecoveredTime + 6).wave()));
  const pb::Directive directive =
      create_wave_directive(3, 1, kRecoveredTime + 6);
  EXPECT_EQ(machine.get_max_delay(directive.wave(), 35), 25);
  const auto third = machine.receive_wave(directive, 35);
  EXPECT_TRUE(third.confirms_report);
}

}  // namespace
}  // namespace twinwarp
