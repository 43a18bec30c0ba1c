#include "scenario/run/round_exchange.h"

#include <algorithm>

#include "base/record_codec.h"

namespace twinwarp {
namespace {

// A message is a sequence of batches, each followed by this, and a RoundReport.
struct BatchTrailer {
  WorkerIndex sender = 0;
  WorkerIndex receiver = 0;
  std::uint64_t size = 0;
};

}  // namespace

void RoundReport::merge(const RoundReport& other) {
  gvt = std::min(gvt, other.gvt);
  worker_count += other.worker_count;
  busy_duration_sum += other.busy_duration_sum;
  round_duration_sum += other.round_duration_sum;
  max_busy_duration = std::max(max_busy_duration, other.max_busy_duration);
  max_rolled_back_count =
      std::max(max_rolled_back_count, other.max_rolled_back_count);
  max_executed_count = std::max(max_executed_count, other.max_executed_count);
  max_log_usage = std::max(max_log_usage, other.max_log_usage);
}

RoundExchange::RoundExchange(WorkerGrid grid, WorkerIndex self,
                             SendFunction send)
    : grid_(std::move(grid)), self_(self), send_(std::move(send)) {}

void RoundExchange::start_exchange(std::vector<RoutedBatch> batches,
                                   const RoundReport& report) {
  is_in_progress_ = true;
  phase_ = 0;
  batches_ = std::move(batches);
  report_ = report;
  send_phase();
}

void RoundExchange::add_message(WorkerIndex peer, std::string_view message) {
  messages_[peer].emplace_back(message);
}

bool RoundExchange::advance_exchange() {
  if (!is_in_progress_) return false;
  while (phase_ < grid_.get_dimension_count()) {
    if (std::ranges::any_of(phase_peers_, [this](WorkerIndex peer) {
          return messages_[peer].empty();
        })) {
      return false;
    }
    for (const WorkerIndex peer : phase_peers_) {
      merge_message(messages_[peer].front());
      messages_[peer].pop_front();
    }
    ++phase_;
    send_phase();
  }
  is_in_progress_ = false;
  return true;
}

void RoundExchange::send_phase() {
  if (phase_ == grid_.get_dimension_count()) return;
  phase_peers_ = grid_.list_peers(self_, phase_);
  std::map<WorkerIndex, std::string> messages;
  for (RoutedBatch& batch : std::exchange(batches_, {})) {
    const WorkerIndex next_hop =
        grid_.replace_coordinate(self_, batch.receiver, phase_);
    if (next_hop == self_) {
      batches_.push_back(std::move(batch));
      continue;
    }
    append_record(
        messages[next_hop].append(batch.bytes),
        BatchTrailer{batch.sender, batch.receiver, batch.bytes.size()});
  }
  for (const WorkerIndex peer : phase_peers_) {
    append_record(messages[peer], report_);
    send_(peer, std::move(messages[peer]));
  }
}

void RoundExchange::merge_message(std::string_view message) {
  report_.merge(remove_trailer<RoundReport>(message).value());
  while (const auto trailer = remove_trailer<BatchTrailer>(message)) {
    batches_.push_back(
        {trailer->sender, trailer->receiver,
         std::string(message.substr(message.size() - trailer->size))});
    message.remove_suffix(trailer->size);
  }
}

}  // namespace twinwarp
