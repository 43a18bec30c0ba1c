#include "node/backup_segment_files.h"

#include <fmt/format.h>

#include <utility>

#include "storage/file_io.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr LpIndex kGroupSize = BackupArchive::kGroupSize;
constexpr SegmentIndex kIndexesPerDirectory = 1000;
// The release of an earlier format must be able to restore its backup.
constexpr std::uint32_t kFirstFormatWithPacks = 5;
constexpr std::size_t kMaxPendingWriteCount = 64;
constexpr std::size_t kMaxPendingWriteBytes = 16 << 20;

SegmentId get_first_of_pack(SegmentId id) {
  return {id.lp / kGroupSize * kGroupSize,
          id.index / kSegmentsPerFile * kSegmentsPerFile};
}

}  // namespace

pb::BackupFile BackupSegmentFiles::create_empty_file(SegmentIndex index) const {
  pb::BackupFile file;
  file.set_cluster_id(archive_.genesis.cluster_id());
  file.set_index(index);
  return file;
}

bool BackupSegmentFiles::is_packed(SegmentId id) const {
  if (archive_.genesis.format_version() < kFirstFormatWithPacks) return false;
  const SegmentId first = get_first_of_pack(id);
  const auto [entry, is_new] = packed_flags_.try_emplace(first.lp);
  auto& [first_index, has_no_single_file] = entry->second;
  if (is_new || first_index != first.index) {
    entry->second = {first.index, true};
    for (id = first;
         has_no_single_file && id.index < first.index + kSegmentsPerFile;
         ++id.index) {
      has_no_single_file = !fs::exists(get_single_path(id));
    }
  }
  return has_no_single_file;
}

fs::path BackupSegmentFiles::get_file_path(SegmentId id) const {
  return is_packed(id) ? get_pack_path(id) : get_single_path(id);
}

fs::path BackupSegmentFiles::get_single_path(SegmentId id) const {
  return archive_.directory / fmt::format("segments/{}/{}-{}",
                                          id.index / kIndexesPerDirectory,
                                          id.index, id.lp / kGroupSize);
}

fs::path BackupSegmentFiles::get_pack_path(SegmentId id) const {
  return archive_.directory / fmt::format("segments/packs/{}-{}",
                                          get_first_of_pack(id).index,
                                          id.lp / kGroupSize);
}

absl::Status BackupSegmentFiles::create_missing_error(SegmentId id) const {
  return absl::DataLossError(fmt::format(
      "the backup lacks segment {} of LP {}: \"{}\" is missing or outdated",
      id.index, id.lp, get_file_path(id).string()));
}

std::optional<std::uintmax_t> BackupSegmentFiles::find_stored_size(
    SegmentId id) const {
  std::error_code error;
  const std::uintmax_t size = file_size(get_file_path(id), error);
  if (error) return std::nullopt;
  return is_packed(id) ? size / kSegmentsPerFile : size;
}

absl::Status BackupSegmentFiles::check_file(const pb::BackupFile& file,
                                            SegmentId id,
                                            const fs::path& path) const {
  if (file.cluster_id() == archive_.genesis.cluster_id() &&
      file.index() == id.index) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "\"{}\" belongs to another backup or has been renamed", path.string()));
}

absl::StatusOr<pb::BackupFile> BackupSegmentFiles::read_segments(SegmentId id) {
  if (const fs::path path = get_single_path(id); fs::exists(path)) {
    pb::BackupFile file;
    TWINWARP_RETURN_IF_ERROR(read_backup_message(path, file));
    TWINWARP_RETURN_IF_ERROR(check_file(file, id, path));
    return file;
  }
  TWINWARP_ASSIGN_OR_RETURN(const Pack* pack, load_pack(id));
  TWINWARP_RETURN_IF_ERROR(pack->status);
  const auto file = pack->files.find(id.index);
  return file == pack->files.end() ? create_empty_file(id.index) : file->second;
}

