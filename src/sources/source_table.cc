#include "sources/source_table.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "cluster/settings.h"
#include "cluster/timeouts.h"

namespace twinwarp {
namespace {

// How long a silent source that never held remains in the status.
constexpr Duration kNonHolderLifetime = 10 * kMinute;
// How long timestamps must advance below the watermark to show a wrong clock.
constexpr Duration kRegressionDuration = 500 * kMillisecond;
constexpr int kRegressionCount = 4;
// Delayed requests arrive in bursts, each of which counts once.
constexpr Duration kBurstDuration = 100 * kMillisecond;
// How far such a series may deviate from real time.
constexpr Duration kRegressionTolerance = 250 * kMillisecond;
// The least decrease in lag that counts as catching up.
constexpr Duration kMinimumProgress = 100 * kMillisecond;
// How long successful requests can keep a source from advancing: one that has
// its old watermark, and the next one.
constexpr Duration kMaxWaitWithoutAdvance = 2 * kRequestTimeout;
// A reading that is older at its report was not current when it was sent.
constexpr Duration kMinBacklogAge = kCurrentSourceLag + kRequestTimeout;

Duration truncate_to_seconds(Duration duration) {
  return duration / kSecond * kSecond;
}

// Returns whether `watermark` is new.
bool add_recent_watermark(Time watermark, std::vector<Time>& watermarks) {
  // At 10 requests a second, these cover more than the default max_hold.
  constexpr std::size_t kMaxRecentWatermarkCount = 128;
  if (std::ranges::count(watermarks, watermark) > 0) return false;
  if (watermarks.size() == kMaxRecentWatermarkCount) {
    watermarks.erase(watermarks.begin());
  }
  watermarks.push_back(watermark);
  return true;
}

pb::SourceStatus create_source_status(const std::string& name, Time watermark,
                                      bool is_holding, const char* state) {
  pb::SourceStatus status;
  status.set_name(name);
  status.set_watermark(watermark);
  status.set_holding(is_holding);
  status.set_state(state);
  return status;
}

}  // namespace

void SourceTable::reset_sources(const std::vector<std::string>& holders,
                                std::vector<pb::SourceStatus> lost_sources,
                                Time commit_time, Time running_time) {
  const std::set<std::string> names(holders.begin(), holders.end());
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    holder = names.contains(holder->first) ? std::next(holder)
                                           : erase_holder(holder);
  }
  for (const std::string& name : names) {
    add_holder(name, commit_time, running_time);
  }
  for (auto& entry : holders_) {
    // The last epoch may have lost the readings of an admitted watermark.
    set_limit(entry, std::max(entry.second.watermark, commit_time));
    if (entry.second.watermark >= commit_time) continue;
    Holder& holder = entry.second;
    holder.watermark = commit_time;
    holder.has_reported = false;
    holder.has_clock_regressed = false;
    holder.is_silent_since_epoch_start = false;
  }
  // The register may have lost the writes that had these versions.
  for (auto& [name, closed] : closed_sources_) closed.source_version = 0;
  lost_sources_ = std::move(lost_sources);
  for (const pb::SourceStatus& lost : lost_sources_) {
    // The round that commits a later time has logged the loss.
    if (lost.watermark() >= commit_time) unlogged_losses_.insert(lost.name());
  }
  for (auto& [name, holder] : holders_) resume_hold(holder, running_time);
}

void SourceTable::restore_hold(const std::string& source,
                               const StoredHold& stored, Time commit_time,
                               Time running_time) {
  // This node may remember an earlier hold from its last tenure.
  if (const auto known = holders_.find(source);
      known != holders_.end() && known->second.version != stored.version) {
    erase_holder(known);
  }
  add_holder(source, commit_time, running_time, stored.version);
  auto& entry = *holders_.find(source);
  if (stored.future_watermark != 0 &&
      stored.future_watermark > entry.second.watermark) {
    set_watermark(entry, stored.future_watermark);
    add_recent_watermark(stored.future_watermark,
                         entry.second.recent_watermarks);
    entry.second.has_reported = true;
  }
}

std::vector<SourceTable::StoredHold> SourceTable::list_stored_holds(
    Time now) const {
  std::vector<StoredHold> holds;
  holds.reserve(holders_.size());
  for (const auto& [name, holder] : holders_) {
    const bool is_future = holder.watermark > now &&
                           !is_too_far_ahead(holder.watermark, now, settings_);
    holds.push_back({holder.version, is_future ? holder.watermark : 0});
  }
  return holds;
}

