#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <random>
#include <set>

#include "storage/disk_storage_fixture.h"
#include "storage/salvage.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kValueSize = 2000;

class DiskDamageTest : public DiskStorageFixture {
 protected:
  DiskDamageTest() { spdlog::set_level(spdlog::level::off); }

  void add_value(const std::string& key, WriteBatch& batch) {
    std::string value(kValueSize, '\0');
    std::ranges::generate(value,
                          [this] { return static_cast<char>(random()); });
    newest_values[key] = value;
    written_values[key].insert(value);
    batch.put(key, std::move(value));
  }

  // Leaves three tables, a write-ahead log and four segment files.
  void fill_storage() {
    for (std::uint64_t step = 0; step < 4 * 50UL; ++step) {
      if (step % 50 == 0) {
        ASSERT_TRUE(reopen_storage().ok());
      }
      WriteBatch batch;
      if (step == 0) add_value("gg", batch);
      add_value(encode_key('l', {step}), batch);
      add_value(fmt::format("w{}", random() % 30), batch);
      add_value(encode_key(kSegmentPrefix, {step % 2, step}), batch);
      ASSERT_TRUE(write_and_wait(std::move(batch)));
    }
    storage.reset();
  }

  // Returns the keys that lack their newest value, after the restart that a
  // node makes when a read fails. Checks that no value is wrong.
  std::vector<std::string> list_lost_keys() {
    EXPECT_TRUE(reopen_storage().ok());
    try {
      scan_entries();
    } catch (const StorageError&) {
      EXPECT_TRUE(absl::IsDataLoss(storage->get_failure()));
      EXPECT_TRUE(reopen_storage().ok());
    }
    Entries entries = scan_entries();
    EXPECT_TRUE(entries.erase(std::string(kSalvagedKey)) == 1 ||
                !storage->is_salvaged());
    for (const auto& [key, value] : entries) {
      EXPECT_TRUE(written_values[key].contains(value));
    }
    std::vector<std::string> lost_keys;
    for (const auto& [key, expected] : newest_values) {
      const std::optional<std::string> value = storage->read(key);
      EXPECT_TRUE(!value || written_values[key].contains(*value));
      if (value != expected) lost_keys.push_back(key);
    }
    return lost_keys;
  }

  std::mt19937_64 random{1};
  Entries newest_values;
  std::map<std::string, std::set<std::string>> written_values;
};

TEST_F(DiskDamageTest, AnyDamageLosesOnlyTheValuesThatItTouches) {
  enum Damage { kFlip, kZeroBlock, kTruncate, kDelete, kDamageCount };
  fill_storage();
  const fs::path original = root / "original";
  fs::rename(directory, original);
  std::map<fs::path, std::string> files;
  for (const auto& entry : fs::recursive_directory_iterator(original)) {
    if (entry.is_regular_file() && entry.file_size() > 0) {
      files[fs::relative(entry, original)] = read_file(entry).value();
    }
  }
  const char* requested_count = std::getenv("TWINWARP_DAMAGE_SEED_COUNT");
  const std::size_t seed_count = requested_count != nullptr
                                     ? std::stoul(requested_count)
                                     : files.size() * kDamageCount * 2;
  for (std::size_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    random.seed(seed);
    const auto& [name, contents] =
        *std::next(files.begin(), std::ptrdiff_t(seed % files.size()));
    const auto damage = seed / files.size() % kDamageCount;
    std::uint64_t begin = random() % (contents.find_last_not_of('\0') + 1);
    // The metadata at either end is small, but has the most effect.
    if (random() % 4 == 0) begin %= 2100;
    if (random() % 4 == 0) begin = contents.size() - 1 - begin % 2100;
    std::uint64_t end = contents.size();
    storage.reset();
    fs::remove_all(directory);
    fs::copy(original, directory, fs::copy_options::recursive);
    const fs::path path = directory / name;
    if (damage == kFlip) {
      flip_bit(path, begin, static_cast<int>(random() % 8));
      end = begin + 1;
    } else if (damage == kZeroBlock) {
      begin -= begin % kBlockSize;
      end = std::min(end, begin + kBlockSize);
      std::ofstream(path) << std::string(contents).replace(begin, end - begin,
                                                           end - begin, '\0');
    } else if (damage == kTruncate) {
      fs::resize_file(path, begin);
    } else {
      begin = 0;
      fs::remove(path);
    }
    SCOPED_TRACE(fmt::format("seed={} file={} damage={} begin={} size={}", seed,
                             name.string(), damage, begin, contents.size()));

    // How far from the damage a lost value may lie: a record's header, or the
    // block of a table or log. A table needs the index and footer at its end.
    const bool is_table = name.extension() == ".sst";
    const bool is_segment_file = *name.begin() == "segments";
    std::uint64_t margin = is_segment_file ? 32 : (is_table ? 20'000 : 40'000);
    if (is_table && end + 2500 > contents.size()) margin = contents.size();
    for (const std::string& key : list_lost_keys()) {
      ASSERT_NE(key, "gg");
      // A value may be split between two blocks of a log.
      const std::string& value = newest_values[key];
      const std::size_t position =
          std::min(contents.find(value.substr(0, 16)),
                   contents.find(value.substr(kValueSize - 16)));
      ASSERT_NE(position, std::string::npos) << "lost from another file";
      ASSERT_LT(begin, position + kValueSize + margin);
      ASSERT_GT(end + margin, position);
    }
    ASSERT_TRUE(put_value(encode_key(kSegmentPrefix, {0, 0}), "replacement"));
    ASSERT_EQ(storage->read(encode_key(kSegmentPrefix, {0, 0})), "replacement");
  }
}

