#include "node/backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "cluster/settings.h"
#include "node/cluster_operations.h"

// journal/backup.md explains why a backup is not a copy of the nodes' disks.
namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// Limits what a backup takes from the live twin.
constexpr int kConnectionCount = 4;
// The number of segments of each LP between two updates of the manifest.
constexpr int kSegmentsPerStep = 20;
// A first backup leaves out the history that could expire before it is copied.
constexpr Duration kMaxExpiryMargin = 10 * kMinute;

class RetryingClient {
 public:
  RetryingClient(const ClientOptions& options, Duration retry_timeout)
      : client_(options), retry_timeout_(retry_timeout) {}

  absl::StatusOr<std::string> fetch_body(const std::string& target) {
    ClientResponse response;
    TWINWARP_RETURN_IF_ERROR(retry_until_available(
        [&]() -> absl::Status {
          TWINWARP_ASSIGN_OR_RETURN(response,
                                    client_.send_request("GET", target));
          return convert_to_status(response);
        },
        retry_timeout_));
    return std::move(response.body);
  }

 private:
  HttpClient client_;
  Duration retry_timeout_;
};

// Returns an archive of the cluster's retained history that is not written yet.
absl::StatusOr<BackupArchive> describe_cluster(RetryingClient& client,
                                               const fs::path& directory) {
  BackupArchive archive{.directory = directory};
  TWINWARP_ASSIGN_OR_RETURN(const std::string routing,
                            client.fetch_body("/v1/routing"));
  archive.lp_count = nlohmann::json::parse(routing).at("lp_primaries").size();
  TWINWARP_ASSIGN_OR_RETURN(const std::string commit,
                            client.fetch_body("/v1/commit"));
  TWINWARP_ASSIGN_OR_RETURN(
      const Time commit_point,
      parse_time(nlohmann::json::parse(commit).value("commit_point", "")));
  // Read last, so that it has every version switch before `commit_point`.
  pb::Genesis& genesis = archive.genesis;
  TWINWARP_ASSIGN_OR_RETURN(const std::string body,
                            client.fetch_body("/v1/cluster"));
  if (!genesis.ParseFromString(body)) {
    return absl::DataLossError("GET /v1/cluster did not return a genesis");
  }
  TWINWARP_RETURN_IF_ERROR(
      check_format_version("the cluster", genesis.format_version()));
  archive.interval = {
      std::max(genesis.start_time(), genesis.settings().retention_floor()),
      commit_point};
  if (const Duration retention = genesis.settings().retention()) {
    archive.interval.first_time = std::max(
        archive.interval.first_time,
        commit_point - retention + std::min(retention / 2, kMaxExpiryMargin));
  }
  return archive;
}

// Extends the file of `first` and the LPs after it with the history in `step`.
absl::Status copy_file(RetryingClient& client, const BackupArchive& archive,
                       SegmentId first, BackupInterval step) {
  const SegmentLayout layout = archive.get_layout();
  TWINWARP_ASSIGN_OR_RETURN(pb::BackupFile file, archive.read_segments(first));
  const LpIndex end_lp =
      std::min(first.lp + BackupArchive::kGroupSize, archive.lp_count);
  bool has_changed = false;
  for (SegmentId id = first; id.lp < end_lp; ++id.lp) {
    if (id < layout.find_segment(id.lp, step.first_time) ||
        id > layout.find_segment(id.lp, step.last_time)) {
      continue;
    }
    const Time end_time = std::min(layout.get_end_time(id), step.last_time);
    pb::BackupFile::Entry& entry = (*file.mutable_entries())[id.lp];
    if (entry.end_time() >= end_time) continue;
    entry.set_end_time(end_time);
    TWINWARP_ASSIGN_OR_RETURN(*entry.mutable_segment(),
                              client.fetch_body(fmt::format(
                                  "/v1/segment?lp={}&at={}", id.lp, end_time)));
    has_changed = true;
  }
  return has_changed ? archive.write_segments(first, file) : absl::OkStatus();
}

