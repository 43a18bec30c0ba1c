#include "replication/history_maintainer.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "placement/placement.h"
#include "placement/terms.h"
#include "replication/disk_health.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

constexpr Duration kScanInterval = 100 * kMillisecond;
constexpr Duration kReleaseInterval = kSecond;
// The files that are copied at a time.
constexpr std::size_t kMaxCopyCount = 8;
// Each LP's file needs a sync of its own, behind which the log waits. After a
// stall, all LPs have a segment to seal.
constexpr int kMaxUnsyncedLpCount = 8;
// Queries that began before their segments expired can still finish.
constexpr SegmentIndex kExpiryMargin = 1;
// A participant that lacks a segment may still be sealing it.
constexpr Duration kMinLossDuration = 10 * kSecond;
constexpr std::size_t kMaxNamedRangeCount = 5;

}  // namespace

HistoryMaintainer::HistoryMaintainer(const NodeContext& context,
                                     const ClusterView& view,
                                     ReplicaStore& replicas,
                                     SegmentStore& segments,
                                     SegmentLoader& loader, Scrubber& scrubber,
                                     Compactor& compactor)
    : context_(context),
      view_(view),
      replicas_(replicas),
      segments_(segments),
      loader_(loader),
      scrubber_(scrubber),
      compactor_(compactor),
      lps_(list_replica_lps(view.configuration, context.get_index())),
      witness_lps_(list_witness_lps(view.configuration, context.get_index())) {
  std::ranges::merge(lps_, witness_lps_, std::back_inserter(member_lps_));
  replicas.assign_missing_ids();
  for (LpIndex lp = 0; lp < context.model.lp_count; ++lp) {
    if (replicas.find_replica(lp) != nullptr &&
        !std::ranges::binary_search(member_lps_, lp)) {
      seal_former_tail(
          lp, replicas.find_epoch_end(lp, view.configuration.epoch_ends()));
    }
  }
  scrubber.tick(view.commit_point.time());
  count_missing();
  context.messenger.register_service<pb::CompleteLpsRequest, pb::CompleteLps>(
      lifetime_.guard_callback([this](Peer,
                                      const pb::CompleteLpsRequest& request,
                                      const Callback<pb::CompleteLps>& reply) {
        reply(request.epoch() == view_.configuration.epoch()
                  ? complete_lps_
                  : pb::CompleteLps());
      }));
}

void HistoryMaintainer::tick(bool is_history_complete) {
  loader_.tick();
  scrubber_.tick(view_.commit_point.time());
  const Time now = context_.get_running_time();
  if (now < next_scan_time_) return;
  next_scan_time_ = now + kScanInterval;
  if (!is_sealing_) seal_next_lp(0);
  count_missing();
  count_lost_segments();
  if (missing_count_ > 0 && copy_count_ == 0) {
    lp_position_ = 0;
    copy_next_segments();
  }
  expire_segments();
  // A repair would end runs early, and readings that wait need the disk more.
  if (missing_count_ <= lost_count_ && !view_.flow &&
      loader_.has_space_for_copies())
    compactor_.compact_next_run(lps_);
  replicas_.log_idle_tail();
  update_warnings();
  // The copies that are missing elsewhere may wait for this node's space.
  if (is_disk_nearly_full(context_.storage.get_space())) release_complete_lps();
  if (!is_history_complete) return;
  release_history();
}

// The complete segments may be the last copies.
void HistoryMaintainer::seal_former_tail(LpIndex lp,
                                         const pb::CommitPoint& end) {
  if (!replicas_.has_complete_segment(lp, end))
    return former_lps_.push_back(lp);
  context_.tasks.post_task(WorkClass::kReadings,
                           lifetime_.guard_callback([this, lp, end] {
                             replicas_.advance_sealing(lp, end);
                             seal_former_tail(lp, end);
                           }));
}

