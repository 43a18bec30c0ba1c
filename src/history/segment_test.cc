#include "history/segment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <random>

#include "base/compression.h"
#include "history/codec.h"
#include "history/history_packer.h"
#include "history/segment_layout.h"
#include "history/segment_sealer.h"
#include "history/segment_store.h"
#include "storage/memory_storage.h"

namespace twinwarp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Time kEndTime = 100;
constexpr std::uint32_t kObjectCount = 4;

Value draw_value(std::mt19937_64& random) {
  switch (random() % 4) {
    case 0:
      // Includes NaN payloads and negative zero.
      return Value::from_number(std::bit_cast<double>(random()));
    case 1:
      return Value::from_boolean(random() % 2 == 0);
    case 2:
      return Value::from_string(
          std::string(random() % (Value::kMaxStringSize + 1), '\xff'));
    default:
      return Value::from_bad_quality();
  }
}

Segment draw_segment(std::mt19937_64& random) {
  const auto draw_index = [&random](std::uint32_t count) {
    return static_cast<std::uint32_t>(random() % count);
  };
  Segment segment;
  for (ObjectIndex object = 0; object < kObjectCount; ++object) {
    segment.checkpoint.snapshot.objects.push_back({object, "initial"});
  }
  for (Time time = 1; time <= kEndTime; ++time) {
    segment.readings.insert({1 + draw_index(kEndTime), draw_index(5),
                             draw_index(2), draw_value(random)});
    segment.changes.push_back(
        {time, {draw_index(kObjectCount), std::to_string(random())}});
    segment.events.push_back({.time = time + 1 + draw_index(30),
                              .send_time = time,
                              .sender = draw_index(1000),
                              .index = draw_index(3),
                              .receiver = draw_index(kObjectCount),
                              .payload = Payload::encode(random())});
  }
  return segment;
}

// Lets `modify` change the entries of `log` as a vector.
template <typename Entry, typename Modify>
void modify_entries(EntryLog<Entry>& log, Modify modify) {
  std::vector<Entry> entries;
  std::exchange(log, {}).visit_entries([&](std::span<const Entry> chunk) {
    entries.insert(entries.end(), chunk.begin(), chunk.end());
  });
  modify(entries);
  std::ranges::move(entries, std::back_inserter(log));
}

void sort_by_object(std::vector<StateChange>& changes) {
  std::ranges::stable_sort(changes, {}, [](const StateChange& change) {
    return change.state.object;
  });
}

void expect_equal_states(const LpState& actual, const LpState& expected) {
  EXPECT_EQ(actual.snapshot.objects, expected.snapshot.objects);
  EXPECT_EQ(actual.snapshot.pending_events, expected.snapshot.pending_events);
  EXPECT_EQ(actual.snapshot.reading_digest, expected.snapshot.reading_digest);
  EXPECT_EQ(actual.last_readings, expected.last_readings);
}

constexpr StateSelection kWholeState{.has_reading_digest = true,
                                     .has_last_readings = true};

LpState restore_encoded(const std::string& encoded, Time time) {
  EncodedSegmentScan scan(encoded);
  EXPECT_TRUE(scan.open_segment().ok());
  StateRestorer restorer(time, kWholeState);
  while (scan.scan_part(restorer).value()) {
  }
  return restorer.take_state();
}

TEST(SegmentTest, DecodingForOneInstantRestoresTheSameState) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 20; ++iteration) {
    Segment segment = draw_segment(random);
    // Changes are in time order only for each object.
    modify_entries(segment.changes, sort_by_object);
    const std::string encoded = encode_segment(segment, kEndTime);
    for (Time time = 0; time <= kEndTime; ++time) {
      expect_equal_states(restore_encoded(encoded, time),
                          restore_lp(segment, time));
    }
  }
}

