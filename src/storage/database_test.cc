#include "storage/database.h"

#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>

#include "storage/disk_storage_fixture.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

class DatabaseTest : public DiskStorageFixture {
 protected:
  DatabaseTest() {
    EXPECT_TRUE(Database::create_files(directory).ok());
    reopen_database();
  }

  void reopen_database() {
    database.reset();
    database = Database::open(directory).value();
    EXPECT_FALSE(database->is_salvaged());
  }

  // Keeps the last `kept_count` entries with kLogPrefix.
  void append_entry(std::uint64_t kept_count, WriteBatch batch = {}) {
    ++sequence;
    batch.put(encode_key(kLogPrefix, {sequence}),
              std::string(kEntrySize, static_cast<char>(sequence)));
    batch.erase_range(encode_key(kLogPrefix, {}),
                      encode_key(kLogPrefix, {sequence + 1 - kept_count}));
    write_batch(batch);
  }

  void write_batch(const WriteBatch& batch) {
    ASSERT_TRUE(database->write(batch).ok());
    for (const auto& [type, key, argument] : batch.operations) {
      if (type == WriteBatch::Operation::Type::kPut) {
        expected[key] = *argument;
      } else if (type == WriteBatch::Operation::Type::kErase) {
        expected.erase(key);
      } else {
        expected.erase(expected.lower_bound(key),
                       expected.lower_bound(*argument));
      }
    }
  }

  bool has_expected_entries() {
    Entries actual;
    EXPECT_EQ(database->scan("", "z",
                             [&](auto key, auto value) {
                               return actual.emplace(key, value).second;
                             }),
              absl::OkStatus());
    return actual == expected;
  }

  std::uint64_t count_file_bytes() const {
    std::uint64_t size = 0;
    for (const auto& entry : fs::recursive_directory_iterator(directory)) {
      if (entry.is_regular_file()) size += entry.file_size();
    }
    return size;
  }

  static constexpr std::uint64_t kEntrySize = 250'000;
  std::unique_ptr<Database> database;
  std::uint64_t sequence = 1000;
  Entries expected;
};

TEST_F(DatabaseTest, MatchesAnOrderedMapWhileFilesAreRetired) {
  std::mt19937 random(1);
  for (int round = 0; round < 4; ++round) {
    std::jthread maintainer([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        EXPECT_EQ(database->maintain_files(), absl::OkStatus());
        EXPECT_EQ(database->verify_next_files(), absl::OkStatus());
      }
    });
    for (int step = 0; step < 70; ++step) {
      WriteBatch batch;
      batch.put(fmt::format("w{}", random() % 50), std::to_string(random()));
      batch.erase(fmt::format("w{}", random() % 100));
      append_entry(3, std::move(batch));
      ASSERT_TRUE(has_expected_entries());
    }
    maintainer = {};
    reopen_database();
    ASSERT_TRUE(has_expected_entries());
  }
}

TEST_F(DatabaseTest, FreesTheSpaceOfErasedValues) {
  WriteBatch batch;
  batch.put("w", std::string(3 * LogFiles::kMaxFileSize, 'x'));
  for (int step = 0; step < 150; ++step) {
    if (step == 50) batch.erase("w");
    append_entry(3, std::exchange(batch, {}));
    ASSERT_TRUE(database->maintain_files().ok());
  }

  EXPECT_LT(count_file_bytes(), 4 * LogFiles::kMaxFileSize);
  reopen_database();
  EXPECT_TRUE(has_expected_entries());
}

TEST_F(DatabaseTest, ALogEntryThatIsNeverErasedDoesNotKeepLaterFiles) {
  append_entry(1);
  for (int step = 0; step < 250; ++step) {
    WriteBatch batch;
    batch.put("v", std::string(kEntrySize, static_cast<char>(step)));
    write_batch(batch);
    ASSERT_TRUE(database->maintain_files().ok());
    ASSERT_LT(count_file_bytes(), 8 * LogFiles::kMaxFileSize);
  }
  reopen_database();
  EXPECT_TRUE(has_expected_entries());
}

TEST_F(DatabaseTest, ARetirementThatStopsBeforeItsManifestLosesNothing) {
  WriteBatch batch;
  batch.put("w", "value");
  for (int step = 0; step < 25; ++step)
    append_entry(3, std::exchange(batch, {}));
  fs::copy(directory, root / "killed");
  ASSERT_TRUE(database->maintain_files().ok());
  fs::rename(directory / "values", root / "killed/values");
  fs::remove_all(directory);
  fs::rename(root / "killed", directory);

  reopen_database();

  EXPECT_TRUE(has_expected_entries());
}

TEST_F(DatabaseTest, ARetirementOfManyValuesTakesSeveralCalls) {
  constexpr int kValueCount = 300;
  WriteBatch batch;
  for (int index = 0; index < kValueCount; ++index)
    batch.put(fmt::format("w{}", index), "value");
  for (int step = 0; step < 25; ++step)
    append_entry(3, std::exchange(batch, {}));
  const auto count_value_files = [this] {
    return std::distance(fs::directory_iterator(directory / "values"), {});
  };

  ASSERT_TRUE(database->maintain_files().ok());
  EXPECT_LT(count_value_files(), kValueCount / 2);
  for (const char* key : {"w0", "w99"}) batch.erase(key);
  for (const char* key : {"w1", "w98"}) batch.put(key, "newer");
  write_batch(batch);
  for (int step = 0; step < 2; ++step)
    ASSERT_TRUE(database->maintain_files().ok());

  EXPECT_EQ(count_value_files(), kValueCount - 4);
  reopen_database();
  EXPECT_TRUE(has_expected_entries());
}

TEST_F(DatabaseTest, ARecordThatWasUnreadableAtAnOpeningStaysObsolete) {
  const auto put_key = [this](const char* value) {
    WriteBatch batch;
    batch.put("key", value);
    write_batch(batch);
  };
  for (const char* value : {"first", "lost1", "lost2"}) put_key(value);
  const fs::path path = directory / "1.log";
  const std::string log = read_file(path).value();
  for (const char* value : {"lost1", "lost2"}) flip_bit(path, log.find(value));
  reopen_database();
  put_key("later");
  const std::size_t offset = log.find("lost1") + std::strlen("lost1");
  std::fstream(path).seekp(static_cast<std::streamoff>(offset))
      << log.substr(offset);

  reopen_database();

  EXPECT_EQ(database->read("key").value(), "later");
}

}  // namespace
}  // namespace twinwarp
