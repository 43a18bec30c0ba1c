#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "scripted/reference_load.h"
#include "table/token_lease.h"

namespace twinwarp::scripted {

// Returns the name of the message that has the pb::Frame::type `type`.
std::string find_frame_type_name(std::uint32_t type);

// Runs a ReferenceLoad through faults, on a cluster in three zones whose voters
// each have a ProcessorModel.
class VoterLoad {
 public:
  struct Result {
    Duration duration = 0;
    // The lag was low again at the end, on all reachable nodes.
    bool is_recovered = false;
    Duration max_lag = 0;
    int epoch_count = 0;
    int failed_request_count = 0;
    // By voter.
    std::map<NodeIndex, ProcessorModel::Usage> usages;
    // Of the other nodes, if they have a ProcessorModel.
    std::map<NodeIndex, ProcessorModel::Usage> member_usages;
  };

  // Returns once the cluster commits. `code_slowdown` is for ProcessorModel.
  // `member_code_slowdown` gives the other nodes one too. `gateway_count` is
  // for ReferenceLoad.
  VoterLoad(std::uint32_t node_count, LpIndex lp_count, double code_slowdown,
            std::optional<double> member_code_slowdown = std::nullopt,
            std::size_t gateway_count = 0);

  // Applies a fault, and runs until the cluster has recovered, or for 30 s.
  //   steady: none.
  //   kill, restart: of one primary.
  //   pause: of the coordinator, for 3 s.
  //   stall: of another primary each time, for 3 s.
  //   status: ten nodes request the status.
  //   cut, heal: of the coordinator's zone.
  //   close: each source is closed twice, with the steps of an audited request.
  //   release: every second source is closed once, and the others continue.
  Result run_phase(const std::string& phase);

 private:
  void start_node(NodeIndex node);
  void run_step();
  void log_progress();
  bool is_recovered() const;
  void suspend_node(NodeIndex node);
  void cut_zone(NodeIndex member);
  void close_source(NodeIndex node, const std::string& source);

  ScriptedCluster cluster_;
  std::map<NodeIndex, TokenLease> leases_;
  std::optional<ReferenceLoad> load_;
  std::set<NodeIndex> absent_nodes_;
  int pending_request_count_ = 0;
  NodeIndex stall_count_ = 0;
  std::uint64_t audit_entry_count_ = 0;
  std::uint64_t epoch_ = 0;
  Result result_;
};

}  // namespace twinwarp::scripted
