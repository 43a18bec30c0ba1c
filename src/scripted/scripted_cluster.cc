#include "scripted/scripted_cluster.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <numeric>

#include "base/record_codec.h"
#include "cluster/genesis_store.h"
#include "consensus/voter.h"
#include "placement/zones.h"

namespace twinwarp::scripted {
namespace {

// Each object counts its readings and the events that it receives.
class CountingModel : public Model {
 public:
  CountingModel(ObjectIndex object_count, std::size_t revision)
      : object_count_(object_count), sensor_count_(object_count + revision) {}

  ObjectIndex get_object_count() const override { return object_count_; }
  ObjectIndex get_reading_receiver(SensorIndex sensor) const override {
    return has_sensor(sensor) ? sensor % object_count_ : sensor;
  }
  bool has_sensor(SensorIndex sensor) const override {
    return sensor < sensor_count_;
  }
  void initialize_object(EventContext& context) const override {
    context.resize_state(sizeof(std::uint64_t));
  }
  void handle_event(const Event& event, EventContext& context) const override {
    if (event.is_reading()) {
      const std::uint32_t sequence = convert_to_reading(event).sequence;
      if (sequence == kIgnoredSequence) return;
      if (sequence == kForwardedSequence) {
        context.send_event(kForwardingReceiver, /*delay=*/0, {});
      }
    }
    ++context.modify_state<std::uint64_t>();
  }
  bool is_silence_significant(SensorIndex sensor) const override {
    return sensor == kGateSensor;
  }
  bool is_outage_logged(SensorIndex sensor) const override {
    return sensor == kGateSensor || sensor == kFaultSensor;
  }
  bool is_state_sensor(SensorIndex sensor) const override {
    return sensor != kGateSensor;
  }

