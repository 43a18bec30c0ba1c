#include "scenario/run/run_host.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "base/lifetime.h"
#include "plant/changes/fork_state.h"
#include "scenario/inventory.pb.h"
#include "scenario/request.h"
#include "scenario/run/forecast_recorders.h"
#include "scenario/run/sequential_run.h"
#include "scenario/run/time_warp_run.h"
#include "scenario/run/worker_grid.h"

namespace twinwarp {
namespace {

constexpr Duration kLeaseDuration = 3 * kSecond;
// A run with a result key waits this long for the next scheduler.
constexpr Duration kOrphanDuration = 15 * kSecond;
constexpr Duration kStarvationReportLifetime = 4 * kRunPollInterval;
// A suspended run gets one task in this interval.
constexpr Duration kBackgroundSliceInterval = 200 * kMillisecond;
// These caches get one in this many bytes of the memory limit.
constexpr std::size_t kForkMemoryDivisor = 32;
constexpr std::size_t kResultMemoryDivisor = 32;
// kRunBytesPerObject covers states of this mean size.
constexpr std::size_t kCoveredStateBytesPerObject = 600;
constexpr std::size_t kMinCoveredStateBytes = std::size_t{1} << 20;
// Further state is also in spare capacity, in freed buffers, in a snapshot and
// in what a sample derives from that.
constexpr std::size_t kRunBytesPerStateByte = 5;
constexpr std::size_t kTimeWarpBytesPerStateByte = 6;

std::optional<WorkerIndex> find_worker(
    const pb::RunSpecification& specification, NodeIndex node) {
  const auto& nodes = specification.nodes();
  const auto match = std::find(nodes.begin(), nodes.end(), node);
  if (match == nodes.end()) return std::nullopt;
  return match - nodes.begin();
}

std::size_t count_checkpoint_bytes(const Checkpoints& checkpoints) {
  std::size_t size_bytes = 0;
  for (const auto& [time, fork] : checkpoints) {
    size_bytes += fork->front().front().size();
  }
  return size_bytes;
}

}  // namespace

struct RunHost::Run {
  bool is_started() const { return specification.has_request(); }
  bool has_outcome() const {
    return status.outcome_case() != pb::RunStatus::OUTCOME_NOT_SET;
  }
  bool is_active() const {
    return is_started() && !has_outcome() && !original_id &&
           !specification.baseline_use().is_copy_only();
  }
  double get_progress() const {
    return driver != nullptr ? inputs->get_progress(driver->get_time())
                             : status.progress();
  }
  bool is_recoverable() const {
    return is_active() && self == 0 && !specification.result_key().empty();
  }
  // Returns the memory that the scheduler has reserved on this node.
  std::size_t get_reserved_bytes(const ScenarioContext& context) const {
    return context.definition->objects.size() * kRunBytesPerObject /
           specification.nodes_size();
  }
  // Requires `driver`.
  std::size_t estimate_used_bytes() const {
    const std::size_t object_count =
        inputs->model.get_definition().objects.size() /
        specification.nodes_size();
    const std::size_t covered_bytes =
        kMinCoveredStateBytes + object_count * kCoveredStateBytesPerObject;
    return object_count * kRunBytesPerObject +
           (specification.nodes_size() > 1 ? kTimeWarpBytesPerStateByte
                                           : kRunBytesPerStateByte) *
               (std::max(driver->get_state_usage().size_bytes, covered_bytes) -
                covered_bytes);
  }
  bool uses_baseline() const {
    const pb::BaselineId& baseline_id = specification.baseline_use().id();
    return specification.has_baseline_use() && !specification.has_query() &&
           specification.nodes_size() == 1 &&
           baseline_id.fork_time() == inputs->start_time &&
           baseline_id.seed() == inputs->request.seed();
  }

  std::uint64_t id = 0;
  Time start_time = 0;
  Time lease_end_time = 0;
  Time last_poll_time = 0;
  // The run of an earlier scheduler whose result this one waits for.
  std::optional<std::uint64_t> original_id;
  // Driver messages that arrived before the start, which is sent down the tree.
  std::vector<std::pair<NodeIndex, std::string>> early_messages;

