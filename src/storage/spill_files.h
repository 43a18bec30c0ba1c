#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>

#include "base/files.h"
#include "base/status.h"
#include "storage/storage.h"

namespace twinwarp {

// Implements Storage::spill_bytes with unnamed files that are never synced. The
// kernel frees a file once none of its ranges is in use. Not thread-safe.
class SpillFiles {
 public:
  // `fail_read` must throw.
  SpillFiles(std::filesystem::path directory, StatusCallback fail_read)
      : directory_(std::move(directory)), fail_read_(std::move(fail_read)) {}

  std::unique_ptr<SpilledBytes> spill_bytes(std::string_view bytes);

 private:
  class Range;

  const std::filesystem::path directory_;
  const StatusCallback fail_read_;
  std::weak_ptr<const FileDescriptor> file_;
  std::uint64_t file_size_ = 0;
};

}  // namespace twinwarp
