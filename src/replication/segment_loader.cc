#include "replication/segment_loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <tuple>
#include <utility>

#include "history/segment_codec.h"
#include "membership/placement.h"
#include "replication/replication.pb.h"

namespace twinwarp {
namespace {

constexpr Duration kCopyTimeout = 2 * kSecond;

}  // namespace

std::string describe_segments(const SegmentLayout& layout, SegmentId first,
                              SegmentIndex end) {
  return fmt::format(
      "history {} of LP {} (from {} to {})",
      end == first.index + 1
          ? fmt::format("segment {}", first.index)
          : fmt::format("segments {} to {}", first.index, end - 1),
      first.lp, format_time(layout.get_begin_time(first)),
      format_time(layout.get_begin_time({first.lp, end})));
}

SegmentLoader::SegmentLoader(const NodeContext& context,
                             const ClusterView& view, SegmentStore& segments)
    : context_(context), view_(view), segments_(segments) {
  context.messenger.register_service<pb::SegmentRequest, pb::SegmentReply>(
      [this](Peer, pb::SegmentRequest& request,
             const Callback<pb::SegmentReply>& reply) {
        const SegmentId id{request.lp(), request.index()};
        std::optional<std::string> encoded = segments_.read_encoded_segment(id);
        if (!encoded) return reply(get_missing_error(id));
        pb::SegmentReply result;
        result.set_segment(*std::move(encoded));
        reply(std::move(result));
      });
}

void SegmentLoader::load_segment(
    SegmentId id, Callback<std::shared_ptr<const Segment>> done) {
  if (auto segment = segments_.read_segment(id)) return done(segment);
  copy_segment(id, [this, id, done = std::move(done)](const absl::Status&) {
    if (auto segment = segments_.read_segment(id)) return done(segment);
    done(get_missing_error(id));
  });
}

void SegmentLoader::search_segment(
    SegmentId id, const ReadingSet& keys,
    Callback<std::shared_ptr<const Segment>> done) {
  if (auto segment = segments_.search_segment(id, keys)) return done(segment);
  load_segment(id, std::move(done));
}

void SegmentLoader::copy_segment(SegmentId id, StatusCallback done) {
  if (segments_.read_encoded_segment(id)) {
    return segments_.await_durable(
        [done = std::move(done)] { done(absl::OkStatus()); });
  }
  const auto [copy, is_new] = copies_.try_emplace(id);
  copy->second.waiters.push_back(std::move(done));
  if (!is_new) return;
  copy->second.candidates = list_candidates(id.lp);
  ask_next_candidate(id);
}

std::vector<NodeIndex> SegmentLoader::list_candidates(LpIndex lp) const {
  const pb::Configuration& configuration = view_.configuration;
  std::vector<NodeIndex> nodes;
  for (const pb::Member& member : configuration.members()) {
    if (member.state() != pb::Member::EVICTED &&
        member.index() != context_.get_index()) {
      nodes.push_back(member.index());
    }
  }
  const auto holder = last_holders_.find(lp);
  // Former replicas are usually close to the current ones.
  std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) {
    return std::tuple(
        holder != last_holders_.end() && holder->second == node,
        is_replica(configuration, lp, node),
        -std::abs(std::int64_t{node} - get_primary(configuration, lp)));
  });
  return nodes;
}

absl::Status SegmentLoader::get_missing_error(SegmentId id) const {
  return absl::UnavailableError(
      "no reachable node has an intact copy of " +
      describe_segments(context_.get_layout(), id, id.index + 1));
}

void SegmentLoader::ask_next_candidate(SegmentId id) {
  std::vector<NodeIndex>& candidates = copies_[id].candidates;
  if (candidates.empty()) return finish_copy(id, get_missing_error(id));
  const NodeIndex node = candidates.back();
  candidates.pop_back();
  pb::SegmentRequest request;
  request.set_lp(id.lp);
  request.set_index(id.index);
  context_.messenger.call_peer<pb::SegmentReply>(
      node, Lane::kBulk, request, kCopyTimeout,
      [this, id, node](absl::StatusOr<pb::SegmentReply> reply) {
        if (!reply.ok() || !check_encoded_segment(reply->segment()).ok()) {
          return ask_next_candidate(id);
        }
        last_holders_[id.lp] = node;
        segments_.store_copy(id, std::move(*reply->mutable_segment()),
                             [this, id] { finish_copy(id, absl::OkStatus()); });
      });
}

void SegmentLoader::finish_copy(SegmentId id, const absl::Status& status) {
  const auto copy = copies_.extract(id);
  for (const StatusCallback& done : copy.mapped().waiters) done(status);
}

}  // namespace twinwarp
