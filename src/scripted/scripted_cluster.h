#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/node_context.h"
#include "late_archive/late_archive.h"
#include "scripted/processor_model.h"
#include "scripted/scripted_disk.h"
#include "scripted/scripted_network.h"
#include "table/voter_table.h"
#include "twin/twin_node.h"

// A cluster without any randomness, for tests that script each fault. Time
// passes in steps of 1 ms, in which each message travels one hop and each disk
// syncs. By default there is one LP for each node. LP i has one object and
// sensor i. Each revision adds a sensor.
namespace twinwarp::scripted {

inline constexpr Time kStartTime = 1000 * kHour;
// A reading with this sequence number changes no state.
inline constexpr std::uint32_t kIgnoredSequence = 777;
// A reading with this sequence number sends an event with delay 0 to the object
// kForwardingReceiver. No other event crosses LPs.
inline constexpr std::uint32_t kForwardedSequence = 777'777'777;
inline constexpr ObjectIndex kForwardingReceiver = 2;
// The other sensors report states.
inline constexpr SensorIndex kGateSensor = 3;
// No gate, but its outages are logged too. Requires 10 LPs.
inline constexpr SensorIndex kFaultSensor = 9;

// The outcome of an asynchronous call; empty until it has ended.
template <typename Result>
using Future = std::shared_ptr<std::optional<absl::StatusOr<Result>>>;

template <typename Result>
Future<Result> start_future(const std::function<void(Callback<Result>)>& call) {
  auto future = std::make_shared<typename Future<Result>::element_type>();
  call(
      [future](absl::StatusOr<Result> result) { *future = std::move(result); });
  return future;
}

// Stands in for a node: it has a Messenger and a NodeContext, and does only
// what the test gives it.
struct Stub {
  Stub(NodeIndex index, std::uint64_t incarnation, pb::Genesis& genesis,
       const PartitionedModel& model, const Clock& clock, Network& network,
       Storage& storage);

  template <typename Reply, typename Request>
  Future<Reply> call_node(NodeIndex node, const Request& request) {
    return start_future<Reply>([&](Callback<Reply> done) {
      messenger.call_peer(node, Lane::kLive, request, kHour, std::move(done));
    });
  }

  TaskQueue tasks;
  Messenger messenger;
  TimeoutBackoff backoff;
  ModelStore models;
  VersionRecorder versions;
  NodeContext context;
  // Runs at each tick.
  std::function<void()> on_tick;
};

struct Machine : Clock {
  Machine(const Time& true_time, ScriptedNetwork& network, NodeIndex index)
      : now(true_time), port(network, index) {}

  Time get_wall_time() const override { return now + clock_error; }
  Time get_monotonic_time() const override {
    return now + monotonic_clock_error;
  }
  Duration get_cpu_time() const override {
    return processor && is_processor_time_own ? processor->get_cpu_time() : 0;
  }

  const Time& now;
  Duration clock_error = 0;
  Duration monotonic_clock_error = 0;
  // The process ends at each write, and starts again.
  bool crashes_on_write = false;
  // The process runs no ticks and no tasks.
  bool is_paused = false;
  bool is_declared_lost = false;
  // The databases that it has set aside.
  int set_aside_count = 0;
  // Without it, the machine is infinitely fast.
  std::unique_ptr<ProcessorModel> processor;
  // Otherwise the node waits for that time, as for the kernel's packet work.
  bool is_processor_time_own = true;
  ScriptedDisk disk;
  ScriptedNetwork::Port port;
  // At most one of them is set.
  std::unique_ptr<TwinNode> twin;
  std::unique_ptr<Stub> stub;
  // Beside `twin`, with ClusterOptions::has_late_archive.
  std::unique_ptr<LateArchive> late_archive;
  // Likewise with ClusterOptions::has_voter_table.
  std::unique_ptr<TableStore> table_store;
  std::unique_ptr<VoterTable> table;
};

struct ClusterOptions {
  std::uint32_t node_count = 5;
  std::size_t memory_budget_bytes = std::size_t{512} << 20;
  pb::Settings settings = get_default_settings();
  bool has_late_archive = false;
  bool has_voter_table = false;
  // Indexed by node; empty without zones.
  std::vector<std::string> zones = {};
  LpIndex lps_per_node = 1;
  // If set, each voter has a ProcessorModel with this parameter.
  std::optional<double> voter_code_slowdown = std::nullopt;
  // The same for all other nodes.
  std::optional<double> member_code_slowdown = std::nullopt;
};

class ScriptedCluster {
 public:
  // Every disk has the genesis, as after `cluster init`. No node runs yet.
  explicit ScriptedCluster(const ClusterOptions& options = {});

  Time get_time() const { return now_; }
  ScriptedNetwork& get_network() { return network_; }
  Machine& get_machine(NodeIndex node) { return machines_[node]; }
  ScriptedDisk& get_disk(NodeIndex node) { return machines_[node].disk; }
  TwinService& get_service(NodeIndex node);
  std::vector<NodeIndex> list_nodes() const;

  void start_nodes(const std::vector<NodeIndex>& nodes);
  Stub& start_stub(NodeIndex node);
  // Drops the unsynced writes of `nodes`.
  void stop_nodes(const std::vector<NodeIndex>& nodes);
  // Like SIGSTOP and SIGCONT: a suspended node also reads no messages.
  void set_suspended(NodeIndex node, bool is_suspended) {
    machines_[node].is_paused = is_suspended;
    network_.set_receiving(node, !is_suspended);
  }
  // Nodes that start afterwards run the next model version.
  void upgrade_model();

  void run_for(Duration duration);
  // Returns whether `is_done` became true within `timeout`.
  [[nodiscard]] bool run_until(Duration timeout,
                               absl::FunctionRef<bool()> is_done);

  // Returns kDeadlineExceeded if `future` has no outcome within `timeout`.
  template <typename Result>
  absl::StatusOr<Result> wait_for_result(const Future<Result>& future,
                                         Duration timeout = 3 * kSecond) {
    if (!run_until(timeout, [&] { return future->has_value(); })) {
      return absl::DeadlineExceededError("the call has not ended");
    }
    return future->value();
  }

 private:
  void run_step();
  void run_machine(NodeIndex node);

  const ClusterOptions options_;
  Time now_ = kStartTime;
  std::uint64_t last_incarnation_ = 0;
  pb::Genesis genesis_;
  PartitionedModel model_;
  ScriptedNetwork network_;
  std::deque<Machine> machines_;
};

}  // namespace twinwarp::scripted
