#include "simulator/machine.h"

#include <optional>

#include "base/check.h"
#include "base/clock.h"
#include "placement/zones.h"
#include "simulator/history_functions.h"
#include "simulator/metered_model.h"

namespace twinwarp::simulator {
namespace {

void add_counters(const NodeStatistics& addend, NodeStatistics& total) {
  total.committed_event_count += addend.committed_event_count;
  total.bulk_step_count += addend.bulk_step_count;
  total.rolled_back_count += addend.rolled_back_count;
  total.remote_anti_message_count += addend.remote_anti_message_count;
}

}  // namespace

// One process of the node, with its devices.
class Machine::Incarnation : public Clock, public NetworkHandler {
 public:
  explicit Incarnation(Machine& machine)
      : machine_(machine),
        environment_(machine.context_.environment),
        id_(environment_.get_random().draw_bits() | 1U),
        monotonic_origin_(environment_.get_time() -
                          environment_.get_random().draw_log_uniform(
                              kMillisecond, 1000 * kHour)),
        process_(std::make_shared<Process>(
            environment_, fmt::format("node {}", machine.index_),
            machine.context_.parameters.max_scheduling_delay,
            Process::Hooks{[this] { return run_pending_work(); },
                           [&machine] { machine.handle_storage_error(); }})),
        storage_(environment_, machine.disk_, process_),
        endpoint_(machine.context_.network, machine.index_,
                  machine.listed_node_count_, process_, *this,
                  machine.is_former_),
        node_(create_options(), *this, endpoint_, storage_) {}

  ~Incarnation() override { process_->kill_process(); }

  void start_node() {
    environment_.set_log_label(fmt::format("node {}", machine_.index_));
    if (const absl::Status status = node_.start(); !status.ok()) {
      throw Violation("node {} failed to start: {}", machine_.index_,
                      status.ToString());
    }
    schedule_tick();
  }

  Time get_wall_time() const override {
    return process_->get_time() + machine_.wall_clock_error_;
  }
  Time get_monotonic_time() const override {
    return process_->get_time() - monotonic_origin_ +
           machine_.monotonic_clock_error_;
  }
  Duration get_cpu_time() const override { return process_->get_cpu_time(); }

  void handle_message(NodeIndex sender, Lane lane,
                      std::string_view message) override {
    node_.handle_message(sender, lane, message);
  }
  void handle_link_failure(NodeIndex peer, Lane lane) override {
    node_.handle_link_failure(peer, lane);
  }

 private:
  friend class Machine;

  bool run_pending_work() {
    executor_.set_starved(machine_.is_scenario_starved_);
    for (int count = 0; count < 2 && is_scenario_task_due(); ++count) {
      executor_.run_pending_work();
      next_scenario_task_time_ =
          environment_.get_time() + machine_.scenario_task_interval_;
    }
    // The node runs last, because it flushes the messages of the tasks.
    return node_.run_pending_work() || is_scenario_task_due();
  }

  bool is_scenario_task_due() const {
    return executor_.has_tasks() &&
           environment_.get_time() >= next_scenario_task_time_;
  }

  void attach_service(TwinService& service) {
    register_history_functions(service, machine_.context_.model);
    if (!machine_.context_.parameters.runs_scenarios) return;
    scenarios_.emplace(
        ScenarioOptions{
            .incarnation = id_,
            .memory_budget_bytes =
                machine_.context_.parameters.scenario_memory_budget_bytes,
            .forecast_horizon = machine_.context_.parameters.forecast_horizon},
        service, *this, storage_, executor_);
  }

  PartitionedModel load_model(const ModelSource& source) {
    const MachineContext& context = machine_.context_;
    PartitionedModel model =
        source.deltas.empty()
            ? context.model.get_version(context.installed_version)
            : context.model.get_revision(source.deltas.size());
    // Scenarios need the plant's own type.
    if (!context.parameters.uses_plant) {
      model.model = std::make_shared<MeteredModel>(
          model.model, [this] { process_->consume_cpu(machine_.event_cost_); });
    }
    return model;
  }

  void run_in_background(const std::function<void()>& work,
                         std::function<void()> done) {
    work();
    environment_.schedule_task(
        environment_.get_random().draw_log_uniform(kMillisecond, kSecond / 2),
        [process = process_, done = std::move(done)] {
          process->post_task(kTimerStream, done);
        });
  }

