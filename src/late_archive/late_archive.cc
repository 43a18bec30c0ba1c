#include "late_archive/late_archive.h"

#include <algorithm>
#include <utility>

#include "cluster/settings.h"
#include "cluster/voter_set.h"
#include "placement/placement.h"
#include "rpc/retry.h"
#include "twin/voter_quorum.h"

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

void add_window_page(pb::LateBlock page, pb::LateWindow& window) {
  if (std::ranges::count(window.pages(), page.key(), &pb::LateBlock::key) > 0)
    return;
  *window.mutable_end() = pack_position(
      std::min(unpack_position(window.end()),
               LateBlockId::parse_key(page.key()).range.get_end()));
  *window.add_pages() = std::move(page);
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
        if (!is_small) return write_block(*block, timeout, std::move(done));
        delegate_block(*block, timeout, failure_count,
                       std::make_shared<Attempt>(Attempt{std::move(done)}));
      },
      [this, write, readings](const absl::StatusOr<pb::Empty>& result) {
        if (!result.ok())
          return write->done(write->archived_count, result.status());
        write->archived_count += readings.size();
        write_next_block(write);
      });
}

void LateArchive::delegate_block(const pb::LateBlock& block, Duration timeout,
                                 std::size_t rank,
                                 const std::shared_ptr<Attempt>& attempt) {
  pb::DelegatedLateBlock request;
  *request.mutable_block() = block;
  twin_.get_messenger().call_peer<pb::Empty>(
      choose_delegate(rank), Lane::kBulk, request, timeout,
      [attempt](const absl::StatusOr<pb::Empty>& reply) {
        attempt->finish_attempt(reply.status());
      });
  if (timeout <= kDelegateTimeout) return;
  tasks_.schedule_timer(kDelegateTimeout, [=, this] {
    if (attempt->done)
      delegate_block(block, timeout - kDelegateTimeout, rank + 1, attempt);
  });
}

// All nodes have the same order, which spares the coordinator.
NodeIndex LateArchive::choose_delegate(std::size_t rank) const {
  const pb::Configuration& configuration = twin_.get_configuration();
  std::vector<NodeIndex> voters(voters_.rbegin(), voters_.rend());
  std::stable_partition(voters.begin(), voters.end(), [&](NodeIndex voter) {
    const pb::Member* member = find_member(configuration, voter);
    return member != nullptr && member->state() == pb::Member::ACTIVE &&
           !member->is_silent() && !member->is_tiebreaker() &&
           voter != configuration.coordinator();
  });
  return voters[rank % voters.size()];
}

void LateArchive::write_block(const pb::LateBlock& block, Duration timeout,
                              StatusCallback done) {
  call_voters<pb::Empty>(twin_, Lane::kBulk, block, timeout,
                         QuorumRule::kMajority, std::move(done));
}

void LateArchive::read_window(const pb::LateRead& read,
                              Callback<pb::LateWindow> done) {
  const auto window = std::make_shared<pb::LateWindow>();
  *window->mutable_end() = read.end();
  call_voters<pb::LatePageReply>(
      twin_, Lane::kBulk, read, kReadTimeout,
      QuorumRule::kRepairedMajorityOrParticipants,
      [window, done = std::move(done)](const absl::Status& status) {
        if (!status.ok()) return done(status);
        done(std::move(*window));
      },
      [window](pb::LatePageReply reply) {
        if (reply.has_page())
          add_window_page(std::move(*reply.mutable_page()), *window);
        return reply.is_repaired();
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
