#include "commit/commit_driver.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "cluster/timeouts.h"
#include "kernel/gvt.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

// Bounds the history of one round, and so its memory, while catching up.
constexpr Duration kMaxCloseStep = 5 * kSecond;
// Waves also carry the clock and collect the nodes' warnings.
constexpr Duration kIdleWaveInterval = 100 * kMillisecond;
// Bounds the messages that wait for a node that is not running.
constexpr std::size_t kMaxWaveCount = 10;
// Waves that keep failing are paced, so that they leave the nodes time to work.
constexpr std::uint32_t kUnpacedWaveCount = 3;
constexpr Duration kWavePause = 4 * kMillisecond;
// Each wave makes every node send its events, at about 100 us for a packet.
constexpr Duration kBulkWaveInterval = 10 * kMillisecond;
// How long a report of blocked ingest holds; longer than until the next wave.
constexpr Duration kBlockedDuration = 5 * kIdleWaveInterval;
constexpr Duration kStallDuration = kSecond;
constexpr Duration kSlowBacklog = kSecond;
// While the commit point trails by more than kMaxChangeBacklog, changes are
// this far apart, which leaves a request time to succeed, or this many
// recoveries. An epoch costs about two, so most of the time reduces the lag.
constexpr Duration kTrailingChangeInterval = 2 * kSecond;
constexpr int kRecoveriesPerTrailingChange = 8;
constexpr Duration kMaxChangeBacklog = 2 * kShortPacingDuration;
static_assert(kTrailingChangeInterval < kRequestTimeout);
// Grants that trail by less than this are still faster than a wave.
constexpr Duration kWaveDuration = 15 * kMillisecond;
// Each wave costs every relay two packets for each child, and the coordinator
// two reports for each node. See journal/two-trees.md.
constexpr Duration kWaveIntervalPerNode = 200 * kMicrosecond;
// Each write to the register has a batch count for each node.
constexpr Duration kWriteIntervalPerNode = 40 * kMicrosecond;
// While grants advance the commit point, waves are this many rounds apart.
constexpr int kGrantedRoundsPerWave = 5;
// Many, so that a rollback storm does not widen the CatchUpWindow by its
// delays.
constexpr std::uint64_t kAveragedWaveCount = 64;

std::vector<std::uint64_t> list_batch_counts(const pb::Report& report) {
  std::vector<std::uint64_t> counts(std::ranges::max(report.primaries()) + 1);
  for (int index = 0; index < report.primaries_size(); ++index) {
    counts[report.primaries(index)] = report.batch_counts(index);
  }
  return counts;
}

bool are_most_primaries_saturated(const pb::Report& report) {
  return 2 * report.saturated_primaries_size() > report.primaries_size();
}

}  // namespace

CommitDriver::CommitDriver(const NodeContext& context, Proposer& proposer,
                           const ClusterClock& clock, SourceTable& sources,
                           Time& reopen_end_time, LatenessPacer& pacer,
                           pb::EarlierWaves earlier_waves)
    : context_(context),
      proposer_(proposer),
      clock_(clock),
      sources_(sources),
      reopen_end_time_(reopen_end_time),
      pacer_(pacer),
      all_waves_(std::move(earlier_waves)),
      commit_time_(proposer.get_commit_time()),
      final_time_(commit_time_),
      close_time_(commit_time_),
      grants_(list_primaries(proposer.get_state().configuration())) {}

bool CommitDriver::advance_bulk_steps() {
  const Time now = context_.get_running_time();
  const bool is_gaining = bulk_steps_.record_progress(final_time_, now);
  // However short the epochs are, each advances the commit point.
  // A term that continues may have history far beyond an earlier close time.
  if (!waves_.empty() || final_time_ == initial_commit_time_ ||
      !has_closed_earlier_time_) {
    return bulk_steps_.is_active();
  }
  if (!bulk_steps_.is_active() &&
      !bulk_steps_.has_boundaries(context_.get_layout(),
                                  context_.model.lp_count, close_time_,
                                  get_target_time())) {
    return false;
  }
  bulk_steps_.set_disk_nearly_full(report_ && report_->is_free_space_low());
  if (const auto end_time =
          is_gaining ? bulk_steps_.start_step(final_time_, close_time_,
                                              get_target_time(), now)
                     : std::nullopt) {
    close_time_ = *end_time;
    start_wave();
  } else if (bulk_steps_.is_active() &&
             now - wave_start_time_ >= kBulkWaveInterval) {
    start_wave(bulk_steps_.split_slow_step(final_time_, now));
  }
  return bulk_steps_.is_active();
}

