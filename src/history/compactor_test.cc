#include "history/compactor.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <random>

#include "base/record_codec.h"
#include "history/segment_sealer.h"
#include "storage/disk_storage_fixture.h"

namespace twinwarp {
namespace {

constexpr Duration kSegmentLength = 200;
constexpr ObjectIndex kPlantSize = 100;
constexpr SegmentIndex kStoredCount = kSegmentsPerFile + 2;

class CompactorTest : public DiskStorageFixture {
 protected:
  CompactorTest() {
    spdlog::set_level(spdlog::level::off);
    for (ObjectIndex object = 0; object < kPlantSize; ++object)
      tail.checkpoint.snapshot.objects.push_back({object, draw_state(12)});
    restart_node();
  }

  std::string draw_state(int word_count) {
    std::string state;
    while (word_count-- > 0) append_record(state, random());
    return state;
  }

  // Every seventh segment has no entry.
  void seal_segments(SegmentIndex end) {
    while (originals.size() < end) {
      const Time end_time = tail.checkpoint.snapshot.time + kSegmentLength;
      for (Time time = end_time - kSegmentLength + 1;
           time <= end_time && originals.size() % 7 != 6; ++time) {
        add_entries(time);
      }
      SegmentSealer sealer(tail, end_time);
      while (sealer.seal_part(tail)) {
      }
      originals.push_back(sealer.finish_sealing(tail).encoded);
      segments->store_segment({0, originals.size() - 1}, originals.back(), {});
    }
  }

  void add_entries(Time time) {
    const auto object = static_cast<ObjectIndex>(random() % kPlantSize);
    for (SensorIndex sensor = 10; sensor < 16; ++sensor)
      tail.readings.insert({time, sensor, 0, Value::from_boolean(true)});
    tail.readings.insert({time, object % 9, 0,
                          time % 50 == 0 ? Value::from_bad_quality()
                                         : Value::from_number(object)});
    if (time % 10 != 0) return;
    tail.changes.push_back({time, {object, draw_state(12)}});
    tail.events.push_back({.time = time + 1 + object * 5,
                           .send_time = time,
                           .receiver = object,
                           .payload = Payload::encode(random())});
  }

