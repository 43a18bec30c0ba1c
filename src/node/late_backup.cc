#include "node/late_backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_join.h"
#include "base/files.h"
#include "late_archive/late_block.h"
#include "node/backup_archive.h"
#include "node/cluster_operations.h"
#include "node/table_backup.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// In each run, chosen at random. About 100 MB.
constexpr std::size_t kVerifiedLatePageCount = 256;

// The keys of the pages that the backup must have.
constexpr const char* kLateIndexFile = "late-readings.index";

class LatePageFiles {
 public:
  explicit LatePageFiles(const fs::path& backup_directory)
      : directory_(backup_directory / "late-readings"),
        index_path_(backup_directory / kLateIndexFile) {}

  // Returns the keys of the index that have no file.
  absl::StatusOr<std::set<std::string>> list_lost_keys() const {
    std::set<std::string> keys;
    if (!fs::exists(index_path_)) return keys;
    TWINWARP_ASSIGN_OR_RETURN(const std::string index, read_file(index_path_));
    for (std::size_t offset = 0; offset + LateBlockId::kKeySize <= index.size();
         offset += LateBlockId::kKeySize) {
      std::string key = index.substr(offset, LateBlockId::kKeySize);
      if (!fs::exists(get_path(key))) keys.insert(std::move(key));
    }
    return keys;
  }

  // Lists all files and lost keys in the index, and then deletes the files of
  // `obsolete_keys`.
  absl::Status update_index(const std::set<std::string>& obsolete_keys) const {
    TWINWARP_ASSIGN_OR_RETURN(std::set<std::string> keys, list_keys());
    TWINWARP_ASSIGN_OR_RETURN(std::set<std::string> lost_keys,
                              list_lost_keys());
    keys.merge(lost_keys);
    if (keys.empty()) return absl::OkStatus();
    for (const std::string& key : obsolete_keys) keys.erase(key);
    TWINWARP_RETURN_IF_ERROR(
        write_file_durably(index_path_, absl::StrJoin(keys, "")));
    for (const std::string& key : obsolete_keys) {
      if (fs::exists(get_path(key)))
        TWINWARP_RETURN_IF_ERROR(remove_file_durably(get_path(key)));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::set<std::string>> list_keys() const {
    std::set<std::string> keys;
    std::error_code error;
    for (const auto& entry : fs::directory_iterator(directory_, error)) {
      // An interrupted write leaves a file with a longer name.
      const std::string name = entry.path().filename();
      if (name.size() == 2 * LateBlockId::kKeySize &&
          std::ranges::all_of(name, absl::ascii_isxdigit)) {
        keys.insert(absl::HexStringToBytes(name));
      }
    }
    if (error && error != std::errc::no_such_file_or_directory)
      return get_file_error("list", directory_);
    return keys;
  }

  absl::StatusOr<std::vector<Reading>> read_page(const std::string& key) const {
    pb::LateBlock page;
    page.set_key(key);
    TWINWARP_ASSIGN_OR_RETURN(*page.mutable_readings(),
                              read_file(get_path(key)));
    absl::StatusOr<std::vector<Reading>> readings = decode_late_block(page);
    if (readings.ok()) return readings;
    return absl::DataLossError(
        fmt::format("the backup file \"{}\" is damaged; delete it to continue "
                    "without its late readings",
                    get_path(key).string()));
  }

  absl::Status write_page(const pb::LateBlock& page) const {
    TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory_));
    return write_file_durably(get_path(page.key()), page.readings());
  }

  // Whether `other_keys` have all readings of the page `key`.
  absl::StatusOr<bool> is_redundant_page(
      const std::string& key, const std::set<std::string>& other_keys) const {
    TWINWARP_ASSIGN_OR_RETURN(std::vector<Reading> remaining, read_page(key));
    for (const std::string& other_key : other_keys) {
      TWINWARP_ASSIGN_OR_RETURN(const std::vector<Reading> other,
                                read_page(other_key));
      std::ranges::set_difference(std::exchange(remaining, {}), other,
                                  std::back_inserter(remaining),
                                  is_archived_before);
    }
    return remaining.empty();
  }