absl::Status BackupSegmentFiles::write_segments(SegmentId id,
                                                pb::BackupFile file) {
  TWINWARP_ASSIGN_OR_RETURN(Pack* const pack, load_pack(id));
  if (!absl::IsDataLoss(pack->status)) TWINWARP_RETURN_IF_ERROR(pack->status);
  pack->status = absl::OkStatus();
  const std::size_t group_count = (archive_.lp_count - 1) / kGroupSize + 1;
  const std::size_t size = file.ByteSizeLong();
  if (is_packed(id) &&
      (pack->byte_count + size) * group_count <= kMaxPackedBytes) {
    pb::BackupFile& stored = pack->files[id.index];
    pack->byte_count += size - stored.ByteSizeLong();
    stored = std::move(file);
    pack->is_modified = true;
    return absl::OkStatus();
  }
  TWINWARP_RETURN_IF_ERROR(split_pack(*pack));
  return start_write(get_single_path(id), std::move(file));
}

absl::Status BackupSegmentFiles::finish_writes() {
  absl::Status status;
  for (auto& [lp, pack] : std::exchange(packs_, {}))
    status.Update(write_pack(pack));
  status.Update(wait_for_writes());
  return status;
}

absl::StatusOr<BackupSegmentFiles::Pack*> BackupSegmentFiles::load_pack(
    SegmentId id) {
  const SegmentId first = get_first_of_pack(id);
  const auto [entry, is_new] = packs_.try_emplace(first.lp);
  Pack& pack = entry->second;
  if (!is_new && pack.first == first) return &pack;
  TWINWARP_RETURN_IF_ERROR(write_pack(pack));
  pack = {first};
  pack.status = read_pack(pack);
  return &pack;
}

absl::Status BackupSegmentFiles::read_pack(Pack& pack) const {
  const fs::path path = get_pack_path(pack.first);
  if (!fs::exists(path)) return absl::OkStatus();
  pb::BackupPack message;
  TWINWARP_RETURN_IF_ERROR(read_backup_message(path, message));
  for (pb::BackupFile& file : *message.mutable_files()) {
    const SegmentIndex index =
        pack.first.index + file.index() % kSegmentsPerFile;
    TWINWARP_RETURN_IF_ERROR(check_file(file, {pack.first.lp, index}, path));
    pack.byte_count += file.ByteSizeLong();
    pack.files[index] = std::move(file);
  }
  return absl::OkStatus();
}

absl::Status BackupSegmentFiles::write_pack(Pack& pack) {
  if (!std::exchange(pack.is_modified, false)) return absl::OkStatus();
  pb::BackupPack message;
  for (auto& [index, file] : pack.files) *message.add_files() = std::move(file);
  return start_write(get_pack_path(pack.first), std::move(message));
}

absl::Status BackupSegmentFiles::split_pack(Pack& pack) {
  const fs::path pack_path = get_pack_path(pack.first);
  if (!pack.files.empty() || fs::exists(pack_path)) {
    // A single file that an interrupted call has written is at least as new.
    for (const auto& [index, file] : pack.files) {
      if (const fs::path path = get_single_path({pack.first.lp, index});
          !fs::exists(path)) {
        TWINWARP_RETURN_IF_ERROR(start_write(path, file));
      }
    }
    TWINWARP_RETURN_IF_ERROR(wait_for_writes());
    TWINWARP_RETURN_IF_ERROR(remove_tree(pack_path));
    pack = {pack.first};
  }
  packed_flags_[pack.first.lp] = {pack.first.index, false};
  return absl::OkStatus();
}

template <typename Message>
absl::Status BackupSegmentFiles::start_write(fs::path path, Message message) {
  if (pending_writes_.size() == kMaxPendingWriteCount ||
      pending_bytes_ > kMaxPendingWriteBytes) {
    TWINWARP_RETURN_IF_ERROR(wait_for_writes());
  }
  pending_bytes_ += message.ByteSizeLong();
  pending_writes_.push_back(
      std::async(std::launch::async,
                 [path = std::move(path), message = std::move(message)] {
                   return write_backup_message(path, message);
                 }));
  return absl::OkStatus();
}

absl::Status BackupSegmentFiles::wait_for_writes() {
  pending_bytes_ = 0;
  absl::Status status;
  for (auto& write : std::exchange(pending_writes_, {}))
    status.Update(write.get());
  return status;
}

}  // namespace twinwarp
