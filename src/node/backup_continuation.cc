#include "node/backup_continuation.h"

#include <fmt/format.h>

#include "node/backup_reader.h"

namespace twinwarp {
namespace {

absl::Status check_cluster_id(const BackupArchive& archive,
                              const BackupArchive& cluster) {
  if (archive.genesis.cluster_id() != cluster.genesis.cluster_id()) {
    return absl::FailedPreconditionError(fmt::format(
        "\"{}\" is a backup of cluster {:016x}, not of cluster {:016x}",
        cluster.directory.string(), archive.genesis.cluster_id(),
        cluster.genesis.cluster_id()));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::uint64_t> compute_backup_digest(
    const BackupArchive& archive, Time time) {
  BackupReader reader(archive);
  std::uint64_t digest = 0;
  for (LpIndex lp = 0; lp < archive.lp_count; ++lp) {
    TWINWARP_ASSIGN_OR_RETURN(const Segment tail, reader.read_tail(lp, time));
    digest += compute_digest(restore_snapshot(tail, time));
  }
  return digest;
}

absl::Status create_divergence_error(const BackupArchive& archive,
                                     std::string_view evidence) {
  return absl::FailedPreconditionError(fmt::format(
      "the cluster does not continue the history that \"{}\" has through {}: "
      "{}; if it runs on copied or older disks, start a backup in a new "
      "directory",
      archive.directory.string(), format_time(archive.interval.last_time),
      evidence));
}

absl::StatusOr<BackupInterval> find_stored_interval(
    const BackupArchive& cluster, Time time) {
  // An interrupted first run leaves the records of its cluster.
  if (BackupArchive earlier = cluster; earlier.read_genesis().ok())
    TWINWARP_RETURN_IF_ERROR(check_cluster_id(earlier, cluster));
  BackupInterval interval = BackupReader(cluster).extend_interval({time, time});
  if (interval.last_time == time) interval.first_time = time;
  if (std::filesystem::exists(cluster.directory / "segments")) {
    fmt::print(stderr,
               "warning: \"{}\" has segments but no manifest.json; the new one "
               "begins at {}\n",
               cluster.directory.string(), format_time(interval.first_time));
  }
  return interval;
}

absl::Status check_same_cluster(const BackupArchive& archive,
                                const BackupArchive& cluster) {
  TWINWARP_RETURN_IF_ERROR(check_cluster_id(archive, cluster));
  const Time last_time = archive.interval.last_time;
  if (cluster.interval.last_time < last_time) {
    return create_divergence_error(
        archive,
        "it has commit_point=" + format_time(cluster.interval.last_time));
  }
  const auto list_switches = [last_time](const pb::Genesis& genesis) {
    std::vector<std::pair<Time, RevisionId>> switches;
    for (const pb::VersionSwitch& entry : genesis.switches()) {
      if (entry.time() >= last_time) break;
      switches.emplace_back(entry.time(), entry.revision_id());
    }
    return switches;
  };
  return list_switches(archive.genesis) == list_switches(cluster.genesis)
             ? absl::OkStatus()
             : create_divergence_error(archive,
                                       "their plant edits or upgrades differ");
}

}  // namespace twinwarp
