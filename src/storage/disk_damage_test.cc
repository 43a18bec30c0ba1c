#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <random>
#include <set>

#include "base/compression.h"
#include "storage/conversion/rocksdb_support.h"
#include "storage/conversion/salvage.h"
#include "storage/disk_storage_fixture.h"
#include "storage/key_mirror.h"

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

  // Leaves value files, three log files and four segment files.
  void fill_storage() {
    ASSERT_TRUE(reopen_storage().ok());
    fill_log_file();
    WriteBatch lasting;
    for (const char* key : {"gg", "wa", "wb"}) add_value(key, lasting);
    ASSERT_TRUE(write_and_wait(std::move(lasting)));
    for (std::uint64_t step = 0; step < 4 * 50UL; ++step) {
      WriteBatch batch;
      if (step % 70 == 0) fill_log_file();
      add_value(encode_key('l', {step}), batch);
      add_value(fmt::format("w{}", random() % 30), batch);
      add_value(encode_key(kSegmentPrefix, {step % 2, step}), batch);
      ASSERT_TRUE(write_and_wait(std::move(batch)));
    }
    storage.reset();
    ASSERT_TRUE(
        Database::open(directory / "log").value()->maintain_files().ok());
    ASSERT_FALSE(fs::exists(directory / "log/1.log"));
  }

  // The record fits only into a new file, and leaves a tenth of that.
  void fill_log_file() {
    WriteBatch batch;
    batch.put("padding", std::string(LogFiles::kMaxFileSize * 9 / 10, '\0'));
    batch.erase("padding");
    ASSERT_TRUE(write_and_wait(std::move(batch)));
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

  // Damages each file in several ways, and checks that only values there are
  // lost.
  void check_random_damage();

  std::mt19937_64 random{1};
  Entries newest_values;
  std::map<std::string, std::set<std::string>> written_values;
};