void HistoryMaintainer::seal_next_lp(int unsynced_count) {
  is_sealing_ = false;
  sealing_step_count_ = 0;
  for (std::size_t count = 0; count < member_lps_.size() && !is_sealing_;
       ++count) {
    seal_position_ = (seal_position_ + 1) % member_lps_.size();
    is_sealing_ = replicas_.has_sealing_step(member_lps_[seal_position_],
                                             view_.commit_point);
  }
  if (is_sealing_) post_sealing_step(view_.commit_point, unsynced_count);
}

// A hot LP's segment takes hundreds of steps, which would saturate a busy node.
void HistoryMaintainer::continue_sealing(const pb::CommitPoint& commit,
                                         int unsynced_count) {
  constexpr std::size_t kMinPacedReadingCount = 50'000;
  constexpr int kStepsPerTick = 2;
  if (++sealing_step_count_ % kStepsPerTick != 0 ||
      !context_.storage.is_pacing() || view_.flow ||
      replicas_.find_replica(member_lps_[seal_position_])
              ->tail.readings.size() < kMinPacedReadingCount) {
    return post_sealing_step(commit, unsynced_count);
  }
  context_.tasks.schedule_timer(
      0, lifetime_.guard_callback([this, commit, unsynced_count] {
        post_sealing_step(commit, unsynced_count);
      }));
}

void HistoryMaintainer::post_sealing_step(const pb::CommitPoint& commit,
                                          int unsynced_count) {
  context_.tasks.post_task(
      WorkClass::kReadings,
      lifetime_.guard_callback([this, commit, unsynced_count] {
        if (replicas_.advance_sealing(member_lps_[seal_position_], commit)) {
          return continue_sealing(commit, unsynced_count);
        }
        if (unsynced_count + 1 < kMaxUnsyncedLpCount) {
          return seal_next_lp(unsynced_count + 1);
        }
        segments_.await_durable(
            lifetime_.guard_callback([this] { seal_next_lp(0); }));
      }));
}

SegmentIndexSet HistoryMaintainer::find_missing(LpIndex lp,
                                                SegmentIndex begin) const {
  const Replica* replica = replicas_.find_replica(lp);
  if (replica == nullptr) return {};
  const SegmentId first_retained = context_.get_layout().find_segment(
      lp, view_.get_retention_floor(context_.get_settings()));
  return segments_.find_missing(lp, std::max(begin, first_retained.index),
                                replica->id.index);
}

void HistoryMaintainer::count_missing() {
  unverified_count_ = scrubber_.count_unverified_segments();
  const std::uint64_t previous_count = std::exchange(missing_count_, 0);
  const auto has_tail = [this](LpIndex lp) {
    const Replica* replica = replicas_.find_replica(lp);
    return replica != nullptr &&
           replica->has_records(get_lp_term(view_.configuration, lp), 0);
  };
  missing_count_ += std::ranges::count_if(member_lps_, std::not_fn(has_tail));
  complete_lps_.Clear();
  for (const LpIndex lp : lps_) {
    const SegmentIndexSet missing = find_missing(lp, 0);
    const std::uint64_t count =
        missing.size() + segments_.get_unsynced_copy_count(lp);
    missing_count_ += count;
    if (count == 0 && unverified_count_ == 0 && has_tail(lp))
      complete_lps_.add_lps(lp);
    if (replicas_.find_replica(lp) == nullptr ||
        segments_.has_unsynced_segment(lp))
      continue;
    replicas_.set_missing_end_time(
        lp, missing.empty() ? kMinTime
                            : context_.get_layout().get_end_time(
                                  {lp, boost::icl::last(missing)}));
  }
  if (missing_count_ != previous_count) span_begins_.clear();
}

void HistoryMaintainer::count_lost_segments() {
  const std::uint64_t previous_count = std::exchange(lost_count_, 0);
  for (auto& [lp, indexes] : lost_segments_) {
    indexes &= find_missing(lp, 0);
    lost_count_ += indexes.size();
  }
  std::erase_if(lost_segments_,
                [](const auto& entry) { return entry.second.empty(); });
  if (lost_count_ > previous_count)
    last_loss_time_ = context_.get_running_time();
}

