#include "api/events/backlog_reader.h"

#include <gmock/gmock.h>

#include <map>

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::Pair;

class EventBacklogReaderTest : public testing::Test {
 protected:
  void await_window(Time time, bool is_cancelled = false) {
    const auto client = std::make_shared<RequestControl>();
    client->is_cancelled = [is_cancelled] { return is_cancelled; };
    reader_.await_window(
        time, client, [this, time](absl::StatusOr<SharedEventWindow> window) {
          results_[time] = window.ok() ? (*window)->interval.from : -1;
          windows_.push_back(window.value_or(nullptr));
        });
  }

  // Each window has ten seconds.
  void finish_read() {
    const Time time = read_times_.back();
    std::exchange(finish_read_, {})(std::make_shared<const EventWindow>(
        EventWindow{{time, time + 10 * kSecond}}));
  }

  std::vector<Time> read_times_;
  Callback<SharedEventWindow> finish_read_;
  // For each waiter, the start of its window, or -1 for an error.
  std::map<Time, Time> results_;
  std::vector<SharedEventWindow> windows_;
  EventBacklogReader reader_{
      [this](Time time, Callback<SharedEventWindow> done) {
        read_times_.push_back(time);
        finish_read_ = std::move(done);
      }};
};

TEST_F(EventBacklogReaderTest, FollowersWithSimilarCursorsShareTwoReads) {
  for (const Time time : {30, 40, 20, 10}) await_window(time);
  while (finish_read_) finish_read();
  await_window(50);

  EXPECT_THAT(read_times_, ElementsAre(30, 10));
  EXPECT_THAT(results_, ElementsAre(Pair(10, 10), Pair(20, 10), Pair(30, 30),
                                    Pair(40, 30), Pair(50, 30)));
}

TEST_F(EventBacklogReaderTest, ReadsInTurnAndNothingForAClientThatHasLeft) {
  await_window(3 * kHour);
  await_window(4 * kHour, /*is_cancelled=*/true);
  await_window(2 * kHour);
  await_window(kHour);
  while (finish_read_) finish_read();

  EXPECT_THAT(read_times_, ElementsAre(3 * kHour, 2 * kHour, kHour));
}

TEST_F(EventBacklogReaderTest, ExpiryFailsNoLaterCursor) {
  await_window(10);
  await_window(20);
  std::exchange(finish_read_, {})(absl::OutOfRangeError("expired"));
  finish_read();

  EXPECT_THAT(results_, ElementsAre(Pair(10, -1), Pair(20, 20)));
}

}  // namespace
}  // namespace twinwarp
