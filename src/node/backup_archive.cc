#include "node/backup_archive.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/compression.h"
#include "base/files.h"
#include "cluster/settings.h"
#include "node/backup_reader.h"
#include "node/cluster_config.h"
#include "node/secrets.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kManifestFile = "manifest.json";
constexpr const char* kGenesisFile = "genesis";

absl::Status create_damage_error(const fs::path& path) {
  return absl::DataLossError(
      fmt::format("the backup file \"{}\" is damaged", path.string()));
}

}  // namespace

absl::Status write_backup_message(
    const fs::path& path, const google::protobuf::MessageLite& message) {
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
  return write_file_durably(path, compress_bytes(message.SerializeAsString()));
}

absl::Status read_backup_message(const fs::path& path,
                                 google::protobuf::MessageLite& message) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string compressed, read_file(path));
  const absl::StatusOr<std::string> bytes = decompress_bytes(compressed);
  return bytes.ok() && message.ParseFromString(*bytes)
             ? absl::OkStatus()
             : create_damage_error(path);
}

absl::StatusOr<BackupArchive> BackupArchive::open(
    const fs::path& directory, const pb::Genesis* cluster_genesis) {
  const fs::path path = directory / kManifestFile;
  if (!fs::exists(path)) {
    return absl::NotFoundError(
        fmt::format("\"{}\" is not a backup: it has no {}", directory.string(),
                    kManifestFile));
  }
  TWINWARP_ASSIGN_OR_RETURN(json manifest, read_json_file(path));
  if (!manifest.is_object() ||
      !manifest["format_version"].is_number_unsigned()) {
    return create_damage_error(path);
  }
  TWINWARP_RETURN_IF_ERROR(
      check_format_version(path.string(), manifest["format_version"]));
  // Releases that write the formats 1 to 3 store only four fields.
  constexpr std::size_t kOriginalFieldCount = 4;
  const bool has_checksum = manifest.size() > kOriginalFieldCount;
  const json checksum = manifest["sha256"];
  manifest.erase("sha256");
  if (has_checksum && checksum != compute_sha256(manifest.dump())) {
    return create_damage_error(path);
  }
  const auto read_time = [](const json& value) {
    return parse_time(value.is_string() ? value.get<std::string>() : "");
  };
  const absl::StatusOr<Time> first_time = read_time(manifest["first_time"]);
  const absl::StatusOr<Time> last_time = read_time(manifest["last_time"]);
  const json& lp_count = manifest["lp_count"];
  if (!first_time.ok() || !last_time.ok() || !lp_count.is_number_unsigned() ||
      lp_count.get<LpIndex>() == 0 || *first_time > *last_time) {
    return create_damage_error(path);
  }
  BackupArchive archive{.directory = directory,
                        .lp_count = lp_count,
                        .interval = {*first_time, *last_time}};
  if (absl::Status status = archive.read_genesis(); !status.ok()) {
    if (cluster_genesis == nullptr) return status;
    fmt::print(stderr, "warning: {}\n", std::string(status.message()));
    // read_segments refuses the files if it is that of another cluster.
    archive.genesis = *cluster_genesis;
  }
  if (*first_time < archive.genesis.start_time()) {
    return create_damage_error(path);
  }
  if (!has_checksum) {
    // Damage may have shortened the interval. A longer one lacks its files.
    archive.interval = BackupReader(archive).extend_interval(archive.interval);
    archive.records_time = archive.interval.last_time;
    return archive;
  }
  for (const json& interval : manifest.at("earlier_intervals")) {
    archive.earlier_intervals.push_back(
        {read_time(interval.at("first_time")).value(),
         read_time(interval.at("last_time")).value(),
         parse_duration(interval.at("retention").get<std::string>()).value()});
  }
  manifest.at("drained_addresses").get_to(archive.drained_addresses);
  manifest.at("next_verified_index").get_to(archive.next_verified_index);
  archive.directory_id = manifest.value("directory_id", 0U);
  // Releases that write the formats 4 and 5 lack these two.
  archive.records_time =
      read_time(manifest["records_time"]).value_or(*last_time);
  archive.table_files = manifest.value("table_files", archive.table_files);
  return archive;
}

bool BackupArchive::has_manifest() const {
  return fs::exists(directory / kManifestFile);
}

std::vector<BackupInterval> BackupArchive::list_intervals() const {
  std::vector<BackupInterval> intervals = earlier_intervals;
  intervals.push_back(interval);
  return intervals;
}

void BackupArchive::begin_interval(Time time) {
  interval.retention = genesis.settings().retention();
  earlier_intervals.push_back(std::exchange(interval, {time, time}));
}

json BackupArchive::describe_intervals() const {
  const auto describe_interval = [](BackupInterval times) {
    return json{{"first_time", format_time(times.first_time)},
                {"last_time", format_time(times.last_time)}};
  };
  json description = describe_interval(interval);
  json& earlier = description["earlier_intervals"] = json::array();
  for (const BackupInterval times : earlier_intervals) {
    earlier.emplace_back(describe_interval(times))["retention"] =
        format_duration(times.retention.value_or(0));
  }
  return description;
}

absl::StatusOr<pb::SeriesClaims> BackupArchive::read_series_claims() const {
  pb::SeriesClaims claims;
  if (fs::exists(directory / kSeriesClaimsFile)) {
    TWINWARP_RETURN_IF_ERROR(
        read_backup_message(directory / kSeriesClaimsFile, claims));
  }
  return claims;
}

absl::Status BackupArchive::write_series_claims(
    const pb::SeriesClaims& claims) const {
  return write_backup_message(directory / kSeriesClaimsFile, claims);
}

absl::Status BackupArchive::read_genesis() {
  return read_backup_message(directory / kGenesisFile, genesis);
}

absl::Status BackupArchive::write_genesis() const {
  return write_backup_message(directory / kGenesisFile, genesis);
}

absl::Status BackupArchive::write_manifest() const {
  json manifest = describe_intervals();
  manifest.update({{"format_version", genesis.format_version()},
                   {"lp_count", lp_count},
                   {"directory_id", directory_id},
                   {"drained_addresses", drained_addresses},
                   {"next_verified_index", next_verified_index},
                   {"records_time", format_time(records_time)},
                   {"table_files", table_files}});
  const std::string checksum = compute_sha256(manifest.dump());
  manifest["sha256"] = checksum;
  return write_file_durably(directory / kManifestFile, manifest.dump(2) + "\n");
}

}  // namespace twinwarp