std::uint64_t HistoryMaintainer::get_lost_count() const {
  return context_.get_running_time() - last_loss_time_ >= kMinLossDuration
             ? lost_count_
             : 0;
}

void HistoryMaintainer::copy_next_segments() {
  while (copy_count_ < kMaxCopyCount && loader_.has_space_for_copies()) {
    const std::optional<SegmentId> id = take_next_missing();
    if (!id) return;
    ++copy_count_;
    loader_.copy_segments(
        *id, next_index_,
        lifetime_.guard_callback(
            [this, id, end = next_index_](bool have_participants_replied) {
              const SegmentIndexSet missing =
                  segments_.find_missing(id->lp, id->index, end);
              lost_segments_[id->lp] -= missing;
              if (loader_.has_space_for_copies()) {
                unavailable_[id->lp] += missing;
                if (have_participants_replied)
                  lost_segments_[id->lp] += missing;
              }
              context_.tasks.post_task(WorkClass::kRepair,
                                       lifetime_.guard_callback([this] {
                                         --copy_count_;
                                         copy_next_segments();
                                       }));
            }));
  }
}

std::optional<SegmentId> HistoryMaintainer::take_next_missing() {
  for (; lp_position_ < lps_.size(); ++lp_position_, next_index_ = 0) {
    const LpIndex lp = lps_[lp_position_];
    const SegmentIndexSet missing = find_missing(lp, next_index_);
    if (missing.empty()) continue;
    const SegmentIndex first = boost::icl::first(missing);
    next_index_ = std::min(boost::icl::last(missing) + 1,
                           (first / kSegmentsPerFile + 1) * kSegmentsPerFile);
    return SegmentId{lp, first};
  }
  return std::nullopt;
}

void HistoryMaintainer::expire_segments() {
  const Time floor = view_.get_retention_floor(context_.get_settings());
  if (floor == kMinTime) return;
  // Without a retention, the floor stays, and nothing would delete the margin.
  const SegmentIndex margin =
      context_.get_settings().retention() == 0 ? 0 : kExpiryMargin;
  for (const LpIndex lp : segments_.list_lps()) {
    const SegmentIndex first_retained =
        context_.get_layout().find_segment(lp, floor).index;
    if (first_retained > margin) {
      segments_.expire_segments({lp, first_retained - margin});
    }
  }
}

std::vector<LpIndex> HistoryMaintainer::list_kept_lps() const {
  std::vector<LpIndex> kept_lps = member_lps_;
  // A replica may have fallen behind since the reports.
  std::erase_if(kept_lps, [this](LpIndex lp) {
    const Replica* replica = replicas_.find_replica(lp);
    return replica != nullptr && replica->role == LogRole::kWitness &&
           replica->replicated_interval.begin_time() == kMinTime &&
           replica->replicated_interval.end_time() >=
               replica->tail.checkpoint.snapshot.time;
  });
  return kept_lps;
}

void HistoryMaintainer::release_complete_lps() {
  const Time now = context_.get_running_time();
  if (now < next_release_time_) return;
  next_release_time_ = now + kReleaseInterval;
  std::vector<LpIndex> lps;
  std::ranges::set_difference(segments_.list_lps(), list_kept_lps(),
                              std::back_inserter(lps));
  // By LP, the replicas that have yet to confirm their copy.
  const auto pending_counts = std::make_shared<std::map<LpIndex, int>>();
  std::set<NodeIndex> nodes;
  for (const LpIndex lp : lps) {
    const auto& replicas = get_replicas(view_.configuration, lp);
    (*pending_counts)[lp] = replicas.size();
    nodes.insert(replicas.begin(), replicas.end());
  }
  pb::CompleteLpsRequest request;
  request.set_epoch(view_.configuration.epoch());
  const auto handle_reply =
      [this, pending_counts](const absl::StatusOr<pb::CompleteLps>& reply) {
        if (!reply.ok()) return;
        const std::vector<LpIndex> kept_lps = list_kept_lps();
        for (const LpIndex lp : reply->lps()) {
          // The count of any other LP becomes negative.
          if (--(*pending_counts)[lp] == 0 &&
              !std::ranges::binary_search(kept_lps, lp))
            segments_.release_segments(lp, lp + 1);
        }
      };
  for (const NodeIndex node : nodes) {
    context_.messenger.call_peer<pb::CompleteLps>(
        node, Lane::kLive, request, kReleaseInterval,
        lifetime_.guard_callback(handle_reply));
  }
}

