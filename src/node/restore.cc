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
#include "ingest/gate_sources.h"
#include "ingest/series_claim_store.h"
#include "model/live_plant.h"
#include "model/model_version.h"
#include "node/backup.h"
#include "node/backup_reader.h"
#include "node/credentials.h"
#include "node/former_revocations.h"
#include "node/genesis.h"
#include "node/late_backup.h"
#include "node/secrets.h"
#include "node/table_backup.h"
#include "placement/placement.h"
#include "placement/zones.h"
#include "replication/replica_store.h"
#include "storage/disk_storage.h"
#include "table/table_outbox.h"
#include "table/table_store.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

// The restored disks are those of this epoch after a power cut.
constexpr std::uint64_t kRestoredEpoch = 1;

// Returns the history to restore.
absl::StatusOr<BackupInterval> select_interval(const BackupArchive& archive,
                                               const RestoreOptions& options) {
  const Time time = options.time.value_or(archive.interval.last_time);
  std::vector<std::string> descriptions;
  for (BackupInterval interval : archive.list_intervals()) {
    if (interval.first_time <= time && time <= interval.last_time) {
      interval.last_time = time;
      return interval;
    }
    descriptions.push_back(fmt::format("from {} to {}",
                                       format_time(interval.first_time),
                                       format_time(interval.last_time)));
  }
  return absl::InvalidArgumentError(
      fmt::format("--at={} is outside the backup, which is {}",
                  format_time(time), fmt::join(descriptions, " and ")));
}

// Keeps the gaps of earlier restores in `interval`, and begins one at its end.
void add_restore_gaps(const pb::Settings& saved, BackupInterval interval,
                      pb::Settings& settings) {
  Time begin_time = interval.last_time;
  for (const pb::Downtime& gap : saved.restore_gaps()) {
    if (gap.end_time() >= interval.last_time) {
      begin_time = std::min<Time>(begin_time, gap.begin_time());
    } else if (gap.end_time() > interval.first_time) {
      *settings.add_restore_gaps() = gap;
    }
  }
  pb::Downtime& gap = *settings.add_restore_gaps();
  gap.set_begin_time(begin_time);
  gap.set_end_time(kMaxTime);
}

pb::Settings choose_restored_settings(const BackupArchive& archive,
                                      BackupInterval interval,
                                      const RestoreOptions& options,
                                      pb::Settings settings) {
  const pb::Settings& saved = archive.genesis.settings();
  // A backup of the restored cluster keeps the changes too.
  settings.set_version(saved.version());
  // The configuration file has no such field.
  *settings.mutable_source_max_holds() = saved.source_max_holds();
  settings.set_downtime_change_count(saved.downtime_change_count());
  for (const pb::Downtime& downtime : saved.downtimes()) {
    if (downtime.begin_time() >= interval.last_time) break;
    *settings.add_downtimes() = downtime;
  }
  add_restore_gaps(saved, interval, settings);
  if (interval.first_time > archive.genesis.start_time()) {
    settings.set_retention_floor(interval.first_time);
  }
  if (saved.version() == saved.downtime_change_count() ||
      options.uses_file_settings) {
    return settings;
  }
  settings.set_lateness(saved.lateness());
  settings.set_max_hold(saved.max_hold());
  settings.set_failure_timeout(saved.failure_timeout());
  settings.set_retention(interval.retention.value_or(saved.retention()));
  return settings;
}

// Returns the model that follows `time`, if the backup fits `settings`.
absl::StatusOr<PartitionedModel> load_compatible_model(
    const BackupArchive& archive, Time time, const pb::Settings& settings) {
  const Duration duration = archive.genesis.settings().segment_duration();
  if (settings.segment_duration() != duration) {
    return absl::InvalidArgumentError(
        fmt::format("segment_duration={} differs from the backup's {}",
                    format_duration(settings.segment_duration()),
                    format_duration(duration)));
  }
  TWINWARP_RETURN_IF_ERROR(
      check_model_support(archive.genesis, get_program_model_version()));
  TWINWARP_ASSIGN_OR_RETURN(
      PartitionedModel model,
      load_live_plant(create_model_source(
          archive.genesis, find_revision_id(archive.genesis, time))));
  if (model.lp_count == archive.lp_count) return model;
  return absl::DataLossError(
      fmt::format("the backup's manifest has lp_count={}, but its plant has {}",
                  archive.lp_count, model.lp_count));
}

