#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "cluster/cluster.pb.h"
#include "consensus/register.pb.h"
#include "sources/clock_step_detector.h"
#include "sources/hold_lease.h"
#include "sources/recent_watermarks.h"
#include "sources/source_loss.h"
#include "sources/source_report.h"
#include "sources/watermark_assembler.h"

namespace twinwarp {

// How long requests of a closed source may still arrive.
inline constexpr Duration kDelayedRequestLifetime = 10 * kSecond;

inline constexpr int kMaxHolderCount = 10000;
// The limit for lost sources, and for those that never held.
inline constexpr std::size_t kMaxNonHolderCount = 1000;

// Whether a source's timestamp `time` shows that its clock is wrong.
inline bool is_too_far_ahead(Time time, Time now,
                             const pb::Settings& settings) {
  return time >
         now + std::max<Duration>(settings.max_ahead(), kCurrentSourceLag);
}

// The coordinator's record of which sources hold the commit point, and where.
// `now` is the cluster's wall-clock, and `running_time` is for timeouts. See
// journal/hold-expiry.md.
class SourceTable {
 public:
  struct Limit {
    std::string source;
    Time watermark = 0;
  };

  // What the register keeps of a hold; see pb::ControlState.
  struct StoredHold {
    std::uint64_t version = 0;
    Time future_watermark = 0;
  };

  // `settings` must outlive the table.
  explicit SourceTable(const pb::Settings& settings) : settings_(settings) {}

  // Adopts the register's lists after an interruption. A holder that has not
  // been heard is at `commit_time`.
  void reset_sources(const std::vector<std::string>& holders,
                     std::vector<pb::SourceStatus> lost_sources,
                     Time commit_time, Time running_time);
  // Adopts the register's record of a holder. Call it before reset_sources.
  void restore_hold(const std::string& source, const StoredHold& stored,
                    Time commit_time, Time running_time);
  // Sorted by the holder's name.
  std::vector<StoredHold> list_stored_holds(Time now) const;
  // Adopts `lags` if another coordinator has written them since this table's
  // last epoch. Call it between restore_hold and reset_sources.
  void restore_lags(const pb::HoldLags& lags, std::uint64_t epoch, Time now,
                    Time running_time);
  // Only the entries.
  pb::HoldLags list_lags() const;
  // The recent watermarks of a holder that could still start a hold.
  std::vector<Time> list_current_watermarks(const std::string& source,
                                            Time now) const;
  // Of the holders' reported watermarks; kMaxTime without a holder.
  Time find_lowest_watermark() const;
  // These three apply to every HoldLease.
  void record_interruption(Time running_time);
  // Has the effect of a failed request.
  void block_sources(Time running_time);
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // Returns false if `source` already holds. `source_version` is the
  // register's.
  bool add_holder(const std::string& source, Time commit_time,
                  Time running_time, std::uint64_t source_version = 0);
  // Returns false if `source` neither held nor was lost. `source_version` is
  // that of the register before the close.
  bool close_source(const std::string& source, std::uint64_t source_version,
                    Time running_time);
  // kMaxTime unless this table has started the hold of `source`.
  Duration get_hold_duration(const std::string& source,
                             Time running_time) const {
    const auto holder = holders_.find(source);
    return holder == holders_.end() || holder->second.start_time == kMinTime
               ? kMaxTime
               : running_time - holder->second.start_time;
  }
  // Whether the request arrived before its source was closed, or repeats one
  // that did. `epoch` is the current one.
  bool precedes_close(const pb::HoldRequest::Entry& request,
                      std::uint64_t epoch) const;
  // Makes the nodes forget that `source` holds, although it still may.
  void add_released_source(const std::string& source) {
    released_sources_.push_back(source);
  }
  // Returns the sources that have stopped holding since the last call.
  std::vector<std::string> take_released_sources() {
    return std::exchange(released_sources_, {});
  }

  // Raises the limit of a holder; see pb::DurableWatermark.
  void record_durable_watermark(const std::string& source, Time watermark,
                                std::uint64_t source_version);
  // The same, once all parts of its batch have arrived.
  void record_watermark_part(const pb::DurableWatermark& watermark);
  void record_report(const std::string& source, const SourceReport& report,
                     Time running_time);

  // Stops the holds that have expired or have a wrong clock. Returns whether
  // there were any.
  bool expire_holders(Time now, Time running_time);