 private:
  fs::path get_path(const std::string& key) const {
    return directory_ / absl::BytesToHexString(key);
  }

  fs::path directory_;
  fs::path index_path_;
};

// Returns the keys of the copied pages.
absl::StatusOr<std::set<std::string>> copy_late_pages(
    const ClientOptions& options, Duration retry_timeout,
    const LatePageFiles& files, const LatePageIndex& known_pages) {
  HttpClient client(options);
  std::set<std::string> keys;
  for (LatePosition position = 0; position != kUnmergedRange.get_end();) {
    const std::string body =
        create_late_read(position, kUnmergedRange.get_end(), known_pages)
            .SerializeAsString();
    ClientResponse response;
    const absl::Status status = retry_until_available(
        [&]() -> absl::Status {
          TWINWARP_ASSIGN_OR_RETURN(
              response, client.send_request("POST", "/v1/late-pages", body,
                                            "application/x-protobuf"));
          return convert_to_status(response);
        },
        retry_timeout);
    // The nodes of an earlier release lack the route.
    if (absl::IsNotFound(status)) break;
    TWINWARP_RETURN_IF_ERROR(status);
    pb::LateWindow window;
    if (!window.ParseFromString(response.body) ||
        unpack_position(window.end()) <= position) {
      return absl::DataLossError("POST /v1/late-pages did not return pages");
    }
    for (const pb::LateBlock& page : window.pages()) {
      TWINWARP_RETURN_IF_ERROR(decode_late_block(page).status());
      TWINWARP_RETURN_IF_ERROR(files.write_page(page));
      keys.insert(page.key());
    }
    position = unpack_position(window.end());
  }
  return keys;
}

std::set<std::string> select_overlapping_keys(const std::set<std::string>& keys,
                                              LateRange range) {
  const LateRange root =
      LateRange::create_around(range.begin, LateRange::kRootLevel);
  std::set<std::string> selected(
      keys.lower_bound(LateBlockId{{root.begin}}.get_key()),
      keys.lower_bound(LateBlockId{{range.get_end()}}.get_key()));
  std::erase_if(selected, [&](const std::string& key) {
    return LateBlockId::parse_key(key).range.get_end() <= range.begin;
  });
  return selected;
}

}  // namespace

absl::Status back_up_late_readings(const ClientOptions& options,
                                   const fs::path& backup_directory,
                                   Duration retry_timeout) {
  const LatePageFiles files(backup_directory);
  TWINWARP_ASSIGN_OR_RETURN(const std::set<std::string> old_keys,
                            files.list_keys());
  std::set<std::string> damaged_keys;
  std::ranges::sample(old_keys, std::inserter(damaged_keys, damaged_keys.end()),
                      kVerifiedLatePageCount,
                      std::mt19937(std::random_device()()));
  std::erase_if(damaged_keys, [&](const std::string& key) {
    return files.read_page(key).ok();
  });
  LatePageIndex known_pages;
  for (const std::string& key : old_keys) {
    const LateBlockId id = LateBlockId::parse_key(key);
    if (!damaged_keys.contains(key)) known_pages[id.range.get_end()] = id;
  }
  TWINWARP_ASSIGN_OR_RETURN(
      const std::set<std::string> new_keys,
      copy_late_pages(options, retry_timeout, files, known_pages));

  TWINWARP_ASSIGN_OR_RETURN(std::set<std::string> obsolete_keys,
                            files.list_lost_keys());
  std::erase_if(obsolete_keys, [&](const std::string& key) {
    return select_overlapping_keys(new_keys, LateBlockId::parse_key(key).range)
        .empty();
  });
  absl::Status status;
  for (const std::string& key : old_keys) {
    if (new_keys.contains(key)) continue;
    const std::set<std::string> successors =
        select_overlapping_keys(new_keys, LateBlockId::parse_key(key).range);
    if (successors.empty() && !damaged_keys.contains(key)) continue;
    absl::StatusOr<bool> is_redundant =
        files.is_redundant_page(key, successors);
    if (absl::IsDataLoss(is_redundant.status()) && !successors.empty())
      is_redundant = true;
    status.Update(is_redundant.status());
    if (is_redundant.value_or(false)) obsolete_keys.insert(key);
  }
  status.Update(files.update_index(obsolete_keys));
  print_lost_page_warning(backup_directory);
  return status;
}

