#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "api/access/token_table.h"
#include "base/lifetime.h"
#include "http/router.h"
#include "table/table_outbox.h"
#include "table/token_lease.h"

namespace twinwarp {

// What precedes the handler of a request on a node of a cluster: the check that
// its token is not revoked, and its entry in the audit log.
class AccessService {
 public:
  // `tokens` is null on a cluster without credentials. `incarnation` is unique.
  AccessService(TwinService& twin, const Clock& clock, VoterTable& table,
                Storage& storage, TokenTable* tokens,
                std::uint64_t incarnation);

  VoterTable& get_table() const { return table_; }
  // Both are null without credentials.
  TokenTable* get_tokens() const { return tokens_; }
  TokenLease* get_lease() { return lease_ ? &*lease_ : nullptr; }

  bool is_revoked(const SharedToken& token) const {
    return token && !tokens_->find_token(token->sha256);
  }
  bool has_current_tokens() const { return !lease_ || lease_->is_valid(); }

  // Whether admit_request has anything to wait for or to refuse.
  bool needs_admission(const Route& route, const HttpRequest& request) const;

  // Either answers through `responder`, or calls `handle` with the responder
  // that the handler must use. `handle` must keep `request` alive.
  void admit_request(const Route& route, const HttpRequest& request,
                     const Responder& responder,
                     const std::function<void(const Responder&)>& handle);

  // For a request that arrived before the cluster existed, or that was refused
  // before its admission.
  void record_request(const HttpRequest& request, int status);

  // For a row of the voters' table.
  std::string create_unique_key(char prefix);

 private:
  struct PendingEntry {
    pb::TableRow create_row() const;

    std::string key;
    pb::AuditEntry entry;
  };

  void confirm_token(const Route& route, const SharedToken& token,
                     const Responder& responder,
                     const std::function<void(const Responder&)>& handle);
  // Calls `fail` if this node loses its quorum before `step_count` is 0.
  void watch_quorum(const std::shared_ptr<int>& step_count,
                    const StatusCallback& fail);
  void await_cluster_time(const StatusCallback& done, Duration timeout);
  PendingEntry create_entry(const HttpRequest& request);
  void write_entry(const PendingEntry& pending, Duration timeout,
                   const StatusCallback& done);
  // Nothing waits for this write.
  void record_status(PendingEntry pending, int status);

  TwinService& twin_;
  const Clock& clock_;
  VoterTable& table_;
  // Has the entries of the requests that have run without the voters.
  TableOutbox outbox_;
  TokenTable* const tokens_;
  const std::uint64_t incarnation_;
  std::optional<TokenLease> lease_;
  std::uint64_t entry_count_ = 0;
  const Lifetime lifetime_;
};

}  // namespace twinwarp
