#include "late_archive/late_archive.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/control.pb.h"
#include "cluster/settings.h"
#include "cluster/voter_set.h"
#include "placement/placement.h"
#include "rpc/retry.h"

namespace twinwarp {
namespace {

constexpr std::size_t kBlockReadingCount = 4096;
// A current source has few late readings, and its next watermark may wait for
// the response. A backlog waits for the merges instead of repeating a request.
constexpr Duration kMinWriteTimeout = 500 * kMillisecond;
constexpr Duration kWriteTimeoutPerReading = 500 * kMicrosecond;
constexpr Duration kDelegateTimeout = 150 * kMillisecond;
constexpr Duration kReadTimeout = 2500 * kMillisecond;
constexpr Duration kRepairInterval = 20 * kSecond;
constexpr Duration kRepairRetryDelay = 50 * kMillisecond;

std::vector<NodeIndex> list_voters(const pb::Genesis& genesis) {
  const VoterSet voters(genesis);
  return {voters.begin(), voters.end()};
}

StatusCallback reply_with_status(Callback<pb::Empty> reply) {
  return [reply = std::move(reply)](const absl::Status& status) {
    reply(status.ok() ? absl::StatusOr<pb::Empty>(pb::Empty()) : status);
  };
}

}  // namespace

struct LateArchive::Attempt {
  void finish_attempt(const absl::Status& status) {
    if (done) std::exchange(done, nullptr)(status);
  }

  StatusCallback done;
  std::size_t success_count = 0;
  std::size_t failure_count = 0;
};

struct LateArchive::WindowRead {
  void add_reply(NodeIndex voter, pb::LatePageReply reply) {
    unread_voters.erase(voter);
    repaired_count += reply.is_repaired() ? 1 : 0;
    const std::string& key = reply.page().key();
    if (!reply.has_page() ||
        std::ranges::count(window.pages(), key, &pb::LateBlock::key) > 0) {
      return;
    }
    *window.mutable_end() =
        pack_position(std::min(unpack_position(window.end()),
                               LateBlockId::parse_key(key).range.get_end()));
    *window.add_pages() = std::move(*reply.mutable_page());
  }