void SourceTable::restore_lags(const pb::HoldLags& lags, std::uint64_t epoch,
                               Time now, Time running_time) {
  if (lags.epoch() <= std::exchange(epoch_, epoch)) return;
  std::map<std::string, pb::HoldLags::Entry> entries;
  for (const auto& entry : lags.entries()) entries[entry.source()] = entry;
  for (auto& [name, holder] : holders_) {
    const pb::HoldLags::Entry& entry = entries[name];
    holder.evaluation_time =
        running_time - std::max<Duration>(now - lags.time(), 0);
    holder.own_lag = entry.own_lag();
    holder.advance_time = holder.own_time - entry.silent_duration();
    holder.is_silent_since_epoch_start = entry.silent_duration() > 0;
    holder.is_catch_up_restarted = entry.is_catch_up_restarted();
    holder.catch_up.reset();
    if (entry.has_catch_up_duration()) {
      holder.catch_up = {entry.own_lag(),
                         holder.own_time + entry.catch_up_duration()};
    }
  }
}

pb::HoldLags SourceTable::list_lags() const {
  pb::HoldLags lags;
  for (const auto& [name, holder] : holders_) {
    const Duration silent_duration =
        holder.is_silent_since_epoch_start
            ? truncate_to_seconds(holder.own_time - holder.advance_time)
            : 0;
    if (holder.own_lag <= kCurrentSourceLag && silent_duration == 0) continue;
    pb::HoldLags::Entry& entry = *lags.add_entries();
    entry.set_source(name);
    entry.set_own_lag(truncate_to_seconds(holder.own_lag));
    entry.set_silent_duration(silent_duration);
    entry.set_is_catch_up_restarted(holder.is_catch_up_restarted);
    if (holder.catch_up) {
      entry.set_catch_up_duration(truncate_to_seconds(
          holder.catch_up->deadline - holder.own_time + kSecond - 1));
    }
  }
  return lags;
}

std::vector<Time> SourceTable::list_current_watermarks(
    const std::string& source, Time now) const {
  const auto holder = holders_.find(source);
  if (holder == holders_.end()) return {};
  std::vector<Time> watermarks = holder->second.recent_watermarks;
  std::erase_if(watermarks, [now](Time watermark) {
    return watermark < now - kCurrentSourceLag;
  });
  return watermarks;
}

Time SourceTable::find_lowest_watermark() const {
  Time lowest = kMaxTime;
  for (const auto& [name, holder] : holders_)
    lowest = std::min(lowest, holder.watermark);
  return lowest;
}

void SourceTable::extend_holds(Time running_time) {
  for (auto& [name, holder] : holders_) restart_hold(holder, running_time);
}

bool SourceTable::add_holder(const std::string& source, Time commit_time,
                             Time running_time, std::uint64_t source_version) {
  const auto [entry, is_new] = holders_.try_emplace(source);
  if (!is_new) return false;
  entry->second.version = source_version;
  set_watermark(*entry, commit_time);
  restart_hold(entry->second, running_time);
  erase_lost_source(source);
  non_holders_.erase(source);
  closed_sources_.erase(source);
  unlogged_losses_.erase(source);
  return true;
}

bool SourceTable::close_source(const std::string& source,
                               std::uint64_t source_version,
                               Time running_time) {
  non_holders_.erase(source);
  const auto holder = holders_.find(source);
  if (holder == holders_.end()) {
    if (closed_sources_.size() < kMaxHolderCount) {
      closed_sources_[source].close_time = running_time;
    }
    return erase_lost_source(source);
  }
  closed_sources_[source] = {running_time, source_version + 1,
                             std::move(holder->second.recent_watermarks)};
  released_sources_.push_back(source);
  erase_holder(holder);
  return true;
}

// A lower watermark is no evidence: a source that starts again may allow for
// more disorder, and must hold.
bool SourceTable::precedes_close(const pb::HoldRequest::Entry& request,
                                 std::uint64_t epoch) const {
  const auto found = closed_sources_.find(request.source());
  if (found == closed_sources_.end()) return false;
  const ClosedSource& closed = found->second;
  return (request.epoch() == epoch &&
          request.source_version() < closed.source_version) ||
         std::ranges::count(closed.recent_watermarks, request.watermark()) > 0;
}

