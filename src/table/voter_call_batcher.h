#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "rpc/call_batcher.h"
#include "twin/voter_quorum.h"

namespace twinwarp {

// Like call_voters, with a CallBatcher for each voter and lane. So the calls
// that wait at a voter do not grow with the requests of clients.
template <typename Request, typename Reply>
class VoterCallBatcher {
 public:
  // See CallBatcher::Operations.
  using MergeRequest = std::function<bool(const Request&, Request&)>;

  VoterCallBatcher(TwinService& twin, TaskQueue& tasks,
                   MergeRequest merge_request)
      : twin_(twin), tasks_(tasks), merge_request_(std::move(merge_request)) {}

  void call_voters(Lane lane, const Request& request, Duration timeout,
                   QuorumRule rule, StatusCallback done,
                   const std::function<bool(Reply)>& handle_reply = {}) {
    const auto quorum =
        std::make_shared<VoterQuorum>(twin_, rule, std::move(done));
    for (const NodeIndex voter : VoterSet(twin_.get_genesis())) {
      get_batcher(voter, lane)
          .submit_request(request, timeout, [=](absl::StatusOr<Reply> reply) {
            const bool is_repaired = reply.ok() && !quorum->is_decided() &&
                                     handle_reply && handle_reply(*reply);
            quorum->record_reply(voter, reply.status(), is_repaired);
          });
    }
  }

 private:
  using Batcher = CallBatcher<Request, Reply>;

  Batcher& get_batcher(NodeIndex voter, Lane lane) {
    typename Batcher::Operations operations{
        .send_batch =
            [this, voter, lane](const Request& batch, Duration timeout,
                                Callback<Reply> done) {
              twin_.get_messenger().call_peer(voter, lane, batch, timeout,
                                              std::move(done));
            },
        .merge_request = merge_request_,
        .create_timeout_error =
            [voter] {
              return absl::UnavailableError(
                  fmt::format("node {} did not answer in time", voter));
            }};
    return batchers_.try_emplace({voter, lane}, tasks_, std::move(operations))
        .first->second;
  }

  TwinService& twin_;
  TaskQueue& tasks_;
  const MergeRequest merge_request_;
  std::map<std::pair<NodeIndex, Lane>, Batcher> batchers_;
};

}  // namespace twinwarp
