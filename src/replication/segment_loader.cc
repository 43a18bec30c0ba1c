#include "replication/segment_loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <tuple>
#include <utility>

#include "history/segment_codec.h"
#include "placement/placement.h"
#include "replication/disk_health.h"
#include "storage/file_bytes.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

constexpr Duration kCopyTimeout = 2 * kSecond;
constexpr std::size_t kMaxReplyBytes = ReplySizeController::kMaxBytes;
constexpr std::size_t kMaxUnsyncedReplyCount = 16;
// Both sides hold a segment whole while it travels in pages.
constexpr std::size_t kMaxPagedLoadCount = 2;
constexpr Duration kMaxPunctualTickGap = 6 * kMillisecond;
// The pause after kMaxReplyBytes, as a multiple of the delay of ticks.
constexpr Duration kPauseFactor = 16;
// Leaves repair at least 2 MB/s.
constexpr Duration kMaxTickDelay = 8 * kMillisecond;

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
        // A query or a reading may be waiting for a single segment.
        context_.tasks.post_task(
            request.end_index() == request.begin_index() + 1
                ? WorkClass::kPointQuery
                : WorkClass::kRepair,
            [this, request, reply, time = context_.clock.get_monotonic_time()] {
              pb::SegmentReply result = read_segments(request);
              result.set_service_duration(context_.clock.get_monotonic_time() -
                                          time);
              reply(std::move(result));
            });
      });
}

void SegmentLoader::load_segment(
    SegmentId id, Callback<std::shared_ptr<const Segment>> done) {
  if (auto segment = segments_.read_segment(id)) return done(segment);
  // Of a span, either the link or its target is missing.
  segments_.read_link_target(id);
  const auto [load, is_new] = loads_.try_emplace(id);
  load->second.push_back(std::move(done));
  if (!is_new) return;
  const auto finish_load = [this, id](bool /*have_participants_replied*/) {
    end_paged_load(id);
    absl::StatusOr<std::shared_ptr<const Segment>> segment =
        segments_.read_segment(id);
    SegmentId target = id;
    if (*segment == nullptr) {
      segments_.read_link_target(target);
      segment = get_missing_error(id);
    }
    const auto waiters = loads_.extract(id);
    for (const auto& waiter : waiters.mapped()) {
      target == id ? waiter(segment) : load_segment(target, waiter);
    }
  };
  request_segments(
      std::make_shared<Transfer>(Transfer{.first = id,
                                          .end = id.index + 1,
                                          .candidates = list_candidates(id),
                                          .done = finish_load,
                                          .is_load = true}),
      id.index);
}

bool SegmentLoader::admit_paged_load(
    const std::shared_ptr<Transfer>& transfer) {
  if (paged_loads_.size() < kMaxPagedLoadCount)
    paged_loads_.insert(transfer->first);
  if (paged_loads_.contains(transfer->first)) return true;
  transfer->received_bytes.clear();
  transfer->received_bytes.shrink_to_fit();
  waiting_loads_.push_back(transfer);
  return false;
}

void SegmentLoader::end_paged_load(SegmentId id) {
  if (paged_loads_.erase(id) == 0 || waiting_loads_.empty()) return;
  const std::shared_ptr<Transfer> next = std::move(waiting_loads_.front());
  waiting_loads_.pop_front();
  paged_loads_.insert(next->first);
  next->candidates = list_candidates(next->first);
  request_segments(next, next->first.index);
}

void SegmentLoader::search_segment(
    SegmentId id, const ReadingSet& keys,
    Callback<std::shared_ptr<const Segment>> done) {
  if (auto segment = segments_.search_segment(id, keys)) return done(segment);
  load_segment(id, [done = std::move(done)](const auto& segment) {
    if (segment.ok()) return done(segment);
    done(absl::DataLossError(segment.status().message()));
  });
}

void SegmentLoader::copy_segments(SegmentId first, SegmentIndex end,
                                  std::function<void(bool)> done) {
  // An evicted node may have the last copy and only lack a link. Queries do not
  // wait for such nodes, which are usually dead.
  std::vector<PeerRoute> candidates;
  for (const pb::Member& member : view_.configuration.members()) {
    if (member.state() != pb::Member::EVICTED) continue;
    const auto routes = context_.list_routes(member.index(), route_counter_);
    // A hash, so that no number of transfers in a pass repeats the same routes.
    candidates.push_back(
        routes[hash_bytes("", route_counter_++) % routes.size()]);
  }
  std::ranges::copy(list_candidates(first), std::back_inserter(candidates));
  request_segments(std::make_shared<Transfer>(Transfer{
                       first, end, std::move(candidates), std::move(done)}),
                   first.index);
}

void SegmentLoader::copy_segments_from(PeerRoute route, SegmentId first,
                                       SegmentIndex end,
                                       std::function<void(bool)> done) {
  request_segments(std::make_shared<Transfer>(
                       Transfer{first, end, {route}, std::move(done)}),
                   first.index);
}

