#include "replication/replica_installer.h"

#include <utility>

namespace twinwarp {

ReplicaInstaller::ReplicaInstaller(RecoveryClient& client, LpIndex lp,
                                   InstallationPlan plan, StatusCallback done)
    : client_(client), lp_(lp), plan_(std::move(plan)), done_(std::move(done)) {
  if (!plan_.sources.empty()) {
    client.get_transfer_permits().acquire_permit([this] { start_source(); });
    return;
  }
  TWINWARP_CHECK(!plan_.needs_history);
  pb::InstallRequest request;
  request.set_tail(std::move(plan_.initial_tail));
  request.set_is_last_page(true);
  const Lane lane = request.tail().empty() ? Lane::kLive : Lane::kBulk;
  client.call_replica<pb::Empty>(
      lp, client.get_address(plan_.node), lane, std::move(request),
      [this](const absl::StatusOr<pb::Empty>& reply) {
        done_(reply.status());
      });
}

void ReplicaInstaller::start_source() {
  const bool includes_history = plan_.needs_history && source_index_ == 0;
  pb::ReadingKey first_key;
  first_key.set_time(
      includes_history ? kMinTime : client_.get_directive().commit_time() + 1);
  fetch_page(first_key, includes_history);
}

void ReplicaInstaller::fetch_page(const pb::ReadingKey& first_key,
                                  bool includes_history) {
  ++pending_count_;
  pb::TailRequest request;
  request.set_includes_history(includes_history);
  if (history_cursor_) *request.mutable_history_cursor() = *history_cursor_;
  *request.mutable_first_key() = first_key;
  *request.mutable_known_runs() = plan_.known_runs;
  request.set_max_reading_count(client_.get_page_size());
  client_.call_replica<pb::TailReply>(
      lp_, plan_.sources[source_index_], Lane::kBulk, std::move(request),
      [this](absl::StatusOr<pb::TailReply> page) {
        if (page.ok()) {
          install_page(*std::move(page));
        } else {
          fetch_status_ = page.status();
          --pending_count_;
        }
        advance_transfer();
      });
}

void ReplicaInstaller::install_page(pb::TailReply page) {
  pb::InstallRequest request;
  page.mutable_history()->swap(history_cursor_ ? *request.mutable_history_page()
                                               : *request.mutable_tail());
  history_cursor_.reset();
  if (page.has_next_history_cursor())
    history_cursor_ = page.next_history_cursor();
  if (!request.tail().empty()) {
    request.set_keeps_readings(plan_.keeps_readings);
    *request.mutable_epoch_ends() = client_.get_plan().next().epoch_ends();
  }
  request.mutable_readings()->Swap(page.mutable_readings());
  request.set_page_index(page_count_++);
  request.set_is_last_page(!page.has_next_key() &&
                           source_index_ + 1 == plan_.sources.size());
  client_.call_replica<pb::Empty>(
      lp_, client_.get_address(plan_.node), Lane::kBulk, std::move(request),
      [this](const absl::StatusOr<pb::Empty>& reply) {
        TWINWARP_CHECK(reply.ok());
        --pending_count_;
        advance_transfer();
      });
  if (page.has_next_key()) next_key_ = page.next_key();
}

void ReplicaInstaller::advance_transfer() {
  constexpr std::uint32_t kMaxPendingCount = 2;
  if (next_key_ && pending_count_ < kMaxPendingCount) {
    fetch_page(*std::exchange(next_key_, std::nullopt),
               history_cursor_.has_value());
  }
  if (pending_count_ > 0) return;
  if (fetch_status_.ok() && ++source_index_ < plan_.sources.size()) {
    return start_source();
  }
  finish_transfer(fetch_status_);
}

void ReplicaInstaller::finish_transfer(const absl::Status& status) {
  client_.get_transfer_permits().release_permit();
  done_(status);
}

}  // namespace twinwarp
