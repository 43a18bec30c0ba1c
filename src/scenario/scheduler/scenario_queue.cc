#include "scenario/scheduler/scenario_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "scenario/arithmetic.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

// Bounds the time that a tick takes from the live twin.
constexpr std::size_t kMaxStartsPerTick = 8;
// Beyond the budget for results, for planners that have none in memory.
constexpr std::size_t kFirstResultReserveBytes = std::size_t{48} << 20;
// Sharing the cluster may lengthen a run to the greater of this duration and
// this multiple of its least. Further runs wait, which loses no throughput and
// ends the first ones sooner. See journal/what-if-stalls.md.
constexpr Duration kMaxSharedRunDuration = kMinute;
constexpr Duration kMaxSharingSlowdown = 2;
// One more starts once all runs are this many times as old as that limit.
constexpr Duration kMaxAwaitedAgeFactor = 3;

// Returns the number of workers for the next run of `job`, which may use
// `thread_count` threads in all. The first replication also gets the threads
// that do not divide evenly, so that a first result appears early.
std::size_t compute_fair_worker_count(const ScenarioJob& job,
                                      std::size_t thread_count) {
  const std::size_t run_count = job.count_incomplete_runs();
  const std::size_t spare_count =
      job.is_first_replication_next() && thread_count > run_count
          ? thread_count % run_count
          : 0;
  return thread_count / run_count +
         spare_count / count_runs_per_replication(job.get_request());
}

// Whether the next run of `job` waits for its turn.
bool is_pooled(const ScenarioJob& job) {
  return job.is_replicated() && job.count_busy_workers() > 0 &&
         !job.lacks_first_replications();
}

std::size_t estimate_scheduler_bytes(const ScenarioContext& context,
                                     const pb::ScenarioRequest& request) {
  return estimate_result_bytes(
      request, std::max<std::size_t>(context.definition->areas.size(),
                                     request.edited_area_count()));
}

}  // namespace

void ScenarioQueue::add_job(ScenarioJob& job) {
  job.allow_more_workers();
  entries_[job.get_request().id()] = {
      .job = &job,
      .turn = ++turn_count_,
      .result_bytes = estimate_scheduler_bytes(context_, job.get_request())};
}

bool ScenarioQueue::has_pending_runs() const {
  return std::ranges::any_of(entries_, [](const auto& item) {
    return item.second.job->has_pending_runs();
  });
}

absl::Status ScenarioQueue::check_memory(
    const pb::ScenarioRequest& request) const {
  if (const std::size_t size_bytes =
          estimate_scheduler_bytes(context_, request);
      size_bytes > context_.get_result_budget_bytes()) {
    return absl::ResourceExhaustedError(fmt::format(
        "the result needs {} MiB, and the memory budget allows {} MiB; use "
        "fewer replications, alternatives or areas, or raise the budget",
        size_bytes >> 20, context_.get_result_budget_bytes() >> 20));
  }
  return pool_builder_.create_empty_pool().get_worker_range(request).status();
}

std::vector<NodeIndex> ScenarioQueue::tick() {
  std::vector<NodeIndex> suspected_nodes;
  for (const auto& [id, entry] : entries_)
    std::ranges::copy(entry.job->tick(), std::back_inserter(suspected_nodes));
  return suspected_nodes;
}

void ScenarioQueue::add_runs_to_pool(NodePool& pool,
                                     pb::RunPriority priority) const {
  for (const auto& [id, entry] : entries_)
    entry.job->add_runs_to_pool(pool, priority);
}

BaselineMode ScenarioQueue::choose_mode(
    const pb::ScenarioRequest& request) const {
  const NodePool pool = pool_builder_.create_empty_pool();
  const auto range = pool.get_worker_range(request);
  if (!range.ok()) return BaselineMode::kUnused;
  const std::size_t share_count =
      request.replication_count() > 1
          ? entries_.size() + 1
          : std::min(entries_.size() + 1, kPreemptedThreadDivisor);
  return choose_baseline_mode(context_, baselines_, request, *range,
                              pool.count_threads() / share_count);
}

