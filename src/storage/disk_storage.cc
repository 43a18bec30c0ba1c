#include "storage/disk_storage.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <chrono>

#include "base/check.h"
#include "base/cooperative_yield.h"
#include "base/core_count.h"
#include "base/system_clock.h"
#include "storage/conversion/conversion.h"
#include "storage/key_mirror.h"
#include "storage/sync_pacer.h"

namespace twinwarp {
namespace {

using namespace std::chrono_literals;

// Leaves the background thread a tenth of a busy core.
constexpr int kBackgroundNiceness = 10;
constexpr int kIdleNiceness = 19;
// At 16 MiB a round, 2 GiB of scenario results take 21 minutes.
constexpr auto kDatabaseVerifyInterval = 10s;
constexpr auto kMirrorVerifyInterval = 10min;
constexpr auto kMaintenanceInterval = 250ms;
// How long segments wait for more, unless another write waits for them.
constexpr auto kSegmentGroupDelay = 80ms;
constexpr auto kSpaceCacheDuration = 100ms;
// The pause between two deletions, which leaves the journal to the log's syncs.
constexpr auto kTrashDeleteInterval = 5ms;

// Of the batches of write_records_ahead, which have no callback.
constexpr std::uint64_t kCopyId = 0;

// Whether `batch` erases segments, and puts none.
bool is_segment_erasure(const WriteBatch& batch) {
  return batch.changes_segments() &&
         std::ranges::none_of(batch.operations, [](const auto& operation) {
           return operation.type == WriteBatch::Operation::Type::kPut &&
                  operation.key.starts_with(kSegmentPrefix);
         });
}

absl::Status get_conversion_error() {
  return absl::AbortedError("the data directory has to be converted");
}

}  // namespace

absl::StatusOr<std::unique_ptr<DiskStorage>> DiskStorage::open(
    const std::filesystem::path& directory, PostFunction post,
    EarlierLayout earlier_layout) {
  std::unique_ptr<DiskStorage> storage(
      new DiskStorage(directory, std::move(post)));
  if (earlier_layout == EarlierLayout::kKeepUntilWrite) {
    auto database = open_earlier_layout(directory);
    if (absl::IsUnavailable(database.status())) return database.status();
    if (database.ok()) {
      storage->earlier_database_ = *std::move(database);
      return storage;
    }
  }
  TWINWARP_RETURN_IF_ERROR(storage->open_database());
  for (const auto run :
       {&DiskStorage::run_log_writer, &DiskStorage::run_segment_writer,
        &DiskStorage::run_background, &DiskStorage::run_idle_tasks}) {
    storage->threads_.emplace_back(run, storage.get());
  }
  return storage;
}

DiskStorage::DiskStorage(std::filesystem::path directory, PostFunction post)
    : directory_(std::move(directory)),
      post_(std::move(post)),
      segments_(directory_ / kSegmentsName) {}

DiskStorage::~DiskStorage() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  segment_queue_.has_batches.notify_one();
  log_queue_.has_batches.notify_one();
  has_verify_requests_.notify_one();
  has_idle_tasks_.notify_one();
  for (std::thread& thread : threads_) thread.join();
}

absl::Status DiskStorage::open_database() {
  TWINWARP_RETURN_IF_ERROR(prepare_database(directory_, segments_));
  absl::Status status = open_mirrored_database();
  if (!absl::IsDataLoss(status) || !database_) return status;
  TWINWARP_RETURN_IF_ERROR(database_->mark_damaged());
  return open_mirrored_database();
}

absl::Status DiskStorage::open_mirrored_database() {
  TWINWARP_ASSIGN_OR_RETURN(database_,
                            Database::open(directory_ / kDatabaseName));
  TWINWARP_RETURN_IF_ERROR(
      restore_mirrored_keys(directory_ / kMirrorName, *database_));
  return synchronize_mirror();
}

absl::Status DiskStorage::synchronize_mirror() {
  const std::lock_guard lock(mirror_mutex_);
  return update_mirror(directory_ / kMirrorName, *database_);
}

void DiskStorage::write(WriteBatch batch, std::function<void()> on_durable) {
  if (is_read_only()) record_failure(get_conversion_error());
  if (!failure_.ok()) return;
  const std::uint64_t id = ++last_batch_id_;
  if (on_durable) callbacks_.emplace(id, std::move(on_durable));
  WriteQueue* queue = &log_queue_;
  {
    const std::lock_guard lock(mutex_);
    if (batch.changes_segments() ||
        (batch.may_overtake_segments ? barrier_count_ : segment_batch_count_) >
            0) {
      queue = &segment_queue_;
      ++segment_batch_count_;
      if (!batch.can_be_overtaken()) ++barrier_count_;
    }
    queue->batches.push_back({id, std::move(batch)});
  }
  queue->has_batches.notify_one();
}

