#include "replication/tail_pages.h"

#include <gtest/gtest.h>

#include <random>

#include "history/codec.h"

namespace twinwarp {
namespace {

// Replaces `receiver`, and returns the number of readings sent.
std::size_t copy_pages(ReadingSet source, ReadingSet& receiver) {
  pb::TailRequest request;
  request.set_max_reading_count(100);
  *request.mutable_known_runs() = summarize_readings(receiver, kMinTime);
  Segment tail{.readings = std::move(source)};
  const TailSnapshot snapshot(tail, {}, {}, request);
  // The source continues meanwhile.
  for (Time time = 0; time < 3000; time += 50) tail.readings.insert({time, 3});
  std::size_t chunk_allowance = 9;
  tail.readings.pack_through(kMaxTime, chunk_allowance);
  chunk_allowance = 20;
  receiver.pack_through(kMaxTime, chunk_allowance);
  ReadingSet copy;
  for (std::size_t sent_count = 0;;) {
    const pb::TailReply reply = snapshot.read_page(request);
    EXPECT_TRUE(append_page_readings(reply.page(), receiver, copy));
    sent_count += reply.page().readings().headers_size();
    *request.mutable_cursor() = reply.next_cursor();
    if (reply.has_next_cursor()) continue;
    receiver = std::move(copy);
    return sent_count;
  }
}

TEST(TailPagesTest, TheReceiverGetsExactlyTheSnapshotAndFewReadingsTwice) {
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
    EXPECT_EQ(receiver.size(), source.size());
    EXPECT_TRUE(std::ranges::equal(receiver, source)) << "seed=" << seed;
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
    ASSERT_EQ(hash_readings(get_readings_after(readings, step * 2)), digest)
        << "step=" << step;
  }
}

Segment create_long_history() {
  std::mt19937_64 random(1);
  Segment tail{.checkpoint = {{.objects = {{0, ""}}}}};
  for (Time time = 1; time <= 20'000; ++time) {
    tail.changes.push_back({time, {0, std::to_string(random())}});
    tail.events.push_back({.time = time + 9, .send_time = time});
  }
  return tail;
}

Segment copy_history(const Segment& tail, pb::TailRequest request) {
  request.set_max_reading_count(128);
  const TailSnapshot snapshot(tail, {}, {}, request);
  Segment copy;
  pb::TailReply reply;
  do {
    reply = snapshot.read_page(request);
    *request.mutable_cursor() = reply.next_cursor();
    const pb::TailPage& page = reply.page();
    EXPECT_LT(page.history().size(), 32 << 10);
    if (page.history().empty()) continue;
    Segment entries = decode_segment(page.history()).value();
    if (page.has_checkpoint_time()) copy.checkpoint = entries.checkpoint;
    copy.changes.append_log(std::move(entries.changes));
    copy.events.append_log(std::move(entries.events));
  } while (reply.has_next_cursor());
  return copy;
}

TEST(TailPagesTest, HistoryTravelsInPagesOfBoundedSize) {
  const Segment tail = create_long_history();

  const Segment copy = copy_history(tail, {});

  EXPECT_EQ(copy.changes.size(), tail.changes.size());
  EXPECT_EQ(copy.events.size(), tail.events.size());
  for (Time time = 0; time <= 20'000; time += 1000) {
    EXPECT_EQ(compute_digest(restore_snapshot(copy, time)),
              compute_digest(restore_snapshot(tail, time)));
  }
}

TEST(TailPagesTest, OnlyTheHistoryAfterTheBaseTravels) {
  pb::TailRequest request;
  request.mutable_base()->set_end_time(19'000);

  const Segment copy = copy_history(create_long_history(), request);

  EXPECT_EQ(copy.changes.size(), 1000);
  EXPECT_EQ(copy.events.size(), 1000);
}

}  // namespace
}  // namespace twinwarp
