#include "scenario/baseline/baseline_directory.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/check.h"
#include "cluster/settings.h"
#include "scenario/membership.h"
#include "scenario/request.h"
#include "scenario/scheduler/live_inputs.h"

namespace twinwarp {
namespace {

// Less than the time for which a node keeps an unused baseline.
constexpr Duration kUnusedEntryRetention = 2 * kMinute;
constexpr std::size_t kMaxUnusedEntryCount = 256;
// Their results get one in this many bytes of the budget for a result.
constexpr std::size_t kUnusedResultMemoryDivisor = 4;
// From the choice of a request's fork time to its submission.
constexpr Duration kReservationDuration = kSecond;
constexpr Duration kRecordingStallTimeout = 30 * kSecond;
// The runs of two baselines on one node wait for each other. A node counts as
// slower by this factor for each baseline in use of which it has the only copy.
constexpr double kUsedBaselinePenalty = 2;
constexpr std::size_t kMaxCopyCount = 8;
// At most one in this many nodes receives a copy at a time.
constexpr std::size_t kTransferNodeDivisor = 4;
constexpr std::uint32_t kMaxFailedTransferCount = 2;
// These apply until they are measured.
constexpr Duration kAssumedByteTransferDuration = kSecond / 20'000'000;
constexpr double kAssumedBytesPerObjectHour = 280;

Duration get_horizon(const RunMonitor& run) {
  return run.get_specification().request().horizon();
}

pb::RunSpecification specify_baseline_run(const pb::BaselineUse& use,
                                          Duration horizon) {
  pb::RunSpecification specification;
  pb::ScenarioRequest& request = *specification.mutable_request();
  request.set_id("baseline");
  request.set_fork_time(use.id().fork_time());
  request.set_seed(use.id().seed());
  request.set_sample_interval(use.id().sample_interval());
  request.set_horizon(horizon);
  specification.set_priority(pb::BACKGROUND_RUN);
  *specification.mutable_baseline_use() = use;
  return specification;
}

std::string get_recording_key(const BaselineEntry& entry, Duration horizon) {
  return fmt::format("baseline/{}/{}/{}/{}/{}", entry.id.fork_time(),
                     entry.id.seed(), entry.id.sample_interval(), horizon,
                     entry.recording_extension);
}

pb::RunSpecification specify_recording(const BaselineEntry& entry,
                                       Duration horizon, NodeIndex node) {
  pb::RunSpecification specification =
      specify_baseline_run(entry.specify_use(node), horizon);
  specification.mutable_baseline_use()->set_is_recorded(true);
  specification.mutable_request()->set_recorded_extension(
      entry.recording_extension);
  specification.set_result_key(get_recording_key(entry, horizon));
  return specification;
}

}  // namespace

Duration BaselineEntry::get_cached_horizon() const {
  Duration horizon = 0;
  for (const auto& [node, copy] : copies)
    horizon = std::max(horizon, copy.horizon);
  return horizon;
}

std::set<NodeIndex> BaselineEntry::list_nodes() const {
  std::set<NodeIndex> nodes;
  for (const auto& [node, copy] : copies) nodes.insert(node);
  for (const auto& [node, run] : transfers) nodes.insert(node);
  if (recording) nodes.insert(recording->get_run().get_nodes().front());
  return nodes;
}

std::optional<NodeIndex> BaselineEntry::find_copy(
    const std::vector<NodeIndex>& nodes) const {
  for (const NodeIndex node : nodes) {
    if (copies.contains(node)) return node;
  }
  return std::nullopt;
}

pb::BaselineUse BaselineEntry::specify_use(NodeIndex node) const {
  pb::BaselineUse use;
  *use.mutable_id() = id;
  const Duration horizon = get_cached_horizon();
  if (copies.contains(node) && copies.at(node).horizon == horizon) return use;
  std::set<NodeIndex> busy_sources;
  for (const auto& [target, run] : transfers)
    busy_sources.insert(run->get_specification().baseline_use().source_node());
  for (const auto& [source, copy] : copies) {
    if (copy.horizon < horizon) continue;
    use.set_source_node(source);
    if (!busy_sources.contains(source)) break;
  }
  return use;
}

// The runs that occupy its nodes may last as long again as they have.
Duration BaselineEntry::estimate_wait(Time now) const {
  return (short_demand + now - last_served_time) /
         std::max<Duration>(std::ssize(copies) + std::ssize(transfers), 1);
}

bool BaselineDirectory::start_runs(DispatchStage stage, NodePool& pool) {
  if (stage == DispatchStage::kSpare) {
    start_backup_recordings(pool);
    start_transfers(pool.list_idle_nodes());
  }
  // The idle nodes will soon have work for the waiting runs.
  return stage != DispatchStage::kBackup || !has_awaited_transfers();
}

std::vector<NodeIndex> BaselineDirectory::tick() {
  commit_point_ = context_.twin.get_statistics().commit_point;
  remove_unused_entries();
  remove_lost_copies();
  std::vector<NodeIndex> suspected_nodes;
  for (const auto& [key, entry] : entries_) {
    poll_transfers(*entry);
    if (!entry->recording || !entry->recording->poll_outcome()) continue;
    RunMonitor& run = entry->recording->get_run();
    update_copies(run);
    if (run.get_status().has_result()) {
      const Duration horizon = get_horizon(run);
      if (std::exchange(recorded_horizon_, horizon) != horizon)
        stragglers_ = {};
      if (!run.get_status().is_recovered())
        stragglers_.record_duration(run.get_age());
      entry->results[horizon] = {
          entry->recording_extension,
          std::make_shared<const std::string>(run.take_result())};
      ++entry->completed_recording_count;
    } else {
      const pb::RunFailure& failure = run.get_status().failure();
      spdlog::info("recording the baseline with seed={} failed: {}",
                   entry->id.seed(), failure.message());
      if (!failure.is_permanent())
        suspected_nodes.push_back(failure.suspected_node());
      ++entry->failed_recording_count;
    }
    entry->recording.reset();
  }
  return suspected_nodes;
}

void BaselineDirectory::poll_transfers(BaselineEntry& entry) {
  std::erase_if(entry.transfers, [&](const auto& item) {
    const auto& [node, run] = item;
    if (!run->has_outcome()) {
      run->tick();
      return false;
    }
    update_copies(*run);
    if (entry.copies.contains(node)) {
      transfer_duration_ = run->get_age();
    } else {
      ++entry.failed_transfer_count;
    }
    return true;
  });
}

void BaselineDirectory::remove_unused_entries() {
  const Time now = context_.get_monotonic_time();
  std::size_t unused_count = 0;
  for (const auto& [key, entry] : entries_) {
    if (entry.use_count() > 1) {
      entry->last_use_time = now;
    } else {
      entry->recording.reset();
      entry->transfers.clear();
      ++unused_count;
    }
  }
  std::erase_if(entries_, [&](const auto& item) {
    const bool is_removed =
        item.second.use_count() == 1 &&
        (unused_count > kMaxUnusedEntryCount ||
         now - item.second->last_use_time > kUnusedEntryRetention);
    unused_count -= is_removed ? 1 : 0;
    return is_removed;
  });
  // The latest fork times are the most likely to be shared.
  std::size_t result_bytes = 0;
  for (auto item = entries_.rbegin(); item != entries_.rend(); ++item) {
    if (item->second.use_count() > 1) continue;
    for (auto& [horizon, result] : item->second->results) {
      if (result.bytes != nullptr) result_bytes += result.bytes->size();
      if (result_bytes >
          context_.get_result_budget_bytes() / kUnusedResultMemoryDivisor)
        result.bytes.reset();
    }
  }
}

void BaselineDirectory::remove_lost_copies() {
  const pb::Configuration& configuration = context_.twin.get_configuration();
  if (std::exchange(checked_epoch_, configuration.epoch()) ==
      configuration.epoch()) {
    return;
  }
  const std::vector<NodeIndex> spared_nodes = list_spared_nodes(configuration);
  const std::vector<NodeIndex> worker_nodes = list_worker_nodes(configuration);
  eligible_nodes_ = {worker_nodes.begin(), worker_nodes.end()};
  for (const NodeIndex node : spared_nodes) eligible_nodes_.erase(node);
  for (const auto& [key, entry] : entries_) {
    std::erase_if(entry->copies, [&](const auto& item) {
      return !eligible_nodes_.contains(item.first) ||
             get_active_incarnation(configuration, item.first) !=
                 item.second.incarnation;
    });
  }
}

// A baseline serves every multiple of its sample interval.
BaselineReference BaselineDirectory::find_entry(
    const pb::ScenarioRequest& request, Time fork_time,
    std::uint32_t replication) const {
  const std::uint64_t seed = request.seed() + replication;
  BaselineReference best;
  const auto end =
      entries_.upper_bound({fork_time, seed, request.sample_interval()});
  for (auto item = entries_.lower_bound({fork_time, seed, 0}); item != end;
       ++item) {
    const BaselineEntry& entry = *item->second;
    if (request.sample_interval() % entry.id.sample_interval() == 0 &&
        is_recordable(*context_.definition, request.horizon(),
                      entry.id.sample_interval()) &&
        (entry.get_cached_horizon() > 0 || is_expected(entry))) {
      best = item->second;
    }
  }
  return best;
}

bool BaselineDirectory::is_current(const BaselineReference& entry) const {
  return entry.use_count() > 1 ||
         entry->id.fork_time() + kMaxSharedForkAge > commit_point_;
}

bool BaselineDirectory::is_expected(const BaselineEntry& entry) const {
  return entry.completed_recording_count == 0 &&
         context_.get_monotonic_time() - entry.last_use_time <
             kReservationDuration;
}

const BaselineReference& BaselineDirectory::find_or_add_entry(const Key& key) {
  BaselineReference& entry = entries_[key];
  if (entry != nullptr) return entry;
  entry = std::make_shared<BaselineEntry>();
  const auto& [fork_time, seed, sample_interval] = key;
  entry->id.set_fork_time(fork_time);
  entry->id.set_seed(seed);
  entry->id.set_sample_interval(sample_interval);
  entry->last_use_time = context_.get_monotonic_time();
  return entry;
}

std::vector<BaselineReference> BaselineDirectory::acquire_entries(
    const pb::ScenarioRequest& request, bool creates_entries) {
  std::vector<BaselineReference> entries(request.replication_count());
  for (std::uint32_t index = 0; index < entries.size(); ++index) {
    BaselineReference entry = find_entry(request, request.fork_time(), index);
    if (entry == nullptr && creates_entries) {
      entry = find_or_add_entry({request.fork_time(), request.seed() + index,
                                 request.sample_interval()});
    }
    if (creates_entries ||
        (entry != nullptr && entry->get_cached_horizon() > 0)) {
      entries[index] = std::move(entry);
    }
  }
  return entries;
}

std::optional<Time> BaselineDirectory::find_best_fork_time(
    const pb::ScenarioRequest& request, Time min_time,
    bool counts_unrecorded) const {
  std::set<Time> fork_times;
  for (const auto& [key, entry] : entries_) {
    if (entry->id.fork_time() >= min_time)
      fork_times.insert(entry->id.fork_time());
  }
  std::optional<Time> best_time;
  std::size_t best_score = 1;
  for (const Time fork_time : fork_times) {
    std::size_t score = 0;
    for (std::uint32_t index = 0; index < count_initial_replications(request);
         ++index) {
      const BaselineReference entry = find_entry(request, fork_time, index);
      if (entry == nullptr) continue;
      if (entry->get_cached_horizon() >= request.horizon()) {
        score += 2;
      } else if (counts_unrecorded || entry->get_cached_horizon() > 0) {
        ++score;
      }
    }
    if (score < best_score) continue;
    best_score = score;
    best_time = fork_time;
  }
  return best_time;
}

bool BaselineDirectory::fits_cache(Duration horizon,
                                   std::size_t used_bytes) const {
  const double byte_rate = measured_byte_rate_.value_or(
      static_cast<double>(context_.definition->objects.size()) *
      kAssumedBytesPerObjectHour / kHour);
  const std::size_t size_bytes =
      horizon == latest_copy_.horizon
          ? latest_copy_.size_bytes
          : static_cast<std::size_t>(byte_rate * static_cast<double>(horizon));
  // The remainder is for the run that uses the baseline.
  return used_bytes + size_bytes <= context_.memory_budget_bytes * 2 / 3;
}

void BaselineDirectory::reset_demand() {
  total_demand_ = 0;
  for (const auto& [key, entry] : entries_) {
    entry->demand = 0;
    if (std::exchange(entry->short_demand, 0) == 0)
      entry->last_served_time = context_.get_monotonic_time();
  }
}

void BaselineDirectory::add_demand(BaselineEntry& entry, Duration run_duration,
                                   bool is_short) {
  total_demand_ += run_duration;
  entry.demand += run_duration;
  if (is_short) entry.short_demand += run_duration;
}

Duration BaselineDirectory::estimate_excess_wait(
    const BaselineEntry& entry) const {
  const auto thread_count = static_cast<Duration>(
      eligible_nodes_.size() * context_.executor.get_thread_count());
  return entry.estimate_wait(context_.get_monotonic_time()) -
         total_demand_ / std::max<Duration>(thread_count, 1);
}

std::unique_ptr<RunMonitor> BaselineDirectory::start_run(
    pb::RunSpecification specification, NodeIndex node) {
  context_.run_costs.assign_workers({node}, context_.get_monotonic_time(),
                                    specification);
  return std::make_unique<RunMonitor>(context_, std::move(specification),
                                      kRecordingStallTimeout);
}

std::optional<NodeIndex> BaselineDirectory::start_recording(
    BaselineEntry& entry, Duration horizon, Duration extension,
    const std::vector<NodeIndex>& idle_nodes) {
  TWINWARP_CHECK(!entry.recording);
  entry.recording_extension = extension;
  const auto location =
      result_locations_.extract(get_recording_key(entry, horizon));
  const bool is_running = location && location.mapped().is_running;
  std::optional<NodeIndex> node = is_running ? location.mapped().nodes.front()
                                             : entry.find_copy(idle_nodes);
  if (!node) node = choose_node(entry, horizon, idle_nodes);
  if (!node) return std::nullopt;
  pb::RunSpecification specification = specify_recording(entry, horizon, *node);
  specification.set_recovers_result(is_running);
  entry.recording.emplace(start_run(std::move(specification), *node));
  return node;
}

std::map<NodeIndex, BaselineDirectory::CacheLoad>
BaselineDirectory::measure_cache_loads() const {
  std::map<NodeIndex, CacheLoad> loads;
  for (const auto& [key, entry] : entries_) {
    if (!is_current(entry)) continue;
    const std::size_t size_bytes =
        (entry->copies.empty() ? latest_copy_ : entry->copies.begin()->second)
            .size_bytes;
    const std::set<NodeIndex> nodes = entry->list_nodes();
    for (const NodeIndex node : nodes) {
      CacheLoad& load = loads[node];
      load.penalty += kUsedBaselinePenalty / static_cast<double>(nodes.size());
      if (entry->demand > 0) load.awaited_bytes += size_bytes;
      if (entry->demand > 0 || node == *nodes.begin())
        load.current_bytes += size_bytes;
    }
  }
  return loads;
}

std::optional<NodeIndex> BaselineDirectory::choose_node(
    const BaselineEntry& entry, Duration horizon,
    const std::vector<NodeIndex>& nodes) const {
  if (nodes.empty()) return std::nullopt;
  std::map<NodeIndex, CacheLoad> loads = measure_cache_loads();
  std::optional<NodeIndex> best_node;
  double best_cost = INFINITY;
  for (const NodeIndex node : nodes) {
    const CacheLoad& load = loads[node];
    const std::size_t used_bytes =
        entry.demand > 0 ? load.awaited_bytes : load.current_bytes;
    const double cost = load.penalty * context_.run_costs.get_slowdown(
                                           node, context_.get_monotonic_time());
    if (cost < best_cost &&
        (used_bytes == 0 || fits_cache(horizon, used_bytes))) {
      best_node = node;
      best_cost = cost;
    }
  }
  return best_node;
}

std::multimap<Duration, BaselineEntry*, std::greater<>>
BaselineDirectory::list_entries_to_copy() const {
  std::multimap<Duration, BaselineEntry*, std::greater<>> entries;
  for (const auto& [key, entry] : entries_) {
    const std::size_t count = entry->copies.size() + entry->transfers.size();
    // Each copy is the source of one transfer at a time.
    const bool lacks_copy = entry->is_hot && count == 1;
    if ((entry->short_demand == 0 && !lacks_copy) || entry->recording ||
        entry->transfers.size() >= entry->copies.size() ||
        count >= kMaxCopyCount ||
        entry->failed_transfer_count >= kMaxFailedTransferCount) {
      continue;
    }
    entries.emplace(std::max<Duration>(estimate_excess_wait(*entry), 0) +
                        (lacks_copy ? estimate_transfer_duration() + 1 : 0),
                    entry.get());
  }
  return entries;
}

Duration BaselineDirectory::estimate_transfer_duration() const {
  return transfer_duration_.value_or(
      static_cast<Duration>(latest_copy_.size_bytes) *
      kAssumedByteTransferDuration);
}

void BaselineDirectory::start_transfers(
    const std::vector<NodeIndex>& idle_nodes) {
  const Duration transfer_duration = estimate_transfer_duration();
  const auto entries = list_entries_to_copy();
  if (entries.empty() || entries.begin()->first <= transfer_duration) return;
  std::set<NodeIndex> receivers;
  std::set<NodeIndex> recorders;
  for (const auto& [key, entry] : entries_) {
    if (entry->recording)
      recorders.insert(entry->recording->get_run().get_nodes().front());
    for (const auto& [node, run] : entry->transfers) receivers.insert(node);
  }
  std::map<NodeIndex, CacheLoad> loads = measure_cache_loads();
  std::vector<NodeIndex> targets = idle_nodes;
  std::ranges::stable_sort(targets, {},
                           [&](NodeIndex node) { return loads[node].penalty; });
  targets.insert(targets.end(), eligible_nodes_.begin(), eligible_nodes_.end());
  // When a second run starts, a node with two baselines evicts one or cancels
  // its recording.
  std::erase_if(targets, [&](NodeIndex node) {
    return loads[node].awaited_bytes > 0 || recorders.contains(node);
  });
  for (const auto& [wait, entry] : entries) {
    if (wait <= transfer_duration ||
        receivers.size() * kTransferNodeDivisor >= eligible_nodes_.size())
      return;
    const Duration horizon = entry->get_cached_horizon();
    for (const NodeIndex target : targets) {
      const CacheLoad& load = loads[target];
      if (receivers.contains(target) || entry->copies.contains(target) ||
          !fits_cache(horizon, load.current_bytes)) {
        continue;
      }
      pb::BaselineUse use = entry->specify_use(target);
      use.set_is_copy_only(true);
      entry->transfers[target] =
          start_run(specify_baseline_run(use, horizon), target);
      receivers.insert(target);
      break;
    }
  }
}

bool BaselineDirectory::has_awaited_transfers() const {
  const Duration max_age = std::max(2 * estimate_transfer_duration(), kSecond);
  for (const auto& [key, entry] : entries_) {
    for (const auto& [node, run] : entry->transfers) {
      if (entry->short_demand > 0 && run->get_age() < max_age) return true;
    }
  }
  return false;
}

void BaselineDirectory::update_copies(const RunMonitor& run) {
  if (run.get_nodes().size() == 1)
    set_copies(run.get_nodes().front(), run.get_status().cached_baselines());
}

void BaselineDirectory::set_copies(
    NodeIndex node,
    const google::protobuf::RepeatedPtrField<pb::CachedBaseline>& baselines) {
  remove_lost_copies();
  if (!eligible_nodes_.contains(node)) return;
  for (const auto& [key, entry] : entries_) entry->copies.erase(node);
  for (const pb::CachedBaseline& cached : baselines) {
    const pb::BaselineId& id = cached.id();
    const Duration horizon = cached.end_time() - id.fork_time();
    latest_copy_ = {
        horizon, cached.size_bytes(),
        get_active_incarnation(context_.twin.get_configuration(), node)};
    find_or_add_entry({id.fork_time(), id.seed(), id.sample_interval()})
        ->copies[node] = latest_copy_;
    // The start state dominates the size of a shorter baseline.
    if (horizon >= kHour) {
      measured_byte_rate_ = static_cast<double>(cached.size_bytes()) /
                            static_cast<double>(horizon);
    }
  }
}

void BaselineDirectory::start_backup_recordings(NodePool& pool) {
  // By horizon. The projections reveal a slow node before any recording ends.
  std::map<Duration, StragglerDetector> detectors = {
      {recorded_horizon_, stragglers_}};
  std::multimap<Duration, BaselineEntry*, std::greater<>> slowest_first;
  for (const auto& [key, entry] : entries_) {
    // An extension is not comparable.
    if (!entry->recording || !entry->copies.empty()) continue;
    const RunMonitor& run = entry->recording->get_run();
    const auto remaining = run.estimate_remaining_duration();
    if (!remaining) continue;
    detectors[get_horizon(run)].record_duration(run.get_age() + *remaining);
    if (!entry->recording->has_had_backup())
      slowest_first.emplace(*remaining, entry.get());
  }
  for (const auto& [remaining, entry] : slowest_first) {
    const Duration horizon = get_horizon(entry->recording->get_run());
    // A small gain is not worth the CPU time unless a run waits.
    if (!detectors[horizon].is_straggler(entry->demand > 0 ? remaining
                                                           : remaining / 2))
      continue;
    const auto node = choose_node(*entry, horizon, pool.list_idle_nodes());
    if (!node) return;
    entry->recording->add_backup(
        start_run(specify_recording(*entry, horizon, *node), *node));
    pool.add_run({*node}, /*is_long=*/false);
  }
}

void BaselineDirectory::reserve_used_nodes(NodePool& pool) const {
  for (const auto& [key, entry] : entries_) {
    if (is_current(entry) && entry->copies.size() == 1)
      pool.add_run({entry->copies.begin()->first}, /*is_long=*/false);
  }
}

void BaselineDirectory::add_runs_to_pool(NodePool& pool,
                                         pb::RunPriority priority) const {
  for (const auto& [key, entry] : entries_) {
    if (!entry->recording ||
        (entry->demand > 0 ? pb::EARLY_RUN : pb::BACKGROUND_RUN) > priority)
      continue;
    for (const RunMonitor* const run : entry->recording->list_runs())
      pool.add_run(run->get_nodes(), /*is_long=*/false);
  }
}

}  // namespace twinwarp
