#include "twin/admission_dispatcher.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>
#include <vector>

#include "ingest/batch.h"

namespace twinwarp {
namespace {

using enum Admission;

class AdmissionDispatcherTest : public ::testing::Test {
 protected:
  AdmissionDispatcherTest() { start_epoch(5, 0); }

  void start_epoch(std::uint64_t epoch, std::uint64_t previous_epoch) {
    dispatcher_.start_epoch(epoch, previous_epoch,
                            [this](const auto&, auto reply) {
                              attempts_.push_back(std::move(reply));
                            });
  }
  void submit_request(const pb::AdmitRequest& request = {}, Time now = 0) {
    dispatcher_.submit_request(
        request, [this](auto result) { result_ = std::move(result); }, now);
  }
  static std::string pack_admissions(const std::vector<Admission>& admissions) {
    return {reinterpret_cast<const char*>(admissions.data()),
            admissions.size()};
  }
  void finish_attempt(const std::vector<Admission>& admissions,
                      bool is_interrupted = false) {
    pb::AdmitReply reply;
    reply.set_admissions(pack_admissions(admissions));
    reply.set_is_interrupted(is_interrupted);
    std::exchange(attempts_, {}).at(0)(reply);
  }
  void interrupt_request(const std::vector<Admission>& admissions) {
    submit_request();
    dispatcher_.end_epoch(true, 0);
    finish_attempt(admissions, /*is_interrupted=*/true);
  }
  absl::StatusCode get_result_code() const {
    return result_.value().status().code();
  }

  AdmissionDispatcher dispatcher_{absl::FailedPreconditionError("no epoch")};
  std::deque<Callback<pb::AdmitReply>> attempts_;
  std::optional<absl::StatusOr<pb::AdmitReply>> result_;
};

TEST_F(AdmissionDispatcherTest, RepeatedRequestKeepsItsAcceptances) {
  interrupt_request({kAccepted, kDuplicate, kTooLate, kAccepted});
  EXPECT_FALSE(result_.has_value());
  start_epoch(10, 5);
  finish_attempt({kDuplicate, kDuplicate, kAccepted, kConflict});
  EXPECT_EQ(result_.value()->admissions(),
            pack_admissions({kAccepted, kDuplicate, kAccepted, kConflict}));
}

TEST_F(AdmissionDispatcherTest, StoredRequestFailsAfterAMissedEpoch) {
  interrupt_request({kAccepted});
  start_epoch(15, 10);
  EXPECT_EQ(get_result_code(), absl::StatusCode::kUnavailable);
  EXPECT_TRUE(attempts_.empty());
}

TEST_F(AdmissionDispatcherTest, StoredRequestFailsAfterAnAbandonedRecovery) {
  interrupt_request({kAccepted});
  dispatcher_.end_epoch(false, 0);
  EXPECT_EQ(get_result_code(), absl::StatusCode::kUnavailable);
}

TEST_F(AdmissionDispatcherTest, RefusalOfARepetitionAllowsStoredReadings) {
  interrupt_request({kAccepted});
  start_epoch(10, 5);
  attempts_.at(0)(absl::FailedPreconditionError("not the primary"));
  EXPECT_EQ(get_result_code(), absl::StatusCode::kUnavailable);
}

TEST_F(AdmissionDispatcherTest, UnstoredRequestWaitsForAnyEpoch) {
  interrupt_request({});
  dispatcher_.end_epoch(false, 0);
  start_epoch(20, 15);
  finish_attempt({kDuplicate});
  EXPECT_EQ(result_.value()->admissions(), pack_admissions({kDuplicate}));
}

TEST_F(AdmissionDispatcherTest, RequestsWaitForAtMostMaxWait) {
  interrupt_request({});
  dispatcher_.expire_requests(AdmissionDispatcher::kMaxWait - 1);
  EXPECT_FALSE(result_.has_value());
  dispatcher_.expire_requests(AdmissionDispatcher::kMaxWait);
  EXPECT_EQ(get_result_code(), absl::StatusCode::kFailedPrecondition);

  result_.reset();
  submit_request({}, AdmissionDispatcher::kMaxWait);
  EXPECT_EQ(get_result_code(), absl::StatusCode::kFailedPrecondition);
}

TEST_F(AdmissionDispatcherTest, WaitingRequestOfAnEndedEpochIsRefused) {
  dispatcher_.end_epoch(true, 0);
  pb::AdmitRequest request;
  request.set_epoch(5);
  submit_request(request);
  start_epoch(10, 5);
  EXPECT_EQ(get_result_code(), absl::StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace twinwarp
