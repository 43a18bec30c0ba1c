#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/status.h"
#include "storage/log_files.h"
#include "storage/storage.h"
#include "storage/value_files.h"

namespace twinwarp {

namespace pb {
class Manifest;
}

using EntryVisitor =
    absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

// An ordered key-value store for values that are mostly short-lived. Every
// write is a record of one append-only log, and memory has only the keys. A
// value that outlives its log file moves to a file of its own, so nothing is
// compacted.
//
// The calls block, and are thread-safe except as noted. An error is kDataLoss
// if the files are damaged, and kUnavailable if a later attempt may succeed, as
// on a full disk.
class Database {
 public:
  // Creates the files of an empty database in the absent `directory`.
  static absl::Status create_files(const std::filesystem::path& directory);
  // Reads the whole log. If something is missing, other than an interrupted
  // last record, or after mark_damaged, it keeps all that is readable and adds
  // kSalvagedKey.
  static absl::StatusOr<std::unique_ptr<Database>> open(
      const std::filesystem::path& directory);

  bool is_salvaged() const { return is_salvaged_; }
  absl::Status mark_damaged() const;

  // Applies the operations atomically and durably.
  absl::Status write(std::span<const OperationView> operations);
  absl::Status write(const WriteBatch& batch);

  absl::StatusOr<std::optional<std::string>> read(std::string_view key);
  std::vector<std::string> list_keys(std::string_view begin,
                                     std::string_view end);
  // As Storage::scan.
  absl::Status scan(std::string_view begin, std::string_view end,
                    EntryVisitor visit);

  // One thread calls these periodically.
  // Frees the log files that are no longer needed, and prepares the next.
  // It moves a bounded number of values, and continues in the next call.
  absl::Status maintain_files();
  bool is_moving_values() const { return retirement_.has_value(); }
  // Verifies, on the device, the next log file and the next value files.
  absl::Status verify_next_files();

 private:
  struct Location {
    // Of the value in the log. The file number is 0 for a value file.
    RecordAddress address;
    std::uint64_t size = 0;
    std::uint64_t checksum = 0;
  };
  struct FileUsage {
    std::uint64_t first_sequence = 0;
    std::uint64_t record_count = 0;
    std::uint64_t size = 0;
    // Of the current entries with kLogPrefix, which their owner will erase.
    std::uint64_t transient_bytes = 0;
  };
  // The progress of moving the values out of the files before end_number.
  struct Retirement {
    std::uint64_t end_number = 0;
    std::string last_key;
  };
  using Index = absl::btree_map<std::string, Location, std::less<>>;

  explicit Database(std::filesystem::path directory);

  // In database_recovery.cc.
  static absl::Status write_manifest(const std::filesystem::path& directory,
                                     const pb::Manifest& manifest);
  absl::Status recover_index();
  absl::Status replay_log(std::uint64_t first_number, absl::Status& damage);
  absl::Status salvage_entries();

  // These three require write_mutex_.
  absl::Status append_record(std::span<const OperationView> operations);
  absl::Status start_next_file();
  void apply_record(const StoredRecord& record);

  std::optional<Location> find_location(std::string_view key);
  absl::StatusOr<std::string> read_location(std::string_view key,
                                            const Location& location) const;

  // In database_maintenance.cc. `end_number` is the first log file to keep.
  std::optional<std::uint64_t> find_retirable_end();
  absl::Status continue_retirement(const Retirement& retirement);
  absl::Status retire_files(std::uint64_t end_number);
  absl::Status append_again(std::span<const std::string> keys);
  absl::Status move_to_value_file(const std::string& key,
                                  const Location& location);
  absl::Status verify_next_log_file();

  const std::filesystem::path directory_;
  const ValueFiles values_;
  bool is_salvaged_ = false;

  // Guards the appends to log_, and next_order_.
  std::mutex write_mutex_;
  LogFiles log_;
  RecordOrder next_order_;
  // The first failed append. Its record may be partly or wholly on the disk.
  absl::Status write_status_;

  // Held shared from finding a location until it is read.
  std::shared_mutex readers_mutex_;
  // Guards the next two members. Never held during I/O.
  std::mutex index_mutex_;
  Index index_;
  // By number. The last is the one that is being written.
  std::map<std::uint64_t, FileUsage> files_;

  // Only the maintaining thread uses these.
  std::optional<Retirement> retirement_;
  std::set<std::string> value_file_keys_;
  std::uint64_t verified_file_number_ = 0;
  std::string next_verified_key_;
};

}  // namespace twinwarp
