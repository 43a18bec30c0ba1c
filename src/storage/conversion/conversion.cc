#include "storage/conversion/conversion.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/compression.h"
#include "storage/conversion/salvage.h"
#include "storage/key_mirror.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kCopyBatchBytes = std::size_t{64} << 10;
// Format 1 had its database directly in the directory.
constexpr std::string_view kFormat2DatabaseName = "state";
constexpr std::string_view kFormat2MirrorName = "genesis";

absl::StatusOr<bool> has_entry(const fs::path& directory,
                               std::string_view name) {
  TWINWARP_ASSIGN_OR_RETURN(const auto entries, list_directory(directory));
  return std::ranges::binary_search(entries, directory / name);
}

absl::Status build_database(
    const fs::path& target,
    absl::FunctionRef<absl::Status(EntrySink)> produce) {
  TWINWARP_RETURN_IF_ERROR(remove_tree(target));
  TWINWARP_RETURN_IF_ERROR(Database::create_files(target));
  TWINWARP_ASSIGN_OR_RETURN(const auto database, Database::open(target));
  WriteBatch batch;
  std::size_t batch_bytes = 0;
  TWINWARP_RETURN_IF_ERROR(
      produce([&](std::string_view key, std::string_view value) {
        batch.put(std::string(key), std::string(value));
        batch_bytes += key.size() + value.size();
        if (batch_bytes < kCopyBatchBytes) return absl::OkStatus();
        batch_bytes = 0;
        return database->write(std::exchange(batch, {}));
      }));
  return database->write(batch);
}

absl::Status copy_intact_entries(const fs::path& directory, EntrySink sink) {
  const auto reader = open_earlier_layout(directory);
  if (absl::IsNotFound(reader.status())) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(reader.status());
  spdlog::info("converting the database in {}", directory.string());
  absl::Status status;
  TWINWARP_RETURN_IF_ERROR(
      (*reader)->scan("", "\xff", [&](auto key, auto value) {
        status = sink(key, value);
        return status.ok();
      }));
  return status;
}

absl::Status convert_database(const fs::path& directory,
                              const fs::path& target) {
  absl::Status status = build_database(target, [&](EntrySink sink) {
    return copy_intact_entries(directory, sink);
  });
  if (!absl::IsDataLoss(status)) return status;
  TWINWARP_ASSIGN_OR_RETURN(const bool is_format_2,
                            has_entry(directory, kFormat2DatabaseName));
  const fs::path source =
      is_format_2 ? directory / kFormat2DatabaseName : directory;
  // An interrupted write or flush also leads here.
  spdlog::warn("converting the readable entries in {}: {}", source.string(),
               std::string(status.message()));
  return build_database(target, [&](EntrySink sink) {
    TWINWARP_RETURN_IF_ERROR(salvage_database(source, sink));
    return sink(kSalvagedKey, "");
  });
}

// Deletes each table once its segments are durable, so that the move needs
// little free space.
absl::Status migrate_segments(const fs::path& source,
                              SegmentDirectory& segments) {
  const auto write_segment = [&](std::string_view key, std::string_view value) {
    // The earlier key had the index before the LP.
    return segments.write_segment(
        encode_key(kSegmentPrefix, {decode_key(key, 1), decode_key(key, 0)}),
        value);
  };
  TWINWARP_ASSIGN_OR_RETURN(const auto tables,
                            list_numbered_files(source, ".sst"));
  for (const auto& [number, path] : tables) {
    TWINWARP_RETURN_IF_ERROR(
        salvage_table(path, kSegmentFamily, write_segment));
    TWINWARP_RETURN_IF_ERROR(segments.sync_segments());
    TWINWARP_RETURN_IF_ERROR(remove_tree(path));
  }
  TWINWARP_RETURN_IF_ERROR(salvage_logs(source, kSegmentFamily, write_segment));
  return segments.sync_segments();
}

