#include "kernel/tiled_engine.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "kernel/chaotic_model.h"
#include "kernel/sequential_engine.h"
#include "kernel/window_queue.h"

namespace twinwarp {
namespace {

class MemoryRecording : public RecordingSink {
 public:
  explicit MemoryRecording(const Tiling& tiling) : recording_{tiling} {}

  void add_tile(std::string_view record) override {
    tiles_.emplace_back(records_.emplace_back(record));
  }
  void finish_segment(Time end_time,
                      std::span<const TileIndex> tile_groups) override {
    recording_.tiling.tile_groups.assign(tile_groups.begin(),
                                         tile_groups.end());
    recording_.segments.push_back({end_time, std::exchange(tiles_, {})});
  }
  const Recording* get_recording() const { return &recording_; }

 private:
  std::deque<std::string> records_;
  std::vector<std::string_view> tiles_;
  Recording recording_;
};

// A random model with a tiling that is right, too optimistic or arbitrary.
class TiledCase {
 public:
  static constexpr Time kEndTime = 150;

  explicit TiledCase(std::uint64_t seed)
      : random_(seed),
        cluster_size_(1 + draw_below(6)),
        cluster_count_(1 + draw_below(seed % 10 == 0 ? 120 : 16)),
        model_(cluster_size_ * cluster_count_, seed,
               seed % 7 == 0 ? 0 : cluster_size_),
        tiling_(draw_tiling()),
        recording_(tiling_) {
    for (const Reading& reading :
         model_.create_readings(draw_below(24), kEndTime)) {
      (draw_below(3) == 0 ? changes_ : readings_).push_back(reading);
    }
  }

  // Records up to a random time, and then extends the recording.
  void record_baseline() {
    TiledEngine engine(
        model_,
        {.tiling = tiling_,
         .load_start = [&] { return create_initial_snapshot(model_, 0); },
         .readings = readings_,
         .is_recorded = true});
    record_segment(engine);
    const Time middle_time = draw_below(kEndTime);
    record_until(engine, middle_time);
    TiledEngine extension(
        model_, {.recording = recording_.get_recording(), .is_recorded = true});
    record_until(extension, kEndTime);
    expect_equal_results(engine, *create_oracle(middle_time, {}));
    expect_equal_results(extension, *create_oracle(kEndTime, {}));
  }

  // Returns the share of a full run's events that were executed.
  double verify_differential_run() {
    TiledEngine engine(model_, {.recording = recording_.get_recording(),
                                .readings = changes_});
    const auto oracle = create_oracle(0, changes_);
    const Time end_time = draw_below(2) == 0 ? kEndTime : 1 + draw_below(180);
    for (Time time = 0; time < end_time;) {
      time = std::min<Time>(end_time, time + 1 + draw_below(40));
      run_until(engine, time);
      oracle->run_until(time);
      expect_equal_active_tiles(engine, oracle->take_snapshot());
      if (draw_below(30) == 0) engine.leave_recording();
    }
    expect_equal_results(engine, *oracle);
    return static_cast<double>(engine.get_executed_count()) /
           static_cast<double>(oracle->get_event_count());
  }

 private:
  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  Tiling draw_tiling() {
    const std::uint32_t kind = draw_below(6);
    Tiling tiling = {.lookahead = kind == 0 ? 1 + draw_below(20)
                                            : ChaoticModel::kClusterDelay};
    for (TileIndex tile = 0; tile < 2 * cluster_count_; ++tile) {
      tiling.tile_groups.push_back(kind == 1 ? 0 : tile - tile % 2);
    }
    for (ObjectIndex object = 0; object < model_.get_object_count(); ++object) {
      tiling.object_tiles.push_back(kind == 2
                                        ? draw_below(2 * cluster_count_)
                                        : object / cluster_size_ * 2 +
                                              (kind == 3 ? object % 2 : 0));
    }
    return tiling;
  }

  std::unique_ptr<SequentialEngine> create_oracle(
      Time time, const std::vector<Reading>& changes) const {
    auto oracle = std::make_unique<SequentialEngine>(
        model_, create_initial_snapshot(model_, 0));
    for (const Reading& reading : readings_) oracle->add_reading(reading);
    for (const Reading& change : changes) oracle->add_reading(change);
    oracle->run_until(time);
    return oracle;
  }

  void run_until(TiledEngine& engine, Time time) {
    while (!engine.run_toward(time, 1 + draw_below(200))) {
    }
  }

  void record_segment(TiledEngine& engine) {
    while (!engine.record_segment(recording_, draw_below(20))) {
    }
  }

  void record_until(TiledEngine& engine, Time end_time) {
    for (Time time = recording_.get_recording()->segments.back().end_time;
         time < end_time;) {
      time = std::min<Time>(end_time, time + 1 + draw_below(50));
      run_until(engine, time);
      record_segment(engine);
    }
  }