void CommitDriver::advance_round() {
  const Time now = context_.get_running_time();
  reopen_end_time_ = std::min(reopen_end_time_, get_max_reopen_end_time());
  pacer_.advance_time(now, context_.get_settings().lateness());
  send_clock_update();
  if (advance_bulk_steps()) return;
  const Duration max_backlog =
      kSlowBacklog + context_.get_settings().round_interval();
  const Time target = std::min(
      get_target_time(),
      commit_time_ + std::max(kMaxCloseStep, max_backlog + kSlowBacklog));
  const bool may_repeat =
      waves_.empty() && (failed_wave_count_ < kUnpacedWaveCount ||
                         now - wave_start_time_ >= kWavePause);
  // An engine at its memory budget advances only a little with each wave, so
  // round_interval would limit how fast it catches up. Overlapping waves would
  // always find messages in flight.
  const bool is_catching_up = target - final_time_ > max_backlog;
  if (!is_catching_up) use_grants(target);
  if (is_catching_up
          ? may_repeat
          : waves_.size() < kMaxWaveCount &&
                now - round_start_time_ >= get_wave_interval(target)) {
    close_time_ = std::max(close_time_, target);
    round_start_time_ = now;
    start_wave();
  } else if (may_repeat && final_time_ < close_time_) {
    start_wave();
  }
}

// Heartbeats without a timestamp get at most the time that a node last
// received, so rare waves would add their interval to the commit lag twice.
void CommitDriver::send_clock_update() {
  const Time now = context_.get_running_time();
  if (context_.get_settings().round_interval() <= kIdleWaveInterval ||
      now - std::max(wave_start_time_, clock_update_time_) <
          kIdleWaveInterval ||
      is_stalled()) {
    return;
  }
  clock_update_time_ = now;
  pb::ClockUpdate update;
  update.set_epoch(proposer_.get_ballot());
  update.set_now(clock_.get_bounded_time());
  context_.messenger.send_message(context_.get_index(), update);
}

Duration CommitDriver::get_wave_interval(Time target) const {
  const pb::Settings& settings = context_.get_settings();
  Duration interval = kIdleWaveInterval;
  // A new coordinator gets the watermarks only after its first wave.
  const bool ends_stall =
      commit_time_ == initial_commit_time_ && target > final_time_;
  const bool is_wave_awaited = !broadcast_waiters_.empty() &&
                               broadcast_waiters_.back().first > wave_number_;
  if (ends_stall || is_wave_awaited || target - final_time_ > kSlowBacklog) {
    interval = 0;
  } else if (grants_.get_expected_time() >= target - kWaveDuration) {
    interval =
        std::min(kGrantedRoundsPerWave * settings.round_interval(), interval);
  } else if (target > final_time_) {
    // Frequent waves gain little if the lag is mostly `lateness`.
    interval = std::min(settings.lateness() / 20, interval);
  } else if (announced_time_ < commit_time_) {
    interval = settings.round_interval();
  }
  if (context_.get_running_time() < confirmation_end_time_) {
    interval = std::min(interval, 2 * settings.round_interval());
  }
  if (!ends_stall) {
    interval = std::max(
        interval, std::min(kWaveIntervalPerNode * context_.get_member_count(),
                           kIdleWaveInterval));
  }
  // Spreads kMaxWaveCount waves over the time that a slow one takes.
  const Duration backoff =
      waves_.empty() ? 0 : (round_start_time_ - waves_.front().start_time) / 3;
  // A request may wait for two broadcasts.
  const Duration min_interval =
      is_wave_awaited ? std::min(settings.round_interval(), kIdleWaveInterval)
                      : settings.round_interval();
  return std::max({interval, backoff, min_interval});
}

void CommitDriver::handle_report(const pb::Report& report) {
  TWINWARP_CHECK(report.wave() + waves_.size() == wave_number_ + 1);
  const Time now = context_.get_running_time();
  if (is_stalled()) sources_.record_interruption(now);
  if (report.is_ingest_blocked()) sources_.block_sources(now);
  const Wave wave = waves_.front();
  waves_.pop_front();
  mean_wave_duration_ +=
      (now - wave.start_time - mean_wave_duration_) /
      static_cast<Duration>(std::min(report.wave(), kAveragedWaveCount));
  report_ = report;
  // Readings must not become late while we refuse them.
  if (report.is_ingest_blocked()) reopen_end_time_ = get_max_reopen_end_time();
  control_flow(report.flow());
  log_saturation(report);
  const std::optional<Time> gvt =
      GvtReport{report.minimum_time(), report.in_flight_count()}.get_gvt();
  in_flight_since_ =
      gvt ? std::nullopt
          : std::optional(in_flight_since_.value_or(wave.start_time));
  const Time final_time = gvt ? *gvt - 1 : final_time_;
  TWINWARP_CHECK(!gvt || final_time <= wave.close_time);
  ++failed_wave_count_;
  std::optional<Time> written_time;
  if (final_time > final_time_) {
    written_time = final_time_ = final_time;
    pacer_.record_closable_time(wave.target_time);
  }
  if (bulk_steps_.is_active()) {
    written_time = bulk_steps_.take_written_step(
        final_time_,
        report.has_unwritten_time() ? report.unwritten_time() : kMaxTime);
  }
  if (written_time) {
    losses_.record_final_time(*written_time);
    write_final_time(*written_time, list_batch_counts(report));
  } else if (now < confirmation_end_time_) {
    proposer_.confirm_leadership([this, number = broadcast_wave_number_] {
      confirmed_wave_number_ = number;
    });
  }
}