absl::Status copy_step(std::vector<RetryingClient>& clients,
                       const BackupArchive& archive, BackupInterval step) {
  const SegmentLayout layout = archive.get_layout();
  const auto [first_index, last_index] =
      layout.find_index_range(step.first_time, step.last_time);
  std::vector<SegmentId> files;
  for (SegmentIndex index = first_index; index <= last_index; ++index) {
    for (LpIndex lp = 0; lp < archive.lp_count;
         lp += BackupArchive::kGroupSize) {
      files.push_back({lp, index});
    }
  }
  std::atomic<std::size_t> next_file = 0;
  const auto copy_files = [&](RetryingClient& client) {
    absl::Status status;
    for (std::size_t file = 0; (file = next_file++) < files.size();) {
      status = copy_file(client, archive, files[file], step);
      if (!status.ok()) next_file = files.size();
    }
    return status;
  };
  std::vector<std::future<absl::Status>> results;
  results.reserve(clients.size());
  for (RetryingClient& client : clients) {
    results.push_back(
        std::async(std::launch::async, copy_files, std::ref(client)));
  }
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

// Returns the backup that `cluster.directory` has, or begins one there.
absl::StatusOr<BackupArchive> open_or_create(const BackupArchive& cluster) {
  absl::StatusOr<BackupArchive> archive =
      BackupArchive::open(cluster.directory);
  if (absl::IsNotFound(archive.status())) {
    archive = cluster;
    archive->interval.last_time = cluster.interval.first_time;
    TWINWARP_RETURN_IF_ERROR(archive->write_genesis());
  }
  if (archive.ok() &&
      archive->genesis.cluster_id() != cluster.genesis.cluster_id()) {
    return absl::FailedPreconditionError(fmt::format(
        "\"{}\" is a backup of cluster {:016x}, not of cluster {:016x}",
        cluster.directory.string(), archive->genesis.cluster_id(),
        cluster.genesis.cluster_id()));
  }
  // A switch is at or after every time that was backed up before it, so the
  // existing files keep their meaning.
  if (archive.ok() &&
      (archive->genesis.format_version() < cluster.genesis.format_version() ||
       archive->genesis.settings().version() <
           cluster.genesis.settings().version() ||
       get_newest_version(archive->genesis) <
           get_newest_version(cluster.genesis))) {
    archive->genesis = cluster.genesis;
    TWINWARP_RETURN_IF_ERROR(archive->write_genesis());
  }
  return archive;
}

}  // namespace

absl::StatusOr<BackupInterval> back_up_history(
    const ClientOptions& client_options, const fs::path& directory,
    Duration retry_timeout) {
  std::vector<RetryingClient> clients;
  clients.reserve(kConnectionCount);
  while (clients.size() < kConnectionCount) {
    clients.emplace_back(client_options, retry_timeout);
  }
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory));
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor lock,
                            lock_directory(directory, 0));
  TWINWARP_ASSIGN_OR_RETURN(const BackupArchive cluster,
                            describe_cluster(clients[0], directory));
  TWINWARP_ASSIGN_OR_RETURN(BackupArchive archive, open_or_create(cluster));
  const Duration step_length =
      kSegmentsPerStep * cluster.genesis.settings().segment_duration();
  Time& last_time = archive.interval.last_time;
  do {
    const BackupInterval step = {
        last_time, std::clamp(cluster.interval.last_time, last_time,
                              last_time + step_length)};
    const absl::Status status = copy_step(clients, archive, step);
    if (absl::IsOutOfRange(status)) {
      return absl::OutOfRangeError(fmt::format(
          "the backup ends at {}, and the history after that has expired; "
          "start a backup in a new directory",
          format_time(last_time)));
    }
    TWINWARP_RETURN_IF_ERROR(status);
    last_time = step.last_time;
    TWINWARP_RETURN_IF_ERROR(archive.write_manifest());
  } while (last_time < cluster.interval.last_time);
  return archive.interval;
}

}  // namespace twinwarp
