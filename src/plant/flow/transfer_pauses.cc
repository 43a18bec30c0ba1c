#include "plant/flow/transfer_pauses.h"

#include <algorithm>

namespace twinwarp::plant {
namespace {

// Bounds the state of a transfer whose fault sensor oscillates.
constexpr std::size_t kMaxTransferPauseCount = 64;

}  // namespace

void record_transfer_pause(Step& step) {
  const Time now = step.get_time();
  const bool is_running = step.get_core().is_running();
  if (const auto* const current =
          step.get_view().search_records<TransferPauseRecord>(
              [](auto, const auto& pause) { return pause.end == kMaxTime; })) {
    if (is_running) step.modify_record(current).end = now;
    return;
  }
  if (is_running) return;
  const Time oldest_send_time = now - step.get_input_links()[0].delay;
  step.erase_records<TransferPauseRecord>(
      [&](auto, const auto& pause) { return pause.end <= oldest_send_time; });
  step.append_record(TransferPauseRecord{.begin = now});
  if (step.get_view().count_records<TransferPauseRecord>() >
      kMaxTransferPauseCount) {
    // Merges the two oldest pauses.
    const auto* const oldest =
        step.get_view().find_record<TransferPauseRecord>();
    const Duration length = oldest->end - oldest->begin;
    step.erase_record(oldest);
    step.upsert_record<TransferPauseRecord>().begin -= length;
  }
}

Duration sum_transfer_pauses(const StateView& state, Time begin, Time now) {
  Duration total = 0;
  state.visit_records<TransferPauseRecord>([&](auto, const auto& pause) {
    total += std::max<Duration>(
        std::min(pause.end, now) - std::max(pause.begin, begin), 0);
  });
  return total;
}

}  // namespace twinwarp::plant