ScenarioQueue::PlannerLoads ScenarioQueue::measure_planner_loads() const {
  PlannerLoads planners;
  for (const auto& [id, entry] : entries_) {
    if (entry.job->count_incomplete_runs() == 0) continue;
    PlannerLoad& load = planners[entry.job->get_request().planner()];
    ++load.scenario_count;
    load.worker_count += entry.job->count_busy_workers();
    load.last_start = std::max(load.last_start, entry.last_start);
  }
  return planners;
}

std::vector<ScenarioQueue::Entry*> ScenarioQueue::list_admitted_entries() {
  std::size_t started_replicated_count = 0;
  std::size_t started_bytes = 0;
  std::set<std::string_view> started_planners;
  for (const auto& [id, entry] : entries_) {
    if (!entry.job->is_replicated() || !entry.job->is_started()) continue;
    ++started_replicated_count;
    started_bytes += entry.result_bytes;
    started_planners.insert(entry.job->get_request().planner());
  }
  std::vector<Entry*> admitted_entries;
  for (auto& [id, entry] : entries_) {
    const std::size_t budget_bytes =
        started_planners.contains(entry.job->get_request().planner())
            ? context_.get_result_budget_bytes()
            : context_.get_result_budget_bytes() + kFirstResultReserveBytes;
    if (entry.job->can_start_run() &&
        (entry.job->is_started() || !entry.job->is_replicated() ||
         started_replicated_count == 0 ||
         (started_replicated_count < kMaxStartedReplicatedCount &&
          started_bytes + entry.result_bytes <= budget_bytes))) {
      admitted_entries.push_back(&entry);
    }
  }
  return admitted_entries;
}

// Chooses the planner with the fewest workers, then that planner's scenario
// with the fewest; ties go to the one that started a run least recently. The
// first replications of a planner's only scenario precede all that. Later
// replications pool their shares and use them in turn, because equal shares
// would make all scenarios end last.
ScenarioQueue::Entry* ScenarioQueue::choose_next_entry(
    const PlannerLoads& planners,
    const std::set<const Entry*>& excluded_entries) {
  std::vector<Entry*> entries = list_admitted_entries();
  std::erase_if(entries, [&](const Entry* entry) {
    return excluded_entries.contains(entry);
  });
  std::set<std::string_view> unserved_planners;
  for (const Entry* const entry : entries) {
    if (!is_pooled(*entry->job))
      unserved_planners.insert(entry->job->get_request().planner());
  }
  std::erase_if(entries, [&](const Entry* entry) {
    return is_pooled(*entry->job) &&
           unserved_planners.contains(entry->job->get_request().planner());
  });
  if (entries.empty()) return nullptr;
  std::size_t total_worker_count = 0;
  for (const auto& [name, planner] : planners)
    total_worker_count += planner.worker_count;
  return std::ranges::min(entries, {}, [&](const Entry* entry) {
    using Priority = std::array<std::uint64_t, 5>;
    if (is_pooled(*entry->job)) {
      return Priority{divide_rounding_up(total_worker_count, planners.size()),
                      total_worker_count + 1, entry->turn};
    }
    const PlannerLoad& planner =
        planners.at(entry->job->get_request().planner());
    return Priority{planner.scenario_count == 1 ? 0 : planner.worker_count,
                    planner.worker_count, planner.last_start,
                    entry->job->count_busy_workers(), entry->last_start};
  });
}

// A turn ends with the scenario's last run, or after one run for each thread.
// All scenarios of its planner then follow those of the other planners.
void ScenarioQueue::record_start(Entry& entry, std::size_t thread_count) {
  entry.last_start = ++start_count_;
  if (!entry.job->is_replicated() || (++entry.turn_run_count < thread_count &&
                                      entry.job->has_pending_runs())) {
    return;
  }
  entry.turn_run_count = 0;
  entry.turn = ++turn_count_;
  std::map<std::uint64_t, Entry*> planner_entries;
  for (auto& [id, other] : entries_) {
    if (other.job->get_request().planner() ==
        entry.job->get_request().planner())
      planner_entries[other.turn] = &other;
  }
  for (const auto& [turn, other] : planner_entries) other->turn = ++turn_count_;
}

