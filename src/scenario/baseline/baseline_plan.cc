#include "scenario/baseline/baseline_plan.h"

#include <algorithm>

#include "scenario/arithmetic.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

// Durations relative to a full run; see journal/shared-baselines.md.
constexpr double kRecordingCost = 1.2;
constexpr double kNarrowChangeCost = 0.2;
constexpr double kWideChangeCost = 0.8;
constexpr double kMaxShortRunCost = 0.4;
constexpr std::uint32_t kMaxNarrowObjectCount = 20;
// These end a cycle of recording and eviction, or of recording and failure.
constexpr std::uint32_t kMaxCompletedRecordingCount = 3;
constexpr std::uint32_t kMaxFailedRecordingCount = 2;

bool has_narrow_changes(const pb::ScenarioRequest& request) {
  return request.selected_object_count() <= kMaxNarrowObjectCount;
}

// The directory and the calling plan have one reference each.
bool has_other_users(const BaselineReference& entry) {
  return entry.use_count() > 2;
}

}  // namespace

double estimate_event_count(const ScenarioContext& context, Duration horizon) {
  return static_cast<double>(context.definition->objects.size()) *
         static_cast<double>(horizon) / kObjectEventInterval;
}

Duration estimate_run_duration(const ScenarioContext& context, Duration horizon,
                               std::size_t worker_count) {
  return static_cast<Duration>(estimate_event_count(context, horizon) *
                               context.run_costs.estimate_event_duration(
                                   std::vector<double>(worker_count, 1)));
}

bool is_worth_sharing(const ScenarioContext& context,
                      const BaselineDirectory& directory, Duration horizon) {
  return estimate_run_duration(context, horizon) > context.baseline_threshold &&
         directory.fits_cache(horizon);
}

BaselineMode choose_baseline_mode(const ScenarioContext& context,
                                  const BaselineDirectory& directory,
                                  const pb::ScenarioRequest& request,
                                  WorkerRange range, std::size_t thread_count) {
  if (request.engine() != pb::ScenarioRequest::AUTOMATIC || range.minimum > 1 ||
      request.uses_modeled_parameters() || !request.plant_delta().empty() ||
      !has_regular_samples(request) ||
      !is_recordable(*context.definition, request.horizon(),
                     request.sample_interval()))
    return BaselineMode::kUnused;
  thread_count = std::max<std::size_t>(thread_count, 1);
  const auto estimate_duration = [&](std::size_t run_count,
                                     std::size_t worker_count) {
    return static_cast<double>(divide_rounding_up(run_count, thread_count)) *
           static_cast<double>(
               estimate_run_duration(context, request.horizon(), worker_count));
  };
  const std::size_t replication_count = count_initial_replications(request);
  const std::size_t run_count =
      replication_count * count_runs_per_replication(request);
  const double sequential_duration = estimate_duration(run_count, 1);
  if (sequential_duration <= context.baseline_threshold)
    return BaselineMode::kUnused;
  const double independent_duration = std::min(
      sequential_duration,
      estimate_duration(
          run_count,
          std::clamp<std::size_t>(thread_count / run_count, 1, range.maximum)));
  const double pass_duration = estimate_duration(replication_count, 1);
  // Other requests are likely to have the default seed too.
  const bool is_recording_useful =
      request.includes_baseline() ||
      (request.replication_count() > 1 &&
       request.seed() == context.twin.get_genesis().seed());
  // A recording serves later requests too, so it may take twice as long.
  if (is_recording_useful && directory.fits_cache(request.horizon()) &&
      kRecordingCost * pass_duration <= 2 * independent_duration) {
    return BaselineMode::kRecorded;
  }
  const double change_cost =
      has_narrow_changes(request) ? kNarrowChangeCost : kWideChangeCost;
  return change_cost * pass_duration <= independent_duration
             ? BaselineMode::kCached
             : BaselineMode::kUnused;
}

BaselinePlan::BaselinePlan(BaselineDirectory& directory,
                           const pb::ScenarioRequest& request,
                           BaselineMode mode, Duration run_duration)
    : directory_(directory),
      run_duration_(run_duration),
      mode_(mode),
      horizon_(request.horizon()),
      extension_(request.extension()),
      sample_interval_(request.sample_interval()),
      runs_per_replication_(count_runs_per_replication(request)),
      has_changes_(has_changes(request)),
      has_narrow_changes_(has_narrow_changes(request)),
      has_watched_parts_(!list_watched_parts(request).empty()),
      entries_(count_runs(request) / runs_per_replication_) {
  if (mode == BaselineMode::kUnused) return;
  entries_ =
      directory.acquire_entries(request, mode == BaselineMode::kRecorded);
}

bool BaselinePlan::is_computed_by_recording(std::uint32_t run_index) const {
  const BaselineReference& entry = entries_[run_index / runs_per_replication_];
  const bool is_unchanged =
      !has_changes_ ||
      (run_index % runs_per_replication_ == 1 && !has_watched_parts_);
  return is_unchanged && entry != nullptr &&
         entry->id.sample_interval() == sample_interval_;
}

