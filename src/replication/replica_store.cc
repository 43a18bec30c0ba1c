#include "replication/replica_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "history/change_codec.h"
#include "history/codec.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

constexpr int kTruncationsPerSegment = 2;
constexpr std::size_t kTruncationBytes = 128 << 10;

// A damaged disk can have an older genesis than its log, and so lack a
// revision.
bool has_known_indexes(const PartitionedModel& model,
                       const pb::LogRecord& record) {
  const auto is_known_object = [&](ObjectIndex object) {
    return object < model.object_lps.size();
  };
  const auto has_known_sensors = [&](const pb::Readings& readings) {
    return std::ranges::all_of(unpack_readings(readings),
                               [&](const Reading& reading) {
                                 return model.is_known_sensor(reading.sensor);
                               });
  };
  return std::ranges::all_of(record.entries(), [&](const auto& entry) {
    const pb::Append& append = entry.append();
    return has_known_sensors(append.readings()) &&
           has_known_sensors(entry.reset().readings()) &&
           has_known_sensors(entry.page().readings()) &&
           std::ranges::all_of(append.revoked_objects(), is_known_object) &&
           std::ranges::all_of(append.changes().objects(), is_known_object) &&
           std::ranges::all_of(unpack_events(append.events()), is_known_object,
                               &Event::receiver);
  });
}

}  // namespace

void write_initial_log(const pb::LogRecord& record, WriteBatch& batch) {
  batch.put(encode_key(kLogPrefix, {0}), record.SerializeAsString());
}

ReplicaStore::ReplicaStore(const NodeContext& context, SegmentStore& segments)
    : context_(context),
      segments_(segments),
      replicas_(context.model.lp_count) {
  record_.set_commit_time(context.genesis.start_time());
  replay_log();
  oldest_term_ = get_epoch();
  context.storage.add_damage_listener([this] {
    log_all_tails();
    flush_log();
  });
}

void ReplicaStore::replay_log() {
  // The replicas as they were before a lost record, which may have changed any.
  std::map<LpIndex, Replica> interrupted;
  const auto interrupt_replicas = [&] {
    for (LpIndex lp = 0; lp < replicas_.size(); ++lp) {
      if (replicas_[lp])
        interrupted[lp] = *std::exchange(replicas_[lp], std::nullopt);
    }
    copies_.clear();
    reading_count_ = 0;
  };
  const auto replay_record = [&](std::string_view key, std::string_view value) {
    pb::LogRecord record;
    const bool is_intact =
        record.ParseFromArray(value.data(), static_cast<int>(value.size())) &&
        has_known_indexes(context_.model, record);
    if (!is_intact || decode_key(key) != sequence_) interrupt_replicas();
    sequence_ = decode_key(key);
    if (is_intact) {
      for (const auto& entry : record.entries()) {
        apply_entry(entry);
        if (entry.has_dropped_lp()) interrupted.erase(entry.dropped_lp());
      }
      record.clear_entries();
      record_ = std::move(record);
      limit_memory();
    }
    ++sequence_;
    log_offset_ += value.size();
    return true;
  };
  context_.storage.scan(encode_key(kLogPrefix, {}), get_prefix_end(kLogPrefix),
                        replay_record);
  while (!copies_.empty()) cancel_copy(copies_.begin()->first);
  std::erase_if(interrupted, [this](const auto& entry) {
    return replicas_[entry.first].has_value();
  });
  if (interrupted.empty()) return;
  spdlog::error("the log lacks a record, so {} replicas are outdated",
                interrupted.size());
  for (auto& [lp, replica] : interrupted) {
    reading_count_ += replica.tail.readings.size();
    replica.has_log_gap = true;
    replicas_[lp] = std::move(replica);
    // Otherwise the next replay would skip what is appended from now on.
    log_tail(lp);
  }
}

Duration ReplicaStore::get_write_delay() const {
  return write_start_times_.empty()
             ? 0
             : context_.get_running_time() - write_start_times_.front();
}

void ReplicaStore::record_commit_time(Time time) {
  record_.set_commit_time(std::max(time, record_.commit_time()));
}

pb::StoredInterval ReplicaStore::append_history(const pb::Append& append,
                                                std::string_view serialized) {
  apply_append(append);
  Time begin_time = kMinTime;
  Time end_time = kMaxTime;
  for (const LpIndex lp : append.lps()) {
    begin_time = std::max(begin_time, replicas_[lp]->missing_end_time);
    end_time = std::min(end_time, replicas_[lp]->final_time);
  }
  // The wire format is that of Entry.append, without a second serialization.
  pb::LogRecord::Entry& entry = *record_.add_entries();
  entry.GetReflection()
      ->MutableUnknownFields(&entry)
      ->AddLengthDelimited(pb::LogRecord::Entry::kAppendFieldNumber)
      ->assign(serialized);
  pb::StoredInterval interval;
  interval.set_begin_time(begin_time);
  interval.set_end_time(end_time);
  return interval;
}