  void expect_equal_active_tiles(const TiledEngine& engine,
                                 Snapshot expected) const {
    const auto is_inactive = [&](ObjectIndex object) {
      return !engine.is_active(tiling_.object_tiles[object]);
    };
    for (const ObjectState& state : std::exchange(expected.objects, {})) {
      if (is_inactive(state.object)) continue;
      ASSERT_EQ(engine.get_state(state.object), state.bytes) << state.object;
    }
    std::erase_if(expected.pending_events, [&](const Event& event) {
      return is_inactive(event.sender);
    });
    Snapshot actual = {.reading_digest = expected.reading_digest};
    engine.visit_pending_events(
        [&](const Event& event) { actual.pending_events.push_back(event); });
    EXPECT_EQ(compute_digest(actual), compute_digest(expected));
  }

  void expect_equal_results(TiledEngine& engine,
                            const SequentialEngine& oracle) {
    engine.leave_recording();
    run_until(engine, oracle.get_time());
    EXPECT_EQ(compute_digest(engine.take_snapshot()),
              compute_digest(oracle.take_snapshot()));
    EXPECT_EQ(engine.get_event_count(), oracle.get_event_count());
  }

  std::mt19937_64 random_;
  ObjectIndex cluster_size_;
  std::uint32_t cluster_count_;
  ChaoticModel model_;
  Tiling tiling_;
  MemoryRecording recording_;
  std::vector<Reading> readings_;
  std::vector<Reading> changes_;
};

TEST(TiledEngineTest, FullAndDifferentialRunsMatchSequentialEngine) {
  int saving_run_count = 0;
  for (std::uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    TiledCase tiled_case(seed);
    tiled_case.record_baseline();
    const double executed_share = tiled_case.verify_differential_run();
    if (executed_share > 0 && executed_share < 0.5) ++saving_run_count;
  }
  EXPECT_GT(saving_run_count, 60);
}

// Each object counts its events. If the first is a reading, object 1 notifies
// object 0 without delay, and object 2 notifies object 1 after 49 ns.
class NotifierModel : public Model {
 public:
  ObjectIndex get_object_count() const override { return 3; }
  ObjectIndex get_reading_receiver(SensorIndex sensor) const override {
    return sensor;
  }
  void initialize_object(EventContext& context) const override {
    context.resize_state(1);
  }
  void handle_event(const Event& event, EventContext& context) const override {
    if (++context.modify_state<char>() == 1 && event.is_reading()) {
      context.send_event(event.receiver - 1, event.receiver == 1 ? 0 : 49, {});
    }
  }
};

TEST(TiledEngineTest, ChangeRemovesARecordedEventThatViolatesTheLookahead) {
  const NotifierModel model;
  const Tiling tiling = {{0, 1, 2}, {0, 1, 2}, 10};
  MemoryRecording recording(tiling);
  TiledEngine baseline(
      model, {.tiling = tiling,
              .load_start = [&] { return create_initial_snapshot(model, 0); },
              .readings = {{.time = 55, .sensor = 1}},
              .is_recorded = true});
  for (const Time time : {0, 100}) {
    ASSERT_TRUE(baseline.run_toward(time, 1000));
    ASSERT_TRUE(baseline.record_segment(recording, 1000));
  }
  ASSERT_EQ(baseline.get_state(0).back(), 1);

  TiledEngine changed(model, {.recording = recording.get_recording(),
                              .readings = {{.time = 5, .sensor = 2}}});
  ASSERT_TRUE(changed.run_toward(101, 1000));

  EXPECT_EQ(changed.get_state(0).back(), 0);
}

TEST(WindowQueueTest, KeepsKeyOrderWithAndWithoutSharedBuckets) {
  std::mt19937 random(1);
  WindowQueue queue;
  for (const Time duration : {1, 50, 4096, 4097, 1'000'000}) {
    queue.begin_window(-7, duration - 8);
    std::set<decltype(Event().get_key())> expected;
    for (std::uint32_t index = 0; index <= 2000; ++index) {
      const Event event = {.time = static_cast<Time>(random() % duration) - 7,
                           .index = index};
      queue.emplace_event(event.time) = event;
      expected.insert(event.get_key());
      for (; expected.size() > 2000 - index; expected.erase(expected.begin())) {
        ASSERT_EQ(queue.pop_first()->get_key(), *expected.begin());
      }
    }
    EXPECT_EQ(queue.pop_first(), nullptr);
  }
}

TEST(TilingTest, OneShortCouplingDoesNotLimitTheLookahead) {
  std::vector<ObjectCoupling> couplings;
  for (ObjectIndex object = 1; object < 200; ++object) {
    couplings.push_back({object - 1, object, object % 10 == 0 ? 60 : 0});
  }
  couplings.push_back({0, 199, 11});

  const Tiling tiling = create_tiling(200, couplings, 10, 600);

  EXPECT_EQ(tiling.lookahead, 60);
  EXPECT_EQ(tiling.tile_groups.size(), 19);
  EXPECT_EQ(tiling.object_tiles[0], tiling.object_tiles[199]);
}

}  // namespace
}  // namespace twinwarp
