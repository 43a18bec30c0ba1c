#pragma once

#include <string>
#include <vector>

#include "base/clock.h"
#include "base/task_queue.h"
#include "table/table_store.h"
#include "table/voter_call_batcher.h"
#include "twin/twin_service.h"

namespace twinwarp {

// A sorted table of which each voter has a copy. A row is never deleted, and
// its version only grows, so copies merge in any order. All calls and callbacks
// are on the protocol thread. See journal/tokens-and-audit-log.md.
class VoterTable {
 public:
  // Must be constructed before `twin` handles a message.
  VoterTable(TwinService& twin, const Clock& clock, TableStore& store);

  void tick() { tasks_.run_due_timers(); }
  TaskQueue& get_tasks() { return tasks_; }
  TableStore& get_store() { return store_; }

  // Succeeds once `rows` are durable on a quorum of voters. Retries for
  // `timeout`.
  void write_rows(const pb::TableRows& rows, Duration timeout,
                  const StatusCallback& done);

  // The same through list_relays, which merge the rows of their subtrees. It
  // does not confirm this node's epoch.
  void forward_rows(const pb::TableRows& rows, Duration timeout,
                    const StatusCallback& done);
  // Returns this node's parents in the commit trees, or none if it is a voter
  // or a child of the root. At most 15 nodes then call the voters for clients.
  std::vector<PeerRoute> list_relays() const;

  // Succeeds once `rows` are durable on `node`, which need not be a voter.
  void send_rows(NodeIndex node, const pb::TableRows& rows, Duration timeout,
                 const StatusCallback& done);

  // These observe every write that had succeeded before the call.
  void read_window(const std::string& begin, const std::string& end,
                   const Callback<pb::TableWindow>& done);
  // Merges the keys in [begin, end) into this node's store. After a failure,
  // that has the rows of the voters that responded.
  void copy_rows(const std::string& begin, const std::string& end,
                 const StatusCallback& done);

 private:
  // For write_rows and copy_rows, which usually transfer a few rows.
  Lane get_request_lane() const;
  void send_forwarded_rows(const pb::TableRows& rows, Duration timeout,
                           const Callback<pb::Empty>& done);
  // Retries `attempt` for `timeout`.
  void retry_write(
      Duration timeout,
      const std::function<void(Duration, Callback<pb::Empty>)>& attempt,
      const StatusCallback& done);
  // Like copy_rows for the first window. Returns its end.
  void copy_window(Lane lane, const std::string& begin, const std::string& end,
                   const Callback<std::string>& done);
  // Retries, and returns the smallest end of the windows that `merge` got.
  void read_from_voters(
      Lane lane, const pb::TableRead& read,
      const std::function<void(const pb::TableWindow&)>& merge,
      const Callback<std::string>& done);
  // Copies what this voter lacks from `begin` on, and repeats that forever.
  void repair_rows(const std::string& begin);

  TwinService& twin_;
  TableStore& store_;
  TaskQueue tasks_;
  VoterCallBatcher<pb::TableRows, pb::Empty> writes_;
  VoterCallBatcher<pb::TableRead, pb::TableWindow> reads_;
  CallBatcher<pb::TableRows, pb::Empty> forwarded_writes_;
  // The keys before it are repaired; see TableWindow.
  std::string repaired_end_;
};

}  // namespace twinwarp