pb::TailSummary ReplicaStore::summarize_tail(
    LpIndex lp, const pb::CommitPoint& commit) const {
  pb::TailSummary summary;
  const Replica* replica = find_replica(lp);
  if (replica == nullptr || !replica->has_history(commit, commit.time()))
    return summary;
  const ReadingSet& readings = replica->tail.readings;
  const ReadingRange uncommitted = get_readings_after(readings, commit.time());
  summary.set_has_history(true);
  summary.set_epoch(replica->synced_epoch);
  summary.set_record_index(replica->record_index);
  summary.set_reading_count(readings.size() -
                            readings.count_before(uncommitted.first));
  summary.set_reading_digest(hash_readings(uncommitted));
  summary.set_has_log_gap(replica->has_log_gap);
  return summary;
}

void ReplicaStore::start_log(LpIndex lp, Time commit_time, std::string tail) {
  TWINWARP_CHECK(!copies_.contains(lp));
  pb::Reset& reset = *record_.add_entries()->mutable_reset();
  reset.set_lp(lp);
  reset.set_epoch(get_lp_term(lp));
  reset.set_covered_time(commit_time);
  reset.set_final_time(commit_time);
  reset.set_tail(std::move(tail));
  apply_reset(reset);
  TWINWARP_CHECK(replicas_[lp].has_value() && replicas_[lp]->spans.empty());
}

std::size_t ReplicaStore::limit_memory() {
  tail_memory_.pack_excess(reading_count_, get_commit_time(),
                           [](std::size_t index) { return index % 2 == 1; });
  return tail_memory_.get_used_bytes(reading_count_);
}

void ReplicaStore::add_known_lp(LpIndex lp) {
  if (replicas_[lp] || std::ranges::count(known_lps_, lp) > 0) return;
  known_lps_.push_back(lp);
  tail_memory_.set_tail_count(2 * known_lps_.size());
}

Segment* ReplicaStore::find_tail(std::size_t index) {
  const LpIndex lp = known_lps_[index / 2];
  if (index % 2 == 0) return replicas_[lp] ? &replicas_[lp]->tail : nullptr;
  const auto copy = copies_.find(lp);
  return copy == copies_.end() ? nullptr : &copy->second.tail;
}

void ReplicaStore::drop_replica(LpIndex lp) {
  erase_replica(lp);
  record_.add_entries()->set_dropped_lp(lp);
}

pb::CommitPoint ReplicaStore::find_epoch_end(LpIndex lp,
                                             const EpochEnds& ends) const {
  pb::CommitPoint result;
  result.set_time(kMinTime);
  if (const Replica* replica = find_replica(lp)) {
    for (const pb::CommitPoint& end : ends) {
      if (replica->is_log_current(end)) result = end;
    }
  }
  return result;
}

void ReplicaStore::log_all_tails() {
  for (LpIndex lp = 0; lp < replicas_.size(); ++lp) {
    if (replicas_[lp]) log_tail(lp);
  }
}

void ReplicaStore::log_tail(LpIndex lp) {
  // Damage leads here before any peer's message, and a release of format 3
  // would misread the states.
  context_.versions.upgrade_format();
  // Its earlier pages may be truncated from now on.
  cancel_copy(lp);
  Replica& replica = *replicas_[lp];
  replica.sealed_reading_count = replica.sealed_segment_count = 0;
  replica.base_sequence = sequence_;
  replica.base_offset = log_offset_;
  replica.write_time = context_.get_running_time();
  pb::Reset& reset = *record_.add_entries()->mutable_reset();
  reset = replica.describe_state(lp);
  reset.mutable_spans()->Add(replica.spans.begin(), replica.spans.end());
  compress_checkpoint(replica.tail, context_.backoff.is_saturated()
                                        ? kFastCompressionLevel
                                        : kDefaultCompressionLevel);
  reset.set_tail(encode_segment(replica.tail, kMaxTime));
}

void ReplicaStore::await_durable(std::function<void()> done) {
  waiters_.push_back(std::move(done));
}

void ReplicaStore::flush_log() {
  if (record_.entries().empty() && waiters_.empty()) return;
  WriteBatch batch{.may_overtake_segments =
                       !depends_on_unsynced_segment(record_)};
  batch.put(encode_key(kLogPrefix, {sequence_}), record_.SerializeAsString());
  untruncated_bytes_ += record_.GetCachedSize();
  log_offset_ += record_.GetCachedSize();
  truncate_log(batch);
  ++sequence_;
  record_.clear_entries();
  write_start_times_.push_back(context_.get_running_time());
  context_.storage.write(std::move(batch),
                         [this, waiters = std::exchange(waiters_, {})] {
                           write_start_times_.pop_front();
                           for (const auto& done : waiters) done();
                         });
}

