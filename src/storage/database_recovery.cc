// The part of Database that creates, opens and salvages its files.

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/compression.h"
#include "base/system_clock.h"
#include "storage/database.h"
#include "storage/storage.pb.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kManifestName = "manifest";
constexpr std::string_view kDamageMarkerName = "DAMAGED";

}  // namespace

absl::Status Database::write_manifest(const fs::path& directory,
                                      const pb::Manifest& manifest) {
  return write_file_durably(directory / kManifestName,
                            compress_bytes(manifest.SerializeAsString()));
}

absl::Status Database::create_files(const fs::path& directory) {
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory));
  pb::Manifest manifest;
  manifest.set_first_file_number(1);
  return write_manifest(directory, manifest);
}

absl::Status Database::mark_damaged() const {
  return write_file_durably(directory_ / kDamageMarkerName, "");
}

absl::StatusOr<std::unique_ptr<Database>> Database::open(
    const fs::path& directory) {
  std::unique_ptr<Database> database(new Database(directory));
  TWINWARP_RETURN_IF_ERROR(database->recover_index());
  return database;
}

absl::Status Database::recover_index() {
  absl::Status damage;
  TWINWARP_ASSIGN_OR_RETURN(const auto paths, list_directory(directory_));
  if (std::ranges::binary_search(paths, directory_ / kDamageMarkerName)) {
    damage = absl::DataLossError("damage was found before the restart");
  }
  TWINWARP_ASSIGN_OR_RETURN(value_file_keys_, values_.list_keys());
  TWINWARP_ASSIGN_OR_RETURN(
      const std::string compressed,
      read_blocks(directory_ / kManifestName, BlockReader::Source::kPageCache));
  pb::Manifest manifest;
  if (!manifest.ParseFromString(decompress_bytes(compressed).value_or("")) ||
      manifest.first_file_number() == 0) {
    damage.Update(absl::DataLossError("the manifest is absent or damaged"));
    manifest.set_first_file_number(1);
    *manifest.mutable_keys() = {value_file_keys_.begin(),
                                value_file_keys_.end()};
  }
  // The value of an unlisted file is erased, or is still in the log.
  for (const std::string& key : manifest.keys()) {
    if (value_file_keys_.contains(key)) {
      index_[key] = {};
    } else {
      damage.Update(absl::DataLossError("a value file is absent"));
    }
  }
  next_order_.sequence = manifest.first_sequence();
  TWINWARP_RETURN_IF_ERROR(replay_log(manifest.first_file_number(), damage));
  if (damage.ok()) return damage;
  spdlog::error("salvaging the database in {}: {}", directory_.string(),
                std::string(damage.message()));
  return salvage_entries();
}

absl::Status Database::replay_log(std::uint64_t first_number,
                                  absl::Status& damage) {
  TWINWARP_ASSIGN_OR_RETURN(const auto paths,
                            list_numbered_files(directory_, ".log"));
  files_[first_number].first_sequence = next_order_.sequence;
  const auto replay_record = [&](const StoredRecord& record) {
    const auto [number, offset] = record.address;
    if (record.order.generation < next_order_.generation) return;
    if (record.order.sequence != next_order_.sequence) {
      damage.Update(absl::DataLossError(
          fmt::format("the log lacks records before offset={} of file {}",
                      offset, number)));
    }
    files_.try_emplace(number,
                       FileUsage{.first_sequence = record.order.sequence});
    apply_record(record);
  };
  for (const auto& [number, path] : paths) {
    if (number < first_number) {
      TWINWARP_RETURN_IF_ERROR(remove_tree(path));
      continue;
    }
    TWINWARP_ASSIGN_OR_RETURN(const std::string file,
                              read_blocks(path, BlockReader::Source::kPageCache,
                                          UnreadableFile::kFails));
    visit_intact_records(number, file, replay_record);
  }
  // The time also exceeds the generations whose records are all unreadable.
  next_order_.generation = std::max<std::uint64_t>(
      next_order_.generation + 1, SystemClock().get_wall_time());
  return log_.open_end({files_.rbegin()->first, files_.rbegin()->second.size});
}

absl::Status Database::salvage_entries() {
  is_salvaged_ = true;
  for (const std::string& key : value_file_keys_) {
    const auto entry = index_.find(key);
    if (entry == index_.end() || entry->second.address.file_number != 0)
      continue;
    const absl::Status status = values_.confirm_value(key);
    if (!absl::IsDataLoss(status)) TWINWARP_RETURN_IF_ERROR(status);
    if (!status.ok()) index_.erase(entry);
  }
  TWINWARP_RETURN_IF_ERROR(start_next_file());
  WriteBatch batch;
  batch.put(std::string(kSalvagedKey), "");
  TWINWARP_RETURN_IF_ERROR(write(batch));
  TWINWARP_RETURN_IF_ERROR(retire_files(log_.get_end().file_number));
  TWINWARP_RETURN_IF_ERROR(remove_tree(directory_ / kDamageMarkerName));
  return sync_path(directory_);
}

}  // namespace twinwarp
