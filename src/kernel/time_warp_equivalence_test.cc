// Compares Time Warp with the sequential engine under random schedules.

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "kernel/chaotic_model.h"
#include "kernel/sequential_engine.h"
#include "kernel/threaded_engine.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {
namespace {

constexpr Time kEndTime = 60;

// Rebuilds snapshots from the history alone.
class HistorySink : public CommitSink {
 public:
  explicit HistorySink(const Snapshot& initial)
      : events_(initial.pending_events) {
    for (const ObjectState& state : initial.objects) {
      states_.push_back({{initial.time, state.bytes}});
    }
  }

  void record_state(Time time, ObjectIndex object,
                    std::string_view state) override {
    EXPECT_GT(time, states_[object].rbegin()->first);
    states_[object].emplace(time, state);
  }
  void record_event(const Event& event) override { events_.push_back(event); }

  Snapshot restore_snapshot(Time time) const {
    Snapshot snapshot{.time = time};
    for (ObjectIndex object = 0; object < states_.size(); ++object) {
      snapshot.objects.push_back(
          {object, std::prev(states_[object].upper_bound(time))->second});
    }
    for (const Event& event : events_) {
      if (event.send_time <= time && time < event.time) {
        snapshot.pending_events.push_back(event);
      }
    }
    return snapshot;
  }

 private:
  std::vector<std::map<Time, std::string>> states_;
  std::vector<Event> events_;
};

std::vector<WorkerIndex> create_random_owners(const Model& model,
                                              std::size_t worker_count,
                                              std::mt19937_64& random) {
  std::vector<WorkerIndex> owners(model.get_object_count());
  for (WorkerIndex& owner : owners) owner = random() % worker_count;
  return owners;
}

// Runs workers on one thread, with random delays of batches, readings, GVT
// reports and commits.
class RandomSchedule {
 public:
  RandomSchedule(std::uint64_t seed, const TimeWarpOptions& options)
      : random_(seed),
        model_(2 + random_() % 40, seed),
        initial_(create_initial_snapshot(model_, 0)),
        sink_(initial_),
        worker_count_(1 + random_() % 6),
        window_(1 + random_() % 12),
        owners_(std::make_shared<std::vector<WorkerIndex>>(
            create_random_owners(model_, worker_count_, random_))),
        readings_(model_.create_readings(300, kEndTime)),
        links_(worker_count_ * worker_count_),
        reported_waves_(worker_count_) {
    for (Snapshot& part : split_snapshot(initial_, *owners_, worker_count_)) {
      engines_.emplace_back(model_, std::move(part), owners_, engines_.size(),
                            options);
    }
    SequentialEngine oracle(model_, initial_);
    for (const Reading& reading : readings_) oracle.add_reading(reading);
    for (Time time = 0; time <= kEndTime; ++time) {
      oracle.run_until(time);
      expected_.push_back(oracle.take_snapshot());
    }
    expected_event_count_ = oracle.get_event_count();
  }

  TimeWarpStatistics run_and_verify() {
    for (int step = 0; gvt_ <= kEndTime; ++step) {
      if (step == 2'000'000) {
        ADD_FAILURE() << "GVT stalled at " << gvt_;
        return {};
      }
      run_random_step(random_() % worker_count_);
    }
    verify_snapshot();
    for (const Snapshot& expected : expected_) {
      EXPECT_EQ(compute_digest(sink_.restore_snapshot(expected.time)),
                compute_digest(expected) - expected.reading_digest)
          << "history at time " << expected.time;
    }
    TimeWarpStatistics statistics;
    for (const auto& engine : engines_)
      statistics.merge(engine.get_statistics());
    EXPECT_EQ(statistics.committed_count, expected_event_count_);
    EXPECT_EQ(statistics.executed_count - statistics.rolled_back_count,
              expected_event_count_);
    return statistics;
  }

 private:
  Time get_final_time() const { return std::min(gvt_ - 1, kEndTime); }

  void run_random_step(WorkerIndex worker) {
    TimeWarpEngine& engine = engines_[worker];
    switch (random_() % 8) {
      case 0:
        return add_late_reading();
      case 1:
        return report_gvt(worker);
      case 2:
        if (random_() % 50 == 0) verify_snapshot();
        return engine.commit_through(get_final_time(), &sink_);
      case 3:
        return flush_batches(worker);
      case 4:
      case 5:
        return deliver_batches(worker);
      default:
        // Some horizons are below events that were undone.
        engine.run_events(std::min<Time>(gvt_ + random_() % window_, kEndTime),
                          random_() % 40);
    }
  }