  TwinNodeOptions create_options() {
    const std::vector<std::string>& zones = machine_.context_.parameters.zones;
    const bool has_zone =
        !zones.empty() && !machine_.context_.parameters.adopts_zones;
    return {
        .index = machine_.index_,
        .node_count = machine_.listed_node_count_,
        .incarnation = id_,
        .address = machine_.get_address(),
        .url = fmt::format("http://node{}:2", machine_.index_),
        .zone = has_zone ? zones[machine_.index_ % zones.size()] : "",
        .is_tiebreaker = has_zone && find_tiebreaker(zones) == machine_.index_,
        .memory_budget_bytes = machine_.context_.parameters.memory_budget_bytes,
        // Blocks have few segments, and differ between replicas and restarts.
        .block_source_bytes = std::size_t{1024} << (machine_.index_ + id_) % 5,
        .model_loader = {std::bind_front(&Incarnation::load_model, this),
                         std::bind_front(&Incarnation::run_in_background, this),
                         machine_.context_.installed_version},
        .on_service_created =
            [this](TwinService& service) { attach_service(service); },
        .on_declared_lost =
            [this] {
              environment_.schedule_task(0, [&machine = machine_, id = id_] {
                if (machine.get_incarnation() != id) return;
                machine.begin_outage(StopMode::kKill);
                machine.disk_.durable_contents.clear();
                machine.end_outage();
              });
            }};
  }

  void schedule_tick() {
    environment_.schedule_task(machine_.context_.parameters.tick_interval,
                               [this, process = process_] {
                                 process->post_task(kTimerStream, [this] {
                                   schedule_tick();
                                   node_.tick();
                                   if (scenarios_) scenarios_->tick();
                                 });
                               });
  }

  Machine& machine_;
  Environment& environment_;
  std::uint64_t id_;
  Time monotonic_origin_;
  std::shared_ptr<Process> process_;
  SimulatedStorage storage_;
  SimulatedNetwork::Endpoint endpoint_;
  InlineExecutor executor_;
  Time next_scenario_task_time_ = 0;
  TwinNode node_;
  std::optional<ScenarioService> scenarios_;
};

Machine::Machine(const MachineContext& context, NodeIndex index,
                 std::uint32_t listed_node_count, DiskContents contents)
    : context_(context),
      index_(index),
      listed_node_count_(listed_node_count),
      wall_clock_error_(context.environment.get_random().draw_uniform(
          -context.parameters.max_clock_skew,
          context.parameters.max_clock_skew)) {
  disk_.durable_contents = std::move(contents);
  disk_.on_write = [this](const WriteBatch& batch) {
    if (context_.write_observer) context_.write_observer(disk_, batch);
  };
  disk_.max_sync_duration = context.parameters.max_sync_duration;
  disk_.records_writes = context.parameters.has_retention();
  disk_.reads_observe_unsynced_writes =
      context.environment.get_random().draw_one_in(2);
  start_node();
}

Machine::~Machine() = default;

void Machine::start_node() {
  incarnation_ = std::make_unique<Incarnation>(*this);
  context_.environment.write_trace(TraceLevel::kFaults,
                                   "node {} starts as incarnation {}", index_,
                                   incarnation_->id_);
  try {
    incarnation_->start_node();
  } catch (const StorageError&) {
    handle_storage_error();
  }
}

void Machine::begin_outage(StopMode mode) {
  if (outage_count_++ > 0) return;
  if (mode == StopMode::kPowerLoss) incarnation_->endpoint_.suppress_resets();
  past_statistics_ = get_total_statistics();
  incarnation_.reset();
}

void Machine::end_outage() {
  if (--outage_count_ == 0) start_node();
}

std::string Machine::get_address() const {
  return fmt::format("{}{}:1", is_former_ ? "former" : "node", index_);
}

void Machine::become_former_machine() {
  is_former_ = true;
  context_.network.add_former_machine(index_);
}

void Machine::handle_storage_error() {
  Environment& environment = context_.environment;
  environment.write_trace(TraceLevel::kFaults, "node {} has a storage error",
                          index_);
  begin_outage(StopMode::kKill);
  environment.schedule_task(
      environment.get_random().draw_uniform(kMillisecond, 300 * kMillisecond),
      [this] { end_outage(); });
}

std::shared_ptr<Process> Machine::get_process() const {
  return incarnation_ ? incarnation_->process_ : nullptr;
}

TwinNode* Machine::get_node() const {
  return incarnation_ ? &incarnation_->node_ : nullptr;
}

TwinService* Machine::get_service() const {
  return incarnation_ ? incarnation_->node_.get_service() : nullptr;
}

ScenarioService& Machine::get_scenarios() const {
  TWINWARP_CHECK(incarnation_->scenarios_.has_value());
  return *incarnation_->scenarios_;
}

std::uint64_t Machine::get_incarnation() const {
  return incarnation_ ? incarnation_->id_ : 0;
}

NodeStatistics Machine::get_total_statistics() const {
  NodeStatistics total = past_statistics_;
  if (const TwinService* service = get_service()) {
    add_counters(service->get_statistics(), total);
  }
  return total;
}

}  // namespace twinwarp::simulator
