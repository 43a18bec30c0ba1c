// Tests of DiskStorage that replace system calls, for the whole executable.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <set>

#include "storage/disk_storage_fixture.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// Records what syncs have made durable, and fails the reads of one block.
struct Device {
  std::mutex mutex;
  std::map<fs::path, std::string> synced_contents;
  std::set<fs::path> synced_entries;
  // Runs before a record of the log is written.
  std::function<void()> on_log_sync;
  // Runs before the sync of a file, with the contents that its last sync left.
  std::function<void(const fs::path&, const std::string&)> on_file_sync;
  std::atomic<bool> is_segment_sync_blocked = false;
  // As when a large folio of the page cache includes a bad sector.
  std::atomic<bool> fails_cached_reads = false;
  fs::path unreadable_file;
  std::uint64_t unreadable_offset = 0;
  // Decides for each read of a file whether it fails.
  std::function<bool(const fs::path&)> fails_read;
};

std::atomic<Device*> active_device = nullptr;

fs::path get_path(int descriptor) {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor));
}

void record_sync(int descriptor) {
  Device* device = active_device;
  if (device == nullptr) return;
  const fs::path path = get_path(descriptor);
  if (path.parent_path().filename() == "0")
    device->is_segment_sync_blocked.wait(true);
  const std::lock_guard lock(device->mutex);
  if (fs::is_directory(path)) {
    for (const auto& entry : fs::directory_iterator(path)) {
      device->synced_entries.insert(entry);
    }
  } else {
    if (device->on_file_sync)
      device->on_file_sync(path, device->synced_contents[path]);
    device->synced_contents[path] = read_file(path).value_or("");
  }
}

void record_write(int descriptor) {
  Device* device = active_device;
  if (device == nullptr || get_path(descriptor).extension() != ".log") return;
  const std::lock_guard lock(device->mutex);
  EXPECT_NE(fcntl(descriptor, F_GETFL) & O_DSYNC, 0);
  EXPECT_TRUE(device->synced_entries.contains(get_path(descriptor)));
  if (device->on_log_sync) device->on_log_sync();
}

bool is_unreadable(int descriptor, std::uint64_t offset, std::size_t size) {
  Device* device = active_device;
  if (device == nullptr) return false;
  const std::lock_guard lock(device->mutex);
  if (device->fails_cached_reads && get_path(descriptor).extension() == ".log")
    return (fcntl(descriptor, F_GETFL) & O_DIRECT) == 0;
  if (device->fails_read) return device->fails_read(get_path(descriptor));
  return offset <= device->unreadable_offset &&
         device->unreadable_offset < offset + size &&
         get_path(descriptor) == device->unreadable_file;
}

class DeviceFaultTest : public DiskStorageFixture {
 protected:
  DeviceFaultTest() { active_device = &device; }
  ~DeviceFaultTest() override {
    unblock_segment_sync();
    storage.reset();
    active_device = nullptr;
  }

  void unblock_segment_sync() {
    device.is_segment_sync_blocked = false;
    device.is_segment_sync_blocked.notify_all();
  }

  // Requires: device.mutex is held.
  bool survives_power_loss(const fs::path& file) {
    for (fs::path path = fs::canonical(file); path != fs::canonical(directory);
         path = path.parent_path()) {
      if (!device.synced_entries.contains(path)) return false;
    }
    return device.synced_contents[fs::canonical(file)] ==
           read_file(file).value();
  }

  void make_unreadable(const fs::path& file, std::uint64_t offset) {
    const std::lock_guard lock(device.mutex);
    device.unreadable_file = fs::canonical(file);
    device.unreadable_offset = offset;
  }

  // Fails `count` consecutive reads of `file`, from the one at `first_index`.
  void fail_reads(const fs::path& file, int first_index, int count) {
    const std::lock_guard lock(device.mutex);
    device.fails_read = [=, target = fs::canonical(file),
                         index = -1](const fs::path& path) mutable {
      return path == target && ++index >= first_index &&
             index < first_index + count;
    };
  }

  std::vector<std::uint64_t> list_unreadable_indexes() {
    std::optional<VerifyResult> result;
    storage->verify_segments({.lp = 0, .indexes = {0, 1, 2}},
                             [&](VerifyResult verified) { result = verified; });
    run_until([&] { return result.has_value(); });
    return result.value_or(VerifyResult{{0, 1, 2}}).unreadable_indexes;
  }