TEST(SegmentTest, RestoresTheCutAtEachTime) {
  const Event event{.time = 20, .send_time = 10, .receiver = 7};
  const Reading valid{.time = 10, .value = Value::from_number(1)};
  const Reading bad{.time = 20, .value = Value::from_bad_quality()};
  const Segment segment{.checkpoint = {{.objects = {{7, "before"}}}},
                        .readings = {valid, bad},
                        .changes = {{10, {7, "after"}}},
                        .events = {event}};

  const LpState before = restore_lp(segment, 9);
  EXPECT_EQ(before.snapshot.objects.at(0).bytes, "before");
  EXPECT_THAT(before.snapshot.pending_events, IsEmpty());
  EXPECT_THAT(before.last_readings, IsEmpty());

  const LpState sent = restore_lp(segment, 10);
  EXPECT_EQ(sent.snapshot.objects.at(0).bytes, "after");
  EXPECT_THAT(sent.snapshot.pending_events, ElementsAre(event));
  EXPECT_EQ(sent.snapshot.reading_digest, hash_reading(valid));

  const LpState received = restore_lp(segment, 20);
  EXPECT_THAT(received.snapshot.pending_events, IsEmpty());
  EXPECT_THAT(received.last_readings, ElementsAre(valid, bad));
}

TEST(SegmentTest, EncodingKeepsEveryStateThroughItsEndTime) {
  for (int seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    const Segment segment = draw_segment(random);
    const Time end_time = static_cast<Time>(random() % kEndTime);
    const Segment decoded = *decode_segment(encode_segment(segment, end_time));
    EXPECT_EQ(std::ssize(decoded.changes), end_time);
    for (Time time = 0; time <= end_time; ++time) {
      expect_equal_states(restore_lp(decoded, time), restore_lp(segment, time));
    }
  }
}

TEST(SegmentTest, DetectsEveryDamagedByte) {
  std::mt19937_64 random(1);
  const Segment segment = draw_segment(random);
  const std::string encoded = encode_segment(segment, kEndTime);
  for (std::size_t index = 0; index < encoded.size(); ++index) {
    std::string damaged = encoded;
    damaged[index] ^= 1;
    // A frame has bits that do not affect its contents.
    if (const auto decoded = decode_segment(damaged); decoded.ok()) {
      EXPECT_EQ(encode_segment(*decoded, kEndTime), encoded) << index;
    }
  }
}