void CommitDriver::log_saturation(const pb::Report& report) {
  const bool is_saturated =
      are_most_primaries_saturated(report) ||
      (is_saturation_logged_ && context_.backoff.is_saturated());
  if (is_saturated == std::exchange(is_saturation_logged_, is_saturated))
    return;
  if (!is_saturated) return spdlog::info("the cluster is no longer saturated");
  spdlog::info("the cluster is saturated: primaries [{}] of {} are saturated",
               fmt::join(report.saturated_primaries(), ", "),
               report.primaries_size());
}

void CommitDriver::control_flow(const pb::FlowReport& report) {
  FlowController::Progress progress{commit_time_, get_target_time()};
  // No later reading is admitted, and a wrong clock's watermark may be
  // kMaxTime.
  const Time max_watermark =
      clock_.get_time() + context_.get_settings().max_ahead();
  if (const auto limit = sources_.get_limit())
    progress.lowest_watermark = std::min(limit->watermark, max_watermark);
  flow_.record_report(report, progress, context_.get_running_time());
  sources_.set_overloaded(flow_.get_directive().has_value());
}

pb::RevocationReply CommitDriver::revoke_grant(const pb::Grant& grant) {
  grants_.record_grant(grant);
  pb::RevocationReply reply;
  reply.set_final_time(final_time_);
  reply.set_commit_time(commit_time_);
  return reply;
}

void CommitDriver::use_grants(Time target) {
  // Only a wave makes the primaries record the loss of a hold.
  if (!sources_.get_unlogged_losses().empty() ||
      context_.get_running_time() - advance_time_ <
          std::max(context_.get_settings().round_interval() / 2,
                   kWriteIntervalPerNode * context_.get_member_count())) {
    return;
  }
  const Time time = std::min(target, grants_.get_granted_time());
  if (time <= final_time_) return;
  close_time_ = std::max(close_time_, time);
  write_final_time(time, grants_.list_batch_counts());
}

void CommitDriver::write_final_time(
    Time time, const std::vector<std::uint64_t>& batch_counts) {
  final_time_ = std::max(final_time_, time);
  advance_time_ = context_.get_running_time();
  failed_wave_count_ = 0;
  proposer_.write_commit_time(time, batch_counts,
                              [this, time, wave = broadcast_wave_number_] {
                                TWINWARP_CHECK(time > commit_time_);
                                commit_time_ = time;
                                announce_commit();
                                confirmed_wave_number_ = wave;
                                advance_round();
                              });
}

// The root's TreeRelay passes it on to the primaries that await it.
void CommitDriver::announce_commit() {
  pb::CommitPoint point;
  point.set_epoch(proposer_.get_ballot());
  point.set_time(commit_time_);
  context_.messenger.send_message(context_.get_index(), point);
}

void CommitDriver::notify_after_broadcast(std::function<void()> done) {
  broadcast_waiters_.emplace_back(wave_number_ + 1, std::move(done));
}

void CommitDriver::record_broadcast(std::uint64_t wave_number) {
  broadcast_wave_number_ = wave_number;
  while (!broadcast_waiters_.empty() &&
         broadcast_waiters_.front().first <= wave_number) {
    const auto done = std::move(broadcast_waiters_.front().second);
    broadcast_waiters_.pop_front();
    done();
  }
}

void CommitDriver::confirm_waves(Duration duration) {
  confirmation_end_time_ =
      std::max(confirmation_end_time_, context_.get_running_time() + duration);
}

Duration CommitDriver::get_wave_age() const {
  return waves_.empty()
             ? 0
             : context_.get_running_time() - waves_.front().start_time;
}

bool CommitDriver::is_stalled() const {
  return get_wave_age() > kStallDuration;
}