// The entry of a removed node stays in the configuration file.
bool is_node_drained(const BackupArchive& archive, const NodeConfig& node) {
  return std::ranges::count(archive.drained_addresses,
                            format_host_port(node.address)) > 0;
}

// A drained voter has to keep running.
std::set<NodeIndex> list_removed_nodes(const BackupArchive& archive,
                                       const ClusterConfig& config) {
  std::set<NodeIndex> nodes;
  for (NodeIndex node = 0; node < config.nodes.size(); ++node) {
    if (is_node_drained(archive, config.nodes[node]) &&
        !VoterSet(archive.genesis).contains_node(node)) {
      nodes.insert(node);
    }
  }
  return nodes;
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
  set_initial_nodes(config, genesis, list_removed_nodes(archive, config));
  *genesis.mutable_settings() = settings;
  // The order in which a map is serialized differs between processes.
  genesis.mutable_settings()->clear_source_max_holds();
  const std::string hash = compute_sha256(fmt::format(
      "{} {} {} {} {}", time, label, fmt::join(config.list_zones(), "\n"),
      fmt::join(archive.drained_addresses, " "), genesis.SerializeAsString()));
  genesis.set_cluster_id(std::stoull(hash.substr(0, 16), nullptr, 16) | 1);
  *genesis.mutable_settings()->mutable_source_max_holds() =
      settings.source_max_holds();
  return genesis;
}

pb::ControlState create_control_state(const ClusterConfig& config,
                                      const BackupArchive& archive,
                                      const pb::Genesis& genesis) {
  const std::uint32_t replica_count = get_replica_count(config.nodes.size());
  std::set<NodeIndex> drained_nodes;
  pb::ControlState state;
  pb::Configuration& configuration = *state.mutable_configuration();
  configuration.set_epoch(kRestoredEpoch);
  const std::vector<std::string> zones = config.list_zones();
  *configuration.mutable_voters() = genesis.voters();
  const std::optional<NodeIndex> tiebreaker = find_tiebreaker(zones);
  const std::size_t candidate_count = zones.size() - (tiebreaker ? 1 : 0);
  for (NodeIndex node = 0; node < config.nodes.size(); ++node) {
    pb::Member& member = *configuration.add_members();
    member.set_index(node);
    member.set_address(format_host_port(config.nodes[node].address));
    member.set_url(config.nodes[node].url);
    member.set_zone(zones[node]);
    member.set_is_tiebreaker(node == tiebreaker);
    if (node == tiebreaker) member.set_state(pb::Member::DRAINED);
    if (is_node_drained(archive, config.nodes[node]) &&
        candidate_count - drained_nodes.size() > replica_count) {
      member.set_state(pb::Member::DRAINED);
      drained_nodes.insert(node);
      state.add_drained_nodes(node);
    }
  }
  place_lps({}, drained_nodes, archive.lp_count, replica_count, configuration);
  // The restored epoch has no log records, so its recovery needs no witness.
  for (pb::LpPlacement& placement : *configuration.mutable_lps())
    placement.clear_witnesses();
  return state;
}

