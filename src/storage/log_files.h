#pragma once

#include <atomic>
#include <boost/align/aligned_allocator.hpp>
#include <boost/core/noinit_adaptor.hpp>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/file_io.h"
#include "storage/log_record.h"

namespace twinwarp {

// The numbered files of an append-only log. A file is written or reused in
// advance, so an append changes no metadata and is one system call. The calls
// block. journal/append-only-log.md has the measurements.
class LogFiles {
 public:
  // A file is larger only if its one record is. A short log has smaller files.
  static constexpr std::uint64_t kMaxFileSize = 4 << 20;

  explicit LogFiles(std::filesystem::path directory)
      : directory_(std::move(directory)) {}

  // Thread-safe.
  std::filesystem::path get_file_path(std::uint64_t number) const;

  // One thread at a time may call these four. open_end must be the first, and
  // none may follow a failure.
  absl::Status open_end(RecordAddress end);
  RecordAddress get_end() const { return end_; }
  // Whether a record of `size` bytes belongs into the current file.
  bool has_room(std::uint64_t size) const {
    return end_.offset == 0 || end_.offset + size <= capacity_;
  }
  absl::Status append_durably(std::string_view bytes);

  // One other thread may call these two.
  // Creates the file after the current one, unless it exists.
  absl::Status prepare_next_file();
  // Deletes the files before `end_number`, or keeps them for prepare_next_file.
  absl::Status recycle_files(std::uint64_t end_number);

 private:
  const std::filesystem::path directory_;
  FileDescriptor file_;
  std::filesystem::path path_;
  RecordAddress end_;
  std::uint64_t capacity_ = kMaxFileSize;
  // The bytes from the last block boundary to end_.
  std::vector<char, boost::noinit_adaptor<
                        boost::alignment::aligned_allocator<char, kBlockSize>>>
      buffer_;
  std::atomic<std::uint64_t> next_number_ = 0;
  // A file whose directory entry is durable.
  std::atomic<std::uint64_t> prepared_number_ = 0;
};

}  // namespace twinwarp
