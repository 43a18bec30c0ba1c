#include "sources/hold_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "sources/hold_owners.h"
#include "sources/poller_table.h"

namespace twinwarp {
namespace {

constexpr Duration kLagCheckInterval = 50 * kMillisecond;
// Bounds the writes while many sources lag.
constexpr Duration kLagWriteInterval = 500 * kMillisecond;

int count_used_leases(const pb::HoldLags& lags) {
  return static_cast<int>(std::ranges::count_if(
      lags.entries(),
      [](const auto& entry) { return entry.unblocked_duration() > 0; }));
}

// These two keep the sources sorted, and move only pointers: thousands of
// sources may register or close at once.
void insert_source(const std::string& source, pb::ControlState& state) {
  auto& sources = *state.mutable_sources();
  const auto index = std::lower_bound(sources.begin(), sources.end(), source) -
                     sources.begin();
  state.add_sources(source);
  std::rotate(sources.pointer_begin() + index, sources.pointer_end() - 1,
              sources.pointer_end());
}

void erase_source(const std::string& source, pb::ControlState& state) {
  auto& sources = *state.mutable_sources();
  const auto [begin, end] =
      std::equal_range(sources.begin(), sources.end(), source);
  sources.erase(begin, end);
  state.set_source_version(state.source_version() + 1);
}

void erase_lags_of_ended_holds(pb::ControlState& state) {
  auto& entries = *state.mutable_hold_lags()->mutable_entries();
  const auto has_ended = [&state](const pb::HoldLags::Entry& entry) {
    return !std::binary_search(state.sources().begin(), state.sources().end(),
                               entry.source());
  };
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_ended),
                entries.end());
}

void erase_old_expiries(Time commit_time, pb::ControlState& state) {
  auto& expiries = *state.mutable_expiries();
  if (expiries.empty()) return;
  std::set<std::string_view> lost_names;
  for (const pb::SourceStatus& lost : state.lost_sources())
    lost_names.insert(lost.name());
  const auto is_old = [&](const pb::SourceLoss& loss) {
    return loss.watermark() < commit_time ||
           !lost_names.contains(loss.source());
  };
  expiries.erase(std::remove_if(expiries.begin(), expiries.end(), is_old),
                 expiries.end());
}

// Keeps the newest kMaxNonHolderCount, of those from `oldest_time` on.
void erase_old_closes(Time oldest_time, pb::ControlState& state) {
  auto& closes = *state.mutable_source_closes();
  const auto first_kept = std::find_if(
      closes.end() - std::min<int>(closes.size(), kMaxNonHolderCount),
      closes.end(), [oldest_time](const pb::SourceClose& close) {
        return close.time() >= oldest_time;
      });
  closes.erase(closes.begin(), first_kept);
}

}  // namespace

void HoldManager::start_epoch() {
  epoch_start_time_ = clock_.get_bounded_time();
  const pb::ControlState& state = proposer_.get_state();
  for (int index = 0; index < state.hold_versions_size(); ++index) {
    sources_.restore_hold(
        state.sources(index),
        {state.hold_versions(index), state.future_watermarks(index)},
        proposer_.get_commit_time(), context_.get_running_time());
  }
  sources_.restore_lags(state.hold_lags(), proposer_.get_ballot(),
                        clock_.get_bounded_time(), context_.get_running_time());
  sources_.reset_sources(
      {state.sources().begin(), state.sources().end()},
      {state.lost_sources().begin(), state.lost_sources().end()},
      proposer_.get_commit_time(), context_.get_running_time());
  for (const pb::SourceLoss& expiry : state.expiries())
    sources_.record_loss(expiry, proposer_.get_commit_time());
  for (const pb::SourceClose& close : state.source_closes()) {
    if (close.has_loss())
      sources_.record_loss(close.loss(), proposer_.get_commit_time());
  }
  // The first wave may close the whole time for which the cluster was down.
  close_overdue_pollers();
  if (!proposer_.get_value().has_lowest_watermark()) return;
  for (const std::string& source : state.sources()) {
    sources_.record_durable_watermark(source,
                                      proposer_.get_value().lowest_watermark(),
                                      state.source_version());
  }
}

