#include "storage/value_files.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "storage/log_record.h"

namespace twinwarp {

std::filesystem::path ValueFiles::get_file_path(std::string_view key) const {
  return directory_ / absl::BytesToHexString({key.data(), key.size()});
}

absl::StatusOr<std::set<std::string>> ValueFiles::list_keys() const {
  TWINWARP_ASSIGN_OR_RETURN(const auto paths, list_directory(directory_));
  std::set<std::string> keys;
  for (const std::filesystem::path& path : paths) {
    const std::string name = path.filename();
    if (std::ranges::all_of(name, absl::ascii_isxdigit)) {
      keys.insert(absl::HexStringToBytes(name));
    }
  }
  return keys;
}

absl::StatusOr<std::string> ValueFiles::read_value(
    std::string_view key, BlockReader::Source source) const {
  TWINWARP_ASSIGN_OR_RETURN(const std::string file,
                            read_blocks(get_file_path(key), source));
  absl::StatusOr<std::string> value = absl::DataLossError(
      get_file_path(key).string() + " is absent or damaged");
  visit_intact_records(0, file, [&](const StoredRecord& record) {
    if (record.operations.at(0).key == key) {
      value = std::string(record.operations[0].argument);
    }
  });
  return value;
}

absl::Status ValueFiles::confirm_value(std::string_view key) const {
  constexpr int kMaxAttemptCount = 10;
  constexpr auto kSource = BlockReader::Source::kDevice;
  for (int count = 0;
       count < kMaxAttemptCount &&
       !read_blocks(get_file_path(key), kSource, UnreadableFile::kFails).ok();
       ++count) {
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  return read_value(key, kSource).status();
}

absl::Status ValueFiles::write_value(std::string_view key,
                                     std::string_view value) const {
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory_));
  const OperationView put = {WriteBatch::Operation::Type::kPut, key, value};
  return write_file_durably(get_file_path(key),
                            encode_log_record({}, {}, {&put, 1}));
}

absl::Status ValueFiles::remove_value(std::string_view key) const {
  return remove_tree(get_file_path(key));
}

}  // namespace twinwarp