absl::StatusOr<std::vector<fs::path>> list_rocksdb_files(
    const fs::path& directory) {
  TWINWARP_ASSIGN_OR_RETURN(auto paths, list_directory(directory));
  std::erase_if(paths, [](const fs::path& path) {
    const std::string name = path.filename();
    return !(name.ends_with(".sst") || name.ends_with(".log") ||
             name.starts_with("MANIFEST-") || name.starts_with("OPTIONS-") ||
             name == "CURRENT" || name == "IDENTITY");
  });
  return paths;
}

// They would take `directory` for a damaged database, and start empty.
absl::Status block_earlier_releases(const fs::path& directory) {
  // A lock file that cannot be opened stops format 1 before any change.
  const fs::path lock = directory / "LOCK";
  if (std::error_code ignored; !fs::is_directory(lock, ignored)) {
    TWINWARP_RETURN_IF_ERROR(remove_tree(lock));
    TWINWARP_RETURN_IF_ERROR(create_directories_durably(lock));
  }
  // Format 2 reads the format version from its mirror.
  const std::string refusal = compress_bytes(encode_mirror_entry("gf", "3"));
  const fs::path earlier_mirror = directory / kFormat2MirrorName;
  TWINWARP_ASSIGN_OR_RETURN(
      const std::string mirror,
      read_blocks(earlier_mirror, BlockReader::Source::kPageCache));
  if (mirror == refusal) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(write_file_durably(directory / kMirrorName, mirror));
  return write_file_durably(earlier_mirror, refusal);
}

}  // namespace

// The rename makes creation atomic, so a database that lacks a file is known to
// be damaged.
absl::Status prepare_database(const fs::path& directory,
                              SegmentDirectory& segments) {
  TWINWARP_ASSIGN_OR_RETURN(const bool has_database,
                            has_entry(directory, kDatabaseName));
  if (!has_database) {
    const fs::path target = directory / kDatabaseName;
    const fs::path temporary = target.string() + ".new";
    TWINWARP_RETURN_IF_ERROR(convert_database(directory, temporary));
    TWINWARP_RETURN_IF_ERROR(block_earlier_releases(directory));
    TWINWARP_RETURN_IF_ERROR(rename_durably(temporary, target));
  }
  TWINWARP_RETURN_IF_ERROR(sync_path(directory));
  TWINWARP_RETURN_IF_ERROR(remove_tree(directory / kFormat2DatabaseName));
  for (const char* name : {"state.old", "state.new"}) {
    TWINWARP_RETURN_IF_ERROR(remove_tree(directory / name));
  }
  TWINWARP_ASSIGN_OR_RETURN(const auto old_files,
                            list_rocksdb_files(directory));
  if (old_files.empty()) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(migrate_segments(directory, segments));
  for (const fs::path& path : old_files) {
    TWINWARP_RETURN_IF_ERROR(remove_tree(path));
  }
  return sync_path(directory);
}

absl::StatusOr<std::unique_ptr<RocksDbReader>> open_earlier_layout(
    const fs::path& directory) {
  const absl::Status absent =
      absl::NotFoundError("there is no database of an earlier format");
  TWINWARP_ASSIGN_OR_RETURN(const bool is_converted,
                            has_entry(directory, kDatabaseName));
  if (is_converted) return absent;
  const fs::path state = directory / kFormat2DatabaseName;
  TWINWARP_ASSIGN_OR_RETURN(const bool has_state,
                            has_entry(directory, kFormat2DatabaseName));
  TWINWARP_ASSIGN_OR_RETURN(const bool was_salvaging,
                            has_entry(directory, "state.old"));
  if (!has_state && was_salvaging) {
    TWINWARP_RETURN_IF_ERROR(rename_durably(directory / "state.new", state));
  }
  if (has_state || was_salvaging) {
    return RocksDbReader::open(state, RocksDbReader::LogDamage::kFails);
  }
  TWINWARP_ASSIGN_OR_RETURN(const auto old_files,
                            list_rocksdb_files(directory));
  if (old_files.empty()) return absent;
  // A power loss may have torn the last record on every node, and a voter's
  // record of format 1 is not usable after a salvage.
  return RocksDbReader::open(directory, RocksDbReader::LogDamage::kEndsLog);
}

}  // namespace twinwarp
