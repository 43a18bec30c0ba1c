#include "storage/disk_storage.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <random>

#include "storage/disk_storage_fixture.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using DiskStorageTest = DiskStorageFixture;

std::string get_segment_key(std::uint64_t lp, std::uint64_t index) {
  return encode_key(kSegmentPrefix, {lp, index});
}

TEST_F(DiskStorageTest, SpilledBytesKeepTheirFilesOnlyWhileInUse) {
  ASSERT_TRUE(reopen_storage().ok());
  const auto list_unnamed_files = [this] {
    std::vector<fs::path> files;
    for (const fs::path& path : fs::directory_iterator("/proc/self/fd")) {
      std::error_code ignored;
      if (fs::read_symlink(path, ignored)
              .string()
              .starts_with((directory / "#").string())) {
        files.push_back(path);
      }
    }
    return files;
  };
  std::map<char, std::unique_ptr<SpilledBytes>> spilled;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    spilled[letter] = storage->spill_bytes(std::string(300'000, letter));
    if (!spilled[letter]) GTEST_SKIP() << "the file system lacks O_TMPFILE";
  }
  for (const auto& [letter, bytes] : spilled) {
    ASSERT_EQ(bytes->read_bytes(), std::string(300'000, letter));
  }
  EXPECT_GT(list_unnamed_files().size(), 1);
  spilled.erase(spilled.find('b'), spilled.end());
  ASSERT_EQ(list_unnamed_files().size(), 1);

  flip_bit(list_unnamed_files().front(), 1000);
  EXPECT_THROW(spilled['a']->read_bytes(), StorageError);
  EXPECT_FALSE(storage->get_failure().ok());
}

TEST_F(DiskStorageTest, SegmentWithASpilledPrefixIsWrittenAndVerifiedInPieces) {
  ASSERT_TRUE(reopen_storage().ok());
  const std::string key = get_segment_key(1, 7);
  WriteBatch batch;
  std::string expected;
  for (const char letter : {'a', 'b', 'c'}) {
    const std::string piece(1'100'001, letter);
    expected += piece;
    if (!batch.spilled_prefixes[key].emplace_back(storage->spill_bytes(piece)))
      GTEST_SKIP() << "the file system lacks O_TMPFILE";
  }
  expected += "rest";
  batch.put(get_segment_key(1, 6), "link");
  batch.put(key, "rest");
  batch.put(get_segment_key(1, 8), "next");
  const auto list_unreadable_indexes = [this] {
    std::optional<VerifyResult> result;
    storage->verify_segments(
        {.lp = 1, .indexes = {6, 7, 8}},
        [&](VerifyResult verified) { result = std::move(verified); });
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result.value().unreadable_indexes;
  };
  const fs::path file = directory / "segments/1/0";

  ASSERT_TRUE(write_and_wait(batch));
  EXPECT_TRUE(storage->read(key) == expected);
  EXPECT_THAT(list_unreadable_indexes(), testing::IsEmpty());
  const std::uintmax_t file_size = fs::file_size(file);
  ASSERT_TRUE(write_and_wait(batch));
  EXPECT_EQ(fs::file_size(file), file_size);

  flip_bit(file, file_size - 1000);
  EXPECT_THAT(list_unreadable_indexes(), testing::ElementsAre(7));
  ASSERT_TRUE(write_and_wait(std::move(batch)));
  ASSERT_TRUE(reopen_storage().ok());
  EXPECT_TRUE(storage->read(key) == expected);
  EXPECT_EQ(storage->read(get_segment_key(1, 6)), "link");
  EXPECT_EQ(storage->read(get_segment_key(1, 8)), "next");
}

TEST_F(DiskStorageTest, MatchesAnOrderedMapAcrossRestarts) {
  std::mt19937 random(1);
  const auto draw_key = [&] {
    std::string key(1, static_cast<char>('a' + random() % 5));
    return random() % 8 == 0 ? key : key + std::to_string(random() % 10);
  };
  Entries expected;
  for (int step = 0; step < 300; ++step) {
    if (step % 100 == 0) {
      ASSERT_TRUE(reopen_storage().ok());
    }
    WriteBatch batch;
    for (int count = 0; count < 10; ++count) {
      const std::string key = draw_key();
      batch.put(key, expected[key] = std::to_string(random()));
    }
    const std::string erased = draw_key();
    batch.erase(erased);
    expected.erase(erased);
    // The range may be empty or inverted.
    const std::string begin = draw_key();
    const std::string end = draw_key();
    const auto is_in_range = [&](const auto& entry) {
      return begin <= entry.first && entry.first < end;
    };
    if (step % 3 == 0) {
      batch.erase_range(begin, end);
      std::erase_if(expected, is_in_range);
    }
    ASSERT_TRUE(write_and_wait(std::move(batch)));

    ASSERT_EQ(scan_entries(), expected);
    Entries expected_range = expected;
    std::erase_if(expected_range, std::not_fn(is_in_range));
    ASSERT_EQ(scan_entries(begin, end), expected_range);
    ASSERT_EQ(storage->read(begin).value_or("absent"),
              expected.contains(begin) ? expected[begin] : "absent");
  }
}

TEST_F(DiskStorageTest, RunsCallbacksInOrderAndNotAfterDestruction) {
  ASSERT_TRUE(reopen_storage().ok());
  std::vector<int> order;
  for (int index = 0; index < 1000; ++index) {
    WriteBatch batch;
    if (index % 2 == 0) batch.put("key", std::to_string(index));
    storage->write(std::move(batch), [&, index] { order.push_back(index); });
  }
  EXPECT_TRUE(order.empty());
  ASSERT_TRUE(write_and_wait({}));
  EXPECT_EQ(order.size(), 1000);
  EXPECT_TRUE(std::is_sorted(order.begin(), order.end()));

  WriteBatch batch;
  batch.put("last", "value");
  storage->write(std::move(batch), [] { FAIL(); });
  while (!storage->read("last")) std::this_thread::yield();
  storage.reset();
  io_context.restart();
  EXPECT_EQ(io_context.poll(), 1);
}

void run_with_file_size_limit(rlim_t limit_bytes,
                              absl::FunctionRef<void()> run) {
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit lowered{limit_bytes, original.rlim_max};
  setrlimit(RLIMIT_FSIZE, &lowered);
  run();
  setrlimit(RLIMIT_FSIZE, &original);
}

TEST_F(DiskStorageTest, ErasesNoSegmentBeforeTheRecordsOfItsBatchAreDurable) {
  ASSERT_TRUE(reopen_storage().ok());
  ASSERT_TRUE(put_value(get_segment_key(0, 0), "segment"));
  WriteBatch batch;
  batch.erase_range(get_segment_key(0, 0), get_segment_key(1, 0));
  batch.put("list", std::string(200000, 'x'));
  run_with_file_size_limit(100000,
                           [&] { EXPECT_FALSE(write_and_wait(batch)); });

  ASSERT_TRUE(reopen_storage().ok());
  EXPECT_EQ(storage->read("list"), std::nullopt);
  EXPECT_EQ(storage->read(get_segment_key(0, 0)), "segment");
}

TEST_F(DiskStorageTest, StopsAfterAFailedWriteAndKeepsEarlierWrites) {
  ASSERT_TRUE(reopen_storage().ok());
  ASSERT_TRUE(put_value("early", "value"));
  run_with_file_size_limit(100000, [this] {
    EXPECT_FALSE(put_value("large", std::string(200000, 'x')));
  });
  EXPECT_TRUE(absl::IsUnavailable(storage->get_failure()));
  EXPECT_FALSE(put_value("late", "value"));

  ASSERT_TRUE(reopen_storage().ok());
  EXPECT_EQ(scan_entries("a", "m"), (Entries{{"early", "value"}}));
}

TEST_F(DiskStorageTest, ATornLastRecordIsDroppedAndIsNoDamage) {
  // A device may write the blocks of the record in any order.
  for (const std::uint64_t unwritten_offset : {300'100, 350'000, 400'000}) {
    storage.reset();
    fs::remove_all(directory);
    ASSERT_TRUE(reopen_storage().ok());
    ASSERT_TRUE(put_value("a", std::string(300'000, 'x')));
    ASSERT_TRUE(put_value("b", std::string(100'000, 'x')));
    storage.reset();
    std::fstream(directory / "log/1.log")
            .seekp(static_cast<std::streamoff>(unwritten_offset))
        << std::string(512, '\0');

    ASSERT_TRUE(reopen_storage().ok());
    ASSERT_TRUE(put_value("c", "x"));
    ASSERT_TRUE(reopen_storage().ok());

    // A salvage would add kSalvagedKey.
    EXPECT_THAT(scan_entries(),
                testing::ElementsAre(testing::Key("a"), testing::Key("c")));
  }
}

TEST_F(DiskStorageTest, ErasesExactlyTheSegmentsInARange) {
  std::mt19937 random(1);
  const auto draw_key = [&] {
    return get_segment_key(random() % 4, random() % 10 * 32);
  };
  Entries expected;
  for (int step = 0; step < 60; ++step) {
    if (step % 20 == 0) {
      ASSERT_TRUE(reopen_storage().ok());
    }
    WriteBatch batch;
    for (int count = 0; count < 10; ++count) {
      const std::string key = draw_key();
      batch.put(key, expected[key] = key + std::string(9000, 'x'));
      if (random() % 8 != 0) continue;
      const auto [begin, end] = std::minmax({draw_key(), draw_key()});
      batch.erase_range(begin, end);
      expected.erase(expected.lower_bound(begin), expected.lower_bound(end));
    }
    ASSERT_TRUE(write_and_wait(std::move(batch)));

    for (int position = 0; position < 40; ++position) {
      const std::string key =
          get_segment_key(position / 10, position % 10 * 32UL);
      ASSERT_EQ(storage->read(key).has_value(), expected.contains(key));
      ASSERT_TRUE(!expected.contains(key) ||
                  storage->read(key) == expected[key]);
    }
  }
}

TEST_F(DiskStorageTest, FreesTheDiskSpaceOfErasedSegments) {
  constexpr std::uint64_t kSegmentSize = 20'000;
  constexpr std::uint64_t kRetainedCount = 50;
  ASSERT_TRUE(reopen_storage().ok());
  for (std::uint64_t index = 0; index < 3 * kSegmentsPerFile; ++index) {
    WriteBatch batch;
    batch.put(get_segment_key(0, index), std::string(kSegmentSize, 'x'));
    batch.erase_range(get_segment_key(0, 0),
                      get_segment_key(0, std::max(index + 1, kRetainedCount) -
                                             kRetainedCount));
    ASSERT_TRUE(write_and_wait(std::move(batch)));
  }
  while (!fs::is_empty(directory / "segments/trash")) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }

  std::uint64_t allocated_bytes = 0;
  for (const auto& entry : fs::directory_iterator(directory / "segments/0")) {
    struct stat status {};
    ASSERT_EQ(stat(entry.path().c_str(), &status), 0);
    allocated_bytes += status.st_blocks * 512;
  }
  EXPECT_GT(allocated_bytes, kRetainedCount * kSegmentSize);
  EXPECT_LT(allocated_bytes, kRetainedCount * kSegmentSize * 11 / 10);
}

}  // namespace
}  // namespace twinwarp