SharedResult BaselinePlan::find_result(std::uint32_t run_index) const {
  if (!is_computed_by_recording(run_index)) return nullptr;
  const auto& results = entries_[run_index / runs_per_replication_]->results;
  const auto result = results.find(horizon_);
  return result != results.end() &&
                 (extension_ == 0 || extension_ == result->second.extension)
             ? result->second.bytes
             : nullptr;
}

bool BaselinePlan::needs_recording(const BaselineReference& entry) const {
  return mode_ == BaselineMode::kRecorded &&
         entry->failed_recording_count < kMaxFailedRecordingCount &&
         (!entry->results.contains(horizon_) ||
          (has_other_users(entry) &&
           entry->completed_recording_count < kMaxCompletedRecordingCount));
}

BaselinePlan::Step BaselinePlan::take_step(
    std::uint32_t run_index, const std::vector<NodeIndex>& idle_nodes,
    bool has_spare_nodes, Time now) {
  using Kind = Step::Kind;
  const BaselineReference& entry = entries_[run_index / runs_per_replication_];
  if (entry == nullptr) return {Kind::kIndependent};
  if (idle_nodes.empty() || find_result(run_index) != nullptr)
    return {Kind::kWait};
  const Duration cached_horizon = entry->get_cached_horizon();
  if (cached_horizon < horizon_) {
    if (mode_ == BaselineMode::kRecorded && entry->recording) {
      const bool overtakes_recording = has_spare_nodes && cached_horizon == 0 &&
                                       !is_computed_by_recording(run_index) &&
                                       !has_short_runs();
      return {overtakes_recording ? Kind::kRun : Kind::kWait,
              idle_nodes.front()};
    }
    if (needs_recording(entry)) {
      const auto node =
          directory_.start_recording(*entry, horizon_, extension_, idle_nodes);
      return node ? Step{Kind::kRecording, *node} : Step{Kind::kWait};
    }
    if (cached_horizon < horizon_ / 2) return {Kind::kIndependent};
  }
  if (const std::optional<NodeIndex> node = entry->find_copy(idle_nodes)) {
    if (has_short_runs()) entry->last_served_time = now;
    return {Kind::kRun, *node, entry->specify_use(*node)};
  }
  if (!has_spare_nodes) return {Kind::kWait};
  if (has_short_runs()) {
    const Duration duration = estimate_differential_duration();
    if (!entry->transfers.empty() || directory_.estimate_excess_wait(*entry) <
                                         estimate_full_duration() - duration)
      return {Kind::kWait};
    entry->short_demand -= std::min(entry->short_demand - 1, duration);
  }
  return {Kind::kRun, idle_nodes.front()};
}

std::optional<BaselinePlan::Step> BaselinePlan::find_early_step(
    std::uint32_t run_index, const std::vector<NodeIndex>& nodes) const {
  if (has_short_runs()) return find_differential_step(run_index, nodes);
  if (!has_baseline(run_index) || is_computed_by_recording(run_index) ||
      nodes.empty())
    return std::nullopt;
  return find_differential_step(run_index, nodes)
      .value_or(Step{Step::Kind::kRun, nodes[0]});
}

std::optional<BaselinePlan::Step> BaselinePlan::find_differential_step(
    std::uint32_t run_index, const std::vector<NodeIndex>& idle_nodes) const {
  const BaselineReference& entry = entries_[run_index / runs_per_replication_];
  if (entry == nullptr || entry->get_cached_horizon() < horizon_)
    return std::nullopt;
  const std::optional<NodeIndex> node = entry->find_copy(idle_nodes);
  if (!node) return std::nullopt;
  return Step{Step::Kind::kRun, *node, entry->specify_use(*node)};
}

Duration BaselinePlan::estimate_full_duration() const {
  const Duration recording_duration =
      directory_.get_recording_duration(horizon_);
  return recording_duration == 0
             ? run_duration_
             : static_cast<Duration>(static_cast<double>(recording_duration) /
                                     kRecordingCost);
}

Duration BaselinePlan::estimate_differential_duration() const {
  if (const Duration median = differential_durations_.get_median_duration())
    return median;
  return static_cast<Duration>(
      (has_narrow_changes_ ? kNarrowChangeCost : kWideChangeCost) *
      static_cast<double>(estimate_full_duration()));
}

bool BaselinePlan::has_short_runs() const {
  return has_narrow_changes_ ||
         static_cast<double>(estimate_differential_duration()) <
             kMaxShortRunCost * static_cast<double>(estimate_full_duration());
}

void BaselinePlan::add_demand(std::uint32_t run_index) {
  const BaselineReference& entry = entries_[run_index / runs_per_replication_];
  if (entry == nullptr) return;
  // One recording computes that run of all scenarios.
  const bool is_shared =
      is_computed_by_recording(run_index) && needs_recording(entry);
  directory_.add_demand(
      *entry, is_shared ? 1 : estimate_differential_duration() + 1,
      has_short_runs() && entry->get_cached_horizon() >= horizon_);
}

void BaselinePlan::release_entries(std::uint32_t replication_count) {
  std::fill_n(entries_.begin(), replication_count, nullptr);
}

}  // namespace twinwarp