// Returns how many threads `job` may use regardless of background runs.
std::size_t ScenarioQueue::count_preemptible_threads(
    const ScenarioJob& job, const PlannerLoads& planners,
    std::size_t thread_count) const {
  if (job.is_replicated()) return 0;
  const PlannerLoad& planner = planners.at(job.get_request().planner());
  const std::size_t fair_count = std::max<std::size_t>(
      thread_count / planners.size() / planner.scenario_count, 1);
  bool has_replicated_job = false;
  std::size_t foreground_count = 0;
  for (const auto& [id, entry] : entries_) {
    if (entry.job->is_replicated()) {
      has_replicated_job = true;
    } else {
      foreground_count += entry.job->count_busy_workers();
    }
  }
  if (!has_replicated_job) return fair_count;
  if (2 * foreground_count >= thread_count) return 0;
  return std::max(fair_count, thread_count / kPreemptedThreadDivisor /
                                  planner.scenario_count);
}

ScenarioQueue::Reservation ScenarioQueue::choose_reservation(
    const ScenarioJob& job, WorkerRange range) const {
  if (job.is_replicated()) return {};
  const Duration horizon = job.get_request().horizon();
  const Duration max_duration =
      std::max(kMaxSharedRunDuration,
               kMaxSharingSlowdown *
                   estimate_run_duration(context_, horizon, range.maximum));
  const std::size_t count = context_.run_costs.find_min_worker_count(
      range.minimum, range.maximum, estimate_event_count(context_, horizon),
      max_duration);
  Duration min_age = kMaxTime;
  for (const auto& [id, entry] : entries_) {
    if (!entry.job->is_replicated() && entry.job->count_busy_workers() > 0)
      min_age = std::min(min_age, entry.job->get_max_run_age());
  }
  return {.worker_count = count,
          .is_awaited = count > range.minimum &&
                        min_age < kMaxAwaitedAgeFactor * max_duration};
}

// It fitted at submission, before an edit or a lower memory_budget.
void ScenarioQueue::fail_outgrown_job(ScenarioJob& job) const {
  const absl::Status status =
      job.get_next_worker_range(pool_builder_.create_complete_pool()).status();
  if (status.ok()) return;
  job.fail_job(pb::MEMORY_EXCEEDED,
               fmt::format("the scenario no longer fits the cluster, whose "
                           "plant has {} objects: {}",
                           context_.definition->objects.size(),
                           std::string(status.message())));
}

ScenarioJob::StartOutcome ScenarioQueue::start_next_run(
    ScenarioJob& job, const PlannerLoads& planners, NodePool& pool,
    bool has_spare_nodes) {
  using Outcome = ScenarioJob::StartOutcome;
  const PlannerLoad& planner = planners.at(job.get_request().planner());
  const std::size_t preemptible_count =
      count_preemptible_threads(job, planners, pool.count_threads());
  Outcome outcome = job.start_planned_run(pool, has_spare_nodes);
  if (outcome == Outcome::kStarted) return outcome;
  if (outcome == Outcome::kNeedsNodes && !job.is_replicated() &&
      job.get_request().horizon() >= min_waiting_horizon_)
    return Outcome::kWaiting;
  std::optional<NodePool> foreground_pool;
  if (preemptible_count > 0) {
    foreground_pool.emplace(pool_builder_.create_preemption_pool());
    outcome = job.start_planned_run(*foreground_pool, has_spare_nodes);
  }
  if (outcome != Outcome::kNeedsNodes) return outcome;
  const auto range = job.get_next_worker_range(pool);
  if (!range.ok()) {
    fail_outgrown_job(job);
    // It waits for the missing nodes, and idle ones are of no use to it.
    return Outcome::kWaiting;
  }
  // Unnamed scenarios may belong to different users.
  Sharing sharing = Sharing::kNever;
  if (planner.worker_count == 0) {
    sharing = Sharing::kWithAllLongRuns;
  } else if (job.get_request().planner().empty() &&
             job.count_busy_workers() == 0) {
    sharing = Sharing::kWithLongRun;
  }
  const std::size_t thread_count =
      std::max(preemptible_count,
               pool.count_threads() / planners.size() / planner.scenario_count);
  NodePool& candidates = foreground_pool ? *foreground_pool : pool;
  const Reservation reservation = choose_reservation(job, *range);
  const std::size_t worker_count = std::max(
      compute_fair_worker_count(job, thread_count), reservation.worker_count);
  const std::size_t value_count = job.get_change_value_count();
  std::vector<NodeIndex> nodes =
      reservation.is_awaited ? candidates.allocate_nodes(
                                   {reservation.worker_count, range->maximum},
                                   worker_count, Sharing::kNever, value_count)
                             : candidates.allocate_nodes(*range, worker_count,
                                                         sharing, value_count);
  if (nodes.empty() && reservation.is_awaited) {
    min_waiting_horizon_ = job.get_request().horizon();
    return Outcome::kWaiting;
  }
  // A planner does not wait for the memory that others use for Time Warp: the
  // sequential engine has the same result.
  if (nodes.empty() && planner.worker_count == 0 &&
      !job.has_outgrown_memory() &&
      NodePool(candidates)
          .allocate_nodes(*range, worker_count, Sharing::kAlways, value_count)
          .empty()) {
    nodes = candidates.allocate_nodes({1, 1}, 1, sharing, value_count);
  }
  if (nodes.empty()) return outcome;
  if (foreground_pool) pool.add_run(nodes, /*is_long=*/false, value_count);
  job.start_run(nodes);
  return Outcome::kStarted;
}

