#include "sources/hold_lease.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinwarp {
namespace {

Duration truncate_to_seconds(Duration duration) {
  return duration / kSecond * kSecond;
}

}  // namespace

void HoldLease::record_wait(Duration duration, bool has_failed,
                            Time running_time) {
  blocked_end_time_ = std::max(blocked_end_time_, running_time + duration);
  if (has_failed) wait_credit_ = kWaitCredit + duration;
}

// If every interruption renewed the lease, frequent epochs would let a dead
// source stop the commit point without bound.
void HoldLease::record_interruption(Time running_time) {
  const Duration duration =
      running_time - std::exchange(update_time_, running_time);
  if (!std::exchange(is_renewed_by_interruption_, true) ||
      duration >= kClientRetryDuration) {
    unblocked_duration_ = 0;
    catch_up_lag_.reset();
  }
  refill_wait_credit();
  cluster_induced_lag_.reset();
}

void HoldLease::record_advance(Duration distance) {
  has_advanced_ |= distance > 0;
  refill_wait_credit(distance);
}

bool HoldLease::update_lease(const Observation& observation, Duration max_hold,
                             Time running_time) {
  if (observation.is_queued) refill_wait_credit();
  const Duration paused_duration = take_paused_duration(running_time);
  unblocked_duration_ += running_time -
                         std::exchange(update_time_, running_time) -
                         paused_duration;
  lag_ = observation.lag;
  const Duration lag = std::max<Duration>(lag_, 0);
  const Duration induced_lag = cluster_induced_lag_
                                   ? *cluster_induced_lag_ + paused_duration
                                   : lag - own_lag_;
  own_lag_ = observation.is_cluster_overloaded
                 ? 0
                 : lag - std::clamp<Duration>(induced_lag, 0, lag);
  cluster_induced_lag_ = lag - own_lag_;

  has_backlog_ |= observation.has_backlog;
  const bool is_current = lag <= kCurrentSourceLag;
  const bool has_advanced = std::exchange(has_advanced_, false);
  if (observation.is_too_far_ahead || (!is_current && !has_advanced))
    return unblocked_duration_ <= max_hold;
  const bool has_backlog = std::exchange(has_backlog_, false);
  if (has_backlog || is_current) refill_wait_credit();

  // A backlog that is not in time order reduces the lag only at its end. If the
  // cluster has caused it, it may take as long as the source has waited.
  const bool is_within_limit =
      own_lag_ <=
      kCurrentSourceLag + max_hold + (has_backlog ? *cluster_induced_lag_ : 0);
  if (is_within_limit ||
      (catch_up_lag_ && own_lag_ <= *catch_up_lag_ - kMinLagDecrease)) {
    is_renewed_by_interruption_ = false;
  } else if (catch_up_lag_) {
    return unblocked_duration_ <= max_hold / 2;
  }
  // The first advance beyond the limit is no progress, but starts the catch-up.
  catch_up_lag_ = is_within_limit ? std::nullopt : std::optional(own_lag_);
  unblocked_duration_ = 0;
  return true;
}

std::optional<pb::HoldLags::Entry> HoldLease::create_entry() const {
  pb::HoldLags::Entry entry;
  entry.set_own_lag(truncate_to_seconds(own_lag_));
  // Otherwise the change of the coordinator renews the lease.
  if (is_renewed_by_interruption_ && unblocked_duration_ >= kSecond) {
    entry.set_unblocked_duration(truncate_to_seconds(unblocked_duration_));
    if (catch_up_lag_) entry.set_catch_up_lag(*catch_up_lag_);
  } else if (own_lag_ <= kCurrentSourceLag) {
    return std::nullopt;
  }
  return entry;
}

void HoldLease::restore_entry(const pb::HoldLags::Entry& entry,
                              Time write_time) {
  update_time_ = write_time;
  own_lag_ = entry.own_lag();
  unblocked_duration_ = entry.unblocked_duration();
  is_renewed_by_interruption_ = unblocked_duration_ > 0;
  catch_up_lag_.reset();
  if (entry.has_catch_up_lag()) catch_up_lag_ = entry.catch_up_lag();
}

Duration HoldLease::take_paused_duration(Time running_time) {
  TWINWARP_CHECK(update_time_ <= running_time);
  const Duration duration =
      std::clamp(blocked_end_time_, update_time_, running_time) - update_time_;
  wait_credit_ -= duration;
  return wait_credit_ >= 0 ? duration : 0;
}

void HoldLease::refill_wait_credit(Duration max_credit) {
  wait_credit_ +=
      std::clamp<Duration>(kWaitCredit - wait_credit_, 0, max_credit);
}

}  // namespace twinwarp
