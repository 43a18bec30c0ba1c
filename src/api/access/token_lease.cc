#include "api/access/token_lease.h"

#include <algorithm>
#include <memory>

#include "table/table_keys.h"

namespace twinwarp {
namespace {

constexpr Duration kLeaseRenewalInterval = 2 * kSecond;
constexpr Duration kLeaseRetryDelay = 20 * kMillisecond;
constexpr Duration kTokenWriteTimeout = 2500 * kMillisecond;
// The holder's share of kTokenLeaseDuration. The rest is for clocks that run at
// different rates.
constexpr Duration kHeldLeaseDuration = kTokenLeaseDuration / 10 * 9;

}  // namespace

void feed_token_table(TableStore& store, TokenTable& tokens) {
  const std::string end = get_prefix_end(kTokenRowPrefix);
  for (std::string begin = {kTokenRowPrefix}; begin != end;) {
    const pb::TableWindow window = store.read_window(begin, end);
    for (const pb::TableRow& row : window.rows()) tokens.merge_row(row);
    begin = window.end();
  }
  store.set_row_listener(std::bind_front(&TokenTable::merge_row, &tokens));
}

TokenLease::TokenLease(TwinService& twin, const Clock& clock, VoterTable& table)
    : twin_(twin), clock_(clock), table_(table) {
  table.get_tasks().schedule_timer(0, [this] { renew_periodically(); });
}

void TokenLease::renew_lease(const StatusCallback& done) {
  // publish_rows does not know a node before it is a member.
  const bool is_member = std::cmp_less(
      twin_.get_node_index(), twin_.get_configuration().members_size());
  const Time expiry_time =
      is_member ? clock_.get_monotonic_time() + kHeldLeaseDuration : kMinTime;
  table_.copy_rows({kTokenRowPrefix}, get_prefix_end(kTokenRowPrefix),
                   [this, expiry_time, done](const absl::Status& status) {
                     if (status.ok())
                       expiry_time_ = std::max(expiry_time_, expiry_time);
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
  renew_lease([this, schedule_renewal](const absl::Status& status) {
    schedule_renewal(status.ok() && is_valid() ? kLeaseRenewalInterval
                                               : kLeaseRetryDelay);
  });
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