bool ScenarioQueue::start_scenario_runs(NodePool& pool, bool has_spare_nodes) {
  using Outcome = ScenarioJob::StartOutcome;
  PlannerLoads planners = measure_planner_loads();
  std::set<const Entry*> waiting_entries;
  min_waiting_horizon_ = kMaxTime;
  bool needs_nodes = false;
  std::size_t started_count = 0;
  while (Entry* const entry = choose_next_entry(planners, waiting_entries)) {
    // Idle nodes accumulate for the first run that needs them, which does not
    // delay a run that preempts.
    ScenarioJob& job = *entry->job;
    Outcome outcome =
        needs_nodes && job.is_replicated()
            ? Outcome::kWaiting
            : start_next_run(job, planners, pool, has_spare_nodes);
    if (outcome == Outcome::kWaiting && job.is_replicated() &&
        job.lacks_first_replications()) {
      outcome = job.start_early_run(
          pool, pool_builder_.create_loaded_pool(pb::EARLY_RUN));
    }
    if (outcome == Outcome::kNeedsNodes) {
      if (!job.is_replicated()) return false;
      needs_nodes = true;
    }
    if (outcome != Outcome::kStarted) {
      waiting_entries.insert(entry);
      continue;
    }
    record_start(*entry, pool.count_threads());
    planners = measure_planner_loads();
    if (++started_count == kMaxStartsPerTick) {
      context_.is_dispatch_due = true;
      return false;
    }
  }
  if (started_count > 0) update_baseline_demand();
  return !needs_nodes;
}

bool ScenarioQueue::start_runs(DispatchStage stage, NodePool& pool) {
  switch (stage) {
    case DispatchStage::kMaintenance:
      return true;
    case DispatchStage::kRequested:
      update_baseline_demand();
      return start_scenario_runs(pool, /*has_spare_nodes=*/false);
    case DispatchStage::kSpare:
      return pool.list_idle_nodes().empty() ||
             start_scenario_runs(pool, /*has_spare_nodes=*/true);
    case DispatchStage::kBackup:
      for (auto& [id, entry] : entries_) {
        // The idle nodes accumulate for a run that waits for its reservation.
        if (min_waiting_horizon_ == kMaxTime || entry.job->is_replicated())
          entry.job->start_backup_runs(pool);
      }
      break;
    case DispatchStage::kIdle:
      break;
  }
  // Replicated scenarios tend to arrive together, and need all nodes then.
  return std::ranges::none_of(entries_, [](const auto& item) {
    return item.second.job->is_replicated();
  });
}

void ScenarioQueue::update_baseline_demand() {
  baselines_.reset_demand();
  for (Entry* const entry : list_admitted_entries())
    entry->job->add_baseline_demand();
}

}  // namespace twinwarp