  void restart_node() {
    if (storage) write_and_wait({});
    compactor.reset();
    ASSERT_TRUE(reopen_storage().ok());
    segments.emplace(*storage);
    compactor.emplace(*storage, *segments, 150'000);
  }

  void wait_for_block() {
    bool is_done = false;
    storage->run_in_background([] {}, [&] { is_done = true; });
    ASSERT_TRUE(run_until([&] { return is_done; }) && write_and_wait({}));
  }

  void compact_all() {
    for (int count = 0; count < 20; ++count) {
      wait_for_block();
      compactor->compact_next_run({0});
    }
    wait_for_block();
  }

  void expect_original_history(SegmentIndex index) {
    SegmentId id{0, index};
    const std::optional<std::string> encoded = segments->read_link_target(id);
    ASSERT_TRUE(encoded) << index;
    const Segment original = decode_segment(originals[index]).value();
    const Time begin_time = original.checkpoint.snapshot.time;
    const Time end_time = begin_time + kSegmentLength;
    const Segment actual =
        extract_segment(*encoded, begin_time, end_time).value();
    EXPECT_TRUE(std::ranges::equal(actual.readings, original.readings));
    for (Time time = begin_time; time <= end_time; time += 25) {
      const LpState expected = restore_lp(original, time);
      const LpState state = restore_lp(actual, time);
      ASSERT_EQ(compute_digest(state.snapshot),
                compute_digest(expected.snapshot));
      ASSERT_EQ(state.last_readings, expected.last_readings);
      EncodedSegmentScan scan(*encoded);
      StateRestorer restorer(time, {.has_reading_digest = true});
      ASSERT_TRUE(scan.open_segment().ok());
      while (scan.scan_part(restorer).value()) {
      }
      ASSERT_EQ(compute_digest(restorer.take_state().snapshot),
                compute_digest(expected.snapshot));
    }
    EXPECT_TRUE(std::ranges::equal(
        segments->search_segment(id, original.readings)->readings,
        original.readings));
  }

  std::optional<BlockRange> find_block(SegmentIndex index) {
    return decode_block_range(
        segments->read_encoded_segment({0, index}).value());
  }

  VerifyResult scrub_file() {
    std::optional<VerifyResult> result;
    segments->verify_file({0, 0}, /*reads_contents=*/true,
                          [&](const VerifyResult& found) { result = found; });
    run_until([&] { return result.has_value(); });
    return result.value();
  }

  std::uint64_t count_disk_bytes() const {
    struct stat status {};
    stat(file.c_str(), &status);
    return 512 * status.st_blocks;
  }

  const std::filesystem::path file = directory / "segments/0/0";
  std::mt19937_64 random{1};
  Segment tail;
  std::vector<std::string> originals;
  std::optional<SegmentStore> segments;
  std::optional<Compactor> compactor;
};

TEST_F(CompactorTest, BlocksKeepTheHistoryInLessSpace) {
  seal_segments(kStoredCount);
  ASSERT_TRUE(write_and_wait({}));
  const std::uint64_t original_bytes = count_disk_bytes();

  compact_all();
  restart_node();

  EXPECT_LT(count_disk_bytes(), original_bytes / 2);
  EXPECT_EQ(segments->find_uncompacted(0).size(), 2);
  const VerifyResult result = scrub_file();
  EXPECT_TRUE(result.unreadable_indexes.empty());
  EXPECT_LE(result.read_bytes, count_disk_bytes());
  for (SegmentIndex index = 0; index < kStoredCount; ++index)
    expect_original_history(index);
}

TEST_F(CompactorTest, ABlockEndsWhereACheckpointDoesNotFollow) {
  seal_segments(3);
  ++tail.version;
  seal_segments(6);
  tail.checkpoint.snapshot.objects[0].bytes = draw_state(3);
  seal_segments(30);

  compact_all();

  EXPECT_EQ(find_block(0).value().last_index, 2);
  EXPECT_EQ(find_block(3).value().last_index, 5);
  for (SegmentIndex index = 0; index < 30; ++index)
    expect_original_history(index);
}

TEST_F(CompactorTest, ADamagedTableIsRebuiltWithItsBlocks) {
  seal_segments(40);
  compact_all();
  flip_bit(file, 0);

  EXPECT_TRUE(scrub_file().unreadable_indexes.empty());
  for (SegmentIndex index = 0; index < 40; ++index)
    expect_original_history(index);
}

TEST_F(CompactorTest, ADamagedBlockIsRepairedFromSegmentsOrAnotherBlock) {
  seal_segments(15);
  compact_all();
  const SegmentIndex end = find_block(0).value().last_index + 1;
  flip_bit(file, std::filesystem::file_size(file) - 1);

  EXPECT_EQ(scrub_file().unreadable_indexes.size(), end);
  EXPECT_EQ(segments->find_missing(0, 0, 15).size(), end);

  const BuiltSpan span = build_span(std::span(originals).subspan(2, end));
  segments->store_copies(0,
                         {{0, originals[0]},
                          {1, originals[1]},
                          {5, encode_block({2, end + 1}, span.encoded)}},
                         {});
  restart_node();

  EXPECT_TRUE(scrub_file().unreadable_indexes.empty());
  for (SegmentIndex index = 0; index < 15; ++index)
    expect_original_history(index);
}

TEST_F(CompactorTest, RetentionFreesABlockWithItsLastSegment) {
  seal_segments(40);
  compact_all();
  const SegmentIndex last_index = find_block(0).value().last_index;
  const std::uint64_t block_bytes =
      segments->read_encoded_segment({0, 0})->size();
  const std::uint64_t bytes = count_disk_bytes();

  segments->expire_segments({0, last_index});
  restart_node();
  EXPECT_FALSE(segments->read_encoded_segment({0, 0}));
  expect_original_history(last_index);

  segments->expire_segments({0, last_index + 1});
  restart_node();
  EXPECT_LE(count_disk_bytes() + block_bytes, bytes + 2 * kBlockSize);
  for (SegmentIndex index = last_index + 1; index < 40; ++index)
    expect_original_history(index);
}

TEST_F(CompactorTest, SegmentsThatAreReleasedMeanwhileStayErased) {
  seal_segments(40);
  ASSERT_TRUE(write_and_wait({}));

  compactor->compact_next_run({0});
  segments->release_segments(0, 1);
  wait_for_block();

  EXPECT_FALSE(segments->read_encoded_segment({0, 0}));
}

TEST_F(CompactorTest, SpansStayAsTheyAre) {
  seal_segments(10);
  const std::string span = build_span(originals).encoded;
  for (SegmentIndex index = 0; index < 9; ++index)
    segments->store_segment({0, index}, encode_segment_link(9), {});
  segments->store_segment({0, 9}, span, {});
  seal_segments(40);

  compact_all();

  EXPECT_EQ(segments->read_encoded_segment({0, 9}), span);
  EXPECT_EQ(find_block(10).value().first_index, 10);
}

}  // namespace
}  // namespace twinwarp
