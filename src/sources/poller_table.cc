#include "sources/poller_table.h"

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>

#include "sources/source_table.h"

namespace twinwarp {
namespace {

// Two polls that are further apart are unrelated.
constexpr Duration kMaxPollInterval = 2 * kHour;
// Bounds the holds of one poll, and the polls for which an outage is
// remembered.
constexpr int kMaxAbsenceCount = 16;
// A shorter absence lies between two holds of one poll.
constexpr Duration kMinPollAbsence = 500 * kMillisecond;

// Returns the longest absence that has recurred within a quarter, or else the
// shortest. So neither an outage nor a pause within a poll is the interval.
Duration compute_expected_absence(const pb::Poller& poller) {
  std::vector<Duration> absences;
  for (const std::uint32_t milliseconds : poller.absence_milliseconds()) {
    if (milliseconds * kMillisecond >= kMinPollAbsence)
      absences.push_back(milliseconds * kMillisecond);
  }
  if (absences.empty())
    return *poller.absence_milliseconds().rbegin() * kMillisecond;
  std::ranges::sort(absences, std::greater());
  const auto recurring = std::ranges::adjacent_find(
      absences, [](Duration longer, Duration shorter) {
        return longer - shorter <= longer / 4;
      });
  return recurring == absences.end() ? absences.back() : *recurring;
}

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
                                        bool is_poll, Duration hold_duration,
                                        Duration max_hold) {
  if (!is_poll && hold_duration >= kCurrentSourceLag) return std::nullopt;
  pb::Poller poller;
  *poller.mutable_close() = close;
  const auto last =
      std::ranges::find_if(state.pollers(), [&close](const pb::Poller& other) {
        return other.close().source() == close.source();
      });
  if (last == state.pollers().end()) return poller;
  const Duration interval = close.watermark() - last->close().watermark();
  if (interval > kMaxPollInterval) return poller;
  const Duration absence =
      interval - (hold_duration == kMaxTime ? 0 : hold_duration);
  auto& absences = *poller.mutable_absence_milliseconds();
  absences = last->absence_milliseconds();
  if (absences.size() >= kMaxAbsenceCount) absences.erase(absences.begin());
  absences.Add(static_cast<std::uint32_t>(std::max<Duration>(absence, 0) /
                                          kMillisecond));
  // An absence that was not overdue need not recur, since a poller may back
  // off.
  const Duration expected_absence = std::max<Duration>(
      compute_expected_absence(poller), last->has_deadline() ? absence : 0);
  // Unlike a connector that restarts, a poller is mostly absent.
  if (is_poll || expected_absence > hold_duration) {
    poller.set_deadline(close.watermark() +
                        compute_poll_timeout(expected_absence, max_hold));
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
  for (pb::Poller& poller : *state.mutable_pollers()) {
    if (!is_overdue(poller, now)) continue;
    pb::SourceLoss& loss = closes.emplace_back(poller.close());
    loss.set_watermark(poller.deadline());
    // The primaries log an expiry at once, before the next poll can withdraw
    // it.
    loss.set_is_close(false);
    poller.clear_deadline();
  }
  return closes;
}

}  // namespace twinwarp