void HoldManager::hold_sources(const pb::HoldRequest& request, Time commit_time,
                               Callback<pb::HoldReply> reply) {
  pb::HoldReply result;
  result.set_source_version(proposer_.get_state().source_version());
  const auto& holders = proposer_.get_state().sources();
  const Time now = context_.get_running_time();
  std::vector<std::string> added_sources;
  bool has_future_watermark = false;
  std::vector<pb::HoldRequest::Entry> new_owners;
  for (pb::HoldRequest::Entry entry : request.entries()) {
    const std::string& source = entry.source();
    if (!may_change_hold(proposer_.get_state(), source, entry.areas(),
                         context_.is_token_revoked)) {
      *result.add_forbidden_entries() = entry;
      continue;
    }
    if (entry.is_owner_check()) continue;
    if (is_too_far_ahead(entry.watermark(), clock_.get_time(),
                         context_.get_settings())) {
      result.add_wrong_clock_sources(source);
      continue;
    }
    // The node may not have known of that close yet.
    if (announcements_.follows_admitted_close(entry))
      entry.set_source_version(result.source_version());
    const bool is_holder =
        std::binary_search(holders.begin(), holders.end(), source);
    // The watermark may belong to an earlier hold.
    if (is_holder && may_precede_close(entry)) {
      result.add_aborted_sources(source);
      continue;
    }
    if (!is_holder && refuse_closed_source(entry, result)) continue;
    order_with_closes(entry);
    if (is_closing(source)) {
      result.add_deferred_sources(source);
      continue;
    }
    if (entry.has_areas() && !has_owner_token(proposer_.get_state(), entry))
      new_owners.push_back(entry);
    if (is_holder) {
      // The hold must not expire before the request's report arrives.
      SourceReport report{.wait_duration = kUndecidedWaitDuration,
                          .source_version = result.source_version()};
      if (entry.decided_time() > clock_.get_bounded_time()) {
        report.watermark = entry.decided_time();
        has_future_watermark = true;
      }
      sources_.record_report(source, report, now);
      continue;
    }
    if (holders.size() + std::ssize(added_sources) >= kMaxHolderCount) {
      result.add_refused_sources(source);
      continue;
    }
    if (sources_.add_holder(source, commit_time, now,
                            result.source_version())) {
      sources_.record_report(source,
                             {.watermark = entry.decided_time(),
                              .source_version = result.source_version()},
                             now);
      added_sources.push_back(source);
    }
  }
  std::vector<std::string> names;
  names.reserve(request.entries_size());
  for (const pb::HoldRequest::Entry& entry : request.entries())
    names.push_back(entry.source());
  auto done = [this, names = std::move(names), reply = std::move(reply),
               result]() mutable {
    // This reply would undo the wave of an announcement that it follows.
    for (const std::string& source : names) {
      if (announcements_.is_announced(source))
        result.add_deferred_sources(source);
    }
    reply(result);
  };
  if (added_sources.empty() && new_owners.empty() && !has_future_watermark)
    return proposer_.confirm_leadership(std::move(done));
  write_sources(
      [&](pb::ControlState& state) {
        for (const std::string& source : added_sources) {
          insert_source(source, state);
        }
        for (const pb::HoldRequest::Entry& entry : new_owners) {
          // Two successors of a revoked token may share a request.
          if (may_change_hold(state, entry.source(), entry.areas(),
                              context_.is_token_revoked))
            add_hold_owner(entry, context_.is_token_revoked, state);
        }
      },
      std::move(done));
}

bool HoldManager::refuse_closed_source(const pb::HoldRequest::Entry& entry,
                                       pb::HoldReply& reply) const {
  bool is_aborted = may_precede_close(entry);
  bool is_closed = sources_.precedes_close(entry, proposer_.get_ballot());
  for (const pb::SourceClose& close : proposer_.get_state().source_closes()) {
    if (close.source() != entry.source()) continue;
    // This may be a repeated request or a new one, so neither answer is safe.
    is_aborted |= entry.watermark() <= close.unknown_watermark_limit();
    is_closed |=
        close.time() >= clock_.get_bounded_time() - kDelayedRequestLifetime &&
        std::ranges::count(close.watermarks(), entry.watermark()) > 0;
  }
  if (is_closed) {
    reply.add_closed_sources(entry.source());
  } else if (is_aborted) {
    reply.add_aborted_sources(entry.source());
  }
  return is_closed || is_aborted;
}

bool HoldManager::may_precede_close(const pb::HoldRequest::Entry& entry) const {
  if (announcements_.follows_admitted_close(entry)) return false;
  return std::ranges::any_of(proposer_.get_state().source_closes(),
                             [&entry](const pb::SourceClose& close) {
                               return entry.arrival_time() < close.time() &&
                                      close.source() == entry.source();
                             });
}

// A close and a new hold equal no close only if the watermark advances.
void HoldManager::order_with_closes(const pb::HoldRequest::Entry& entry) {
  if (announcements_.may_supersede_closes(entry, clock_.get_time()) &&
      entry.watermark() > sources_.get_watermark(entry.source())) {
    announcements_.supersede_closes(entry.source(), entry.watermark());
  }
}