Duration CommitDriver::get_min_change_interval() const {
  const pb::Settings& settings = context_.get_settings();
  const auto limit = sources_.get_limit();
  const Time unpaced_target =
      std::min(clock_.get_bounded_time() - settings.lateness(),
               limit ? limit->watermark : kMaxTime);
  return unpaced_target - commit_time_ >
                 kMaxChangeBacklog + settings.round_interval()
             ? std::max(kTrailingChangeInterval,
                        kRecoveriesPerTrailingChange *
                            context_.backoff.get_recovery_duration())
             : 0;
}

std::string CommitDriver::describe_limit() const {
  if (is_stalled()) {
    return "a node has not answered the current commit round";
  }
  if (clock_.is_bound_behind()) {
    return fmt::format(
        "the clocks: fewer than {} control nodes confirm the time; correct "
        "their clocks, or start the other control nodes",
        context_.get_quorum_size());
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
  const Duration lateness = context_.get_settings().lateness();
  if (get_clock_limit() < clock_.get_bounded_time() - lateness - kSlowBacklog) {
    return fmt::format(
        "lateness ({}), which writers get again after an interruption",
        format_duration(lateness));
  }
  return fmt::format("wall-clock minus lateness ({})",
                     format_duration(lateness));
}

Time CommitDriver::get_max_reopen_end_time() const {
  return context_.get_running_time() + kBlockedDuration +
         context_.get_settings().lateness();
}

Time CommitDriver::get_clock_limit() const {
  const Time now = context_.get_running_time();
  // An extrapolation by a wrong clock would shorten `lateness`.
  const Duration lateness = context_.get_settings().lateness();
  return std::min(lateness > 0 ? clock_.get_earliest_time() - lateness
                               : clock_.get_bounded_time(),
                  pacer_.get_limit(now));
}

Time CommitDriver::get_target_time() const {
  if (context_.get_running_time() < reopen_end_time_) return commit_time_;
  const auto limit = sources_.get_limit();
  return std::min({get_clock_limit(), limit ? limit->watermark : kMaxTime,
                   flow_.get_close_limit(), time_limit_});
}

void CommitDriver::start_wave(std::optional<Time> bulk_split_time) {
  TWINWARP_CHECK(commit_time_ <= final_time_ && final_time_ <= close_time_);
  wave_start_time_ = context_.get_running_time();
  pb::Directive directive;
  pb::Directive::Wave& wave = *directive.mutable_wave();
  wave.set_answered_number(broadcast_wave_number_);
  wave.set_confirmed_number(confirmed_wave_number_);
  wave.set_number(++wave_number_);
  wave.set_close_time(close_time_);
  all_waves_.set_count(all_waves_.count() + 1);
  has_closed_earlier_time_ |= close_time_ >= all_waves_.close_time();
  if (has_closed_earlier_time_) all_waves_.set_close_time(close_time_);
  wave.set_final_time(final_time_);
  wave.set_is_bulk(bulk_steps_.is_active());
  if (bulk_split_time) wave.set_bulk_split_time(*bulk_split_time);
  wave.set_mean_duration(mean_wave_duration_);
  if (report_ && report_->has_window_width()) {
    wave.set_window_width(report_->window_width());
  }
  wave.set_has_lost_messages(in_flight_since_ &&
                             wave_start_time_ - *in_flight_since_ >
                                 2 * context_.get_heartbeat_interval());
  if (const auto limit = sources_.get_limit()) {
    if (limit->watermark <= final_time_)
      wave.set_limiting_source(limit->source);
    wave.set_requests_grants(limit->watermark <= close_time_ &&
                             close_time_ - final_time_ <= kSlowBacklog);
  }
  if (const auto& flow = flow_.get_directive()) *wave.mutable_flow() = *flow;
  wave.set_is_saturated(report_ && are_most_primaries_saturated(*report_));
  if (wave_number_ == 1) {
    for (std::string& source : sources_.get_holders())
      wave.add_holding_sources(std::move(source));
  }
  losses_.announce_losses(wave);
  if (!wave.losses().empty() || (report_ && report_->is_revocation_overdue())) {
    grants_.void_grants(wave_number_);
    wave.set_voids_grants(true);
  }
  waves_.push_back({wave_start_time_, close_time_, get_target_time()});
  announced_time_ = commit_time_;
  directive.set_epoch(proposer_.get_ballot());
  directive.set_commit_time(commit_time_);
  directive.set_now(clock_.get_bounded_time());
  directive.set_now_lag(clock_.get_time() - directive.now());
  directive.set_is_now_behind(clock_.is_bound_behind());
  directive.set_source_version(proposer_.get_state().source_version());
  if (report_) directive.set_task_duration(report_->task_duration());
  directive.set_is_history_complete(report_ &&
                                    report_->missing_segment_count() == 0);
  context_.messenger.send_message(context_.get_index(), directive);
}

}  // namespace twinwarp
