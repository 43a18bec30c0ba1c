#include "node/backup.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "cluster/settings.h"
#include "node/backup_continuation.h"
#include "node/backup_copier.h"
#include "node/backup_reader.h"
#include "node/cluster_operations.h"
#include "node/late_backup.h"
#include "node/secrets.h"
#include "node/table_backup.h"

// journal/backup.md explains why a backup is not a copy of the nodes' disks.
namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// A first backup leaves out the history that could expire before it is copied.
constexpr Duration kMaxExpiryMargin = 10 * kMinute;
constexpr std::uint32_t kFirstFormatWithBackupPath = 5;

absl::StatusOr<std::vector<std::string>> fetch_drained_addresses(
    const ClientOptions& options, Duration retry_timeout) {
  HttpClient client(options);
  nlohmann::json status;
  TWINWARP_RETURN_IF_ERROR(retry_until_available(
      [&]() -> absl::Status {
        TWINWARP_ASSIGN_OR_RETURN(status, fetch_confirmed_status(client));
        return absl::OkStatus();
      },
      retry_timeout));
  std::vector<std::string> addresses;
  for (const nlohmann::json& node : status.at("nodes")) {
    if (node.at("drained") == true) addresses.push_back(node.at("address"));
  }
  return addresses;
}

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
  const Duration margin =
      std::min<Duration>(genesis.settings().retention() / 2, kMaxExpiryMargin);
  archive.interval = {
      std::max<Time>(
          genesis.start_time(),
          get_retention_floor(genesis.settings(), commit_point + margin)),
      commit_point};
  return archive;
}

absl::Status copy_series_claims(RetryingClient& client,
                                const BackupArchive& archive) {
  const absl::StatusOr<std::string> body =
      client.fetch_body("/v1/series-claims");
  // The nodes of an earlier release lack the route.
  if (absl::IsNotFound(body.status())) return absl::OkStatus();
  TWINWARP_RETURN_IF_ERROR(body.status());
  pb::SeriesClaims claims;
  if (!claims.ParseFromString(*body)) {
    return absl::DataLossError("GET /v1/series-claims did not return claims");
  }
  return claims.claims().empty() ? absl::OkStatus()
                                 : archive.write_series_claims(claims);
}

// Copies what the voters store. `commit_point` was read before the call.
absl::Status copy_cluster_records(const ClientOptions& options,
                                  Duration retry_timeout, Time commit_point,
                                  BackupArchive& archive) {
  RetryingClient client(options, retry_timeout);
  absl::Status status = copy_series_claims(client, archive);
  status.Update(
      back_up_late_readings(options, archive.directory, retry_timeout));
  status.Update(back_up_table(
      [&client](const std::string& target) {
        return client.fetch_body(target);
      },
      archive.directory, commit_point));
  TWINWARP_RETURN_IF_ERROR(status);
  TWINWARP_ASSIGN_OR_RETURN(archive.table_files,
                            list_record_files(archive.directory));
  archive.records_time = commit_point;
  return absl::OkStatus();
}

