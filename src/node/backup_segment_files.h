#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <future>
#include <map>
#include <optional>
#include <vector>

#include "node/backup_archive.h"

namespace twinwarp {

// Stores the pb::BackupFile of each index and group of LPs. Those of
// kSegmentsPerFile consecutive indexes share a pack while they are small.
// Otherwise each has a single file, which takes precedence over a pack.
//
// A SegmentId addresses the pb::BackupFile that has, or would have, it. One
// pack of each group is cached, so the calls should be in index order.
class BackupSegmentFiles {
 public:
  // Bounds the memory, and what a run writes again, over all groups.
  static constexpr std::size_t kMaxPackedBytes = 16 << 20;

  explicit BackupSegmentFiles(const BackupArchive& archive)
      : archive_(archive) {}

  pb::BackupFile create_empty_file(SegmentIndex index) const;
  bool is_packed(SegmentId id) const;
  std::filesystem::path get_file_path(SegmentId id) const;
  absl::Status create_missing_error(SegmentId id) const;
  // Reads no file. Returns nothing for a missing one, and the mean for a pack.
  std::optional<std::uintmax_t> find_stored_size(SegmentId id) const;

  // Returns no entries if the file is missing, and kDataLoss if it is damaged.
  absl::StatusOr<pb::BackupFile> read_segments(SegmentId id);
  // The file is durable, and may be read or written again, after finish_writes.
  absl::Status write_segments(SegmentId id, pb::BackupFile file);
  absl::Status finish_writes();

 private:
  struct Pack {
    SegmentId first;
    absl::Status status;
    std::map<SegmentIndex, pb::BackupFile> files;
    std::size_t byte_count = 0;
    bool is_modified = false;
  };

  std::filesystem::path get_single_path(SegmentId id) const;
  std::filesystem::path get_pack_path(SegmentId id) const;
  absl::Status check_file(const pb::BackupFile& file, SegmentId id,
                          const std::filesystem::path& path) const;

  // Starts the write of the group's previous pack.
  absl::StatusOr<Pack*> load_pack(SegmentId id);
  absl::Status read_pack(Pack& pack) const;
  absl::Status write_pack(Pack& pack);
  // Moves the contents of `pack` to single files.
  absl::Status split_pack(Pack& pack);

  template <typename Message>
  absl::Status start_write(std::filesystem::path path, Message message);
  absl::Status wait_for_writes();

  const BackupArchive& archive_;
  // These two are by the first LP of a group. A pair has the first index of a
  // pack, and the result of is_packed.
  std::map<LpIndex, Pack> packs_;
  mutable std::map<LpIndex, std::pair<SegmentIndex, bool>> packed_flags_;
  // Files are written while the next ones are fetched, and share their syncs.
  std::vector<std::future<absl::Status>> pending_writes_;
  std::size_t pending_bytes_ = 0;
};

}  // namespace twinwarp