// Has several parts of each kind, and many readings with equal times.
Segment draw_large_segment(std::mt19937_64& random) {
  Segment segment = draw_segment(random);
  for (std::uint32_t count = 1; count < 100; ++count) {
    const Segment other = draw_segment(random);
    for (Reading reading : other.readings) {
      reading.sensor += count % 10 * 5;
      reading.sequence += 2 * count;
      segment.readings.insert(reading);
    }
    other.events.visit_entries([&](std::span<const Event> events) {
      for (Event event : events) {
        event.sender += 1000 * count;
        segment.events.push_back(event);
      }
    });
  }
  modify_entries(segment.changes, [](std::vector<StateChange>& changes) {
    // Enough for several chunks, of which all but the last are packed.
    for (StateChange& change : changes) change.state.bytes.resize(200'000);
    sort_by_object(changes);
  });
  return segment;
}

TEST(SegmentTest, LastReadingsAreTheLastValidOneAndALaterBadOne) {
  std::mt19937_64 random(1);
  const Segment segment = draw_large_segment(random);
  std::map<SensorIndex, std::vector<Reading>> sensors;
  std::vector<Reading> actual;
  for (Time time = 1; time <= kEndTime; ++time) {
    const ReadingRange readings = {
        find_reading_after(segment.readings, time - 1),
        find_reading_after(segment.readings, time)};
    update_last_readings(readings, actual);

    for (const Reading& reading : readings) {
      std::erase_if(sensors[reading.sensor], [&](const Reading& earlier) {
        return reading.value != Value::from_bad_quality() ||
               earlier.value == Value::from_bad_quality();
      });
      sensors[reading.sensor].push_back(reading);
    }
    std::vector<Reading> expected;
    for (const auto& [sensor, last] : sensors) {
      expected.insert(expected.end(), last.begin(), last.end());
    }
    ASSERT_EQ(actual, expected) << "time=" << time;
  }
}

TEST(SegmentTest, LastReadingsOfSomeSensorsFillNoCache) {
  std::mt19937_64 random(4);
  Segment original = draw_large_segment(random);
  constexpr SensorIndex kFirstRareSensor = 100;
  for (std::uint32_t sequence = 0; sequence < 60; ++sequence) {
    const Time time = 10 + static_cast<Time>(random() % 90);
    const Value value =
        sequence % 3 == 0 ? Value::from_number(1) : Value::from_bad_quality();
    original.readings.insert(
        {time, kFirstRareSensor + sequence % 10, sequence,
         random() % 2 == 0 ? value : value.with_original_time(time - 9)});
  }
  advance_checkpoint(original, 20);
  Segment tail = original;
  std::size_t allowance = SIZE_MAX;
  tail.readings.pack_through(90, allowance);
  const std::size_t fill_count = ReadingChunk::get_cache_fill_count();
  for (Time time = 20; time <= kEndTime; ++time) {
    const auto all_readings = restore_last_readings(original, time);
    for (const SensorIndex first :
         {40U, kFirstRareSensor, kFirstRareSensor + 9}) {
      const auto is_selected = [first](SensorIndex sensor) {
        return sensor >= first;
      };
      std::vector<Reading> expected;
      std::ranges::copy_if(all_readings, std::back_inserter(expected),
                           is_selected, &Reading::sensor);
      ASSERT_EQ(restore_last_readings(tail, time, is_selected), expected);
    }
  }
  EXPECT_EQ(ReadingChunk::get_cache_fill_count(), fill_count);
}

TEST(SegmentTest, ScanInStepsRestoresEveryStateWhileTheTailChanges) {
  constexpr Time kCommitTime = 80;
  std::mt19937_64 random(2);
  Segment original = draw_large_segment(random);
  // A later step passes an uncommitted event, whose erasure moves the others.
  modify_entries(original.events, [](std::vector<Event>& events) {
    std::ranges::stable_sort(events, {}, &Event::send_time);
    std::rotate(events.begin() + 5000, events.end() - 1, events.end());
  });
  for (Time time = 3; time <= kCommitTime; time += 11) {
    Segment tail = original;
    SegmentScan scan;
    StateRestorer restorer(time, kWholeState);
    std::uint32_t step_count = 0;
    for (; scan.scan_part(tail, restorer); ++step_count) {
      tail.readings.insert(
          {.time = kCommitTime + 1, .sensor = 100 + step_count});
      erase_batches(tail, [&](Time entry_time) {
        return entry_time > kEndTime - step_count;
      });
    }
    if (time == kCommitTime) {
      EXPECT_GE(step_count, 3);
    }
    expect_equal_states(restorer.take_state(), restore_lp(original, time));
  }
}

TEST(SegmentTest, ScansVisitExactlyTheSelectedReadings) {
  std::mt19937_64 random(3);
  const Segment segment = draw_large_segment(random);
  const std::string encoded = encode_segment(segment, kEndTime);
  for (Time from = 0; from < kEndTime; ++from) {
    const SegmentSelection selection =
        select_readings(from, std::min(from + 30, kEndTime));
    SegmentCopier tail_copier(selection);
    for (SegmentScan scan; scan.scan_part(segment, tail_copier);) {
    }
    SegmentCopier sealed_copier(selection);
    EncodedSegmentScan scan(encoded);
    ASSERT_TRUE(scan.open_segment().ok());
    while (scan.scan_part(sealed_copier).value()) {
    }
    const ReadingRange expected{
        find_reading_after(segment.readings, from),
        find_reading_after(segment.readings, selection.to)};
    EXPECT_TRUE(std::ranges::equal(tail_copier.get_copy().readings, expected));
    EXPECT_TRUE(
        std::ranges::equal(sealed_copier.get_copy().readings, expected));
  }
}

TEST(SegmentTest, SealingInStepsKeepsEveryStateWhileTheTailChanges) {
  constexpr Time kSealTime = 70;
  constexpr Time kCommitTime = 80;
  std::mt19937_64 random(1);
  const Segment original = draw_large_segment(random);
  Segment tail = original;

  SegmentSealer sealer(tail, kSealTime);
  std::uint32_t step_count = 0;
  for (; sealer.seal_part(tail); ++step_count) {
    tail.readings.insert({.time = kCommitTime + 1, .sensor = 100 + step_count});
    erase_batches(tail,
                  [&](Time time) { return time > kEndTime - step_count; });
  }
  const std::string encoded = sealer.finish_sealing(tail).encoded;

  EXPECT_GE(step_count, 7);
  const Segment sealed = decode_segment(encoded).value();
  EXPECT_TRUE(std::ranges::equal(
      sealed.readings, get_readings_through(original.readings, kSealTime)));
  EXPECT_EQ(sealed.changes.size(), kSealTime);
  EXPECT_EQ(sealed.events.size(), 100 * kSealTime);
  for (Time time = 0; time <= kSealTime; time += 7) {
    const LpState expected = restore_lp(original, time);
    expect_equal_states(restore_lp(sealed, time), expected);
    expect_equal_states(restore_encoded(encoded, time), expected);
  }
  for (const Time time : {kSealTime, kCommitTime}) {
    expect_equal_states(restore_lp(tail, time), restore_lp(original, time));
  }
}

// States of varying size, of which each change rewrites a few bytes.
Segment draw_segment_of_similar_states(std::mt19937_64& random) {
  Segment segment = draw_segment(random);
  std::map<ObjectIndex, std::string> states;
  modify_entries(segment.changes, [&](std::vector<StateChange>& changes) {
    for (StateChange& change : changes) {
      std::string& state = states[change.state.object];
      if (random() % 4 == 0) state.resize(random() % 3000, 'x');
      for (int count = 0; count < 3 && !state.empty(); ++count)
        state[random() % state.size()] = static_cast<char>(random() % 3);
      change.state.bytes = state;
    }
    sort_by_object(changes);
  });
  return segment;
}

std::string seal_segment(Segment tail, Time end_time, int max_step_count) {
  SegmentSealer sealer(tail, end_time);
  for (int count = 0; count < max_step_count && sealer.seal_part(tail);)
    ++count;
  return sealer.finish_sealing(tail).encoded;
}

std::vector<StateChange> list_changes_by_object(Segment segment, Time time) {
  std::vector<StateChange> result;
  modify_entries(segment.changes, [&](auto& changes) { result = changes; });
  std::erase_if(result, [&](const auto& change) { return change.time > time; });
  sort_by_object(result);
  return result;
}

TEST(SegmentTest, SealingPacksTheEntriesWithoutLoss) {
  constexpr Time kSealTime = 90;
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 60; ++iteration) {
    Segment original = draw_segment_of_similar_states(random);
    const bool is_supported = iteration % 5 != 0;
    if (!is_supported) {
      for (const char* state : {"first", "second at that time"})
        original.changes.push_back({kSealTime, {kObjectCount, state}});
      original.checkpoint.snapshot.objects.push_back({kObjectCount, ""});
    }
    std::size_t weight_allowance = SIZE_MAX;
    if (iteration % 2 == 0)
      original.changes.pack_through(kMaxTime, 0, weight_allowance, nullptr);

    const std::string encoded =
        seal_segment(original, kSealTime, iteration % 3 == 0 ? 0 : 1000);

    pb::Segment last_part;
    ASSERT_TRUE(last_part.ParseFromString(
        decompress_bytes(split_frames(encoded).value().back()).value()));
    EXPECT_EQ(last_part.is_packed_segment(), is_supported);
    EncodedSegmentScan scan(encoded);
    ASSERT_TRUE(scan.open_segment().ok());
    EXPECT_FALSE(scan.is_span());
    const Segment sealed = decode_segment(encoded).value();
    EXPECT_EQ(list_changes_by_object(sealed, kMaxTime),
              list_changes_by_object(original, kSealTime));
    EXPECT_EQ(sealed.events.size(), kSealTime);
    for (Time time = 0; time <= kSealTime; time += 3) {
      const LpState expected = restore_lp(original, time);
      expect_equal_states(restore_lp(sealed, time), expected);
      expect_equal_states(restore_encoded(encoded, time), expected);
    }
  }
}