absl::Status report_backup_time(RetryingClient& client,
                                const pb::Genesis& cluster_genesis,
                                const BackupArchive& archive) {
  std::string target =
      fmt::format("/v1/backup?at={}&directory_id={}",
                  archive.interval.last_time, archive.directory_id);
  // The nodes of an earlier release refuse the parameter.
  if (cluster_genesis.format_version() >= kFirstFormatWithBackupPath) {
    target += "&path=" +
              encode_url_component(fs::absolute(archive.directory).string());
  }
  const absl::Status status = client.fetch_body(target, "PUT").status();
  // The nodes of an earlier release lack the route.
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

// Returns the time through which the files can stay: the end of the backup,
// unless the last files are lost. Fails with kOutOfRange if an intact end has
// expired.
absl::StatusOr<Time> find_resume_time(RetryingClient& client,
                                      const BackupArchive& archive,
                                      Time retained_time) {
  const Time first_time = archive.interval.first_time;
  for (Time time = archive.interval.last_time; time >= first_time;
       time -= archive.genesis.settings().segment_duration()) {
    const absl::StatusOr<std::uint64_t> digest =
        compute_backup_digest(archive, time);
    if (absl::IsDataLoss(digest.status())) continue;
    TWINWARP_RETURN_IF_ERROR(digest.status());
    const absl::StatusOr<std::string> summary =
        client.fetch_body(fmt::format("/v1/summary?at={}", time));
    // The history after the backup's end may still be retained.
    if (absl::IsOutOfRange(summary.status()) &&
        time < archive.interval.last_time) {
      return archive.interval.last_time;
    }
    TWINWARP_RETURN_IF_ERROR(summary.status());
    if (nlohmann::json::parse(*summary).at("digest") ==
        format_digest(*digest)) {
      return time;
    }
    return create_divergence_error(
        archive, "their digests differ at " + format_time(time));
  }
  return first_time < retained_time ? archive.interval.last_time : first_time;
}

absl::Status extend_backup(RetryingClient& client, BackupCopier& copier,
                           const BackupArchive& cluster,
                           BackupArchive& archive) {
  TWINWARP_RETURN_IF_ERROR(check_same_cluster(archive, cluster));
  const Time retained_time = cluster.interval.first_time;
  const absl::StatusOr<Time> time =
      find_resume_time(client, archive, retained_time);
  absl::Status status =
      time.ok()
          ? copier.copy_history(*time, cluster.interval.last_time, archive)
          : time.status();
  if (!absl::IsOutOfRange(status) ||
      retained_time <= archive.interval.last_time) {
    return status;
  }
  archive.begin_interval(retained_time);
  return copier.copy_history(retained_time, cluster.interval.last_time,
                             archive);
}

// Fills a directory that has no manifest.
absl::Status start_backup(RetryingClient& client, BackupCopier& copier,
                          const BackupArchive& cluster,
                          BackupArchive& archive) {
  const Time time = cluster.interval.first_time;
  TWINWARP_ASSIGN_OR_RETURN(archive.interval,
                            find_stored_interval(cluster, time));
  return archive.interval.last_time > time
             ? extend_backup(client, copier, cluster, archive)
             : copier.copy_history(time, cluster.interval.last_time, archive);
}

}  // namespace

absl::StatusOr<BackupArchive> back_up_history(
    const ClientOptions& client_options, const fs::path& directory,
    Duration retry_timeout) {
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory));
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor lock,
                            lock_directory(directory, 0));
  RetryingClient client(client_options, retry_timeout);
  TWINWARP_ASSIGN_OR_RETURN(BackupArchive cluster,
                            describe_cluster(client, directory));
  TWINWARP_ASSIGN_OR_RETURN(
      cluster.drained_addresses,
      fetch_drained_addresses(client_options, retry_timeout));
  // A failure must not keep the history from being copied.
  absl::Status record_status;
  const RecordCopier copy_records = [&](BackupArchive& target) {
    if (!record_status.ok()) return;
    record_status = copy_cluster_records(client_options, retry_timeout,
                                         cluster.interval.last_time, target);
  };
  BackupCopier copier(
      create_cluster_fetchers(client_options, retry_timeout, cluster.genesis),
      cluster, copy_records);
  absl::StatusOr<BackupArchive> archive =
      BackupArchive::open(directory, &cluster.genesis);
  absl::Status status = archive.status();
  if (absl::IsNotFound(status)) {
    archive = cluster;
    status = start_backup(client, copier, cluster, *archive);
  } else if (status.ok()) {
    status = extend_backup(client, copier, cluster, *archive);
  }
  if (is_lost_segment_error(status)) {
    fmt::print(stderr, "warning: {}\n", std::string(status.message()));
    // Its replicas have had retry_timeout to return.
    copier.set_fetchers(
        create_cluster_fetchers(client_options, 0, cluster.genesis));
    status =
        copier.copy_around_lost_segments(cluster.interval.last_time, *archive);
  }
  TWINWARP_RETURN_IF_ERROR(status);
  if (archive->directory_id == 0)
    archive->directory_id = generate_random_id() % UINT32_MAX + 1;
  status = copier.repair_files(*archive);
  // For the revocations during a long run.
  copy_records(*archive);
  status.Update(record_status);
  status.Update(archive->write_manifest());
  status.Update(report_backup_time(client, cluster.genesis, *archive));
  TWINWARP_RETURN_IF_ERROR(status);
  return archive;
}

void print_gap_warnings(const BackupArchive& archive) {
  const std::vector<BackupInterval> intervals = archive.list_intervals();
  for (std::size_t index = 1; index < intervals.size(); ++index) {
    const BackupInterval& earlier = intervals[index - 1];
    fmt::print(
        stderr,
        "warning: the backup lacks the history from {0} to {1}, which "
        "has expired or is lost; `restore --at {0}` restores the interval that "
        "begins at {2}\n",
        format_time(earlier.last_time),
        format_time(intervals[index].first_time),
        format_time(earlier.first_time));
  }
}

}  // namespace twinwarp
