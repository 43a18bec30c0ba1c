#include "scenario/run/distributed_worker.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <random>

#include "base/record_codec.h"
#include "kernel/chaotic_model.h"
#include "kernel/sequential_engine.h"
#include "plant/file/plant_file.h"
#include "plant/generator/generator.h"
#include "plant/model/plant_model.h"
#include "plant/model/plant_tiling.h"
#include "scenario/run/time_warp_run.h"

namespace twinwarp {
namespace {

constexpr ObjectIndex kObjectCount = 60;
constexpr std::array<Time, 3> kSampleTimes = {0, 37, 120};

struct Outcome {
  std::array<std::uint64_t, kSampleTimes.size()> digests{};
  std::uint64_t rolled_back_count = 0;
  std::uint64_t anti_message_count = 0;
  // Of worker 0.
  WorkerTiming timing;
};

struct ManualClock : Clock {
  Time get_wall_time() const override { return now; }
  Time get_monotonic_time() const override { return now; }

  Time now = 1;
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

  void record_timing(const WorkerTiming& timing) override {
    outcome_.timing = timing;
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
        .pacing = {.initial_window = 8},
        .max_grid_extent = 3};
    auto owners = std::make_shared<std::vector<WorkerIndex>>();
    for (ObjectIndex object = 0; object < kObjectCount; ++object) {
      owners->push_back(object % worker_count);
    }
    std::vector<Snapshot> parts = split_snapshot(
        create_initial_snapshot(model, 0), *owners, worker_count);
    for (WorkerIndex self = 0; self < worker_count; ++self) {
      workers_.emplace_back(
          plan, self, executors_[self], clock_,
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
  ManualClock clock_;
  std::deque<InlineExecutor> executors_;
  std::deque<DistributedWorker> workers_;
  std::map<std::pair<WorkerIndex, WorkerIndex>, std::deque<std::string>> links_;
  std::optional<absl::StatusOr<std::string>> result_;
};

struct OracleOutcome {
  decltype(Outcome::digests) digests{};
  std::uint64_t event_count = 0;
};

OracleOutcome run_oracle(const Model& model,
                         std::span<const Time> sample_times) {
  OracleOutcome outcome;
  SequentialEngine oracle(model, create_initial_snapshot(model, 0));
  for (std::size_t sample = 0; sample < sample_times.size(); ++sample) {
    oracle.run_until(sample_times[sample]);
    outcome.digests.at(sample) = compute_digest(oracle.take_snapshot());
  }
  outcome.event_count = oracle.get_event_count();
  return outcome;
}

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
    EXPECT_EQ(outcome.digests, run_oracle(model, kSampleTimes).digests);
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

constexpr std::array<Time, 3> kPlantSampleTimes = {20 * kMinute, 40 * kMinute,
                                                   kHour};
constexpr Duration kVirtualEventDuration = 400;
constexpr Duration kVirtualTaskDuration = 50 * kMicrosecond;
constexpr Duration kVirtualLatency = 3 * kMillisecond;

// Runs a plant in virtual time, with fixed costs for events and messages.
class VirtualTimeRun {
 public:
  // Worker 1 takes `slowdown` times as long as the others.
  VirtualTimeRun(const plant::PlantModel& model, WorkerIndex worker_count,
                 Duration slowdown) {
    const DistributedRunPlan plan = {
        .worker_count = worker_count,
        .sample_times = {kPlantSampleTimes.begin(), kPlantSampleTimes.end()},
        .pacing = kPlantPacing,
        .max_grid_extent = kMaxGridExtent};
    auto owners = std::make_shared<std::vector<WorkerIndex>>();
    for (const auto& object : model.get_definition().objects) {
      owners->push_back(object.lp * worker_count /
                        model.get_definition().lp_count);
    }
    std::vector<Snapshot> parts = split_snapshot(
        create_initial_snapshot(model, 0), *owners, worker_count);
    const TimeWarpOptions options = {
        .snapshot_times = plan.sample_times,
        .object_blocks =
            plant::create_plant_tiling(model.get_definition()).object_tiles};
    for (WorkerIndex self = 0; self < worker_count; ++self) {
      auto engine = std::make_unique<TimeWarpEngine>(
          model, std::move(parts[self]), owners, self, options);
      workers_.emplace_back(
          plan, self,
          executors_.emplace_back(*this, *engine, self == 1 ? slowdown : 1),
          clock_,
          [this, self](WorkerIndex receiver, std::string message) {
            schedule_action(kVirtualLatency,
                            [=, this, message = std::move(message)] {
                              workers_[receiver].handle_message(self, message);
                            });
          },
          [this, self](absl::StatusOr<std::string> result) {
            executors_[self].engine = nullptr;
            if (self == 0) result_ = std::move(result).value();
          });
      workers_.back().start(std::make_shared<DigestProgram>(std::move(engine)));
    }
  }

  // Returns nothing if the run is incomplete at `deadline`.
  std::optional<Outcome> complete_run(Time deadline) {
    while (result_.empty() && !actions_.empty() && clock_.now < deadline) {
      const auto action = actions_.extract(actions_.begin());
      clock_.now = action.key();
      action.mapped()();
    }
    std::string_view encoded = result_;
    return remove_trailer<Outcome>(encoded);
  }

 private:
  struct VirtualExecutor : Executor {
    VirtualExecutor(VirtualTimeRun& run, const TimeWarpEngine& engine,
                    Duration slowdown)
        : run(run), engine(&engine), slowdown(slowdown) {}

    std::size_t get_thread_count() const override { return 1; }

    void submit_task(Task task) override {
      run.schedule_action(0, [this, task = std::move(task)] {
        const Duration previous_count = count_operations();
        task.work();
        run.schedule_action(
            slowdown *
                (kVirtualTaskDuration +
                 kVirtualEventDuration * (count_operations() - previous_count)),
            task.on_completed);
      });
    }

    Duration count_operations() const {
      if (engine == nullptr) return 0;
      const TimeWarpStatistics statistics = engine->get_statistics();
      return static_cast<Duration>(statistics.executed_count +
                                   statistics.rolled_back_count);
    }

    VirtualTimeRun& run;
    // Null once the worker has its result.
    const TimeWarpEngine* engine;
    Duration slowdown;
  };

  void schedule_action(Duration delay, std::function<void()> action) {
    actions_.emplace(clock_.now + delay, std::move(action));
  }

  ManualClock clock_;
  std::multimap<Time, std::function<void()>> actions_;
  std::deque<VirtualExecutor> executors_;
  std::deque<DistributedWorker> workers_;
  std::string result_;
};

using nlohmann::json;

json generate_test_plant(plant::LineCoupling coupling,
                         std::uint32_t lp_count = 75) {
  return json::parse(plant::generate_plant({.object_count = 3000,
                                            .lp_count = lp_count,
                                            .line_coupling = coupling})
                         .value());
}

json generate_plant_without_link_delays() {
  json plant = generate_test_plant(plant::LineCoupling::kTransfer);
  for (json& object : plant["objects"]) {
    if (object["type"] != "transfer") continue;
    object.erase("travel_time");
    object.update({{"type", "buffer"}, {"capacity", 1}, {"initial_parts", 0}});
  }
  return plant;
}

json generate_plant_with_one_fleet() {
  json plant = generate_test_plant(plant::LineCoupling::kTransfer);
  json fleet_name;
  for (json& object : plant["objects"]) {
    if (object["type"] == "agv_fleet" && fleet_name.is_null()) {
      fleet_name = object["name"];
      object["count"] = 30;
    }
    if (object.contains("fleet")) object["fleet"] = fleet_name;
  }
  return plant;
}

json generate_serial_line() {
  constexpr int kLastIndex = 2999;
  json objects = json::array();
  for (int index = 0; index <= kLastIndex; ++index) {
    json object = {{"type", "conveyor"},
                   {"capacity", 4},
                   {"travel_time", "25s"},
                   {"initial_parts", 2}};
    if (index == 0 || index == kLastIndex) {
      object = {{"type", index == 0 ? "source" : "sink"}};
    } else if (index % 2 == 1) {
      object = {{"type", "station"},
                {"cycle_time", "lognormal 40s 3s"},
                {"mtbf", "exponential 15h"},
                {"mttr", "3m"}};
    }
    object.update({{"name", std::to_string(index)}, {"lp", index / 20}});
    if (index < kLastIndex) object["next"] = {std::to_string(index + 1)};
    objects.push_back(object);
  }
  return {{"format", 1}, {"objects", objects}};
}

struct PlantShape {
  std::string name;
  std::function<json()> generate_file;
  // For one simulated hour.
  std::uint64_t max_round_count = 0;
};

std::ostream& operator<<(std::ostream& stream, const PlantShape& shape) {
  return stream << shape.name;
}

class PacingTest : public testing::TestWithParam<PlantShape> {};

TEST_P(PacingTest, ReachesSequentialResultInFewRounds) {
  const plant::PlantModel model(
      plant::parse_plant(GetParam().generate_file().dump()).value(), 1,
      plant::Mode::kForecast);
  const OracleOutcome expected = run_oracle(model, kPlantSampleTimes);
  for (const auto& [worker_count, slowdown] :
       {std::pair(75, 1), {25, 10}, {16, 1000}}) {
    SCOPED_TRACE(testing::Message()
                 << "workers=" << worker_count << " slowdown=" << slowdown);
    const std::optional<Outcome> outcome =
        VirtualTimeRun(model, worker_count, slowdown)
            .complete_run(slowdown * 10 * kSecond);
    ASSERT_TRUE(outcome.has_value());
    EXPECT_EQ(outcome->digests, expected.digests);
    EXPECT_LE(outcome->timing.round_count, GetParam().max_round_count);
    EXPECT_LT(outcome->rolled_back_count, expected.event_count);
  }
}

INSTANTIATE_TEST_SUITE_P(
    PlantShapes, PacingTest,
    testing::Values(
        PlantShape{
            "Transfers",
            [] { return generate_test_plant(plant::LineCoupling::kTransfer); },
            20},
        PlantShape{
            "Conveyors",
            [] { return generate_test_plant(plant::LineCoupling::kConveyor); },
            60},
        PlantShape{"LpsWithinLines",
                   [] {
                     return generate_test_plant(plant::LineCoupling::kConveyor,
                                                700);
                   },
                   400},
        PlantShape{"NoLinkDelays", generate_plant_without_link_delays, 140},
        PlantShape{"SharedFleet", generate_plant_with_one_fleet, 120},
        PlantShape{"SerialLine", generate_serial_line, 250}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace twinwarp
