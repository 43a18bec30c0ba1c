#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/lifetime.h"
#include "scenario/store/replicated_store.h"

namespace twinwarp {

// Makes all schedulers agree on the final record of each scenario. This is
// single-decree Paxos, with the scheduler's epoch as the ballot of all
// scenarios. A record is *chosen* once a majority has it from one epoch, and
// only then may it be reported. See journal/scenario-store.md.
class RecordFinalizer {
 public:
  explicit RecordFinalizer(ReplicatedStore& store) : store_(store) {}

  // Synchronizes the store, and deposes the schedulers of earlier epochs.
  // Requires: this node is the scheduler of `epoch`.
  void begin_epoch(std::uint64_t epoch, StatusCallback done);
  // Of the last begin_epoch that has succeeded, or 0.
  std::uint64_t get_epoch() const { return epoch_; }

  // The functions below require that begin_epoch has succeeded.

  // Returns the chosen record, which is `proposal` unless another final record
  // may have been chosen. May be repeated after a failure.
  void finalize_record(pb::ScenarioRecord proposal,
                       Callback<pb::ScenarioRecord> done);

  // Like that of ReplicatedStore, but a final record is a chosen one.
  void read_record(const pb::ScenarioRead& read,
                   Callback<pb::ScenarioRecord> done);
  // Likewise, but fails with kUnavailable instead of waiting.
  absl::StatusOr<pb::ScenarioRecord> find_local_record(
      const pb::ScenarioRead& read);

 private:
  bool is_undecided(const std::string& id) const {
    return store_.is_finished(id) && !chosen_ids_.contains(id);
  }
  // Proposes the newest final record that the store knows.
  void propose_stored_record(const std::string& id,
                             Callback<pb::ScenarioRecord> done);
  void propose_record(pb::ScenarioRecord record,
                      Callback<pb::ScenarioRecord> done);

  ReplicatedStore& store_;
  std::uint64_t epoch_ = 0;
  std::set<std::string> chosen_ids_;
  // Those of epoch_ that are not known to be chosen. An epoch proposes only one
  // record for each scenario.
  std::map<std::string, pb::ScenarioRecord> proposals_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
