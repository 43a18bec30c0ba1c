#include "node/restore.h"

#include <fmt/format.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "base/files.h"
#include "base/system_clock.h"
#include "cluster/genesis_store.h"
#include "consensus/voter.h"
#include "history/codec.h"
#include "history/segment_store.h"
#include "membership/placement.h"
#include "model/live_plant.h"
#include "node/secrets.h"
#include "plant/model/plant_model.h"
#include "replication/replica_store.h"
#include "storage/disk_storage.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// The restored disks are those of this epoch after a power cut.
constexpr std::uint64_t kRestoredEpoch = 1;

pb::Settings choose_restored_settings(const BackupArchive& archive,
                                      const RestoreOptions& options,
                                      pb::Settings settings) {
  const pb::Settings& saved = archive.genesis.settings();
  // A backup of the restored cluster keeps the changes too.
  settings.set_version(saved.version());
  // The configuration file has no such field.
  *settings.mutable_source_max_holds() = saved.source_max_holds();
  if (saved.version() == 0 || options.uses_file_settings) return settings;
  settings.set_lateness(saved.lateness());
  settings.set_max_hold(saved.max_hold());
  settings.set_failure_timeout(saved.failure_timeout());
  settings.set_retention(saved.retention());
  return settings;
}

absl::Status check_compatibility(const BackupArchive& archive, Time time,
                                 const pb::Settings& settings) {
  const auto [first_time, last_time] = archive.interval;
  if (time < first_time || time > last_time) {
    return absl::InvalidArgumentError(fmt::format(
        "--at={} is outside the backup, which is from {} to {}",
        format_time(time), format_time(first_time), format_time(last_time)));
  }
  const Duration duration = archive.genesis.settings().segment_duration();
  if (settings.segment_duration() != duration) {
    return absl::InvalidArgumentError(
        fmt::format("segment_duration={} differs from the backup's {}",
                    format_duration(settings.segment_duration()),
                    format_duration(duration)));
  }
  // The cluster would report the earlier history as lost.
  const Duration age = SystemClock().get_wall_time() - first_time;
  const Duration limit = std::max(age, archive.genesis.settings().retention());
  if (first_time > std::max(archive.genesis.start_time(),
                            archive.genesis.settings().retention_floor()) &&
      settings.retention() != archive.genesis.settings().retention() &&
      (settings.retention() == 0 || settings.retention() > limit)) {
    return absl::InvalidArgumentError(fmt::format(
        "retention={} must be positive and at most {}, because the backup "
        "begins at {}",
        format_duration(settings.retention()), format_duration(limit),
        format_time(first_time)));
  }
  TWINWARP_RETURN_IF_ERROR(
      check_model_support(archive.genesis, plant::kModelVersion));
  TWINWARP_ASSIGN_OR_RETURN(
      const PartitionedModel model,
      load_live_plant(create_model_source(archive.genesis, 0)));
  if (model.lp_count == archive.lp_count) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the backup's manifest has lp_count={}, but its plant has {}",
                  archive.lp_count, model.lp_count));
}

pb::Genesis create_restored_genesis(const BackupArchive& archive, Time time,
                                    const std::string& label,
                                    const ClusterConfig& config,
                                    const pb::Settings& settings) {
  pb::Genesis genesis = archive.genesis;
  genesis.set_format_version(kFormatVersion);
  // The new cluster makes its own switch if the state at `time` needs one.
  genesis.mutable_switches()->erase(
      genesis.switches().begin() + find_version(genesis, time),
      genesis.switches().end());
  genesis.set_node_count(config.nodes.size());
  *genesis.mutable_settings() = settings;
  if (archive.interval.first_time > genesis.start_time()) {
    genesis.mutable_settings()->set_retention_floor(
        archive.interval.first_time);
  }
  // The order in which a map is serialized differs between processes.
  genesis.mutable_settings()->clear_source_max_holds();
  const std::string hash = compute_sha256(
      fmt::format("{} {} {}", time, label, genesis.SerializeAsString()));
  genesis.set_cluster_id(std::stoull(hash.substr(0, 16), nullptr, 16) | 1);
  *genesis.mutable_settings()->mutable_source_max_holds() =
      settings.source_max_holds();
  return genesis;
}

pb::ControlState create_control_state(const ClusterConfig& config,
                                      LpIndex lp_count) {
  pb::ControlState state;
  pb::Configuration& configuration = *state.mutable_configuration();
  configuration.set_epoch(kRestoredEpoch);
  for (NodeIndex node = 0; node < config.nodes.size(); ++node) {
    pb::Member& member = *configuration.add_members();
    member.set_index(node);
    member.set_address(format_host_port(config.nodes[node].address));
    member.set_url(config.nodes[node].url);
  }
  place_lps({}, {}, lp_count, get_replica_count(config.nodes.size()),
            configuration);
  return state;
}

