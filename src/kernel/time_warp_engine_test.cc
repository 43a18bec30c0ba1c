#include "kernel/time_warp_engine.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

#include "kernel/sequential_engine.h"

namespace twinwarp {
namespace {

// Two objects whose state is one integer. Sensor n belongs to object n.
class FunctionModel : public Model {
 public:
  using Handler = std::function<void(const Event&, EventContext&)>;

  explicit FunctionModel(Handler handler) : handler_(std::move(handler)) {}

  ObjectIndex get_object_count() const override { return 2; }
  ObjectIndex get_reading_receiver(SensorIndex sensor) const override {
    return sensor;
  }
  void initialize_object(EventContext& context) const override {
    context.resize_state(sizeof(std::int64_t));
  }
  void handle_event(const Event& event, EventContext& context) const override {
    handler_(event, context);
  }

 private:
  Handler handler_;
};

// A reading's sequence selects what forward_state does with it.
enum Action : std::uint32_t { kIgnore, kIncrement, kSendState, kSendConstant };

void forward_state(const Event& event, EventContext& context) {
  if (!event.is_reading()) {
    context.modify_state<std::int64_t>() = event.payload.decode<std::int64_t>();
    context.send_event(0, kHour, event.payload);
  } else if (event.index == kIncrement) {
    ++context.modify_state<std::int64_t>();
  } else if (event.index == kSendState) {
    context.send_event(1, 100,
                       Payload::encode(context.read_state<std::int64_t>()));
  } else if (event.index == kSendConstant) {
    context.send_event(1, 100, Payload::encode(std::int64_t{7}));
  }
}

TimeWarpEngine create_engine(const Model& model,
                             std::vector<WorkerIndex> owners, WorkerIndex self,
                             const TimeWarpOptions& options = {}) {
  Snapshot part =
      split_snapshot(create_initial_snapshot(model, 0), owners, 2)[self];
  return {model, std::move(part),
          std::make_shared<std::vector<WorkerIndex>>(owners), self, options};
}

std::int64_t get_value(const TimeWarpEngine& engine, ObjectIndex object,
                       Time time) {
  std::int64_t value = 0;
  std::memcpy(&value, get_model_bytes(engine.copy_state(object, time)).data(),
              sizeof(value));
  return value;
}

void deliver_batches(TimeWarpEngine& sender, TimeWarpEngine& receiver) {
  sender.flush_batches([&](WorkerIndex worker, const std::string& batch) {
    receiver.receive_batch(1 - worker, batch);
  });
}

class TwoWorkerTest : public testing::Test {
 protected:
  void execute_reading(Time time, Action action) {
    first_.add_reading({.time = time, .sequence = action});
    first_.run_events(1000, 1000);
  }