void SourceTable::record_admitted_watermark(const std::string& source,
                                            Time watermark,
                                            std::uint64_t source_version) {
  if (const auto holder = holders_.find(source);
      holder != holders_.end() && source_version >= holder->second.version &&
      watermark > holder->second.limit) {
    add_recent_watermark(watermark, holder->second.recent_watermarks);
    set_limit(*holder, watermark);
  }
}

void SourceTable::record_report(const std::string& source,
                                const SourceReport& report, Time running_time) {
  const auto found = holders_.find(source);
  if (found == holders_.end()) {
    if (const auto closed = closed_sources_.find(source);
        closed != closed_sources_.end()) {
      // A close can overtake the last report, which travels up the tree.
      // An unfinished request may have followed the close at an outdated node.
      if (report.watermark && !report.is_request_unfinished) {
        add_recent_watermark(*report.watermark,
                             closed->second.recent_watermarks);
      }
    } else if (report.is_unregistered &&
               (non_holders_.size() < kMaxNonHolderCount ||
                non_holders_.contains(source))) {
      non_holders_[source] = {report, running_time};
    }
    return;
  }
  Holder& holder = found->second;
  if (report.wait_duration > 0) {
    holder.wait_end_time =
        std::max(holder.wait_end_time, running_time + report.wait_duration);
  }
  if (report.wait_duration > kUndecidedWaitDuration) {
    holder.retry_end_time = holder.wait_end_time;
  }
  if (report.source_version < holder.version) return;
  const Time reading_time =
      report.reading_time.value_or(report.clock_time.value_or(kMaxTime));
  holder.reading_time = std::min(holder.reading_time, reading_time);
  holder.has_late_reading |= reading_time <= holder.watermark;
  if (!report.watermark && !report.clock_time) return;
  const bool has_late_reading = std::exchange(holder.has_late_reading, false);
  const bool may_be_copy =
      report.watermark &&
      !add_recent_watermark(*report.watermark, holder.recent_watermarks) &&
      *report.watermark <= holder.watermark &&
      *report.watermark >= holder.watermark - kDelayedRequestLifetime;
  holder.clock_time = report.clock_time;
  // A small step back is harmless while the watermarks stay current.
  const Duration tolerance = report.is_unregistered ? 0 : kCurrentSourceLag;
  if (report.clock_time && holder.has_reported &&
      *report.clock_time < holder.watermark - tolerance) {
    // A source with a larger disorder keeps its earlier watermarks, and stays
    // within the lag that a hold allows.
    const bool is_clock_step =
        has_late_reading ||
        *report.clock_time < holder.watermark - kCurrentSourceLag -
                                 get_max_hold(settings_, source);
    return detect_regression(holder, *report.clock_time, may_be_copy,
                             is_clock_step, running_time);
  }
  // After a step back, a source may send few timestamps below its watermark, or
  // repeat earlier ones. Unlike delayed copies, its series continues above it.
  if (holder.regression && holder.regression->can_continue() &&
      report.clock_time && report.is_unregistered) {
    detect_regression(holder, *report.clock_time, may_be_copy, false,
                      running_time);
    if (holder.regression && !holder.regression->can_continue())
      holder.regression.reset();
  } else {
    holder.regression.reset();
  }
  if (report.watermark && *report.watermark >= holder.watermark) {
    holder.has_advanced |= *report.watermark > holder.watermark;
    holder.has_reported = true;
    holder.wait_without_advance -= std::min(
        holder.wait_without_advance, *report.watermark - holder.watermark);
    set_watermark(*found, *report.watermark);
  }
}

bool SourceTable::expire_holders(Time now, Time running_time) {
  bool has_expired = false;
  for (auto entry = holders_.begin(); entry != holders_.end();) {
    auto& [name, holder] = *entry;
    if (evaluate_hold(holder, get_max_hold(settings_, name), now,
                      running_time)) {
      ++entry;
      continue;
    }
    const bool has_wrong_clock =
        holder.has_clock_regressed ||
        is_too_far_ahead(holder.watermark, now, settings_);
    lost_sources_.push_back(
        create_source_status(name, holder.watermark, false,
                             has_wrong_clock ? "wrong_clock" : "expired"));
    unlogged_losses_.insert(name);
    released_sources_.push_back(name);
    has_expired = true;
    entry = erase_holder(entry);
  }
  if (lost_sources_.size() > kMaxNonHolderCount) {
    lost_sources_.erase(lost_sources_.begin(),
                        lost_sources_.end() - kMaxNonHolderCount);
  }
  std::erase_if(non_holders_, [running_time](const auto& entry) {
    return entry.second.report_time < running_time - kNonHolderLifetime;
  });
  std::erase_if(closed_sources_, [running_time](const auto& entry) {
    return entry.second.close_time < running_time - kDelayedRequestLifetime;
  });
  TWINWARP_CHECK(limits_.size() == holders_.size());
  return has_expired;
}

