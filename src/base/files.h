#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"

// File operations whose errors name the path and the cause.
namespace twinwarp {

// Owns a file descriptor.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }

 private:
  int descriptor_;
};

// Returns kUnavailable with the text of errno.
absl::Status get_file_error(std::string_view operation,
                            const std::filesystem::path& path);

// Calls open(2) with `flags` and O_CLOEXEC.
absl::StatusOr<FileDescriptor> open_file(const std::filesystem::path& path,
                                         int flags, mode_t mode = 0644);

absl::StatusOr<std::string> read_file(const std::filesystem::path& path);

// The following take effect atomically and survive a power loss.
absl::Status write_file_durably(const std::filesystem::path& path,
                                std::string_view contents, mode_t mode = 0644);
absl::Status rename_durably(const std::filesystem::path& source,
                            const std::filesystem::path& target);
absl::Status remove_file_durably(const std::filesystem::path& path);
absl::Status create_directories_durably(const std::filesystem::path& path);

// Locks `directory` until the result is destroyed. Fails with kAlreadyExists if
// another holder keeps it for `timeout_ms`.
absl::StatusOr<FileDescriptor> lock_directory(
    const std::filesystem::path& directory, int timeout_ms);

}  // namespace twinwarp
