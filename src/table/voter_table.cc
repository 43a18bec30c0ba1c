#include "table/voter_table.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "rpc/retry.h"
#include "storage/file_bytes.h"
#include "table/table_keys.h"
#include "twin/voter_quorum.h"

namespace twinwarp {
namespace {

constexpr Duration kTableCallTimeout = 2500 * kMillisecond;
constexpr RetryPolicy kTableRetryPolicy = {.max_delay = 500 * kMillisecond};
// Between two windows, once all keys are repaired.
constexpr Duration kTableScrubInterval = 5 * kSecond;
constexpr Duration kTableRepairRetryDelay = 20 * kMillisecond;

std::uint64_t compute_window_digest(const pb::TableWindow& window) {
  std::uint64_t digest = hash_bytes(window.end());
  for (const pb::TableRow& row : window.rows())
    digest = hash_bytes(row.SerializeAsString(), digest);
  return digest;
}

}  // namespace

VoterTable::VoterTable(TwinService& twin, const Clock& clock, TableStore& store)
    : twin_(twin), store_(store), tasks_(clock) {
  twin.get_messenger().register_service<pb::TableRows, pb::Empty>(
      [this](Peer peer, pb::TableRows& rows, const Callback<pb::Empty>& reply) {
        // Until a peer of this release has answered, the previous release may
        // yet open the disk again.
        if (peer.index == twin_.get_node_index() &&
            twin_.get_configuration().epoch() == 0) {
          return reply(absl::UnavailableError("this node has no epoch yet"));
        }
        store_.merge_rows(rows.rows(), [reply] { reply(pb::Empty()); });
      });
  if (!VoterSet(twin.get_genesis()).contains_node(twin.get_node_index()))
    return;
  twin.get_messenger().register_service<pb::TableRead, pb::TableWindow>(
      [this](Peer, pb::TableRead& read,
             const Callback<pb::TableWindow>& reply) {
        pb::TableWindow window = store_.read_window(read.begin(), read.end());
        if (read.has_known_digest() &&
            read.known_digest() == compute_window_digest(window)) {
          window.clear_rows();
        }
        window.set_is_repaired(window.end() <= repaired_end_);
        reply(std::move(window));
      });
  twin.set_missing_record_count(1, ReplicatedTable::kVoterTable);
  repair_rows("");
}

// A second connection from every node would cost each voter seconds of
// handshakes. Between voters, the live lane is left to consensus.
Lane VoterTable::get_request_lane() const {
  return VoterSet(twin_.get_genesis()).contains_node(twin_.get_node_index())
             ? Lane::kBulk
             : Lane::kLive;
}

void VoterTable::write_rows(const pb::TableRows& rows, Duration timeout,
                            const StatusCallback& done) {
  run_with_retries<pb::Empty>(
      tasks_,
      RetrySchedule(kTableRetryPolicy, tasks_.get_running_time() + timeout),
      [this, rows](Duration remaining_time, int,
                   const Callback<pb::Empty>& finish) {
        call_voters<pb::Empty>(twin_, get_request_lane(), rows,
                               std::min(remaining_time, kTableCallTimeout),
                               QuorumRule::kMajority,
                               [finish](const absl::Status& status) {
                                 if (!status.ok()) return finish(status);
                                 finish(pb::Empty());
                               });
      },
      [done](const absl::StatusOr<pb::Empty>& result) {
        done(result.status());
      });
}

void VoterTable::send_rows(NodeIndex node, const pb::TableRows& rows,
                           Duration timeout, const StatusCallback& done) {
  run_with_retries<pb::Empty>(
      tasks_,
      RetrySchedule(kTableRetryPolicy, tasks_.get_running_time() + timeout),
      [this, node, rows](Duration remaining_time, int,
                         Callback<pb::Empty> finish) {
        twin_.get_messenger().call_peer<pb::Empty>(
            node, Lane::kBulk, rows,
            std::min(remaining_time, kTableCallTimeout), std::move(finish));
      },
      [done](const absl::StatusOr<pb::Empty>& result) {
        done(result.status());
      });
}

void VoterTable::read_window(const std::string& begin, const std::string& end,
                             const Callback<pb::TableWindow>& done) {
  pb::TableRead read;
  read.set_begin(begin);
  read.set_end(end);
  const auto rows = std::make_shared<RowMap>();
  read_from_voters(
      Lane::kBulk, read,
      [rows](const pb::TableWindow& window) {
        for (const pb::TableRow& row : window.rows()) merge_row(row, *rows);
      },
      [rows, done](const absl::StatusOr<std::string>& window_end) {
        if (!window_end.ok()) return done(window_end.status());
        pb::TableWindow window;
        window.set_end(*window_end);
        for (auto& [key, row] : *rows) {
          if (key < *window_end) *window.add_rows() = std::move(row);
        }
        done(std::move(window));
      });
}

void VoterTable::copy_rows(const std::string& begin, const std::string& end,
                           const StatusCallback& done) {
  copy_window(get_request_lane(), begin, end,
              [this, end, done](const absl::StatusOr<std::string>& next) {
                if (!next.ok() || *next == end) return done(next.status());
                copy_rows(*next, end, done);
              });
}

void VoterTable::copy_window(Lane lane, const std::string& begin,
                             const std::string& end,
                             const Callback<std::string>& done) {
  pb::TableRead read;
  read.set_begin(begin);
  read.set_end(end);
  read.set_known_digest(compute_window_digest(store_.read_window(begin, end)));
  read_from_voters(
      lane, read,
      [this](const pb::TableWindow& window) {
        store_.merge_rows(window.rows());
      },
      done);
}

void VoterTable::read_from_voters(
    Lane lane, const pb::TableRead& read,
    const std::function<void(const pb::TableWindow&)>& merge,
    const Callback<std::string>& done) {
  run_with_retries<std::string>(
      tasks_,
      RetrySchedule(kTableRetryPolicy,
                    tasks_.get_running_time() + kTableCallTimeout),
      [this, lane, read, merge](Duration timeout, int,
                                const Callback<std::string>& finish) {
        const auto end = std::make_shared<std::string>(read.end());
        call_voters<pb::TableWindow>(
            twin_, lane, read, timeout,
            QuorumRule::kRepairedMajorityOrParticipants,
            [end, finish](const absl::Status& status) {
              if (!status.ok()) return finish(status);
              finish(*end);
            },
            [end, merge](const pb::TableWindow& window) {
              *end = std::min(*end, window.end());
              merge(window);
              return window.is_repaired();
            });
      },
      done);
}

void VoterTable::repair_rows(const std::string& begin) {
  const auto schedule_repair = [this](const std::string& key, Duration delay) {
    tasks_.schedule_timer(
        repaired_end_ == kTableEnd ? kTableScrubInterval : delay,
        [this, key] { repair_rows(key); });
  };
  if (!twin_.get_statistics().is_ready)
    return schedule_repair(begin, kTableRepairRetryDelay);
  copy_window(Lane::kBulk, begin, kTableEnd,
              [=, this](absl::StatusOr<std::string> end) {
                if (!end.ok())
                  return schedule_repair(begin, kTableRepairRetryDelay);
                store_.merge_rows({}, [=, this, end = *std::move(end)] {
                  repaired_end_ = std::max(repaired_end_, end);
                  if (end != kTableEnd) return schedule_repair(end, 0);
                  twin_.set_missing_record_count(0,
                                                 ReplicatedTable::kVoterTable);
                  schedule_repair("", 0);
                });
              });
}

}  // namespace twinwarp