bool SourceTable::confirms_clock_step(Time stepped_time) const {
  const auto agrees = [stepped_time](Time time) {
    return time >= stepped_time - kCurrentSourceLag &&
           time <= stepped_time + kCurrentSourceLag;
  };
  bool is_confirmed = std::ranges::any_of(non_holders_, [&](const auto& entry) {
    return agrees(entry.second.report.clock_time.value_or(kMinTime));
  });
  for (const auto& [name, holder] : holders_) {
    // Heartbeats without a timestamp show nothing about the source's clock.
    if (holder.has_reported && !holder.clock_time) continue;
    if (!agrees(
            std::max(holder.watermark, holder.clock_time.value_or(kMinTime)))) {
      return false;
    }
    is_confirmed = true;
  }
  return is_confirmed;
}

std::vector<std::string> SourceTable::get_holders() const {
  std::vector<std::string> names;
  names.reserve(holders_.size());
  for (const auto& [name, holder] : holders_) names.push_back(name);
  return names;
}

std::optional<SourceTable::Limit> SourceTable::get_limit() const {
  if (limits_.empty()) return std::nullopt;
  const auto& [watermark, source] = *limits_.begin();
  return Limit{std::string(source), watermark};
}

std::vector<pb::SourceStatus> SourceTable::get_statuses(Time now) const {
  std::vector<pb::SourceStatus> statuses = lost_sources_;
  const auto get_state = [&](Time time, bool is_holding) {
    if (is_too_far_ahead(time, now, settings_)) return "wrong_clock";
    return is_holding && time >= now - kCurrentSourceLag ? "current" : "behind";
  };
  for (const auto& [name, holder] : holders_) {
    statuses.push_back(create_source_status(name, holder.watermark, true,
                                            get_state(holder.watermark, true)));
  }
  for (const auto& [name, source] : non_holders_) {
    const Time time =
        source.report.watermark.value_or(source.report.clock_time.value_or(0));
    const auto lost_end = statuses.begin() + std::ssize(lost_sources_);
    const auto lost = std::ranges::find(statuses.begin(), lost_end, name,
                                        &pb::SourceStatus::name);
    if (lost != lost_end) {
      // A lost source that sends its backlog keeps the state of its loss. Its
      // watermark tells it from a silent one.
      lost->set_watermark(std::max(lost->watermark(), time));
      continue;
    }
    statuses.push_back(
        create_source_status(name, time, false, get_state(time, false)));
  }
  std::ranges::stable_sort(statuses, {}, &pb::SourceStatus::name);
  return statuses;
}

void SourceTable::restart_hold(Holder& holder, Time running_time) {
  holder.evaluation_time = running_time;
  holder.advance_time = holder.own_time;
  holder.wait_without_advance = 0;
  holder.was_interrupted = true;
  if (holder.catch_up && !std::exchange(holder.is_catch_up_restarted, true))
    holder.catch_up.reset();
}

// If every epoch restarted the timeout, frequent epochs would let a dead source
// stop the commit point without bound.
void SourceTable::resume_hold(Holder& holder, Time running_time) {
  const bool continues_timeout =
      holder.is_silent_since_epoch_start &&
      running_time - holder.evaluation_time < kClientRetryDuration;
  const Duration advance_time = holder.advance_time;
  restart_hold(holder, running_time);
  if (continues_timeout) holder.advance_time = advance_time;
  holder.is_silent_since_epoch_start = true;
}

// Neither a reordered request nor one delayed copy may start a series that the
// regular requests of a lagging source continue.
bool SourceTable::Regression::can_continue() const {
  return is_sustained || (is_large_step && (count > 1 || original_count > 0));
}