 private:
  ObjectIndex object_count_;
  SensorIndex sensor_count_;
};

PartitionedModel load_revision(PartitionedModel model,
                               const ModelSource& source) {
  model.model =
      std::make_shared<CountingModel>(model.lp_count, source.deltas.size());
  return model;
}

pb::Member create_member(NodeIndex index, std::uint64_t incarnation) {
  pb::Member member;
  member.set_index(index);
  member.set_incarnation(incarnation);
  return member;
}

// "readings" lists the readings of a segment. "objects" lists the objects of
// an LP, each followed by the argument, and merges by concatenation.
void register_history_functions(TwinService& service) {
  const auto list_readings = [](const ReadingSet& readings) {
    std::string records;
    for (const Reading& reading : readings) append_record(records, reading);
    return records;
  };
  service.register_history_function(
      "readings", {std::bind_front(create_readings_mapper, list_readings)});
  const auto list_objects = [](const LpState& state,
                               const MapArguments& arguments) {
    return fmt::format("{}{}", state.snapshot.objects.at(0).object,
                       arguments.argument);
  };
  service.register_history_function(
      "objects",
      {std::bind_front(create_state_mapper, StateSelection(), list_objects),
       [](std::span<const std::string> lists) {
         return fmt::to_string(fmt::join(lists, ""));
       }});
}

// Far apart, because call ids start from the incarnation.
constexpr std::uint64_t kIncarnationStep = std::uint64_t{1} << 40;

}  // namespace

Stub::Stub(NodeIndex index, std::uint64_t incarnation, pb::Genesis& genesis,
           const PartitionedModel& model, const Clock& clock, Network& network,
           Storage& storage)
    : tasks(clock),
      messenger(network, tasks, incarnation),
      models(genesis, {[&model](const ModelSource&) { return model; }}, tasks),
      versions(genesis, index, storage, messenger, models),
      context{.self = create_member(index, incarnation),
              .configured_node_count = genesis.node_count(),
              .memory_budget_bytes = 0,
              .block_source_bytes = 512 << 10,
              .has_unbounded_optimism = false,
              .genesis = genesis,
              .model = model,
              .clock = clock,
              .network = network,
              .storage = storage,
              .messenger = messenger,
              .tasks = tasks,
              .backoff = backoff,
              .versions = versions,
              .models = models} {
  messenger.set_cluster_id(genesis.cluster_id());
  messenger.set_identity(index, false);
}

ScriptedCluster::ScriptedCluster(const ClusterOptions& options)
    : options_(options) {
  spdlog::set_level(std::getenv("TWINWARP_TEST_LOG") == nullptr
                        ? spdlog::level::off
                        : spdlog::level::info);
  model_.lp_count = options.node_count * options.lps_per_node;
  model_.model = std::make_shared<CountingModel>(model_.lp_count, 0);
  model_.migrate_from_revision = [](const PartitionedModel&, Snapshot&) {};
  model_.object_lps.resize(model_.lp_count);
  std::iota(model_.object_lps.begin(), model_.object_lps.end(), 0);
  genesis_.set_format_version(kFormatVersion);
  genesis_.set_cluster_id(1);
  genesis_.set_model_version(model_.version);
  genesis_.set_start_time(kStartTime);
  genesis_.set_node_count(options.node_count);
  *genesis_.mutable_settings() = options.settings;
  if (!options.zones.empty()) {
    for (const NodeIndex voter : choose_voters(options.zones))
      genesis_.add_voters(voter);
  }
  for (const NodeIndex node : list_nodes()) {
    WriteBatch batch;
    write_genesis(genesis_, node, batch);
    Machine& machine = machines_.emplace_back(now_, network_, node);
    const bool is_voter = VoterSet(genesis_).contains_node(node);
    if (is_voter) write_initial_register(genesis_, kStartTime, {}, batch);
    if (const auto slowdown = is_voter ? options.voter_code_slowdown
                                       : options.member_code_slowdown)
      machine.processor = std::make_unique<ProcessorModel>(node, *slowdown);
    machine.port.processor = machine.processor.get();
    machine.disk.write(std::move(batch), {});
    machine.disk.sync_writes();
  }
}

TwinService& ScriptedCluster::get_service(NodeIndex node) {
  TwinService* service = machines_[node].twin->get_service();
  TWINWARP_CHECK(service != nullptr);
  return *service;
}

std::vector<NodeIndex> ScriptedCluster::list_nodes() const {
  std::vector<NodeIndex> nodes(options_.node_count);
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

void ScriptedCluster::upgrade_model() {
  ++model_.version;
  model_.migrate_to_next_version = [](ModelVersion, Snapshot&) {};
}

void ScriptedCluster::start_nodes(const std::vector<NodeIndex>& nodes) {
  for (const NodeIndex node : nodes) {
    Machine& machine = machines_[node];
    const auto attach_service = [this, &machine](TwinService& service) {
      register_history_functions(service);
      if (options_.has_voter_table) {
        machine.table_store = std::make_unique<TableStore>(machine.disk);
        machine.table = std::make_unique<VoterTable>(service, machine,
                                                     *machine.table_store);
      }
      if (!options_.has_late_archive) return;
      machine.late_archive =
          std::make_unique<LateArchive>(service, machine, machine.disk,
                                        [](const auto& work, const auto& done) {
                                          work();
                                          done();
                                        });
    };
    machine.twin = std::make_unique<TwinNode>(
        TwinNodeOptions{
            .index = node,
            .node_count = options_.node_count,
            .incarnation = last_incarnation_ += kIncarnationStep,
            .address = machine.port.address,
            .zone = options_.zones.empty() ? "" : options_.zones[node],
            .is_tiebreaker = find_tiebreaker(options_.zones) == node,
            .memory_budget_bytes = options_.memory_budget_bytes,
            .model_loader = {.load_model =
                                 std::bind_front(load_revision, model_),
                             .version = model_.version},
            .on_service_created = attach_service,
            .on_declared_lost =
                [&machine] { machine.is_declared_lost = true; }},
        machine, machine.port, machine.disk);
    network_.attach_node(node, *machine.twin);
    TWINWARP_CHECK(machine.twin->start().ok());
  }
}

Stub& ScriptedCluster::start_stub(NodeIndex node) {
  Machine& machine = machines_[node];
  machine.stub = std::make_unique<Stub>(
      node, last_incarnation_ += kIncarnationStep, genesis_, model_, machine,
      machine.port, machine.disk);
  network_.attach_node(node, machine.stub->messenger);
  return *machine.stub;
}

void ScriptedCluster::stop_nodes(const std::vector<NodeIndex>& nodes) {
  for (const NodeIndex node : nodes) {
    network_.detach_node(node);
    machines_[node].disk.drop_unsynced_writes();
    machines_[node].late_archive.reset();
    machines_[node].table.reset();
    machines_[node].table_store.reset();
    machines_[node].twin.reset();
    machines_[node].stub.reset();
  }
}

void ScriptedCluster::run_for(Duration duration) {
  for (const Time end_time = now_ + duration; now_ < end_time;) run_step();
}

bool ScriptedCluster::run_until(Duration timeout,
                                absl::FunctionRef<bool()> is_done) {
  for (const Time end_time = now_ + timeout; !is_done(); run_step()) {
    if (now_ >= end_time) return false;
  }
  return true;
}

void ScriptedCluster::run_step() {
  now_ += kMillisecond;
  network_.deliver_messages();
  for (const NodeIndex node : list_nodes()) run_machine(node);
}

void ScriptedCluster::run_machine(NodeIndex node) {
  Machine& machine = machines_[node];
  if (machine.is_paused) return;
  if (std::exchange(machine.is_declared_lost, false)) {
    ++machine.set_aside_count;
    stop_nodes({node});
    machine.disk.image.clear();
    start_nodes({node});
  } else if (machine.crashes_on_write && machine.disk.has_unsynced_writes()) {
    stop_nodes({node});
    start_nodes({node});
  }
  const bool is_tick_due = now_ % TwinNode::kTickInterval == 0;
  const auto run_tick = [&machine] { machine.twin->tick(); };
  const auto run_work = [&machine] {
    if (machine.late_archive) machine.late_archive->tick();
    if (machine.table) machine.table->tick();
    while (machine.twin->run_pending_work()) {
    }
  };
  if (machine.twin && machine.processor) {
    return machine.processor->run_step(is_tick_due, run_tick, [&] {
      machine.disk.sync_writes();
      run_work();
    });
  }
  machine.disk.sync_writes();
  if (machine.twin) {
    if (is_tick_due) run_tick();
    run_work();
  } else if (machine.stub) {
    machine.stub->tasks.run_due_timers();
    machine.stub->messenger.expire_calls();
    if (is_tick_due && machine.stub->on_tick) machine.stub->on_tick();
    machine.stub->messenger.flush_messages();
  }
}

}  // namespace twinwarp::scripted
