#include "sources/source_table.h"

#include <algorithm>

#include "base/check.h"
#include "cluster/settings.h"
#include "cluster/timeouts.h"

namespace twinwarp {
namespace {

// How long a silent source that never held remains in the status.
constexpr Duration kNonHolderLifetime = 10 * kMinute;
// A reading that is older at its report was not current when it was sent.
constexpr Duration kMinBacklogAge = kCurrentSourceLag + kRequestTimeout;
// After a kLargeClockStep, a hold ends at this lag, so that the commit lag
// stays below kCurrentSourceLag.
constexpr Duration kMaxSteppedLag = kCurrentSourceLag - 300 * kMillisecond;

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
    if (add_holder(name, commit_time, running_time))
      holders_.at(name).start_time = kMinTime;
  }
  for (auto& entry : holders_) {
    set_limit(entry, std::max(entry.second.limit, commit_time));
    if (entry.second.watermark >= commit_time) continue;
    Holder& holder = entry.second;
    holder.lease.record_advance(commit_time - holder.watermark);
    holder.watermark = commit_time;
    holder.has_reported = false;
    holder.has_clock_stepped = false;
  }
  // The register may have lost the writes that had these versions.
  for (auto& [name, closed] : closed_sources_) closed.source_version = 0;
  // Another coordinator may have heard from these since.
  for (auto& [name, source] : non_holders_) source.silence_time.reset();
  lost_sources_ = std::move(lost_sources);
  record_interruption(running_time);
}

void SourceTable::record_loss(const pb::SourceLoss& loss, Time commit_time) {
  if (loss.watermark() >= commit_time && !holders_.contains(loss.source()))
    unlogged_losses_.emplace(get_loss_id(loss), loss);
}

void SourceTable::restore_hold(const std::string& source,
                               const StoredHold& stored, Time commit_time,
                               Time running_time) {
  // This node may remember an earlier hold from its last term.
  if (const auto known = holders_.find(source);
      known != holders_.end() && known->second.version != stored.version) {
    erase_holder(known);
  }
  if (add_holder(source, commit_time, running_time, stored.version))
    holders_.at(source).start_time = kMinTime;
  auto& entry = *holders_.find(source);
  if (stored.future_watermark != 0 &&
      stored.future_watermark > entry.second.watermark) {
    set_watermark(entry, stored.future_watermark);
    entry.second.recent_watermarks.add_watermark(stored.future_watermark);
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
    holder.lease.restore_entry(
        entries[name], running_time - std::max<Duration>(now - lags.time(), 0));
  }
}

pb::HoldLags SourceTable::list_lags() const {
  pb::HoldLags lags;
  for (const auto& [name, holder] : holders_) {
    if (auto entry = holder.lease.create_entry()) {
      entry->set_source(name);
      *lags.add_entries() = *std::move(entry);
    }
  }
  return lags;
}

