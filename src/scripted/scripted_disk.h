#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "storage/storage.h"

namespace twinwarp::scripted {

using DiskImage = std::map<std::string, std::string, std::less<>>;

// A disk in memory whose writes become durable only in sync_writes.
class ScriptedDisk : public Storage {
 public:
  void write(WriteBatch batch, std::function<void()> on_durable) override {
    unsynced_.emplace_back(std::move(batch), std::move(on_durable));
  }
  std::optional<std::string> read(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end,
            absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      override;
  DiskSpace get_space() override {
    return {.free_bytes = is_full ? 0 : free_bytes, .total_bytes = total_bytes};
  }
  bool is_pacing() const override { return is_ingest_heavy; }

  // Makes the writes so far durable, unless is_stalled.
  void sync_writes();
  bool has_unsynced_writes() const { return !unsynced_.empty(); }
  void drop_unsynced_writes() { unsynced_.clear(); }

  // The durable contents.
  DiskImage image;
  bool is_stalled = false;
  // Delays only the replica log, which other writes overtake.
  bool is_log_stalled = false;
  // Reports no free space, but still writes.
  bool is_full = false;
  std::uint64_t free_bytes = kSizeBytes;
  std::uint64_t total_bytes = kSizeBytes;
  bool is_ingest_heavy = false;
  // Sealed segments read as absent.
  bool hides_segments = false;

 private:
  static constexpr std::uint64_t kSizeBytes = std::uint64_t{1} << 40;

  std::deque<std::pair<WriteBatch, std::function<void()>>> unsynced_;
};

}  // namespace twinwarp::scripted
