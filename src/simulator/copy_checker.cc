#include "simulator/copy_checker.h"

#include <algorithm>
#include <optional>

#include "history/segment_codec.h"
#include "replication/replication.pb.h"
#include "rpc/message_codec.h"
#include "storage/storage_key.h"

namespace twinwarp::simulator {
namespace {

constexpr char kLogKeyPrefix = 'l';

auto create_interval(Time begin, Time end) {
  return boost::icl::interval<Time>::left_open(begin, end);
}

// Omits the readings and the history of appends, which are most of a log.
pb::LogRecord parse_record_metadata(std::string_view bytes) {
  auto record = parse_message<pb::LogRecord>(bytes);
  for (pb::LogRecord::Entry& entry : *record.mutable_entries()) {
    if (!entry.has_append()) continue;
    pb::Append& append = *entry.mutable_append();
    append.clear_readings();
    append.clear_changes();
    append.clear_events();
  }
  return record;
}

// Follows the log's entries for one LP.
struct TailReplay {
  void apply_entry(const pb::LogRecord::Entry& entry) {
    if (entry.has_dropped_lp() && entry.dropped_lp() == lp) {
      encoded_tail.clear();
    } else if (entry.has_reset() && entry.reset().lp() == lp) {
      const pb::Reset& reset = entry.reset();
      const bool lacks_base = has_gap || encoded_tail.empty();
      if (lacks_base && (reset.tail().empty() || reset.keeps_readings()))
        return;
      has_gap = false;
      if (!reset.tail().empty()) encoded_tail = reset.tail();
      epoch = reset.epoch();
      covered_time = reset.covered_time();
      position = reset.position();
    } else if (!has_gap &&
               std::ranges::count(entry.append().covered_lps(), lp) > 0) {
      covered_time = entry.append().covered_time();
      position = entry.append().position();
    }
  }

  LpIndex lp = 0;
  std::string encoded_tail;
  std::uint64_t epoch = 0;
  Time covered_time = 0;
  pb::BatchPosition position;
  bool has_gap = false;
};

}  // namespace

void CopyChecker::check_write(const Disk& disk, const WriteBatch& batch) {
  record_log_append(disk, batch);
  check_deletions(disk, batch);
}

void CopyChecker::record_log_append(const Disk& disk, const WriteBatch& batch) {
  for (const auto& [type, key, argument] : batch.operations) {
    if (type != WriteBatch::Operation::Type::kPut || key[0] != kLogKeyPrefix)
      continue;
    const auto& record = records_[argument] = parse_record_metadata(*argument);
    for (const pb::LogRecord::Entry& entry : record.entries()) {
      for (const LpIndex lp : entry.append().covered_lps()) {
        batch_counts_[{&disk, lp, entry.append().epoch()}] =
            entry.append().position().batch_count();
      }
    }
  }
}

void CopyChecker::check_deletions(const Disk& disk, const WriteBatch& batch) {
  const std::set<LpIndex> lps = list_affected_lps(batch);
  const Time commit_time = checker_.get_commit_point();
  if (lps.empty()) return;
  observe_cluster();
  if (commit_time <= kSimulationStart) return;
  // Nodes may know a later commit point than the clients.
  const Parameters& parameters = cluster_.get_parameters();
  const Time floor = parameters.has_retention()
                         ? cluster_.get_environment().get_time() +
                               parameters.max_clock_skew -
                               parameters.settings.retention()
                         : kSimulationStart;
  Disk changed_disk{.durable_contents = disk.durable_contents,
                    .damaged_values = disk.damaged_values};
  apply_batch(batch, changed_disk.durable_contents);
  std::vector<const Disk*> disks = {&changed_disk};
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
    const Disk& other = cluster_.get_machine(node).get_disk();
    if (&other != &disk) disks.push_back(&other);
  }
  for (const LpIndex lp : lps) {
    InstantSet lost(
        create_interval(std::max(floor, kSimulationStart), commit_time));
    for (const Disk* other : disks) lost -= find_sealed_instants(*other, lp);
    lost &= find_sealed_instants(disk, lp) + find_tail_instants(disk, disk, lp);
    for (const Disk* other : disks) {
      if (lost.empty()) break;
      lost -= find_tail_instants(*other, other == &changed_disk ? disk : *other,
                                 lp);
    }
    if (lost.empty()) continue;
    cluster_.get_environment().schedule_task(0, [lp, lost] {
      throw Violation("P1: a node deleted the last copy of LP {} from {} to {}",
                      lp, format_offset(boost::icl::first(lost)),
                      format_offset(boost::icl::last(lost)));
    });
  }
}

