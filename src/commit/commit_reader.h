#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "cluster/cluster_view.h"
#include "cluster/coordinator_client.h"

namespace twinwarp {

// Reads the commit point linearizably. A read needs the coordinator's commit
// point, and proof that a quorum has promised no higher ballot, both from after
// its arrival. It gets them in one of three ways:
// - A round asks the coordinator and two other voters concurrently.
// - While the coordinator is busy, the waves carry them without extra packets.
// - If a round fails, the coordinator is searched, and asks the voters itself.
// A node has at most one round and one such call, however many reads wait.
class CommitReader {
 public:
  CommitReader(const NodeContext& context, ClusterView& view,
               CoordinatorClient& coordinator)
      : context_(context), view_(view), coordinator_(coordinator) {}

  // Fails with kUnavailable after kRequestTimeout.
  void read_commit_point(Callback<Time> done);
  // See TwinService::confirm_epoch.
  void confirm_epoch(std::uint64_t epoch, StatusCallback done);

  // Must be called when the view shows a newly activated epoch.
  void start_epoch();
  // Answers the reads that a wave has confirmed, and sends the requests that
  // are due. Cheap; called before messages are flushed.
  void advance_reads();

 private:
  struct Read {
    std::uint64_t id = 0;
    Time arrival_time = 0;
    // The last wave that this node had received on arrival.
    WaveId wave;
    Callback<Time> done;
  };
  struct Round {
    // It serves only the reads that arrived before its first request.
    std::uint64_t last_read_id = 0;
    Time start_time = 0;
    // The first asked_count of voters_ have been asked.
    std::size_t asked_count = 0;
    std::size_t refusal_count = 0;
    std::vector<NodeIndex> confirming_voters;
    // Of confirming_voters.
    std::map<NodeIndex, pb::CrashVector> crash_vectors;
    bool has_commit_point = false;
    Lifetime lifetime;
  };

  void ask_voters(Round& round, std::size_t voter_count);
  void handle_reply(Round& round, NodeIndex voter,
                    const absl::StatusOr<pb::BallotReply>& reply);
  void finish_round(const Round& round);
  void delegate_reads() {
    last_attempted_id_ = last_delegated_id_ = last_read_id_;
  }
  void call_coordinator();
  // Answers the reads through `last_read_id` with the view's commit point, or
  // with `status` if that is an error.
  void answer_reads(std::uint64_t last_read_id,
                    const absl::Status& status = absl::OkStatus());

  const NodeContext& context_;
  ClusterView& view_;
  CoordinatorClient& coordinator_;
  // In the order of arrival.
  std::deque<Read> reads_;
  std::uint64_t last_read_id_ = 0;
  // The reads through this one wait for coordinator_.
  std::uint64_t last_delegated_id_ = 0;
  bool is_calling_coordinator_ = false;
  // The newest membership_epoch in the reply to a delegated read.
  std::uint64_t delegated_epoch_ = 0;
  // The reads through this one have had a round in this epoch.
  std::uint64_t last_attempted_id_ = 0;
  std::unique_ptr<Round> round_;
  // The coordinator, and then the other voters in the order of preference.
  std::vector<NodeIndex> voters_;
  // For the next round.
  pb::BallotRequest request_;
  Time next_count_time_ = kInfinitePast;
  // A moving average.
  Duration round_duration_ = 5 * kMillisecond;
  // Until this running time, reads wait for the waves.
  Time busy_end_time_ = kInfinitePast;
};

}  // namespace twinwarp