  // Whether some source's clock shows `stepped_time`, and no holder's differs.
  bool confirms_clock_step(Time stepped_time) const;

  // The expired holds and the closes, until the primaries have logged them or
  // their source holds again.
  const std::map<LossId, pb::SourceLoss>& get_unlogged_losses() const {
    return unlogged_losses_;
  }
  // Does nothing if its source holds, or if its watermark is before
  // `commit_time`, since the round that commits a later time has logged it.
  void record_loss(const pb::SourceLoss& loss, Time commit_time);
  void mark_loss_logged(const LossId& id) { unlogged_losses_.erase(id); }

  std::vector<std::string> get_holders() const;
  // Oldest loss first.
  const std::vector<pb::SourceStatus>& get_lost_sources() const {
    return lost_sources_;
  }
  // kMinTime unless `source` holds.
  Time get_watermark(const std::string& source) const {
    const auto holder = holders_.find(source);
    return holder == holders_.end() ? kMinTime : holder->second.watermark;
  }
  // Like get_watermark, but kMaxTime for a holder that has yet to report.
  Time get_watermark_bound(const std::string& source) const {
    const auto holder = holders_.find(source);
    return holder == holders_.end() || holder->second.has_reported
               ? get_watermark(source)
               : kMaxTime;
  }
  // The holder with the lowest watermark.
  std::optional<Limit> get_limit() const;
  // Sorted by name.
  std::vector<pb::SourceStatus> get_statuses(Time now) const;

 private:
  using Limits = std::set<std::pair<Time, std::string_view>>;
  struct Holder {
    // The source_version at the start of the hold.
    std::uint64_t version = 0;
    // The running time then; kMinTime if another coordinator has started it.
    Time start_time = kMinTime;
    Time watermark = kMinTime;
    // The maximum of `watermark` and the durable watermarks.
    Time limit = kMinTime;
    // Its entry in limits_.
    Limits::iterator limit_entry;
    RecentWatermarks recent_watermarks;
    // Whether `watermark` came from the source and not from the commit time.
    bool has_reported = false;
    // Of the last request; empty if that had no timestamp.
    std::optional<Time> clock_time;
    // The oldest SourceReport::reading_time since the last expire_holders.
    Time reading_time = kMaxTime;
    // Whether it has sent a new reading at or before `watermark` since its last
    // watermark, which may have a request of its own.
    bool has_late_reading = false;
    ClockStepDetector clock_steps;
    bool has_clock_stepped = false;
    HoldLease lease;
  };
  // A source whose watermarks are too far from wall-clock for it to hold.
  struct NonHolder {
    SourceReport report;
    Time report_time = 0;
    // The running time from which it counts as silent. Empty if it has never
    // held, and once that is logged.
    std::optional<Time> silence_time;
    bool is_lost = false;
  };
  struct ClosedSource {
    Time close_time = 0;
    // A node with a lower source_version has not learned of the close.
    std::uint64_t source_version = 0;
    RecentWatermarks recent_watermarks;
  };
  using Holders = std::map<std::string, Holder>;

  static void detect_clock_step(Holder& holder, const SourceReport& report,
                                Duration max_hold, Time running_time);
  // Their values have ended outages, but they have no hold that could expire.
  void log_silent_non_holders(Time now, Time running_time);
  // Returns whether `holder` may go on holding.
  bool evaluate_hold(Holder& holder, Duration max_hold, Time now,
                     Time running_time) const;
  Holders::iterator find_holder(const std::string& source);
  void set_watermark(Holders::value_type& holder, Time watermark);
  void set_limit(Holders::value_type& holder, Time limit);
  Holders::iterator erase_holder(Holders::iterator holder);
  bool erase_lost_source(const std::string& source);

  const pb::Settings& settings_;
  bool is_overloaded_ = false;
  // That of the last restore_lags.
  std::uint64_t epoch_ = 0;
  Holders holders_;
  // For the lookups of each request, which would miss the cache in holders_.
  absl::flat_hash_map<std::string, Holders::iterator> holder_index_;
  // The limit and name of each entry of holders_.
  Limits limits_;
  WatermarkAssembler assembler_;
  std::vector<pb::SourceStatus> lost_sources_;
  std::map<std::string, NonHolder> non_holders_;
  std::map<std::string, ClosedSource> closed_sources_;
  std::vector<std::string> released_sources_;
  std::map<LossId, pb::SourceLoss> unlogged_losses_;
};

}  // namespace twinwarp