  pb::RunSpecification specification;
  SharedModel edited_model;
  std::shared_ptr<const RunInputs> inputs;
  WorkerIndex self = 0;
  std::vector<WorkerIndex> children;
  std::unique_ptr<RunDriver> driver;
  // Of a forecast. Belongs to the executor until the run has a result.
  std::shared_ptr<Checkpoints> checkpoints;
  std::size_t checkpoint_bytes = 0;

  // On worker 0: when each node last reported that.
  std::map<NodeIndex, Time> starvation_times;

  pb::RunStatus status;
  Callback<pb::RunStatus> poll_reply;
  Time poll_end_time = 0;
  Lifetime lifetime;
};

RunHost::RunHost(const ScenarioContext& context)
    : context_(context),
      baselines_(context.twin.get_messenger(), context.clock,
                 context.executor) {
  register_fork_function(context.twin);
  context.twin.register_history_function(
      kInventoryFunction,
      {.map_node = [this](std::string_view) { return encode_inventory(); }});
  context.twin.register_history_function(
      kAvailabilityFunction,
      {.map_node = [this](std::string_view) { return encode_availability(); }});
  Messenger& messenger = context.twin.get_messenger();
  messenger.register_receiver<pb::RunMessage>(
      [this](Peer sender, pb::RunMessage& message) {
        handle_message(sender.index, message);
      });
  messenger.add_failure_listener(
      std::bind_front(&RunHost::handle_link_failure, this), Lane::kScenario);
  messenger.register_service<pb::RunPoll, pb::RunStatus>(
      [this](Peer, pb::RunPoll& poll, Callback<pb::RunStatus> reply) {
        handle_poll(poll, std::move(reply));
      });
}

RunHost::~RunHost() = default;

void RunHost::handle_poll(const pb::RunPoll& poll,
                          Callback<pb::RunStatus> reply) {
  if (poll.aborts()) {
    if (const auto entry = runs_.find(poll.run_id());
        entry != runs_.end() && entry->second->original_id)
      abort_run(*entry->second->original_id);
    abort_run(poll.run_id());
    return reply(pb::RunStatus());
  }
  Run& run = find_or_add_run(poll.run_id());
  run.last_poll_time = context_.get_monotonic_time();
  if (run.is_started()) {
    renew_lease(run);
  } else if (poll.has_specification()) {
    start_run(run, poll.specification());
  } else {
    return reply(absl::NotFoundError("the run's lease has expired"));
  }
  reply_to_poll(run);
  run.poll_reply = std::move(reply);
  run.poll_end_time = context_.get_monotonic_time() + kRunPollInterval;
  if (run.status.has_failure() || !run.status.result().empty()) {
    reply_to_poll(run);
  }
}

void RunHost::handle_message(NodeIndex sender, pb::RunMessage& message) {
  Run& run = find_or_add_run(message.run_id());
  switch (message.body_case()) {
    case pb::RunMessage::kStart:
      return start_run(run, std::move(*message.mutable_start()));
    case pb::RunMessage::kRenewsLease:
      if (!run.is_started()) return report_expired_lease(run, sender);
      return renew_lease(run);
    case pb::RunMessage::kAborts:
      return abort_run(run.id);
    case pb::RunMessage::kFailure:
      return record_failure(run, message.failure());
    case pb::RunMessage::kDriverMessage:
      return deliver_driver_message(run, sender, message.driver_message());
    case pb::RunMessage::kIsStarved:
      run.starvation_times[sender] = context_.get_monotonic_time();
      return;
    case pb::RunMessage::BODY_NOT_SET:
      return;
  }
}

void RunHost::handle_link_failure(NodeIndex peer) {
  for (const auto& [id, run] : runs_) {
    if (run->specification.nodes_size() < 2 ||
        !find_worker(run->specification, peer)) {
      continue;
    }
    fail_run(*run,
             absl::UnavailableError(
                 fmt::format("the link from node {} to node {} failed",
                             context_.twin.get_node_index(), peer)),
             peer);
  }
}

void RunHost::tick() {
  const Time now = context_.get_monotonic_time();
  availability_meter_.record_times(
      now, context_.twin.get_messenger().get_tasks().get_observed_time());
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    Run& run = *(entry++)->second;
    if (now >= run.lease_end_time) {
      abort_run(run.id);
      continue;
    }
    if (run.original_id && !run.has_outcome()) follow_original_run(run);
    if (run.is_recoverable() && now < run.last_poll_time + kOrphanDuration &&
        run.lease_end_time - now < kLeaseDuration * 2 / 3)
      renew_lease(run);
    if (now >= run.poll_end_time) reply_to_poll(run);
  }
  stop_oversized_runs();
  limit_memory();
  pace_background_runs();
}

