#include "storage/log_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdio>

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSpareExtension = ".spare";
// Bounds how long an append waits behind one write of zeros in the device.
constexpr std::uint64_t kZeroFillSize = 64 * kBlockSize;
constexpr std::uint64_t kMinLogFileSize = 512 << 10;
// The unused parts of the first, current and next files are so a small share.
constexpr std::uint64_t kMinLogFileCount = 8;

// Returns 0 after an error. Sizes only decide how files are allocated.
std::uint64_t read_file_size(const fs::path& path) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  return error ? 0 : size;
}

absl::StatusOr<std::uint64_t> choose_file_size(const fs::path& directory) {
  TWINWARP_ASSIGN_OR_RETURN(const auto paths, list_directory(directory));
  std::uint64_t bytes = 0;
  for (const fs::path& path : paths) bytes += read_file_size(path);
  return std::clamp(std::bit_floor(bytes / kMinLogFileCount), kMinLogFileSize,
                    LogFiles::kMaxFileSize);
}

absl::Status write_zeros(const fs::path& path, std::uint64_t size) {
  const FileDescriptor file = open_uncached(path, O_WRONLY | O_CREAT);
  if (file.get() < 0) return get_file_error("create", path);
  const std::vector<char, boost::alignment::aligned_allocator<char, kBlockSize>>
      zeros(kZeroFillSize);
  for (std::uint64_t offset = 0; offset < size; offset += zeros.size()) {
    TWINWARP_RETURN_IF_ERROR(
        write_range(file, path, offset, {zeros.data(), zeros.size()}));
  }
  return sync_path(path);
}

}  // namespace

fs::path LogFiles::get_file_path(std::uint64_t number) const {
  return directory_ / fmt::format("{}.log", number);
}

absl::Status LogFiles::open_end(RecordAddress end) {
  path_ = get_file_path(end.file_number);
  file_ = open_uncached(path_, O_WRONLY | O_CREAT | O_DSYNC);
  if (file_.get() < 0) return get_file_error("open", path_);
  if (end.file_number != prepared_number_) {
    // A killed predecessor may have left the last record unsynced.
    TWINWARP_RETURN_IF_ERROR(sync_path(path_));
    TWINWARP_RETURN_IF_ERROR(sync_path(directory_));
  }
  buffer_.clear();
  if (const std::uint64_t size = end.offset % kBlockSize; size > 0) {
    // A cached read also fails for a bad sector elsewhere in the same folio.
    TWINWARP_ASSIGN_OR_RETURN(
        const BlockReader reader,
        BlockReader::open(path_, BlockReader::Source::kDevice));
    const std::string block = reader.read_range(end.offset - size, size);
    // The next append writes these bytes over the last records.
    TWINWARP_RETURN_IF_ERROR(reader.check_reads());
    buffer_.assign(block.begin(), block.end());
  }
  const std::uint64_t file_size = read_file_size(path_);
  capacity_ = file_size < kMinLogFileSize ? kMaxFileSize : file_size;
  end_ = end;
  next_number_ = end.file_number + 1;
  return absl::OkStatus();
}

absl::Status LogFiles::append_durably(std::string_view bytes) {
  const std::uint64_t offset = end_.offset - buffer_.size();
  const std::size_t size = buffer_.size() + bytes.size();
  buffer_.resize(round_up_to_block(size));
  // With this allocator, insert copies one byte at a time.
  std::copy(bytes.begin(), bytes.end(), buffer_.data() + size - bytes.size());
  std::fill(buffer_.data() + size, buffer_.data() + buffer_.size(), '\0');
  TWINWARP_RETURN_IF_ERROR(
      write_range(file_, path_, offset, {buffer_.data(), buffer_.size()}));
  buffer_.resize(size);
  buffer_.erase(buffer_.begin(),
                buffer_.end() - static_cast<std::ptrdiff_t>(size % kBlockSize));
  if (buffer_.capacity() > kMaxFileSize) buffer_.shrink_to_fit();
  end_.offset += bytes.size();
  // Small files would hold only one such record each.
  if (end_.offset > capacity_) capacity_ = kMaxFileSize;
  return absl::OkStatus();
}

absl::Status LogFiles::prepare_next_file() {
  const std::uint64_t number = next_number_;
  if (number == prepared_number_) return absl::OkStatus();
  const fs::path path = get_file_path(number);
  if (std::error_code ignored; !fs::exists(path, ignored)) {
    TWINWARP_ASSIGN_OR_RETURN(const auto spares,
                              list_numbered_files(directory_, kSpareExtension));
    const fs::path spare =
        spares.empty() ? directory_ / "zeros" : spares.front().second;
    if (spares.empty()) {
      TWINWARP_ASSIGN_OR_RETURN(const auto size, choose_file_size(directory_));
      TWINWARP_RETURN_IF_ERROR(write_zeros(spare, size));
    }
    // open_end may have created the file meanwhile.
    if (renameat2(AT_FDCWD, spare.c_str(), AT_FDCWD, path.c_str(),
                  RENAME_NOREPLACE) != 0 &&
        errno != EEXIST) {
      return get_file_error("rename", spare);
    }
  }
  TWINWARP_RETURN_IF_ERROR(sync_path(directory_));
  prepared_number_ = number;
  return absl::OkStatus();
}

absl::Status LogFiles::recycle_files(std::uint64_t end_number) {
  TWINWARP_ASSIGN_OR_RETURN(const auto files,
                            list_numbered_files(directory_, ".log"));
  TWINWARP_ASSIGN_OR_RETURN(const std::uint64_t file_size,
                            choose_file_size(directory_));
  std::uint64_t kept_bytes = 0;
  std::uint64_t retired_bytes = 0;
  for (const auto& [number, path] : files) {
    const std::uint64_t size = read_file_size(path);
    (number < end_number ? retired_bytes : kept_bytes) += size;
    if (number >= end_number) continue;
    if (std::error_code ignored; size == file_size || size == 2 * file_size) {
      fs::rename(path, fs::path(path).replace_extension(kSpareExtension),
                 ignored);
    }
    TWINWARP_RETURN_IF_ERROR(remove_tree(path));
  }
  // The log is truncated in bursts, and then grows by as much again.
  const std::uint64_t max_spare_bytes = std::max(kept_bytes / 8, retired_bytes);
  TWINWARP_ASSIGN_OR_RETURN(const auto spares,
                            list_numbered_files(directory_, kSpareExtension));
  std::uint64_t spare_bytes = 0;
  for (const auto& [number, path] : spares) {
    spare_bytes += read_file_size(path);
    if (spare_bytes > max_spare_bytes)
      TWINWARP_RETURN_IF_ERROR(remove_tree(path));
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
