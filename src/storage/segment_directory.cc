#include "storage/segment_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <future>
#include <limits>
#include <utility>

#include "base/check.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxIndex = std::numeric_limits<std::uint64_t>::max();
constexpr std::string_view kTrashName = "trash";

absl::Status create_directory_unsynced(const fs::path& directory) {
  if (mkdir(directory.c_str(), 0755) == 0 || errno == EEXIST) {
    return absl::OkStatus();
  }
  return get_file_error("create directory", directory);
}

// Each sync flushes the device's cache, and concurrent ones share a flush. At a
// version switch, commit waits for a file of every LP.
absl::Status sync_concurrently(const std::set<fs::path>& path_set) {
  constexpr std::size_t kMaxThreadCount = 16;
  const std::vector<fs::path> paths(path_set.begin(), path_set.end());
  std::atomic<std::size_t> next_index = 0;
  const auto sync_remaining = [&]() -> absl::Status {
    for (std::size_t index = 0; (index = next_index++) < paths.size();)
      TWINWARP_RETURN_IF_ERROR(sync_path(paths[index]));
    return absl::OkStatus();
  };
  std::vector<std::future<absl::Status>> results;
  // The default policy defers the call if no thread can be created.
  while (results.size() + 1 < std::min(paths.size(), kMaxThreadCount))
    results.push_back(std::async(sync_remaining));
  absl::Status status = sync_remaining();
  for (auto& result : results) status.Update(result.get());
  return status;
}

}  // namespace

fs::path SegmentDirectory::get_file_path(std::uint64_t lp,
                                         std::uint64_t index) const {
  return root_ / std::to_string(lp) /
         std::to_string(index - index % kSegmentsPerFile);
}

absl::StatusOr<SegmentFile> SegmentDirectory::open_segment_file(
    std::uint64_t lp, std::uint64_t index, BlockReader::Source source) const {
  return SegmentFile::open(get_file_path(lp, index), lp, index, source);
}

absl::Status SegmentDirectory::write_segment(std::string_view key,
                                             std::string_view segment) {
  return write_segments(decode_key(key, 0), {{decode_key(key, 1), segment}});
}

absl::Status SegmentDirectory::write_segments(std::uint64_t lp,
                                              SegmentViews segments,
                                              const SpilledPrefix& prefix) {
  TWINWARP_CHECK(prefix.empty() || segments.size() == 1);
  const std::uint64_t index = segments.begin()->first;
  const fs::path path = get_file_path(lp, index);
  const std::lock_guard lock(mutex_);
  TWINWARP_ASSIGN_OR_RETURN(SegmentFile file, open_segment_file(lp, index));
  const fs::path directory = path.parent_path();
  const auto [linked_file, is_first_write] = linked_files_.emplace(lp, path);
  if (is_first_write || access(directory.c_str(), F_OK) != 0) {
    TWINWARP_RETURN_IF_ERROR(create_directory_unsynced(root_));
    TWINWARP_RETURN_IF_ERROR(create_directory_unsynced(directory));
    unsynced_directories_.insert({directory, root_, root_.parent_path()});
  } else if (linked_file->second != path || file.is_empty()) {
    unsynced_directories_.insert(directory);
  }
  linked_file->second = path;
  if (stored_lps_) stored_lps_->insert(lp);
  unsynced_files_.insert(path);
  if (std::ranges::any_of(segments, [&](const auto& entry) {
        return file.has_segment(entry.first);
      })) {
    // An intact record stays listed, because a crash could tear its successor.
    TWINWARP_ASSIGN_OR_RETURN(
        const SegmentFile on_device,
        open_segment_file(lp, index, BlockReader::Source::kDevice));
    for (const auto& [stored_index, segment] : SegmentViews(segments)) {
      TWINWARP_ASSIGN_OR_RETURN(
          const bool is_stored,
          on_device.has_equal_segment(stored_index, prefix, segment));
      if (is_stored) segments.erase(stored_index);
    }
  }
  return segments.empty() ? absl::OkStatus()
                          : file.append_segments(segments, prefix);
}

absl::Status SegmentDirectory::sync_segments() {
  if (unsynced_files_.size() > 1) {
    // Lets the device write all files in parallel.
    for (const fs::path& path : unsynced_files_) {
      TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor file,
                                open_file(path, O_RDONLY));
      sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    }
  }
  for (auto* paths : {&unsynced_files_, &unsynced_directories_}) {
    TWINWARP_RETURN_IF_ERROR(sync_concurrently(std::exchange(*paths, {})));
  }
  return absl::OkStatus();
}

