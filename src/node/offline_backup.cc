#include "node/offline_backup.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/cleanup/cleanup.h"
#include "cluster/voter_set.h"
#include "history/segment_codec.h"
#include "ingest/series_claim_store.h"
#include "model/model_version.h"
#include "node/backup_continuation.h"
#include "node/backup_copier.h"
#include "node/genesis.h"
#include "node/late_backup.h"
#include "node/stopped_disk.h"
#include "node/table_backup.h"
#include "storage/file_io.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

using StoppedDisks = std::vector<std::unique_ptr<StoppedDisk>>;

constexpr std::size_t kMaxPrintedIntervalCount = 20;

absl::StatusOr<StoppedDisks> open_stopped_disks(
    const std::vector<fs::path>& data_directories,
    const fs::path& copy_directory) {
  StoppedDisks disks;
  for (const fs::path& data_directory : data_directories) {
    TWINWARP_ASSIGN_OR_RETURN(const std::vector<fs::path> databases,
                              find_databases(data_directory));
    if (databases.empty()) {
      fmt::print(stderr, "warning: \"{}\" has no database\n",
                 data_directory.string());
    }
    for (const fs::path& database : databases) {
      const fs::path copy = copy_directory / std::to_string(disks.size());
      TWINWARP_ASSIGN_OR_RETURN(disks.emplace_back(),
                                StoppedDisk::open(database, copy));
    }
  }
  return disks;
}

absl::StatusOr<OfflineHistory> read_offline_history(const StoppedDisks& disks) {
  std::vector<OfflineDisk*> pointers;
  for (const auto& disk : disks) pointers.push_back(disk.get());
  TWINWARP_ASSIGN_OR_RETURN(
      OfflineHistory history,
      OfflineHistory::read_disks(
          pointers, {.load_model = std::bind_front(load_node_model, SlowLp()),
                     .version = get_program_model_version()}));
  for (const auto& disk : disks) {
    if (std::ranges::count(history.get_disks(), disk.get()) == 0) {
      fmt::print(stderr,
                 "warning: \"{}\" is ignored, because it has no genesis that "
                 "names its cluster\n",
                 disk->get_name());
    } else if (disk->is_salvaged()) {
      fmt::print(stderr,
                 "warning: \"{}\" is damaged; its intact records count\n",
                 disk->get_name());
    }
  }
  return history;
}

BackupArchive describe_disks(const OfflineHistory& history,
                             const fs::path& directory) {
  BackupArchive cluster{.directory = directory,
                        .genesis = history.get_genesis(),
                        .lp_count = history.get_lp_count(),
                        .interval = {kMinTime, history.get_commit_time()}};
  const pb::ControlState& state = history.get_control_state();
  for (const pb::Member& member : state.configuration().members()) {
    if (std::ranges::count(state.drained_nodes(), member.index()) > 0)
      cluster.drained_addresses.push_back(member.address());
  }
  return cluster;
}

absl::Status fetch_offline_entry(OfflineHistory& history, LpIndex lp,
                                 pb::BackupFile::Entry& entry) {
  if (!boost::icl::contains(history.get_retained_times(), entry.end_time()) ||
      boost::icl::contains(history.get_missing_times(lp), entry.end_time()))
    return absl::OutOfRangeError("no disk has this history");
  TWINWARP_ASSIGN_OR_RETURN(SegmentCopy copy,
                            history.read_segment_at(lp, entry.end_time()));
  const SegmentLayout layout = history.get_layout();
  entry.set_later_segment_count(
      layout.find_segment(lp, copy.end_time).index -
      layout.find_segment(lp, entry.end_time()).index);
  entry.set_segment(std::move(copy.encoded));
  return absl::OkStatus();
}

// Compares them at the last time from `first_time` on whose files are intact.
absl::Status check_equal_digests(OfflineHistory& history,
                                 const BackupArchive& archive,
                                 Time first_time) {
  Time time = archive.interval.last_time;
  absl::StatusOr<std::uint64_t> stored_digest;
  while (absl::IsDataLoss(
      (stored_digest = compute_backup_digest(archive, time)).status())) {
    time -= archive.genesis.settings().segment_duration();
    if (time < std::max(first_time, archive.interval.first_time))
      return absl::OkStatus();
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::uint64_t expected, stored_digest);
  std::uint64_t digest = 0;
  for (LpIndex lp = 0; lp < archive.lp_count; ++lp) {
    TWINWARP_ASSIGN_OR_RETURN(const LpState state,
                              history.read_state(lp, time));
    digest += compute_digest(state.snapshot);
  }
  return digest == expected
             ? absl::OkStatus()
             : create_divergence_error(
                   archive, "their digests differ at " + format_time(time));
}

BackupCopier create_offline_copier(OfflineHistory& history,
                                   const BackupArchive& cluster,
                                   const RecordCopier& copy_records = {}) {
  return {{std::bind_front(fetch_offline_entry, std::ref(history))},
          cluster,
          copy_records};
}