std::string RunHost::encode_inventory() const {
  pb::NodeInventory inventory;
  inventory.set_node(context_.twin.get_node_index());
  const std::vector<pb::CachedBaseline> baselines = baselines_.list_baselines();
  inventory.mutable_baselines()->Add(baselines.begin(), baselines.end());
  for (const ResultCache::Entry& entry : results_.get_entries())
    inventory.add_result_keys(entry.key);
  for (const auto& [id, run] : runs_) {
    if (!run->is_recoverable()) continue;
    pb::NodeInventory::Run& entry = *inventory.add_runs();
    entry.set_result_key(run->specification.result_key());
    *entry.mutable_nodes() = run->specification.nodes();
    entry.set_progress(run->get_progress());
  }
  return inventory.SerializeAsString();
}

std::string RunHost::encode_availability() const {
  pb::NodeAvailability report;
  report.set_node(context_.twin.get_node_index());
  report.set_availability(availability_meter_.get_availability());
  return report.SerializeAsString();
}

// A run that exceeds the budget alone fails its scenario. Of several that have
// outgrown their reservations, the oldest continues and the others start again.
void RunHost::stop_oversized_runs() {
  std::size_t total_bytes = 0;
  std::multimap<Time, Run*> oversized_runs;
  for (const auto& [id, run] : runs_) {
    if (!run->is_active() || run->driver == nullptr) continue;
    const std::size_t size_bytes = run->estimate_used_bytes();
    if (size_bytes > run->get_reserved_bytes(context_)) {
      const std::size_t speculation_bytes =
          run->specification.nodes_size() > 1
              ? context_.get_speculation_budget_bytes()
              : 0;
      if (size_bytes + speculation_bytes > context_.memory_budget_bytes) {
        reject_run(
            *run, pb::MEMORY_EXCEEDED,
            fmt::format(
                "a run on workers={} needs more than the {} MiB that a node's "
                "memory budget allows, at time={}, when object \"{}\" is the "
                "largest; simulate fewer parts or "
                "objects, use more workers or raise the budget",
                run->specification.nodes_size(),
                context_.memory_budget_bytes >> 20,
                format_time(std::min(run->driver->get_time(),
                                     run->inputs->get_end_time())),
                run->inputs->model.get_definition()
                    .objects[run->driver->get_state_usage().largest_object]
                    .name));
        run->driver.reset();
        continue;
      }
      oversized_runs.emplace(run->start_time, run.get());
    }
    total_bytes += size_bytes;
  }
  if (total_bytes <= context_.memory_budget_bytes || oversized_runs.size() < 2)
    return;
  Run& newest = *oversized_runs.rbegin()->second;
  fail_run(newest,
           absl::UnavailableError("older runs use the node's memory budget"),
           context_.twin.get_node_index());
  newest.driver.reset();
}

