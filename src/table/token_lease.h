#pragma once

#include <memory>
#include <vector>

#include "table/voter_table.h"

namespace twinwarp {

// For this long after a node has begun to copy the voters' tokens, it accepts
// readings without asking them again. A revocation waits this long for a node
// that does not respond.
inline constexpr Duration kTokenLeaseDuration = 20 * kSecond;

pb::TableRows read_token_rows(TableStore& store);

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
  void renew_lease(const StatusCallback& done);

  // Writes `rows` to the voters and sends them to all nodes. Succeeds once each
  // node has them, or `max_wait` has passed.
  void publish_rows(const pb::TableRows& rows, Duration max_wait,
                    const StatusCallback& done);

 private:
  void renew_periodically();
  // Asks a parent, or the voters if there is none. See TokenLeaseRequest for
  // `needs_new_copy`.
  void request_lease(bool needs_new_copy, const StatusCallback& done);
  // Has the effect of renew_lease, but concurrent calls share one request.
  void await_new_copy(const StatusCallback& done);
  void request_new_copy();
  void extend_lease(Time expiry_time);

  TwinService& twin_;
  const Clock& clock_;
  VoterTable& table_;
  // Monotonic time, which includes suspensions.
  Time expiry_time_ = kMinTime;
  std::vector<std::shared_ptr<StatusCallback>> waiters_;
  // Those that wait for the next request_new_copy.
  std::vector<StatusCallback> copy_waiters_;
  bool is_copy_requested_ = false;
  // Selects the parent.
  std::size_t failure_count_ = 0;
};

}  // namespace twinwarp