// The backup lacks the readings after `time`, so the silence of a sensor there
// is an outage, as after a lost hold, and not a production stop.
pb::Readings create_gap_readings(const Model& model, const Segment& tail,
                                 Time time) {
  std::map<SensorIndex, Value::Type> last_types;
  for (const Reading& reading : restore_last_readings(tail, time)) {
    last_types[reading.sensor] = reading.value.get_type();
  }
  pb::Readings readings;
  for (const auto& [sensor, type] : last_types) {
    if (!model.has_sensor(sensor) || !model.is_outage_logged(sensor)) continue;
    const bool is_gate = model.is_silence_significant(sensor);
    if (is_gate && type == Value::Type::kBadQuality) continue;
    // The backup lacks the sources, so a gate may not share that of a sensor.
    // That also holds for a sensor whose outage has begun earlier.
    append_reading({time + 1, sensor,
                    is_gate ? kLostHoldSequence : kSeparateOutageSequence,
                    Value::from_bad_quality()},
                   readings);
  }
  return readings;
}

// Fills a new database with the history through one time.
class HistoryWriter {
 public:
  HistoryWriter(const BackupArchive& archive, BackupInterval interval,
                Time floor, const Model& model)
      : archive_(archive),
        layout_(archive.get_layout()),
        interval_(interval),
        floor_(floor),
        time_(interval.last_time),
        model_(model) {
    log_.set_epoch(kRestoredEpoch);
    log_.set_commit_time(time_);
  }

  // `lps` is sorted. `batch` is written last.
  absl::Status write_database(const fs::path& directory,
                              const std::vector<LpIndex>& lps, bool is_voter,
                              const pb::TableRows& revocations,
                              WriteBatch batch) {
    TWINWARP_ASSIGN_OR_RETURN(
        storage_, DiskStorage::open(directory, [this](auto function) {
          boost::asio::post(io_context_, std::move(function));
        }));
    if (is_voter) {
      TWINWARP_RETURN_IF_ERROR(restore_late_readings(
          archive_.directory, floor_, time_,
          std::bind_front(&HistoryWriter::write_durably, this)));
    }
    TableStore table(*storage_);
    table.merge_rows(revocations.rows());
    TWINWARP_RETURN_IF_ERROR(read_table_backup(archive_.directory, is_voter,
                                               [&](const pb::TableRows& rows) {
                                                 table.merge_rows(rows.rows());
                                                 return write_durably({});
                                               }));
    SegmentStore segments(*storage_);
    TWINWARP_ASSIGN_OR_RETURN(const auto first_indexes,
                              find_first_indexes(lps));
    const SegmentIndex last_index =
        layout_.find_index_range(time_, time_).second;
    SegmentIndex first_index = last_index;
    for (const auto& [lp, index] : first_indexes)
      first_index = std::min(first_index, index);
    for (SegmentIndex index = first_index; index <= last_index; ++index) {
      for (const LpIndex lp : lps) {
        const SegmentId id = {lp, index};
        if (index >= first_indexes.at(lp) &&
            contains_segment(layout_, interval_, id)) {
          TWINWARP_RETURN_IF_ERROR(write_segment(id, segments));
        }
      }
      TWINWARP_RETURN_IF_ERROR(write_durably({}));
    }
    file_.Clear();
    BackupReader reader(archive_);
    for (const LpIndex lp : lps) TWINWARP_RETURN_IF_ERROR(log_tail(lp, reader));
    write_initial_log(log_, batch);
    return write_durably(std::move(batch));
  }

 private:
  struct PendingSpan {
    SegmentId first;
    pb::BackupFile::Entry entry;
  };

  absl::Status load_file(SegmentId id) {
    if (file_.index() != id.index || !file_.entries().contains(id.lp)) {
      TWINWARP_ASSIGN_OR_RETURN(file_, files_.read_segments(id));
    }
    return absl::OkStatus();
  }

  // Returns, by LP, the index of the entry that has its oldest retained
  // segment. That may be a span which begins earlier.
  absl::StatusOr<std::map<LpIndex, SegmentIndex>> find_first_indexes(
      std::vector<LpIndex> lps) {
    const Time time = std::clamp(floor_, interval_.first_time, time_);
    std::map<LpIndex, SegmentIndex> indexes;
    for (SegmentIndex index = layout_.find_index_range(time, time).second;
         !lps.empty(); --index) {
      for (const LpIndex lp : lps) {
        const SegmentId id = {lp, index};
        if (id > layout_.find_segment(lp, time)) continue;
        TWINWARP_RETURN_IF_ERROR(load_file(id));
        if (id == layout_.find_segment(lp, interval_.first_time) ||
            !(*file_.mutable_entries())[lp].segment().empty()) {
          indexes[lp] = index;
        }
      }
      std::erase_if(lps, [&](LpIndex lp) { return indexes.contains(lp); });
    }
    return indexes;
  }

