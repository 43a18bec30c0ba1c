#include "storage/conversion/rocksdb_support.h"

#include <rocksdb/env.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cstdarg>

#include "absl/strings/match.h"

namespace twinwarp {
namespace {

// Replaces RocksDB's LOG file, which would grow in the data directory.
class WarningLogger : public rocksdb::Logger {
 public:
  WarningLogger() : Logger(rocksdb::InfoLogLevel::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::warn("rocksdb: {}", text.data());
  }
};

}  // namespace

rocksdb::Options create_rocksdb_options() {
  rocksdb::Options options;
  options.info_log = std::make_shared<WarningLogger>();
  options.max_open_files = 256;
  options.max_file_opening_threads = 1;
  options.track_and_verify_wals_in_manifest = true;
  options.wal_recovery_mode =
      rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  options.level_compaction_dynamic_level_bytes = true;
  return options;
}

rocksdb::Options create_table_reader_options() {
  rocksdb::Options options = create_rocksdb_options();
  // It would warn that no MANIFEST confirms the identity of the table.
  options.info_log = nullptr;
  return options;
}

bool is_read_error(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  return text.find("While pread") != std::string::npos ||
         text.find("While reading") != std::string::npos;
}

absl::Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  const std::string text = status.ToString();
  const auto contains = [&text](const char* part) {
    return absl::StrContains(text, part);
  };
  // RocksDB reports any failure to open a table as corruption, even a lack of
  // file descriptors or of permission.
  const bool is_access_error =
      contains("While open a file") && !contains("No such file");
  // A missing CURRENT file is reported as InvalidArgument, and an unreadable
  // sector like any other I/O error.
  const bool is_damaged = status.IsCorruption() || status.IsPathNotFound() ||
                          status.IsNotFound() || status.IsInvalidArgument() ||
                          status.IsNotSupported() || is_read_error(status);
  return is_damaged && !is_access_error ? absl::DataLossError(text)
                                        : absl::UnavailableError(text);
}

}  // namespace twinwarp
