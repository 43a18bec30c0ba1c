#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "scenario/scenario.pb.h"
#include "storage/storage.h"

namespace twinwarp {

// Beyond either limit the finished and tentative records with the lowest ids
// are deleted.
struct ScenarioRetention {
  std::size_t max_record_count = 10'000;
  std::uint64_t max_size_bytes = std::uint64_t{2} << 30;
};

// Orders the records of one scenario.
struct RecordVersion {
  bool is_final() const { return state != pb::ScenarioRecord::UNFINISHED; }
  bool is_accepted() const { return tentative_epoch == 0; }
  bool is_runnable() const { return is_accepted() && !is_final(); }

  bool operator==(const RecordVersion&) const = default;
  std::strong_ordering operator<=>(const RecordVersion& other) const {
    return std::tuple(is_accepted(), tentative_epoch, scheduler_epoch, state,
                      reported_replication_end, repetition_count,
                      saved_replication_count, adoption_count) <=>
           std::tuple(other.is_accepted(), other.tentative_epoch,
                      other.scheduler_epoch, other.state,
                      other.reported_replication_end, other.repetition_count,
                      other.saved_replication_count, other.adoption_count);
  }

  pb::ScenarioRecord::State state = pb::ScenarioRecord::UNFINISHED;
  std::uint32_t saved_replication_count = 0;
  // 0 in an unfinished record, and before format version 4.
  std::uint64_t scheduler_epoch = 0;
  std::uint32_t adoption_count = 0;
  std::uint64_t tentative_epoch = 0;
  std::uint32_t reported_replication_end = 0;
  std::uint32_t repetition_count = 0;
};

// Takes a record or an entry of an index.
RecordVersion get_record_version(const auto& record) {
  return {record.state(),           record.saved_replication_count(),
          record.scheduler_epoch(), record.adoption_count(),
          record.tentative_epoch(), record.reported_replication_end(),
          record.repetition_count()};
}

// The scenario records on this node's disk. A record is replaced only by one
// with a higher version, so copies converge whatever the order of the writes.
class ScenarioStore {
 public:
  using Index = std::map<std::string, pb::ScenarioIndex::Entry>;

  explicit ScenarioStore(Storage& storage, ScenarioRetention retention = {});

  // `on_durable` runs once `record` or a newer one is durable.
  void write_record(pb::ScenarioRecord record,
                    std::function<void()> on_durable);

  // Calls `done` once the index has the records of all earlier writes.
  void flush_writes(std::function<void()> done);

  std::optional<pb::ScenarioRecord> read_record(const pb::ScenarioRead& read);

  // Whether the store has this record in `version` or a higher one.
  bool contains_record(const std::string& id, RecordVersion version) const;

  // Of the durable records.
  const Index& get_index() const { return index_; }
  // Equal for equal indexes.
  std::uint64_t get_digest() const { return digest_; }

 private:
  void add_entry(const pb::ScenarioIndex::Entry& entry);
  Index::iterator remove_entry(Index::iterator entry);
  void enforce_retention();
  void erase_incomplete_records();

  Storage& storage_;
  const ScenarioRetention retention_;
  Index index_;
  // The highest version of each record that is being written.
  std::map<std::string, RecordVersion> pending_versions_;
  std::uint64_t digest_ = 0;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace twinwarp
