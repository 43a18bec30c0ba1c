#include "replication/tail_pages.h"

#include <gtest/gtest.h>

#include <random>

#include "history/codec.h"

namespace twinwarp {
namespace {

// Returns the number of readings sent.
std::size_t copy_pages(const ReadingSet& source, ReadingSet& receiver) {
  pb::TailRequest request;
  request.set_max_reading_count(100);
  std::uint64_t digest = 0;
  for (const Reading& reading : receiver) digest += hash_reading(reading);
  EXPECT_EQ(
      summarize_readings(receiver, kMinTime, *request.mutable_known_runs()),
      digest);
  for (std::size_t sent_count = 0;;) {
    pb::TailReply page;
    read_page(source, request, page);
    const std::vector<Reading> readings = unpack_readings(page.readings());
    receiver.insert(readings.begin(), readings.end());
    sent_count += readings.size();
    if (!page.has_next_key()) return sent_count;
    *request.mutable_first_key() = page.next_key();
  }
}

TEST(TailPagesTest, TheReceiverGetsTheUnionAndFewReadingsTwice) {
  for (int seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    ReadingSet source;
    ReadingSet receiver;
    const std::size_t size = random() % 8000;
    std::size_t difference_count = 0;
    for (std::size_t index = 0; index < size; ++index) {
      const Reading reading{static_cast<Time>(index / 3),
                            static_cast<SensorIndex>(index % 3)};
      const auto choice = random() % 2000;
      if (choice != 0) source.insert(reading);
      if (choice != 1) receiver.insert(reading);
      difference_count += choice < 2 ? 1 : 0;
    }
    EXPECT_LE(copy_pages(source, receiver), 129 * (difference_count + 1));
    EXPECT_EQ(receiver.size(), size) << "seed=" << seed;
  }
}

TEST(TailPagesTest, CachedDigestsFollowEveryModification) {
  std::mt19937 random(1);
  ReadingSet readings;
  for (Time step = 0; step < 6000; ++step) {
    const Reading reading{
        step * 8 - static_cast<Time>(random() % (step % 3 == 0 ? 9000 : 8))};
    readings.insert(reading);
    if (step % 97 == 0) readings.erase(reading);
    if (step % 701 == 0)
      readings.erase_prefix(find_reading_after(readings, step));
    if (std::size_t chunk_count = 3; step % 211 == 0)
      readings.pack_through(step * 7, chunk_count);
    if (step % 50 != 0) continue;
    std::uint64_t digest = 0;
    for (const Reading& later : get_readings_after(readings, step * 2)) {
      digest += hash_reading(later);
    }
    ReadingRuns runs;
    ASSERT_EQ(summarize_readings(readings, step * 2, runs), digest)
        << "step=" << step;
  }
}

}  // namespace
}  // namespace twinwarp