  absl::Status write_segment(SegmentId id, SegmentStore& segments) {
    TWINWARP_RETURN_IF_ERROR(load_file(id));
    pb::BackupFile::Entry& entry = (*file_.mutable_entries())[id.lp];
    const auto span = spans_.find(id.lp);
    const bool is_in_span =
        span != spans_.end() &&
        id.index <=
            span->second.first.index + span->second.entry.later_segment_count();
    if (entry.end_time() < std::min(layout_.get_end_time(id), time_) ||
        (entry.segment().empty() && !is_in_span)) {
      return files_.create_missing_error(id);
    }
    const bool is_tail = id == layout_.find_segment(id.lp, time_);
    if (entry.segment().empty() && !is_tail) return absl::OkStatus();
    if (span != spans_.end()) {
      segments.store_span(span->second.first, id.index - 1,
                          std::move(*span->second.entry.mutable_segment()));
      spans_.erase(span);
    }
    if (is_tail) return absl::OkStatus();
    if (entry.later_segment_count() > 0) {
      spans_[id.lp] = {id, std::move(entry)};
    } else {
      segments.store_segment(id, std::move(*entry.mutable_segment()), {});
    }
    return absl::OkStatus();
  }

  absl::Status log_tail(LpIndex lp, BackupReader& reader) {
    TWINWARP_ASSIGN_OR_RETURN(const Segment tail, reader.read_tail(lp, time_));
    pb::Reset& reset = *log_.add_entries()->mutable_reset();
    reset.set_lp(lp);
    *reset.mutable_readings() = create_gap_readings(model_, tail, time_);
    reset.set_epoch(kRestoredEpoch);
    reset.set_covered_time(time_);
    reset.set_final_time(time_);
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
  const BackupInterval interval_;
  // The history before it has expired.
  const Time floor_;
  const Time time_;
  const Model& model_;
  // Each is stored once its last segment is known.
  std::map<LpIndex, PendingSpan> spans_;
  BackupSegmentFiles files_{archive_};
  // The file that was read last.
  pb::BackupFile file_;
  pb::LogRecord log_;
  boost::asio::io_context io_context_;
  std::unique_ptr<DiskStorage> storage_;
};

Time get_records_time(const BackupArchive& archive) {
  return std::max<Time>(archive.records_time, archive.genesis.start_time());
}

void print_record_warnings(const BackupArchive& archive, Time restored_time) {
  if (archive.records_time < restored_time) {
    fmt::print(stderr,
               "warning: the backup may lack the tokens, revocations, audit "
               "entries, late readings and series claims after {}, because its "
               "last run could not copy them\n",
               format_time(get_records_time(archive)));
  }
  for (const std::string& name : archive.table_files) {
    if (fs::exists(archive.directory / name)) continue;
    fmt::print(stderr,
               "warning: the backup has lost its file \"{}\", so the restored "
               "cluster may lack tokens, revocations, audit entries, late "
               "readings or series claims\n",
               name);
  }
  print_lost_page_warning(archive.directory);
}

void print_token_warning(const BackupArchive& archive,
                         const ClusterConfig& config) {
  if (!config.credentials_directory) return;
  TokenFile file =
      read_token_file(*config.credentials_directory).value_or(TokenFile());
  file.authority_id =
      compute_authority_id(*config.credentials_directory).value_or("");
  TokenTable tokens;
  tokens.set_file(std::move(file));
  // restore_node has read the same file.
  read_table_backup(archive.directory, /*is_voter=*/false,
                    [&](const pb::TableRows& rows) {
                      for (const pb::TableRow& row : rows.rows())
                        tokens.merge_row(row);
                      return absl::OkStatus();
                    })
      .IgnoreError();
  std::vector<std::string> names;
  for (const Token& token : tokens.list_tokens()) names.push_back(token.name);
  fmt::print(stderr,
             "warning: the restored cluster accepts the tokens [{}], unless a "
             "former database in a node's data_dir revokes them; revoke again "
             "any that was revoked after {}\n",
             fmt::join(names, ", "), format_time(get_records_time(archive)));
}

}  // namespace

