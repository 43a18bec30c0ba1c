#include "scenario/baseline/ensemble.h"

#include <algorithm>
#include <utility>

#include "scenario/arithmetic.h"
#include "scenario/baseline/baseline_plan.h"
#include "scenario/request.h"
#include "scenario/window.h"

namespace twinwarp {
namespace {

// Each request extends the renewals by this, up to the maximum.
constexpr Duration kDemandDuration = 3 * kMinute;
constexpr Duration kMaxDemandDuration = 30 * kMinute;
// Bounds the time for the recordings until the previous baselines are too old.
constexpr Duration kMinRefreshLead = 5 * kSecond;
constexpr Duration kMaxRefreshLead = 20 * kSecond;
// After a request that cannot use the ensemble, which recordings would slow.
constexpr Duration kRefreshDeferral = 10 * kSecond;
// Applies after a live change.
constexpr Duration kMinEnsembleRefreshPeriod = 20 * kSecond;
constexpr std::size_t kMinLargeClusterThreadCount = 60;
// The recordings use one in this many threads: on average, on average in a
// small cluster, and at any time.
constexpr std::size_t kMeanThreadDivisor = 3;
constexpr std::size_t kSmallClusterThreadDivisor = 8;
constexpr std::size_t kPeakThreadDivisor = 2;

}  // namespace

void Ensemble::record_demand(const pb::ScenarioRequest& request,
                             bool is_recorded) {
  const Time now = context_.get_monotonic_time();
  if (!request.allows_earlier_fork() ||
      request.seed() != context_.twin.get_genesis().seed() ||
      request.engine() != pb::ScenarioRequest::AUTOMATIC ||
      !is_recordable(*context_.definition, request.horizon(),
                     request.sample_interval()) ||
      !is_worth_sharing(context_, directory_, request.horizon())) {
    next_refresh_time_ = std::max(next_refresh_time_, now + kRefreshDeferral);
    return;
  }
  const std::uint32_t replication_count = count_initial_replications(request);
  // A much smaller request does not justify the present size.
  if (is_demanded() && 2 * replication_count < demand_.replication_count()) {
    return;
  }
  if (!is_demanded()) next_refresh_time_ = now;
  // Much smaller requests have not justified the new size.
  const Time start_time = 2 * demand_.replication_count() < replication_count
                              ? now
                              : std::max(demand_end_time_, now);
  demand_end_time_ =
      std::min(start_time + kDemandDuration, now + kMaxDemandDuration);
  demand_.set_seed(request.seed());
  demand_.set_horizon(request.horizon());
  demand_.set_extension(has_regular_samples(request) ? request.extension() : 0);
  demand_.set_sample_interval(request.sample_interval());
  demand_.set_replication_count(replication_count);
  if (!is_recorded) return;
  const Duration age =
      context_.twin.get_statistics().commit_point - request.fork_time();
  next_refresh_time_ =
      std::max(next_refresh_time_, now + get_refresh_period() - age);
}

Duration Ensemble::get_refresh_period() const {
  // The slowest recording takes up to twice the median.
  const Duration lead =
      2 * directory_.get_recording_duration(demand_.horizon());
  return kMaxSharedForkAge -
         (lead == 0 ? kMaxRefreshLead
                    : std::clamp(lead, kMinRefreshLead, kMaxRefreshLead));
}

bool Ensemble::is_demanded() const {
  return context_.get_monotonic_time() < demand_end_time_;
}

void Ensemble::set_default_demand() {
  demand_.Clear();
  demand_.set_horizon(default_horizon_);
  demand_.set_replication_count(kInitialReplicationCount);
  apply_request_defaults(*context_.definition,
                         context_.twin.get_genesis().seed(), demand_);
}

std::vector<NodeIndex> Ensemble::tick() {
  if (!entries_.empty() &&
      entries_.front()->id.fork_time() < live_changes_.get_last_change_time()) {
    release_entries();
    next_refresh_time_ = last_refresh_time_ + kMinEnsembleRefreshPeriod;
  }
  mark_hot_entries();
  return {};
}

// Every request with a precision needs these.
void Ensemble::mark_hot_entries() {
  for (std::size_t index = 0; index < entries_.size(); ++index)
    entries_[index]->is_hot =
        is_demanded() &&
        index < std::min(demand_.replication_count(), kInitialReplicationCount);
}

void Ensemble::release_entries() {
  for (const BaselineReference& entry : std::exchange(entries_, {}))
    entry->is_hot = false;
}

// The forecast may have recorded `entry` with a shorter horizon.
bool Ensemble::needs_recording(const BaselineReference& entry) const {
  return !entry->recording && entry->failed_recording_count == 0 &&
         !entry->results.contains(horizon_) &&
         entry->get_cached_horizon() < horizon_;
}

bool Ensemble::is_refresh_due() const {
  return context_.get_monotonic_time() >= next_refresh_time_ &&
         context_.twin.get_statistics().commit_point >=
             context_.twin.get_genesis().start_time();
}

bool Ensemble::needs_dispatch() const {
  // A recording that starts later would soon be too old to be shared.
  return is_refresh_due() ||
         (context_.get_monotonic_time() <
              last_refresh_time_ + get_refresh_period() / 2 &&
          std::ranges::any_of(
              entries_, std::bind_front(&Ensemble::needs_recording, this)));
}

std::size_t Ensemble::count_affordable_recordings(
    std::size_t thread_count) const {
  Duration run_duration = directory_.get_recording_duration(demand_.horizon());
  if (run_duration == 0)
    run_duration = estimate_run_duration(context_, demand_.horizon()) + 1;
  // A longer recording would be replaced before it is complete.
  if (run_duration > get_refresh_period()) return 0;
  return thread_count * get_refresh_period() / run_duration /
         (thread_count < kMinLargeClusterThreadCount
              ? kSmallClusterThreadDivisor
              : kMeanThreadDivisor);
}

void Ensemble::replace_entries(std::size_t thread_count) {
  release_entries();
  last_refresh_time_ = context_.get_monotonic_time();
  if (!is_demanded()) set_default_demand();
  next_refresh_time_ = last_refresh_time_ + get_refresh_period();
  const NodeStatistics statistics = context_.twin.get_statistics();
  const std::size_t affordable_count =
      count_affordable_recordings(thread_count);
  // A catch-up would pass the baselines before they are recorded.
  if (!is_demanded() &&
      (affordable_count < demand_.replication_count() ||
       statistics.is_in_bulk_step ||
       !is_worth_sharing(context_, directory_, demand_.horizon()))) {
    return;
  }
  pb::ScenarioRequest request = demand_;
  // The forecast or a request may have started baselines recently.
  request.set_fork_time(
      directory_
          .find_best_fork_time(
              demand_,
              std::max(live_changes_.get_last_change_time(),
                       statistics.commit_point - get_refresh_period() / 2),
              /*counts_unrecorded=*/true)
          .value_or(statistics.commit_point));
  next_refresh_time_ -= statistics.commit_point - request.fork_time();
  horizon_ = demand_.horizon();
  extension_ = demand_.extension();
  // A request waits as long for a few missing baselines as for all.
  if (3 * affordable_count < 2 * std::size_t{request.replication_count()})
    request.set_replication_count(affordable_count);
  // A request for fewer must not leave the next precision without its
  // baselines.
  if (default_horizon_ > 0 && affordable_count >= kInitialReplicationCount) {
    request.set_replication_count(
        std::max(request.replication_count(), kInitialReplicationCount));
  }
  entries_ = directory_.acquire_entries(request, /*creates_entries=*/true);
  mark_hot_entries();
}

// The first baselines precede the runs of scenarios, since those of the next
// requests would otherwise wait for whole recordings.
bool Ensemble::start_runs(DispatchStage stage, NodePool& pool) {
  if ((stage != DispatchStage::kMaintenance && stage != DispatchStage::kIdle) ||
      !needs_dispatch()) {
    return true;
  }
  if (is_refresh_due() && (is_demanded() || stage == DispatchStage::kIdle))
    replace_entries(pool.count_threads());
  auto recording_count = static_cast<std::size_t>(std::ranges::count_if(
      entries_,
      [](const auto& entry) { return entry->recording.has_value(); }));
  for (const BaselineReference& entry : entries_) {
    if (!needs_recording(entry) ||
        (stage == DispatchStage::kMaintenance && !entry->is_hot))
      continue;
    const std::vector<NodeIndex> idle_nodes = pool.list_idle_nodes();
    if (idle_nodes.empty() ||
        ++recording_count >
            divide_rounding_up(pool.count_threads(), kPeakThreadDivisor)) {
      break;
    }
    const auto node =
        directory_.start_recording(*entry, horizon_, extension_, idle_nodes);
    if (!node) break;
    pool.add_run({*node}, /*is_long=*/false);
  }
  return true;
}

}  // namespace twinwarp
