#include "table/token_lease.h"

#include <algorithm>
#include <array>
#include <memory>

#include "cluster/voter_set.h"
#include "placement/placement.h"
#include "placement/tree.h"
#include "rpc/hedged_call.h"
#include "rpc/retry.h"
#include "storage/file_bytes.h"
#include "table/table_keys.h"

namespace twinwarp {
namespace {

constexpr Duration kLeaseRenewalInterval = kSecond;
constexpr Duration kLeaseWaitTimeout = 2500 * kMillisecond;
constexpr Duration kLeaseRetryDelay = 20 * kMillisecond;
constexpr RetryPolicy kLeaseRetryPolicy = {.max_delay = 100 * kMillisecond};
constexpr Duration kTokenWriteTimeout = 2500 * kMillisecond;
// The holder's share of kTokenLeaseDuration. The rest is for clocks that run at
// different rates.
constexpr Duration kHeldLeaseDuration = kTokenLeaseDuration / 10 * 9;

std::uint64_t compute_rows_digest(const pb::TableRows& rows) {
  return hash_bytes(rows.SerializeAsString());
}

absl::Status create_lease_error() {
  return absl::UnavailableError(
      "this node cannot renew its lease on the tokens");
}

}  // namespace

pb::TableRows read_token_rows(TableStore& store, char prefix) {
  pb::TableRows rows;
  const std::string end = get_prefix_end(prefix);
  for (std::string begin = {prefix}; begin != end;) {
    const pb::TableWindow window = store.read_window(begin, end);
    rows.mutable_rows()->MergeFrom(window.rows());
    begin = window.end();
  }
  return rows;
}

TokenLease::TokenLease(TwinService& twin, const Clock& clock, VoterTable& table)
    : twin_(twin),
      clock_(clock),
      table_(table),
      new_copies_(table.get_tasks(),
                  {.send_batch =
                       [this](const pb::Empty&, Duration timeout, auto done) {
                         request_new_copy(
                             timeout, [done](const absl::Status& status) {
                               status.ok() ? done(pb::Empty()) : done(status);
                             });
                       },
                   .merge_request = [](const auto&, auto&) { return true; },
                   .create_timeout_error = create_lease_error}) {
  table.get_tasks().schedule_timer(0, [this] { renew_periodically(); });
  twin.get_messenger()
      .register_service<pb::TokenLeaseRequest, pb::TokenLeaseReply>(
          [this](Peer, pb::TokenLeaseRequest& request,
                 const Callback<pb::TokenLeaseReply>& reply) {
            const auto lend_lease = [=, this](const absl::Status& status) {
              if (!status.ok()) return reply(status);
              pb::TokenLeaseReply result;
              result.set_duration(expiry_time_ - clock_.get_monotonic_time());
              *result.mutable_rows() = read_token_rows(table_.get_store());
              if (compute_rows_digest(result.rows()) == request.known_digest())
                result.clear_rows();
              reply(std::move(result));
            };
            request.needs_new_copy() ? renew_lease(lend_lease)
                                     : await_lease(lend_lease);
          });
}

void TokenLease::await_lease(const StatusCallback& done) {
  if (is_valid()) return done(absl::OkStatus());
  const auto waiter = std::make_shared<StatusCallback>(done);
  waiters_.push_back(waiter);
  table_.get_tasks().schedule_timer(kLeaseWaitTimeout, [this, waiter] {
    if (std::erase(waiters_, waiter) == 0) return;
    (*waiter)(create_lease_error());
  });
}

void TokenLease::extend_lease(Time expiry_time) {
  expiry_time_ = std::max(expiry_time_, expiry_time);
  if (!is_valid()) return;
  for (const auto& waiter : std::exchange(waiters_, {}))
    (*waiter)(absl::OkStatus());
}

void TokenLease::renew_lease(const StatusCallback& done) {
  run_with_retries<pb::Empty>(
      table_.get_tasks(),
      RetrySchedule(kLeaseRetryPolicy,
                    table_.get_tasks().get_running_time() + kLeaseWaitTimeout),
      [this](Duration timeout, int, Callback<pb::Empty> finish) {
        new_copies_.submit_request({}, timeout, std::move(finish));
      },
      [done](const absl::StatusOr<pb::Empty>& result) {
        done(result.status());
      });
}

void TokenLease::request_new_copy(Duration timeout,
                                  const StatusCallback& done) {
  if (twin_.get_configuration().epoch() == 0)
    return done(absl::UnavailableError("this node has no epoch yet"));
  const std::vector<PeerRoute> relays = table_.list_relays();
  if (relays.empty()) return copy_from_voters(done);
  call_parents(relays, /*needs_new_copy=*/true, timeout, done);
}

void TokenLease::borrow_lease(const StatusCallback& done) {
  const std::vector<NodeIndex> parents =
      find_tree_position(twin_.get_configuration(), twin_.get_node_index())
          .parents;
  if (parents.empty()) return copy_from_voters(done);
  call_parents({parents[failure_count_ % parents.size()]},
               /*needs_new_copy=*/false, kLeaseRenewalInterval, done);
}

void TokenLease::call_parents(const std::vector<PeerRoute>& parents,
                              bool needs_new_copy, Duration timeout,
                              const StatusCallback& done) {
  pb::TokenLeaseRequest request;
  request.set_needs_new_copy(needs_new_copy);
  request.set_known_digest(
      compute_rows_digest(read_token_rows(table_.get_store())));
  send_hedged_call<pb::TokenLeaseReply>(
      twin_.get_messenger(), parents, request, timeout,
      [this, done, request_time = clock_.get_monotonic_time()](
          const absl::StatusOr<RoutedReply<pb::TokenLeaseReply>>& result) {
        if (result.ok()) {
          const pb::TokenLeaseReply& reply = result->reply;
          if (reply.has_rows())
            table_.get_store().merge_rows(reply.rows().rows());
          extend_lease(request_time + reply.duration());
        }
        if (!result.ok() || !is_valid()) ++failure_count_;
        done(result.status());
      });
}

void TokenLease::copy_from_voters(const StatusCallback& done) {
  // publish_rows does not know a node before it is a member.
  const bool is_member =
      find_member(twin_.get_configuration(), twin_.get_node_index()) != nullptr;
  const Time expiry_time =
      is_member ? clock_.get_monotonic_time() + kHeldLeaseDuration : kMinTime;
  table_.copy_rows({kTokenRowPrefix}, get_prefix_end(kTokenRowPrefix),
                   [this, expiry_time, done](const absl::Status& status) {
                     if (status.ok()) extend_lease(expiry_time);
                     done(status);
                   });
}

void TokenLease::renew_periodically() {
  const auto schedule_renewal = [this](const absl::Status& status) {
    table_.get_tasks().schedule_timer(
        status.ok() && is_valid() ? kLeaseRenewalInterval : kLeaseRetryDelay,
        [this] { renew_periodically(); });
  };
  // A revocation that is in progress may not have reached the parent. It may
  // not know this node, or have the confirmation of a disk that is lost.
  if (expiry_time_ == kMinTime) return renew_lease(schedule_renewal);
  borrow_lease(schedule_renewal);
}

void TokenLease::copy_token_row(const std::string& sha256,
                                const StatusCallback& done) {
  pb::TableRead read;
  read.set_begin(kTokenRowPrefix + sha256);
  read.set_end(read.begin() + '\0');
  const VoterSet voters(twin_.get_genesis());
  // Of the failures and of the successes. Only one can reach the quorum size.
  const auto counts = std::make_shared<std::array<std::uint32_t, 2>>();
  for (const NodeIndex voter : voters) {
    twin_.get_messenger().call_peer<pb::TableWindow>(
        voter, Lane::kLive, read, kLeaseRenewalInterval,
        [=, this](const absl::StatusOr<pb::TableWindow>& window) {
          if (window.ok()) table_.get_store().merge_rows(window->rows());
          if (++counts->at(window.ok() ? 1 : 0) == voters.get_quorum_size())
            done(window.status());
        });
  }
}

void TokenLease::publish_rows(const pb::TableRows& rows, Duration max_wait,
                              const StatusCallback& done) {
  table_.write_rows(
      rows, kTokenWriteTimeout, [=, this](const absl::Status& status) {
        if (!status.ok()) return done(status);
        // The write has confirmed these members.
        const auto& members = twin_.get_configuration().members();
        const auto pending_count = std::make_shared<int>(members.size());
        table_.get_tasks().schedule_timer(max_wait, [pending_count, done] {
          if (std::exchange(*pending_count, 0) > 0) done(absl::OkStatus());
        });
        for (const pb::Member& member : members) {
          table_.send_rows(
              member.index(), rows, kTokenLeaseDuration,
              [pending_count, done](const absl::Status& sent) {
                if (sent.ok() && *pending_count > 0 && --*pending_count == 0)
                  done(absl::OkStatus());
              });
        }
      });
}

}  // namespace twinwarp
