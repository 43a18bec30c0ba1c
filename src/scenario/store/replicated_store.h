#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/voter_set.h"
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

  // Succeeds once `record` is durable here and on a majority. A node refuses a
  // final record whose epoch is below one that fence_stores has passed to it.
  void write_record(const pb::ScenarioRecord& record, StatusCallback done);

  // Returns the newest version known here, or fails with kNotFound.
  void read_record(const pb::ScenarioRead& read,
                   Callback<pb::ScenarioRecord> done);

  // Fails with kUnavailable if a newer version has yet to be copied.
  absl::StatusOr<pb::ScenarioRecord> find_local_record(
      const pb::ScenarioRead& read);

  // Fetches the indexes of all control nodes that respond, which must be a
  // majority. Afterwards read_record observes every write that succeeded before
  // this call. Waiting for all matters: a node may answer from an empty disk.
  void synchronize_indexes(StatusCallback done);

  // Like synchronize_indexes, and makes those nodes refuse the final records of
  // earlier epochs. Returns the scenarios whose newest version is final and on
  // a majority.
  void fence_stores(std::uint64_t epoch, Callback<std::set<std::string>> done);

  bool contains_record(const std::string& id) const {
    return store_.get_index().contains(id) || missing_records_.contains(id);
  }

  // Whether any known record of the scenario is not tentative.
  bool is_accepted(const std::string& id) const;

  // Of several ids, returns the one with the highest version.
  std::optional<std::string> find_id_with_suffix(
      const std::string& suffix) const;

  // Whether any known record of the scenario has a final state.
  bool is_finished(const std::string& id) const;

  // Returns the accepted scenarios that no known record shows as finished.
  std::vector<std::string> list_unfinished_ids() const;

  // Returns the highest ids of accepted scenarios, in decreasing order. Unless
  // `before_id` is empty, they are below it.
  std::vector<std::string> list_ids(std::size_t limit,
                                    const std::string& before_id) const;

 private:
  // A record that `holder` has in a higher version than this node.
  struct MissingRecord {
    RecordVersion version;
    NodeIndex holder = 0;
  };

  using Indexes = std::map<NodeIndex, pb::ScenarioIndex>;

  // Returns the highest known one.
  std::optional<RecordVersion> find_version(const std::string& id) const;
  void register_calls();
  absl::Status check_epoch(const pb::ScenarioRecord& record) const;
  // Unless `is_complete`, an index that equals the local one has no entries.
  void fetch_index(NodeIndex peer, bool is_complete,
                   Callback<pb::ScenarioIndex> done);
  void fetch_indexes(bool is_complete, Callback<Indexes> done);
  void merge_index(NodeIndex peer, const pb::ScenarioIndex& index);
  void fetch_record(const std::string& id, StatusCallback done);
  // After a restart, the disk may lack any record that the peers have.
  void repair_after_restart();
  void copy_next_record();
  absl::StatusOr<pb::ScenarioRecord> read_local_record(
      const pb::ScenarioRead& read);

  const ScenarioContext& context_;
  const VoterSet voters_;
  ScenarioStore store_;
  std::map<std::string, MissingRecord> missing_records_;
  bool is_repaired_ = false;
  // Not stored: after a restart, the indexes of the peers restore it.
  std::uint64_t promised_epoch_ = 0;
  bool has_read_all_peers_ = false;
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