// Reads all files, because the disks may be erased for the restore that
// follows.
absl::Status repair_all_files(OfflineHistory& history, BackupArchive& archive) {
  BackupCopier copier = create_offline_copier(history, archive);
  absl::Status status;
  archive.next_verified_index = 0;
  do {
    status = copier.repair_files(archive);
  } while (status.ok() && archive.next_verified_index != 0);
  return status;
}

// Fails with kNotFound if there is neither a backup nor a complete time.
absl::StatusOr<BackupArchive> copy_complete_times(
    OfflineHistory& history, const fs::path& directory,
    const RecordCopier& copy_records) {
  const BackupArchive cluster = describe_disks(history, directory);
  absl::StatusOr<BackupArchive> archive =
      BackupArchive::open(directory, &cluster.genesis);
  if (!absl::IsNotFound(archive.status())) {
    TWINWARP_RETURN_IF_ERROR(archive.status());
    TWINWARP_RETURN_IF_ERROR(check_same_cluster(*archive, cluster));
    // If the genesis is lost, only the files name their cluster.
    if (const auto digest =
            compute_backup_digest(*archive, archive->interval.last_time);
        absl::IsFailedPrecondition(digest.status())) {
      return digest.status();
    }
  }
  BackupCopier copier = create_offline_copier(history, cluster, copy_records);
  for (const auto& times : history.find_complete_times()) {
    const Time first_time = boost::icl::first(times);
    const Time last_time = boost::icl::last(times);
    if (!archive.ok()) {
      archive = cluster;
      TWINWARP_ASSIGN_OR_RETURN(archive->interval,
                                find_stored_interval(cluster, first_time));
      TWINWARP_RETURN_IF_ERROR(check_same_cluster(*archive, cluster));
      if (archive->interval.last_time > first_time) {
        TWINWARP_RETURN_IF_ERROR(
            check_equal_digests(history, *archive, first_time));
      }
    } else if (last_time <= archive->interval.last_time) {
      continue;
    } else if (first_time <= archive->interval.last_time) {
      TWINWARP_RETURN_IF_ERROR(
          check_equal_digests(history, *archive, first_time));
    } else {
      archive->begin_interval(first_time);
    }
    TWINWARP_RETURN_IF_ERROR(
        copier.copy_history(archive->interval.last_time, last_time, *archive));
  }
  return archive;
}

std::vector<OfflineBackup::MissingHistory> list_missing_history(
    const OfflineHistory& history, const std::vector<BackupInterval>& saved) {
  std::vector<OfflineBackup::MissingHistory> missing;
  for (LpIndex lp = 0; lp < history.get_lp_count(); ++lp) {
    TimeSet times = history.get_missing_times(lp);
    for (const BackupInterval& interval : saved) {
      times -= TimeSet::interval_type::closed(interval.first_time,
                                              interval.last_time);
    }
    for (const auto& interval : times) {
      missing.push_back(
          {lp, boost::icl::first(interval), boost::icl::last(interval)});
    }
  }
  std::ranges::stable_sort(missing, {},
                           &OfflineBackup::MissingHistory::first_time);
  return missing;
}

std::vector<NodeIndex> list_absent_nodes(const OfflineHistory& history) {
  std::set<NodeIndex> members;
  for (NodeIndex node = 0; node < history.get_genesis().node_count(); ++node)
    members.insert(node);
  for (const pb::Member& member :
       history.get_control_state().configuration().members())
    members.insert(member.index());
  std::vector<NodeIndex> nodes;
  std::ranges::set_difference(members, history.get_nodes(),
                              std::back_inserter(nodes));
  return nodes;
}

std::size_t count_absent_voters(const OfflineHistory& history) {
  return std::ranges::count_if(
      VoterSet(history.get_genesis()),
      [&](NodeIndex voter) { return !history.get_nodes().contains(voter); });
}

// Each record of the voters is on a quorum of them.
bool may_lack_records(const OfflineHistory& history) {
  return count_absent_voters(history) >=
         VoterSet(history.get_genesis()).get_quorum_size();
}

void print_losses(const OfflineBackup& backup, const OfflineHistory& history) {
  if (!backup.absent_nodes.empty()) {
    fmt::print(stderr, "warning: no disk of the nodes [{}] was read\n",
               fmt::join(backup.absent_nodes, ", "));
  }
  if (may_lack_records(history)) {
    fmt::print(stderr,
               "warning: {} of them are voters, so late readings, series "
               "claims, tokens, revocations and audit entries may be missing, "
               "and the cluster may have committed history after {}\n",
               count_absent_voters(history), format_time(backup.commit_time));
  }
  const auto& missing = backup.missing_history;
  for (std::size_t index = 0;
       index < std::min(missing.size(), kMaxPrintedIntervalCount); ++index) {
    fmt::print(stderr, "warning: no disk has LP {} from {} to {}\n",
               missing[index].lp, format_time(missing[index].first_time),
               format_time(missing[index].last_time));
  }
  if (missing.size() > kMaxPrintedIntervalCount) {
    fmt::print(stderr, "warning: --json lists all {} missing intervals\n",
               missing.size());
  }
}