TEST_F(DiskDamageTest, AManifestThatIsTruncatedAnywhereLosesNothing) {
  fill_storage();
  // Leaves no write-ahead log that the MANIFEST could miss.
  ASSERT_TRUE(reopen_storage().ok());
  storage.reset();
  const fs::path state = directory / "state";
  fs::rename(state, root / "original");
  std::string name = read_file(root / "original/CURRENT").value();
  name.pop_back();
  for (std::uint64_t size = 0; size < fs::file_size(root / "original" / name);
       size += 50) {
    storage.reset();
    fs::remove_all(state);
    fs::copy(root / "original", state);
    fs::resize_file(state / name, size);

    ASSERT_THAT(list_lost_keys(), testing::IsEmpty()) << "size=" << size;
  }
}

TEST_F(DiskDamageTest, AFlushThatIsKilledBeforeTheManifestIsNoDamage) {
  fill_storage();
  const fs::path state = directory / "state";
  fs::copy(state, root / "killed");
  ASSERT_TRUE(reopen_storage().ok());
  storage.reset();
  fs::copy(list_numbered_files(state, ".sst")->back().second, root / "killed");
  fs::remove_all(state);
  fs::rename(root / "killed", state);

  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
  EXPECT_FALSE(storage->is_salvaged());
}

TEST_F(DiskDamageTest, SalvagesTheBlocksBetweenTwoDamagedOnes) {
  ASSERT_TRUE(reopen_storage().ok());
  WriteBatch batch;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    add_value(encode_key('l', {index}), batch);
  }
  ASSERT_TRUE(write_and_wait(std::move(batch)));
  ASSERT_TRUE(reopen_storage().ok());
  storage.reset();
  for (const std::uint64_t offset : {10, 500'000, 1'500'000}) {
    flip_bit(find_largest_file(".sst"), offset);
  }

  // A block of 16 KiB has 8 values.
  EXPECT_EQ(list_lost_keys().size(), 3 * 8);
}

TEST_F(DiskDamageTest, ADamagedLogFragmentLosesOnlyItsRecord) {
  constexpr std::uint64_t kLogBlockSize = 32'768;
  // A record has three or four fragments, and these blocks start with one.
  for (std::uint64_t block = 0; block < 6 && !HasFailure(); ++block) {
    storage.reset();
    fs::remove_all(directory);
    ASSERT_TRUE(reopen_storage().ok());
    for (std::uint64_t record = 0; record < 4; ++record) {
      WriteBatch batch;
      for (std::uint64_t index = 0; index < 40; ++index) {
        add_value(encode_key('l', {record, index}), batch);
      }
      ASSERT_TRUE(write_and_wait(std::move(batch)));
    }
    storage.reset();
    flip_bit(find_largest_file(".log"), block * kLogBlockSize + 100);

    EXPECT_EQ(list_lost_keys().size(), 40) << "block=" << block;
  }
}

TEST_F(DiskDamageTest, SalvageOrdersTheVersionsOfAKeyBySequenceNumber) {
  for (const char* value : {"first", "second", "third"}) {
    ASSERT_TRUE(reopen_storage().ok());
    ASSERT_TRUE(put_value("v", value));
  }
  ASSERT_TRUE(reopen_storage().ok());
  storage.reset();
  // A compaction likewise gives an old version the highest file number.
  const auto tables = list_numbered_files(directory / "state", ".sst").value();
  fs::rename(tables.front().second, directory / "state/999999.sst");

  ASSERT_TRUE(reopen_storage().ok());

  EXPECT_TRUE(storage->is_salvaged());
  EXPECT_EQ(storage->read("v"), "third");
}