  void add_late_reading() {
    if (readings_.empty()) return;
    const auto reading =
        readings_.begin() +
        random_() % std::min<std::size_t>(readings_.size(), 20);
    engines_[(*owners_)[model_.get_reading_receiver(reading->sensor)]]
        .add_reading(*reading);
    readings_.erase(reading);
  }

  void flush_batches(WorkerIndex worker) {
    engines_[worker].flush_batches(
        [&](WorkerIndex receiver, std::string batch) {
          links_[worker * worker_count_ + receiver].push_back(std::move(batch));
        });
  }

  void deliver_batches(WorkerIndex worker) {
    const WorkerIndex sender = random_() % worker_count_;
    auto& link = links_[sender * worker_count_ + worker];
    for (; !link.empty() && random_() % 8 != 0; link.pop_front()) {
      engines_[worker].receive_batch(sender, link.front());
    }
  }

  void report_gvt(WorkerIndex worker) {
    if (reported_waves_[worker] == wave_) return;
    reported_waves_[worker] = wave_;
    flush_batches(worker);
    report_.merge(engines_[worker].report_gvt(wave_));
    if (!readings_.empty()) report_.merge({.minimum_time = readings_[0].time});
    if (*std::min_element(reported_waves_.begin(), reported_waves_.end()) ==
        wave_) {
      gvt_ = std::max(gvt_, std::exchange(report_, {}).get_gvt().value_or(0));
      ++wave_;
    }
  }

  void verify_snapshot() {
    const Snapshot& expected = expected_[get_final_time()];
    std::vector<Snapshot> parts;
    for (TimeWarpEngine& engine : engines_) {
      engine.commit_through(expected.time, &sink_);
      parts.push_back(engine.take_snapshot());
    }
    EXPECT_EQ(compute_digest(merge_snapshots(parts)), compute_digest(expected))
        << "snapshot at time " << expected.time;
  }

  std::mt19937_64 random_;
  ChaoticModel model_;
  Snapshot initial_;
  HistorySink sink_;
  std::size_t worker_count_;
  Duration window_;
  std::shared_ptr<const std::vector<WorkerIndex>> owners_;
  // Not added yet.
  std::vector<Reading> readings_;
  std::vector<std::deque<std::string>> links_;
  std::vector<std::uint64_t> reported_waves_;
  std::deque<TimeWarpEngine> engines_;
  // Indexed by time.
  std::vector<Snapshot> expected_;
  std::uint64_t expected_event_count_ = 0;
  std::uint64_t wave_ = 1;
  GvtReport report_;
  Time gvt_ = 1;
};

struct Configuration {
  const char* name;
  TimeWarpOptions options;
};

class TimeWarpEquivalenceTest : public testing::TestWithParam<Configuration> {};

TEST_P(TimeWarpEquivalenceTest, RandomSchedulesMatchSequentialEngine) {
  TimeWarpOptions options = GetParam().options;
  options.records_history = true;
  TimeWarpStatistics total;
  for (std::uint64_t seed = 0; seed < 80 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    total.merge(RandomSchedule(seed, options).run_and_verify());
  }
  EXPECT_GT(total.rolled_back_count, 1000);
  EXPECT_GT(total.remote_anti_message_count, 1000);
}

TEST_P(TimeWarpEquivalenceTest, ThreadsMatchSequentialEngine) {
  TimeWarpStatistics total;
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::size_t thread_count = 1 + seed % 4;
    const ChaoticModel model(200, seed);
    const Snapshot initial = create_initial_snapshot(model, 0);
    SequentialEngine expected(model, initial);
    ThreadedEngine actual(model, initial,
                          create_random_owners(model, thread_count, random),
                          thread_count, GetParam().options);
    for (const Reading& reading : model.create_readings(300, kEndTime)) {
      expected.add_reading(reading);
      actual.add_reading(reading);
    }
    for (const Time time : {Time{0}, Time{7}, Time{8}, Time{20}}) {
      expected.run_until(time);
      actual.run_until(time);
      ASSERT_EQ(compute_digest(actual.take_snapshot()),
                compute_digest(expected.take_snapshot()));
      ASSERT_EQ(actual.get_statistics().committed_count,
                expected.get_event_count());
    }
    total.merge(actual.get_statistics());
  }
  EXPECT_GT(total.rolled_back_count, 0);
  EXPECT_GT(total.remote_anti_message_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Options, TimeWarpEquivalenceTest,
    testing::Values(
        Configuration{"Default", {}},
        Configuration{"Aggressive", {.cancels_aggressively = true}},
        Configuration{"UndoEveryEvent", {.verifies_rollback = true}},
        Configuration{"SmallBudget", {.memory_budget_bytes = 60'000}},
        Configuration{"ZeroBudget", {.memory_budget_bytes = 0}}),
    [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace twinwarp