bool SegmentLoader::has_space_for_copies() const {
  const DiskSpace space = context_.storage.get_space();
  const auto has_reserve = [&, this](bool is_substituting) {
    return space.free_bytes >=
           get_repair_reserve_bytes(space, is_substituting) + unsynced_bytes_;
  };
  // The scan of all LPs rarely matters.
  if (has_reserve(true) == has_reserve(false)) return has_reserve(true);
  return has_reserve(std::ranges::any_of(
      view_.configuration.lps(), [this](const pb::LpPlacement& placement) {
        return find_member(view_.configuration, placement.home())->state() !=
               pb::Member::ACTIVE;
      }));
}

pb::SegmentReply SegmentLoader::read_segments(
    const pb::SegmentRequest& request) {
  pb::SegmentReply reply;
  reply.set_next_index(request.begin_index());
  if (const SegmentId id{request.lp(), request.begin_index()};
      paged_segments_.contains(id)) {
    add_page(id, request, reply);
    return reply;
  }
  std::size_t size = 0;
  // Reading continues after the last segment of each block.
  bool has_skipped = true;
  const auto add_copy = [&](SegmentIndex index,
                            std::optional<std::string> encoded) {
    reply.set_next_index(index + 1);
    if (!encoded) return true;
    if (encoded->size() > request.max_bytes()) {
      const SegmentId id{request.lp(), index};
      const std::uint64_t checksum = hash_bytes(*encoded, index);
      paged_segments_[id] = {*std::move(encoded), checksum};
      schedule_expiry(id);
      add_page(id, request, reply);
      // The receiver may not continue for a while.
      if (request.offset() == 0 && paged_segments_.size() > kMaxPagedLoadCount)
        paged_segments_.erase(id);
      return false;
    }
    size += encoded->size();
    const std::optional<BlockRange> block = decode_block_range(*encoded);
    pb::SegmentReply::Copy& copy = *reply.add_copies();
    copy.set_index(index);
    copy.set_checksum(hash_bytes(*encoded, index));
    copy.set_segment(*std::move(encoded));
    if (!block) return size < request.max_bytes();
    reply.set_next_index(std::min(block->last_index + 1, request.end_index()));
    has_skipped = size < request.max_bytes();
    return false;
  };
  while (std::exchange(has_skipped, false)) {
    segments_.read_encoded_segments({request.lp(), reply.next_index()},
                                    request.end_index(), add_copy);
  }
  return reply;
}

void SegmentLoader::add_page(SegmentId id, const pb::SegmentRequest& request,
                             pb::SegmentReply& reply) {
  PagedSegment& segment = paged_segments_.at(id);
  segment.use_time = context_.get_running_time();
  pb::SegmentReply::Copy& copy = *reply.add_copies();
  copy.set_index(id.index);
  copy.set_checksum(segment.checksum);
  if (id.index == request.begin_index())
    copy.set_offset(std::min(request.offset(), segment.bytes.size()));
  copy.set_segment(segment.bytes.substr(copy.offset(), request.max_bytes()));
  copy.set_has_more(copy.offset() + request.max_bytes() < segment.bytes.size());
  reply.set_next_index(copy.has_more() ? id.index : id.index + 1);
  if (!copy.has_more()) paged_segments_.erase(id);
}

void SegmentLoader::schedule_expiry(SegmentId id) {
  context_.tasks.schedule_timer(kCopyTimeout, [this, id] {
    const auto segment = paged_segments_.find(id);
    if (segment == paged_segments_.end()) return;
    if (context_.get_running_time() - segment->second.use_time < kCopyTimeout)
      return schedule_expiry(id);
    paged_segments_.erase(segment);
  });
}

std::vector<PeerRoute> SegmentLoader::list_candidates(SegmentId id) const {
  const LpIndex lp = id.lp;
  const pb::Configuration& configuration = view_.configuration;
  std::vector<NodeIndex> nodes;
  for (const pb::Member& member : configuration.members()) {
    if (member.state() != pb::Member::EVICTED &&
        member.index() != context_.get_index()) {
      nodes.push_back(member.index());
    }
  }
  const auto holder = last_holders_.find(lp);
  // The files of an LP alternate between its replicas. Former replicas are
  // usually close to the current ones.
  const int direction = (lp + id.index / kSegmentsPerFile) % 2 == 0 ? 1 : -1;
  std::ranges::stable_sort(nodes, {}, [&](NodeIndex node) {
    const bool is_current = is_replica(configuration, lp, node);
    return std::tuple(
        holder != last_holders_.end() && holder->second == node, is_current,
        is_current
            ? direction * std::int64_t{node}
            : -std::abs(std::int64_t{node} - get_primary(configuration, lp)));
  });
  // This node's own disk may have segments that its list lacks.
  nodes.push_back(context_.get_index());
  return {nodes.begin(), nodes.end()};
}

absl::Status SegmentLoader::get_missing_error(SegmentId id) const {
  return absl::UnavailableError(
      "no reachable node has an intact copy of " +
      describe_segments(context_.get_layout(), id, id.index + 1));
}

