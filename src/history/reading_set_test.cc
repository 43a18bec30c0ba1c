#include "history/reading_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "storage/memory_storage.h"

namespace twinwarp {
namespace {

TEST(ReadingSetTest, MatchesAnOrderedSet) {
  for (const std::uint32_t disorder : {1, 50, 5000}) {
    std::mt19937 random(disorder);
    MemoryStorage storage;
    ReadingSet actual;
    std::set<Reading, ReadingOrder> expected;
    for (Time time = 0; time < 5000; ++time) {
      const auto draw_reading = [&] {
        return Reading{.time = time - static_cast<Time>(random() % disorder),
                       .sensor = static_cast<SensorIndex>(random() % 2)};
      };
      const Reading inserted = draw_reading();
      const auto [position, is_new] = actual.insert(inserted);
      ASSERT_EQ(*position, inserted);
      ASSERT_EQ(is_new, expected.insert(inserted).second);
      const Reading key = draw_reading();
      ASSERT_EQ(actual.contains(key), expected.contains(key));
      if (random() % 10 == 0) {
        ASSERT_EQ(actual.count_before(actual.upper_bound(key)),
                  std::distance(expected.begin(), expected.upper_bound(key)));
        ASSERT_EQ(actual.erase(key), expected.erase(key));
      }
      if (time % 100 == 99) {
        std::size_t chunk_allowance = 1000;
        const auto packed = actual.pack_through(
            time, chunk_allowance, time % 200 == 99 ? &storage : nullptr);
        ASSERT_EQ(packed.reading_count, expected.size());
        ASSERT_LT(packed.byte_count, expected.size() * sizeof(Reading) / 2);
        ASSERT_TRUE(std::ranges::equal(ReadingSet(actual), expected));
      }
      if (random() % 1500 == 0) {
        ASSERT_TRUE(std::ranges::equal(actual, expected));
        actual.erase_prefix(actual.lower_bound(key));
        expected.erase(expected.begin(), expected.lower_bound(key));
      }
      ASSERT_EQ(actual.size(), expected.size());
    }
    EXPECT_TRUE(std::ranges::equal(actual, expected));
  }
}

TEST(ReadingSetTest, PackingKeepsEveryKindOfReading) {
  const Value number = Value::from_number(-0.0);
  const std::vector<Value> rare_values = {
      Value::from_boolean(true), Value::from_string("id"),
      Value::from_bad_quality(), number.with_original_time(5),
      number.with_provenance({7, 8})};
  // The period decides whether a chunk has rows.
  for (const std::size_t period : {7, 50}) {
    std::vector<Reading> expected;
    Time time = -kMinute;
    for (std::size_t index = 0; index < 1000; ++index) {
      const std::size_t phase = index % period;
      expected.push_back(
          {time += phase == 5 ? 5 * kSecond : 1, UINT32_MAX,
           phase == 6 ? 9U : 0U,
           phase < rare_values.size() ? rare_values[phase] : number});
    }
    ReadingSet readings(expected.begin(), expected.end());
    MemoryStorage storage;
    std::size_t chunk_allowance = 1000;
    const auto packed = readings.pack_through(kMaxTime, chunk_allowance);
    EXPECT_TRUE(std::ranges::equal(ReadingSet(readings), expected));
    EXPECT_LT(
        readings.pack_through(kMaxTime, chunk_allowance, &storage).byte_count,
        packed.byte_count / 10);
    EXPECT_TRUE(std::ranges::equal(readings, expected));
  }
}

TEST(ReadingSetTest, SpilledReadingsTakeLittleMemory) {
  MemoryStorage storage;
  ReadingSet readings;
  for (Time time = 0; time < 10'000; ++time) readings.insert({.time = time});
  std::size_t chunk_allowance = 1000;
  const auto packed = readings.pack_through(5000, chunk_allowance, &storage);
  EXPECT_NEAR(packed.reading_count, 4900, 100);
  EXPECT_LT(packed.byte_count, 2 * packed.reading_count);
}

}  // namespace
}  // namespace twinwarp
