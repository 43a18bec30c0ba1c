#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "storage/storage.h"
#include "transport/network.h"
#include "twin/twin_service.h"

namespace twinwarp {

struct TwinNodeOptions {
  NodeIndex index = 0;
  // The number of nodes in this node's configuration file.
  std::uint32_t node_count = 1;
  // Random, non-zero and different for each TwinNode ever constructed.
  std::uint64_t incarnation = 0;
  std::string address;
  std::string url;
  // As in pb::Member.
  std::string zone;
  bool is_tiebreaker = false;
  // Of all nodes in this node's configuration file, by index.
  std::vector<std::string> configured_zones = {};
  // Of the machine.
  std::uint32_t core_count = 1;
  // For the whole process; the live twin uses at most half.
  std::size_t memory_budget_bytes = std::size_t{512} << 20;
  // The size of the sealed segments that are compacted into one block.
  std::size_t block_source_bytes = 512 << 10;
  // Runs a minute ahead of wall-clock with aggressive cancellation, and leaves
  // LPs on slow nodes. It gains nothing and is off; turn it on only to measure
  // the rollback storm that the defaults prevent. See journal/live-timeline.md.
  bool has_unbounded_optimism = false;
  ModelLoader model_loader;
  // Called once, after the model is loaded and before the service handles a
  // message; possibly within TwinNode::start.
  std::function<void(TwinService&)> on_service_created;
  // This disk was declared lost. The owner must destroy the node after the
  // call, set the disk's data aside and start again with an empty disk.
  std::function<void()> on_declared_lost;
  // See RevocationCheck.
  std::function<bool(const std::string&)> is_token_revoked = {};
};

// All protocol state of one node. Deterministic: it has no threads and reaches
// the outside only through the interfaces that it is given, which must outlive
// it and must deliver nothing after its destruction. It handles Lane::kLive and
// Lane::kBulk. Destruction drops pending callbacks without running them.
//
// The owner calls tick every kTickInterval, and run_pending_work after each
// group of messages, callbacks, ticks or service calls, and again soon for as
// long as that returns true.
class TwinNode : public NetworkHandler {
 public:
  static constexpr Duration kTickInterval = 5 * kMillisecond;

  TwinNode(TwinNodeOptions options, const Clock& clock, Network& network,
           Storage& storage);
  ~TwinNode() override;

  // Loads the disk. Fails if it has an unknown format version or belongs to
  // another node. With an empty disk the node waits for create_cluster, or
  // copies the genesis from a peer.
  absl::Status start();

  // Makes this control node a founder. `cluster init` calls it on every control
  // node with the same genesis, after checking that no node has one. Succeeds
  // if repeated; fails with kAlreadyExists for another genesis.
  void create_cluster(const pb::Genesis& genesis, StatusCallback done);

  // Null until the genesis is known.
  TwinService* get_service();
  // Whether this node's disk has taken part in an epoch.
  bool has_started() const;

  void handle_message(NodeIndex sender, Lane lane,
                      std::string_view message) override;
  void handle_link_failure(NodeIndex peer, Lane lane) override;
  void tick();

  // Executes about a millisecond of simulation and queries, then sends the
  // buffered messages and writes. Returns whether work remains.
  bool run_pending_work();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace twinwarp
