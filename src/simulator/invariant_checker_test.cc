#include "simulator/invariant_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/sequential_replay.h"

namespace twinwarp::simulator {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr Time kReadingTime = kSimulationStart + kSecond;
constexpr Time kEndTime = kSimulationStart + 2 * kSecond;

auto throws_violation(const std::string& text) {
  return ThrowsMessage<Violation>(HasSubstr(text));
}

class InvariantCheckerTest : public ::testing::Test {
 protected:
  InvariantCheckerTest() { environment_.run_for(10 * kSecond); }

  void record_outcome(Admission admission, Time held_since = kMaxTime) {
    const IngestBatch batch{.readings = {reading_}};
    checker_.record_submission(batch);
    checker_.record_admissions(checker_.begin_invocation(0), batch,
                               {{admission}, kEndTime}, held_since);
  }

  // Records the correct states of `readings`, with `balance_error` in LP 0.
  void record_states(const ReadingSet& readings, int balance_error = 0) {
    HistoryResult result;
    for (const LpState& state :
         SequentialReplay(model_, {}, readings).compute_lp_states(kEndTime)) {
      LpSummary summary = summarize_lp(state, model_);
      summary.part_balance += std::exchange(balance_error, 0);
      result.push_back({encode_record(summary)});
    }
    checker_.record_query(checker_.begin_invocation(0),
                          {kSummaryFunction, "", kEndTime, kEndTime}, result);
  }

  void verify_history(const std::vector<Reading>& readings) const {
    checker_.verify_history(readings, kEndTime);
  }