void RunHost::limit_memory() {
  std::size_t run_bytes = 0;
  for (const auto& [id, run] : runs_) {
    run_bytes += run->checkpoint_bytes;
    if (!run->is_active() || run->driver == nullptr) continue;
    run_bytes += run->driver->get_recorded_bytes() + run->estimate_used_bytes();
  }
  MemoryAccount& account = context_.twin.get_memory_account();
  account.set_usage(MemoryConsumer::kWhatIfs, 0);
  // The margin evicts baselines before the account refuses readings.
  const auto subtract_bytes = [](std::size_t total, std::size_t part) {
    return total - std::min(total, part);
  };
  const std::size_t limit_bytes =
      std::min(context_.memory_budget_bytes,
               subtract_bytes(account.get_room_bytes(),
                              account.get_budget_bytes() / 16));
  results_.evict_results(context_.get_monotonic_time(),
                         limit_bytes / kResultMemoryDivisor);
  forks_.evict_pages(limit_bytes / kForkMemoryDivisor);
  run_bytes += results_.get_size_bytes() + forks_.get_size_bytes();
  baselines_.evict_baselines(subtract_bytes(limit_bytes, run_bytes));
  const std::size_t used_bytes = run_bytes + baselines_.get_size_bytes();
  // The scheduler bounds the runs, so they must not cause refusals either.
  account.set_usage(MemoryConsumer::kWhatIfs,
                    std::min(used_bytes, limit_bytes));
  if (used_bytes <= limit_bytes) return;
  for (const auto& [id, run] : runs_) {
    if (run->driver != nullptr && run->driver->get_recorded_bytes() > 0) {
      return run->driver->cancel_recording();
    }
  }
}

void RunHost::pace_background_runs() {
  const Time now = context_.get_monotonic_time();
  pb::RunPriority priority = pb::BACKGROUND_RUN;
  for (const auto& [id, run] : runs_) {
    if (run->is_active() && now - run->start_time < kMaxPreemptionDuration)
      priority = std::min(priority, run->specification.priority());
  }
  const bool is_slice_due = now >= background_slice_time_;
  if (is_slice_due) background_slice_time_ = now + kBackgroundSliceInterval;
  for (const auto& [id, run] : runs_) {
    if (run->driver == nullptr ||
        run->specification.priority() == pb::URGENT_RUN)
      continue;
    if (is_slice_due) run->driver->set_paused(false);
    run->driver->set_paused(run->specification.priority() > priority &&
                            count_active_workers() >
                                context_.executor.get_thread_count());
  }
}

std::size_t RunHost::count_active_workers() const {
  return std::count_if(runs_.begin(), runs_.end(), [](const auto& entry) {
    return entry.second->is_active();
  });
}

void RunHost::start_run(Run& run, pb::RunSpecification specification) {
  const auto self = find_worker(specification, context_.twin.get_node_index());
  if (run.is_started() || !self) return;
  run.self = *self;
  run.start_time = context_.get_monotonic_time();
  run.specification = std::move(specification);
  if (!run.specification.recovers_result() || !recover_result(run))
    load_model(run);
}

bool RunHost::recover_result(Run& run) {
  const std::string& key = run.specification.result_key();
  run.original_id.reset();
  if (const std::string* const result = results_.find_result(key)) {
    run.specification.clear_result_key();
    run.status.set_is_recovered(true);
    complete_run(run, *result);
    return true;
  }
  for (const auto& [id, other] : runs_) {
    if (id != run.id && other->is_recoverable() &&
        other->specification.result_key() == key)
      run.original_id = id;
  }
  return run.original_id.has_value();
}

void RunHost::follow_original_run(Run& run) {
  const auto entry = runs_.find(*run.original_id);
  if (entry != runs_.end() && entry->second->status.has_failure()) {
    return record_failure(run, entry->second->status.failure());
  }
  if (entry == runs_.end() || !entry->second->is_active()) {
    if (!recover_result(run)) load_model(run);
    return;
  }
  Run& original = *entry->second;
  original.last_poll_time =
      std::max(original.last_poll_time, run.last_poll_time);
  run.status.set_progress(original.get_progress());
  run.starvation_times = original.starvation_times;
}

void RunHost::load_model(Run& run) {
  run.children = WorkerGrid(run.specification.nodes_size(), kMaxGridExtent)
                     .list_children(run.self);
  pb::RunMessage message;
  *message.mutable_start() = run.specification;
  send_to_children(run, message);
  context_.load_model(run.specification.request(),
                      run.lifetime.guard_callback(std::bind_front(
                          &RunHost::continue_start, this, std::ref(run))));
}

