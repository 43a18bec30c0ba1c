#include "storage/log_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cerrno>
#include <cstdio>

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSpareExtension = ".spare";
// Bounds how long an append waits behind one write of zeros in the device.
constexpr std::uint64_t kZeroFillSize = 64 * kBlockSize;

absl::Status write_zeros(const fs::path& path) {
  const FileDescriptor file = open_uncached(path, O_WRONLY | O_CREAT);
  if (file.get() < 0) return get_file_error("create", path);
  const std::vector<char, boost::alignment::aligned_allocator<char, kBlockSize>>
      zeros(kZeroFillSize);
  for (std::uint64_t offset = 0; offset < LogFiles::kFileSize;
       offset += zeros.size()) {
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
    TWINWARP_ASSIGN_OR_RETURN(
        const BlockReader reader,
        BlockReader::open(path_, BlockReader::Source::kPageCache));
    const std::string block = reader.read_range(end.offset - size, size);
    buffer_.assign(block.begin(), block.end());
  }
  end_ = end;
  next_number_ = end.file_number + 1;
  return absl::OkStatus();
}

absl::Status LogFiles::append_durably(std::string_view bytes) {
  const std::uint64_t offset = end_.offset - buffer_.size();
  buffer_.reserve(round_up_to_block(buffer_.size() + bytes.size()));
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  const std::size_t size = buffer_.size();
  buffer_.resize(round_up_to_block(size));
  TWINWARP_RETURN_IF_ERROR(
      write_range(file_, path_, offset, {buffer_.data(), buffer_.size()}));
  buffer_.resize(size);
  buffer_.erase(buffer_.begin(),
                buffer_.end() - static_cast<std::ptrdiff_t>(size % kBlockSize));
  if (buffer_.capacity() > kFileSize) buffer_.shrink_to_fit();
  end_.offset += bytes.size();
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
    if (spares.empty()) TWINWARP_RETURN_IF_ERROR(write_zeros(spare));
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
  for (const auto& [number, path] : files) {
    if (number >= end_number) break;
    if (std::error_code ignored; fs::file_size(path, ignored) == kFileSize) {
      fs::rename(path, fs::path(path).replace_extension(kSpareExtension),
                 ignored);
    }
    TWINWARP_RETURN_IF_ERROR(remove_tree(path));
  }
  // The log is truncated in bursts, after each of which it grows by half.
  TWINWARP_ASSIGN_OR_RETURN(auto spares,
                            list_numbered_files(directory_, kSpareExtension));
  for (; spares.size() > (next_number_ - end_number + 1) / 2;
       spares.pop_back()) {
    TWINWARP_RETURN_IF_ERROR(remove_tree(spares.back().second));
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
