#include "commit/commit_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "kernel/gvt.h"

namespace twinwarp {
namespace {

// Bounds the history of one round, and so its memory, while catching up.
constexpr Duration kMaxCloseStep = 5 * kSecond;
// Waves also carry the clock and collect the nodes' warnings.
constexpr Duration kIdleWaveInterval = 100 * kMillisecond;
// A round commits what it has after this long instead of waiting for all of it.
constexpr Duration kPartialCommitDelay = 100 * kMillisecond;
// Further waves of a round are paced, so that they leave the nodes time to
// work.
constexpr std::uint32_t kUnpacedWaveCount = 3;
constexpr Duration kWavePause = 4 * kMillisecond;
// How long a report of blocked ingest holds; longer than until the next wave.
constexpr Duration kBlockedDuration = 5 * kIdleWaveInterval;
constexpr Duration kStallDuration = kSecond;
constexpr Duration kSlowBacklog = kSecond;
constexpr Duration kSlowNodeWindow = 3 * kSecond;

}  // namespace

CommitDriver::CommitDriver(const NodeContext& context, Proposer& proposer,
                           const ClusterClock& clock, SourceTable& sources,
                           Time& reopen_end_time)
    : context_(context),
      proposer_(proposer),
      clock_(clock),
      sources_(sources),
      reopen_end_time_(reopen_end_time),
      commit_time_(proposer.get_commit_time()),
      persisted_time_(commit_time_),
      close_time_(commit_time_) {}

void CommitDriver::advance_round() {
  if (step_ != Step::kIdle) return;
  const Time now = context_.get_running_time();
  const Time target = std::min(get_target_time(), commit_time_ + kMaxCloseStep);
  const pb::Settings& settings = context_.get_settings();
  const Duration elapsed = now - round_start_time_;
  if (round_wave_count_ > 0) {
    if (round_wave_count_ < kUnpacedWaveCount ||
        now - step_start_time_ >= kWavePause) {
      start_wave();
    }
    return;
  }
  // An engine at its memory budget advances only a little with each commit, so
  // round_interval would limit how fast it catches up.
  const bool is_catching_up =
      target - persisted_time_ > kSlowBacklog + settings.round_interval();
  if (elapsed < settings.round_interval() && !is_catching_up) return;
  // Frequent rounds gain little if the lag is mostly `lateness`.
  const bool can_advance =
      std::max(target, close_time_) > persisted_time_ &&
      (elapsed >= std::min(settings.lateness() / 20, kIdleWaveInterval) ||
       target - persisted_time_ > kSlowBacklog);
  if (can_advance) {
    close_time_ = std::max(close_time_, target);
  } else if (elapsed < kIdleWaveInterval && next_broadcast_waiters_.empty() &&
             (announced_time_ == commit_time_ || target > persisted_time_)) {
    return;
  }
  round_start_time_ = now;
  start_wave();
}

void CommitDriver::handle_report(const pb::Report& report) {
  const Time now = context_.get_running_time();
  if (now - step_start_time_ > kStallDuration) sources_.extend_holds(now);
  for (const auto& done : std::exchange(current_broadcast_waiters_, {})) done();
  if (step_ == Step::kWave) return finish_wave(report);

  TWINWARP_CHECK(step_ == Step::kPersist);
  record_delay(report.last_node());
  for (const std::string& source : announced_losses_) {
    sources_.mark_loss_logged(source);
  }
  // The next round overlaps with the write to the register.
  proposer_.write_commit_time(persisted_time_, [this, time = persisted_time_] {
    TWINWARP_CHECK(time > commit_time_);
    commit_time_ = time;
    advance_round();
  });
  finish_round();
}

void CommitDriver::notify_after_broadcast(std::function<void()> done) {
  next_broadcast_waiters_.push_back(std::move(done));
}

std::optional<NodeIndex> CommitDriver::take_slow_node() {
  return std::exchange(slow_node_, std::nullopt);
}

bool CommitDriver::is_stalled() const {
  return step_ != Step::kIdle &&
         context_.get_running_time() - step_start_time_ > kStallDuration;
}

std::string CommitDriver::describe_limit() const {
  if (is_stalled()) {
    return "a node has not answered the current commit round";
  }
  if (report_ && report_->is_ingest_blocked()) {
    return "a full disk, because of which readings are refused";
  }
  const Time target = get_target_time();
  if (report_ && target - commit_time_ > kSlowBacklog) {
    return fmt::format(
        "the simulation is {} behind its input, at node {}",
        format_duration((target - commit_time_) / kMillisecond * kMillisecond),
        report_->minimum_node());
  }
  if (const auto& flow = flow_.get_directive()) {
    return "overload: " + describe_flow_limit(flow->limit());
  }
  const auto limit = sources_.get_limit();
  if (limit && limit->watermark < get_clock_limit()) {
    return fmt::format("source \"{}\", whose watermark is {} old",
                       limit->source,
                       format_duration((clock_.get_time() - limit->watermark) /
                                       kMillisecond * kMillisecond));
  }
  return fmt::format("wall-clock minus lateness ({})",
                     format_duration(context_.get_settings().lateness()));
}

Time CommitDriver::get_clock_limit() const {
  return clock_.get_time() - context_.get_settings().lateness();
}

Time CommitDriver::get_target_time() const {
  if (context_.get_running_time() < reopen_end_time_) return commit_time_;
  const auto limit = sources_.get_limit();
  return std::min({get_clock_limit(), limit ? limit->watermark : kMaxTime,
                   flow_.get_close_limit()});
}

void CommitDriver::start_wave() {
  ++round_wave_count_;
  pb::Directive directive;
  directive.mutable_wave()->set_number(++wave_number_);
  directive.mutable_wave()->set_close_time(close_time_);
  directive.mutable_wave()->set_has_lost_messages(
      in_flight_since_ && context_.get_running_time() - *in_flight_since_ >
                              2 * context_.get_heartbeat_interval());
  if (const auto limit = sources_.get_limit();
      limit && limit->watermark <= persisted_time_) {
    directive.mutable_wave()->set_limiting_source(limit->source);
  }
  if (const auto& flow = flow_.get_directive()) {
    *directive.mutable_wave()->mutable_flow() = *flow;
  }
  announced_losses_ = sources_.get_unlogged_losses();
  directive.mutable_wave()->mutable_lost_sources()->Add(
      announced_losses_.begin(), announced_losses_.end());
  send_directive(Step::kWave, std::move(directive));
}

void CommitDriver::finish_wave(const pb::Report& report) {
  report_ = report;
  // Readings must not become late while we refuse them.
  if (report.is_ingest_blocked()) {
    const Time now = context_.get_running_time();
    sources_.extend_holds(now);
    reopen_end_time_ =
        now + kBlockedDuration + context_.get_settings().lateness();
  }
  control_flow(report.flow());
  const std::optional<Time> gvt =
      GvtReport{report.minimum_time(), report.in_flight_count()}.get_gvt();
  in_flight_since_ =
      gvt ? std::nullopt
          : std::optional(in_flight_since_.value_or(step_start_time_));
  const Time final_time = gvt ? *gvt - 1 : persisted_time_;
  TWINWARP_CHECK(final_time <= close_time_);
  record_delay(gvt && final_time < close_time_ ? report.minimum_node()
                                               : report.last_node());
  const bool is_overdue =
      context_.get_running_time() - round_start_time_ >= kPartialCommitDelay ||
      close_time_ - persisted_time_ > kSlowBacklog;
  // Another wave delays what is final already, so it must promise as much
  // again.
  if (final_time > persisted_time_ &&
      (final_time - persisted_time_ >= close_time_ - final_time ||
       is_overdue)) {
    persisted_time_ = final_time;
    pb::Directive directive;
    directive.mutable_persist()->set_time(final_time);
    return send_directive(Step::kPersist, std::move(directive));
  }
  if (close_time_ == persisted_time_) return finish_round();
  step_ = Step::kIdle;
  advance_round();
}

void CommitDriver::control_flow(const pb::FlowReport& report) {
  FlowController::Progress progress{commit_time_, get_target_time()};
  if (const auto limit = sources_.get_limit())
    progress.lowest_watermark = limit->watermark;
  flow_.record_report(report, progress, context_.get_running_time());
  sources_.set_overloaded(flow_.get_directive().has_value());
}

void CommitDriver::finish_round() {
  round_wave_count_ = 0;
  step_ = Step::kIdle;
  advance_round();
}

void CommitDriver::send_directive(Step step, pb::Directive directive) {
  TWINWARP_CHECK(commit_time_ <= persisted_time_ &&
                 persisted_time_ <= close_time_);
  step_ = step;
  step_start_time_ = context_.get_running_time();
  announced_time_ = commit_time_;
  current_broadcast_waiters_ = std::exchange(next_broadcast_waiters_, {});
  directive.set_epoch(proposer_.get_ballot());
  directive.set_commit_time(commit_time_);
  directive.set_now(clock_.get_time());
  directive.set_timeout_exponent(
      context_.backoff.update_base_exponent(step_start_time_));
  directive.set_source_version(proposer_.get_state().source_version());
  directive.set_is_history_complete(report_ &&
                                    report_->missing_segment_count() == 0);
  context_.messenger.send_message(context_.get_index(), directive);
}

void CommitDriver::record_delay(NodeIndex node) {
  const Time now = context_.get_running_time();
  const Duration backlog = get_target_time() - commit_time_;
  if (backlog < kSlowBacklog) return delays_.clear();
  if (delays_.empty()) {
    backlog_start_time_ = now;
    initial_backlog_ = backlog;
  }
  delays_[node] += std::max(now - step_start_time_, kWavePause);
  const Duration window = now - backlog_start_time_;
  if (window < kSlowNodeWindow) return;
  // A cluster that is catching up, or uniformly overloaded, has no slow node.
  Duration total_delay = 0;
  for (const auto& [index, delay] : delays_) total_delay += delay;
  for (const auto& [index, delay] : delays_) {
    if (backlog > initial_backlog_ - window / 2 &&
        delay > total_delay * 4 / 5) {
      slow_node_ = index;
    }
  }
  delays_.clear();
}

}  // namespace twinwarp
