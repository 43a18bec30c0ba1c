#pragma once

#include <cstddef>
#include <filesystem>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "storage/file_io.h"

namespace twinwarp {

// A directory with one checksummed file for each key. The calls block.
class ValueFiles {
 public:
  // A file's name is its key in hexadecimal.
  static constexpr std::size_t kMaxKeySize = 100;

  explicit ValueFiles(std::filesystem::path directory)
      : directory_(std::move(directory)) {}

  absl::StatusOr<std::set<std::string>> list_keys() const;
  // Fails with kDataLoss if the file is absent or damaged.
  absl::StatusOr<std::string> read_value(std::string_view key,
                                         BlockReader::Source source) const;
  // Atomic and durable.
  // Returns the status of read_value, for a caller that discards a damaged
  // value. It first waits several seconds for an unreadable file.
  absl::Status confirm_value(std::string_view key) const;
  absl::Status write_value(std::string_view key, std::string_view value) const;
  absl::Status remove_value(std::string_view key) const;

 private:
  std::filesystem::path get_file_path(std::string_view key) const;

  const std::filesystem::path directory_;
};

}  // namespace twinwarp