void ReplicaStore::apply_entry(const pb::LogRecord::Entry& entry) {
  if (entry.has_append()) return apply_append(entry.append());
  if (entry.has_reset()) return apply_reset(entry.reset());
  if (entry.has_page()) {
    if (entry.page().start_case() != pb::TailPage::START_NOT_SET)
      begin_copy(entry.page().lp());
    apply_page(entry.page());
    return;
  }
  erase_replica(entry.dropped_lp());
}

// During replay, an LP has no replica until the record with its tail.
Replica* ReplicaStore::find_append_target(const pb::Append& append,
                                          LpIndex lp) {
  std::optional<Replica>& replica = replicas_[lp];
  return replica && (append.record_index() == 0 ||
                     (append.epoch() == replica->synced_epoch &&
                      append.record_index() == replica->record_index + 1))
             ? &*replica
             : nullptr;
}

void ReplicaStore::apply_append(const pb::Append& append) {
  // Up to format 4, a record with only readings names no LP.
  for (LpIndex lp = 0; append.record_index() == 0 && lp < replicas_.size();
       ++lp)
    append_targets_[lp] = find_append_target(append, lp);
  for (const LpIndex lp : append.lps())
    append_targets_[lp] = find_append_target(append, lp);
  const auto find_target = [this](LpIndex lp) { return append_targets_[lp]; };
  const std::vector<Reading> readings = unpack_readings(append.readings());
  // In a loop of their own, the cache misses of these lookups overlap.
  std::vector<Replica*> targets(readings.size());
  std::ranges::transform(
      readings, targets.begin(), [&](const Reading& reading) {
        return find_target(context_.model.get_sensor_lp(reading.sensor));
      });
  for (std::size_t index = 0; index < readings.size(); ++index) {
    if (targets[index] != nullptr)
      insert_reading(readings[index], *targets[index]);
  }
  apply_revocations(append);
  const std::vector<LpIndex>& object_lps = context_.model.object_lps;
  decode_changes(append.changes(), [&](const StateChange& change) {
    if (Replica* replica = find_target(object_lps[change.state.object])) {
      unpack_remainder(replica->tail);
      replica->tail.changes.push_back(change);
    }
  });
  for (const Event& event : unpack_events(append.events())) {
    if (Replica* replica = find_target(object_lps[event.receiver])) {
      unpack_remainder(replica->tail);
      replica->tail.events.push_back(event);
    }
  }
  for (const pb::Span& span : append.spans()) {
    if (Replica* replica = find_target(span.lp()))
      replica->spans.push_back(span);
  }
  const Time now = context_.get_running_time();
  for (const LpIndex lp : append.lps()) {
    Replica* const replica = find_target(lp);
    if (replica == nullptr) continue;
    if (append.has_position() || append.record_index() == 0) {
      // Without a span, the batch follows the last bulk step.
      if (append.covered_time() > replica->covered_time &&
          replica->spans.empty())
        unpack_remainder(replica->tail);
      replica->covered_time = append.covered_time();
      replica->position = append.position();
    }
    replica->record_index = append.record_index();
    replica->final_time =
        std::max(replica->final_time,
                 std::min(append.commit_time(), replica->covered_time));
    replica->replicated_interval = append.replicated_interval();
    replica->write_time = now;
  }
}

void ReplicaStore::apply_reset(const pb::Reset& reset) {
  add_known_lp(reset.lp());
  std::optional<Replica>& replica = replicas_[reset.lp()];
  if (!reset.tail().empty()) {
    absl::StatusOr<Segment> tail =
        decode_segment(reset.tail(), tail_memory_.find_spill_storage());
    std::optional<Replica> old = erase_replica(reset.lp());
    if (!tail.ok()) return;
    tail->readings.search_backward(
        kMaxTime,
        [this](SensorIndex sensor) {
          return sensor >= context_.model.sensor_lps.size();
        },
        [this](const Reading& reading) {
          index_rate_change(reading);
          return reading.time > get_commit_time();
        });
    std::uint64_t base_sequence = sequence_;
    std::size_t base_offset = log_offset_;
    if (reset.keeps_readings()) {
      if (!old) return;
      base_sequence = old->base_sequence;
      base_offset = old->base_offset;
      tail->readings = std::move(old->tail.readings);
      tail->readings.erase_prefix(
          find_reading_after(tail->readings, tail->checkpoint.snapshot.time));
    }
    reading_count_ += tail->readings.size();
    replica = {.tail = *std::move(tail),
               .base_sequence = base_sequence,
               .base_offset = base_offset};
    assign_missing_id(reset.lp());
  }
  if (!replica) return;
  apply_state(reset);
  unpack_remainder(replica->tail);
  if (!reset.history_page().empty()) {
    // The checksums of the log and the network protect the page.
    Segment page = decode_segment(reset.history_page()).value();
    replica->tail.changes.append_log(std::move(page.changes));
    replica->tail.events.append_log(std::move(page.events));
  }
  erase_batches(replica->tail,
                [&](Time time) { return time > reset.covered_time(); });
  std::erase_if(replica->spans, [&](const pb::Span& span) {
    return span.end_time() > reset.covered_time();
  });
  std::ranges::copy(reset.spans(), std::back_inserter(replica->spans));
  for (const Reading& reading : unpack_readings(reset.readings()))
    insert_reading(reading, *replica);
}