  Device device;
  const std::string segment = std::string(50'000, 'x');
};

TEST_F(DeviceFaultTest, SegmentsAreDurableBeforeTheLaterWritesOfTheLog) {
  ASSERT_TRUE(reopen_storage().ok());
  // A first LP, an append, a second file, and a second LP.
  for (const auto& [lp, index] :
       std::initializer_list<std::pair<std::uint64_t, std::uint64_t>>{
           {0, 0}, {0, 1}, {0, 128}, {1, 5}}) {
    const fs::path file =
        directory / fmt::format("segments/{}/{}", lp, index / 128 * 128);
    std::optional<bool> was_durable;
    std::unique_lock lock(device.mutex);
    device.on_log_sync = [&] { was_durable = survives_power_loss(file); };
    lock.unlock();
    WriteBatch batch;
    batch.put(encode_key(kSegmentPrefix, {lp, index}), segment);
    batch.put("log", "truncated");

    ASSERT_TRUE(write_and_wait(std::move(batch)));

    lock.lock();
    device.on_log_sync = nullptr;
    EXPECT_EQ(was_durable, true) << file;
  }
}

// record_write has the expectations.
TEST_F(DeviceFaultTest, EachLogFileIsDurablyLinkedAndWrittenSynchronously) {
  ASSERT_TRUE(reopen_storage().ok());
  for (int count = 0; count < 3; ++count) {
    ASSERT_TRUE(put_value("key", std::string(LogFiles::kMaxFileSize, 'x')));
  }
  EXPECT_TRUE(fs::exists(directory / "log/3.log"));
}

TEST_F(DeviceFaultTest, ABatchOvertakesSegmentsAndNothingElse) {
  ASSERT_TRUE(reopen_storage().ok());
  device.is_segment_sync_blocked = true;
  std::string order;
  const auto write_key = [&](const std::string& key, bool may_overtake) {
    WriteBatch batch{.may_overtake_segments = may_overtake};
    batch.put(key, "value");
    storage->write(std::move(batch), [&order, key] { order += key[0]; });
  };

  write_key(encode_key(kSegmentPrefix, {0, 0}), false);
  write_key("a", true);
  write_key("b", false);
  write_key("c", true);

  ASSERT_TRUE(run_until([&] { return !order.empty(); }));
  unblock_segment_sync();
  ASSERT_TRUE(write_and_wait({}));
  EXPECT_EQ(order, "asbc");
}

TEST_F(DeviceFaultTest, RewritingASegmentSyncsWhatAKilledProcessLeftUnsynced) {
  const std::string key = encode_key(kSegmentPrefix, {0, 0});
  ASSERT_TRUE(reopen_storage().ok());
  ASSERT_TRUE(SegmentDirectory(directory / "segments")
                  .write_segment(key, segment)
                  .ok());

  ASSERT_TRUE(put_value(key, segment));

  const std::lock_guard lock(device.mutex);
  EXPECT_TRUE(survives_power_loss(directory / "segments/0/0"));
  EXPECT_LT(fs::file_size(directory / "segments/0/0"), 2 * segment.size());
}

TEST_F(DeviceFaultTest, AnUnreadableSectorCostsOneSegment) {
  ASSERT_TRUE(reopen_storage().ok());
  for (const std::uint64_t index : {0, 1, 2}) {
    ASSERT_TRUE(put_value(encode_key(kSegmentPrefix, {0, index}), segment));
  }
  make_unreadable(directory / "segments/0/0", 0);
  EXPECT_THAT(list_unreadable_indexes(), testing::IsEmpty());

  make_unreadable(directory / "segments/0/0", 80'000);
  EXPECT_THAT(list_unreadable_indexes(), testing::ElementsAre(1));
  EXPECT_EQ(storage->read(encode_key(kSegmentPrefix, {0, 1})), std::nullopt);

  ASSERT_TRUE(put_value(encode_key(kSegmentPrefix, {0, 1}), segment));
  EXPECT_THAT(list_unreadable_indexes(), testing::IsEmpty());
}

TEST_F(DeviceFaultTest, AnUnreadableSectorOfTheLogCostsOneRecord) {
  ASSERT_TRUE(reopen_storage().ok());
  for (const char* key : {"a", "b", "c"}) ASSERT_TRUE(put_value(key, segment));
  ASSERT_TRUE(reopen_storage().ok());
  make_unreadable(directory / "log/1.log", 75'000);

  EXPECT_THROW(storage->read("b"), StorageError);

  ASSERT_TRUE(reopen_storage().ok());
  EXPECT_THAT(scan_entries("a", "d"),
              testing::ElementsAre(testing::Key("a"), testing::Key("c")));
}

TEST_F(DeviceFaultTest, TheLogOpensIfOnlyDirectReadsSucceed) {
  ASSERT_TRUE(reopen_storage().ok());
  ASSERT_TRUE(put_value("a", "value"));
  if (!open_file(directory / "log/1.log", O_RDONLY | O_DIRECT).ok())
    GTEST_SKIP() << "the file system lacks O_DIRECT";
  device.fails_cached_reads = true;

  ASSERT_TRUE(reopen_storage().ok());
  EXPECT_EQ(scan_entries("a", "b").size(), 1);
}

// The parameter is the number of consecutive reads that fail.
class TransientReadErrorTest : public DeviceFaultTest,
                               public testing::WithParamInterface<int> {};

TEST_P(TransientReadErrorTest, WritesToASegmentFileKeepItsOtherSegments) {
  SegmentDirectory segments(directory / "segments");
  const auto get_key = [](std::uint64_t index) {
    return encode_key(kSegmentPrefix, {0, index});
  };
  fs::create_directories(directory);
  for (const std::uint64_t index : {0, 1, 2}) {
    ASSERT_TRUE(segments.write_segment(get_key(index), segment).ok());
  }
  const std::vector<std::function<absl::Status()>> writes = {
      [&] { return segments.write_segment(get_key(3), segment); },
      [&] { return segments.verify_segments({.indexes = {1}}).status(); },
      [&] { return segments.erase_segments(get_key(0), get_key(1)); }};
  for (const auto& write_file : writes) {
    fail_reads(directory / "segments/0/0", 0, GetParam());
    EXPECT_TRUE(write_file().ok());
    fail_reads(directory / "segments/0/0", 0, 0);
    for (const std::uint64_t index : {1, 2, 3}) {
      EXPECT_TRUE(segments.read_segment(get_key(index)).value() == segment)
          << "index=" << index;
    }
  }
}

TEST_P(TransientReadErrorTest, OpeningTheLogKeepsItsRecords) {
  ASSERT_TRUE(reopen_storage().ok());
  ASSERT_TRUE(put_value("a", segment));
  for (int first_index = 0; first_index < 3; ++first_index) {
    fail_reads(directory / "log/1.log", first_index, GetParam());
    const bool is_open = reopen_storage().ok();
    fail_reads(directory, 0, 0);
    ASSERT_TRUE(is_open || reopen_storage().ok());
    ASSERT_TRUE(put_value(fmt::format("b{}", first_index), "value"));

    ASSERT_TRUE(reopen_storage().ok());
    ASSERT_EQ(scan_entries("a", "c").size(), first_index + 2);
  }
}

INSTANTIATE_TEST_SUITE_P(ReadCounts, TransientReadErrorTest,
                         testing::Values(1, 2, 3, 20, 1000));

TEST_F(DeviceFaultTest, ASalvageKeepsAValueFileThatBecomesReadable) {
  const ValueFiles values(directory / "values");
  ASSERT_TRUE(values.write_value("a", "value").ok());
  fail_reads(directory / "values/61", 0, 4);

  const auto database = Database::open(directory);

  ASSERT_TRUE(database.ok());
  EXPECT_EQ((*database)->read("a").value(), "value");
}

TEST_F(DeviceFaultTest, APowerLossDuringAReplacementLeavesEitherValue) {
  constexpr std::uint64_t kCount = 4;
  const auto shared = std::make_shared<const std::string>(10'000, 's');
  ASSERT_TRUE(reopen_storage().ok());
  WriteBatch replacement;
  for (std::uint64_t index = 0; index < kCount; ++index) {
    ASSERT_TRUE(put_value(encode_key(kSegmentPrefix, {0, index}), segment));
    replacement.put(encode_key(kSegmentPrefix, {0, index}), shared);
  }
  const fs::path file = fs::canonical(directory / "segments/0/0");
  std::vector<std::pair<std::string, std::string>> steps;
  {
    const std::lock_guard lock(device.mutex);
    device.on_file_sync = [&](const fs::path& path, const std::string& synced) {
      if (path == file) steps.emplace_back(synced, read_file(path).value());
    };
  }
  ASSERT_TRUE(write_and_wait(std::move(replacement)));
  storage.reset();
  device.on_file_sync = nullptr;

  ASSERT_EQ(steps.size(), 3);
  EXPECT_EQ(steps.back().second.find(std::string(2 * kBlockSize, 'x')),
            std::string::npos);
  // Of the unsynced table and records, either or both may be lost or torn.
  for (const auto& [synced, written] : steps) {
    for (const std::string& table :
         {synced.substr(0, kBlockSize), written.substr(0, kBlockSize),
          std::string(kBlockSize, '\0')}) {
      for (const std::string& records :
           {synced, written,
            written.substr(0, (synced.size() + written.size()) / 2)}) {
        std::ofstream(file) << table << records.substr(kBlockSize);
        const auto recovered =
            SegmentFile::open(file, 0, 0, BlockReader::Source::kPageCache);
        for (std::uint64_t index = 0; index < kCount; ++index) {
          const auto value = recovered->read_segment(index);
          ASSERT_TRUE(value == segment || value == *shared);
        }
      }
    }
  }
}

TEST_F(DeviceFaultTest, AFileThatCannotBeOpenedIsNotEmpty) {
  const fs::path path = directory / "loop";
  fs::create_directories(directory);
  fs::create_symlink(path, path);
  EXPECT_FALSE(BlockReader::open(path, BlockReader::Source::kPageCache).ok());
}

}  // namespace
}  // namespace twinwarp

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  twinwarp::record_sync(descriptor);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

extern "C" ssize_t pwrite(int descriptor, const void* buffer, size_t size,
                          off_t offset) {
  twinwarp::record_write(descriptor);
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size,
                         off_t offset) {
  if (!twinwarp::is_unreadable(descriptor, offset, size)) {
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
  }
  errno = EIO;
  return -1;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
