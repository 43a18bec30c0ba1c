#include "twin/history_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace twinwarp {

HistoryServer::HistoryServer(const NodeContext& context, NodeState& state)
    : context_(context), state_(state) {
  context.messenger.register_service<pb::HistoryRequest, pb::HistoryReply>(
      [this](Peer, pb::HistoryRequest& request,
             Callback<pb::HistoryReply> reply) {
        if (!functions_.contains(request.function())) {
          return reply(absl::UnimplementedError(
              fmt::format("node {} has no history function \"{}\"",
                          context_.get_index(), request.function())));
        }
        if (const VersionIndex version = get_newest_version(context_.genesis);
            version != request.newest_version()) {
          return reply(absl::UnavailableError(fmt::format(
              "node {} knows {} version switches, and the requesting node {}",
              context_.get_index(), version, request.newest_version())));
        }
        const SegmentId first = find_first_segment(
            context_.get_layout(), request.lp(), request.from(), request.to());
        post_segment(std::make_shared<Job>(
            Job{std::move(request), std::move(reply), first}));
      });
}

void HistoryServer::post_segment(const std::shared_ptr<Job>& job) {
  context_.tasks.post_task(WorkClass::kPointQuery,
                           [this, job] { find_segment(job); });
}

void HistoryServer::find_segment(const std::shared_ptr<Job>& job) {
  const pb::HistoryRequest& request = job->request;
  const Replica* replica = state_.replicas.find_replica(request.lp());
  if (replica != nullptr && job->id >= replica->id &&
      state_.replicas.advance_sealing(request.lp(), request.commit())) {
    return post_segment(job);
  }
  if (replica != nullptr && job->id == replica->id &&
      replica->has_history(request.commit(), request.to())) {
    return evaluate_segment(job, replica->tail);
  }
  if (replica == nullptr || job->id >= replica->id) {
    return job->done(absl::UnavailableError(fmt::format(
        "node {} lacks the history of LP {} at {}", context_.get_index(),
        request.lp(), format_time(request.to()))));
  }
  if (request.restores_only()) {
    if (const auto segment =
            state_.segments.read_segment(job->id, request.to())) {
      return evaluate_segment(job, *segment);
    }
  }
  state_.loader.load_segment(
      job->id,
      [this,
       job](const absl::StatusOr<std::shared_ptr<const Segment>>& loaded) {
        if (!loaded.ok()) return job->done(loaded.status());
        evaluate_segment(job, **loaded);
      });
}

void HistoryServer::evaluate_segment(const std::shared_ptr<Job>& job,
                                     const Segment& segment) {
  const pb::HistoryRequest& request = job->request;
  const SegmentLayout layout = context_.get_layout();
  const Time end_time = layout.get_end_time(job->id);
  job->reply.add_results(functions_.at(request.function())(
      segment, std::max(request.from(), layout.get_begin_time(job->id)),
      std::min(request.to(), end_time), request.argument()));
  if (request.to() <= end_time) return job->done(std::move(job->reply));
  ++job->id.index;
  post_segment(job);
}

}  // namespace twinwarp
