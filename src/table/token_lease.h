#pragma once

#include <memory>
#include <vector>

#include "rpc/call_batcher.h"
#include "table/table_keys.h"
#include "table/voter_table.h"

namespace twinwarp {

// For this long after a node has begun to copy the voters' tokens, it accepts
// readings without asking them again. A revocation waits this long for a node
// that does not respond.
inline constexpr Duration kTokenLeaseDuration = 20 * kSecond;

pb::TableRows read_token_rows(TableStore& store, char prefix = kTokenRowPrefix);

// Keeps the token rows of one node's TableStore current. The lease passes down
// the commit trees, so the voters' work does not grow with the cluster.
class TokenLease {
 public:
  TokenLease(TwinService& twin, const Clock& clock, VoterTable& table);

  // Whether this node has every revocation that has returned.
  bool is_valid() const { return clock_.get_monotonic_time() < expiry_time_; }

  // Succeeds once is_valid() is true.
  void await_lease(const StatusCallback& done);

  // Afterwards this node has every change that had returned before the call.
  // Concurrent calls, also those of a subtree, share one copy.
  void renew_lease(const StatusCallback& done);

  // Copies the row of one token from a majority of the voters, which need no
  // coordinator for that. Only their old disks can hide a revocation.
  void copy_token_row(const std::string& sha256, const StatusCallback& done);

  // Writes `rows` to the voters and sends them to all nodes. Succeeds once each
  // node has them, or `max_wait` has passed.
  void publish_rows(const pb::TableRows& rows, Duration max_wait,
                    const StatusCallback& done);

 private:
  void renew_periodically();
  // These three get a lease from the voters, from those through the relays, and
  // from one parent's own.
  void copy_from_voters(const StatusCallback& done);
  void request_new_copy(Duration timeout, const StatusCallback& done);
  void borrow_lease(const StatusCallback& done);
  // The first reply of `parents` counts.
  void call_parents(const std::vector<PeerRoute>& parents, bool needs_new_copy,
                    Duration timeout, const StatusCallback& done);
  void extend_lease(Time expiry_time);

  TwinService& twin_;
  const Clock& clock_;
  VoterTable& table_;
  // Monotonic time, which includes suspensions.
  Time expiry_time_ = kMinTime;
  std::vector<std::shared_ptr<StatusCallback>> waiters_;
  // Calls request_new_copy.
  CallBatcher<pb::Empty, pb::Empty> new_copies_;
  // Selects the parent.
  std::size_t failure_count_ = 0;
};

}  // namespace twinwarp