TEST(SegmentTest, AStepOfAPackedScanPassesABoundedSizeOfStates) {
  constexpr std::size_t kStateBytes = 1 << 20;
  constexpr std::uint64_t kChangeCount = 100;
  Segment segment;
  segment.checkpoint.snapshot.objects = {{0, std::string(kStateBytes, 'x')}};
  HistoryPacker packer(segment.checkpoint.snapshot);
  for (std::uint64_t index = 1; index <= kChangeCount; ++index) {
    const ChangedWord word = {.offset = 0, .value = index};
    const HistoryPacker::Entry entry = {.time = static_cast<Time>(index),
                                        .state_size = kStateBytes,
                                        .words = {&word, 1}};
    packer.pack_entries({&entry, 1});
  }
  segment.packed_history = packer.encode_block();
  struct ByteCounter : SegmentVisitor {
    using SegmentVisitor::SegmentVisitor;
    void visit_changes(std::span<const StateChange> changes) override {
      for (const StateChange& change : changes)
        step_bytes.back() += change.state.bytes.size();
    }
    std::vector<std::size_t> step_bytes = {0};
  } counter(SegmentSelection{});

  for (SegmentScan scan; scan.scan_part(segment, counter);)
    counter.step_bytes.push_back(0);

  EXPECT_EQ(std::reduce(counter.step_bytes.begin(), counter.step_bytes.end()),
            kChangeCount * kStateBytes);
  EXPECT_LE(std::ranges::max(counter.step_bytes), 4 * kStateBytes);
}

