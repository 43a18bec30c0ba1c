#include "storage/zero_filled_log.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <unistd.h>

#include "base/files.h"

namespace twinwarp {
namespace {

// A multiple of the 32 KiB blocks of a log.
constexpr std::size_t kExtensionBytes = 256 * 1024;

class ZeroFilledFile : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  // `descriptor` refers to the same file as `file`, which is empty.
  ZeroFilledFile(std::unique_ptr<rocksdb::FSWritableFile> file,
                 FileDescriptor descriptor)
      : FSWritableFileOwnerWrapper(std::move(file)),
        descriptor_(std::move(descriptor)) {}

  using FSWritableFileOwnerWrapper::Append;
  rocksdb::IOStatus Append(const rocksdb::Slice& data,
                           const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* debug) override {
    data_size_ += data.size();
    if (data_size_ > file_size_) {
      const std::string zeros(kExtensionBytes - data_size_ % kExtensionBytes,
                              '\0');
      file_size_ = data_size_ + zeros.size();
      // Without the zeros, appending is only slower.
      std::ignore =
          pwrite(descriptor_.get(), zeros.data(), zeros.size(), data_size_);
    }
    return target()->Append(data, options, debug);
  }

 private:
  const FileDescriptor descriptor_;
  std::size_t data_size_ = 0;
  std::size_t file_size_ = 0;
};

class ZeroFilledLogFileSystem : public rocksdb::FileSystemWrapper {
 public:
  ZeroFilledLogFileSystem() : FileSystemWrapper(Default()) {}

  const char* Name() const override { return "ZeroFilledLogFileSystem"; }

  rocksdb::IOStatus NewWritableFile(
      const std::string& path, const rocksdb::FileOptions& options,
      std::unique_ptr<rocksdb::FSWritableFile>* file,
      rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status =
        target()->NewWritableFile(path, options, file, debug);
    if (!status.ok() || !path.ends_with(".log")) return status;
    absl::StatusOr<FileDescriptor> descriptor = open_file(path, O_WRONLY);
    if (!descriptor.ok()) {
      return rocksdb::IOStatus::IOError(descriptor.status().ToString());
    }
    *file = std::make_unique<ZeroFilledFile>(std::move(*file),
                                             *std::move(descriptor));
    return status;
  }
};

}  // namespace

rocksdb::Env* get_zero_filled_log_environment() {
  // Never destroyed, like the default environment's threads that use it.
  static rocksdb::Env* const environment =
      rocksdb::NewCompositeEnv(std::make_shared<ZeroFilledLogFileSystem>())
          .release();
  return environment;
}

}  // namespace twinwarp