void ReplicaStore::apply_state(const pb::Reset& reset) {
  Replica& replica = *replicas_[reset.lp()];
  replica.has_log_gap =
      reset.has_log_gap() ||
      (replica.has_log_gap && reset.epoch() == replica.synced_epoch);
  replica.synced_epoch = reset.epoch();
  replica.continued_epoch = 0;
  replica.record_index = reset.record_index();
  replica.covered_time = reset.covered_time();
  replica.final_time = reset.final_time();
  replica.position = reset.position();
  // Its sealer may discard a segment that the next role must store.
  if (replica.role == LogRole::kWitness) replica.sealer.reset();
  replica.role = LogRole::kNone;
  replica.reset_count = ++reset_count_;
  replica.missing_end_time = kMaxTime;
  replica.replicated_interval.Clear();
  replica.write_time = context_.get_running_time();
}

void ReplicaStore::assign_missing_ids() {
  const VersionIndex version = get_newest_version(context_.genesis);
  if (std::exchange(identified_version_, version) == version) return;
  for (LpIndex lp = 0; lp < replicas_.size(); ++lp) assign_missing_id(lp);
}

void ReplicaStore::assign_missing_id(LpIndex lp) {
  std::optional<Replica>& replica = replicas_[lp];
  if (!replica || replica->has_id ||
      replica->tail.version > get_newest_version(context_.genesis)) {
    return;
  }
  replica->id = context_.get_layout().find_tail(lp, replica->tail);
  replica->has_id = true;
}

std::optional<Replica> ReplicaStore::erase_replica(LpIndex lp) {
  std::optional<Replica>& replica = replicas_[lp];
  if (replica) reading_count_ -= replica->tail.readings.size();
  return std::exchange(replica, std::nullopt);
}

void ReplicaStore::insert_reading(const Reading& reading, Replica& replica) {
  if (!replica.tail.readings.insert(reading).second) return;
  ++reading_count_;
  if (reading.sensor >= context_.model.sensor_lps.size())
    index_rate_change(reading);
}

void ReplicaStore::index_rate_change(const Reading& reading) {
  const auto& is_rate_change = context_.model.is_rate_change;
  if (!is_rate_change || !is_rate_change(reading)) return;
  rate_changes_.insert(reading);
  rate_changes_.erase_prefix(
      find_reading_after(rate_changes_, get_commit_time()));
}

std::vector<Reading> ReplicaStore::list_rate_changes() const {
  std::vector<Reading> readings;
  // A copy may have replaced a tail by one without the reading.
  std::ranges::copy_if(
      get_readings_after(rate_changes_, get_commit_time()),
      std::back_inserter(readings), [this](const Reading& reading) {
        const auto& replica =
            replicas_[context_.model.get_sensor_lp(reading.sensor)];
        return replica && replica->tail.readings.contains(reading);
      });
  return readings;
}

void ReplicaStore::truncate_log(WriteBatch& batch) {
  const Time now = context_.get_running_time();
  if (now < next_truncation_time_ && untruncated_bytes_ < kTruncationBytes)
    return;
  untruncated_bytes_ = 0;
  next_truncation_time_ =
      now + context_.get_settings().segment_duration() / kTruncationsPerSegment;
  std::uint64_t needed = sequence_;
  for (const LpIndex lp : known_lps_) {
    if (replicas_[lp]) needed = std::min(needed, replicas_[lp]->base_sequence);
  }
  for (const auto& [lp, copy] : copies_) {
    if (copy.has_pages) needed = std::min(needed, copy.base_sequence);
  }
  if (needed <= first_sequence_) return;
  batch.erase_range(encode_key(kLogPrefix, {first_sequence_}),
                    encode_key(kLogPrefix, {needed}));
  first_sequence_ = needed;
}

}  // namespace twinwarp