absl::Status SegmentDirectory::erase_segments(std::string_view begin,
                                              std::string_view end) {
  // The unsynced paths may be about to move.
  TWINWARP_RETURN_IF_ERROR(sync_segments());
  const std::lock_guard lock(mutex_);
  const std::uint64_t first_lp = decode_key(begin, 0);
  const std::uint64_t last_lp = decode_key(end, 0);
  if (first_lp == last_lp) {
    return erase_lp_segments(first_lp, root_ / std::to_string(first_lp),
                             decode_key(begin, 1), decode_key(end, 1));
  }
  if (!stored_lps_) {
    TWINWARP_ASSIGN_OR_RETURN(const auto lps, list_numbered_files(root_));
    stored_lps_.emplace();
    for (const auto& [lp, directory] : lps) stored_lps_->insert(lp);
  }
  for (auto lp = stored_lps_->lower_bound(first_lp);
       lp != stored_lps_->end() && *lp <= last_lp;) {
    const std::uint64_t begin_index =
        *lp == first_lp ? decode_key(begin, 1) : 0;
    const std::uint64_t end_index =
        *lp == last_lp ? decode_key(end, 1) : kMaxIndex;
    TWINWARP_RETURN_IF_ERROR(erase_lp_segments(*lp, root_ / std::to_string(*lp),
                                               begin_index, end_index));
    lp = begin_index == 0 && end_index == kMaxIndex ? stored_lps_->erase(lp)
                                                    : std::next(lp);
  }
  return absl::OkStatus();
}

absl::Status SegmentDirectory::erase_lp_segments(std::uint64_t lp,
                                                 const fs::path& directory,
                                                 std::uint64_t begin,
                                                 std::uint64_t end) {
  if (begin >= end) return absl::OkStatus();
  if (begin == 0 && end == kMaxIndex) {
    return move_to_trash(directory);
  }
  TWINWARP_ASSIGN_OR_RETURN(const auto files, list_numbered_files(directory));
  for (const auto& [first_index, path] : files) {
    const std::uint64_t end_index = first_index + kSegmentsPerFile;
    if (end_index <= begin || end <= first_index) continue;
    if (begin <= first_index && end_index <= end) {
      TWINWARP_RETURN_IF_ERROR(move_to_trash(path));
      continue;
    }
    TWINWARP_ASSIGN_OR_RETURN(SegmentFile file,
                              open_segment_file(lp, first_index));
    TWINWARP_RETURN_IF_ERROR(file.erase_segments(begin, end));
  }
  return absl::OkStatus();
}

absl::Status SegmentDirectory::move_to_trash(const fs::path& path) {
  struct stat status {};
  const fs::path trash = root_ / kTrashName;
  // The inode number is a unique name.
  if (stat(path.c_str(), &status) == 0 &&
      create_directory_unsynced(trash).ok() &&
      rename(path.c_str(), (trash / std::to_string(status.st_ino)).c_str()) ==
          0) {
    return absl::OkStatus();
  }
  // A full disk may have no block for the new directory entry.
  return remove_tree(path);
}

absl::StatusOr<bool> SegmentDirectory::delete_trash_file() {
  const fs::path trash = root_ / kTrashName;
  fs::path path = trash;
  while (true) {
    std::error_code not_a_directory;
    const fs::directory_iterator entry(path, not_a_directory);
    if (entry == fs::directory_iterator()) break;
    path = entry->path();
  }
  if (path == trash) return false;
  TWINWARP_RETURN_IF_ERROR(remove_tree(path));
  return true;
}

absl::StatusOr<std::optional<std::string>> SegmentDirectory::read_segment(
    std::string_view key) const {
  const std::uint64_t index = decode_key(key, 1);
  TWINWARP_ASSIGN_OR_RETURN(const SegmentFile file,
                            open_segment_file(decode_key(key, 0), index));
  return file.read_segment(index);
}

absl::StatusOr<VerifyResult> SegmentDirectory::verify_segments(
    const VerifyRequest& request) {
  const auto open_on_device = [&] {
    return open_segment_file(request.lp, request.indexes.front(),
                             BlockReader::Source::kDevice);
  };
  TWINWARP_ASSIGN_OR_RETURN(SegmentFile file, open_on_device());
  if (file.has_damaged_table()) {
    // The table may only have been torn by a concurrent append.
    const std::lock_guard lock(mutex_);
    TWINWARP_ASSIGN_OR_RETURN(file, open_on_device());
    if (file.has_damaged_table()) {
      spdlog::error("rebuilding the damaged table of {}: {}",
                    get_file_path(request.lp, request.indexes.front()).string(),
                    file.write_table().ToString());
    }
  }
  VerifyResult result{.read_bytes = kBlockSize};
  std::optional<std::uint64_t> verified_index;
  for (const std::uint64_t index : request.indexes) {
    bool is_readable = file.has_segment(index);
    if (request.reads_contents &&
        !(verified_index && file.shares_record(index, file, *verified_index))) {
      const std::optional<SegmentDigest> digest = file.verify_segment(index);
      is_readable = digest.has_value();
      result.read_bytes += digest ? digest->size : 0;
      if (is_readable) verified_index = index;
    }
    if (!is_readable) result.unreadable_indexes.push_back(index);
  }
  if (result.unreadable_indexes.empty()) return result;
  // A concurrent write may have replaced and freed their records.
  const std::lock_guard lock(mutex_);
  TWINWARP_ASSIGN_OR_RETURN(const SegmentFile current, open_on_device());
  std::erase_if(result.unreadable_indexes, [&](std::uint64_t index) {
    return !current.shares_record(index, file, index) &&
           current.verify_segment(index);
  });
  return result;
}

}  // namespace twinwarp
