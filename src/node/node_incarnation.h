#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <optional>

#include "api/access/access_service.h"
#include "api/api_server.h"
#include "api/worker_pool.h"
#include "base/lifetime.h"
#include "late_archive/late_archive.h"
#include "node/cluster_config.h"
#include "node/program_switch.h"
#include "scenario/scenario_service.h"
#include "scenario/thread_executor.h"
#include "storage/disk_storage.h"
#include "transport/tcp_network.h"
#include "twin/twin_node.h"

namespace twinwarp {

// Everything of a node that a storage failure discards: the open database, the
// connections to other nodes and all protocol state. To the cluster, replacing
// it is the same as restarting the process.
class NodeIncarnation {
 public:
  // The arguments must outlive this object. `tokens` is null without
  // credentials.
  NodeIncarnation(const ClusterConfig& config, NodeIndex index,
                  boost::asio::io_context& io_context, const Clock& clock,
                  ApiServer& api_server, ProgramSwitch& program_switch,
                  TokenTable* tokens);
  ~NodeIncarnation();

  // Fails with kDataLoss if the next attempt has damage to salvage, with
  // kUnavailable if a later attempt may succeed, and with another code if an
  // operator must act.
  // kAborted asks for another attempt with EarlierLayout::kConvert.
  absl::Status start(DiskStorage::EarlierLayout earlier_layout);

  // These require a successful start.
  TwinNode& get_twin() { return *twin_; }
  const absl::Status& get_storage_failure() const {
    return storage_->get_failure();
  }
  bool is_declared_lost() const { return is_declared_lost_; }
  bool is_salvaged() const { return storage_->is_salvaged(); }
  DiskSpace get_space() const { return storage_->get_space(); }
  void add_metrics(MetricWriter& writer);

 private:
  TcpNetworkOptions get_network_options() const;
  void attach_service(TwinService& service);
  void schedule_tick();
  void await_completions();

  const ClusterConfig& config_;
  const NodeIndex index_;
  boost::asio::io_context& io_context_;
  const Clock& clock_;
  ApiServer& api_server_;
  ProgramSwitch& program_switch_;
  TokenTable* const tokens_;
  const std::uint64_t incarnation_;
  const Lifetime lifetime_;
  bool is_declared_lost_ = false;

  // Each member uses those before it.
  std::unique_ptr<DiskStorage> storage_;
  std::optional<TableStore> table_store_;
  std::unique_ptr<TcpNetwork> network_;
  std::optional<TwinNode> twin_;
  ThreadExecutor executor_;
  std::optional<ScenarioService> scenarios_;
  std::optional<LateArchive> late_archive_;
  std::optional<VoterTable> table_;
  std::optional<AccessService> access_;
  WorkerPool archive_pool_{io_context_, /*thread_count=*/1};
  WorkerPool loader_pool_{io_context_, /*thread_count=*/1};
  boost::asio::posix::stream_descriptor completion_descriptor_;
  boost::asio::steady_timer tick_timer_;
};

}  // namespace twinwarp