TEST(SegmentTest, SealingALargeSegmentKeepsOnlyItsLastPieceInMemory) {
  std::mt19937_64 random(1);
  Segment tail;
  for (std::uint32_t index = 0; index < 600'000; ++index) {
    tail.readings.insert(
        {.time = index + 1,
         .value = Value::from_number(static_cast<double>(random()))});
  }
  constexpr Time kSealTime = 599'000;
  const std::string expected = encode_segment(tail, kSealTime);
  MemoryStorage storage;
  SegmentStore segments(storage);

  SegmentSealer sealer(tail, kSealTime);
  while (sealer.seal_part(tail, &storage)) {
  }
  SegmentSealer::Result result = sealer.finish_sealing(tail);
  EXPECT_GT(expected.size(), 3 << 20);
  EXPECT_LT(result.encoded.size(), 3 << 19);
  segments.store_span({0, 0}, 1, std::move(result.encoded),
                      std::move(result.prefix));

  EXPECT_TRUE(segments.read_encoded_segment({0, 1}) == expected);
  storage.sync_writes();
  EXPECT_TRUE(segments.read_encoded_segment({0, 1}) == expected);
}

TEST(SegmentTest, FindsReadingsInEveryPart) {
  std::mt19937_64 random(1);
  const Segment segment = draw_large_segment(random);
  const std::string encoded = encode_segment(segment, kEndTime);
  for (Time time = 1; time <= kEndTime; ++time) {
    const ReadingSet expected(find_reading_after(segment.readings, time - 1),
                              find_reading_after(segment.readings, time));
    ReadingSet keys = expected;
    keys.insert({.time = time, .sensor = 1000});

    EXPECT_TRUE(std::ranges::equal(find_encoded_readings(encoded, keys).value(),
                                   expected))
        << "time=" << time;
  }
}

TEST(SegmentTest, DetectsEveryMissingFrame) {
  std::mt19937_64 random(1);
  const std::string encoded =
      encode_segment(draw_large_segment(random), kEndTime);
  ASSERT_TRUE(check_encoded_segment(encoded).ok());
  const std::vector<std::string_view> frames = split_frames(encoded).value();
  for (const std::string_view frame : frames) {
    std::string damaged = encoded;
    damaged.erase(frame.data() - encoded.data(), frame.size());

    EXPECT_TRUE(absl::IsDataLoss(check_encoded_segment(damaged)));
    EXPECT_TRUE(absl::IsDataLoss(decode_segment(damaged).status()));
  }
}

TEST(SegmentLayoutTest, SwitchesEndSegmentsWithoutGapsOrOverlaps) {
  constexpr Time kStartTime = 100;
  constexpr LpIndex kLpCount = 6;
  // At the start, on a boundary, twice in one segment and twice at one time.
  for (const std::vector<Time>& switch_times : std::vector<std::vector<Time>>{
           {100}, {112}, {117}, {113, 114, 115}, {108, 108, 140}}) {
    SegmentLayout::Versions versions = {{kStartTime, /*is_spread=*/false}};
    for (const Time time : switch_times) versions.push_back({time});
    const SegmentLayout layout(12, kLpCount, versions);
    for (LpIndex lp = 0; lp < kLpCount; ++lp) {
      SegmentId expected = {lp, 0};
      for (Time time = kStartTime; time < 200; ++time) {
        SCOPED_TRACE(testing::Message() << "lp=" << lp << " time=" << time);
        const VersionIndex version = std::ranges::count_if(
            switch_times,
            [time](Time switch_time) { return switch_time < time; });
        if (time > layout.get_end_time(expected)) {
          ++expected.index;
          EXPECT_EQ(layout.get_begin_time(expected), time - 1);
          EXPECT_EQ(layout.find_tail(lp, {.checkpoint = {{.time = time - 1}},
                                          .version = version}),
                    expected);
        }
        EXPECT_EQ(layout.find_segment(lp, time), expected);
        EXPECT_EQ(layout.get_version(expected), version);
        EXPECT_LE(
            layout.get_end_time(expected) - layout.get_begin_time(expected),
            12);
        const auto [first, last] = layout.find_index_range(time, time);
        EXPECT_LE(first, expected.index);
        EXPECT_GE(last, expected.index);
      }
    }
  }
}