  std::uint64_t epoch = 0;
  Callback<pb::LateWindow> done;
  std::set<NodeIndex> unread_voters;
  std::size_t ended_call_count = 0;
  std::size_t repaired_count = 0;
  pb::LateWindow window;
};

LateArchive::LateArchive(TwinService& twin, const Clock& clock,
                         Storage& storage, BackgroundRunner run_in_background)
    : twin_(twin),
      voters_(list_voters(twin.get_genesis())),
      tasks_(clock),
      store_(storage, tasks_, std::move(run_in_background)),
      batcher_(tasks_, [this](const pb::LateBlock& block, StatusCallback done) {
        write_block(block, kMinWriteTimeout, std::move(done));
      }) {
  if (std::ranges::count(voters_, twin.get_node_index()) == 0) return;
  register_calls();
  twin.set_missing_record_count(1, ReplicatedTable::kLateArchive);
  repair_pages(0);
}

void LateArchive::register_calls() {
  twin_.get_messenger().register_service<pb::LateBlock, pb::Empty>(
      [this](Peer, pb::LateBlock& block, const Callback<pb::Empty>& reply) {
        if (absl::Status status = store_.check_admission(block); !status.ok())
          return reply(std::move(status));
        store_.append_block(std::move(block), [reply] { reply(pb::Empty()); });
      });
  twin_.get_messenger().register_service<pb::DelegatedLateBlock, pb::Empty>(
      [this](Peer, pb::DelegatedLateBlock& request, Callback<pb::Empty> reply) {
        batcher_.add_readings(decode_late_block(request.block()).value(),
                              reply_with_status(std::move(reply)));
      });
  twin_.get_messenger().register_service<pb::LateRead, pb::LatePageReply>(
      [this](Peer, pb::LateRead& read,
             const Callback<pb::LatePageReply>& reply) {
        store_.merge_blocks([this, read, reply, is_repaired = is_repaired_] {
          pb::LatePageReply result;
          result.set_is_repaired(is_repaired);
          if (auto page = store_.read_page(read))
            *result.mutable_page() = *std::move(page);
          reply(std::move(result));
        });
      });
}

void LateArchive::archive_readings(std::vector<Reading> readings,
                                   ArchiveCallback done) {
  write_next_block(
      std::make_shared<Write>(Write{std::move(readings), std::move(done)}));
}

void LateArchive::write_next_block(const std::shared_ptr<Write>& write) {
  auto readings = std::span(write->readings).subspan(write->archived_count);
  if (readings.empty())
    return write->done(write->archived_count, absl::OkStatus());
  readings = readings.first(std::min(readings.size(), kBlockReadingCount));
  const Time deadline = tasks_.get_running_time() + kMinWriteTimeout +
                        std::ssize(readings) * kWriteTimeoutPerReading;
  run_with_retries<pb::Empty>(
      tasks_, RetrySchedule({.max_delay = kMinWriteTimeout}, deadline),
      [this, is_small = readings.size() <= kSmallLateBlockSize,
       block = std::make_shared<pb::LateBlock>(encode_late_block(readings))](
          Duration timeout, int failure_count, Callback<pb::Empty> reply) {
        StatusCallback done = reply_with_status(std::move(reply));
        is_small&& failure_count == 0
            ? delegate_block(*block, timeout, std::move(done))
            : write_block(*block, timeout, std::move(done));
      },
      [this, write, readings](const absl::StatusOr<pb::Empty>& result) {
        if (!result.ok())
          return write->done(write->archived_count, result.status());
        write->archived_count += readings.size();
        write_next_block(write);
      });
}

void LateArchive::delegate_block(const pb::LateBlock& block, Duration timeout,
                                 StatusCallback done) {
  const auto attempt = std::make_shared<Attempt>(Attempt{std::move(done)});
  const auto finish = std::bind_front(&Attempt::finish_attempt, attempt);
  pb::DelegatedLateBlock request;
  *request.mutable_block() = block;
  twin_.get_messenger().call_peer<pb::Empty>(
      choose_delegate(), Lane::kBulk, request, timeout,
      [finish](const absl::StatusOr<pb::Empty>& reply) {
        finish(reply.status());
      });
  tasks_.schedule_timer(kDelegateTimeout, [=, this] {
    if (attempt->done) write_block(block, timeout - kDelegateTimeout, finish);
  });
}

// All nodes choose the same voter, and spare the coordinator.
NodeIndex LateArchive::choose_delegate() const {
  const pb::Configuration& configuration = twin_.get_configuration();
  const auto delegate =
      std::find_if(voters_.rbegin(), voters_.rend(), [&](NodeIndex voter) {
        const pb::Member* member = find_member(configuration, voter);
        return member != nullptr && member->state() == pb::Member::ACTIVE &&
               !member->is_silent() && !member->is_tiebreaker() &&
               voter != configuration.coordinator();
      });
  return delegate == voters_.rend() ? voters_.front() : *delegate;
}

void LateArchive::write_block(const pb::LateBlock& block, Duration timeout,
                              StatusCallback done) {
  const auto attempt = std::make_shared<Attempt>(Attempt{std::move(done)});
  const auto finish = std::bind_front(&Attempt::finish_attempt, attempt);
  const std::uint64_t epoch = twin_.get_configuration().epoch();
  const std::size_t quorum_size = voters_.size() / 2 + 1;
  for (const NodeIndex voter : voters_) {
    twin_.get_messenger().call_peer<pb::Empty>(
        voter, Lane::kBulk, block, timeout,
        [=, this](const absl::StatusOr<pb::Empty>& reply) {
          if (!reply.ok()) {
            if (++attempt->failure_count == quorum_size) finish(reply.status());
          } else if (++attempt->success_count == quorum_size) {
            // A voter that loses its disk repairs it in a later epoch, and so
            // after the last of these writes.
            twin_.confirm_epoch(epoch, finish);
          }
        });
  }
}

void LateArchive::read_window(const pb::LateRead& read,
                              Callback<pb::LateWindow> done) {
  const auto state = std::make_shared<WindowRead>(
      WindowRead{twin_.get_configuration().epoch(),
                 std::move(done),
                 {voters_.begin(), voters_.end()}});
  *state->window.mutable_end() = read.end();
  for (const NodeIndex voter : voters_) {
    twin_.get_messenger().call_peer<pb::LatePageReply>(
        voter, Lane::kBulk, read, kReadTimeout,
        [this, state, voter](absl::StatusOr<pb::LatePageReply> reply) {
          const std::size_t quorum_size = voters_.size() / 2 + 1;
          if (state->repaired_count == quorum_size) return;
          if (reply.ok()) state->add_reply(voter, *std::move(reply));
          // Repaired voters have forgotten nothing, so their quorum intersects
          // that of each write. Of all voters, at most two have lost data.
          if (state->repaired_count == quorum_size ||
              state->unread_voters.empty()) {
            finish_read(state);
          } else if (++state->ended_call_count == voters_.size()) {
            finish_read_without_lost_voters(state);
          }
        });
  }
}

void LateArchive::finish_read(const std::shared_ptr<WindowRead>& read) {
  twin_.confirm_epoch(read->epoch, [read](const absl::Status& status) {
    if (!status.ok()) return read->done(status);
    read->done(std::move(read->window));
  });
}

void LateArchive::finish_read_without_lost_voters(
    const std::shared_ptr<WindowRead>& read) {
  twin_.get_status([this,
                    read](const absl::StatusOr<pb::ClusterStatus>& status) {
    if (!status.ok()) return read->done(status.status());
    for (const NodeIndex node : status->lost_nodes())
      read->unread_voters.erase(node);
    if (read->unread_voters.empty()) return finish_read(read);
    read->done(absl::UnavailableError(fmt::format(
        "the voters {} may have the only copies of late readings, and do not "
        "respond",
        fmt::join(read->unread_voters, ", "))));
  });
}

void LateArchive::repair_pages(LatePosition position) {
  const auto retry = [this, position] {
    tasks_.schedule_timer(is_repaired_ ? kRepairInterval : kRepairRetryDelay,
                          [this, position] { repair_pages(position); });
  };
  const NodeStatistics statistics = twin_.get_statistics();
  if (!statistics.is_ready) return retry();
  // Whole root ranges expire, so that the remaining pages stay equal on all
  // voters.
  const Time floor = get_retention_floor(twin_.get_genesis().settings(),
                                         statistics.commit_point);
  const LatePosition retained_begin =
      LateRange::create_around(get_first_position(std::max<Time>(floor, 0)),
                               LateRange::kRootLevel)
          .begin;
  store_.expire_pages(retained_begin);
  read_window(create_late_read(std::max(position, retained_begin),
                               kUnmergedRange.get_end(), store_.get_pages()),
              [this, retry](absl::StatusOr<pb::LateWindow> window) {
                if (!window.ok() ||
                    (!window->pages().empty() && !store_.check_space().ok())) {
                  return retry();
                }
                store_window(*std::move(window));
              });
}

void LateArchive::store_window(pb::LateWindow window) {
  if (!window.pages().empty()) {
    pb::LateBlock page = std::move(*window.mutable_pages()->rbegin());
    window.mutable_pages()->RemoveLast();
    return store_.append_block(
        std::move(page),
        [this, window = std::move(window)] { store_window(window); });
  }
  LatePosition position = unpack_position(window.end());
  Duration delay = 0;
  if (position == kUnmergedRange.get_end()) {
    is_repaired_ = true;
    twin_.set_missing_record_count(0, ReplicatedTable::kLateArchive);
    position = 0;
    delay = kRepairInterval;
  }
  tasks_.schedule_timer(delay, [this, position] {
    store_.merge_blocks([this, position] { repair_pages(position); });
  });
}

}  // namespace twinwarp
