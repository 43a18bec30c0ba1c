#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/files.h"

// File operations for a disk that may have unreadable blocks.
namespace twinwarp {

inline constexpr std::uint64_t kBlockSize = 4096;

inline std::uint64_t round_up_to_block(std::uint64_t size) {
  return (size + kBlockSize - 1) / kBlockSize * kBlockSize;
}

// Calls open(2) with O_DIRECT, or without it if the file system has no direct
// I/O. On failure, returns -1 and sets errno.
FileDescriptor open_uncached(const std::filesystem::path& path, int flags);

class BlockReader {
 public:
  enum class Source : std::uint8_t { kPageCache, kDevice };

  // An absent file reads as empty. Any other error says nothing about the
  // contents, and is returned.
  static absl::StatusOr<BlockReader> open(const std::filesystem::path& path,
                                          Source source);

  absl::StatusOr<std::uint64_t> get_size() const;

  // Returns `size` bytes. Unreadable blocks, and those past the end, are zeros.
  // Only a checksum or check_reads shows that they are the file's contents.
  std::string read_range(std::uint64_t offset, std::uint64_t size) const;

  // The offsets of the blocks for which read_range has returned zeros instead.
  const std::set<std::uint64_t>& get_unreadable_offsets() const {
    return unreadable_offsets_;
  }
  // Fails if one of those is at or after `first_offset`.
  absl::Status check_reads(std::uint64_t first_offset = 0) const;

 private:
  BlockReader(std::filesystem::path path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {}

  std::filesystem::path path_;
  FileDescriptor file_;
  mutable std::set<std::uint64_t> unreadable_offsets_;
};

// How read_blocks treats a file of which no block is readable. For a file of
// one block, a bad sector and an interrupted device look the same.
enum class UnreadableFile : std::uint8_t { kIsDamaged, kFails };

// Returns a whole file. A block is zeros only if it is a bad sector: repeated
// reads from the device fail for the same blocks.
absl::StatusOr<std::string> read_blocks(
    const std::filesystem::path& path, BlockReader::Source source,
    UnreadableFile unreadable_file = UnreadableFile::kIsDamaged);

absl::Status write_range(const FileDescriptor& file,
                         const std::filesystem::path& path,
                         std::uint64_t offset, std::string_view bytes);

// Like write_range, but passes all but the last piece to the device one at a
// time, so that a sync of the log never waits behind megabytes.
absl::Status write_in_pieces(const FileDescriptor& file,
                             const std::filesystem::path& path,
                             std::uint64_t offset, std::string_view bytes);

// Makes the data of a file, or the entries of a directory, durable.
absl::Status sync_path(const std::filesystem::path& path);

// Returns the sorted entries of `directory`; none if it does not exist.
absl::StatusOr<std::vector<std::filesystem::path>> list_directory(
    const std::filesystem::path& directory);

// Returns the entries that are named as a decimal number and `extension`, as
// pairs of that number and the path, sorted by number.
absl::StatusOr<std::vector<std::pair<std::uint64_t, std::filesystem::path>>>
list_numbered_files(const std::filesystem::path& directory,
                    std::string_view extension = "");

// Removes a file or a directory tree, if it exists.
absl::Status remove_tree(const std::filesystem::path& path);

}  // namespace twinwarp