void SegmentLoader::tick() {
  const Time now = context_.get_running_time();
  const Duration delay = std::clamp<Duration>(
      now - std::exchange(tick_time_, now) - kMaxPunctualTickGap, 0,
      kMaxTickDelay);
  tick_delay_ += (delay - tick_delay_) / 32;
}

Duration SegmentLoader::reserve_pause(std::size_t size) {
  const Time now = context_.get_running_time();
  pause_end_time_ = std::max(pause_end_time_, now) +
                    kPauseFactor * tick_delay_ * static_cast<Duration>(size) /
                        Duration{kMaxReplyBytes};
  return pause_end_time_ - now;
}

std::size_t SegmentLoader::get_max_reply_bytes() const {
  return std::min(kMaxReplyBytes, context_.memory_budget_bytes >> 10);
}

void SegmentLoader::request_segments(const std::shared_ptr<Transfer>& transfer,
                                     SegmentIndex begin) {
  const auto [lp, first_index] = transfer->first;
  SegmentIndexSet missing = segments_.find_missing(lp, begin, transfer->end);
  if (!boost::icl::contains(missing, begin)) transfer->received_bytes.clear();
  if (missing.empty()) {
    transfer->candidates.pop_back();
    missing = segments_.find_missing(lp, first_index, transfer->end);
  }
  if (missing.empty() || transfer->candidates.empty())
    return transfer->done(transfer->have_participants_replied);
  pb::SegmentRequest request;
  request.set_lp(lp);
  request.set_begin_index(boost::icl::first(missing));
  request.set_end_index(boost::icl::last_next(*missing.begin()));
  request.set_max_bytes(
      std::min(get_max_reply_bytes(),
               transfer->is_load ? SIZE_MAX : reply_size_.get_reply_bytes()));
  request.set_offset(transfer->received_bytes.size());
  context_.messenger.call_peer<pb::SegmentReply>(
      transfer->candidates.back(), Lane::kBulk, request, kCopyTimeout,
      [this, transfer, send_time = context_.clock.get_monotonic_time()](
          absl::StatusOr<pb::SegmentReply> reply) {
        if (reply.ok() && !transfer->is_load && !reply->copies().empty()) {
          const Time now = context_.clock.get_monotonic_time();
          reply_size_.record_reply(now, transfer->candidates.back().target,
                                   now - send_time - reply->service_duration());
        }
        if (reply.ok()) return store_segments(transfer, *reply);
        if (is_participant(view_.configuration,
                           transfer->candidates.back().target))
          transfer->have_participants_replied = false;
        request_segments(transfer, transfer->end);
      });
}

void SegmentLoader::store_segments(const std::shared_ptr<Transfer>& transfer,
                                   pb::SegmentReply& reply) {
  const LpIndex lp = transfer->first.lp;
  std::map<SegmentIndex, std::string> copies;
  std::size_t size = 0;
  for (pb::SegmentReply::Copy& copy : *reply.mutable_copies()) {
    if (copy.offset() > 0 || copy.has_more()) {
      transfer->received_bytes.resize(copy.offset());
      transfer->received_bytes += copy.segment();
      if (copy.has_more()) break;
      copy.set_segment(std::exchange(transfer->received_bytes, {}));
    }
    if (!segments_.contains_segment({lp, copy.index()}) &&
        hash_bytes(copy.segment(), copy.index()) == copy.checksum()) {
      size += copy.segment().size();
      copies[copy.index()] = std::move(*copy.mutable_segment());
    }
  }
  if (reply.copies().empty() || !reply.copies().rbegin()->has_more())
    transfer->received_bytes.clear();
  if (transfer->is_load && !transfer->received_bytes.empty() &&
      !admit_paged_load(transfer)) {
    return;
  }
  if (copies.empty()) return request_segments(transfer, reply.next_index());
  if (const NodeIndex node = transfer->candidates.back().target;
      is_replica(view_.configuration, lp, node)) {
    last_holders_.erase(lp);
  } else {
    last_holders_[lp] = node;
  }
  if (!has_space_for_copies()) {
    auto& [index, encoded] = *copies.begin();
    segments_.cache_copy({lp, index}, std::move(encoded));
    return transfer->done(false);
  }
  // The next reply travels while the disk syncs, unless too much waits for it.
  unsynced_bytes_ += size;
  const bool awaits_sync =
      unsynced_bytes_ > kMaxUnsyncedReplyCount * get_max_reply_bytes();
  const bool is_bulk = transfer->end > transfer->first.index + 1;
  const auto request_next = [=, this, next = reply.next_index()] {
    if (!is_bulk) return request_segments(transfer, next);
    context_.tasks.schedule_timer(
        reserve_pause(size), [=, this] { request_segments(transfer, next); });
  };
  segments_.store_copies(lp, std::move(copies), [=, this] {
    unsynced_bytes_ -= size;
    if (awaits_sync) request_next();
  });
  if (!awaits_sync) request_next();
}

}  // namespace twinwarp