bool HoldManager::is_closing(const std::string& source) const {
  return announcements_.is_announced(source) ||
         std::ranges::any_of(pending_closes_, [&source](const auto& close) {
           return close.first.source() == source;
         });
}

std::uint64_t HoldManager::announce_close(const std::string& source) {
  sources_.add_released_source(source);
  return announcements_.announce_close(source, clock_.get_time());
}

void HoldManager::close_source(const pb::CloseSourceRequest& request,
                               std::function<void()> done) {
  announcements_.end_announcement(request.source());
  pending_closes_.emplace_back(request, std::move(done));
  apply_pending_closes();
}

// Each write sends the whole placement to every voter, so the closes of a burst
// share writes.
void HoldManager::apply_pending_closes() {
  constexpr Duration kWriteIntervalPerLp = 40 * kMicrosecond;
  const Time now = context_.get_running_time();
  if (pending_closes_.empty() || now < next_close_time_) return;
  std::vector<std::string> removed_sources;
  std::vector<pb::SourceClose> records;
  std::vector<pb::Poller> pollers;
  const std::uint64_t source_version = proposer_.get_state().source_version();
  for (const auto& [request, done] : pending_closes_) {
    const std::string& source = request.source();
    pb::SourceClose& record = records.emplace_back();
    record.set_source(source);
    record.set_time(clock_.get_bounded_time());
    record.set_unknown_watermark_limit(
        std::min(epoch_start_time_, sources_.get_watermark_bound(source)));
    for (const Time watermark :
         sources_.list_current_watermarks(source, record.time())) {
      record.add_watermarks(watermark);
    }
    const Time watermark = sources_.get_watermark(source);
    const bool is_behind =
        watermark != kMinTime && watermark < record.time() - kCurrentSourceLag;
    const Duration hold_duration = sources_.get_hold_duration(source, now);
    const bool is_removed = sources_.close_source(source, source_version, now);
    if (is_removed) removed_sources.push_back(source);
    pb::SourceLoss& loss = *record.mutable_loss();
    loss.set_source(source);
    loss.set_is_close(true);
    *loss.mutable_areas() = request.areas();
    loss.set_source_version(source_version + (is_removed ? 1 : 0));
    // A source that is not behind has sent everything before its close.
    const Time commit_time = proposer_.get_commit_time();
    loss.set_watermark(
        std::max(is_behind ? watermark : record.time(), commit_time));
    const std::optional<pb::Poller> poller =
        is_behind
            ? std::nullopt
            : create_poller(proposer_.get_state(), loss, request.is_poll(),
                            hold_duration,
                            get_max_hold(context_.get_settings(), source));
    if (poller) pollers.push_back(*poller);
    if (poller && poller->has_deadline()) {
      record.clear_loss();
    } else {
      sources_.record_loss(loss, commit_time);
    }
  }
  auto finish_closes = [closes = std::exchange(pending_closes_, {})] {
    for (const auto& [request, done] : closes) done();
  };
  next_close_time_ =
      now + std::min(kWriteIntervalPerLp * context_.model.lp_count,
                     context_.get_call_timeout() / 4);
  write_sources(
      [&](pb::ControlState& state) {
        for (const std::string& source : removed_sources) {
          erase_source(source, state);
        }
        state.mutable_source_closes()->Add(records.begin(), records.end());
        for (const pb::SourceClose& record : records)
          erase_poller(record.source(), state);
        for (const pb::Poller& poller : pollers) record_poller(poller, state);
      },
      std::move(finish_closes));
}

void HoldManager::close_overdue_pollers() {
  const Time now = clock_.get_bounded_time();
  if (!has_overdue_poller(proposer_.get_state(), now)) return;
  const Time commit_time = proposer_.get_commit_time();
  write_sources(
      [&](pb::ControlState& state) {
        for (pb::SourceLoss& loss : take_overdue_closes(now, state)) {
          if (sources_.get_watermark(loss.source()) != kMinTime) continue;
          loss.set_watermark(std::max<Time>(loss.watermark(), commit_time));
          sources_.record_loss(loss, commit_time);
          pb::SourceClose& record = *state.add_source_closes();
          record.set_source(loss.source());
          record.set_time(now);
          *record.mutable_loss() = std::move(loss);
        }
      },
      [] {});
}

