#pragma once

#include <cstdint>
#include <filesystem>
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

  // A file that is absent or cannot be opened reads as empty. Fails only for a
  // lack of descriptors, memory or permission, which says nothing about the
  // contents.
  static absl::StatusOr<BlockReader> open(const std::filesystem::path& path,
                                          Source source);

  std::uint64_t get_size() const;

  // Returns `size` bytes. Unreadable blocks, and those past the end, are zeros.
  std::string read_range(std::uint64_t offset, std::uint64_t size) const;

 private:
  explicit BlockReader(FileDescriptor file) : file_(std::move(file)) {}

  FileDescriptor file_;
};

// Returns a whole file as a BlockReader reads it.
absl::StatusOr<std::string> read_blocks(const std::filesystem::path& path,
                                        BlockReader::Source source);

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