std::set<LpIndex> CopyChecker::list_affected_lps(
    const WriteBatch& batch) const {
  std::set<LpIndex> lps;
  for (const auto& [type, key, argument] : batch.operations) {
    if (type == WriteBatch::Operation::Type::kPut) {
      if (key[0] != kLogKeyPrefix) continue;
      const pb::LogRecord& record = records_.at(argument);
      for (const pb::LogRecord::Entry& entry : record.entries()) {
        if (entry.has_dropped_lp()) lps.insert(entry.dropped_lp());
        if (entry.has_reset()) lps.insert(entry.reset().lp());
      }
      continue;
    }
    for (LpIndex lp = 0; lp < cluster_.get_model().partitioned.lp_count; ++lp) {
      if (key[0] == kLogKeyPrefix ||
          (key[0] == kSegmentPrefix && decode_key(key) <= lp &&
           lp <= decode_key(*argument))) {
        lps.insert(lp);
      }
    }
  }
  return lps;
}

void CopyChecker::observe_cluster() {
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
    const TwinService* service = cluster_.get_machine(node).get_service();
    if (service == nullptr) continue;
    if (genesis_.cluster_id() == 0 ||
        service->get_genesis().switches_size() > genesis_.switches_size()) {
      genesis_ = service->get_genesis();
    }
    const pb::Configuration& configuration = service->get_configuration();
    if (!configuration.epoch_ends().empty()) {
      activation_times_[configuration.epoch()] =
          configuration.epoch_ends().rbegin()->time();
    }
  }
}

CopyChecker::InstantSet CopyChecker::find_sealed_instants(const Disk& disk,
                                                          LpIndex lp) const {
  const SegmentLayout layout = create_segment_layout(
      genesis_, cluster_.get_model().partitioned.lp_count);
  const std::string prefix = encode_key(kSegmentPrefix, {lp});
  InstantSet instants;
  for (auto entry = disk.durable_contents.lower_bound(prefix);
       entry != disk.durable_contents.end() && entry->first.starts_with(prefix);
       ++entry) {
    if (disk.find_damage(entry->first) != nullptr) continue;
    if (const auto target = decode_segment_link(*entry->second)) {
      const std::string key = encode_key(kSegmentPrefix, {lp, *target});
      if (!disk.durable_contents.contains(key) ||
          disk.find_damage(key) != nullptr) {
        continue;
      }
    }
    const SegmentId id{lp, decode_key(entry->first, 1)};
    instants.add(
        create_interval(layout.get_begin_time(id), layout.get_end_time(id)));
  }
  return instants;
}

CopyChecker::InstantSet CopyChecker::find_tail_instants(const Disk& disk,
                                                        const Disk& original,
                                                        LpIndex lp) const {
  TailReplay replay{.lp = lp};
  std::uint64_t next_sequence = 0;
  for (auto entry =
           disk.durable_contents.lower_bound(encode_key(kLogKeyPrefix, {}));
       entry != disk.durable_contents.end() &&
       entry->first.starts_with(kLogKeyPrefix);
       ++entry) {
    const auto& [key, value] = *entry;
    if (disk.find_damage(key) != nullptr) continue;
    replay.has_gap |= decode_key(key) != next_sequence;
    next_sequence = decode_key(key) + 1;
    auto [record, is_new] = records_.try_emplace(value);
    if (is_new) record->second = parse_record_metadata(*value);
    for (const auto& log_entry : record->second.entries())
      replay.apply_entry(log_entry);
  }
  if (replay.encoded_tail.empty() || replay.epoch == 0) return {};
  // A batch that the disk has lost may have revoked what was tentative.
  if (const auto last = batch_counts_.find({&original, lp, replay.epoch});
      last != batch_counts_.end() && replay.position.batch_count() > 0 &&
      replay.position.batch_count() < last->second) {
    replay.covered_time =
        std::min(replay.covered_time, replay.position.commit_time());
  }
  // What follows the activation of a later epoch was not committed.
  const auto next = activation_times_.upper_bound(replay.epoch);
  const Time final_time =
      next == activation_times_.end() ? kMaxTime : next->second;
  return InstantSet(create_interval(
      decode_segment(replay.encoded_tail)->checkpoint.snapshot.time,
      std::min(replay.covered_time, final_time)));
}

}  // namespace twinwarp::simulator
