#include "rpc/call_batcher.h"

#include <gmock/gmock.h>

#include <map>
#include <string>

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::Pair;

// A batch is the concatenation of at most three requests.
class CallBatcherTest : public testing::Test, public Clock {
 protected:
  Time get_wall_time() const override { return now_; }
  Time get_monotonic_time() const override { return now_; }

  void submit_request(const std::string& request, Duration timeout = kMinute) {
    batcher_.submit_request(
        request, timeout,
        [this, request](const absl::StatusOr<std::string>& reply) {
          EXPECT_TRUE(
              replies_.emplace(request, reply.value_or("error")).second);
        });
  }

  // The reply equals the batch.
  void finish_call() { std::exchange(finish_call_, {})(batches_.back()); }

  // Runs the timers that are due within `duration`.
  void advance_time(Duration duration) {
    for (const Time end_time = now_ + duration; now_ <= end_time;) {
      now_ += kMillisecond;
      tasks_.run_due_timers();
    }
  }

  Time now_ = 0;
  TaskQueue tasks_{*this};
  std::vector<std::string> batches_;
  Callback<std::string> finish_call_;
  std::map<std::string, std::string> replies_;
  CallBatcher<std::string, std::string> batcher_{
      tasks_,
      {.send_batch =
           [this](const std::string& batch, Duration,
                  Callback<std::string> done) {
             EXPECT_FALSE(finish_call_);
             batches_.push_back(batch);
             finish_call_ = std::move(done);
           },
       .merge_request =
           [](const std::string& request, std::string& batch) {
             if (batch.size() == 3) return false;
             batch += request;
             return true;
           },
       .create_timeout_error = [] { return absl::UnavailableError(""); }}};
};

TEST_F(CallBatcherTest, RequestsDuringACallShareTheNextOnes) {
  for (const char* request : {"a", "b", "c", "d", "e"}) submit_request(request);
  EXPECT_THAT(batches_, ElementsAre("a"));

  while (finish_call_) finish_call();

  EXPECT_THAT(replies_,
              ElementsAre(Pair("a", "a"), Pair("b", "bcd"), Pair("c", "bcd"),
                          Pair("d", "bcd"), Pair("e", "e")));
}

TEST_F(CallBatcherTest, BatchIsNotSentAfterItsRequestsHaveTimedOut) {
  submit_request("a");
  submit_request("b", kSecond);

  advance_time(kSecond);
  EXPECT_THAT(replies_, ElementsAre(Pair("b", "error")));
  finish_call();
  submit_request("c");

  EXPECT_THAT(batches_, ElementsAre("a", "c"));
}

TEST_F(CallBatcherTest, RequestKeepsItsTimeoutInABatchWithALongerOne) {
  submit_request("a");
  submit_request("b", kSecond);
  submit_request("c");
  finish_call();

  advance_time(kSecond);
  finish_call();

  EXPECT_THAT(replies_,
              ElementsAre(Pair("a", "a"), Pair("b", "error"), Pair("c", "bc")));
}

}  // namespace
}  // namespace twinwarp
