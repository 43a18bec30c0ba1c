#include "twin/history_journal.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "base/compression.h"
#include "history/codec.h"
#include "kernel/chaotic_model.h"
#include "kernel/sequential_engine.h"
#include "kernel/time_warp_engine.h"
#include "plant/file/plant_file.h"
#include "plant/generator/generator.h"
#include "plant/model/plant_model.h"

namespace twinwarp {
namespace {

// Packs the history of an engine whose readings arrive as stragglers.
class PackedRun : private ExecutionObserver {
 public:
  PackedRun(const Model& model, Time start_time, Time end_time,
            std::vector<Reading> readings)
      : model_(model),
        end_time_(end_time),
        readings_(std::move(readings)),
        span_{.checkpoint = {create_initial_snapshot(model, start_time)}},
        packer_(span_.checkpoint.snapshot) {
    TimeWarpEngine engine(
        model, span_.checkpoint.snapshot,
        std::make_shared<std::vector<WorkerIndex>>(model.get_object_count()), 0,
        {.records_history = true});
    const Duration step = (end_time - start_time) / 10;
    const auto run_events = [&](Time horizon) {
      engine.run_events(horizon, SIZE_MAX);
    };
    run_events(start_time + step);
    engine.observe_history(end_time, *this);
    auto reading = readings_.begin();
    for (Time time = start_time + step; time <= end_time; time += step) {
      run_events(time + step);
      for (; reading != readings_.end() && reading->time <= time; ++reading) {
        engine.add_reading(*reading);
        span_.readings.insert(*reading);
      }
      run_events(time + step / 2);
      engine.commit_through(time, nullptr);
      journal_.pack_through(time, packer_);
    }
    entry_count_ = packer_.get_entry_count();
    span_.packed_history = packer_.encode_block();
    end_digest_ = compute_digest(packer_.start_block(end_time));
  }

  const Segment& get_span() const { return span_; }
  std::size_t get_entry_count() const { return entry_count_; }
  std::size_t get_removal_count() const { return removal_count_; }

  void expect_sequential_states(Duration interval) const {
    SequentialEngine oracle(model_, span_.checkpoint.snapshot);
    for (const Reading& reading : readings_) oracle.add_reading(reading);
    const std::string encoded = encode_segment(span_, end_time_);
    for (Time time = oracle.get_time() + interval; time <= end_time_;
         time += interval) {
      oracle.run_until(time);
      const std::uint64_t expected = compute_digest(oracle.take_snapshot());
      StateRestorer restorer(time, {.has_reading_digest = true});
      EncodedSegmentScan scan(encoded);
      ASSERT_TRUE(scan.open_segment().ok());
      while (scan.scan_part(restorer).value()) {
      }
      ASSERT_EQ(compute_digest(restorer.take_state().snapshot), expected)
          << "time=" << time;
      ASSERT_EQ(
          compute_digest(restore_snapshot(
              copy_interval(encoded, time - interval, time + interval), time)),
          expected)
          << "time=" << time;
    }
    Snapshot end = oracle.take_snapshot();
    end.reading_digest = 0;
    EXPECT_EQ(end_digest_, compute_digest(end));
  }

 private:
  // As a backup does.
  static Segment copy_interval(std::string_view encoded, Time from, Time to) {
    const Segment decoded = decode_segment(encoded).value();
    SegmentCopier copier({.to = to, .compacted_time = from});
    for (SegmentScan scan; scan.scan_part(decoded, copier);) {
    }
    advance_checkpoint(copier.get_copy(), from);
    return copier.get_copy();
  }

  void add_state(const Transmission& event, std::uint32_t index,
                 std::size_t size,
                 std::span<const ChangedWord> words) override {
    journal_.add_state(event, index, size, words);
  }
  void remove_state(const TransmissionId& id,
                    std::uint32_t /*index*/) override {
    ++removal_count_;
    journal_.remove_entry(id, false);
  }
  void add_event(const Transmission& event, std::uint32_t index) override {
    journal_.add_event(event, index);
  }
  void remove_event(const TransmissionId& id,
                    std::uint32_t /*index*/) override {
    journal_.remove_entry(id, true);
  }

  const Model& model_;
  const Time end_time_;
  const std::vector<Reading> readings_;
  Segment span_;
  HistoryJournal journal_;
  HistoryPacker packer_;
  std::uint64_t end_digest_ = 0;
  std::size_t entry_count_ = 0;
  std::size_t removal_count_ = 0;
};

TEST(HistoryJournalTest, EveryInstantEqualsSequentialExecution) {
  constexpr Time kEndTime = 60;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    const ChaoticModel model(1 + seed * seed / 4, seed);
    const PackedRun run(model, 0, kEndTime,
                        model.create_readings(200, kEndTime));

    EXPECT_GT(run.get_removal_count(), 0U);
    run.expect_sequential_states(1);
  }
}

TEST(HistoryJournalTest, APlantTakesAFewBytesForEachEntry) {
  constexpr Time kStartTime = 1'799'042'400 * kSecond + 123'456'789;
  const plant::PlantModel model(
      plant::parse_plant(
          plant::generate_plant({.object_count = 200, .lp_count = 1}).value())
          .value(),
      1, plant::Mode::kLive);
  const PackedRun run(model, kStartTime, kStartTime + 5 * kMinute, {});

  run.expect_sequential_states(30 * kSecond);
  EXPECT_LT(run.get_span().packed_history.size(), 7 * run.get_entry_count());
}

TEST(HistoryJournalTest, InconsistentStreamsAreAnError) {
  const ChaoticModel model(5, 1);
  const PackedRun run(model, 0, 100, {});
  const auto unpack_block = [&](int stream, const auto& damage_bytes) {
    pb::PackedHistory block;
    EXPECT_TRUE(block.ParseFromString(run.get_span().packed_history));
    std::string bytes = decompress_bytes(block.streams(stream)).value();
    damage_bytes(bytes);
    block.set_streams(stream, compress_bytes(bytes));
    HistoryUnpacker unpacker(run.get_span().checkpoint.snapshot.objects);
    EXPECT_TRUE(unpacker.open_block(block.SerializeAsString()).ok());
    return unpacker.unpack_entries(kMaxTime, SIZE_MAX, nullptr).status();
  };

  for (const int stream : {packed::kTemplates, packed::kTemplateIds,
                           packed::kObjects, packed::kArguments}) {
    EXPECT_TRUE(absl::IsDataLoss(
        unpack_block(stream, [](std::string& bytes) { bytes.pop_back(); })));
    EXPECT_TRUE(absl::IsDataLoss(unpack_block(
        stream, [](std::string& bytes) { std::ranges::fill(bytes, '\x7f'); })));
  }
}

}  // namespace
}  // namespace twinwarp
