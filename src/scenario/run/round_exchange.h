#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "scenario/run/worker_grid.h"

namespace twinwarp {

// What some or all workers did in one round.
struct RoundReport {
  void merge(const RoundReport& other);
  // Returns the mean over the workers.
  Duration get_round_duration() const {
    return round_duration_sum / worker_count;
  }

  Time gvt = kMaxTime;
  std::int64_t worker_count = 1;
  // Sums the time since each worker's previous report.
  Duration round_duration_sum = 0;
  Duration busy_duration_sum = 0;
  // Each is the maximum over the workers.
  Duration max_busy_duration = 0;
  std::uint64_t max_executed_count = 0;
  std::uint64_t max_rolled_back_count = 0;
  // See TimeWarpEngine::get_log_usage.
  double max_log_usage = 0;
};

struct RoutedBatch {
  WorkerIndex sender = 0;
  WorkerIndex receiver = 0;
  std::string bytes;
};

// One worker's part in an all-to-all exchange of batches and an all-reduce of
// reports, with one phase for each dimension of the grid. In a phase a worker
// sends one message to each peer, whatever the number of batches.
class RoundExchange {
 public:
  using SendFunction = std::function<void(WorkerIndex peer, std::string)>;

  RoundExchange(WorkerGrid grid, WorkerIndex self, SendFunction send);

  // Requires: no exchange is in progress.
  void start_exchange(std::vector<RoutedBatch> batches,
                      const RoundReport& report);

  // Takes a message of this exchange or of the next.
  void add_message(WorkerIndex peer, std::string_view message);

  // Returns true, once, when the exchange has completed. The batches are then
  // those for this worker, and the report is that of all workers.
  bool advance_exchange();

  std::vector<RoutedBatch> take_batches() { return std::move(batches_); }
  const RoundReport& get_report() const { return report_; }

 private:
  void send_phase();
  void merge_message(std::string_view message);

  const WorkerGrid grid_;
  const WorkerIndex self_;
  const SendFunction send_;
  bool is_in_progress_ = false;
  std::size_t phase_ = 0;
  std::vector<WorkerIndex> phase_peers_;
  std::vector<RoutedBatch> batches_;
  RoundReport report_;
  std::map<WorkerIndex, std::deque<std::string>> messages_;
};

}  // namespace twinwarp
