#include "storage/disk_storage.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <csignal>
#include <fstream>
#include <map>
#include <random>

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using Entries = std::map<std::string, std::string>;

class DiskStorageTest : public testing::Test {
 protected:
  DiskStorageTest() { fs::create_directories(root); }
  ~DiskStorageTest() override {
    storage.reset();
    fs::remove_all(root);
  }

  absl::Status reopen() {
    storage.reset();
    TWINWARP_ASSIGN_OR_RETURN(
        storage, DiskStorage::open(directory, [this](auto function) {
          boost::asio::post(io_context, std::move(function));
        }));
    return absl::OkStatus();
  }

  // Returns whether the batch became durable.
  bool write_and_wait(WriteBatch batch) {
    bool is_durable = false;
    storage->write(std::move(batch), [&] { is_durable = true; });
    const auto guard = boost::asio::make_work_guard(io_context);
    io_context.restart();
    while (!is_durable && storage->get_failure().ok()) io_context.run_one();
    return is_durable;
  }

  bool put(const std::string& key, const std::string& value) {
    WriteBatch batch;
    batch.put(key, value);
    return write_and_wait(std::move(batch));
  }

  Entries scan(std::string_view begin, std::string_view end) {
    Entries entries;
    storage->scan(begin, end, [&](auto key, auto value) {
      EXPECT_TRUE(entries.empty() || entries.rbegin()->first < key);
      entries.emplace(key, value);
      return true;
    });
    return entries;
  }

  fs::path find_largest_file(const std::string& extension) const {
    std::map<std::uintmax_t, fs::path> files;
    for (const auto& entry : fs::directory_iterator(directory)) {
      if (entry.path().extension() == extension) {
        files[entry.file_size()] = entry.path();
      }
    }
    return files.rbegin()->second;
  }

  static void damage_middle(const fs::path& path) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(fs::file_size(path) / 2));
    file << "damage";
  }

  const fs::path root =
      fs::temp_directory_path() / fmt::format("storage-test-{}", getpid());
  const fs::path directory = root / "database";
  boost::asio::io_context io_context;
  std::unique_ptr<DiskStorage> storage;
};

TEST_F(DiskStorageTest, MatchesAnOrderedMapAcrossColumnFamiliesAndRestarts) {
  std::mt19937 random(1);
  const auto draw_key = [&] {
    std::string key(1, static_cast<char>('q' + random() % 5));
    return random() % 8 == 0 ? key : key + std::to_string(random() % 10);
  };
  Entries expected;
  for (int step = 0; step < 300; ++step) {
    if (step % 100 == 0) {
      ASSERT_TRUE(reopen().ok());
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

    ASSERT_EQ(scan("", "z"), expected);
    Entries expected_range = expected;
    std::erase_if(expected_range, std::not_fn(is_in_range));
    ASSERT_EQ(scan(begin, end), expected_range);
    ASSERT_EQ(storage->read(begin).value_or("absent"),
              expected.contains(begin) ? expected[begin] : "absent");
  }
}

TEST_F(DiskStorageTest, RunsCallbacksInOrderAndNotAfterDestruction) {
  ASSERT_TRUE(reopen().ok());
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

TEST_F(DiskStorageTest, StopsAfterAFailedWriteAndKeepsEarlierWrites) {
  ASSERT_TRUE(reopen().ok());
  ASSERT_TRUE(put("early", "value"));
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit original{};
  getrlimit(RLIMIT_FSIZE, &original);
  const rlimit lowered{100000, original.rlim_max};
  setrlimit(RLIMIT_FSIZE, &lowered);
  EXPECT_FALSE(put("large", std::string(200000, 'x')));
  setrlimit(RLIMIT_FSIZE, &original);
  EXPECT_TRUE(absl::IsUnavailable(storage->get_failure()));
  EXPECT_FALSE(put("late", "value"));

  ASSERT_TRUE(reopen().ok());
  EXPECT_EQ(scan("", "z"), (Entries{{"early", "value"}}));
}

TEST_F(DiskStorageTest, ReportsADamagedSegmentAsDataLoss) {
  ASSERT_TRUE(reopen().ok());
  ASSERT_TRUE(put("segment", std::string(100000, 'x')));
  ASSERT_TRUE(reopen().ok());
  storage.reset();
  damage_middle(find_largest_file(".sst"));
  ASSERT_TRUE(reopen().ok());
  EXPECT_THROW(storage->read("segment"), StorageError);
  EXPECT_TRUE(absl::IsDataLoss(storage->get_failure()));
}

TEST_F(DiskStorageTest, RecoversThePrefixOfADamagedLog) {
  ASSERT_TRUE(reopen().ok());
  for (const char* key : {"a", "b", "c"}) {
    ASSERT_TRUE(put(key, std::string(100000, 'x')));
  }
  storage.reset();
  damage_middle(find_largest_file(".log"));
  ASSERT_TRUE(reopen().ok());
  EXPECT_THAT(scan("", "z"), testing::ElementsAre(testing::Key("a")));
}

TEST_F(DiskStorageTest, DropsOnlyAWriteWhoseEndIsStillZeroFilled) {
  ASSERT_TRUE(reopen().ok());
  ASSERT_TRUE(put("a", std::string(300000, 'x')));
  const fs::path log = find_largest_file(".log");
  const std::uintmax_t size = fs::file_size(log);
  ASSERT_TRUE(put("b", std::string(100000, 'x')));
  EXPECT_EQ(fs::file_size(log), size);
  storage.reset();
  fs::resize_file(log, 350000);
  fs::resize_file(log, size);
  ASSERT_TRUE(reopen().ok());
  ASSERT_TRUE(put("c", "x"));
  ASSERT_TRUE(reopen().ok());
  EXPECT_THAT(scan("", "z"),
              testing::ElementsAre(testing::Key("a"), testing::Key("c")));
}

TEST_F(DiskStorageTest, DoesNotReinitializeADatabaseThatLacksAFile) {
  ASSERT_TRUE(reopen().ok());
  ASSERT_TRUE(put("key", "value"));
  ASSERT_TRUE(reopen().ok());
  storage.reset();
  const fs::path table = find_largest_file(".sst");
  fs::rename(directory / "CURRENT", root / "CURRENT");
  EXPECT_TRUE(absl::IsDataLoss(reopen()));
  EXPECT_TRUE(fs::exists(table));

  fs::rename(root / "CURRENT", directory / "CURRENT");
  fs::remove(table);
  EXPECT_TRUE(absl::IsDataLoss(reopen()));
}

}  // namespace
}  // namespace twinwarp