std::vector<DiskStorage::QueuedBatch> DiskStorage::take_batches(
    WriteQueue& queue) {
  std::unique_lock lock(mutex_);
  queue.has_batches.wait(
      lock, [&] { return is_stopping_ || !queue.batches.empty(); });
  // The copies of a repair so share a commit of the file system's journal.
  if (&queue == &segment_queue_) {
    queue.has_batches.wait_for(lock, kSegmentGroupDelay, [&] {
      return is_stopping_ ||
             !std::ranges::all_of(queue.batches, [](const QueuedBatch& queued) {
               return queued.batch.changes_segments();
             });
    });
  }
  if (is_stopping_) return {};
  return std::exchange(queue.batches, {});
}

void DiskStorage::run_segment_writer() {
  pthread_setname_np(pthread_self(), "segment-writer");
  for (std::vector<QueuedBatch> batches;
       !(batches = take_batches(segment_queue_)).empty();) {
    // A record may list a segment only while its file has it. So records follow
    // the segments that their batch puts, and precede its erasures.
    for (auto begin = batches.begin(); begin != batches.end();) {
      const bool is_erasure = is_segment_erasure(begin->batch);
      const std::span<QueuedBatch> run(
          begin, std::find_if(begin, batches.end(), [&](const auto& queued) {
            return is_segment_erasure(queued.batch) != is_erasure;
          }));
      begin += std::ssize(run);
      if (is_erasure && !write_records_ahead(run)) return;
      if (const absl::Status status = write_segments(run); !status.ok()) {
        return post_(lifetime_.guard_callback(
            [this, status] { record_failure(status); }));
      }
      pass_to_log_writer(run);
    }
  }
}

bool DiskStorage::write_records_ahead(std::span<const QueuedBatch> batches) {
  std::unique_lock lock(mutex_);
  for (const QueuedBatch& queued : batches)
    log_queue_.batches.push_back({kCopyId, queued.batch});
  unwritten_copy_count_ = std::ssize(batches);
  log_queue_.has_batches.notify_one();
  segment_queue_.has_batches.wait(
      lock, [this] { return is_stopping_ || unwritten_copy_count_ == 0; });
  return !is_stopping_;
}

void DiskStorage::pass_to_log_writer(std::span<QueuedBatch> batches) {
  {
    const std::lock_guard lock(mutex_);
    for (QueuedBatch& queued : batches) {
      --segment_batch_count_;
      if (!queued.batch.can_be_overtaken()) --barrier_count_;
      log_queue_.batches.push_back(std::move(queued));
    }
  }
  log_queue_.has_batches.notify_one();
}

absl::Status DiskStorage::write_segments(std::span<const QueuedBatch> batches) {
  // By LP and file.
  std::map<std::pair<std::uint64_t, std::uint64_t>, SegmentViews> puts;
  const auto write_puts = [&]() -> absl::Status {
    for (auto& [file, segments] : std::exchange(puts, {})) {
      TWINWARP_RETURN_IF_ERROR(
          segments_.write_segments(file.first, std::move(segments)));
    }
    return absl::OkStatus();
  };
  for (const auto& [id, batch] : batches) {
    for (const auto& [type, key, argument] : batch.operations) {
      if (!key.starts_with(kSegmentPrefix)) continue;
      if (type == WriteBatch::Operation::Type::kPut) {
        const std::uint64_t index = decode_key(key, 1);
        const auto prefix = batch.spilled_prefixes.find(key);
        if (prefix == batch.spilled_prefixes.end()) {
          puts[{decode_key(key), index / kSegmentsPerFile}][index] = *argument;
          continue;
        }
        TWINWARP_RETURN_IF_ERROR(write_puts());
        TWINWARP_RETURN_IF_ERROR(segments_.write_segments(
            decode_key(key), {{index, *argument}}, prefix->second));
        continue;
      }
      TWINWARP_CHECK(type == WriteBatch::Operation::Type::kEraseRange);
      TWINWARP_RETURN_IF_ERROR(write_puts());
      TWINWARP_RETURN_IF_ERROR(segments_.erase_segments(key, *argument));
    }
  }
  TWINWARP_RETURN_IF_ERROR(write_puts());
  return segments_.sync_segments();
}