TEST_F(DiskDamageTest, ACompactionOfADamagedTableLetsOwnersRewriteTheirData) {
  const std::string value(100'000, 'x');
  ASSERT_TRUE(reopen_storage().ok());
  // Opening reads the first block, which this value fills.
  ASSERT_TRUE(put_value("k", std::string(20'000, 'x')));
  ASSERT_TRUE(put_value("m", value));
  // Each reopening writes a table, and the sixteenth starts a compaction.
  for (int count = 1; count < 16; ++count) {
    ASSERT_TRUE(put_value("a", "x") && put_value("y", "x"));
    ASSERT_TRUE(reopen_storage().ok());
  }
  flip_middle_bit(find_largest_file(".sst"));
  ASSERT_TRUE(put_value("a", "x") && put_value("y", "x"));
  ASSERT_TRUE(reopen_storage().ok());
  ASSERT_FALSE(storage->is_salvaged());
  storage->add_damage_listener([&] {
    WriteBatch batch;
    batch.put("m", value);
    storage->write(std::move(batch), {});
  });

  run_until([] { return false; });

  EXPECT_TRUE(absl::IsDataLoss(storage->get_failure()));
  ASSERT_TRUE(reopen_storage().ok());
  EXPECT_TRUE(storage->is_salvaged());
  EXPECT_TRUE(storage->read("m") == value);
  EXPECT_TRUE(put_value("n", "x"));
  ASSERT_TRUE(reopen_storage().ok());
  EXPECT_FALSE(storage->is_salvaged());
}

TEST_F(DiskDamageTest, AMirroredKeyNeverReturnsToAnEarlierValue) {
  for (const char* value : {"first", "second"}) {
    ASSERT_TRUE(reopen_storage().ok());
    ASSERT_TRUE(put_value("gg", value));
  }
  storage.reset();
  fs::resize_file(find_largest_file(".log"), 0);

  ASSERT_TRUE(reopen_storage().ok());

  EXPECT_EQ(storage->read("gg"), "second");
}

TEST_F(DiskDamageTest, FinishesASalvageThatStoppedBetweenItsRenames) {
  fill_storage();
  fs::rename(directory / "state", directory / "state.new");
  fs::create_directory(directory / "state.old");

  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
  EXPECT_FALSE(fs::exists(directory / "state.old"));
}

// The first release kept the segments in a second column family.
class EarlierLayoutTest : public DiskDamageTest {
 protected:
  // Leaves a table of each family, and a write-ahead log with both.
  EarlierLayoutTest() {
    fs::create_directories(directory);
    rocksdb::Options options;
    options.create_if_missing = options.create_missing_column_families = true;
    options.compression = rocksdb::kNoCompression;
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* handle = nullptr;
    rocksdb::DB::Open(
        options, directory,
        {{"default", options}, {std::string(kSegmentFamily), options}},
        &handles, &handle);
    const std::unique_ptr<rocksdb::DB> database(handle);
    const std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> families(
        handles.begin(), handles.end());
    for (std::uint64_t index = 0; index < 200; ++index) {
      WriteBatch batch;
      if (index % 2 == 0) add_value(encode_key('l', {index}), batch);
      add_value(encode_key(kSegmentPrefix, {7, index}), batch);
      rocksdb::WriteBatch converted;
      for (const auto& [type, key, value] : batch.operations) {
        const bool is_segment = key.starts_with(kSegmentPrefix);
        converted.Put(handles[is_segment ? 1 : 0],
                      is_segment ? encode_key(kSegmentPrefix, {index, 7}) : key,
                      value);
      }
      database->Write({}, &converted);
      if (index == 150) database->Flush({}, handles);
    }
  }
};

TEST_F(EarlierLayoutTest, OpensWhole) {
  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
  EXPECT_EQ(storage->read(kSalvagedKey), std::nullopt);
  EXPECT_THAT(list_numbered_files(directory, ".sst").value(),
              testing::IsEmpty());
  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
}

// That release sets a database aside after any other kind of error.
TEST_F(EarlierLayoutTest, TheFirstReleaseGetsAnIoErrorAfterTheConversion) {
  ASSERT_TRUE(reopen_storage().ok());

  rocksdb::DB* handle = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open({}, directory, &handle);

  EXPECT_TRUE(status.IsIOError() && !status.IsPathNotFound())
      << status.ToString();
}

TEST_F(EarlierLayoutTest, IsUnchangedUntilTheFirstWrite) {
  const auto files = list_directory(directory).value();
  ASSERT_TRUE(reopen_storage(DiskStorage::EarlierLayout::kKeepUntilWrite).ok());
  EXPECT_EQ(scan_entries().size(), 100);

  EXPECT_FALSE(put_value("key", "value"));

  EXPECT_TRUE(absl::IsAborted(storage->get_failure()));
  EXPECT_EQ(list_directory(directory).value(), files);
}

TEST_F(EarlierLayoutTest, ResumesAMoveThatFailedToWriteTheSegments) {
  std::ofstream(directory / "segments") << "not a directory";
  EXPECT_TRUE(absl::IsUnavailable(reopen_storage()));
  fs::remove(directory / "segments");

  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
}

TEST_F(EarlierLayoutTest, LosesOneBlockOfADamagedTableAndNeedsNoManifest) {
  flip_middle_bit(find_largest_file(".sst"));
  fs::remove(directory / "CURRENT");

  EXPECT_THAT(list_lost_keys(), testing::SizeIs(testing::AnyOf(2, 3)));
}

}  // namespace
}  // namespace twinwarp
