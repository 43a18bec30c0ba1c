#include "api/access/token_lease.h"

#include <algorithm>
#include <memory>

#include "placement/tree.h"
#include "storage/file_bytes.h"
#include "table/table_keys.h"

namespace twinwarp {
namespace {

constexpr Duration kLeaseRenewalInterval = kSecond;
constexpr Duration kLeaseWaitTimeout = 2500 * kMillisecond;
constexpr Duration kLeaseRetryDelay = 20 * kMillisecond;
constexpr Duration kTokenWriteTimeout = 2500 * kMillisecond;
// The holder's share of kTokenLeaseDuration. The rest is for clocks that run at
// different rates.
constexpr Duration kHeldLeaseDuration = kTokenLeaseDuration / 10 * 9;

pb::TableRows read_token_rows(TableStore& store) {
  pb::TableRows rows;
  const std::string end = get_prefix_end(kTokenRowPrefix);
  for (std::string begin = {kTokenRowPrefix}; begin != end;) {
    const pb::TableWindow window = store.read_window(begin, end);
    rows.mutable_rows()->MergeFrom(window.rows());
    begin = window.end();
  }
  return rows;
}

std::uint64_t compute_rows_digest(const pb::TableRows& rows) {
  return hash_bytes(rows.SerializeAsString());
}

}  // namespace

void feed_token_table(TableStore& store, TokenTable& tokens) {
  const pb::TableRows rows = read_token_rows(store);
  for (const pb::TableRow& row : rows.rows()) tokens.merge_row(row);
  store.set_row_listener(std::bind_front(&TokenTable::merge_row, &tokens));
}

TokenLease::TokenLease(TwinService& twin, const Clock& clock, VoterTable& table)
    : twin_(twin), clock_(clock), table_(table) {
  table.get_tasks().schedule_timer(0, [this] { renew_periodically(); });
  twin.get_messenger()
      .register_service<pb::TokenLeaseRequest, pb::TokenLeaseReply>(
          [this](Peer, pb::TokenLeaseRequest& request,
                 const Callback<pb::TokenLeaseReply>& reply) {
            await_lease([=, this](const absl::Status& status) {
              if (!status.ok()) return reply(status);
              pb::TokenLeaseReply result;
              result.set_duration(expiry_time_ - clock_.get_monotonic_time());
              *result.mutable_rows() = read_token_rows(table_.get_store());
              if (compute_rows_digest(result.rows()) == request.known_digest())
                result.clear_rows();
              reply(std::move(result));
            });
          });
}

void TokenLease::await_lease(const StatusCallback& done) {
  if (is_valid()) return done(absl::OkStatus());
  const auto waiter = std::make_shared<StatusCallback>(done);
  waiters_.push_back(waiter);
  table_.get_tasks().schedule_timer(kLeaseWaitTimeout, [this, waiter] {
    if (std::erase(waiters_, waiter) == 0) return;
    (*waiter)(absl::UnavailableError(
        "this node cannot renew its lease on the tokens"));
  });
}

void TokenLease::extend_lease(Time expiry_time) {
  expiry_time_ = std::max(expiry_time_, expiry_time);
  if (!is_valid()) return;
  for (const auto& waiter : std::exchange(waiters_, {}))
    (*waiter)(absl::OkStatus());
}

void TokenLease::borrow_lease(NodeIndex parent, const StatusCallback& done) {
  pb::TokenLeaseRequest request;
  request.set_known_digest(
      compute_rows_digest(read_token_rows(table_.get_store())));
  twin_.get_messenger().call_peer<pb::TokenLeaseReply>(
      parent, Lane::kLive, request, kLeaseRenewalInterval,
      [this, done, request_time = clock_.get_monotonic_time()](
          const absl::StatusOr<pb::TokenLeaseReply>& reply) {
        if (reply.ok()) {
          if (reply->has_rows())
            table_.get_store().merge_rows(reply->rows().rows());
          extend_lease(request_time + reply->duration());
        }
        done(reply.status());
      });
}

void TokenLease::renew_lease(const StatusCallback& done) {
  // publish_rows does not know a node before it is a member.
  const bool is_member = std::cmp_less(
      twin_.get_node_index(), twin_.get_configuration().members_size());
  const Time expiry_time =
      is_member ? clock_.get_monotonic_time() + kHeldLeaseDuration : kMinTime;
  table_.copy_rows({kTokenRowPrefix}, get_prefix_end(kTokenRowPrefix),
                   [this, expiry_time, done](const absl::Status& status) {
                     if (status.ok()) extend_lease(expiry_time);
                     done(status);
                   });
}

void TokenLease::renew_periodically() {
  const auto schedule_renewal = [this](Duration delay) {
    table_.get_tasks().schedule_timer(delay, [this] { renew_periodically(); });
  };
  // Without an epoch no renewal can succeed.
  if (twin_.get_configuration().epoch() == 0)
    return schedule_renewal(kLeaseRetryDelay);
  const auto finish_renewal = [this,
                               schedule_renewal](const absl::Status& status) {
    if (status.ok() && is_valid())
      return schedule_renewal(kLeaseRenewalInterval);
    ++failure_count_;
    schedule_renewal(kLeaseRetryDelay);
  };
  const NodeIndex self = twin_.get_node_index();
  const std::vector<NodeIndex> parents =
      find_tree_position(twin_.get_configuration(), self).parents;
  // A revocation that is in progress may not know an added node, and may not
  // have reached its parent.
  const bool is_new =
      self >= twin_.get_genesis().node_count() && expiry_time_ == kMinTime;
  if (parents.empty() || is_new) return renew_lease(finish_renewal);
  borrow_lease(parents[failure_count_ % parents.size()], finish_renewal);
}

void TokenLease::publish_rows(const pb::TableRows& rows, Duration max_wait,
                              const StatusCallback& done) {
  table_.write_rows(
      rows, kTokenWriteTimeout, [=, this](const absl::Status& status) {
        if (!status.ok()) return done(status);
        // The write has confirmed these members.
        const auto node_count =
            static_cast<NodeIndex>(twin_.get_configuration().members_size());
        const auto pending_count = std::make_shared<NodeIndex>(node_count);
        table_.get_tasks().schedule_timer(max_wait, [pending_count, done] {
          if (std::exchange(*pending_count, 0) > 0) done(absl::OkStatus());
        });
        for (NodeIndex node = 0; node < node_count; ++node) {
          table_.send_rows(
              node, rows, kTokenLeaseDuration,
              [pending_count, done](const absl::Status& sent) {
                if (sent.ok() && *pending_count > 0 && --*pending_count == 0)
                  done(absl::OkStatus());
              });
        }
      });
}

}  // namespace twinwarp
