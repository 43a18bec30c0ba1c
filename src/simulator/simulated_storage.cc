#include "simulator/simulated_storage.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/escaping.h"
#include "base/check.h"
#include "history/segment_codec.h"
#include "storage/storage_key.h"

namespace twinwarp::simulator {
namespace {

constexpr std::uint64_t kDiskSize = std::uint64_t{100} << 30;
constexpr std::uint64_t kLowFreeBytes = std::uint64_t{1} << 20;

bool is_segment_key(std::string_view key) {
  return key.starts_with(kSegmentPrefix);
}

}  // namespace

void apply_batch(WriteBatch batch, DiskContents& contents) {
  for (WriteBatch::Operation& operation : batch.operations) {
    switch (operation.type) {
      case WriteBatch::Operation::Type::kPut:
        contents.insert_or_assign(
            std::move(operation.key),
            std::make_shared<const std::string>(*operation.argument));
        break;
      case WriteBatch::Operation::Type::kErase:
        contents.erase(operation.key);
        break;
      case WriteBatch::Operation::Type::kEraseRange:
        TWINWARP_CHECK(operation.key <= *operation.argument);
        contents.erase(contents.lower_bound(operation.key),
                       contents.lower_bound(*operation.argument));
        break;
    }
  }
}

void Disk::damage_block(Random& random, const DiskContents& earlier_contents) {
  // Drawing the owner first keeps the few keys of the register as likely as the
  // many of the log and the segments.
  const char prefix =
      random.draw_choice({'c', 'h', 'l', 'l', 's', 's', 's', 'v', 'w'});
  auto entry = durable_contents.lower_bound(encode_key(prefix, {}));
  const auto end = durable_contents.lower_bound(get_prefix_end(prefix));
  if (entry == end) return;
  std::advance(entry, random.draw_index(std::distance(entry, end)));
  for (int count = 1 + random.draw_index(3); count > 0 && entry != end;
       --count, ++entry) {
    // A database writes each key of the log once. Another value for it would be
    // from a database that has since been replaced, which no salvage can read.
    const auto earlier = prefix == 'l' ? earlier_contents.end()
                                       : earlier_contents.find(entry->first);
    damaged_values.emplace(
        entry->first,
        DamagedValue{entry->second, earlier == earlier_contents.end() ||
                                            earlier->second == entry->second
                                        ? nullptr
                                        : earlier->second});
  }
}

const DamagedValue* Disk::find_damage(std::string_view key) const {
  for (auto [entry, end] = damaged_values.equal_range(key); entry != end;
       ++entry) {
    const auto stored = durable_contents.find(key);
    if (stored != durable_contents.end() &&
        stored->second == entry->second.value) {
      return &entry->second;
    }
  }
  return nullptr;
}

bool Disk::has_damage() const {
  return std::ranges::any_of(damaged_values, [this](const auto& entry) {
    return find_damage(entry.first) != nullptr;
  });
}

SimulatedStorage::SimulatedStorage(Environment& environment, Disk& disk,
                                   std::shared_ptr<Process> process)
    : environment_(environment), disk_(disk), process_(std::move(process)) {
  salvage_damage();
  if (disk.reads_observe_unsynced_writes) {
    cached_contents_ = disk.durable_contents;
  }
}

SimulatedStorage::~SimulatedStorage() {
  Random& random = environment_.get_random();
  if (disk_.write_fault_count > 0 || random.draw_one_in(2)) return;
  unsynced_writes_.resize(random.draw_index(unsynced_writes_.size() + 1));
  for (UnsyncedWrite& write : unsynced_writes_) {
    if (disk_.on_write) disk_.on_write(write.batch);
    apply_batch(std::move(write.batch), disk_.durable_contents);
  }
}

void SimulatedStorage::write(WriteBatch batch,
                             std::function<void()> on_durable) {
  if (cached_contents_) apply_batch(batch, *cached_contents_);
  for (const WriteBatch::Operation& operation : batch.operations) {
    // A block has only the readings of segments that were written before.
    if (disk_.records_writes && is_segment_key(operation.key) &&
        !decode_block_range(*operation.argument)) {
      disk_.written_values.push_back(*operation.argument);
    }
  }
  const auto position = batch.may_overtake_segments ? find_overtakable_writes()
                                                    : unsynced_writes_.end();
  unsynced_writes_.insert(position, {std::move(batch), std::move(on_durable)});
  if (!is_syncing_) start_sync();
}

std::deque<SimulatedStorage::UnsyncedWrite>::iterator
SimulatedStorage::find_overtakable_writes() {
  auto first = unsynced_writes_.end();
  while (first - unsynced_writes_.begin() > syncing_count_ &&
         std::prev(first)->batch.can_be_overtaken()) {
    --first;
  }
  return first;
}

void SimulatedStorage::start_sync() {
  is_syncing_ = true;
  // A segment takes two syncs of the log on average.
  syncing_count_ =
      (environment_.get_random().draw_one_in(2) ? find_overtakable_writes()
                                                : unsynced_writes_.end()) -
      unsynced_writes_.begin();
  environment_.schedule_task(
      environment_.get_random().draw_uniform(disk_.max_sync_duration / 4,
                                             disk_.max_sync_duration),
      [this, process = process_] {
        if (process->is_alive()) finish_sync();
      });
}

void SimulatedStorage::finish_sync() {
  if (disk_.write_fault_count > 0) {
    // is_syncing_ stays set, so no further callback runs.
    process_->post_task(kStorageStream,
                        [] { throw StorageError("no space left on device"); });
    return;
  }
  for (; syncing_count_ > 0; --syncing_count_) {
    UnsyncedWrite& write = unsynced_writes_.front();
    if (disk_.on_write) disk_.on_write(write.batch);
    apply_batch(std::move(write.batch), disk_.durable_contents);
    if (write.on_durable) {
      process_->post_task(kStorageStream, std::move(write.on_durable));
    }
    unsynced_writes_.pop_front();
  }
  is_syncing_ = false;
  if (!unsynced_writes_.empty()) start_sync();
  detect_damage();
}

void SimulatedStorage::salvage_damage() {
  DiskContents& contents = disk_.durable_contents;
  for (const auto& [key, damage] : disk_.damaged_values) {
    if (is_segment_key(key) || disk_.find_damage(key) != &damage) continue;
    environment_.write_trace(
        TraceLevel::kFaults, "the salvage {} the value of key {}",
        damage.earlier_value ? "reverts" : "drops", absl::CHexEscape(key));
    if (damage.earlier_value) {
      // A copy, because the earlier value's own block may be damaged too.
      contents[key] =
          std::make_shared<const std::string>(*damage.earlier_value);
    } else {
      contents.erase(key);
    }
    contents[std::string(kSalvagedKey)] = std::make_shared<const std::string>();
  }
}

// Stands for the verification of a file in the background.
void SimulatedStorage::detect_damage() {
  const bool has_damaged_table =
      std::ranges::any_of(disk_.damaged_values, [this](const auto& entry) {
        return !is_segment_key(entry.first) && disk_.find_damage(entry.first);
      });
  if (has_reported_damage_ || !has_damaged_table ||
      !environment_.get_random().draw_one_in(64)) {
    return;
  }
  has_reported_damage_ = true;
  process_->post_task(kStorageStream, [this] {
    notify_damage_listeners();
    write({}, [] { throw StorageError("a verification has found damage"); });
  });
}

const DiskContents& SimulatedStorage::get_readable_contents() const {
  return cached_contents_ ? *cached_contents_ : disk_.durable_contents;
}

std::optional<std::string> SimulatedStorage::read(std::string_view key) {
  const DiskContents& contents = get_readable_contents();
  const auto entry = contents.find(key);
  if (entry == contents.end()) return std::nullopt;
  if (disk_.find_damage(key) == nullptr) return *entry->second;
  if (is_segment_key(key)) return std::nullopt;
  throw StorageError("block checksum mismatch");
}

void SimulatedStorage::scan(
    std::string_view begin, std::string_view end,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visit) {
  const DiskContents& contents = get_readable_contents();
  auto entry = contents.lower_bound(begin);
  while (entry != contents.end() && entry->first < end) {
    // `visit` may write, which invalidates the iterator.
    const auto [key, value] = *entry;
    if (disk_.find_damage(key)) throw StorageError("block checksum mismatch");
    if (!visit(key, *value)) return;
    entry = contents.upper_bound(key);
  }
}

DiskSpace SimulatedStorage::get_space() {
  return {.free_bytes =
              disk_.low_space_fault_count > 0 ? kLowFreeBytes : kDiskSize / 2,
          .total_bytes = kDiskSize};
}

}  // namespace twinwarp::simulator