std::vector<Time> SourceTable::list_current_watermarks(
    const std::string& source, Time now) const {
  const auto holder = holders_.find(source);
  if (holder == holders_.end()) return {};
  std::vector<Time> watermarks =
      holder->second.recent_watermarks.get_watermarks();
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

void SourceTable::record_interruption(Time running_time) {
  for (auto& [name, holder] : holders_)
    holder.lease.record_interruption(running_time);
  for (auto& [name, source] : non_holders_) {
    if (source.silence_time)
      source.silence_time = std::max(*source.silence_time, running_time);
  }
}

void SourceTable::block_sources(Time running_time) {
  for (auto& [name, holder] : holders_) {
    holder.lease.record_wait(kClientRetryDuration, /*has_failed=*/true,
                             running_time);
  }
}

bool SourceTable::add_holder(const std::string& source, Time commit_time,
                             Time running_time, std::uint64_t source_version) {
  const auto [entry, is_new] = holders_.try_emplace(source);
  if (!is_new) return false;
  holder_index_.emplace(source, entry);
  entry->second.limit_entry = limits_.emplace(kMinTime, entry->first).first;
  entry->second.version = source_version;
  entry->second.start_time = running_time;
  set_watermark(*entry, commit_time);
  entry->second.lease = HoldLease(running_time);
  erase_lost_source(source);
  non_holders_.erase(source);
  closed_sources_.erase(source);
  unlogged_losses_.erase(unlogged_losses_.lower_bound({source, kMinTime}),
                         unlogged_losses_.upper_bound({source, kMaxTime}));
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
         closed.recent_watermarks.has_watermark(request.watermark());
}

void SourceTable::record_durable_watermark(const std::string& source,
                                           Time watermark,
                                           std::uint64_t source_version) {
  if (const auto holder = find_holder(source);
      holder != holders_.end() && source_version >= holder->second.version &&
      watermark > holder->second.limit) {
    holder->second.recent_watermarks.add_watermark(watermark);
    set_limit(*holder, watermark);
  }
}

void SourceTable::record_watermark_part(const pb::DurableWatermark& watermark) {
  const auto holder = find_holder(watermark.source());
  if (holder != holders_.end() &&
      assembler_.add_part(watermark, holder->second.limit)) {
    record_durable_watermark(watermark.source(), watermark.time(),
                             watermark.source_version());
  }
}

void SourceTable::record_report(const std::string& source,
                                const SourceReport& report, Time running_time) {
  const auto found = find_holder(source);
  if (found == holders_.end()) {
    if (const auto closed = closed_sources_.find(source);
        closed != closed_sources_.end()) {
      // A close can overtake the last report, which travels up the tree.
      // An unfinished request may have followed the close at an outdated node.
      if (report.watermark && !report.is_request_unfinished) {
        closed->second.recent_watermarks.add_watermark(*report.watermark);
      }
    } else if (report.is_unregistered &&
               (non_holders_.size() < kMaxNonHolderCount ||
                non_holders_.contains(source))) {
      const auto [entry, is_new] = non_holders_.try_emplace(source);
      const bool is_lost = is_new
                               ? std::ranges::count(lost_sources_, source,
                                                    &pb::SourceStatus::name) > 0
                               : entry->second.is_lost;
      entry->second = {report, running_time, std::nullopt, is_lost};
      // One that has never held may report only changes.
      if (is_lost) entry->second.silence_time = running_time;
    }
    if (const auto entry = non_holders_.find(source);
        entry != non_holders_.end() && entry->second.silence_time) {
      entry->second.silence_time = running_time + report.wait_duration;
    }
    return;
  }
  Holder& holder = found->second;
  if (report.wait_duration > 0) {
    holder.lease.record_wait(
        report.wait_duration,
        /*has_failed=*/report.wait_duration > kUndecidedWaitDuration,
        running_time);
  }
  if (report.source_version < holder.version) return;
  holder.reading_time = std::min(holder.reading_time, report.reading_time);
  holder.has_late_reading |= report.reading_time <= holder.watermark;
  if (!report.watermark && !report.clock_time) return;
  holder.clock_time = report.clock_time;
  detect_clock_step(holder, report, get_max_hold(settings_, source),
                    running_time);
  if (!report.watermark) return;
  holder.recent_watermarks.add_watermark(*report.watermark);
  if (*report.watermark >= holder.watermark) {
    holder.lease.record_advance(*report.watermark - holder.watermark);
    holder.has_reported = true;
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
        holder.has_clock_stepped ||
        is_too_far_ahead(holder.watermark, now, settings_);
    lost_sources_.push_back(
        create_source_status(name, holder.watermark, false,
                             has_wrong_clock ? "wrong_clock" : "expired"));
    pb::SourceLoss loss;
    loss.set_source(name);
    // The commit point may never pass the watermark of a wrong clock.
    loss.set_watermark(std::min(holder.watermark, now));
    unlogged_losses_[get_loss_id(loss)] = loss;
    released_sources_.push_back(name);
    has_expired = true;
    entry = erase_holder(entry);
  }
  if (lost_sources_.size() > kMaxNonHolderCount) {
    lost_sources_.erase(lost_sources_.begin(),
                        lost_sources_.end() - kMaxNonHolderCount);
  }
  log_silent_non_holders(now, running_time);
  std::erase_if(non_holders_, [running_time](const auto& entry) {
    return entry.second.report_time < running_time - kNonHolderLifetime;
  });
  std::erase_if(closed_sources_, [running_time](const auto& entry) {
    return entry.second.close_time < running_time - kDelayedRequestLifetime;
  });
  TWINWARP_CHECK(limits_.size() == holders_.size());
  return has_expired;
}

void SourceTable::log_silent_non_holders(Time now, Time running_time) {
  for (auto& [name, source] : non_holders_) {
    const Duration silence =
        running_time - source.silence_time.value_or(running_time);
    if (silence <= get_max_hold(settings_, name)) continue;
    source.silence_time.reset();
    pb::SourceLoss loss;
    loss.set_source(name);
    loss.set_watermark(now - silence);
    loss.set_is_close(true);
    unlogged_losses_[get_loss_id(loss)] = loss;
  }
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

void SourceTable::detect_clock_step(Holder& holder, const SourceReport& report,
                                    Duration max_hold, Time running_time) {
  const bool has_late_reading = std::exchange(holder.has_late_reading, false);
  if (!report.clock_time) return;
  const Time time = *report.clock_time;
  // A source that allows for more disorder keeps its earlier watermarks, and
  // stays within the lag that a hold allows.
  const Duration tolerance =
      has_late_reading ? 0 : kCurrentSourceLag + max_hold;
  if (holder.has_reported && !report.is_duplicate &&
      time < holder.watermark - tolerance) {
    holder.clock_steps.suspect_step(time, holder.watermark, running_time);
  }
  const bool may_be_copy =
      report.is_duplicate ||
      (report.watermark <= holder.watermark &&
       report.watermark >= holder.watermark - kDelayedRequestLifetime &&
       holder.recent_watermarks.has_watermark(
           report.watermark.value_or(kMinTime)));
  if (!holder.clock_steps.record_timestamp(time, may_be_copy, running_time))
    return;
  // A step is harmless while the watermark is close to wall-clock.
  // After a step of over kCurrentSourceLag, the source cannot become current,
  // whoever has caused its earlier lag.
  const Duration step_size = holder.clock_steps.get_step_size();
  const Duration lag = step_size > kCurrentSourceLag
                           ? holder.lease.get_lag()
                           : holder.lease.get_own_lag();
  const bool is_too_far_behind =
      lag > (step_size > kLargeClockStep ? kMaxSteppedLag : kCurrentSourceLag);
  holder.has_clock_stepped |= holder.lease.get_lag() < -kCurrentSourceLag ||
                              (is_too_far_behind && report.is_unregistered);
  if (time > holder.watermark && !report.is_unregistered)
    holder.clock_steps = {};
}

bool SourceTable::evaluate_hold(Holder& holder, Duration max_hold, Time now,
                                Time running_time) const {
  const HoldLease::Observation observation{
      .lag = now - holder.watermark,
      .is_too_far_ahead = is_too_far_ahead(holder.watermark, now, settings_),
      .is_cluster_overloaded = is_overloaded_,
      .has_backlog =
          std::exchange(holder.reading_time, kMaxTime) < now - kMinBacklogAge,
      .is_queued = is_overloaded_ && holder.limit > limits_.begin()->first};
  return !holder.has_clock_stepped &&
         holder.lease.update_lease(observation, max_hold, running_time);
}

SourceTable::Holders::iterator SourceTable::find_holder(
    const std::string& source) {
  const auto entry = holder_index_.find(source);
  return entry == holder_index_.end() ? holders_.end() : entry->second;
}

void SourceTable::set_watermark(Holders::value_type& holder, Time watermark) {
  holder.second.watermark = watermark;
  if (watermark > holder.second.limit) set_limit(holder, watermark);
}

void SourceTable::set_limit(Holders::value_type& holder, Time limit) {
  auto entry = limits_.extract(holder.second.limit_entry);
  entry.value().first = holder.second.limit = limit;
  // A new watermark is usually the highest.
  holder.second.limit_entry = limits_.insert(limits_.end(), std::move(entry));
}

SourceTable::Holders::iterator SourceTable::erase_holder(
    Holders::iterator holder) {
  limits_.erase(holder->second.limit_entry);
  holder_index_.erase(holder->first);
  return holders_.erase(holder);
}

bool SourceTable::erase_lost_source(const std::string& source) {
  return std::erase_if(lost_sources_, [&](const pb::SourceStatus& lost) {
           return lost.name() == source;
         }) > 0;
}

}  // namespace twinwarp