void DiskDamageTest::check_random_damage() {
  enum Damage { kFlip, kZeroBlock, kTruncate, kDelete, kDamageCount };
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
    std::uint64_t begin = 0;
    for (int count = 0; count == 0 || (count < 1000 && contents[begin] == 0);
         ++count) {
      begin = random() % contents.size();
    }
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

    // How far from the damage a lost value may lie: the rest of a record, or
    // the block of RocksDB's table or log. A table needs the index and footer
    // at its end.
    const bool is_table = name.extension() == ".sst";
    const bool is_segment_file = *name.begin() == "segments";
    std::uint64_t margin = is_segment_file ? 32 : (is_table ? 20'000 : 40'000);
    if (*name.begin() == "log") margin = kValueSize + 100;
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

TEST_F(DiskDamageTest, AnyDamageLosesOnlyTheValuesThatItTouches) {
  fill_storage();
  check_random_damage();
}

TEST_F(DiskDamageTest, EachLossBeforeTheEndOfTheLogIsReportedOnce) {
  fill_storage();
  fs::rename(directory, root / "original");
  for (const char* name : {"2.log", "3.log", "manifest", "values/7761"}) {
    storage.reset();
    fs::remove_all(directory);
    fs::copy(root / "original", directory, fs::copy_options::recursive);
    ASSERT_TRUE(fs::remove(directory / "log" / name));

    ASSERT_TRUE(reopen_storage().ok());
    EXPECT_TRUE(storage->is_salvaged()) << name;
    ASSERT_TRUE(reopen_storage().ok());
    EXPECT_FALSE(storage->is_salvaged()) << name;
    EXPECT_EQ(storage->read(kSalvagedKey), "");
  }
}

TEST_F(DiskDamageTest, VerificationOfADamagedLogLetsOwnersRewriteTheirData) {
  const std::string value(100'000, 'x');
  ASSERT_TRUE(reopen_storage().ok());
  ASSERT_TRUE(put_value("m", value));
  flip_bit(directory / "log/1.log", value.size() / 2);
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
  const fs::path log = directory / "log/1.log";
  ASSERT_TRUE(reopen_storage().ok());
  for (const char* value : {"first", "second"}) {
    ASSERT_TRUE(put_value("gg", value));
  }
  storage.reset();
  fs::resize_file(log, read_file(log)->find("second"));

  ASSERT_TRUE(reopen_storage().ok());

  EXPECT_EQ(storage->read("gg"), "second");
}

// Format 2 had a RocksDB database in place of the log.
class Format2Test : public DiskDamageTest {
 protected:
  // Moves the earlier batches to a table, and leaves these in a write-ahead
  // log.
  void write_rocksdb(const std::vector<WriteBatch>& batches) const {
    fs::create_directories(state);
    rocksdb::Options options = create_rocksdb_options();
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    rocksdb::BlockBasedTableOptions table;
    table.block_size = std::size_t{16} << 10;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, state, &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    for (const WriteBatch& batch : batches) {
      rocksdb::WriteBatch converted;
      for (const auto& [type, key, value] : batch.operations)
        converted.Put(key, *value);
      ASSERT_TRUE(database->Write({}, &converted).ok());
    }
  }

  // Leaves three tables and a write-ahead log.
  void fill_rocksdb() {
    std::vector<WriteBatch> batches;
    for (std::uint64_t step = 1; step <= 4 * 50UL; ++step) {
      add_value(encode_key('l', {step}), batches.emplace_back());
      add_value(fmt::format("w{}", random() % 30), batches.back());
      if (step == 1) add_value("gg", batches.back());
      if (step % 50 == 0) write_rocksdb(std::exchange(batches, {}));
    }
    std::ofstream(directory / "genesis")
        << compress_bytes(encode_mirror_entry("gg", newest_values["gg"]));
  }

  const fs::path state = directory / "state";
};

TEST_F(Format2Test, OpensWhole) {
  fill_rocksdb();

  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
  EXPECT_EQ(storage->read(kSalvagedKey), std::nullopt);
  EXPECT_FALSE(fs::exists(state));
  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
}

TEST_F(Format2Test, IsUnchangedUntilTheFirstWrite) {
  fill_rocksdb();
  const auto files =
      std::pair(list_directory(directory), list_directory(state));
  ASSERT_TRUE(reopen_storage(DiskStorage::EarlierLayout::kKeepUntilWrite).ok());
  EXPECT_TRUE(scan_entries() == newest_values);

  EXPECT_FALSE(put_value("key", "value"));

  EXPECT_TRUE(absl::IsAborted(storage->get_failure()));
  EXPECT_EQ(std::pair(list_directory(directory), list_directory(state)), files);
}

TEST_F(Format2Test, RepeatsAConversionThatStoppedBeforeItsRename) {
  fill_rocksdb();
  fs::copy(state, root / "original");
  ASSERT_TRUE(reopen_storage().ok());
  storage.reset();
  fs::rename(directory / "log", directory / "log.new");
  fs::rename(root / "original", state);

  EXPECT_THAT(list_lost_keys(), testing::IsEmpty());
}

TEST_F(Format2Test, AnyDamageLosesOnlyTheValuesThatItTouches) {
  fill_rocksdb();
  check_random_damage();
}

TEST_F(Format2Test, AManifestThatIsTruncatedAnywhereLosesNothing) {
  fill_rocksdb();
  // Leaves no write-ahead log that the MANIFEST could miss.
  write_rocksdb({});
  fs::rename(state, root / "original");
  std::string name = read_file(root / "original/CURRENT").value();
  name.pop_back();
  for (std::uint64_t size = 0; size < fs::file_size(root / "original" / name);
       size += 50) {
    storage.reset();
    fs::remove_all(directory / "log");
    fs::copy(root / "original", state);
    fs::resize_file(state / name, size);

    ASSERT_THAT(list_lost_keys(), testing::IsEmpty()) << "size=" << size;
  }
}

TEST_F(Format2Test, SalvagesTheBlocksBetweenTwoDamagedOnes) {
  WriteBatch batch;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    add_value(encode_key('l', {index}), batch);
  }
  write_rocksdb({batch});
  write_rocksdb({});
  for (const std::uint64_t offset : {10, 500'000, 1'500'000}) {
    flip_bit(find_largest_file(".sst"), offset);
  }

  // A block of 16 KiB has 8 values.
  EXPECT_EQ(list_lost_keys().size(), 3 * 8);
}

TEST_F(Format2Test, ADamagedLogFragmentLosesOnlyItsRecord) {
  constexpr std::uint64_t kLogBlockSize = 32'768;
  // A record has three or four fragments, and these blocks start with one.
  for (std::uint64_t block = 0; block < 6 && !HasFailure(); ++block) {
    storage.reset();
    fs::remove_all(directory);
    std::vector<WriteBatch> batches(4);
    for (std::uint64_t index = 0; index < 4 * 40UL; ++index) {
      add_value(encode_key('l', {index}), batches[index / 40]);
    }
    write_rocksdb(batches);
    flip_bit(find_largest_file(".log"), block * kLogBlockSize + 100);

    EXPECT_EQ(list_lost_keys().size(), 40) << "block=" << block;
  }
}

TEST_F(Format2Test, SalvageOrdersTheVersionsOfAKeyBySequenceNumber) {
  for (const char* value : {"first", "second", "third"}) {
    WriteBatch batch;
    batch.put("v", value);
    write_rocksdb({batch});
  }
  write_rocksdb({});
  // A compaction likewise gives an old version the highest file number.
  fs::rename(list_numbered_files(state, ".sst")->front().second,
             state / "999999.sst");

  ASSERT_TRUE(reopen_storage().ok());

  EXPECT_EQ(storage->read(kSalvagedKey), "");
  EXPECT_EQ(storage->read("v"), "third");
}

TEST_F(Format2Test, FinishesASalvageThatStoppedBetweenItsRenames) {
  fill_rocksdb();
  fs::rename(state, directory / "state.new");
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
                      *value);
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
