#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "scenario/context.h"
#include "scenario/store/scenario_store.h"

namespace twinwarp {

// Keeps the scenario records on the control nodes. A write is durable on three
// of them, and each node copies what it lacks from the others, so a record
// survives the loss of any two disks. See journal/scenario-store.md.
class ReplicatedStore {
 public:
  ReplicatedStore(const ScenarioContext& context, Storage& storage);

  void tick();

  // Succeeds once `record` is durable here and on a majority.
  void write_record(const pb::ScenarioRecord& record, StatusCallback done);

  // Returns the newest version known here, or fails with kNotFound.
  void read_record(const pb::ScenarioRead& read,
                   Callback<pb::ScenarioRecord> done);

  std::optional<pb::ScenarioRecord> find_local_record(
      const pb::ScenarioRead& read) {
    return store_.read_record(read);
  }

  // Fetches the indexes of all control nodes that respond, which must be a
  // majority. Afterwards read_record observes every write that succeeded before
  // this call. Waiting for all matters: a node may answer from an empty disk.
  void synchronize_indexes(StatusCallback done);

  bool contains_record(const std::string& id) const {
    return store_.get_index().contains(id) || missing_records_.contains(id);
  }

  // Whether any known record of the scenario has a final state.
  bool is_finished(const std::string& id) const;

  // Returns the scenarios that no known record shows as finished.
  std::vector<std::string> list_unfinished_ids() const;

  // Returns the newest local records, without results. Unless `before_id` is
  // empty, their ids are below it.
  pb::ScenarioRecords list_records(std::size_t limit,
                                   const std::string& before_id);

 private:
  // A record that `holder` has in a higher version than this node.
  struct MissingRecord {
    RecordVersion version;
    NodeIndex holder = 0;
  };

  void register_calls();
  void fetch_index(NodeIndex peer, StatusCallback done);
  void fetch_record(const std::string& id, StatusCallback done);
  // After a restart, the disk may lack any record that the peers have.
  void repair_after_restart();
  void copy_next_record();
  void read_local_record(const pb::ScenarioRead& read,
                         const Callback<pb::ScenarioRecord>& done);

  const ScenarioContext& context_;
  const NodeIndex control_node_count_;
  ScenarioStore store_;
  std::map<std::string, MissingRecord> missing_records_;
  bool is_repaired_ = false;
  // The control nodes whose index has been requested, and read, since the
  // start.
  std::set<NodeIndex> requested_peers_;
  std::set<NodeIndex> read_peers_;
  bool is_copying_ = false;
  std::string last_copied_id_;
  NodeIndex last_repair_peer_ = 0;
  Time next_repair_time_ = 0;
};

}  // namespace twinwarp
