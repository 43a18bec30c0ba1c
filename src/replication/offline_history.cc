#include "replication/offline_history.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/system_clock.h"
#include "cluster/genesis_store.h"
#include "cluster/settings.h"
#include "cluster/voter_set.h"
#include "consensus/voter_record.h"
#include "history/segment_codec.h"
#include "placement/terms.h"
#include "storage/storage_key.h"

namespace twinwarp {

absl::StatusOr<OfflineHistory> OfflineHistory::read_disks(
    const std::vector<OfflineDisk*>& disks, ModelLoader loader) {
  OfflineHistory history;
  TWINWARP_RETURN_IF_ERROR(history.merge_geneses(disks));
  TWINWARP_RETURN_IF_ERROR(
      check_model_support(history.genesis_, loader.version));
  const SystemClock clock;
  TaskQueue tasks(clock);
  ModelStore models(history.genesis_, std::move(loader), tasks);
  TWINWARP_RETURN_IF_ERROR(models.update_newest_model());
  history.lp_count_ = models.get_newest_model().lp_count;
  const CommitEvidence evidence = history.read_registers();
  Time tail_end_time = kMinTime;
  for (OfflineDisk* disk : history.disks_) {
    OfflineReplicas replicas =
        read_offline_replicas(*disk, history.genesis_, models, evidence);
    history.commit_time_ = std::max(history.commit_time_, replicas.commit_time);
    tail_end_time = std::max(tail_end_time, replicas.tail_end_time);
    for (auto& [id, copy] : replicas.segments) {
      SegmentCopy& longest = history.tail_segments_[id];
      if (copy.end_time > longest.end_time) longest = std::move(copy);
    }
  }
  history.find_missing_times(tail_end_time);
  return history;
}

absl::Status OfflineHistory::merge_geneses(
    const std::vector<OfflineDisk*>& disks) {
  for (OfflineDisk* disk : disks) {
    const std::optional<NodeIndex> node = read_node_index(*disk);
    const auto stored = read_genesis(*disk, node.value_or(0));
    if (!stored.ok()) {
      return absl::FailedPreconditionError(
          fmt::format("\"{}\": {}", disk->get_name(),
                      std::string(stored.status().message())));
    }
    if (!node || !stored->has_value()) continue;
    pb::Genesis genesis = **stored;
    if (disks_.empty()) genesis_ = genesis;
    if (genesis.cluster_id() != genesis_.cluster_id()) {
      return absl::FailedPreconditionError(fmt::format(
          "\"{}\" belongs to cluster {:016x}, but \"{}\" to cluster {:016x}",
          disks_.front()->get_name(), genesis_.cluster_id(), disk->get_name(),
          genesis.cluster_id()));
    }
    disks_.push_back(disk);
    nodes_.insert(*node);
    if (genesis.switches_size() > genesis_.switches_size())
      genesis_.Swap(&genesis);
    if (genesis.settings().version() > genesis_.settings().version())
      *genesis_.mutable_settings() = genesis.settings();
  }
  // This release encodes the tails.
  genesis_.set_format_version(kFormatVersion);
  return disks_.empty()
             ? absl::NotFoundError("no data directory has a readable genesis")
             : absl::OkStatus();
}

CommitEvidence OfflineHistory::read_registers() {
  CommitEvidence evidence;
  // By ballot and voter. Within a ballot, the commit time only increases.
  std::map<std::uint64_t, std::map<NodeIndex, pb::CommitPoint>> accepted;
  std::pair<std::uint64_t, std::uint64_t> newest_version;
  for (OfflineDisk* disk : disks_) {
    pb::VoterState voter;
    pb::ControlState state;
    if (!read_voter_record(*disk, voter, state)) continue;
    const pb::RegisterValue& value = voter.value();
    const pb::CommitPoint& point =
        evidence.proposed_points.emplace_back(create_epoch_end(
            state.configuration(), value.commit_time(), value.batch_counts()));
    accepted[value.version().ballot()][read_node_index(*disk).value()] = point;
    std::ranges::copy(state.configuration().epoch_ends(),
                      std::back_inserter(evidence.chosen_points));
    if (const std::pair version{value.version().ballot(),
                                value.version().sequence()};
        version >= newest_version) {
      newest_version = version;
      control_state_ = std::move(state);
    }
  }
  const std::size_t quorum_size = VoterSet(genesis_).get_quorum_size();
  for (const auto& [ballot, by_voter] : accepted) {
    std::vector<pb::CommitPoint> points;
    for (const auto& [voter, point] : by_voter) points.push_back(point);
    std::ranges::sort(points, std::greater(), &pb::CommitPoint::time);
    if (points.size() >= quorum_size)
      evidence.chosen_points.push_back(points[quorum_size - 1]);
  }
  return evidence;
}

std::optional<SegmentCopy> OfflineHistory::read_sealed_segment(
    OfflineDisk& disk, SegmentId id) const {
  const auto read_record = [&](SegmentIndex index) {
    return disk.read(encode_key(kSegmentPrefix, {id.lp, index}));
  };
  std::optional<std::string> encoded = read_record(id.index);
  if (!encoded) return std::nullopt;
  SegmentIndex target = decode_segment_link(*encoded).value_or(id.index);
  if (target != id.index) encoded = read_record(target);
  if (!encoded || !check_encoded_segment(*encoded).ok()) return std::nullopt;
  if (const std::optional<BlockRange> block = decode_block_range(*encoded)) {
    if (!block->contains_index(id.index)) return std::nullopt;
    target = block->last_index;
    encoded = std::string(remove_block_header(*encoded));
  }
  const SegmentLayout layout = get_layout();
  // Another version follows a switch that the genesis lacks.
  const auto version = EncodedSegmentScan(*encoded).open_segment();
  if (!version.ok() || *version != layout.get_version(id)) return std::nullopt;
  return SegmentCopy{*std::move(encoded), layout.get_end_time({id.lp, target}),
                     id.index};
}

std::optional<SegmentCopy> OfflineHistory::read_segment(SegmentId id) {
  std::size_t& source_index = source_indexes_[id.lp];
  for (std::size_t count = 0; count < disks_.size(); ++count) {
    if (auto copy = read_sealed_segment(*disks_[source_index], id)) return copy;
    source_index = (source_index + 1) % disks_.size();
  }
  const auto copy = tail_segments_.lower_bound(id);
  if (copy == tail_segments_.end() || copy->first.lp != id.lp ||
      copy->second.first_index > id.index) {
    return std::nullopt;
  }
  return copy->second;
}

absl::StatusOr<SegmentCopy> OfflineHistory::read_segment_at(LpIndex lp,
                                                            Time time) {
  std::optional<SegmentCopy> copy =
      read_segment(get_layout().find_segment(lp, time));
  if (copy && copy->end_time >= time) return *std::move(copy);
  return absl::UnavailableError(fmt::format(
      "the history of LP {} at {} has become unreadable; repeat the command",
      lp, format_time(time)));
}

absl::StatusOr<LpState> OfflineHistory::read_state(LpIndex lp, Time time) {
  TWINWARP_ASSIGN_OR_RETURN(SegmentCopy copy, read_segment_at(lp, time));
  const SegmentLayout layout = get_layout();
  TWINWARP_ASSIGN_OR_RETURN(
      const Segment segment,
      extract_segment(std::move(copy.encoded),
                      layout.get_begin_time(layout.find_segment(lp, time)),
                      time));
  return restore_lp(segment, time);
}

void OfflineHistory::find_missing_times(Time tail_end_time) {
  const SegmentLayout layout = get_layout();
  source_indexes_.resize(lp_count_);
  // A switch that the genesis lacks would end a sealed segment early. There is
  // none before a committed tail ends, or before a segment begins.
  Time layout_end_time = std::max<Time>(genesis_.start_time(), tail_end_time);
  const Time first_time = boost::icl::first(get_retained_times());
  std::vector<TimeSet> stored_times(lp_count_);
  for (LpIndex lp = 0; lp < lp_count_; ++lp) {
    for (SegmentId id = layout.find_segment(lp, first_time);;) {
      const std::optional<SegmentCopy> copy = read_segment(id);
      const Time begin_time = layout.get_begin_time(id);
      if (!copy && begin_time >= commit_time_) break;
      if (copy) {
        // The begin time belongs to the previous segment, if there is one.
        stored_times[lp].add(TimeSet::interval_type::closed(
            begin_time + (id.index > 0 ? 1 : 0), copy->end_time));
        id = layout.find_segment(lp, copy->end_time);
        layout_end_time = std::max(layout_end_time, layout.get_begin_time(id));
      }
      ++id.index;
    }
  }
  commit_time_ = std::max(commit_time_, layout_end_time);
  for (const TimeSet& times : stored_times) {
    missing_times_.push_back(
        get_retained_times() -
        (times & TimeSet::interval_type::closed(first_time, layout_end_time)));
  }
}

TimeSet OfflineHistory::get_retained_times() const {
  const Time first_time =
      std::max<Time>(genesis_.start_time(),
                     get_retention_floor(genesis_.settings(), commit_time_));
  return TimeSet(TimeSet::interval_type::closed(
      first_time, std::max(first_time, commit_time_)));
}

TimeSet OfflineHistory::find_complete_times() const {
  TimeSet times = get_retained_times();
  for (const TimeSet& missing : missing_times_) times -= missing;
  return times;
}

}  // namespace twinwarp
