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
  const ReadingRange known{receiver.begin(), receiver.end()};
  EXPECT_EQ(summarize_readings(known, *request.mutable_known_runs()),
            hash_readings(known));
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

}  // namespace
}  // namespace twinwarp