void RunHost::continue_start(Run& run,
                             const absl::StatusOr<SharedModel>& model) {
  if (absl::IsUnavailable(model.status()))
    return fail_run(run, model.status(), context_.twin.get_node_index());
  if (!model.ok())
    return reject_run(run, pb::REQUEST_INVALID,
                      std::string(model.status().message()));
  const pb::ScenarioRequest& request = run.specification.request();
  if (!request.plant_delta().empty() && run.edited_model == nullptr) {
    run.edited_model = *model;
    return context_.twin.get_models().load_model(
        find_revision_id(context_.twin.get_genesis(), request.fork_time()),
        run.lifetime.guard_callback(
            std::bind_front(&RunHost::continue_start, this, std::ref(run))));
  }
  const auto inputs =
      std::make_shared<RunInputs>((run.edited_model ? run.edited_model : *model)
                                      ->get_plant()
                                      .share_definition(),
                                  run.specification);
  inputs->plant_seed = context_.twin.get_genesis().seed();
  if (run.edited_model) {
    inputs->migrate_fork = [from = *model,
                            to = run.edited_model](Snapshot& fork) {
      to->migrate_from_revision(*from, fork);
    };
  }
  run.inputs = inputs;
  if (has_changes(request)) return check_changes(run, inputs);
  start_checked_run(run);
}

// An earlier release may have validated the request.
void RunHost::check_changes(Run& run,
                            const std::shared_ptr<RunInputs>& inputs) {
  const auto status = std::make_shared<absl::Status>();
  const auto ordered_ids = std::make_shared<std::vector<plant::PartId>>();
  context_.executor.submit_task(
      {[status, ordered_ids, inputs] {
         *status = inputs->check_changes();
         if (!status->ok()) return;
         *ordered_ids = plant::list_ordered_ids(inputs->model.get_definition(),
                                                inputs->list_changes());
       },
       run.lifetime.guard_callback([this, &run, status, ordered_ids, inputs] {
         if (status->ok()) return look_up_orders(run, inputs, *ordered_ids);
         reject_run(run, pb::REQUEST_INVALID, std::string(status->message()));
       })});
}

void RunHost::look_up_orders(Run& run, const std::shared_ptr<RunInputs>& inputs,
                             const std::vector<plant::PartId>& ordered_ids) {
  if (ordered_ids.empty()) return start_checked_run(run);
  load_completed_ids(
      context_.twin, inputs->request.fork_time(), ordered_ids,
      run.lifetime.guard_callback(
          [this, &run, inputs](absl::StatusOr<std::vector<plant::PartId>> ids) {
            if (!ids.ok())
              return fail_run(run, ids.status(),
                              context_.twin.get_node_index());
            inputs->completed_ids = *std::move(ids);
            start_checked_run(run);
          }));
}

void RunHost::start_checked_run(Run& run) {
  if (const pb::BaselineUse& use = run.specification.baseline_use();
      run.uses_baseline() && use.has_source_node()) {
    const auto continue_run = [this, &run, &use] {
      if (use.is_copy_only()) return complete_run(run, "copied");
      run.driver = start_driver(run);
    };
    return baselines_.copy_baseline(use.id(), run.inputs->get_end_time(),
                                    use.source_node(),
                                    run.lifetime.guard_callback(continue_run));
  }
  run.driver = start_driver(run);
  for (const auto& [sender, body] : std::exchange(run.early_messages, {})) {
    deliver_driver_message(run, sender, body);
  }
}

std::unique_ptr<RunDriver> RunHost::start_driver(Run& run) {
  const RunEnvironment environment = {
      .context = context_,
      .specification = run.specification,
      .inputs = run.inputs,
      .self = run.self,
      .load_program =
          std::bind_front(&RunHost::load_program, this, std::ref(run)),
      .send_message =
          [this, &run](WorkerIndex receiver, std::string body) {
            pb::RunMessage message;
            message.set_driver_message(std::move(body));
            send_message(run, receiver, std::move(message));
          },
      .done =
          [this, &run](absl::StatusOr<std::string> result) {
            if (result.ok()) return complete_run(run, *std::move(result));
            fail_run(run, result.status(), context_.twin.get_node_index());
          }};
  if (run.specification.nodes_size() > 1) {
    return start_time_warp_run(environment);
  }
  return start_sequential_run(environment, select_baseline_options(run));
}