  Environment environment_{0};
  Parameters parameters_;
  TestModel model_ = create_token_model(3, environment_.get_random());
  InvariantChecker checker_{environment_, parameters_, model_};
  Reading reading_{.time = kReadingTime, .value = Value::from_number(1)};
};

TEST_F(InvariantCheckerTest, ChecksResends) {
  const IngestBatch batch{.readings = {reading_},
                          .resend_options = {.resends_late_states = true}};
  const Reading resend{kEndTime, 0, 7,
                       reading_.value.with_original_time(kReadingTime)};
  EXPECT_THAT([&] { verify_history({resend}); },
              throws_violation("no client requested"));

  checker_.record_submission(batch);
  IngestResult result{{Admission::kTooLate}, kEndTime};
  checker_.record_admissions(checker_.begin_invocation(0), batch, result,
                             kMaxTime);
  EXPECT_THAT([&] { verify_history({}); }, throws_violation("neither resent"));

  result.resends = {{0, resend.time, resend.sequence}};
  checker_.record_admissions(checker_.begin_invocation(0), batch, result,
                             kMaxTime);
  EXPECT_THAT([&] { verify_history({}); },
              throws_violation("lacks the reported resend"));
  EXPECT_NO_THROW(verify_history({resend}));

  const Reading newer{.time = kReadingTime + 1, .value = Value::from_number(2)};
  checker_.record_submission({.readings = {newer}});
  const std::vector<Reading> history = {newer, resend};
  EXPECT_THAT([&] { verify_history(history); }, throws_violation("supersedes"));
}

TEST_F(InvariantCheckerTest, AcceptsACorrectRecord) {
  record_outcome(Admission::kAccepted);
  record_outcome(Admission::kDuplicate);
  record_states({reading_});
  EXPECT_NO_THROW(verify_history({reading_}));
}

TEST_F(InvariantCheckerTest, DetectsLostAndRepeatedReadings) {
  record_outcome(Admission::kAccepted);
  EXPECT_THAT([&] { verify_history({}); }, throws_violation("no such reading"));
  EXPECT_THAT([&] { verify_history(std::vector(2, reading_)); },
              throws_violation("twice"));
}

TEST_F(InvariantCheckerTest, DetectsARefusedReadingInHistory) {
  record_outcome(Admission::kTooLate);
  EXPECT_THAT([&] { verify_history({reading_}); },
              throws_violation("answered too_late"));
}

TEST_F(InvariantCheckerTest, DetectsARefusalOfAHoldingSource) {
  // Readings with sequence 0 may break their watermark.
  reading_.sequence = 1;
  EXPECT_THAT([&] { record_outcome(Admission::kTooLate, kSimulationStart); },
              throws_violation("holds the commit point"));
}

TEST_F(InvariantCheckerTest,
       DetectsALostReadingOfAHoldingSourceAfterItsExpiry) {
  parameters_.settings.set_retention(kSecond / 2);
  record_outcome(Admission::kExpired, kSimulationStart);
  EXPECT_THAT([&] { verify_history({}); }, throws_violation("no such reading"));
}

TEST_F(InvariantCheckerTest, ARefusedReadingStaysAbsentAfterItsExpiry) {
  parameters_.settings.set_retention(kSecond / 2);
  record_outcome(Admission::kTooLate, kSimulationStart);
  record_outcome(Admission::kExpired, kSimulationStart);
  EXPECT_NO_THROW(verify_history({}));
  EXPECT_THAT([&] { verify_history({reading_}); },
              throws_violation("answered too_late"));
}

TEST_F(InvariantCheckerTest, DetectsAnAcceptanceBeforeTheCommitPoint) {
  checker_.record_committed_time(0, kReadingTime);
  EXPECT_THAT([&] { record_outcome(Admission::kAccepted); },
              throws_violation("already committed"));
}

TEST_F(InvariantCheckerTest, DetectsACommitPointThatMovesBackward) {
  const auto concurrent_invocation = checker_.begin_invocation(1);
  checker_.record_committed_time(0, kEndTime);
  EXPECT_NO_THROW(
      checker_.record_commit_point(concurrent_invocation, kReadingTime));
  EXPECT_THAT(
      [&] {
        checker_.record_commit_point(checker_.begin_invocation(1),
                                     kReadingTime);
      },
      throws_violation("P4"));
}

TEST_F(InvariantCheckerTest, DetectsAFallingCommitPointInOneNodesWrites) {
  const auto record_write = [this](NodeIndex node, Time commit_point) {
    checker_.record_admissions(checker_.begin_invocation(node), {},
                               {{}, commit_point}, kMaxTime);
  };
  record_write(0, kEndTime);
  EXPECT_NO_THROW(record_write(1, kReadingTime));
  EXPECT_THAT([&] { record_write(0, kReadingTime); },
              throws_violation("an earlier one"));
}

TEST_F(InvariantCheckerTest, AFormerMachinesWriteDoesNotBoundItsSuccessor) {
  const auto record_write = [this](bool is_former_machine, Time commit_point) {
    auto invocation = checker_.begin_invocation(0);
    invocation.is_former_machine = is_former_machine;
    checker_.record_admissions(invocation, {}, {{}, commit_point}, kMaxTime);
  };
  record_write(true, kEndTime);
  EXPECT_NO_THROW(record_write(false, kReadingTime));
  for (const bool is_former_machine : {false, true}) {
    EXPECT_THAT([&] { record_write(is_former_machine, kReadingTime - 1); },
                throws_violation("an earlier one"));
  }
}

TEST_F(InvariantCheckerTest, DetectsAnExpiryWithinTheRetentionPeriod) {
  const auto record_expiry = [this](Time time) {
    checker_.record_query(checker_.begin_invocation(0),
                          {kSummaryFunction, "", time, time},
                          absl::OutOfRangeError("expired"));
  };
  EXPECT_THAT([&] { record_expiry(kReadingTime); }, throws_violation("P1"));
  parameters_.settings.set_retention(8500 * kMillisecond);
  EXPECT_NO_THROW(record_expiry(kReadingTime));
  EXPECT_THAT([&] { record_expiry(kEndTime); }, throws_violation("P4"));
}

TEST_F(InvariantCheckerTest, DetectsAStateThatOmitsAReading) {
  record_outcome(Admission::kAccepted);
  record_states({});
  EXPECT_THAT([&] { verify_history({reading_}); }, throws_violation("P3"));
}

TEST_F(InvariantCheckerTest, DetectsADuplicatedPart) {
  EXPECT_THAT([&] { record_states({}, 1); }, throws_violation("P5"));
}

}  // namespace
}  // namespace twinwarp::simulator
