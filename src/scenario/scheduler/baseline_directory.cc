#include "scenario/scheduler/baseline_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/check.h"
#include "scenario/membership.h"

namespace twinwarp {
namespace {

// Less than the time for which a node keeps an unused baseline.
constexpr Duration kUnusedEntryRetention = 2 * kMinute;
// Bounds the memory of the results.
constexpr std::size_t kMaxUnusedEntryCount = 256;
// From the choice of a request's fork time to its submission.
constexpr Duration kReservationDuration = kSecond;
constexpr Duration kRecordingStallTimeout = 30 * kSecond;
// The runs of two baselines on one node wait for each other.
constexpr double kUsedBaselinePenalty = 0.3;
// Applies until a baseline is measured.
constexpr double kAssumedBytesPerObjectHour = 280;

}  // namespace

Duration BaselineEntry::get_cached_horizon() const {
  Duration horizon = 0;
  for (const auto& [node, copy] : copies) {
    if (copy.is_confirmed) horizon = std::max(horizon, copy.horizon);
  }
  return horizon;
}

std::vector<NodeIndex> BaselineDirectory::tick() {
  remove_unused_entries();
  remove_lost_copies();
  std::vector<NodeIndex> suspected_nodes;
  for (const auto& [key, entry] : entries_) {
    if (entry->recording == nullptr) continue;
    RunMonitor& run = *entry->recording;
    if (run.get_status().has_result()) {
      update_copies(run);
      const Duration horizon = run.get_specification().request().horizon();
      if (std::exchange(recorded_horizon_, horizon) != horizon)
        stragglers_ = {};
      stragglers_.record_duration(run.get_age());
      entry->results[horizon] = run.take_result();
      ++entry->completed_recording_count;
    } else if (run.get_status().has_failure()) {
      const pb::RunFailure& failure = run.get_status().failure();
      spdlog::info("recording the baseline with seed={} failed: {}",
                   entry->id.seed(), failure.message());
      if (!failure.is_permanent())
        suspected_nodes.push_back(failure.suspected_node());
      ++entry->failed_recording_count;
    } else {
      run.tick();
      continue;
    }
    entry->recording.reset();
  }
  return suspected_nodes;
}

void BaselineDirectory::remove_unused_entries() {
  const Time now = context_.get_monotonic_time();
  std::size_t unused_count = 0;
  for (const auto& [key, entry] : entries_) {
    if (entry.use_count() > 1) {
      entry->last_use_time = now;
    } else {
      entry->recording.reset();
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
}

void BaselineDirectory::remove_lost_copies() {
  const pb::Configuration& configuration = context_.twin.get_configuration();
  if (std::exchange(checked_epoch_, configuration.epoch()) ==
      configuration.epoch()) {
    return;
  }
  for (const auto& [key, entry] : entries_) {
    std::erase_if(entry->copies, [&](const auto& item) {
      return get_active_incarnation(configuration, item.first) !=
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
        (entry.get_cached_horizon() > 0 || is_expected(entry))) {
      best = item->second;
    }
  }
  return best;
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
    for (std::uint32_t index = 0; index < request.replication_count();
         ++index) {
      const BaselineReference entry = find_entry(request, fork_time, index);
      if (entry == nullptr) continue;
      if (entry->get_cached_horizon() > 0) {
        score += 2;
      } else if (counts_unrecorded) {
        ++score;
      }
    }
    if (score < best_score) continue;
    best_score = score;
    best_time = fork_time;
  }
  return best_time;
}

bool BaselineDirectory::fits_cache(Duration horizon) const {
  const double byte_rate = measured_byte_rate_.value_or(
      static_cast<double>(context_.definition->objects.size()) *
      kAssumedBytesPerObjectHour / kHour);
  // The remainder is for the run that uses the baseline.
  return byte_rate * static_cast<double>(horizon) <=
         static_cast<double>(context_.memory_budget_bytes) * 2 / 3;
}

NodeIndex BaselineDirectory::start_recording(
    BaselineEntry& entry, Duration horizon,
    const std::vector<NodeIndex>& idle_nodes) {
  TWINWARP_CHECK(entry.recording == nullptr);
  const NodeIndex node = choose_node(entry, idle_nodes);
  pb::RunSpecification specification;
  pb::ScenarioRequest& request = *specification.mutable_request();
  request.set_id("baseline");
  request.set_fork_time(entry.id.fork_time());
  request.set_seed(entry.id.seed());
  request.set_sample_interval(entry.id.sample_interval());
  request.set_horizon(horizon);
  specification.set_is_background(true);
  *specification.mutable_baseline_use() = assign_copy(entry, node);
  specification.mutable_baseline_use()->set_is_recorded(true);
  context_.run_costs.assign_workers({node}, context_.get_monotonic_time(),
                                    specification);
  entry.recording = std::make_unique<RunMonitor>(
      context_, std::move(specification), kRecordingStallTimeout);
  return node;
}

NodeIndex BaselineDirectory::choose_node(
    const BaselineEntry& entry,
    const std::vector<NodeIndex>& idle_nodes) const {
  TWINWARP_CHECK(!idle_nodes.empty());
  for (const NodeIndex node : idle_nodes) {
    if (entry.copies.contains(node)) return node;
  }
  std::map<NodeIndex, int> used_counts;
  for (const auto& [key, other] : entries_) {
    if (other.use_count() == 1) continue;
    for (const auto& [node, copy] : other->copies) ++used_counts[node];
  }
  return std::ranges::min(idle_nodes, {}, [&](NodeIndex node) {
    return context_.run_costs.get_slowdown(node,
                                           context_.get_monotonic_time()) *
           (1 + kUsedBaselinePenalty * used_counts[node]);
  });
}

pb::BaselineUse BaselineDirectory::assign_copy(BaselineEntry& entry,
                                               NodeIndex node) {
  pb::BaselineUse use;
  *use.mutable_id() = entry.id;
  const BaselineEntry::Copy expected_copy = {
      .incarnation =
          get_active_incarnation(context_.twin.get_configuration(), node),
      .is_confirmed = false};
  Duration horizon =
      entry.copies.try_emplace(node, expected_copy).first->second.horizon;
  for (const auto& [source, copy] : entry.copies) {
    if (copy.horizon <= horizon) continue;
    horizon = copy.horizon;
    use.set_source_node(source);
  }
  return use;
}

void BaselineDirectory::update_copies(const RunMonitor& run) {
  if (run.get_nodes().size() == 1)
    set_copies(run.get_nodes().front(), run.get_status().cached_baselines());
}

void BaselineDirectory::set_copies(
    NodeIndex node,
    const google::protobuf::RepeatedPtrField<pb::CachedBaseline>& baselines) {
  for (const auto& [key, entry] : entries_) entry->copies.erase(node);
  for (const pb::CachedBaseline& cached : baselines) {
    const pb::BaselineId& id = cached.id();
    const Duration horizon = cached.end_time() - id.fork_time();
    find_or_add_entry({id.fork_time(), id.seed(), id.sample_interval()})
        ->copies[node] = {
        horizon,
        get_active_incarnation(context_.twin.get_configuration(), node)};
    // The start state dominates the size of a shorter baseline.
    if (horizon >= kHour) {
      measured_byte_rate_ = static_cast<double>(cached.size_bytes()) /
                            static_cast<double>(horizon);
    }
  }
}

void BaselineDirectory::move_stragglers(NodePool& pool) {
  for (const auto& [key, entry] : entries_) {
    const RunMonitor* const run = entry->recording.get();
    if (run == nullptr || entry->has_moved_recording ||
        run->get_specification().request().horizon() != recorded_horizon_ ||
        !stragglers_.is_straggler(run->estimate_remaining_duration())) {
      continue;
    }
    const std::vector<NodeIndex> idle_nodes = pool.list_idle_nodes();
    if (idle_nodes.empty()) return;
    entry->has_moved_recording = true;
    entry->copies.erase(run->get_nodes().front());
    entry->recording.reset();
    pool.add_run({start_recording(*entry, recorded_horizon_, idle_nodes)},
                 /*is_long=*/false);
  }
}

void BaselineDirectory::add_runs_to_pool(NodePool& pool) const {
  for (const auto& [key, entry] : entries_) {
    if (entry->recording != nullptr)
      pool.add_run(entry->recording->get_nodes(), /*is_long=*/false);
  }
}

}  // namespace twinwarp