// Fills a new database with the history through one time.
class HistoryWriter {
 public:
  HistoryWriter(const BackupArchive& archive, Time time)
      : archive_(archive), layout_(archive.get_layout()), time_(time) {
    log_.set_epoch(kRestoredEpoch);
    log_.set_commit_time(time);
  }

  // `lps` is sorted. `batch` is written last.
  absl::Status write_database(const fs::path& directory,
                              const std::vector<LpIndex>& lps,
                              WriteBatch batch) {
    TWINWARP_ASSIGN_OR_RETURN(
        storage_, DiskStorage::open(directory, [this](auto function) {
          boost::asio::post(io_context_, std::move(function));
        }));
    SegmentStore segments(*storage_);
    const Time first_time = archive_.interval.first_time;
    const auto [first_index, last_index] =
        layout_.find_index_range(first_time, time_);
    for (SegmentIndex index = first_index; index <= last_index; ++index) {
      for (const LpIndex lp : lps) {
        const SegmentId id = {lp, index};
        if (id >= layout_.find_segment(lp, first_time) &&
            id <= layout_.find_segment(lp, time_)) {
          TWINWARP_RETURN_IF_ERROR(write_segment(id, segments));
        }
      }
      TWINWARP_RETURN_IF_ERROR(write_durably({}));
    }
    write_initial_log(log_, batch);
    return write_durably(std::move(batch));
  }

 private:
  absl::Status write_segment(SegmentId id, SegmentStore& segments) {
    if (file_.index() != id.index || !file_.entries().contains(id.lp)) {
      TWINWARP_ASSIGN_OR_RETURN(file_, archive_.read_segments(id));
    }
    pb::BackupFile::Entry& entry = (*file_.mutable_entries())[id.lp];
    if (entry.end_time() < std::min(layout_.get_end_time(id), time_)) {
      return absl::DataLossError(fmt::format(
          "the backup lacks segment {} of LP {}: \"{}\" is missing or outdated",
          id.index, id.lp, archive_.get_file_path(id).string()));
    }
    if (id < layout_.find_segment(id.lp, time_)) {
      segments.store_segment(id, std::move(*entry.mutable_segment()), {});
      return absl::OkStatus();
    }
    TWINWARP_ASSIGN_OR_RETURN(const Segment tail,
                              decode_segment(entry.segment()));
    pb::Reset& reset = *log_.add_entries()->mutable_reset();
    reset.set_lp(id.lp);
    reset.set_epoch(kRestoredEpoch);
    reset.set_covered_time(time_);
    reset.set_tail(encode_segment(tail, time_));
    return absl::OkStatus();
  }

  // Also waits for all earlier writes.
  absl::Status write_durably(WriteBatch batch) {
    const auto work = boost::asio::make_work_guard(io_context_);
    bool is_durable = false;
    storage_->write(std::move(batch), [&] { is_durable = true; });
    io_context_.restart();
    while (!is_durable && storage_->get_failure().ok()) io_context_.run_one();
    return storage_->get_failure();
  }

  const BackupArchive& archive_;
  const SegmentLayout layout_;
  const Time time_;
  // The file that was read last.
  pb::BackupFile file_;
  pb::LogRecord log_;
  boost::asio::io_context io_context_;
  std::unique_ptr<DiskStorage> storage_;
};

}  // namespace

absl::Status restore_node(const BackupArchive& archive,
                          const RestoreOptions& options,
                          const ClusterConfig& config, NodeIndex node) {
  TWINWARP_RETURN_IF_ERROR(check_node_index(config, node));
  const Time time = options.time.value_or(archive.interval.last_time);
  const pb::Settings settings =
      choose_restored_settings(archive, options, config.settings);
  TWINWARP_RETURN_IF_ERROR(check_compatibility(archive, time, settings));
  const fs::path& data_directory = config.nodes[node].data_directory;
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(data_directory));
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor lock,
                            lock_directory(data_directory, 0));
  const fs::path target = config.nodes[node].get_database_directory();
  if (fs::exists(target)) {
    return absl::AlreadyExistsError(
        fmt::format("node {} has a database; move \"{}\" away first", node,
                    target.string()));
  }

  const pb::Genesis genesis =
      create_restored_genesis(archive, time, options.label, config, settings);
  pb::ControlState state = create_control_state(config, archive.lp_count);
  *state.mutable_switches() = genesis.switches();
  WriteBatch batch;
  write_genesis(genesis, node, batch);
  if (node < get_voter_count(genesis.node_count())) {
    write_initial_register(genesis, time, state, batch);
  }
  const fs::path temporary = data_directory / "restoring";
  fs::remove_all(temporary);
  absl::Status status =
      HistoryWriter(archive, time)
          .write_database(temporary,
                          list_replica_lps(state.configuration(), node),
                          std::move(batch));
  if (status.ok()) return rename_durably(temporary, target);
  fs::remove_all(temporary);
  return status;
}

}  // namespace twinwarp