absl::Status copy_voter_records(const OfflineHistory& history,
                                BackupArchive& archive) {
  // It only merges the claims, since its disk discards writes.
  SeriesClaimStore merged(*history.get_disks().front());
  const auto merge_claims = [&merged](pb::SeriesClaims claims) {
    merged.store_claims(std::move(claims), /*replaces_scope=*/false,
                        [](const auto&) {});
  };
  const auto list_claims = [](const SeriesClaimStore& store) {
    pb::SeriesClaims claims;
    for (std::size_t index = 0; store.read_page(index).claims_size() > 0;)
      claims.MergeFrom(store.read_page(index++));
    return claims;
  };
  for (OfflineDisk* disk : history.get_disks()) {
    merge_claims(list_claims(SeriesClaimStore(*disk)));
    TWINWARP_RETURN_IF_ERROR(copy_stored_table(*disk, archive.directory));
    TWINWARP_ASSIGN_OR_RETURN(const std::size_t damaged_count,
                              copy_late_blocks(*disk, archive.directory));
    if (damaged_count > 0) {
      fmt::print(stderr,
                 "warning: \"{}\" has {} damaged blocks of late readings\n",
                 disk->get_name(), damaged_count);
    }
  }
  const absl::StatusOr<pb::SeriesClaims> saved = archive.read_series_claims();
  if (absl::IsDataLoss(saved.status())) {
    fmt::print(stderr, "warning: {}\n", std::string(saved.status().message()));
  } else {
    TWINWARP_RETURN_IF_ERROR(saved.status());
    merge_claims(*saved);
  }
  const pb::SeriesClaims claims = list_claims(merged);
  if (!claims.claims().empty() || !saved.ok())
    TWINWARP_RETURN_IF_ERROR(archive.write_series_claims(claims));
  TWINWARP_ASSIGN_OR_RETURN(std::set<std::string> names,
                            list_record_files(archive.directory));
  archive.table_files.merge(names);
  if (!may_lack_records(history)) {
    archive.records_time =
        std::max(archive.records_time, history.get_commit_time());
  }
  return absl::OkStatus();
}

}  // namespace

nlohmann::json OfflineBackup::describe_result() const {
  nlohmann::json result = archive.describe_intervals();
  result["commit_point"] = format_time(commit_time);
  result["absent_nodes"] = absent_nodes;
  nlohmann::json& entries = result["missing_history"] = nlohmann::json::array();
  for (const MissingHistory& missing : missing_history) {
    entries.push_back({{"lp", missing.lp},
                       {"first_time", format_time(missing.first_time)},
                       {"last_time", format_time(missing.last_time)}});
  }
  return result;
}

absl::StatusOr<OfflineBackup> back_up_stopped_nodes(
    const std::vector<fs::path>& data_directories, const fs::path& directory) {
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(directory));
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor lock,
                            lock_directory(directory, 0));
  const fs::path copy_directory = directory / "disk-copies";
  TWINWARP_RETURN_IF_ERROR(remove_tree(copy_directory));
  const absl::Cleanup remove_copies = [&copy_directory] {
    remove_tree(copy_directory).IgnoreError();
  };
  TWINWARP_ASSIGN_OR_RETURN(
      const StoppedDisks disks,
      open_stopped_disks(data_directories, copy_directory));
  TWINWARP_ASSIGN_OR_RETURN(OfflineHistory history,
                            read_offline_history(disks));
  std::optional<absl::Status> record_status;
  const RecordCopier copy_records = [&](BackupArchive& target) {
    record_status = copy_voter_records(history, target);
  };
  absl::StatusOr<BackupArchive> archive =
      copy_complete_times(history, directory, copy_records);
  if (!absl::IsNotFound(archive.status()))
    TWINWARP_RETURN_IF_ERROR(archive.status());
  OfflineBackup backup{
      .commit_time = history.get_commit_time(),
      .absent_nodes = list_absent_nodes(history),
      .missing_history = list_missing_history(
          history, archive.ok() ? archive->list_intervals()
                                : std::vector<BackupInterval>())};
  print_losses(backup, history);
  if (!archive.ok()) {
    return absl::DataLossError(
        "there is no committed time at which these disks have all LPs; add "
        "the disks of further nodes, also old or damaged ones");
  }
  if (!record_status) {
    // No step has replaced a lost genesis.
    TWINWARP_RETURN_IF_ERROR(archive->write_genesis());
    copy_records(*archive);
    TWINWARP_RETURN_IF_ERROR(archive->write_manifest());
  }
  TWINWARP_RETURN_IF_ERROR(repair_all_files(history, *archive));
  TWINWARP_RETURN_IF_ERROR(record_status.value());
  backup.archive = *std::move(archive);
  return backup;
}

}  // namespace twinwarp
