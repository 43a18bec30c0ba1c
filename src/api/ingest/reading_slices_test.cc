#include "api/ingest/reading_slices.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace twinwarp {
namespace {

TEST(ReadingSlicesTest, EachSealedReadingIsInOneBoundedSliceOfItsPrimary) {
  constexpr NodeIndex kPrimaryCount = 3;
  std::mt19937 random(1);
  for (const SegmentIndex segment_count : {1, 10'000}) {
    std::vector<SealedReading> readings;
    for (std::uint32_t position = 0; position < 20'000; ++position) {
      const LpIndex lp = random() % 7;
      readings.push_back(
          {lp % kPrimaryCount, {lp, random() % segment_count}, position});
    }

    const auto sequences = slice_sealed_readings(readings);

    ASSERT_EQ(sequences.size(), kPrimaryCount);
    std::vector<int> counts(readings.size());
    for (NodeIndex primary = 0; primary < kPrimaryCount; ++primary) {
      for (const ReadingSlice& slice : sequences[primary]) {
        std::set<SegmentId> segments;
        for (const std::uint32_t position : slice) {
          ASSERT_EQ(readings[position].primary, primary);
          segments.insert(readings[position].segment);
          ++counts[position];
        }
        EXPECT_LE(slice.size(), kSliceReadingCount);
        EXPECT_LE(segments.size(), kSliceSegmentCount);
      }
    }
    EXPECT_EQ(counts, std::vector<int>(readings.size(), 1));
  }
}

}  // namespace
}  // namespace twinwarp