BaselineOptions RunHost::select_baseline_options(Run& run) {
  BaselineOptions options;
  if (!run.uses_baseline()) return options;
  const pb::BaselineUse& use = run.specification.baseline_use();
  // The checkpoints of a forecast need every state.
  if (run.specification.checkpoint_stride() == 0) {
    options.baseline = baselines_.find_baseline(use.id());
  }
  run.status.set_is_differential(options.baseline != nullptr);
  if (use.is_recorded() && run.inputs->request.changes().empty() &&
      (options.baseline == nullptr ||
       options.baseline->get_end_time() < run.inputs->get_end_time())) {
    options.on_recorded =
        std::bind_front(&BaselineCache::add_baseline, &baselines_, use.id());
  }
  return options;
}

void RunHost::load_program(Run& run, std::vector<LpIndex> lps,
                           std::function<void(RunProgram)> on_loaded) {
  if (run.specification.has_query()) {
    return load_query_program(run, lps, on_loaded);
  }
  std::shared_ptr<RunRecorder> recorder;
  if (run.specification.checkpoint_stride() == 0) {
    recorder = std::make_shared<KpiRecorder>(
        run.inputs->model.share_definition(), run.inputs->request);
  } else {
    run.checkpoints = std::make_shared<Checkpoints>();
    recorder = create_forecast_recorder(run.inputs->model.share_definition(),
                                        run.specification, run.checkpoints);
  }
  const auto handle_fork = [this, &run, recorder,
                            on_loaded = std::move(on_loaded)](
                               absl::StatusOr<Fork> fork) {
    // This node may have learned of a switch since it chose the definition.
    const pb::Genesis& genesis = context_.twin.get_genesis();
    if (get_switch(genesis, find_version(genesis, run.inputs->start_time))
                .revision() +
            (run.edited_model ? 1 : 0) !=
        run.inputs->model.get_definition().revision) {
      fork = absl::UnavailableError("the node lacked a revision of the plant");
    }
    if (fork.ok()) return on_loaded({run.inputs, *std::move(fork), recorder});
    fail_run(run, fork.status(), context_.twin.get_node_index());
  };
  if (lps.empty()) {
    const auto& sources = run.specification.fork_sources();
    return forks_.load_plant_fork(run.inputs->start_time,
                                  {sources.begin(), sources.end()},
                                  run.lifetime.guard_callback(handle_fork));
  }
  load_fork(context_.twin, run.inputs->start_time, std::move(lps),
            run.lifetime.guard_callback(handle_fork));
}

void RunHost::load_query_program(
    Run& run, const std::vector<LpIndex>& lps,
    const std::function<void(RunProgram)>& on_loaded) {
  const auto forecast = runs_.find(run.specification.forecast_run_id());
  if (forecast == runs_.end() || !forecast->second->status.has_result()) {
    return fail_run(run, absl::UnavailableError("the forecast was discarded"),
                    context_.twin.get_node_index());
  }
  const pb::ForecastQuery& query = run.specification.query();
  const bool is_selected =
      lps.empty() || query.lps().empty() ||
      std::ranges::find_first_of(lps, query.lps()) != lps.end();
  on_loaded({run.inputs,
             forecast->second->checkpoints->at(run.inputs->start_time),
             create_query_recorder(
                 run.inputs->model.share_definition(), query,
                 is_selected ? context_.forecast_functions.at(query.function())
                             : nullptr)});
}

void RunHost::deliver_driver_message(Run& run, NodeIndex sender,
                                     std::string_view message) {
  if (run.driver == nullptr) {
    run.early_messages.emplace_back(sender, message);
  } else if (const auto worker = find_worker(run.specification, sender)) {
    run.driver->handle_message(*worker, message);
  }
}