void print_lost_page_warning(const fs::path& backup_directory) {
  const auto keys = LatePageFiles(backup_directory).list_lost_keys();
  if (!keys.ok()) {
    fmt::print(stderr, "warning: {}\n", std::string(keys.status().message()));
  } else if (!keys->empty()) {
    fmt::print(stderr,
               "warning: the backup has lost {} files of late readings, such "
               "as \"late-readings/{}\"\n",
               keys->size(), absl::BytesToHexString(*keys->begin()));
  }
}

absl::StatusOr<std::set<std::string>> list_record_files(
    const fs::path& backup_directory) {
  TWINWARP_ASSIGN_OR_RETURN(std::set<std::string> names,
                            list_table_files(backup_directory));
  for (const char* name : {kLateIndexFile, kSeriesClaimsFile}) {
    if (fs::exists(backup_directory / name)) names.insert(name);
  }
  return names;
}

absl::StatusOr<std::size_t> copy_late_blocks(Storage& storage,
                                             const fs::path& backup_directory) {
  const LatePageFiles files(backup_directory);
  std::size_t damaged_count = 0;
  // By the begin of their root range.
  std::map<LatePosition, std::vector<Reading>> unmerged_readings;
  for (const std::string& key : storage.list_keys(kLateBlockPrefix)) {
    if (files.read_page(key).ok()) continue;
    pb::LateBlock block;
    block.set_key(key);
    block.set_readings(storage.read(key).value_or(""));
    const auto readings = decode_late_block(block);
    if (!readings.ok()) {
      ++damaged_count;
    } else if (LateBlockId::parse_key(key).is_page()) {
      TWINWARP_RETURN_IF_ERROR(files.write_page(block));
    } else {
      for (const Reading& reading : *readings) {
        const LateRange root = LateRange::create_around(
            get_first_position(reading.time), LateRange::kRootLevel);
        unmerged_readings[root.begin].push_back(reading);
      }
    }
  }
  for (auto& [begin, readings] : unmerged_readings) {
    for (const pb::LateBlock& page : encode_late_pages(
             std::move(readings), {begin, LateRange::kRootLevel})) {
      TWINWARP_RETURN_IF_ERROR(files.write_page(page));
    }
  }
  TWINWARP_RETURN_IF_ERROR(files.update_index({}));
  return damaged_count;
}

absl::Status restore_late_readings(
    const fs::path& backup_directory, Time floor, Time end_time,
    const std::function<absl::Status(WriteBatch)>& write_durably) {
  const LatePageFiles files(backup_directory);
  const LateRange first_root = LateRange::create_around(
      get_first_position(std::max<Time>(floor, 0)), LateRange::kRootLevel);
  const LateRange last_root = LateRange::create_around(
      get_first_position(end_time), LateRange::kRootLevel);
  TWINWARP_ASSIGN_OR_RETURN(const std::set<std::string> keys,
                            files.list_keys());
  for (const std::string& key : keys) {
    const LateRange range = LateBlockId::parse_key(key).range;
    if (range.begin >= get_first_position(end_time + 1)) break;
    if (range.begin < first_root.begin) continue;
    TWINWARP_ASSIGN_OR_RETURN(std::vector<Reading> readings,
                              files.read_page(key));
    std::erase_if(readings, [&](const Reading& reading) {
      return reading.time > end_time;
    });
    // With fewer readings, the last root range may have larger pages.
    pb::LateBlock block = encode_late_block(
        readings, range.begin < last_root.begin ? range : kUnmergedRange);
    WriteBatch batch;
    batch.put(block.key(), std::move(*block.mutable_readings()));
    TWINWARP_RETURN_IF_ERROR(write_durably(std::move(batch)));
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
