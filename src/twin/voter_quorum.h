#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "cluster/voter_set.h"
#include "twin/twin_service.h"

namespace twinwarp {

// The replies that complete a call to all voters.
enum class QuorumRule : std::uint8_t {
  kMajority,
  // A majority that includes this node.
  kLocalMajority,
  // The same, once every call has ended.
  kLocalMajorityAfterAll,
  // For a read that observes each earlier write to a majority: a majority of
  // repaired voters, or all that take part in the epoch. An evicted voter
  // counts as one of the two tolerated faults.
  kRepairedMajorityOrParticipants,
};

// Counts the replies of the voters to one request. A replaced machine may reply
// under its index, and a voter that loses its disk repairs it in a later epoch.
// So success also requires that the members have not changed.
class VoterQuorum : public std::enable_shared_from_this<VoterQuorum> {
 public:
  VoterQuorum(TwinService& twin, QuorumRule rule, StatusCallback done);

  bool is_decided() const { return is_decided_; }
  // Call once for each voter. A repaired voter has every record that it has
  // acknowledged, also on an earlier disk.
  void record_reply(NodeIndex voter, const absl::Status& status,
                    bool is_repaired = false);

 private:
  bool has_quorum() const;
  void confirm_members();
  absl::Status create_quorum_error() const;

  TwinService& twin_;
  const VoterSet voters_;
  const QuorumRule rule_;
  const std::uint64_t epoch_;
  const StatusCallback done_;
  // Those without a successful reply.
  std::set<NodeIndex> missing_voters_;
  std::uint32_t reply_count_ = 0;
  std::uint32_t repaired_count_ = 0;
  bool is_decided_ = false;
};

// Sends `request` to every voter. Until `rule` is decided, `handle_reply` gets
// each reply and returns whether its voter is repaired.
template <typename Reply, typename Request>
void call_voters(TwinService& twin, Lane lane, const Request& request,
                 Duration timeout, QuorumRule rule, StatusCallback done,
                 std::function<bool(Reply)> handle_reply = {}) {
  const auto quorum =
      std::make_shared<VoterQuorum>(twin, rule, std::move(done));
  for (const NodeIndex voter : VoterSet(twin.get_genesis())) {
    twin.get_messenger().call_peer<Reply>(
        voter, lane, request, timeout,
        [quorum, voter, handle_reply](absl::StatusOr<Reply> reply) {
          if (quorum->is_decided()) return;
          if (!reply.ok()) return quorum->record_reply(voter, reply.status());
          quorum->record_reply(voter, absl::OkStatus(),
                               handle_reply && handle_reply(*std::move(reply)));
        });
  }
}

}  // namespace twinwarp
