#include "late_archive/late_store.h"

#include <gmock/gmock.h>

#include <random>

#include "flow/overload_error.h"
#include "storage/memory_storage.h"

namespace twinwarp {
namespace {

class TestVoter : public Clock, public MemoryStorage {
 public:
  TestVoter() { restart_store(); }

  Time get_wall_time() const override { return now_; }
  Time get_monotonic_time() const override { return now_; }
  DiskSpace get_space() override { return {1LL << 40, 1LL << 40}; }

  void restart_store() {
    store = std::make_unique<LateStore>(*this, tasks_,
                                        [](const auto& work, const auto& done) {
                                          work();
                                          done();
                                        });
  }
  void append_readings(std::span<const Reading> readings,
                       std::size_t block_size) {
    for (; !readings.empty(); readings = readings.subspan(block_size)) {
      block_size = std::min(block_size, readings.size());
      store->append_block(encode_late_block(readings.first(block_size)), [] {});
      sync_writes();
    }
  }
  void merge_blocks() {
    bool is_merged = false;
    store->merge_blocks([&] { is_merged = true; });
    for (; !is_merged; now_ += 5 * kMillisecond) {
      tasks_.run_due_timers();
      sync_writes();
    }
  }
  std::vector<Reading> list_readings() {
    merge_blocks();
    std::vector<Reading> readings;
    for (const auto& [end, id] : store->get_pages()) {
      EXPECT_LE(id.reading_count, kMaxLatePageReadingCount);
      std::ranges::copy(
          decode_late_block(
              store->read_page(create_late_read(id.range.begin, end)).value())
              .value(),
          std::back_inserter(readings));
    }
    return readings;
  }

  std::unique_ptr<LateStore> store;

 private:
  Time now_ = 0;
  TaskQueue tasks_{*this};
};

// Some are equal, and some differ only in their values.
std::vector<Reading> draw_readings(std::size_t count, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<Reading> readings(count);
  for (Reading& reading : readings) {
    reading = {static_cast<Time>(random() % 8000) * kSecond,
               static_cast<SensorIndex>(random() % 10),
               static_cast<std::uint32_t>(random() % 2),
               random() % 2 == 0 ? Value::from_string("A1")
                                 : Value::from_bad_quality()};
  }
  return readings;
}

TEST(LateStoreTest, EqualReadingsKeepTheMaximumOfTheirProvenances) {
  const auto create_reading = [](Provenance provenance) {
    return Reading{kSecond, 1, 0, Value().with_provenance(provenance)};
  };
  TestVoter voter;
  voter.append_readings(
      std::vector{create_reading({7, 1}), create_reading({0, 2})}, 1);
  EXPECT_TRUE(voter.list_readings() == std::vector{create_reading({7, 2})});
}

TEST(LateStoreTest, EqualSetsHaveEqualPagesInAnyOrder) {
  std::vector<Reading> readings = draw_readings(120'000, 1);
  TestVoter first;
  first.append_readings(readings, 4096);
  sort_distinct_readings(readings);
  TestVoter second;
  second.append_readings(readings, 100);

  EXPECT_TRUE(first.list_readings() == readings);
  second.merge_blocks();
  EXPECT_TRUE(first.entries == second.entries);
  EXPECT_EQ(first.entries.size(), first.store->get_pages().size());
}

TEST(LateStoreTest, PagesStayBoundedForOneSensorAndTimestamp) {
  std::vector<Reading> readings(3 * kMaxLatePageReadingCount);
  double value = 0;
  for (Reading& reading : readings) reading.value = Value::from_number(++value);
  TestVoter voter;
  voter.append_readings(readings, 4096);
  EXPECT_EQ(voter.list_readings().size(), readings.size());
}

TEST(LateStoreTest, ErasedKeysThatReappearChangeNothing) {
  TestVoter voter;
  decltype(voter.entries) all_entries;
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    voter.append_readings(draw_readings(30'000, seed), 4096);
    all_entries.insert(voter.entries.begin(), voter.entries.end());
    voter.merge_blocks();
    all_entries.insert(voter.entries.begin(), voter.entries.end());
  }
  const auto expected = std::exchange(voter.entries, all_entries);
  voter.restart_store();
  voter.merge_blocks();
  EXPECT_TRUE(voter.entries == expected);
}

TEST(LateStoreTest, BacklogIsRefusedBeforeASingleReading) {
  const std::vector<Reading> readings = draw_readings(4096, 1);
  const pb::LateBlock block = encode_late_block(readings);
  TestVoter voter;
  while (voter.store->check_admission(block).ok())
    voter.append_readings(readings, readings.size());

  EXPECT_TRUE(is_overload_error(voter.store->check_admission(block)));
  EXPECT_TRUE(
      voter.store
          ->check_admission(encode_late_block(std::span(readings).first(1)))
          .ok());
  voter.merge_blocks();
  EXPECT_TRUE(voter.store->check_admission(block).ok());
}

TEST(LateStoreTest, ExpiredPagesAreErased) {
  const std::vector<Reading> readings = {{kMinute}, {3 * kHour}};
  TestVoter voter;
  voter.append_readings(readings, 1);
  voter.merge_blocks();
  voter.store->expire_pages(get_first_position(2 * kHour));
  voter.sync_writes();
  voter.restart_store();
  EXPECT_THAT(voter.list_readings(), testing::ElementsAre(readings[1]));
}

TEST(LateBlockTest, NoFlippedBitGivesOtherReadings) {
  const std::vector<Reading> readings = draw_readings(20, 1);
  const pb::LateBlock block = encode_late_block(readings);
  for (std::size_t bit = 0; bit < 8 * block.readings().size(); ++bit) {
    pb::LateBlock damaged = block;
    char& byte = (*damaged.mutable_readings())[bit / 8];
    byte = static_cast<char>(byte ^ (1 << bit % 8));
    EXPECT_TRUE(decode_late_block(damaged).value_or(readings) == readings);
  }
}

}  // namespace
}  // namespace twinwarp
