#pragma once

#include <memory>
#include <vector>

#include "api/access/token_table.h"
#include "table/voter_table.h"

namespace twinwarp {

// For this long after a node has begun to copy the voters' tokens, it accepts
// readings without asking them again. A revocation waits this long for a node
// that does not respond.
inline constexpr Duration kTokenLeaseDuration = 20 * kSecond;

// Passes the token rows of `store` to `tokens`, now and whenever they change.
void feed_token_table(TableStore& store, TokenTable& tokens);

// Keeps one node's TokenTable current; see feed_token_table. The lease passes
// down the commit trees, so the voters' work does not grow with the cluster.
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
  void borrow_lease(NodeIndex parent, const StatusCallback& done);
  void extend_lease(Time expiry_time);

  TwinService& twin_;
  const Clock& clock_;
  VoterTable& table_;
  // Monotonic time, which includes suspensions.
  Time expiry_time_ = kMinTime;
  std::vector<std::shared_ptr<StatusCallback>> waiters_;
  // Selects the parent.
  std::size_t failure_count_ = 0;
};

}  // namespace twinwarp
