#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/lifetime.h"
#include "cluster/cluster.pb.h"
#include "rpc/messenger.h"
#include "storage/storage.h"

namespace twinwarp {

// Adds what identifies the disk of `node` in the cluster of `genesis` to
// `batch`.
void write_genesis(const pb::Genesis& genesis, NodeIndex node,
                   WriteBatch& batch);

// Returns the genesis on the disk of `node`, or nullopt if the disk is empty.
absl::StatusOr<std::optional<pb::Genesis>> read_genesis(Storage& storage,
                                                        NodeIndex node);

// Returns the node for which write_genesis was called.
std::optional<NodeIndex> read_node_index(Storage& storage);

// A disk that copied the genesis from a peer has a random id; any other has 0.
void write_disk_id(std::uint64_t disk_id, WriteBatch& batch);
std::uint64_t read_disk_id(Storage& storage);

// Serves the stored genesis to nodes with empty disks. `admit_node` decides for
// each request.
void serve_genesis(
    Messenger& messenger, Storage& storage,
    std::function<void(NodeIndex, bool is_probe, StatusCallback)> admit_node);

// Asks peers for the genesis until one sends it.
class GenesisFetcher {
 public:
  GenesisFetcher(Messenger& messenger, TaskQueue& tasks, NodeIndex self,
                 std::uint32_t node_count,
                 std::function<void(pb::Genesis)> on_fetched);

 private:
  void probe_next_peer();
  void fetch_genesis(NodeIndex peer);
  void schedule_retry();

  Messenger& messenger_;
  TaskQueue& tasks_;
  const NodeIndex self_;
  const std::uint32_t node_count_;
  const std::function<void(pb::Genesis)> on_fetched_;
  Time parent_reply_time_;
  std::uint32_t attempt_count_ = 0;
  // Alternates after a failure, because a cold start waits for an empty voter.
  Lane lane_ = Lane::kBulk;
  std::set<std::string> logged_refusals_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