void DiskStorage::run_log_writer() {
  pthread_setname_np(pthread_self(), "log-writer");
  const SystemClock clock;
  const auto get_cpu_time = [core_count = count_usable_cores()] {
    return std::clock() * (kSecond / CLOCKS_PER_SEC) / core_count;
  };
  SyncPacer pacer(clock.get_monotonic_time(), get_cpu_time());
  for (absl::Status status; status.ok();) {
    const std::vector<QueuedBatch> batches = take_batches(log_queue_);
    if (batches.empty()) return;
    const Time start_time = clock.get_monotonic_time();
    status = write_records(batches);
    std::size_t byte_count = 0;
    std::vector<std::uint64_t> ids;
    ids.reserve(batches.size());
    for (const auto& [id, batch] : batches) {
      ids.push_back(id);
      for (const auto& [type, key, argument] : batch.operations) {
        if (key.starts_with(kLogPrefix)) byte_count += argument->size();
      }
    }
    if (const auto count = std::ranges::count(ids, kCopyId);
        count > 0 && status.ok()) {
      const std::lock_guard lock(mutex_);
      unwritten_copy_count_ -= count;
      segment_queue_.has_batches.notify_one();
    }
    post_(lifetime_.guard_callback(
        [this, ids = std::move(ids), status] { finish_writes(ids, status); }));
    std::this_thread::sleep_for(std::chrono::nanoseconds(
        pacer.record_sync(start_time, byte_count, get_cpu_time) -
        clock.get_monotonic_time()));
    is_pacing_ = pacer.is_pacing();
  }
}

absl::Status DiskStorage::write_records(
    const std::vector<QueuedBatch>& batches) {
  std::vector<OperationView> operations;
  for (const auto& [id, batch] : batches) {
    bool changes_mirror = false;
    for (const auto& [type, key, argument] : batch.operations) {
      if (key.starts_with(kSegmentPrefix)) continue;
      operations.push_back({type, key, *argument});
      changes_mirror |= key.starts_with(kMirroredPrefix);
    }
    if (changes_mirror) {
      TWINWARP_RETURN_IF_ERROR(database_->write(std::exchange(operations, {})));
      TWINWARP_RETURN_IF_ERROR(synchronize_mirror());
    }
  }
  return database_->write(operations);
}

void DiskStorage::finish_writes(const std::vector<std::uint64_t>& ids,
                                const absl::Status& status) {
  record_failure(status);
  for (const std::uint64_t id : ids) {
    const auto callback = callbacks_.extract(id);
    if (callback && failure_.ok()) callback.mapped()();
  }
}

void DiskStorage::verify_segments(VerifyRequest request,
                                  std::function<void(VerifyResult)> done) {
  verify_callbacks_.push_back(std::move(done));
  {
    const std::lock_guard lock(mutex_);
    verify_requests_.push_back(std::move(request));
  }
  has_verify_requests_.notify_one();
}

void DiskStorage::run_background() {
  pthread_setname_np(pthread_self(), "storage-scrub");
  // On Linux this affects only the calling thread.
  std::ignore = nice(kBackgroundNiceness);
  using SteadyClock = std::chrono::steady_clock;
  auto maintenance_time = SteadyClock::now();
  auto verify_time = maintenance_time + kDatabaseVerifyInterval;
  auto mirror_time = maintenance_time + kMirrorVerifyInterval;
  while (true) {
    std::optional<VerifyRequest> request;
    {
      std::unique_lock lock(mutex_);
      has_verify_requests_.wait_until(lock, maintenance_time, [&] {
        return is_stopping_ || !verify_requests_.empty();
      });
      if (is_stopping_) return;
      if (!verify_requests_.empty()) {
        request = std::move(verify_requests_.front());
        verify_requests_.pop_front();
      }
    }
    if (request) {
      post_(lifetime_.guard_callback(
          [this, result = segments_.verify_segments(*request)] {
            record_failure(result.status());
            if (!failure_.ok()) return;
            const auto done = std::move(verify_callbacks_.front());
            verify_callbacks_.pop_front();
            done(*result);
          }));
    }
    if (SteadyClock::now() >= maintenance_time) {
      report_damage(database_->maintain_files());
      const bool has_deleted = segments_.delete_trash_file().value_or(false);
      maintenance_time =
          SteadyClock::now() + (has_deleted || database_->is_moving_values()
                                    ? kTrashDeleteInterval
                                    : kMaintenanceInterval);
    }
    if (SteadyClock::now() >= verify_time) {
      report_damage(database_->verify_next_files());
      verify_time = SteadyClock::now() + kDatabaseVerifyInterval;
    }
    if (SteadyClock::now() >= mirror_time) {
      report_damage(synchronize_mirror());
      mirror_time = SteadyClock::now() + kMirrorVerifyInterval;
    }
  }
}

