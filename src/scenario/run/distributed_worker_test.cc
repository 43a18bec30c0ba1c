#include "scenario/run/distributed_worker.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "base/record_codec.h"
#include "kernel/chaotic_model.h"
#include "kernel/sequential_engine.h"

namespace twinwarp {
namespace {

constexpr ObjectIndex kObjectCount = 60;
constexpr std::array<Time, 3> kSampleTimes = {0, 37, 120};

struct Outcome {
  std::array<std::uint64_t, kSampleTimes.size()> digests{};
  std::uint64_t rolled_back_count = 0;
  std::uint64_t anti_message_count = 0;
};

class DigestProgram : public WorkerProgram {
 public:
  explicit DigestProgram(std::unique_ptr<TimeWarpEngine> engine)
      : engine_(std::move(engine)) {}

  std::unique_ptr<TimeWarpEngine> create_engine() override {
    return std::move(engine_);
  }

  void record_sample(const TimeWarpEngine& engine) override {
    outcome_.digests.at(sample_count_++) =
        compute_digest(engine.take_snapshot());
    outcome_.rolled_back_count = engine.get_statistics().rolled_back_count;
    outcome_.anti_message_count =
        engine.get_statistics().remote_anti_message_count;
  }

  std::string merge_results(std::vector<std::string> child_results) override {
    for (std::string_view encoded : child_results) {
      const Outcome child = remove_trailer<Outcome>(encoded).value();
      for (std::size_t sample = 0; sample < kSampleTimes.size(); ++sample) {
        outcome_.digests[sample] += child.digests[sample];
      }
      outcome_.rolled_back_count += child.rolled_back_count;
      outcome_.anti_message_count += child.anti_message_count;
    }
    std::string encoded;
    append_record(encoded, outcome_);
    return encoded;
  }

 private:
  std::unique_ptr<TimeWarpEngine> engine_;
  std::size_t sample_count_ = 0;
  Outcome outcome_;
};

// Runs tasks and delivers messages in a random order.
class TestRun {
 public:
  TestRun(const Model& model, WorkerIndex worker_count,
          const TimeWarpOptions& options)
      : executors_(worker_count) {
    const DistributedRunPlan plan = {
        .worker_count = worker_count,
        .sample_times = {kSampleTimes.begin(), kSampleTimes.end()},
        .pacing = {.initial_step = 8},
        .max_grid_extent = 3};
    auto owners = std::make_shared<std::vector<WorkerIndex>>();
    for (ObjectIndex object = 0; object < kObjectCount; ++object) {
      owners->push_back(object % worker_count);
    }
    std::vector<Snapshot> parts = split_snapshot(
        create_initial_snapshot(model, 0), *owners, worker_count);
    for (WorkerIndex self = 0; self < worker_count; ++self) {
      workers_.emplace_back(
          plan, self, executors_[self],
          [this, self](WorkerIndex receiver, std::string message) {
            links_[{self, receiver}].push_back(std::move(message));
          },
          [this, self](absl::StatusOr<std::string> result) {
            if (self == 0 || !result.ok()) result_ = std::move(result);
          });
      workers_.back().start(
          std::make_shared<DigestProgram>(std::make_unique<TimeWarpEngine>(
              model, std::move(parts[self]), owners, self, options)));
    }
  }

  // Delivers the message with the index `repeated_index` twice.
  absl::StatusOr<Outcome> complete_run(std::uint64_t seed,
                                       int repeated_index = -1) {
    std::mt19937_64 random(seed);
    while (!result_) {
      executors_[random() % executors_.size()].run_pending_work();
      for (auto& [link, messages] : links_) {
        if (messages.empty() || random() % 4 != 0) continue;
        const std::string message = messages.front();
        if (repeated_index-- != 0) messages.pop_front();
        workers_[link.second].handle_message(link.first, message);
      }
    }
    TWINWARP_RETURN_IF_ERROR(result_->status());
    std::string_view encoded = **result_;
    return remove_trailer<Outcome>(encoded).value();
  }

  std::size_t count_links() const { return links_.size(); }

 private:
  std::deque<InlineExecutor> executors_;
  std::deque<DistributedWorker> workers_;
  std::map<std::pair<WorkerIndex, WorkerIndex>, std::deque<std::string>> links_;
  std::optional<absl::StatusOr<std::string>> result_;
};

class DistributedWorkerTest : public testing::TestWithParam<WorkerIndex> {};

TEST_P(DistributedWorkerTest, MatchesSequentialEngineAtEverySample) {
  Outcome total;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const ChaoticModel model(kObjectCount, seed);
    const TimeWarpOptions options =
        seed % 3 == 0 ? TimeWarpOptions{.memory_budget_bytes = 16 << 10}
                      : TimeWarpOptions();
    const Outcome outcome =
        TestRun(model, GetParam(), options).complete_run(seed).value();
    SequentialEngine oracle(model, create_initial_snapshot(model, 0));
    for (std::size_t sample = 0; sample < kSampleTimes.size(); ++sample) {
      oracle.run_until(kSampleTimes[sample]);
      EXPECT_EQ(outcome.digests[sample],
                compute_digest(oracle.take_snapshot()));
    }
    total.rolled_back_count += outcome.rolled_back_count;
    total.anti_message_count += outcome.anti_message_count;
  }
  EXPECT_EQ(total.rolled_back_count > 0, GetParam() > 1);
  EXPECT_EQ(total.anti_message_count > 0, GetParam() > 1);
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, DistributedWorkerTest,
                         testing::Values(1, 2, 7, 10, 12));

TEST(DistributedRunTest, SendsOnlyToGridPeers) {
  const ChaoticModel model(kObjectCount, 1);
  TestRun run(model, 27, {});
  ASSERT_TRUE(run.complete_run(1).ok());
  EXPECT_EQ(run.count_links(), 27 * 6);
}

TEST(DistributedRunTest, FailsOnMessageOutOfSequence) {
  const ChaoticModel model(kObjectCount, 1);
  EXPECT_TRUE(
      absl::IsUnavailable(TestRun(model, 4, {}).complete_run(1, 20).status()));
}

}  // namespace
}  // namespace twinwarp
