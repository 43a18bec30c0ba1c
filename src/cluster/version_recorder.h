#pragma once

#include "base/status.h"
#include "cluster/version_history.h"
#include "storage/storage.h"
#include "transport/network.h"

namespace twinwarp {

// Keeps the format version and the version switches on one node's disk
// current. Writes become durable in order, so each record precedes all data
// that depends on it.
class VersionRecorder {
 public:
  // `genesis` is the node's own, and is stored already.
  VersionRecorder(pb::Genesis& genesis, NodeIndex node, Storage& storage)
      : genesis_(genesis), node_(node), storage_(storage) {}

  // Stores kFormatVersion, after which earlier releases refuse the disk.
  void upgrade_format();

  // Stores the switches that the genesis lacks. `switches` are chosen values of
  // the control register. Fails unless they extend those of the genesis.
  absl::Status record_switches(const VersionSwitches& switches);

  // Stores `settings`, a chosen value of the control register, if they are
  // newer.
  void record_settings(const pb::Settings& settings);

 private:
  void store_genesis();

  pb::Genesis& genesis_;
  const NodeIndex node_;
  Storage& storage_;
};

}  // namespace twinwarp
