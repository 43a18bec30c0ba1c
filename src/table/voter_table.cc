#include "table/voter_table.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "placement/placement.h"
#include "placement/tree.h"
#include "rpc/hedged_call.h"
#include "rpc/retry.h"
#include "storage/file_bytes.h"
#include "table/table_keys.h"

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

bool merge_write(const pb::TableRows& rows, pb::TableRows& batch) {
  if (batch.rows_size() + rows.rows_size() > kMaxTableWindowRowCount)
    return false;
  batch.MergeFrom(rows);
  return true;
}

StatusCallback convert_to_status_callback(Callback<pb::Empty> done) {
  return [done = std::move(done)](const absl::Status& status) {
    status.ok() ? done(pb::Empty()) : done(status);
  };
}

bool is_same_read(const pb::TableRead& read, const pb::TableRead& other) {
  return read.SerializeAsString() == other.SerializeAsString();
}

}  // namespace

VoterTable::VoterTable(TwinService& twin, const Clock& clock, TableStore& store)
    : twin_(twin),
      store_(store),
      tasks_(clock),
      writes_(twin, tasks_, merge_write),
      reads_(twin, tasks_, is_same_read),
      forwarded_writes_(tasks_, {.send_batch = std::bind_front(
                                     &VoterTable::send_forwarded_rows, this),
                                 .merge_request = merge_write,
                                 .create_timeout_error = [] {
                                   return absl::UnavailableError(
                                       "earlier writes have not ended in time");
                                 }}) {
  twin.get_messenger().register_service<pb::ForwardedTableRows, pb::Empty>(
      [this](Peer, pb::ForwardedTableRows& request, Callback<pb::Empty> reply) {
        forwarded_writes_.submit_request(request.rows(), request.timeout(),
                                         std::move(reply));
      });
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

std::vector<PeerRoute> VoterTable::list_relays() const {
  const pb::Configuration& configuration = twin_.get_configuration();
  const NodeIndex self = twin_.get_node_index();
  if (VoterSet(twin_.get_genesis()).contains_node(self) ||
      !is_participant(configuration, self)) {
    return {};
  }
  const auto parents = find_tree_position(configuration, self).parents;
  if (parents.front() == configuration.coordinator()) return {};
  return {parents.begin(), parents.end()};
}

void VoterTable::retry_write(
    Duration timeout,
    const std::function<void(Duration, Callback<pb::Empty>)>& attempt,
    const StatusCallback& done) {
  run_with_retries<pb::Empty>(
      tasks_,
      RetrySchedule(kTableRetryPolicy, tasks_.get_running_time() + timeout),
      [attempt](Duration remaining_time, int, Callback<pb::Empty> finish) {
        attempt(std::min(remaining_time, kTableCallTimeout), std::move(finish));
      },
      [done](const absl::StatusOr<pb::Empty>& result) {
        done(result.status());
      });
}

void VoterTable::write_rows(const pb::TableRows& rows, Duration timeout,
                            const StatusCallback& done) {
  retry_write(
      timeout,
      [this, rows](Duration call_timeout, Callback<pb::Empty> finish) {
        writes_.call_voters(get_request_lane(), rows, call_timeout,
                            QuorumRule::kMajority,
                            convert_to_status_callback(std::move(finish)));
      },
      done);
}

void VoterTable::forward_rows(const pb::TableRows& rows, Duration timeout,
                              const StatusCallback& done) {
  retry_write(
      timeout,
      [this, rows](Duration call_timeout, Callback<pb::Empty> finish) {
        forwarded_writes_.submit_request(rows, call_timeout, std::move(finish));
      },
      done);
}

void VoterTable::send_forwarded_rows(const pb::TableRows& rows,
                                     Duration timeout,
                                     const Callback<pb::Empty>& done) {
  const std::vector<PeerRoute> relays = list_relays();
  if (relays.empty())
    return write_rows(rows, timeout, convert_to_status_callback(done));
  pb::ForwardedTableRows request;
  *request.mutable_rows() = rows;
  request.set_timeout(timeout);
  send_hedged_call<pb::Empty>(
      twin_.get_messenger(), relays, request, timeout,
      [done](const absl::StatusOr<RoutedReply<pb::Empty>>& reply) {
        convert_to_status_callback(done)(reply.status());
      });
}

void VoterTable::send_rows(NodeIndex node, const pb::TableRows& rows,
                           Duration timeout, const StatusCallback& done) {
  retry_write(
      timeout,
      [this, node, rows](Duration call_timeout, Callback<pb::Empty> finish) {
        twin_.get_messenger().call_peer<pb::Empty>(
            node, Lane::kBulk, rows, call_timeout, std::move(finish));
      },
      done);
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
        reads_.call_voters(
            lane, read, timeout, QuorumRule::kRepairedMajorityOrParticipants,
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
