#include "scenario/store/scenario_store.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "rpc/message_codec.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

// Each prefix is followed by the id.
constexpr char kEntryPrefix[] = "we";
constexpr char kEntryPrefixEnd[] = "wf";
constexpr char kHeaderPrefix[] = "wh";
constexpr char kResultPrefix[] = "wr";
constexpr char kAreaSeriesPrefix[] = "ws";

std::uint64_t hash_entry(const pb::ScenarioIndex::Entry& entry) {
  return XXH3_64bits_withSeed(
      entry.id().data(), entry.id().size(),
      entry.state() + (std::uint64_t{entry.saved_replication_count()} << 8) +
          (std::uint64_t{entry.adoption_count()} << 16) +
          (entry.scheduler_epoch() << 24) + (entry.tentative_epoch() << 44) +
          (std::uint64_t{entry.repetition_count()} << 2) +
          (std::uint64_t{entry.reported_replication_end()} << 56));
}

void erase_record(const std::string& id, WriteBatch& batch) {
  for (const char* prefix :
       {kEntryPrefix, kHeaderPrefix, kResultPrefix, kAreaSeriesPrefix}) {
    batch.erase(prefix + id);
  }
}

}  // namespace

ScenarioStore::ScenarioStore(Storage& storage, ScenarioRetention retention)
    : storage_(storage), retention_(retention) {
  storage_.scan(kEntryPrefix, kEntryPrefixEnd,
                [this](std::string_view /*key*/, std::string_view value) {
                  add_entry(parse_message<pb::ScenarioIndex::Entry>(value));
                  return true;
                });
  if (storage_.read(kSalvagedKey)) erase_incomplete_records();
}

// A salvage may lose a part of a record, or return a part in an earlier state.
// The other control nodes then supply the record again.
void ScenarioStore::erase_incomplete_records() {
  WriteBatch batch;
  for (auto entry = index_.begin(); entry != index_.end();) {
    const std::string& id = entry->first;
    const auto header = storage_.read(kHeaderPrefix + id);
    const auto result = storage_.read(kResultPrefix + id);
    const auto area_series = storage_.read(kAreaSeriesPrefix + id);
    pb::ScenarioRecord record;
    if (header && result && area_series && record.ParseFromString(*header) &&
        get_record_version(record) == get_record_version(entry->second) &&
        record.request().ByteSizeLong() + result->size() +
                area_series->size() ==
            entry->second.size_bytes()) {
      ++entry;
      continue;
    }
    erase_record(id, batch);
    entry = remove_entry(entry);
  }
  batch.erase(std::string(kSalvagedKey));
  storage_.write(std::move(batch), nullptr);
}

void ScenarioStore::write_record(pb::ScenarioRecord record,
                                 std::function<void()> on_durable) {
  const std::string id = record.request().id();
  const RecordVersion version = get_record_version(record);
  const auto pending = pending_versions_.find(id);
  if (pending != pending_versions_.end() && pending->second >= version) {
    return storage_.write({}, std::move(on_durable));
  }
  if (contains_record(id, version)) return on_durable();
  pending_versions_[id] = version;

  pb::ScenarioIndex::Entry entry;
  entry.set_id(id);
  entry.set_state(record.state());
  entry.set_saved_replication_count(record.saved_replication_count());
  entry.set_scheduler_epoch(record.scheduler_epoch());
  entry.set_adoption_count(record.adoption_count());
  entry.set_tentative_epoch(record.tentative_epoch());
  entry.set_reported_replication_end(record.reported_replication_end());
  entry.set_repetition_count(record.repetition_count());
  entry.set_size_bytes(record.request().ByteSizeLong() +
                       record.result().size() + record.area_series().size());
  WriteBatch batch;
  batch.put(kEntryPrefix + id, entry.SerializeAsString());
  batch.put(kResultPrefix + id, std::move(*record.mutable_result()));
  batch.put(kAreaSeriesPrefix + id, std::move(*record.mutable_area_series()));
  record.clear_result();
  record.clear_area_series();
  batch.put(kHeaderPrefix + id, record.SerializeAsString());
  storage_.write(
      std::move(batch), [this, entry, on_durable = std::move(on_durable)] {
        if (pending_versions_.at(entry.id()) == get_record_version(entry)) {
          pending_versions_.erase(entry.id());
        }
        add_entry(entry);
        enforce_retention();
        on_durable();
      });
}

void ScenarioStore::flush_writes(std::function<void()> done) {
  if (pending_versions_.empty()) return done();
  storage_.write({}, std::move(done));
}

std::optional<pb::ScenarioRecord> ScenarioStore::read_record(
    const pb::ScenarioRead& read) {
  if (!index_.contains(read.id())) return std::nullopt;
  const auto read_value = [&](const char* prefix) {
    return storage_.read(prefix + read.id()).value();
  };
  auto record = parse_message<pb::ScenarioRecord>(read_value(kHeaderPrefix));
  if (read.detail() >= pb::ScenarioRead::RESULT) {
    record.set_result(read_value(kResultPrefix));
  }
  if (read.detail() >= pb::ScenarioRead::AREA_SERIES) {
    record.set_area_series(read_value(kAreaSeriesPrefix));
  }
  return record;
}

bool ScenarioStore::contains_record(const std::string& id,
                                    RecordVersion version) const {
  const auto entry = index_.find(id);
  return entry != index_.end() && get_record_version(entry->second) >= version;
}

void ScenarioStore::add_entry(const pb::ScenarioIndex::Entry& entry) {
  if (const auto older = index_.find(entry.id()); older != index_.end()) {
    remove_entry(older);
  }
  index_.emplace(entry.id(), entry);
  digest_ += hash_entry(entry);
  size_bytes_ += entry.size_bytes();
}

ScenarioStore::Index::iterator ScenarioStore::remove_entry(
    Index::iterator entry) {
  digest_ -= hash_entry(entry->second);
  size_bytes_ -= entry->second.size_bytes();
  return index_.erase(entry);
}

void ScenarioStore::enforce_retention() {
  WriteBatch batch;
  auto entry = index_.begin();
  while (entry != index_.end() &&
         (index_.size() > retention_.max_record_count ||
          size_bytes_ > retention_.max_size_bytes)) {
    if (get_record_version(entry->second).is_runnable() ||
        pending_versions_.contains(entry->first)) {
      ++entry;
      continue;
    }
    erase_record(entry->first, batch);
    entry = remove_entry(entry);
  }
  if (!batch.operations.empty()) storage_.write(std::move(batch), nullptr);
}

}  // namespace twinwarp