TEST(SegmentLayoutTest, SpreadsTheBoundariesOfConsecutiveLps) {
  constexpr LpIndex kLpCount = 5000;
  constexpr LpIndex kNodeLpCount = 180;
  const SegmentLayout layout(30 * kSecond, kLpCount, {{0}});
  for (LpIndex first = 0; first + kNodeLpCount <= kLpCount; first += 61) {
    std::array<int, 30> counts{};
    for (LpIndex lp = first; lp < first + kNodeLpCount; ++lp) {
      ++counts[layout.get_end_time({lp, 1}) / kSecond % 30];
    }
    EXPECT_LE(std::ranges::max(counts), 8) << "first=" << first;
  }
}

TEST(SegmentLayoutTest, KeepsTheBoundariesBeforeASpreadVersion) {
  const SegmentLayout layout(30, 10,
                             {{1000, /*is_spread=*/false},
                              {.begin_time = 1100, .has_index_offset = false}});
  EXPECT_EQ(layout.get_end_time({1, 2}), 1000 + 3 * 30 - 1 * 3);
  EXPECT_EQ(layout.get_end_time({1, 5}), 1000 + 6 * 30 - 6 * 3);
}

TEST(SegmentLayoutTest, KeepsTheLongSegmentsOfStoredSwitches) {
  SegmentLayout::Versions versions = {{0}};
  for (const Time time : {1, 2, 3})
    versions.push_back({.begin_time = time, .has_index_offset = false});
  EXPECT_EQ(SegmentLayout(30, 1, versions).get_end_time({0, 3}), 120);

  versions.push_back({50});
  const SegmentLayout layout(30, 1, versions);
  EXPECT_EQ(layout.find_segment(0, 50).index, 3);
  EXPECT_EQ(layout.get_end_time({0, 4}), 60);
  EXPECT_EQ(layout.get_end_time({0, 5}), 90);
}

TEST(SegmentLayoutTest, EachTimeIsInOneSegmentOfEachLp) {
  constexpr Time kStartTime = 1000;
  const SegmentLayout layout(30, 7, {{kStartTime}});
  for (LpIndex lp = 0; lp < 7; ++lp) {
    EXPECT_EQ(layout.get_begin_time({lp, 0}), kStartTime);
    EXPECT_EQ(layout.find_segment(lp, kStartTime).index, 0);
    for (Time time = kStartTime + 1; time < kStartTime + 200; ++time) {
      const SegmentId id = layout.find_segment(lp, time);
      EXPECT_LT(layout.get_begin_time(id), time);
      EXPECT_GE(layout.get_end_time(id), time);
    }
  }
  EXPECT_NE(layout.get_end_time({0, 3}), layout.get_end_time({1, 3}));
}

TEST(LastReadingsTest, IgnoreAResendOfBadQualityThatIsOlderThanTheValue) {
  const Reading good{.time = 20};
  for (const Time original_time : {10, 25}) {
    const Reading resend{
        .time = 30,
        .value = Value::from_bad_quality().with_original_time(original_time)};
    const auto expected = original_time < good.time ? std::vector{good}
                                                    : std::vector{good, resend};
    EXPECT_EQ(restore_last_readings({.readings = {good, resend}}, 30),
              expected);
    EXPECT_EQ(restore_last_readings({.checkpoint = {.last_readings = {good}},
                                     .readings = {resend}},
                                    30),
              expected);
  }
}

}  // namespace
}  // namespace twinwarp
