#include "storage/disk_storage.h"

#include <pthread.h>

namespace twinwarp {

absl::StatusOr<std::unique_ptr<DiskStorage>> DiskStorage::open(
    const std::filesystem::path& directory, PostFunction post) {
  TWINWARP_ASSIGN_OR_RETURN(auto database, Database::open(directory));
  return std::unique_ptr<DiskStorage>(
      new DiskStorage(directory, std::move(database), std::move(post)));
}

DiskStorage::DiskStorage(std::filesystem::path directory,
                         std::unique_ptr<Database> database, PostFunction post)
    : directory_(std::move(directory)),
      database_(std::move(database)),
      post_(std::move(post)),
      writer_([this] { run_writer(); }) {}

DiskStorage::~DiskStorage() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_one();
  writer_.join();
}

void DiskStorage::write(WriteBatch batch, std::function<void()> on_durable) {
  if (!failure_.ok()) return;
  callbacks_.push_back(std::move(on_durable));
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(batch));
  }
  has_work_.notify_one();
}

void DiskStorage::run_writer() {
  pthread_setname_np(pthread_self(), "storage-writer");
  absl::Status status;
  while (status.ok()) {
    std::vector<WriteBatch> batches;
    {
      std::unique_lock lock(mutex_);
      has_work_.wait(lock, [&] { return is_stopping_ || !queue_.empty(); });
      if (is_stopping_) return;
      batches.swap(queue_);
    }
    status = database_->write(batches);
    post_(
        lifetime_.guard_callback([this, batch_count = batches.size(), status] {
          finish_writes(batch_count, status);
        }));
  }
}

void DiskStorage::finish_writes(std::size_t batch_count,
                                const absl::Status& status) {
  failure_.Update(status);
  for (; batch_count > 0 && failure_.ok(); --batch_count) {
    const std::function<void()> callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    if (callback) callback();
  }
}

void DiskStorage::throw_if_failed(const absl::Status& status) {
  if (status.ok()) return;
  failure_.Update(status);
  throw StorageError(std::string(status.message()));
}

std::optional<std::string> DiskStorage::read(std::string_view key) {
  auto value = database_->read(key);
  throw_if_failed(value.status());
  return *std::move(value);
}

void DiskStorage::scan(
    std::string_view begin, std::string_view end,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visit) {
  throw_if_failed(database_->scan(begin, end, visit));
}

DiskSpace DiskStorage::get_space() {
  std::error_code error;
  const auto space = std::filesystem::space(directory_, error);
  if (error) return {};
  return {.free_bytes = space.available, .total_bytes = space.capacity};
}

}  // namespace twinwarp
