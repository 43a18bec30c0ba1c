#include "scenario/run/baseline_cache.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

class BaselineCacheTest : public testing::Test, public Clock {
 protected:
  // Node 0 or 1, which sends only to the other.
  struct Node : Network {
    Node(const Clock& clock, Executor& executor)
        : tasks(clock), cache(messenger, clock, executor) {}

    void send_message(NodeIndex /*receiver*/, Lane /*lane*/,
                      std::string message) override {
      outbox.push_back(std::move(message));
    }
    void set_address(NodeIndex /*peer*/,
                     const std::string& /*address*/) override {}
    void reset_link(NodeIndex /*peer*/) override {}
    std::size_t get_queued_bytes(NodeIndex /*peer*/,
                                 Lane /*lane*/) const override {
      return 0;
    }

    std::vector<std::string> outbox;
    TaskQueue tasks;
    Messenger messenger{*this, tasks, 1};
    BaselineCache cache;
  };

  Time get_wall_time() const override { return now_; }
  Time get_monotonic_time() const override { return now_; }

  static pb::BaselineId create_id(std::uint64_t seed) {
    pb::BaselineId id;
    id.set_seed(seed);
    return id;
  }

  // Has one piece for each character of `tiles`, and ends at their number.
  static SharedBaseline create_baseline(std::string_view tiles) {
    auto baseline = std::make_shared<const Baseline>();
    for (Time end_time = 0; const char tile : tiles) {
      BaselineWriter writer(*baseline);
      writer.add_tile(std::string(1000, tile));
      writer.finish_segment(++end_time, {});
      baseline = writer.take_baseline();
    }
    return baseline;
  }

  // The inverse of create_baseline.
  std::string get_cached_tiles(std::uint64_t seed) {
    std::string tiles;
    if (const auto baseline = target_.cache.find_baseline(create_id(seed))) {
      for (const auto& segment : baseline->get_recording().segments) {
        tiles += segment.tiles.at(0).at(0);
      }
    }
    return tiles;
  }

  void start_copy() {
    target_.cache.copy_baseline(create_id(1), 4, 0, [this] { ++done_count_; });
  }

  // Returns the number of calls that were answered.
  int answer_calls(int max_call_count = 100) {
    int call_count = 0;
    while (call_count < max_call_count && deliver_messages(target_, source_)) {
      deliver_messages(source_, target_);
      ++call_count;
    }
    while (executor_.run_pending_work()) {
    }
    return call_count;
  }

  bool deliver_messages(Node& sender, Node& receiver) const {
    sender.messenger.flush_messages();
    const std::vector<std::string> messages = std::exchange(sender.outbox, {});
    for (const std::string& message : messages) {
      receiver.messenger.handle_message(&sender == &source_ ? 0 : 1,
                                        Lane::kBulk, message);
    }
    return !messages.empty();
  }

  Time now_ = kSecond;
  InlineExecutor executor_;
  Node source_{*this, executor_};
  Node target_{*this, executor_};
  int done_count_ = 0;
};

TEST_F(BaselineCacheTest, ConcurrentCallersShareACopyOfTheMissingPieces) {
  source_.cache.add_baseline(create_id(1), create_baseline("abcd"));
  target_.cache.add_baseline(create_id(1), create_baseline("ab"));
  start_copy();
  start_copy();

  EXPECT_EQ(answer_calls(), 2);
  EXPECT_EQ(done_count_, 2);
  EXPECT_EQ(get_cached_tiles(1), "abcd");
}

TEST_F(BaselineCacheTest, CopyRestartsIfTheSourceReplacesItsBaseline) {
  source_.cache.add_baseline(create_id(1), create_baseline("abcd"));
  start_copy();
  answer_calls(2);
  source_.cache.add_baseline(create_id(1), create_baseline("vwxyz"));

  EXPECT_EQ(answer_calls(), 5);
  EXPECT_EQ(get_cached_tiles(1), "vwxyz");
}

TEST_F(BaselineCacheTest, FailedCopyLeavesTheCachedBaseline) {
  source_.cache.add_baseline(create_id(1), create_baseline("abcd"));
  target_.cache.add_baseline(create_id(1), create_baseline("a"));
  start_copy();
  answer_calls(1);
  source_.cache.evict_baselines(0);
  answer_calls();

  EXPECT_EQ(done_count_, 1);
  EXPECT_EQ(get_cached_tiles(1), "a");
}

TEST_F(BaselineCacheTest, CopyAboveTheSizeLimitIsCancelled) {
  source_.cache.add_baseline(create_id(1), create_baseline("abcd"));
  start_copy();
  answer_calls(2);
  target_.cache.evict_baselines(1500);
  answer_calls();

  EXPECT_EQ(done_count_, 1);
  EXPECT_EQ(target_.cache.get_size_bytes(), 0);
}

TEST_F(BaselineCacheTest, EvictsByRecencyAndIdleTimeButNotWhileInUse) {
  const SharedBaseline used = create_baseline("a");
  target_.cache.add_baseline(create_id(3), used);
  for (const std::uint64_t seed : {2, 1}) {
    ++now_;
    target_.cache.add_baseline(create_id(seed), create_baseline("b"));
  }

  target_.cache.evict_baselines(2 * used->get_size_bytes());
  EXPECT_EQ(get_cached_tiles(2), "");
  EXPECT_EQ(get_cached_tiles(1), "b");

  now_ += BaselineCache::kIdleTimeout;
  target_.cache.evict_baselines(2 * used->get_size_bytes());
  EXPECT_EQ(get_cached_tiles(1), "");
  EXPECT_EQ(get_cached_tiles(3), "a");
}

}  // namespace
}  // namespace twinwarp