void HoldManager::store_lags() {
  if (context_.get_running_time() < next_lag_check_time_) return;
  next_lag_check_time_ = context_.get_running_time() + kLagCheckInterval;
  const pb::HoldLags& stored = proposer_.get_state().hold_lags();
  pb::HoldLags lags = sources_.list_lags();
  if (std::ranges::equal(lags.entries(), stored.entries(), {},
                         &pb::HoldLags::Entry::SerializeAsString,
                         &pb::HoldLags::Entry::SerializeAsString)) {
    return;
  }
  lags.set_epoch(proposer_.get_ballot());
  lags.set_time(clock_.get_bounded_time());
  // The next coordinator must learn of a renewal.
  if (std::abs(lags.time() - stored.time()) < kLagWriteInterval &&
      count_used_leases(lags) >= count_used_leases(stored)) {
    return;
  }
  proposer_.write_state(
      [&lags](pb::ControlState& state) { *state.mutable_hold_lags() = lags; },
      [] {});
}

void HoldManager::supervise_sources(bool is_commit_stalled) {
  proposer_.set_lowest_watermark(
      std::min(sources_.find_lowest_watermark(), clock_.get_bounded_time()));
  announcements_.erase_expired_entries();
  apply_pending_closes();
  close_overdue_pollers();
  store_lags();
  if (const auto stepped = clock_.get_stepped_time();
      stepped && sources_.confirms_clock_step(*stepped)) {
    clock_.accept_step();
    sources_.record_interruption(context_.get_running_time());
  }
  // After a jump of this node's monotonic clock, directives have is_now_behind.
  // Restarted nodes then cannot synchronize their clocks, and refuse sources.
  if (clock_.get_stepped_time() && clock_.is_bound_behind())
    sources_.block_sources(context_.get_running_time());
  if (!is_commit_stalled &&
      sources_.expire_holders(clock_.get_bounded_time(),
                              context_.get_running_time())) {
    const std::vector<std::string> holders = sources_.get_holders();
    write_sources(
        [&](pb::ControlState& state) {
          for (const auto& [id, loss] : sources_.get_unlogged_losses()) {
            if (!loss.is_close() &&
                std::binary_search(state.sources().begin(),
                                   state.sources().end(), loss.source()))
              *state.add_expiries() = loss;
          }
          state.mutable_sources()->Assign(holders.begin(), holders.end());
          state.set_source_version(state.source_version() + 1);
        },
        [] {});
  }
}

bool HoldManager::add_status(pb::ClusterStatus& status) const {
  const auto stepped = clock_.get_stepped_time();
  if (stepped) {
    status.add_warnings(fmt::format(
        "the control nodes' clocks stepped to {}; the cluster follows "
        "monotonic time until they return or the holding sources agree",
        format_time(*stepped)));
  }
  bool is_current = !stepped;
  const auto& holders = proposer_.get_state().sources();
  for (pb::SourceStatus& source : sources_.get_statuses(status.now())) {
    // Until start_epoch, sources_ is that of this node's last term.
    if (source.holding() &&
        !std::binary_search(holders.begin(), holders.end(), source.name())) {
      continue;
    }
    is_current &= !source.holding() || source.state() == "current";
    if (source.state() == "wrong_clock") {
      status.add_warnings(fmt::format(
          "source \"{}\" has a wrong clock: its watermarks {}", source.name(),
          source.watermark() > status.now() + kCurrentSourceLag
              ? "are ahead of wall-clock"
              : "stepped backward"));
    }
    *status.add_sources() = std::move(source);
  }
  return is_current;
}

void HoldManager::write_sources(
    absl::FunctionRef<void(pb::ControlState&)> update_holders,
    std::function<void()> done) {
  const std::vector<pb::SourceStatus>& lost = sources_.get_lost_sources();
  const Time now = clock_.get_bounded_time();
  proposer_.write_state(
      [&](pb::ControlState& state) {
        update_holders(state);
        state.mutable_lost_sources()->Assign(lost.begin(), lost.end());
        state.clear_hold_versions();
        state.clear_future_watermarks();
        for (const SourceTable::StoredHold& hold :
             sources_.list_stored_holds(now)) {
          state.add_hold_versions(hold.version);
          state.add_future_watermarks(hold.future_watermark);
        }
        TWINWARP_CHECK(state.hold_versions_size() == state.sources_size());
        erase_old_expiries(proposer_.get_commit_time(), state);
        erase_lags_of_ended_holds(state);
        erase_owners_of_ended_holds(state);
        // A watermark from before this time is no longer current. The next
        // coordinator also needs each close whose outage is not committed.
        erase_old_closes(std::min(now - kDelayedRequestLifetime -
                                      context_.get_settings().max_ahead(),
                                  proposer_.get_commit_time()),
                         state);
      },
      std::move(done));
}

}  // namespace twinwarp
