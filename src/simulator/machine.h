#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "scenario/scenario_service.h"
#include "simulator/parameters.h"
#include "simulator/simulated_network.h"
#include "simulator/simulated_storage.h"
#include "simulator/test_model.h"
#include "twin/twin_node.h"

namespace twinwarp::simulator {

using WriteObserver = std::function<void(const Disk&, const WriteBatch&)>;

// What all machines of a simulation share.
struct MachineContext {
  Environment& environment;
  SimulatedNetwork& network;
  const Parameters& parameters;
  const TestModel& model;
  // The version that a node runs when it starts.
  const ModelVersion& installed_version;
  // See Disk::on_write. May be empty.
  const WriteObserver& write_observer;
};

// A machine with a disk and a wall clock. It runs one incarnation of a node at
// a time, and restarts the node after a storage error as src/node does.
class Machine {
 public:
  enum class StopMode : std::uint8_t { kKill, kPowerLoss };

  // Starts the node, whose configuration file lists `listed_node_count` nodes.
  Machine(const MachineContext& context, NodeIndex index,
          std::uint32_t listed_node_count, DiskContents contents = {});
  ~Machine();

  // Calls nest: the node restarts once each outage has ended.
  void begin_outage(StopMode mode);
  void end_outage();

  // It keeps running, but another machine takes its index and its address.
  void become_former_machine();
  std::string get_address() const;

  Disk& get_disk() { return disk_; }
  // The CPU time of one event of the token model.
  void set_event_cost(Duration cost) { event_cost_ = cost; }
  // Slows only what-ifs, to one executor task in each `interval`.
  void set_scenario_task_interval(Duration interval) {
    scenario_task_interval_ = interval;
  }
  // What the executor reports; the interval above slows it.
  void set_scenario_starved(bool is_starved) {
    is_scenario_starved_ = is_starved;
  }
  void step_wall_clock(Duration step) { wall_clock_error_ += step; }
  // Requires: `step` is not negative.
  void step_monotonic_clock(Duration step) { monotonic_clock_error_ += step; }
  Duration get_monotonic_clock_error() const { return monotonic_clock_error_; }

  // These return null, or 0, during an outage.
  std::shared_ptr<Process> get_process() const;
  TwinNode* get_node() const;
  TwinService* get_service() const;
  std::uint64_t get_incarnation() const;

  // Requires: Parameters::runs_scenarios, and get_service() is not null.
  ScenarioService& get_scenarios() const;

  // Returns the sums of the counters of all incarnations.
  NodeStatistics get_total_statistics() const;

 private:
  class Incarnation;

  void start_node();
  void handle_storage_error();

  MachineContext context_;
  NodeIndex index_;
  std::uint32_t listed_node_count_;
  Disk disk_;
  Duration wall_clock_error_;
  Duration monotonic_clock_error_ = 0;
  bool is_former_ = false;
  Duration event_cost_ = kMicrosecond;
  Duration scenario_task_interval_ = 0;
  bool is_scenario_starved_ = false;
  int outage_count_ = 0;
  NodeStatistics past_statistics_;
  std::unique_ptr<Incarnation> incarnation_;
};

}  // namespace twinwarp::simulator
