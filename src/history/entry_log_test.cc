#include "history/entry_log.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "history/change_codec.h"
#include "history/codec.h"
#include "history/segment_sealer.h"
#include "storage/memory_storage.h"

namespace twinwarp {
namespace {

std::string draw_bytes(std::mt19937_64& random, std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random() % 3);
  return bytes;
}

// Overwrites, inserts or erases a range.
void mutate_state(std::mt19937_64& random, std::string& state) {
  const std::size_t offset = random() % (state.size() + 1);
  const std::size_t size = random() % 40;
  state.replace(offset, size,
                draw_bytes(random, random() % 2 == 0 ? size : random() % 40));
}

std::vector<StateChange> list_changes(const Segment& segment) {
  std::vector<StateChange> changes;
  segment.changes.visit_entries([&](std::span<const StateChange> chunk) {
    changes.insert(changes.end(), chunk.begin(), chunk.end());
  });
  return changes;
}

// A sealed segment keeps only the order of each object's changes.
std::vector<StateChange> order_by_object(std::vector<StateChange> changes) {
  std::ranges::stable_sort(changes, {}, [](const StateChange& change) {
    return change.state.object;
  });
  return changes;
}

TEST(ChangeCodecTest, RestoresEveryStateOfAnySize) {
  std::mt19937_64 random(1);
  std::vector<std::string> states;
  for (const std::size_t size : {0, 7, 64, 301, 5000})
    states.push_back(draw_bytes(random, size));
  std::vector<StateChange> expected;
  ChangeEncoder encoder;
  pb::Changes columns;
  for (Time time = 0; time < 3000; ++time) {
    const ObjectIndex object = random() % states.size();
    for (auto count = random() % 6; count > 0; --count)
      mutate_state(random, states[object]);
    expected.push_back({time, {object, states[object]}});
    encoder.append_state(time, object, states[object], columns);
  }
  EXPECT_TRUE(unpack_changes(columns) == expected);
}

TEST(ChangeCodecTest, AQueueTakesSpaceForItsNewRecordsOnly) {
  constexpr std::size_t kRecordSize = 40;
  constexpr Time kChangeCount = 500;
  std::mt19937_64 random(1);
  std::string state = draw_bytes(random, 3000 * kRecordSize);
  ChangeEncoder encoder;
  pb::Changes columns;
  for (Time time = 0; time < kChangeCount; ++time) {
    state.erase(100, kRecordSize);
    state += draw_bytes(random, kRecordSize);
    encoder.append_state(time, 0, state, columns);
  }
  EXPECT_LT(columns.ByteSizeLong(), state.size() + 200 * kChangeCount);
}

TEST(ChangeCodecTest, OverwritesInASparseTableAreNotTakenForAShift) {
  constexpr std::size_t kEntrySize = 96;
  constexpr std::size_t kEntryCount = 8000;
  std::mt19937_64 random(1);
  const std::string empty_entry(kEntrySize, '\0');
  std::string state;
  for (std::size_t index = 0; index < kEntryCount; ++index)
    state += index % 2 == 0 ? draw_bytes(random, kEntrySize) : empty_entry;
  ChangeEncoder encoder;
  pb::Changes columns;
  encoder.append_state(0, 0, state, columns);
  for (std::size_t index = 1000; index < kEntryCount; index += 1000)
    state.replace(index * kEntrySize, kEntrySize, empty_entry);
  encoder.append_state(1, 0, state, columns);
  EXPECT_LT(columns.ByteSizeLong(), state.size() + 1000);
  EXPECT_TRUE(unpack_changes(columns).back().state.bytes == state);
}

TEST(EntryLogTest, ManyChangesOfALargeStateStaySmall) {
  std::mt19937_64 random(1);
  std::string state = draw_bytes(random, 100'000);
  Segment tail{.checkpoint = {{.objects = {{0, state}}}}};
  for (Time time = 1; time <= 2000; ++time) {
    mutate_state(random, state);
    tail.changes.push_back({time, {0, state}});
  }
  const Segment decoded =
      decode_segment(encode_segment(tail, kMaxTime)).value();
  EXPECT_LT(tail.changes.get_memory_bytes(), 12 << 20);
  EXPECT_LT(decoded.changes.get_memory_bytes(), 12 << 20);
  EXPECT_TRUE(restore_objects(decoded, kMaxTime)[0].bytes == state);

  MemoryStorage storage;
  std::size_t allowance = SIZE_MAX;
  tail.changes.pack_through(kMaxTime, 1, allowance, &storage);
  EXPECT_LT(tail.changes.get_memory_bytes(), 16 << 10);
}

TEST(EntryLogTest, MatchesAVectorThroughRevocationPackingAndSealing) {
  constexpr ObjectIndex kLogObjectCount = 3;
  constexpr Duration kCommitLag = 20;
  std::mt19937_64 random(2);
  MemoryStorage storage;
  Segment tail;
  for (ObjectIndex object = 0; object < kLogObjectCount; ++object)
    tail.checkpoint.snapshot.objects.push_back(
        {object, draw_bytes(random, 900)});
  const std::vector<ObjectState> initial = tail.checkpoint.snapshot.objects;
  std::vector<StateChange> expected;
  const auto restore_expected = [&](Time time) {
    std::vector<ObjectState> objects = initial;
    for (const StateChange& change : expected) {
      if (change.time <= time) objects[change.state.object] = change.state;
    }
    return objects;
  };
  const auto select_expected = [&](Time from, Time to) {
    std::vector<StateChange> changes;
    std::ranges::copy_if(
        expected, std::back_inserter(changes),
        [=](Time time) { return from < time && time <= to; },
        &StateChange::time);
    return changes;
  };
  for (Time commit_time = 1; commit_time <= 300; ++commit_time) {
    SCOPED_TRACE(testing::Message() << "commit_time=" << commit_time);
    const ObjectIndex object = random() % kLogObjectCount;
    Time time = commit_time + 1 + static_cast<Time>(random() % kCommitLag);
    const auto is_revoked = [&](const StateChange& change) {
      return change.state.object == object && change.time >= time;
    };
    std::erase_if(expected, is_revoked);
    tail.changes.erase_entries([](const auto&) { return true; }, is_revoked);
    ObjectState state = restore_expected(time)[object];
    for (; time <= commit_time + kCommitLag; ++time) {
      mutate_state(random, state.bytes);
      tail.changes.push_back(expected.emplace_back(StateChange{time, state}));
    }
    std::size_t allowance = random() % 3 * 10'000;
    tail.changes.pack_through(kMaxTime, 1, allowance,
                              random() % 2 == 0 ? &storage : nullptr);
    const Time begin_time = tail.checkpoint.snapshot.time;
    ASSERT_TRUE(list_changes(tail) == select_expected(begin_time, kMaxTime));
    if (commit_time % 50 == 0) {
      SegmentSealer sealer(tail, commit_time);
      while (sealer.seal_part(tail)) {
      }
      const std::string encoded = sealer.finish_sealing(tail).encoded;
      ASSERT_TRUE(
          order_by_object(list_changes(decode_segment(encoded).value())) ==
          order_by_object(select_expected(begin_time, commit_time)));
    }
    ASSERT_EQ(restore_objects(tail, commit_time),
              restore_expected(commit_time));
  }
}

}  // namespace
}  // namespace twinwarp
