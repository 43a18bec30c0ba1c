#pragma once

#include <optional>

#include "base/time.h"
#include "cluster/timeouts.h"
#include "consensus/register.pb.h"

namespace twinwarp {

// A source is current while its watermark is within this of wall-clock.
inline constexpr Duration kCurrentSourceLag = 2 * kSecond;
// The least decrease of a lag that counts as catching up.
inline constexpr Duration kMinLagDecrease = 100 * kMillisecond;

// Decides when a hold expires. The lease lasts for max_hold, is paused while
// the cluster blocks the source, and is renewed by progress. Progress is to be
// current, to advance with a lag of at most kCurrentSourceLag + max_hold, or to
// reduce a larger lag. Lag that arises in a pause does not count. See
// journal/hold-lease.md.
class HoldLease {
 public:
  struct Observation {
    // Wall-clock minus the watermark; negative if that is in the future.
    Duration lag = 0;
    bool is_too_far_ahead = false;
    // No lag counts, because the source may wait for another on its machine.
    bool is_cluster_overloaded = false;
    // The cluster limits the source's speed: the source sends a backlog, or its
    // requests are queued behind those of a lower holder.
    bool has_backlog = false;
    bool is_queued = false;
  };

  explicit HoldLease(Time running_time = 0) : update_time_(running_time) {}

  // A request blocks the source for `duration` from `running_time` on.
  void record_wait(Duration duration, bool has_failed, Time running_time);
  // The cluster has blocked all sources since the last update. The first such
  // interruption after progress, and each long one, also renews the lease.
  void record_interruption(Time running_time);
  void record_advance(Duration distance);
  // Returns false if the lease has expired.
  bool update_lease(const Observation& observation, Duration max_hold,
                    Time running_time);

  // These two are as of the last update.
  Duration get_lag() const { return lag_; }
  // The part of the lag that the cluster has not caused.
  Duration get_own_lag() const { return own_lag_; }

  // Without the source's name; empty if a new lease is equivalent. Durations
  // are rounded down to whole seconds, so that they change rarely.
  std::optional<pb::HoldLags::Entry> create_entry() const;
  // `write_time` is the running time at which `entry` was written.
  void restore_entry(const pb::HoldLags::Entry& entry, Time write_time);

 private:
  // How long successful requests can keep a source from advancing: one that has
  // its old watermark, and the next one.
  static constexpr Duration kWaitCredit = 2 * kRequestTimeout;

  // Returns the paused part of the time since the last update.
  Duration take_paused_duration(Time running_time);
  // Adds at most `max_credit`, up to kWaitCredit.
  void refill_wait_credit(Duration max_credit = kMaxTime);

  // These two are running times.
  Time update_time_;
  Time blocked_end_time_ = kMinTime;
  // Each wait uses this up, and pauses the lease only while some remains.
  // Otherwise slow requests could keep the hold of a constant watermark.
  Duration wait_credit_ = kWaitCredit;
  // Since the last renewal.
  Duration unblocked_duration_ = 0;
  bool is_renewed_by_interruption_ = false;

  Duration lag_ = 0;
  Duration own_lag_ = 0;
  // Empty after an interruption, whose growth of the lag is not known yet.
  std::optional<Duration> cluster_induced_lag_;
  // The own_lag_ of the last progress, if it was beyond the limit.
  std::optional<Duration> catch_up_lag_;
  // Since the last update, and since the last advance.
  bool has_advanced_ = false;
  bool has_backlog_ = false;
};

}  // namespace twinwarp