void DiskStorage::run_in_background(std::function<void()> work,
                                    std::function<void()> done) {
  idle_callbacks_.push_back(std::move(done));
  {
    const std::lock_guard lock(mutex_);
    idle_tasks_.push_back(std::move(work));
  }
  has_idle_tasks_.notify_one();
}

void DiskStorage::run_idle_tasks() {
  pthread_setname_np(pthread_self(), "storage-idle");
  std::ignore = nice(kIdleNiceness);
  yield_core();
  while (true) {
    std::function<void()> work;
    {
      std::unique_lock lock(mutex_);
      has_idle_tasks_.wait(
          lock, [&] { return is_stopping_ || !idle_tasks_.empty(); });
      if (is_stopping_) return;
      work = std::move(idle_tasks_.front());
      idle_tasks_.pop_front();
    }
    work();
    post_(lifetime_.guard_callback([this] {
      if (!failure_.ok()) return;
      const auto done = std::move(idle_callbacks_.front());
      idle_callbacks_.pop_front();
      done();
    }));
  }
}

void DiskStorage::report_damage(const absl::Status& status) {
  if (!absl::IsDataLoss(status) || std::exchange(has_reported_damage_, true))
    return;
  post_(lifetime_.guard_callback([this, damage = status] {
    if (!failure_.ok()) return;
    notify_damage_listeners();
    write({}, [this, damage] { record_failure(damage); });
  }));
}

void DiskStorage::record_failure(const absl::Status& status) {
  if (is_read_only() && absl::IsDataLoss(status)) {
    failure_.Update(get_conversion_error());
  }
  if (failure_.ok() && absl::IsDataLoss(status)) {
    // Without the marker, the next incarnation finds the damage again.
    std::ignore = database_->mark_damaged();
  }
  failure_.Update(status);
}

void DiskStorage::throw_if_failed(const absl::Status& status) {
  if (status.ok()) return;
  record_failure(status);
  throw StorageError(std::string(status.message()));
}

std::optional<std::string> DiskStorage::read(std::string_view key) {
  if (is_read_only() && key.starts_with(kSegmentPrefix)) {
    throw_if_failed(get_conversion_error());
  }
  absl::StatusOr<std::optional<std::string>> value;
  if (key.starts_with(kSegmentPrefix)) {
    value = segments_.read_segment(key);
  } else {
    value =
        is_read_only() ? earlier_database_->read(key) : database_->read(key);
  }
  throw_if_failed(value.status());
  return *std::move(value);
}

void DiskStorage::read_segments(std::uint64_t lp, std::uint64_t begin,
                                std::uint64_t end, SegmentVisit visit) {
  if (is_read_only()) throw_if_failed(get_conversion_error());
  while (begin < end) {
    const auto file = segments_.open_segment_file(lp, begin);
    throw_if_failed(file.status());
    do {
      if (!visit(begin, file->read_segment(begin))) return;
    } while (++begin < end && begin % kSegmentsPerFile != 0);
  }
}

void DiskStorage::scan(
    std::string_view begin, std::string_view end,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visit) {
  throw_if_failed(is_read_only() ? earlier_database_->scan(begin, end, visit)
                                 : database_->scan(begin, end, visit));
}

std::vector<std::string> DiskStorage::list_keys(char prefix) {
  return is_read_only() ? Storage::list_keys(prefix)
                        : database_->list_keys(std::string(1, prefix),
                                               get_prefix_end(prefix));
}

DiskSpace DiskStorage::get_space() {
  const auto now = std::chrono::steady_clock::now();
  if (now < space_expiry_time_) return space_;
  space_expiry_time_ = now + kSpaceCacheDuration;
  std::error_code error;
  const auto space = std::filesystem::space(directory_, error);
  space_ = error ? DiskSpace() : DiskSpace{space.available, space.capacity};
  return space_;
}

}  // namespace twinwarp