// Retries, and nodes that repeat what an epoch may have lost, deliver old
// timestamps in any order. A clock that stepped back produces a series that
// advances in real time below the watermark.
void SourceTable::detect_regression(Holder& holder, Time clock_time,
                                    bool may_be_copy, bool is_clock_step,
                                    Time running_time) {
  const Duration offset =
      std::clamp(clock_time, kMinTime / 4, kMaxTime / 2) - running_time;
  std::optional<Regression>& series = holder.regression;
  // With coarse timestamps, several requests in a row have the same one.
  if (series && clock_time == series->last_clock_time) {
    series->is_clock_step |= is_clock_step;
    return;
  }
  if (!series || clock_time < series->last_clock_time ||
      std::abs(offset - series->offset) > kRegressionTolerance) {
    series = {.start_time = running_time,
              .offset = offset,
              .is_large_step =
                  clock_time < holder.watermark - 2 * kRegressionTolerance};
  }
  series->last_clock_time = clock_time;
  series->is_clock_step |= is_clock_step;
  if (series->count == 0 ||
      running_time - series->count_time >= kBurstDuration) {
    ++series->count;
    series->original_count += may_be_copy ? 0 : 1;
    series->count_time = running_time;
  }
  series->is_sustained =
      series->count >= kRegressionCount &&
      running_time - series->start_time >= kRegressionDuration;
  holder.has_clock_regressed = series->is_sustained && series->is_clock_step &&
                               series->original_count >= kRegressionCount;
}

Duration SourceTable::take_wait_duration(Holder& holder,
                                         Time running_time) const {
  const Time start_time = holder.evaluation_time;
  TWINWARP_CHECK(start_time <= running_time);
  const Duration duration =
      std::clamp(holder.wait_end_time, start_time, running_time) - start_time;
  // Overload queues the requests of all holders but the lowest.
  if (holder.retry_end_time > start_time ||
      (is_overloaded_ && holder.limit > limits_.begin()->first)) {
    holder.wait_without_advance = 0;
    return duration;
  }
  holder.wait_without_advance += duration;
  return holder.wait_without_advance <= kMaxWaitWithoutAdvance ? duration : 0;
}

bool SourceTable::evaluate_hold(Holder& holder, Duration max_hold, Time now,
                                Time running_time) const {
  if (holder.has_clock_regressed) return false;
  const Duration wait_duration = take_wait_duration(holder, running_time);
  const Time start_time = std::exchange(holder.evaluation_time, running_time);
  holder.own_time += running_time - start_time - wait_duration;
  const Duration lag = now - std::min(holder.watermark, now);
  if (std::exchange(holder.was_interrupted, false))
    holder.excused_lag = lag - std::min(holder.own_lag, lag);
  holder.excused_lag =
      is_overloaded_ ? lag : std::min(holder.excused_lag + wait_duration, lag);
  holder.own_lag = lag - holder.excused_lag;

  holder.has_sent_backlog |=
      std::exchange(holder.reading_time, kMaxTime) < now - kMinBacklogAge;
  const bool has_advanced = std::exchange(holder.has_advanced, false);
  if ((!has_advanced && lag > kCurrentSourceLag) ||
      is_too_far_ahead(holder.watermark, now, settings_)) {
    return holder.own_time - holder.advance_time <= max_hold;
  }
  holder.advance_time = holder.own_time;
  // Slow requests limit the speed of a watermark only if it follows a backlog.
  if (std::exchange(holder.has_sent_backlog, false) || lag <= kCurrentSourceLag)
    holder.wait_without_advance = 0;
  holder.is_silent_since_epoch_start = false;

  const Duration own_lag = holder.own_lag;
  if (own_lag <= kCurrentSourceLag + max_hold) {
    holder.catch_up.reset();
    holder.is_catch_up_restarted = false;
    return true;
  }
  if (!holder.catch_up ||
      own_lag <= holder.catch_up->own_lag - kMinimumProgress) {
    if (holder.catch_up) holder.is_catch_up_restarted = false;
    holder.catch_up = {own_lag, holder.own_time + max_hold / 2};
  }
  return holder.own_time <= holder.catch_up->deadline;
}

void SourceTable::set_watermark(Holders::value_type& holder, Time watermark) {
  holder.second.watermark = watermark;
  if (watermark > holder.second.limit) set_limit(holder, watermark);
}

void SourceTable::set_limit(Holders::value_type& holder, Time limit) {
  limits_.erase({holder.second.limit, holder.first});
  holder.second.limit = limit;
  limits_.emplace(limit, holder.first);
}

SourceTable::Holders::iterator SourceTable::erase_holder(
    Holders::iterator holder) {
  limits_.erase({holder->second.limit, holder->first});
  return holders_.erase(holder);
}

bool SourceTable::erase_lost_source(const std::string& source) {
  return std::erase_if(lost_sources_, [&](const pb::SourceStatus& lost) {
           return lost.name() == source;
         }) > 0;
}

}  // namespace twinwarp
