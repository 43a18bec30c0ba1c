#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "storage/segment_file.h"
#include "storage/storage.h"

namespace twinwarp {

// The sealed segments of a node, in a directory of SegmentFiles for each LP.
// The calls block. They fail only with kUnavailable, and never for damage.
class SegmentDirectory {
 public:
  explicit SegmentDirectory(std::filesystem::path root)
      : root_(std::move(root)) {}

  // Only one thread may call these four. Keys are segment keys. A `prefix`
  // requires a single segment.
  absl::Status write_segment(std::string_view key, std::string_view segment);
  absl::Status write_segments(std::uint64_t lp, SegmentViews segments,
                              const SpilledPrefix& prefix = {});
  absl::Status erase_segments(std::string_view begin, std::string_view end);
  // Makes the earlier write_segment calls durable.
  absl::Status sync_segments();

  // Thread-safe.
  absl::StatusOr<SegmentFile> open_segment_file(
      std::uint64_t lp, std::uint64_t index,
      BlockReader::Source source = BlockReader::Source::kPageCache) const;
  absl::StatusOr<std::optional<std::string>> read_segment(
      std::string_view key) const;
  // Also replaces the file's table if that is damaged.
  absl::StatusOr<VerifyResult> verify_segments(const VerifyRequest& request);
  // Deletes one of the files that erase_segments has moved to the trash,
  // because deleting all would delay writes. Returns false if there is none.
  absl::StatusOr<bool> delete_trash_file();

 private:
  std::filesystem::path get_file_path(std::uint64_t lp,
                                      std::uint64_t index) const;
  absl::Status erase_lp_segments(std::uint64_t lp,
                                 const std::filesystem::path& directory,
                                 std::uint64_t begin, std::uint64_t end);
  absl::Status move_to_trash(const std::filesystem::path& path);

  const std::filesystem::path root_;
  // Held while a file is changed.
  std::mutex mutex_;
  std::set<std::filesystem::path> unsynced_files_;
  std::set<std::filesystem::path> unsynced_directories_;
  // For each LP, the file that was written last, whose directory entries this
  // process has synced. A killed predecessor may not have done so.
  std::map<std::uint64_t, std::filesystem::path> linked_files_;
  // The LPs that may have a directory, from the first erasure of several LPs
  // on. A node erases hundreds of such ranges in each epoch.
  std::optional<std::set<std::uint64_t>> stored_lps_;
};

}  // namespace twinwarp
