#include "simulator/copy_checker.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "history/segment_codec.h"
#include "placement/terms.h"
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

// The order of entries depends on how a member got them.
template <typename Entry>
std::vector<Entry> list_entries(const EntryLog<Entry>& log) {
  std::vector<Entry> entries;
  log.visit_entries([&](std::span<const Entry> chunk) {
    std::ranges::copy(chunk, std::back_inserter(entries));
  });
  std::ranges::stable_sort(entries, {}, [](const Entry& entry) {
    return std::pair(get_entry_object(entry), get_entry_time(entry));
  });
  return entries;
}

bool are_segments_equal(std::string_view left_bytes,
                        std::string_view right_bytes) {
  const absl::StatusOr<Segment> left = decode_segment(left_bytes);
  const absl::StatusOr<Segment> right = decode_segment(right_bytes);
  if (!left.ok() || !right.ok()) return false;
  return compute_digest(left->checkpoint.snapshot) ==
             compute_digest(right->checkpoint.snapshot) &&
         left->checkpoint.last_readings == right->checkpoint.last_readings &&
         left->packed_history == right->packed_history &&
         std::ranges::equal(left->readings, right->readings) &&
         list_entries(left->changes) == list_entries(right->changes) &&
         list_entries(left->events) == list_entries(right->events);
}

// Whether the block has the checkpoint, the readings and the end state of the
// segment.
bool is_segment_in_block(std::string_view segment_bytes,
                         std::string_view block_bytes) {
  const Segment segment = decode_segment(segment_bytes).value();
  Segment block = decode_segment(block_bytes).value();
  unpack_remainder(block);
  const Time begin_time = segment.checkpoint.snapshot.time;
  Time end_time = begin_time;
  for (const Reading& reading : segment.readings) end_time = reading.time;
  for (const StateChange& change : list_entries(segment.changes))
    end_time = std::max(end_time, change.time);
  return std::ranges::all_of(std::array{begin_time, end_time}, [&](Time time) {
    const LpState actual = restore_lp(block, time);
    const LpState expected = restore_lp(segment, time);
    return compute_digest(actual.snapshot) ==
               compute_digest(expected.snapshot) &&
           actual.last_readings == expected.last_readings;
  });
}

// Follows the log's entries for one LP.
struct TailReplay {
  void apply_entry(const pb::LogRecord::Entry& entry) {
    if (entry.has_dropped_lp() && entry.dropped_lp() == lp) {
      checkpoint_time.reset();
    } else if (entry.has_reset() && entry.reset().lp() == lp) {
      const pb::Reset& reset = entry.reset();
      if (!reset.tail().empty()) {
        set_state(reset,
                  decode_segment(reset.tail())->checkpoint.snapshot.time);
      } else if (has_tail()) {
        set_state(reset, *checkpoint_time);
      }
    } else if (entry.has_page() && entry.page().lp() == lp) {
      apply_page(entry.page());
    } else if (const pb::Append& append = entry.append();
               has_tail() && std::ranges::count(append.lps(), lp) > 0 &&
               append.epoch() == state.epoch() &&
               append.record_index() == state.record_index() + 1) {
      state.set_record_index(append.record_index());
      state.set_final_time(std::max(state.final_time(), append.commit_time()));
      if (!append.has_position()) return;
      state.set_covered_time(append.covered_time());
      *state.mutable_position() = append.position();
    }
  }

  void apply_page(const pb::TailPage& page) {
    if (page.has_checkpoint_time()) copy_time = page.checkpoint_time();
    if (page.has_base_time()) copy_time = checkpoint_time;
    if ((page.has_base_time() || !page.kept_runs().empty()) && !has_tail())
      copy_time.reset();
    if (page.has_state() && copy_time) set_state(page.state(), *copy_time);
  }

  void set_state(const pb::Reset& reset, Time time) {
    state = reset;
    checkpoint_time = time;
    copy_time.reset();
    has_gap = false;
  }
  void record_gap() {
    has_gap = true;
    copy_time.reset();
  }
  bool has_tail() const { return checkpoint_time && !has_gap; }

  LpIndex lp = 0;
  std::optional<Time> checkpoint_time;
  // The checkpoint of an unfinished copy.
  std::optional<Time> copy_time;
  pb::Reset state;
  bool has_gap = false;
};

}  // namespace

void CopyChecker::check_write(const Disk& disk, const WriteBatch& batch) {
  observe_disk(disk);
  record_log_append(disk, batch);
  check_segments(batch);
  check_deletions(disk, batch);
}

void CopyChecker::observe_disk(const Disk& disk) {
  const auto key = last_log_keys_.find(&disk);
  if (disk.has_damage() || (key != last_log_keys_.end() &&
                            !disk.durable_contents.contains(key->second))) {
    fault_times_[&disk] = cluster_.get_environment().get_time() +
                          cluster_.get_parameters().max_clock_skew;
  }
}

void CopyChecker::check_segments(const WriteBatch& batch) {
  for (const auto& [type, key, argument] : batch.operations) {
    if (type != WriteBatch::Operation::Type::kPut || key[0] != kSegmentPrefix ||
        batch.spilled_prefixes.contains(key)) {
      continue;
    }
    if (const std::optional<BlockRange> block = decode_block_range(*argument)) {
      ++compacted_count_;
      const auto segment = segments_.find(key);
      if (!block->contains_index(decode_key(key, 1)) ||
          (segment != segments_.end() &&
           !is_segment_in_block(*segment->second, *argument))) {
        report_violation(Violation("P1: a block lacks segment {} of LP {}",
                                   decode_key(key, 1), decode_key(key)));
      }
      continue;
    }
    const std::string& first = *segments_.emplace(key, argument).first->second;
    if (first != *argument && !are_segments_equal(first, *argument)) {
      report_violation(Violation("P1: the copies of segment {} of LP {} differ",
                                 decode_key(key, 1), decode_key(key)));
    }
  }
}

