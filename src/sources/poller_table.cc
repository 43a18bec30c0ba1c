#include "sources/poller_table.h"

#include <algorithm>
#include <string>

#include "sources/source_table.h"

namespace twinwarp {
namespace {

// Two brief holds that are further apart are unrelated.
constexpr Duration kMaxPollInterval = 2 * kHour;

bool is_overdue(const pb::Poller& poller, Time now) {
  return poller.has_deadline() && poller.deadline() <= now;
}

template <typename Predicate>
void erase_pollers(pb::ControlState& state, Predicate should_erase) {
  auto& pollers = *state.mutable_pollers();
  pollers.erase(std::remove_if(pollers.begin(), pollers.end(), should_erase),
                pollers.end());
}

}  // namespace

std::optional<pb::Poller> create_poller(const pb::ControlState& state,
                                        const pb::SourceLoss& close,
                                        Duration hold_duration,
                                        Duration max_hold) {
  if (hold_duration >= kCurrentSourceLag) return std::nullopt;
  pb::Poller poller;
  *poller.mutable_close() = close;
  for (const pb::Poller& last : state.pollers()) {
    if (last.close().source() != close.source()) continue;
    const Duration interval = close.watermark() - last.close().watermark();
    // Unlike a connector that restarts, a poller is mostly absent.
    if (interval > 2 * hold_duration && interval <= kMaxPollInterval) {
      poller.set_deadline(close.watermark() +
                          compute_poll_timeout(interval, max_hold));
    }
  }
  return poller;
}

void record_poller(const pb::Poller& poller, pb::ControlState& state) {
  const pb::SourceLoss& close = poller.close();
  erase_pollers(state, [&close](const pb::Poller& other) {
    return other.close().source() == close.source() ||
           (!other.has_deadline() &&
            other.close().watermark() < close.watermark() - kMaxPollInterval);
  });
  // Without an entry, each close of the source starts an outage.
  if (poller.has_deadline() ||
      state.pollers_size() < static_cast<int>(kMaxNonHolderCount))
    *state.add_pollers() = poller;
}

void erase_poller(const std::string& source, pb::ControlState& state) {
  erase_pollers(state, [&source](const pb::Poller& poller) {
    return poller.close().source() == source;
  });
}

bool has_overdue_poller(const pb::ControlState& state, Time now) {
  return std::ranges::any_of(state.pollers(), [now](const pb::Poller& poller) {
    return is_overdue(poller, now);
  });
}

std::vector<pb::SourceLoss> take_overdue_closes(Time now,
                                                pb::ControlState& state) {
  std::vector<pb::SourceLoss> closes;
  erase_pollers(state, [&](const pb::Poller& poller) {
    if (!is_overdue(poller, now)) return false;
    pb::SourceLoss& loss = closes.emplace_back(poller.close());
    loss.set_watermark(poller.deadline());
    // The primaries log an expiry at once, before the next poll can withdraw
    // it.
    loss.set_is_close(false);
    return true;
  });
  return closes;
}

}  // namespace twinwarp
