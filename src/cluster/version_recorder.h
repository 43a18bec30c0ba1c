#pragma once

#include "base/status.h"
#include "cluster/model_store.h"
#include "cluster/version_history.h"
#include "rpc/messenger.h"
#include "storage/storage.h"
#include "transport/network.h"

namespace twinwarp {

// Keeps the format version, the revisions and the version switches on one
// node's disk current. Writes become durable in order, so each record precedes
// all data that depends on it.
class VersionRecorder {
 public:
  // `genesis` is the node's own, and is stored already.
  VersionRecorder(pb::Genesis& genesis, NodeIndex node, Storage& storage,
                  Messenger& messenger, ModelStore& models);

  // Stores kFormatVersion, after which earlier releases refuse the disk.
  void upgrade_format();

  // Stores the switches that the genesis lacks. `switches` are chosen values of
  // the control register. Fails unless they extend those of the genesis or
  // insert an upgrade among them, and as prepare_revision does.
  absl::Status record_switches(const VersionSwitches& switches);

  // Stores a revision that a switch has chosen, or may choose.
  void record_revision(pb::Revision revision);

  // Fails with kUnavailable until the revision `id` is stored and its model is
  // loaded, and starts what is missing. `source` probably has the revision.
  absl::Status prepare_revision(RevisionId id, NodeIndex source);

  // Stores `settings`, a chosen value of the control register, if they are
  // newer.
  void record_settings(const pb::Settings& settings);

 private:
  void store_genesis();
  void fetch_revision(RevisionId id, NodeIndex source);

  pb::Genesis& genesis_;
  const NodeIndex node_;
  Storage& storage_;
  Messenger& messenger_;
  ModelStore& models_;
  // Whether prepare_revision awaits a peer or the ModelStore.
  bool is_preparing_ = false;
  std::uint32_t failed_fetch_count_ = 0;
};

}  // namespace twinwarp