void CopyChecker::report_violation(const Violation& violation) {
  cluster_.get_environment().schedule_task(0, [violation] { throw violation; });
}

void CopyChecker::record_log_append(const Disk& disk, const WriteBatch& batch) {
  for (const auto& [type, key, argument] : batch.operations) {
    if (type != WriteBatch::Operation::Type::kPut || key[0] != kLogKeyPrefix)
      continue;
    last_log_keys_[&disk] = key;
    const auto& record = records_[argument] = parse_record_metadata(*argument);
    for (const pb::LogRecord::Entry& entry : record.entries()) {
      for (const LpIndex lp : entry.append().lps()) {
        const pb::BatchPosition& position = entry.append().position();
        batch_commit_times_[{lp, entry.append().epoch()}].emplace(
            position.batch_count(), position.commit_time());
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
  std::vector<const Disk*> disks;
  for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
    const Disk& other = cluster_.get_machine(node).get_disk();
    if (&other != &disk) disks.push_back(&other);
    observe_disk(other);
  }
  // Includes those of replaced machines, which may still be members.
  std::vector<const Disk*> written_disks;
  for (const auto& [other, key] : last_log_keys_) {
    if (other != &disk) written_disks.push_back(other);
  }
  for (const LpIndex lp : lps) {
    const InstantSet kept_tail = find_tail_instants(changed_disk, lp);
    InstantSet deleted =
        (find_sealed_instants(disk, lp) + find_tail_instants(disk, lp) -
         find_sealed_instants(changed_disk, lp) - kept_tail) &
        create_interval(std::max(floor, kSimulationStart), commit_time);
    const auto check_copies = [&](const InstantSet& instants, int count,
                                  std::string_view description) {
      const InstantSet scarce = find_scarce_instants(
          instants, lp, count > 1 ? written_disks : disks, count, count > 1);
      if (scarce.empty()) return;
      report_violation(Violation("P1: a node deleted {} of LP {} from {} to {}",
                                 description, lp,
                                 format_offset(boost::icl::first(scarce)),
                                 format_offset(boost::icl::last(scarce))));
    };
    if (cluster_.get_environment().get_time() > last_deletion_deadline_) {
      const auto old = old_commit_times_.find(&disk);
      check_copies(
          old == old_commit_times_.end()
              ? deleted
              : deleted & create_interval(kSimulationStart, old->second),
          1, "the last copy");
    }
    // The log does not show how much of the end of a lagging tail is final.
    if (!kept_tail.empty())
      deleted &=
          create_interval(kSimulationStart, boost::icl::first(kept_tail));
    check_copies(deleted, 3, "one of three copies");
  }
}

CopyChecker::InstantSet CopyChecker::find_scarce_instants(
    const InstantSet& instants, LpIndex lp,
    const std::vector<const Disk*>& disks, int count,
    bool counts_losses) const {
  // Those of which no copy has been found, one copy, and so on.
  std::vector<InstantSet> scarce(count, instants);
  for (const Disk* disk : disks) {
    if (scarce.back().empty()) break;
    InstantSet held = find_sealed_instants(*disk, lp);
    if (counts_losses && fault_times_.contains(disk))
      held += create_interval(kSimulationStart, fault_times_.at(disk));
    if (!boost::icl::contains(held, scarce.back()))
      held += find_tail_instants(*disk, lp);
    for (int index = count - 1; index > 0; --index)
      scarce[index] = (scarce[index] - held) + scarce[index - 1];
    scarce[0] -= held;
  }
  return scarce.back();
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
        if (entry.page().has_state()) lps.insert(entry.page().lp());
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
    if (configuration.epoch_ends().empty()) continue;
    // The first epoch of a term may not have been observed.
    const Time time = configuration.epoch_ends().rbegin()->time();
    for (LpIndex lp = 0; std::cmp_less(lp, configuration.lps_size()); ++lp) {
      Time& earliest =
          activation_times_
              .try_emplace({lp, get_lp_term(configuration, lp)}, time)
              .first->second;
      earliest = std::min(earliest, time);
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
    if (decode_key(key) != next_sequence) replay.record_gap();
    next_sequence = decode_key(key) + 1;
    auto [record, is_new] = records_.try_emplace(value);
    if (is_new) record->second = parse_record_metadata(*value);
    for (const auto& log_entry : record->second.entries())
      replay.apply_entry(log_entry);
  }
  if (!replay.checkpoint_time) return {};
  const pb::Reset& state = replay.state;
  Time end_time = state.covered_time();
  // The batches that the disk lacks may have revoked what was not committed
  // before the first of them.
  if (const auto batches = batch_commit_times_.find({lp, state.epoch()});
      batches != batch_commit_times_.end()) {
    const auto next =
        batches->second.upper_bound(state.position().batch_count());
    if (next != batches->second.end())
      end_time = std::min(end_time, std::max(state.final_time(), next->second));
  }
  // What follows the activation of a later term was not committed.
  if (const auto next = activation_times_.upper_bound({lp, state.epoch()});
      next != activation_times_.end() && next->first.first == lp) {
    end_time = std::min(end_time, next->second);
  }
  return InstantSet(create_interval(*replay.checkpoint_time, end_time));
}

}  // namespace twinwarp::simulator
