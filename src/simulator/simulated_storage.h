#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulator/process.h"
#include "storage/storage.h"

namespace twinwarp::simulator {

// Values are shared so that copying a disk is cheap.
using DiskContents =
    std::map<std::string, std::shared_ptr<const std::string>, std::less<>>;

void apply_batch(WriteBatch batch, DiskContents& contents);

// A stored value on a damaged block.
struct DamagedValue {
  std::shared_ptr<const std::string> value;
  // What a salvage finds instead; null for nothing.
  std::shared_ptr<const std::string> earlier_value;
};

// The part of a machine that outlives its processes.
struct Disk {
  // Damages a run of adjacent values, which nothing notices before reading it.
  // `earlier_contents` supplies the values that a salvage may find instead.
  void damage_block(Random& random, const DiskContents& earlier_contents);
  // Returns null unless the current value of `key` is damaged.
  const DamagedValue* find_damage(std::string_view key) const;
  // Whether a damaged value has yet to be replaced or erased.
  bool has_damage() const;

  DiskContents durable_contents;
  Duration max_sync_duration = kMillisecond;
  // If records_writes is set, every segment ever written, for the checks.
  bool records_writes = false;
  std::vector<std::string> written_values;
  // The Storage contract allows both values.
  bool reads_observe_unsynced_writes = false;
  // The numbers of active faults that make get_space report almost no free
  // space, and that make writes fail.
  int low_space_fault_count = 0;
  int write_fault_count = 0;
  // An entry applies only while durable_contents has its value.
  std::multimap<std::string, DamagedValue, std::less<>> damaged_values;
  // Called before a batch becomes durable. Must not throw.
  std::function<void(const WriteBatch&)> on_write;
};

// Storage on a Disk. Destruction is a crash: a random prefix of the unsynced
// batches becomes durable and the rest is lost. Damage has the effects that
// it has in DiskStorage, and construction salvages it.
class SimulatedStorage : public Storage {
 public:
  SimulatedStorage(Environment& environment, Disk& disk,
                   std::shared_ptr<Process> process);
  ~SimulatedStorage() override;

  void write(WriteBatch batch, std::function<void()> on_durable) override;
  std::optional<std::string> read(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end,
            absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      override;
  DiskSpace get_space() override;

 private:
  struct UnsyncedWrite {
    WriteBatch batch;
    std::function<void()> on_durable;
  };

  // Returns the start of the waiting writes that can all be overtaken.
  std::deque<UnsyncedWrite>::iterator find_overtakable_writes();
  void start_sync();
  void finish_sync();
  const DiskContents& get_readable_contents() const;
  void salvage_damage();
  void detect_damage();

  Environment& environment_;
  Disk& disk_;
  std::shared_ptr<Process> process_;
  std::deque<UnsyncedWrite> unsynced_writes_;
  // Includes the unsynced writes. Set if reads observe them.
  std::optional<DiskContents> cached_contents_;
  bool is_syncing_ = false;
  // The prefix of unsynced_writes_ that the current sync covers.
  std::ptrdiff_t syncing_count_ = 0;
  bool has_reported_damage_ = false;
};

}  // namespace twinwarp::simulator
