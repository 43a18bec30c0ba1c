#include "base/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <system_error>
#include <thread>

namespace twinwarp {
namespace {

absl::Status sync_parent_directory(const std::filesystem::path& path) {
  const auto parent = std::filesystem::absolute(path).parent_path();
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor directory,
                            open_file(parent, O_RDONLY | O_DIRECTORY));
  if (fsync(directory.get()) != 0) return get_file_error("sync", parent);
  return absl::OkStatus();
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

absl::Status get_file_error(std::string_view operation,
                            const std::filesystem::path& path) {
  const std::string cause = std::generic_category().message(errno);
  return absl::UnavailableError(
      fmt::format("cannot {} \"{}\": {}", operation, path.string(), cause));
}

absl::StatusOr<FileDescriptor> open_file(const std::filesystem::path& path,
                                         int flags, mode_t mode) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, mode);
  if (descriptor < 0) return get_file_error("open", path);
  return FileDescriptor(descriptor);
}

absl::StatusOr<std::string> read_file(const std::filesystem::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                            open_file(path, O_RDONLY));
  std::string contents;
  std::array<char, 65536> buffer;
  while (const ssize_t size = read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0) return get_file_error("read", path);
    contents.append(buffer.data(), size);
  }
  return contents;
}

absl::Status write_file_durably(const std::filesystem::path& path,
                                std::string_view contents, mode_t mode) {
  const std::filesystem::path temporary = path.string() + ".new";
  // A file left by an interrupted call would keep its old mode.
  unlink(temporary.c_str());
  TWINWARP_ASSIGN_OR_RETURN(
      const FileDescriptor file,
      open_file(temporary, O_WRONLY | O_CREAT | O_EXCL, mode));
  while (!contents.empty()) {
    const ssize_t size = write(file.get(), contents.data(), contents.size());
    if (size < 0) return get_file_error("write", temporary);
    contents.remove_prefix(size);
  }
  if (fsync(file.get()) != 0) return get_file_error("sync", temporary);
  return rename_durably(temporary, path);
}

absl::Status rename_durably(const std::filesystem::path& source,
                            const std::filesystem::path& target) {
  if (rename(source.c_str(), target.c_str()) != 0) {
    return get_file_error("rename", source);
  }
  return sync_parent_directory(target);
}

absl::Status remove_file_durably(const std::filesystem::path& path) {
  if (unlink(path.c_str()) != 0) return get_file_error("remove", path);
  return sync_parent_directory(path);
}

absl::Status create_directories_durably(const std::filesystem::path& path) {
  std::filesystem::path prefix;
  for (const std::filesystem::path& component : path) {
    prefix /= component;
    std::error_code ignored;
    if (std::filesystem::is_directory(prefix, ignored)) continue;
    if (mkdir(prefix.c_str(), 0755) != 0 && errno != EEXIST) {
      return get_file_error("create directory", prefix);
    }
    TWINWARP_RETURN_IF_ERROR(sync_parent_directory(prefix));
  }
  return absl::OkStatus();
}

absl::StatusOr<FileDescriptor> lock_directory(
    const std::filesystem::path& directory, int timeout_ms) {
  constexpr int kPollIntervalMs = 10;
  TWINWARP_ASSIGN_OR_RETURN(FileDescriptor lock,
                            open_file(directory, O_RDONLY | O_DIRECTORY));
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return get_file_error("lock", directory);
    if (timeout_ms <= 0) {
      return absl::AlreadyExistsError(fmt::format(
          "directory \"{}\" is in use by another process", directory.string()));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(kPollIntervalMs));
    timeout_ms -= kPollIntervalMs;
  }
  return lock;
}

}  // namespace twinwarp