absl::Status restore_node(const BackupArchive& archive,
                          const RestoreOptions& options,
                          const ClusterConfig& config, NodeIndex node) {
  TWINWARP_RETURN_IF_ERROR(check_node_index(config, node));
  TWINWARP_ASSIGN_OR_RETURN(const BackupInterval interval,
                            select_interval(archive, options));
  const Time time = interval.last_time;
  pb::Settings settings =
      choose_restored_settings(archive, interval, options, config.settings);
  // The cluster would delete the earlier history at once, and its disks need
  // not have space for it.
  const Time floor = get_retention_floor(settings, time);
  if (floor > interval.first_time) settings.set_retention_floor(floor);
  TWINWARP_ASSIGN_OR_RETURN(const PartitionedModel model,
                            load_compatible_model(archive, time, settings));
  const fs::path& data_directory = config.nodes[node].data_directory;
  TWINWARP_RETURN_IF_ERROR(create_directories_durably(data_directory));
  const fs::path target = config.nodes[node].get_database_directory();
  const pb::TableRows revocations =
      config.credentials_directory && !fs::exists(target)
          ? read_former_revocations(data_directory)
          : pb::TableRows();
  TWINWARP_ASSIGN_OR_RETURN(const FileDescriptor lock,
                            lock_directory(data_directory, 0));
  if (fs::exists(target)) {
    return absl::AlreadyExistsError(
        fmt::format("node {} has a database; move \"{}\" away first", node,
                    target.string()));
  }

  const pb::Genesis genesis =
      create_restored_genesis(archive, time, options.label, config, settings);
  pb::ControlState state = create_control_state(config, archive, genesis);
  *state.mutable_switches() = genesis.switches();
  state.set_backup_time(time);
  WriteBatch batch;
  write_genesis(genesis, node, batch);
  for (const pb::TableRow& row : revocations.rows())
    write_outbox_row(row, batch);
  const bool is_voter = VoterSet(genesis).contains_node(node);
  if (is_voter) {
    write_initial_register(genesis, time, state, batch);
    TWINWARP_ASSIGN_OR_RETURN(const pb::SeriesClaims claims,
                              archive.read_series_claims());
    for (const pb::SeriesClaim& claim : claims.claims()) {
      batch.put(get_claim_key(claim.sensor()), claim.SerializeAsString());
    }
  }
  const fs::path temporary = data_directory / "restoring";
  fs::remove_all(temporary);
  absl::Status status =
      HistoryWriter(archive, interval, floor, *model.model)
          .write_database(temporary,
                          list_replica_lps(state.configuration(), node),
                          is_voter, revocations, std::move(batch));
  if (status.ok()) return rename_durably(temporary, target);
  fs::remove_all(temporary);
  return status;
}

void print_restore_warnings(const BackupArchive& archive,
                            const RestoreOptions& options,
                            const ClusterConfig& config) {
  print_gap_warnings(archive);
  const BackupInterval interval = select_interval(archive, options).value();
  print_record_warnings(archive, interval.last_time);
  print_token_warning(archive, config);
  const pb::Settings settings =
      choose_restored_settings(archive, interval, options, config.settings);
  const Time floor = get_retention_floor(settings, interval.last_time);
  if (floor <= interval.first_time) return;
  fmt::print(stderr,
             "warning: with retention={}, the restored cluster deletes its "
             "history before {}\n",
             format_duration(settings.retention()), format_time(floor));
}

}  // namespace twinwarp
