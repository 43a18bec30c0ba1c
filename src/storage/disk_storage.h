#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/lifetime.h"
#include "storage/database.h"
#include "storage/storage.h"

namespace twinwarp {

// Storage in a Database. A writer thread makes all queued batches durable with
// one sync (group commit). Destruction drops the batches that are still queued.
class DiskStorage : public Storage {
 public:
  // Schedules a function on the protocol thread. Called from the writer thread.
  using PostFunction = std::function<void(std::function<void()>)>;

  // Fails as Database::open does.
  static absl::StatusOr<std::unique_ptr<DiskStorage>> open(
      const std::filesystem::path& directory, PostFunction post);
  ~DiskStorage() override;

  void write(WriteBatch batch, std::function<void()> on_durable) override;
  std::optional<std::string> read(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end,
            absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      override;
  DiskSpace get_space() override;

  // The first failed read or write, with the codes of Database. It changes only
  // within a read or a posted function; nothing is written after it.
  const absl::Status& get_failure() const { return failure_; }

 private:
  DiskStorage(std::filesystem::path directory,
              std::unique_ptr<Database> database, PostFunction post);
  void run_writer();
  void finish_writes(std::size_t batch_count, const absl::Status& status);
  void throw_if_failed(const absl::Status& status);

  const std::filesystem::path directory_;
  const std::unique_ptr<Database> database_;
  const PostFunction post_;
  const Lifetime lifetime_;

  // Only the protocol thread uses these.
  std::deque<std::function<void()>> callbacks_;
  absl::Status failure_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::vector<WriteBatch> queue_;
  bool is_stopping_ = false;

  std::thread writer_;
};

}  // namespace twinwarp