// The other workers would otherwise wait for this one until the stall timeout.
void RunHost::report_expired_lease(const Run& run, NodeIndex parent) {
  const NodeIndex node = context_.twin.get_node_index();
  pb::RunMessage message;
  message.set_run_id(run.id);
  message.mutable_failure()->set_message(
      fmt::format("the run's lease has expired on node {}", node));
  message.mutable_failure()->set_suspected_node(node);
  context_.twin.get_messenger().send_message(parent, message, Lane::kScenario);
}

void RunHost::renew_lease(Run& run) {
  run.lease_end_time = context_.get_monotonic_time() + kLeaseDuration;
  pb::RunMessage message;
  message.set_renews_lease(true);
  send_to_children(run, message);
  if (!run.is_active() || !context_.executor.is_starved()) return;
  message.set_is_starved(true);
  send_message(run, 0, std::move(message));
}

void RunHost::abort_run(std::uint64_t run_id) {
  const auto entry = runs_.extract(run_id);
  if (entry.empty()) return;
  pb::RunMessage message;
  message.set_aborts(true);
  send_to_children(*entry.mapped(), message);
  reply_to_poll(*entry.mapped());
}

void RunHost::complete_run(Run& run, std::string result) {
  if (const std::string& key = run.specification.result_key();
      !key.empty() && run.self == 0)
    results_.add_result({key, result, context_.get_monotonic_time()});
  run.status.set_result(std::move(result));
  for (pb::CachedBaseline& baseline : baselines_.list_baselines()) {
    *run.status.add_cached_baselines() = std::move(baseline);
  }
  if (run.checkpoints != nullptr) {
    run.checkpoint_bytes = count_checkpoint_bytes(*run.checkpoints);
  }
  reply_to_poll(run);
}

void RunHost::fail_run(Run& run, const absl::Status& error,
                       NodeIndex suspected_node) {
  pb::RunFailure failure;
  failure.set_message(std::string(error.message()));
  failure.set_is_permanent(absl::IsOutOfRange(error));
  failure.set_suspected_node(suspected_node);
  record_failure(run, std::move(failure));
}

void RunHost::reject_run(Run& run, pb::FailureCause cause,
                         std::string message) {
  pb::RunFailure failure;
  failure.set_message(std::move(message));
  failure.set_is_permanent(true);
  failure.set_cause(cause);
  record_failure(run, std::move(failure));
}

void RunHost::record_failure(Run& run, pb::RunFailure failure) {
  if (run.has_outcome()) return;
  if (run.self != 0) {
    pb::RunMessage message;
    *message.mutable_failure() = failure;
    send_message(run, 0, std::move(message));
  }
  *run.status.mutable_failure() = std::move(failure);
  reply_to_poll(run);
}

void RunHost::reply_to_poll(Run& run) {
  if (!run.poll_reply) return;
  run.status.set_progress(run.get_progress());
  pb::RunStatus status = run.status;
  for (const auto& [node, time] : run.starvation_times) {
    if (context_.get_monotonic_time() - time < kStarvationReportLifetime)
      status.add_starved_nodes(node);
  }
  if (run.status.has_result()) run.status.set_result("");
  std::exchange(run.poll_reply, nullptr)(std::move(status));
}

RunHost::Run& RunHost::find_or_add_run(std::uint64_t run_id) {
  std::unique_ptr<Run>& run = runs_[run_id];
  if (run == nullptr) {
    run = std::make_unique<Run>();
    run->id = run_id;
    run->lease_end_time = context_.get_monotonic_time() + kLeaseDuration;
  }
  return *run;
}

void RunHost::send_message(const Run& run, WorkerIndex receiver,
                           pb::RunMessage message) {
  message.set_run_id(run.id);
  context_.twin.get_messenger().send_message(run.specification.nodes(receiver),
                                             message, Lane::kScenario);
}

void RunHost::send_to_children(const Run& run, const pb::RunMessage& message) {
  for (const WorkerIndex child : run.children) {
    send_message(run, child, message);
  }
}

}  // namespace twinwarp
