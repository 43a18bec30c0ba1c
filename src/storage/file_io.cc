#include "storage/file_io.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <thread>

#include "absl/strings/numbers.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// Bounds how long a sync of the log waits behind one read in the device.
constexpr std::uint64_t kMaxReadSize = 64 * kBlockSize;
// A block is a bad sector after this many consecutive reads with equal errors.
constexpr int kBadSectorReadCount = 3;
constexpr int kMaxFileReadCount = 2 * kBadSectorReadCount;
constexpr std::chrono::milliseconds kReadRetryDelay(100);

absl::Status convert_error(std::string_view operation, const fs::path& path,
                           const std::error_code& error) {
  if (!error) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("cannot {} \"{}\": {}", operation,
                                            path.string(), error.message()));
}

}  // namespace

FileDescriptor open_uncached(const fs::path& path, int flags) {
  int descriptor = ::open(path.c_str(), flags | O_CLOEXEC | O_DIRECT, 0644);
  if (descriptor < 0 && errno == EINVAL) {
    descriptor = ::open(path.c_str(), flags | O_CLOEXEC, 0644);
    if (descriptor >= 0) posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  }
  return FileDescriptor(descriptor);
}

absl::StatusOr<BlockReader> BlockReader::open(const fs::path& path,
                                              Source source) {
  // A failure restarts the node, which one transient error does not justify.
  for (int attempt_count = 1;; ++attempt_count) {
    FileDescriptor file =
        source == Source::kDevice
            ? open_uncached(path, O_RDONLY)
            : FileDescriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.get() >= 0 || errno == ENOENT)
      return BlockReader(path, std::move(file));
    if (errno != EIO || attempt_count == kBadSectorReadCount)
      return get_file_error("open", path);
  }
}

absl::StatusOr<std::uint64_t> BlockReader::get_size() const {
  struct stat status {};
  if (file_.get() >= 0 && fstat(file_.get(), &status) != 0) {
    return get_file_error("stat", path_);
  }
  return status.st_size;
}

absl::Status BlockReader::check_reads(std::uint64_t first_offset) const {
  const auto offset = unreadable_offsets_.lower_bound(first_offset);
  if (offset == unreadable_offsets_.end()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("cannot read \"{}\" at offset={}", path_.string(), *offset));
}

std::string BlockReader::read_range(std::uint64_t offset,
                                    std::uint64_t size) const {
  // Direct I/O needs an aligned offset, size and buffer.
  const std::uint64_t begin = offset / kBlockSize * kBlockSize;
  const std::uint64_t end = round_up_to_block(offset + size);
  std::uint64_t max_read_size = std::min(kMaxReadSize, end - begin);
  const std::unique_ptr<char, decltype(&std::free)> buffer(
      static_cast<char*>(std::aligned_alloc(kBlockSize, max_read_size)),
      std::free);
  std::string bytes;
  bytes.reserve(end - begin);
  while (file_.get() >= 0 && begin + bytes.size() < end) {
    const std::uint64_t position = begin + bytes.size();
    const ssize_t count = pread(file_.get(), buffer.get(),
                                std::min(max_read_size, end - position),
                                static_cast<off_t>(position));
    if (count > 0) {
      bytes.append(buffer.get(), count);
      bytes.resize(round_up_to_block(bytes.size()));
    } else if (count == 0) {
      break;
    } else if (std::exchange(max_read_size, kBlockSize) == kBlockSize) {
      unreadable_offsets_.insert(position);
      bytes.append(kBlockSize, '\0');
    }
  }
  bytes.resize(offset - begin + size);
  bytes.erase(0, offset - begin);
  return bytes;
}

absl::StatusOr<std::string> read_blocks(const fs::path& path,
                                        BlockReader::Source source,
                                        UnreadableFile unreadable_file) {
  std::set<std::uint64_t> previous_offsets;
  for (int read_count = 1, equal_count = 0;; ++read_count) {
    TWINWARP_ASSIGN_OR_RETURN(const BlockReader file,
                              BlockReader::open(path, source));
    TWINWARP_ASSIGN_OR_RETURN(const std::uint64_t size, file.get_size());
    std::string bytes = file.read_range(0, size);
    const std::set<std::uint64_t>& offsets = file.get_unreadable_offsets();
    if (offsets.empty()) return bytes;
    equal_count = offsets == previous_offsets ? equal_count + 1 : 1;
    if (equal_count == kBadSectorReadCount &&
        (unreadable_file == UnreadableFile::kIsDamaged ||
         offsets.size() * kBlockSize < size)) {
      return bytes;
    }
    if (equal_count == kBadSectorReadCount || read_count == kMaxFileReadCount) {
      return file.check_reads();
    }
    previous_offsets = offsets;
    source = BlockReader::Source::kDevice;
    std::this_thread::sleep_for(kReadRetryDelay);
  }
}

absl::Status write_range(const FileDescriptor& file, const fs::path& path,
                         std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(file.get(), bytes.data(), bytes.size(),
                                 static_cast<off_t>(offset));
    if (count < 0) return get_file_error("write", path);
    bytes.remove_prefix(count);
    offset += count;
  }
  return absl::OkStatus();
}

absl::Status write_in_pieces(const FileDescriptor& file,
                             const std::filesystem::path& path,
                             std::uint64_t offset, std::string_view bytes) {
  constexpr std::size_t kPieceBytes = 256 << 10;
  for (; bytes.size() > kPieceBytes; offset += kPieceBytes) {
    TWINWARP_RETURN_IF_ERROR(
        write_range(file, path, offset, bytes.substr(0, kPieceBytes)));
    // A later sync would not report this error again.
    if (sync_file_range(file.get(), static_cast<off_t>(offset), kPieceBytes,
                        SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) !=
            0 &&
        errno != ENOSYS) {
      return get_file_error("write", path);
    }
    bytes.remove_prefix(kPieceBytes);
  }
  return write_range(file, path, offset, bytes);
}

absl::Status sync_path(const fs::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_file(path, O_RDONLY));
  if (fdatasync(file.get()) != 0) return get_file_error("sync", path);
  return absl::OkStatus();
}

absl::StatusOr<std::vector<fs::path>> list_directory(
    const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return convert_error("list", directory, error);
  }
  std::ranges::sort(paths);
  return paths;
}

absl::StatusOr<std::vector<std::pair<std::uint64_t, fs::path>>>
list_numbered_files(const fs::path& directory, std::string_view extension) {
  TWINWARP_ASSIGN_OR_RETURN(const auto paths, list_directory(directory));
  std::vector<std::pair<std::uint64_t, fs::path>> files;
  for (const fs::path& path : paths) {
    if (std::uint64_t number = 0;
        path.extension() == extension &&
        absl::SimpleAtoi(path.stem().string(), &number)) {
      files.emplace_back(number, path);
    }
  }
  std::ranges::sort(files);
  return files;
}

absl::Status remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return convert_error("remove", path, error);
}

}  // namespace twinwarp
