#include "sources/source_table.h"

#include <gtest/gtest.h>

#include <functional>

#include "cluster/settings.h"

namespace twinwarp {
namespace {

constexpr Duration kMaxHold = 10 * kSecond;
constexpr Duration kFlushInterval = 100 * kMillisecond;

// Wall-clock and running time are equal here.
class SourceTableTest : public testing::Test {
 protected:
  SourceTableTest() { table_.add_holder("gateway", 0, 0); }

  // `get_watermark` is empty for a silent source.
  void run_until(Time end_time,
                 const std::function<Time(Time)>& get_watermark = {}) {
    for (; now_ < end_time; now_ += flush_interval_) {
      if (get_watermark) {
        const Time time = get_watermark(now_);
        table_.record_report(
            "gateway",
            {.watermark = time,
             .clock_time = time,
             .reading_time =
                 has_readings_ && !are_readings_duplicates_ ? time : kMaxTime,
             .is_duplicate = are_readings_duplicates_,
             .is_unregistered = time < now_ - kCurrentSourceLag},
            now_);
      }
      table_.expire_holders(now_, now_);
    }
  }
  std::string get_state() const {
    return table_.get_statuses(now_).at(0).state();
  }

  pb::Settings settings_ = get_default_settings();
  SourceTable table_{settings_};
  Time now_ = 0;
  Duration flush_interval_ = kFlushInterval;
  bool has_readings_ = true;
  bool are_readings_duplicates_ = false;
};

TEST_F(SourceTableTest, SilentSourceHoldsForMaxHoldAfterFallingBehind) {
  run_until(kCurrentSourceLag + kMaxHold - kSecond);
  EXPECT_EQ(get_state(), "behind");
  run_until(kCurrentSourceLag + kMaxHold + kSecond);
  EXPECT_EQ(get_state(), "expired");
  EXPECT_FALSE(table_.get_limit().has_value());
}

TEST_F(SourceTableTest, LostSourceThatFallsSilentAgainIsLoggedAgain) {
  run_until(20 * kSecond);
  run_until(25 * kSecond, [](Time now) { return now - 10 * kSecond; });
  EXPECT_EQ(table_.get_unlogged_losses().size(), 1);
  run_until(24 * kSecond + kMaxHold);
  EXPECT_EQ(table_.get_unlogged_losses().size(), 1);
  run_until(26 * kSecond + kMaxHold);
  EXPECT_EQ(table_.get_unlogged_losses().size(), 2);
  run_until(60 * kSecond);
  EXPECT_EQ(table_.get_unlogged_losses().size(), 2);
}

TEST_F(SourceTableTest, SilenceFromAnEarlierEpochIsNotLogged) {
  run_until(20 * kSecond);
  run_until(25 * kSecond, [](Time now) { return now - 10 * kSecond; });
  table_.reset_sources({}, table_.get_lost_sources(), now_, now_);
  run_until(60 * kSecond);
  EXPECT_EQ(table_.get_unlogged_losses().size(), 1);
}

TEST_F(SourceTableTest, SourceThatHasNeverHeldIsNotLogged) {
  table_.record_report("other",
                       {.watermark = -kMinute, .is_unregistered = true}, 0);
  run_until(kMinute, [](Time now) { return now; });
  EXPECT_TRUE(table_.get_unlogged_losses().empty());
}

TEST_F(SourceTableTest, SourceHoldsWhileItCatchesUp) {
  run_until(10 * kSecond);
  run_until(60 * kSecond,
            [](Time now) { return (now - 10 * kSecond) / 10 * 11; });
  EXPECT_EQ(get_state(), "behind");
}

TEST_F(SourceTableTest, SourceThatFallsFurtherBehindExpires) {
  run_until(30 * kSecond, [](Time now) { return now / 2; });
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, SourceWithAConstantLagHoldsUpToMaxHoldBeyondCurrent) {
  has_readings_ = false;
  const auto run_with_lag = [this](Duration lag) {
    run_until(now_ + kMinute,
              [lag](Time now) { return std::max<Time>(0, now - lag); });
    return get_state();
  };
  EXPECT_EQ(run_with_lag(kCurrentSourceLag + kMaxHold - 200 * kMillisecond),
            "behind");
  EXPECT_EQ(run_with_lag(kCurrentSourceLag + kMaxHold + 200 * kMillisecond),
            "expired");
}

TEST_F(SourceTableTest, RepeatingOneWatermarkIsNoAdvance) {
  run_until(kCurrentSourceLag + kMaxHold + kSecond, [](Time) { return 1; });
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, WaitingCountsNeitherAsSilenceNorAsLag) {
  while (now_ < kMinute) {
    table_.record_report("gateway", {.wait_duration = kSecond}, now_);
    run_until(now_ + kSecond);
  }
  run_until(2 * kMinute, [](Time now) { return now - kMinute; });
  EXPECT_EQ(get_state(), "behind");
  run_until(now_ + kMaxHold + kSecond);
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, SilentHolderThatIsAnHourAheadHasAWrongClock) {
  run_until(kSecond, [](Time now) { return now + kHour; });
  EXPECT_EQ(get_state(), "wrong_clock");
  run_until(kMaxHold + kSecond);
  EXPECT_EQ(get_state(), "wrong_clock");
  EXPECT_FALSE(table_.get_limit().has_value());
}

TEST_F(SourceTableTest, FailoverStartsMaxHoldAfresh) {
  run_until(10 * kSecond);
  table_.reset_sources({"gateway"}, {}, 0, now_);
  run_until(19 * kSecond);
  EXPECT_EQ(get_state(), "behind");
}

TEST_F(SourceTableTest, SilentSourceExpiresDespiteFrequentEpochs) {
  for (const Time time : {5 * kSecond, 9 * kSecond, 14 * kSecond}) {
    run_until(time);
    ASSERT_EQ(get_state(), "behind");
    table_.reset_sources({"gateway"}, {}, 0, now_);
  }
  run_until(16 * kSecond);
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, AdvanceOrLongInterruptionLetsAnEpochRestartMaxHold) {
  const auto run_silent_epoch = [this] {
    table_.reset_sources({"gateway"}, {}, 0, now_);
    run_until(now_ + kMaxHold - kSecond);
    return get_state();
  };
  ASSERT_EQ(run_silent_epoch(), "behind");
  now_ += 5 * kSecond;
  EXPECT_EQ(run_silent_epoch(), "behind");
  run_until(now_ + kSecond, [](Time now) { return now; });
  run_until(now_ + kMaxHold);
  EXPECT_EQ(run_silent_epoch(), "behind");
}

TEST_F(SourceTableTest, ClockThatStepsBackEndsTheHoldButARetryDoesNot) {
  run_until(100 * kSecond, [](Time now) { return now; });
  run_until(101 * kSecond, [](Time) { return 50 * kSecond; });
  EXPECT_EQ(get_state(), "current");
  run_until(102200 * kMillisecond, [](Time now) { return now - kMinute; });
  EXPECT_EQ(get_state(), "wrong_clock");
}

TEST_F(SourceTableTest, TwoBurstsOfDelayedRequestsAreNoClockStep) {
  run_until(100 * kSecond, [](Time now) { return now; });
  for (const Time arrival_time : {now_, now_ + 600 * kMillisecond}) {
    for (const Time time :
         {arrival_time - 4 * kSecond + 1, arrival_time - 4 * kSecond + 2}) {
      table_.record_report("gateway", {time, time, time}, arrival_time);
    }
  }
  now_ += kSecond;
  table_.expire_holders(now_, now_);
  EXPECT_EQ(get_state(), "current");
}

TEST_F(SourceTableTest, SlowRequestsDoNotKeepTheHoldOfAConstantWatermark) {
  run_until(20 * kSecond, [this](Time now) {
    table_.record_report("gateway", {.wait_duration = 2 * kFlushInterval}, now);
    return 1;
  });
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, SlowRequestsThatAdvanceOrFailKeepTheHold) {
  for (const bool is_failing : {false, true}) {
    run_until(now_ + 2 * kMinute, [&](Time now) {
      const bool has_failed = is_failing && now % (4 * kSecond) == 0;
      table_.record_report(
          "gateway",
          {.wait_duration = has_failed ? 3 * kSecond : 2 * kFlushInterval},
          now);
      return std::min(now, 2 * kMinute) / (4 * kSecond);
    });
    EXPECT_EQ(get_state(), "behind");
  }
}

TEST_F(SourceTableTest, LaggingSourceExpiresDespiteFrequentEpochs) {
  while (now_ < 40 * kSecond && get_state() != "expired") {
    table_.reset_sources({"gateway"}, {}, now_ / 20, now_);
    table_.record_interruption(now_);
    run_until(now_ + 4 * kSecond, [](Time now) { return now / 20; });
  }
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, LargerDisorderIsNoClockStep) {
  run_until(10 * kSecond, [](Time now) { return now; });
  run_until(15 * kSecond, [](Time now) { return now - 1550 * kMillisecond; });
  EXPECT_EQ(get_state(), "current");
}

TEST_F(SourceTableTest, DuplicatesOfForgottenWatermarksAreNoClockStep) {
  run_until(40 * kSecond, [](Time now) { return now; });
  ASSERT_EQ(get_state(), "current");
  run_until(42 * kSecond, [](Time now) { return now - 30 * kSecond; });
  EXPECT_NE(get_state(), "wrong_clock");
  are_readings_duplicates_ = true;
  run_until(50 * kSecond, [](Time now) { return now - 30 * kSecond; });
  EXPECT_EQ(get_state(), "behind");
}

TEST_F(SourceTableTest, EvenlyDelayedDuplicatesAreNoClockStep) {
  run_until(10 * kSecond, [](Time now) { return now; });
  run_until(15 * kSecond, [](Time now) { return now - 8 * kSecond; });
  EXPECT_EQ(get_state(), "behind");
}

TEST_F(SourceTableTest, BacklogAfterDelayedDuplicatesIsNoClockStep) {
  run_until(10 * kSecond, [](Time now) { return now; });
  run_until(15 * kSecond, [](Time now) { return now - 5 * kSecond; });
  run_until(20 * kSecond, [](Time now) { return 2 * now - 20 * kSecond; });
  EXPECT_EQ(get_state(), "current");
}

TEST_F(SourceTableTest, SmallClockStepEndsAHoldThatIsNoLongerCurrent) {
  run_until(10 * kSecond, [](Time now) { return now - kSecond; });
  run_until(11200 * kMillisecond,
            [](Time now) { return now - 2250 * kMillisecond; });
  EXPECT_EQ(get_state(), "wrong_clock");
}

TEST_F(SourceTableTest, RepeatedWatermarksThatNewOnesContinueAreAClockStep) {
  run_until(10 * kSecond, [](Time now) { return now; });
  run_until(19 * kSecond, [](Time now) { return now - 8 * kSecond; });
  EXPECT_EQ(get_state(), "wrong_clock");
}

TEST_F(SourceTableTest, RepeatedWatermarksBeyondAnyDelayAreAClockStep) {
  run_until(20 * kSecond, [](Time now) { return now + 12 * kSecond; });
  run_until(21 * kSecond, [](Time now) { return now; });
  EXPECT_EQ(get_state(), "wrong_clock");
}

TEST_F(SourceTableTest, SeveralRequestsWithOneTimestampShowAClockStep) {
  run_until(10 * kSecond, [](Time now) { return now - now % kSecond; });
  run_until(22 * kSecond,
            [](Time now) { return now - now % kSecond - 6 * kSecond; });
  EXPECT_EQ(get_state(), "wrong_clock");
}

TEST_F(SourceTableTest, OneRequestEachSecondShowsASmallClockStep) {
  flush_interval_ = kSecond;
  for (const Duration step : {2500 * kMillisecond, 3 * kSecond}) {
    table_.add_holder("gateway", now_, now_);
    run_until(now_ + 10 * kSecond, [](Time now) { return now; });
    run_until(now_ + 10 * kSecond, [step](Time now) { return now - step; });
    EXPECT_EQ(get_state(), "wrong_clock") << "step=" << step;
  }
}

TEST_F(SourceTableTest, AConstantLagAfterOneDelayedDuplicateIsNoClockStep) {
  flush_interval_ = kSecond;
  run_until(10 * kSecond, [](Time now) { return now - kSecond; });
  run_until(20 * kSecond, [this](Time now) {
    are_readings_duplicates_ = now == 10 * kSecond;
    return now - 3 * kSecond;
  });
  EXPECT_EQ(get_state(), "behind");
}

TEST_F(SourceTableTest, AReorderedRequestOfALaggingSourceIsNoClockStep) {
  run_until(20 * kSecond, [](Time now) {
    return now - 3 * kSecond - (now == 10 * kSecond ? 150 * kMillisecond : 0);
  });
  EXPECT_EQ(get_state(), "behind");
}

TEST_F(SourceTableTest, ASlowBacklogAfterOneDelayedHeartbeatIsNoClockStep) {
  run_until(kMinute, [](Time now) { return now; });
  has_readings_ = false;
  run_until(now_ + kFlushInterval, [](Time) { return kSecond; });
  run_until(now_ + 5 * kSecond);
  has_readings_ = true;
  run_until(2 * kMinute, [](Time now) { return now - 5 * kSecond; });
  EXPECT_EQ(get_state(), "behind");
}

TEST_F(SourceTableTest, ASilentSourceHoldsWhileAllSourcesAreBlocked) {
  while (now_ < kMinute) {
    table_.block_sources(now_);
    run_until(now_ + kSecond);
  }
  run_until(now_ + kMaxHold);
  EXPECT_EQ(get_state(), "behind");
  run_until(now_ + kClientRetryDuration);
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, SilentSourceExpiresDespiteFrequentStalls) {
  while (now_ < 2 * kMaxHold) {
    run_until(now_ + 4 * kSecond);
    table_.record_interruption(now_);
  }
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, OnlySilenceCountsDuringOverload) {
  table_.set_overloaded(true);
  run_until(kMinute, [](Time now) { return now / 10; });
  EXPECT_EQ(get_state(), "behind");
  run_until(now_ + kMaxHold + kSecond);
  EXPECT_EQ(get_state(), "expired");
}

TEST_F(SourceTableTest, ABacklogAfterAHarmlessStepIsNoClockStep) {
  for (const Duration stepped_duration : {kFlushInterval, kMinute}) {
    run_until(now_ + 10 * kSecond, [](Time now) { return now; });
    run_until(now_ + stepped_duration,
              [](Time now) { return now - kSecond - 1; });
    run_until(now_ + 5 * kSecond);
    run_until(now_ + 6 * kSecond, [end_time = now_ + 6 * kSecond](Time now) {
      return 2 * now - end_time - 1;
    });
    EXPECT_EQ(get_state(), "current") << "duration=" << stepped_duration;
  }
}

}  // namespace
}  // namespace twinwarp
