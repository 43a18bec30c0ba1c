#include "simulator/simulated_storage.h"

#include <utility>

#include "base/check.h"

namespace twinwarp::simulator {
namespace {

constexpr std::uint64_t kDiskSize = std::uint64_t{100} << 30;
constexpr std::uint64_t kLowFreeBytes = std::uint64_t{1} << 20;

void apply_batch(WriteBatch batch, DiskContents& contents) {
  for (WriteBatch::Operation& operation : batch.operations) {
    switch (operation.type) {
      case WriteBatch::Operation::Type::kPut:
        contents.insert_or_assign(
            std::move(operation.key),
            std::make_shared<const std::string>(std::move(operation.argument)));
        break;
      case WriteBatch::Operation::Type::kErase:
        contents.erase(operation.key);
        break;
      case WriteBatch::Operation::Type::kEraseRange:
        // RocksDB rejects the whole batch if a range is inverted.
        TWINWARP_CHECK(operation.key <= operation.argument);
        contents.erase(contents.lower_bound(operation.key),
                       contents.lower_bound(operation.argument));
        break;
    }
  }
}

}  // namespace

SimulatedStorage::SimulatedStorage(Environment& environment, Disk& disk,
                                   std::shared_ptr<Process> process)
    : environment_(environment), disk_(disk), process_(std::move(process)) {
  if (disk.reads_observe_unsynced_writes) {
    cached_contents_ = disk.durable_contents;
  }
}

SimulatedStorage::~SimulatedStorage() {
  Random& random = environment_.get_random();
  if (disk_.write_fault_count > 0 || random.draw_one_in(2)) return;
  unsynced_writes_.resize(random.draw_index(unsynced_writes_.size() + 1));
  for (UnsyncedWrite& write : unsynced_writes_) {
    apply_batch(std::move(write.batch), disk_.durable_contents);
  }
}

void SimulatedStorage::write(WriteBatch batch,
                             std::function<void()> on_durable) {
  if (cached_contents_) apply_batch(batch, *cached_contents_);
  unsynced_writes_.push_back({std::move(batch), std::move(on_durable)});
  if (!is_syncing_) start_sync();
}

void SimulatedStorage::start_sync() {
  is_syncing_ = true;
  environment_.schedule_task(
      environment_.get_random().draw_uniform(disk_.max_sync_duration / 4,
                                             disk_.max_sync_duration),
      [this, process = process_, write_count = unsynced_writes_.size()] {
        if (process->is_alive()) finish_sync(write_count);
      });
}

void SimulatedStorage::finish_sync(std::size_t write_count) {
  if (disk_.write_fault_count > 0) {
    // is_syncing_ stays set, so no further callback runs.
    process_->post_task(kStorageStream,
                        [] { throw StorageError("no space left on device"); });
    return;
  }
  for (std::size_t index = 0; index < write_count; ++index) {
    UnsyncedWrite& write = unsynced_writes_.front();
    apply_batch(std::move(write.batch), disk_.durable_contents);
    if (write.on_durable) {
      process_->post_task(kStorageStream, std::move(write.on_durable));
    }
    unsynced_writes_.pop_front();
  }
  is_syncing_ = false;
  if (!unsynced_writes_.empty()) start_sync();
}

const DiskContents& SimulatedStorage::get_readable_contents() {
  if (disk_.is_damaged && environment_.get_random().draw_one_in(8)) {
    throw StorageError("block checksum mismatch");
  }
  return cached_contents_ ? *cached_contents_ : disk_.durable_contents;
}

std::optional<std::string> SimulatedStorage::read(std::string_view key) {
  const DiskContents& contents = get_readable_contents();
  const auto entry = contents.find(key);
  if (entry == contents.end()) return std::nullopt;
  return *entry->second;
}

void SimulatedStorage::scan(
    std::string_view begin, std::string_view end,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visit) {
  const DiskContents& contents = get_readable_contents();
  auto entry = contents.lower_bound(begin);
  while (entry != contents.end() && entry->first < end) {
    // `visit` may write, which invalidates the iterator.
    const auto [key, value] = *entry;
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
