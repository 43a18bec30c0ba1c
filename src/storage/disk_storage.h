#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/lifetime.h"
#include "storage/database.h"
#include "storage/segment_directory.h"
#include "storage/spill_files.h"
#include "storage/storage.h"

namespace twinwarp {

class RocksDbReader;

// Storage in a SegmentDirectory and, for all other keys, a Database. Each has a
// writer thread that makes all queued batches durable together (group commit),
// and a batch that waits for segments passes through both. A background thread
// verifies and frees files, and another runs tasks on idle cores. Destruction
// drops the batches that are still queued.
class DiskStorage : public Storage {
 public:
  // Schedules a function on the protocol thread. Called from any thread.
  using PostFunction = std::function<void(std::function<void()>)>;

  // The treatment of a directory of format 1 or 2.
  enum class EarlierLayout : std::uint8_t {
    kConvert,
    // Changes no file, so that the earlier release can still open it. The first
    // write, or read of a segment, fails with kAborted.
    kKeepUntilWrite
  };

  // Creates what is absent and salvages what is damaged. Fails with the codes
  // of Database.
  static absl::StatusOr<std::unique_ptr<DiskStorage>> open(
      const std::filesystem::path& directory, PostFunction post,
      EarlierLayout earlier_layout = EarlierLayout::kConvert);
  ~DiskStorage() override;

  void write(WriteBatch batch, std::function<void()> on_durable) override;
  std::optional<std::string> read(std::string_view key) override;
  void read_segments(std::uint64_t lp, std::uint64_t begin, std::uint64_t end,
                     SegmentVisit visit) override;
  void scan(std::string_view begin, std::string_view end,
            absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      override;
  std::vector<std::string> list_keys(char prefix) override;
  DiskSpace get_space() override;
  bool is_pacing() const override { return is_pacing_; }
  std::unique_ptr<SpilledBytes> spill_bytes(std::string_view bytes) override {
    return spill_files_.spill_bytes(bytes);
  }
  void verify_segments(VerifyRequest request,
                       std::function<void(VerifyResult)> done) override;
  void run_in_background(std::function<void()> work,
                         std::function<void()> done) override;

  // The first failed read or write, with the codes of Database. It changes only
  // within a read or a posted function; nothing is written after it.
  const absl::Status& get_failure() const { return failure_; }
  // Whether `open` had to salvage the Database.
  bool is_salvaged() const { return database_ && database_->is_salvaged(); }

 private:
  struct QueuedBatch {
    std::uint64_t id = 0;
    WriteBatch batch;
  };
  struct WriteQueue {
    std::vector<QueuedBatch> batches;
    std::condition_variable has_batches;
  };

  DiskStorage(std::filesystem::path directory, PostFunction post);
  bool is_read_only() const { return !database_; }
  absl::Status open_database();
  absl::Status open_mirrored_database();
  absl::Status synchronize_mirror();

  // Blocks. Returns none when the storage is stopping.
  std::vector<QueuedBatch> take_batches(WriteQueue& queue);
  void run_segment_writer();
  // Blocks until the log writer has synced copies of `batches`. Returns false
  // when the storage is stopping.
  bool write_records_ahead(std::span<const QueuedBatch> batches);
  absl::Status write_segments(std::span<const QueuedBatch> batches);
  void pass_to_log_writer(std::span<QueuedBatch> batches);
  void run_log_writer();
  absl::Status write_records(const std::vector<QueuedBatch>& batches);
  void finish_writes(const std::vector<std::uint64_t>& ids,
                     const absl::Status& status);

  void run_background();
  void run_idle_tasks();
  // Ignores a `status` other than kDataLoss, which the next round may not have.
  void report_damage(const absl::Status& status);

  void record_failure(const absl::Status& status);
  void throw_if_failed(const absl::Status& status);

  const std::filesystem::path directory_;
  const PostFunction post_;
  const Lifetime lifetime_;
  SegmentDirectory segments_;
  std::mutex mirror_mutex_;
  // One of the two is null.
  std::unique_ptr<Database> database_;
  std::unique_ptr<RocksDbReader> earlier_database_;

  // Only the protocol thread uses these.
  std::uint64_t last_batch_id_ = 0;
  std::map<std::uint64_t, std::function<void()>> callbacks_;
  std::deque<std::function<void(VerifyResult)>> verify_callbacks_;
  std::deque<std::function<void()>> idle_callbacks_;
  absl::Status failure_;
  SpillFiles spill_files_{directory_,
                          std::bind_front(&DiskStorage::throw_if_failed, this)};
  DiskSpace space_;
  std::chrono::steady_clock::time_point space_expiry_time_;

  // Only the background thread uses this.
  bool has_reported_damage_ = false;

  std::atomic<bool> is_pacing_ = false;

  std::mutex mutex_;
  WriteQueue segment_queue_;
  WriteQueue log_queue_;
  // The batches that the segment writer has yet to pass on, and those of them
  // that cannot be overtaken.
  std::size_t segment_batch_count_ = 0;
  std::size_t barrier_count_ = 0;
  // See write_records_ahead.
  std::ptrdiff_t unwritten_copy_count_ = 0;
  std::condition_variable has_verify_requests_;
  std::deque<VerifyRequest> verify_requests_;
  std::condition_variable has_idle_tasks_;
  std::deque<std::function<void()>> idle_tasks_;
  bool is_stopping_ = false;

  std::vector<std::thread> threads_;
};

}  // namespace twinwarp