// The first release of an LP also erases the files that a damaged list does not
// name.
void HistoryMaintainer::release_history() {
  for (const LpIndex lp : std::exchange(former_lps_, {}))
    replicas_.drop_replica(lp);
  const std::vector<LpIndex> kept_lps = list_kept_lps();
  const bool has_new_lp = std::erase_if(unreleased_lps_, [&](LpIndex lp) {
                            return !std::ranges::binary_search(kept_lps, lp);
                          }) > 0;
  if (std::exchange(has_released_, true) && !has_new_lp &&
      std::ranges::includes(kept_lps, segments_.list_lps())) {
    return;
  }
  LpIndex begin = 0;
  for (const LpIndex lp : kept_lps) {
    if (begin < lp) segments_.release_segments(begin, lp);
    begin = lp + 1;
  }
  segments_.release_segments(begin, context_.model.lp_count);
}

void HistoryMaintainer::update_warnings() {
  warnings_.clear();
  add_unavailable_warning();
  const NodeIndex node = context_.get_index();
  if (missing_count_ > 0 && !loader_.has_space_for_copies()) {
    warnings_.push_back(fmt::format(
        "node {} has no disk space to copy {} history segments; start the "
        "absent nodes, enlarge its disk or shorten the retention",
        node, missing_count_));
  }
  if (scrubber_.is_overdue()) {
    warnings_.push_back(fmt::format(
        "the history on node {} does not count as a copy, because it was last "
        "verified {} ago",
        node, format_duration(scrubber_.get_age() / kHour * kHour)));
  } else if (unverified_count_ > 0) {
    warnings_.push_back(
        fmt::format("node {} has yet to verify {} segments after its restart",
                    node, unverified_count_));
  }
  if (scrubber_.has_recent_damage()) {
    warnings_.push_back(fmt::format(
        "node {} has found {} damaged history segments; check its disk", node,
        segments_.get_damaged_count()));
  }
}

void HistoryMaintainer::add_unavailable_warning() {
  std::vector<std::string> ranges;
  std::uint64_t segment_count = 0;
  for (auto& [lp, indexes] : unavailable_) {
    indexes &= find_missing(lp, 0);
    segment_count += indexes.size();
    for (const auto& range : indexes) {
      if (ranges.size() > kMaxNamedRangeCount) break;
      // The links to a missing segment are unreadable too.
      const SegmentId first{lp, boost::icl::first(range)};
      if (!span_begins_.contains(first))
        span_begins_[first] = segments_.find_span_begin(first);
      segment_count += first.index - span_begins_[first];
      ranges.push_back(ranges.size() == kMaxNamedRangeCount
                           ? "more"
                           : describe_segments(context_.get_layout(),
                                               {lp, span_begins_[first]},
                                               boost::icl::last_next(range)));
    }
  }
  std::erase_if(unavailable_,
                [](const auto& entry) { return entry.second.empty(); });
  if (ranges.empty()) return;
  warnings_.push_back(fmt::format(
      "no reachable node has an intact copy of {}; segment_count={} for node "
      "{}",
      fmt::join(ranges, " and "), segment_count, context_.get_index()));
}

}  // namespace twinwarp