  FunctionModel model_{forward_state};
  TimeWarpEngine first_ = create_engine(model_, {0, 1}, 0);
  TimeWarpEngine second_ = create_engine(model_, {0, 1}, 1);
};

TEST(LargeInstantTest, HasMoreObjectsThanOneExport) {
  const FunctionModel model(forward_state);
  TimeWarpEngine engine = create_engine(
      model, {0, 0}, 0, {.max_step_object_count = 1, .records_history = true});
  const auto execute_reading = [&](Time time, SensorIndex sensor) {
    engine.add_reading({time, sensor, kIncrement});
    engine.run_events(1000, 1000);
  };
  for (const Time time : {10, 20}) execute_reading(time, 0);
  EXPECT_EQ(engine.find_large_instant(), kMaxTime);

  for (const SensorIndex sensor : {0, 1}) execute_reading(30, sensor);

  EXPECT_EQ(engine.find_large_instant(), 30);
}

TEST(LargeInstantTest, ManyChangesOfOneObjectAreOneEntryOfTheHistory) {
  const FunctionModel model([](const Event& event, EventContext& context) {
    if (event.depth % 2 == 0) ++context.modify_state<std::int64_t>();
    if (event.depth < 20) context.send_event(0, 0, Payload());
  });
  TimeWarpEngine engine = create_engine(
      model, {0, 0}, 0, {.max_step_object_count = 1, .records_history = true});

  engine.add_reading({.time = 10});
  engine.run_events(1000, 1000);

  EXPECT_EQ(engine.find_large_instant(), kMaxTime);
}

TEST_F(TwoWorkerTest, ARestartedWorkerCancelsNoEventOfItsPredecessor) {
  execute_reading(10, kSendConstant);
  deliver_batches(first_, second_);
  first_.commit_through(50, nullptr);
  second_.commit_through(50, nullptr);
  const auto owners = std::make_shared<std::vector<WorkerIndex>>(
      std::vector<WorkerIndex>{0, 1});
  second_.restart_workers([](WorkerIndex worker) { return worker == 0; },
                          owners);
  TimeWarpEngine restarted(model_, first_.take_snapshot(), owners, 0, {});
  // Its first event gets the serial of the committed one, and is cancelled.
  for (const auto& [time, action] :
       {std::pair(60, kSendState), {55, kIncrement}}) {
    restarted.add_reading({.time = time, .sequence = action});
    restarted.run_events(1000, 1000);
    deliver_batches(restarted, second_);
  }
  second_.run_events(1000, 1000);
  EXPECT_EQ(get_value(second_, 1, 110), 7);
  EXPECT_EQ(get_value(second_, 1, 160), 1);
}

// Simulator seeds 1258 and 107112: a wrong chain must stop, so that the
// anti-messages behind it can catch up.
TEST(TimeWarpEngineTest, DeepZeroDelayChainWaitsForTheNextGvtReport) {
  const FunctionModel model([](const Event& event, EventContext& context) {
    context.send_event(1 - context.get_object(), 0, event.payload);
  });
  TimeWarpEngine first = create_engine(model, {0, 1}, 0);
  TimeWarpEngine second = create_engine(model, {0, 1}, 1);
  const auto run_chain = [&] {
    std::size_t event_count = 0;
    for (int lap = 0; lap < 1000; ++lap) {
      event_count += first.run_events(1000, 10);
      deliver_batches(first, second);
      event_count += second.run_events(1000, 10);
      deliver_batches(second, first);
    }
    return event_count;
  };
  first.add_reading({.time = 10});
  // The first 128 hops, and 64 deeper arrivals at each worker.
  EXPECT_EQ(run_chain(), 256);

  EXPECT_EQ(first.report_gvt(1).minimum_time, 10);
  EXPECT_EQ(run_chain(), 1);
}

// Returns the GVT waves for which `chain_count` zero-delay chains of
// `hop_count` hops between two workers wait. Each chain starts the next.
std::uint64_t count_awaited_waves(Time chain_count, std::uint32_t hop_count) {
  const FunctionModel model([&](const Event& event, EventContext& context) {
    context.send_event(1 - context.get_object(),
                       event.depth < hop_count ? 0 : 1, {});
  });
  TimeWarpEngine first = create_engine(model, {0, 1}, 0);
  TimeWarpEngine second = create_engine(model, {0, 1}, 1);
  first.add_reading({.time = 1});
  for (std::uint64_t wave = 1;; ++wave) {
    while (first.run_events(chain_count, 10) +
               second.run_events(chain_count, 10) >
           0) {
      deliver_batches(first, second);
      deliver_batches(second, first);
    }
    if (std::min(first.get_pending_time(), second.get_pending_time()) >
        chain_count) {
      return wave - 1;
    }
    first.report_gvt(wave);
    second.report_gvt(wave);
  }
}

TEST(TimeWarpEngineTest, DeepChainsWithFewArrivalsWaitForNoWave) {
  EXPECT_EQ(count_awaited_waves(50, 160), 0U);
}

TEST(TimeWarpEngineTest, LongChainWaitsForFewWaves) {
  EXPECT_LT(count_awaited_waves(1, 4000), 30U);
}

TEST(TimeWarpEngineTest, StragglersOfAHotSensorKeepTheirOrder) {
  // The first ignored reading after an increment also changes the state.
  const auto apply_action = [](std::int64_t state, Time time,
                               std::uint32_t action) {
    if (action == kIncrement) return state | 1;
    return state % 2 == 0 ? state : (state * 31 + time) % 1000003 * 2;
  };
  const FunctionModel model([&](const Event& event, EventContext& context) {
    const auto state = context.read_state<std::int64_t>();
    const std::int64_t next = apply_action(state, event.time, event.index);
    if (next != state) context.modify_state<std::int64_t>() = next;
  });
  TimeWarpEngine engine = create_engine(model, {0, 0}, 0);
  std::mt19937 random(1);
  std::map<std::pair<Time, SensorIndex>, Action> uncommitted;
  std::array<std::int64_t, 2> expected{};
  for (Time now = 0; now < 400'000; now += 1000) {
    for (int count = 0; count < 100; ++count) {
      const Time time = now + 1 + static_cast<Time>(random() % 3000);
      const SensorIndex sensor = random() % 8 == 0 ? 1 : 0;
      const Action action = random() % 100 == 0 ? kIncrement : kIgnore;
      if (uncommitted.emplace(std::pair(time, sensor), action).second) {
        engine.add_reading(
            {.time = time, .sensor = sensor, .sequence = action});
      }
      if (random() % 30 == 0) engine.run_events(kMaxTime, 1000);
    }
    engine.run_events(kMaxTime, 100'000);
    engine.commit_through(now + 1000, nullptr);

    std::erase_if(uncommitted, [&](const auto& entry) {
      const auto [time, sensor] = entry.first;
      if (time > now + 1000) return false;
      expected[sensor] = apply_action(expected[sensor], time, entry.second);
      return true;
    });
    for (const ObjectIndex object : {0, 1}) {
      ASSERT_EQ(get_value(engine, object, now + 1000), expected[object])
          << "now=" << now;
    }
  }
}

TEST_F(TwoWorkerTest, StragglerWithoutEffectUndoesNothing) {
  execute_reading(20, kIncrement);
  execute_reading(10, kIgnore);

  EXPECT_EQ(first_.get_statistics().rolled_back_count, 0);
  EXPECT_EQ(get_value(first_, 0, 19), 0);
  EXPECT_EQ(get_value(first_, 0, 20), 1);
}

TEST_F(TwoWorkerTest, RepeatedOutputIsNeitherCancelledNorSentAgain) {
  execute_reading(20, kSendConstant);
  execute_reading(10, kIncrement);

  EXPECT_EQ(first_.get_statistics().rolled_back_count, 1);
  EXPECT_EQ(first_.get_statistics().remote_event_count, 1);
  EXPECT_EQ(first_.get_statistics().remote_anti_message_count, 0);
}

TEST_F(TwoWorkerTest, AntiMessageKeepsReplacementWithEqualKey) {
  execute_reading(20, kSendState);
  execute_reading(10, kIncrement);
  deliver_batches(first_, second_);

  EXPECT_EQ(second_.run_events(1000, 1000), 1);
  EXPECT_EQ(get_value(second_, 1, 1000), 1);
}

TEST_F(TwoWorkerTest, AntiMessageUndoesOriginalAndKeepsReplacement) {
  execute_reading(20, kSendState);
  deliver_batches(first_, second_);
  second_.run_events(1000, 1000);
  for (Time time = 10; time < 13; ++time) execute_reading(time, kIncrement);
  deliver_batches(first_, second_);

  EXPECT_EQ(second_.run_events(1000, 1000), 1);
  EXPECT_EQ(get_value(second_, 1, 1000), 3);
}

TEST_F(TwoWorkerTest, CancellingCauseCancelsHeldOutputsWithoutExecution) {
  execute_reading(20, kSendState);
  deliver_batches(first_, second_);
  second_.run_events(1000, 1000);
  execute_reading(10, kIncrement);
  deliver_batches(first_, second_);

  EXPECT_EQ(second_.get_statistics().remote_anti_message_count, 1);
}

TEST_F(TwoWorkerTest, GvtCountsMessageInFlightAtItsSendTime) {
  const auto run_wave = [&](std::uint64_t wave) {
    GvtReport report = first_.report_gvt(wave);
    report.merge(second_.report_gvt(wave));
    return report.get_gvt();
  };
  execute_reading(20, kSendConstant);
  std::string in_flight;
  first_.flush_batches(
      [&](WorkerIndex, std::string batch) { in_flight = std::move(batch); });

  EXPECT_EQ(run_wave(1), 20);
  EXPECT_EQ(run_wave(2), std::nullopt);
  second_.receive_batch(0, in_flight);
  EXPECT_EQ(run_wave(3), 120);
}

TEST_F(TwoWorkerTest, BarrierGvtCountsMessageOnceAtItsDueTime) {
  execute_reading(20, kSendConstant);

  EXPECT_EQ(first_.report_barrier_gvt(), 120);
  deliver_batches(first_, second_);
  EXPECT_EQ(first_.report_barrier_gvt(), kMaxTime);
  EXPECT_EQ(second_.report_barrier_gvt(), 120);
}

TEST(TimeWarpEngineTest, StalledGvtKeepsMemoryWithinBudget) {
  constexpr std::size_t kBudget = 1 << 20;
  const FunctionModel model([](const Event& event, EventContext& context) {
    ++context.modify_state<std::int64_t>();
    if (!event.is_reading() || event.index == 1) context.send_event(1, 1, {});
  });
  TimeWarpEngine engine =
      create_engine(model, {0, 0}, 0, {.memory_budget_bytes = kBudget});
  engine.add_reading({.time = 10'000, .sensor = 1, .sequence = 1});
  EXPECT_LT(engine.run_events(kMaxTime, 1'000'000), 10'000);

  // A burst of stragglers runs without any commit, displacing later work.
  for (Time time = 2; time < 5002; ++time) {
    engine.add_reading({.time = time});
    ASSERT_EQ(engine.run_events(time, 1), 1);
    ASSERT_LE(engine.get_statistics().memory_bytes, kBudget + kBudget / 100);
  }
  EXPECT_GT(engine.get_statistics().rolled_back_count, 0);
}

TEST(TimeWarpEngineTest, CancelledFutureEventsDoNotAccumulate) {
  const FunctionModel model([](const Event& event, EventContext& context) {
    context.send_event(
        1, kHour,
        Payload::encode(++context.modify_state<std::int64_t>() + event.time));
  });
  TimeWarpEngine engine = create_engine(model, {0, 0}, 0);
  // 500 stragglers cancel about 125,000 events.
  for (Time time = 500; time > 0; --time) {
    engine.add_reading({.time = time});
    engine.run_events(500, 1000);
  }
  engine.commit_through(500, nullptr);

  EXPECT_EQ(engine.take_snapshot().pending_events.size(), 500);
  EXPECT_LT(engine.get_statistics().memory_bytes, 500'000);
}

TEST(TimeWarpEngineTest, RollbackUndoesFailure) {
  const FunctionModel model([](const Event& event, EventContext& context) {
    if (event.index == kIncrement) {
      ++context.modify_state<std::int64_t>();
    } else if (context.read_state<std::int64_t>() == 0) {
      context.fail_object(5);
    }
  });
  TimeWarpEngine engine = create_engine(model, {0, 0}, 0);
  engine.add_reading({.time = 20});
  engine.run_events(100, 100);
  EXPECT_EQ(get_failure_code(engine.copy_state(0, 100)), 5);

  engine.add_reading({.time = 10, .sequence = kIncrement});
  engine.run_events(100, 100);
  EXPECT_EQ(get_failure_code(engine.copy_state(0, 100)), 0);
}

TEST(TimeWarpEngineTest, HandlerErrorsFailObjectEquallyInBothEngines) {
  const std::pair<std::function<void(EventContext&)>, std::uint32_t> cases[] = {
      {[](auto& context) { context.send_event(0, -1, {}); },
       kInvalidSendFailure},
      {[](auto& context) { context.send_event(0, kMaxTime, {}); },
       kInvalidSendFailure},
      {[](auto& context) { context.send_event(2, 1, {}); },
       kInvalidSendFailure},
      {[](auto& context) { context.send_event(0, 0, {}); }, kZeroDelayFailure},
      {[](auto& context) {
         context.send_event(0, 0, {});
         context.send_event(0, 0, {});
       },
       kZeroDelayFailure},
      {[](EventContext& context) { context.modify_state<char>(8); },
       kHandlerFailure},
      {[](auto& context) { context.resize_state(kMaxStateSize + 1); },
       kHandlerFailure}};
  for (const auto& test_case : cases) {
    const FunctionModel model(
        [&](const Event& /*event*/, EventContext& context) {
          test_case.first(context);
        });
    SequentialEngine expected(model, create_initial_snapshot(model, 0));
    TimeWarpEngine actual = create_engine(model, {0, 0}, 0);
    expected.add_reading({.time = 1});
    actual.add_reading({.time = 1});
    expected.run_until(1);
    actual.run_events(1, 10'000'000);
    actual.commit_through(1, nullptr);

    EXPECT_EQ(get_failure_code(expected.get_state(0)), test_case.second);
    EXPECT_EQ(actual.take_snapshot().objects, expected.take_snapshot().objects);
    EXPECT_EQ(actual.get_statistics().committed_count,
              expected.get_event_count());
  }
}

TEST(TimeWarpEngineDeathTest, VerificationDetectsWriteThatBypassesLog) {
  const FunctionModel model([](const Event& /*event*/, EventContext& context) {
    ++const_cast<std::int64_t&>(context.read_state<std::int64_t>());
  });
  TimeWarpEngine engine =
      create_engine(model, {0, 0}, 0, {.verifies_rollback = true});
  engine.add_reading({.time = 1});

  EXPECT_DEATH(engine.run_events(1, 1), "undo_restored_state");
}

TEST(TimeWarpEngineTest, AntiMessagesCatchUpWithAnEndlessZeroDelayChain) {
  // Unless it was incremented, object 0 starts a chain that never ends.
  const FunctionModel model([](const Event& event, EventContext& context) {
    if (event.is_reading() && event.index == kIncrement) {
      ++context.modify_state<std::int64_t>();
    } else if (!event.is_reading() || context.read_state<std::int64_t>() == 0) {
      context.send_event(1 - context.get_object(), 0, {});
    }
  });
  TimeWarpEngine first = create_engine(model, {0, 1}, 0);
  TimeWarpEngine second = create_engine(model, {0, 1}, 1);
  first.add_reading({.time = 20, .sensor = 0, .sequence = kSendConstant});

  GvtReport report;
  for (std::uint64_t wave = 1; wave <= 200; ++wave) {
    if (wave == 10) {
      first.add_reading({.time = 10, .sensor = 0, .sequence = kIncrement});
    }
    first.run_events(kHour, 1000);
    deliver_batches(first, second);
    report = first.report_gvt(wave);
    second.run_events(kHour, 1000);
    deliver_batches(second, first);
    report.merge(second.report_gvt(wave));
  }

  EXPECT_EQ(report.get_gvt(), kMaxTime);
}

}  // namespace
}  // namespace twinwarp
