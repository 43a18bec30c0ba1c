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

TEST(TailPagesTest, HistoryTravelsInPagesOfBoundedSize) {
  constexpr Time kCommitTime = 19'000;
  std::mt19937_64 random(1);
  Segment tail{.checkpoint = {{.objects = {{0, ""}}}}};
  for (Time time = 1; time <= 20'000; ++time) {
    tail.changes.push_back({time, {0, std::to_string(random())}});
    tail.events.push_back({.time = time + 9, .send_time = time});
  }
  pb::TailRequest request;
  request.set_max_reading_count(128);
  request.mutable_target()->mutable_previous()->set_time(kCommitTime);
  Segment copy;
  pb::TailReply page;
  do {
    page.Clear();
    read_history_page(tail, request, page);
    EXPECT_LT(page.history().size(), 32 << 10);
    Segment entries = decode_segment(page.history()).value();
    if (!request.has_history_cursor()) copy.checkpoint = entries.checkpoint;
    copy.changes.append_log(std::move(entries.changes));
    copy.events.append_log(std::move(entries.events));
    *request.mutable_history_cursor() = page.next_history_cursor();
    // The source may be installed and packed meanwhile.
    erase_batches(tail, [](Time time) { return time > kCommitTime; });
    std::size_t allowance = 2 * kFullChunkWeight;
    tail.changes.pack_through(kCommitTime, 1, allowance, nullptr);
  } while (page.has_next_history_cursor());

  EXPECT_EQ(copy.changes.size(), kCommitTime);
  EXPECT_EQ(copy.events.size(), kCommitTime);
  for (Time time = 0; time <= kCommitTime; time += 1000) {
    EXPECT_EQ(compute_digest(restore_snapshot(copy, time)),
              compute_digest(restore_snapshot(tail, time)));
  }
}

}  // namespace
}  // namespace twinwarp
