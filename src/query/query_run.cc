#include "query/query_run.h"

#include <fmt/format.h>

#include <algorithm>

#include "flow/overload_error.h"
#include "placement/placement.h"

namespace twinwarp {
namespace {

// The first retries go to the other replicas at once.
constexpr RetryPolicy kQueryRetryPolicy{kMillisecond, 160 * kMillisecond};
// Other items may keep making progress while one fails.
constexpr int kMaxQueryAttemptCount = 24;
// A client that only half-closes its connection looks like one that has left.
// It still gets an answer that takes less than this.
constexpr Duration kMinCancelledRequestAge = 500 * kMillisecond;

template <typename Key>
std::uint32_t get_count(const std::map<Key, std::uint32_t>& counts,
                        const Key& key) {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second;
}

}  // namespace

QueryRun::QueryRun(QueryContext& context, HistoryQuery query,
                   Callback<HistoryResult> done)
    : context_(context),
      query_(std::move(query)),
      done_(std::move(done)),
      arrival_time_(context.node.get_running_time()),
      progress_time_(arrival_time_),
      retries_(kQueryRetryPolicy) {
  TWINWARP_CHECK(context.functions.contains(query_.function));
  TWINWARP_CHECK(!query_.nodes.empty() ||
                 query_.to <= context.view.commit_point.time());
  if (query_.client && !query_.client->start_time) {
    query_.client->start_time = arrival_time_;
  }
  header_.set_function(query_.function);
  header_.set_argument(query_.argument);
  header_.set_from(query_.from);
  header_.set_to(query_.to);
  header_.set_is_point_query(query_.is_point_query);
  header_.set_is_sheddable(is_sheddable_);
}

void QueryRun::start_query() {
  header_.set_newest_version(find_version(context_.node.genesis, query_.to));
  header_.set_start_time(context_.view.commit_point.time());
  if (query_.nodes.empty()) {
    add_segment_items();
  } else {
    items_.resize(query_.nodes.size());
  }
  start_attempt();
}

void QueryRun::add_segment_items() {
  const SegmentLayout layout = context_.node.get_layout();
  const std::size_t lp_count =
      query_.lps.empty() ? context_.node.model.lp_count : query_.lps.size();
  // The segments of one LP are in the order of their versions anyway.
  const bool needs_rounds =
      lp_count > 1 &&
      context_.functions.at(query_.function).definition.needs_model &&
      find_version(context_.node.genesis, query_.from) <
          header_.newest_version();
  for (LpIndex index = 0; index < lp_count; ++index) {
    const LpIndex lp = query_.lps.empty() ? index : query_.lps[index];
    const SegmentId last = layout.find_segment(lp, query_.to);
    for (SegmentId id =
             layout.find_segment(lp, std::min(query_.from + 1, query_.to));
         id <= last; ++id.index) {
      items_.push_back({id, needs_rounds ? layout.get_version(id) : 0});
    }
  }
}

void QueryRun::check_deadline_and_client() {
  const Time now = context_.node.get_running_time();
  if (query_.client &&
      query_.client->start_time <= now - kMinCancelledRequestAge &&
      query_.client->is_cancelled()) {
    return finish_query(
        absl::CancelledError("the client has closed its connection"));
  }
  if (now - arrival_time_ > kMaxQueryDuration) {
    return finish_query(create_overload_error(
        fmt::format("the query did not complete within {}",
                    format_duration(kMaxQueryDuration))));
  }
  if (now - progress_time_ > kRequestTimeout) {
    return finish_query(
        !last_error_.ok() ? last_error_
                          : create_overload_error(fmt::format(
                                "the query made no progress for {} on node {}",
                                format_duration(kRequestTimeout),
                                context_.node.get_index())));
  }
  if (cursor_) read_page();
}

VersionIndex QueryRun::find_unresolved_version() const {
  VersionIndex version = header_.newest_version();
  for (const Item& item : items_) {
    if (!item.is_resolved) version = std::min(version, item.version);
  }
  return version;
}

void QueryRun::start_attempt() {
  version_ = find_unresolved_version();
  std::map<NodeIndex, pb::QueryAssignment> by_node;
  for (std::uint32_t position = 0; position < items_.size(); ++position) {
    if (items_[position].is_resolved || items_[position].version != version_)
      continue;
    pb::QueryAssignment& assignment = by_node[select_node(position)];
    assignment.add_positions(position);
    assignment.add_lps(items_[position].id.lp);
    assignment.add_segment_indexes(items_[position].id.index);
  }
  QueryAssignments assignments;
  for (auto& [node, assignment] : by_node) {
    assignment.set_node(node);
    assignment.set_failure_count(
        get_count(node_failure_counts_, node) +
        (is_participant(context_.view.configuration, node) ? 0 : 1));
    assignments.Add(std::move(assignment));
  }
  *header_.mutable_commit() = context_.view.commit_point;
  cursor_ = std::make_unique<SubtreeCursor>(context_, header_,
                                            [this] { read_page(); });
  cursor_->start_evaluation(std::move(assignments));
}

NodeIndex QueryRun::select_node(std::uint32_t position) const {
  if (!query_.nodes.empty()) return query_.nodes[position];
  return std::ranges::min(
      get_replicas(context_.view.configuration, items_[position].id.lp), {},
      [&](NodeIndex node) {
        return get_count(node_failure_counts_, node) +
               get_count(item_failure_counts_, std::pair(position, node));
      });
}

void QueryRun::read_page() {
  pb::QueryPage page = cursor_->take_page();
  const Time now = context_.node.get_running_time();
  if (page.is_advancing() || !page.results().empty()) progress_time_ = now;
  for (pb::QueryPage::Result& result : *page.mutable_results()) {
    items_.at(result.position()).result = std::move(*result.mutable_value());
    for (std::uint32_t offset = 0; offset < result.item_count(); ++offset) {
      Item& item = items_.at(result.position() + offset);
      TWINWARP_CHECK(!item.is_resolved);
      item.is_resolved = true;
    }
    resolved_count_ += result.item_count();
  }
  for (const pb::QueryPage::Failure& failure : page.failures()) {
    record_failure(failure);
    if (failure.is_overload() && header_.is_sheddable()) {
      return finish_query(last_error_);
    }
  }
  if (resolved_count_ == items_.size()) {
    if (query_.client && !query_.is_point_query) {
      query_.client->is_admitted = true;
    }
    return finish_query(take_result());
  }
  if (!page.is_last()) return;
  cursor_.reset();
  if (find_unresolved_version() > version_) {
    header_.set_is_sheddable(false);
    retries_ = RetrySchedule(kQueryRetryPolicy);
    return context_.node.tasks.schedule_timer(
        0, lifetime_.guard_callback([this] { start_attempt(); }));
  }
  TWINWARP_CHECK(!last_error_.ok());
  retries_.set_deadline(progress_time_ + kRequestTimeout);
  const std::optional<Duration> delay = retries_.take_next_delay(now);
  if (!delay || retries_.get_failure_count() > kMaxQueryAttemptCount) {
    return finish_query(last_error_);
  }
  context_.node.tasks.schedule_timer(
      *delay, lifetime_.guard_callback([this] { start_attempt(); }));
}

void QueryRun::record_failure(const pb::QueryPage::Failure& failure) {
  for (const std::uint32_t position : failure.positions()) {
    ++item_failure_counts_[{position, failure.node()}];
  }
  if (failure.positions().empty()) ++node_failure_counts_[failure.node()];
  if (const auto node = std::ranges::find(query_.nodes, failure.node());
      node != query_.nodes.end()) {
    Item& item = items_[node - query_.nodes.begin()];
    if (!std::exchange(item.is_resolved, true)) {
      item.result.emplace();
      ++resolved_count_;
    }
  }
  last_error_ = failure.is_overload()
                    ? create_overload_error(failure.message())
                    : absl::UnavailableError(failure.message());
}

HistoryResult QueryRun::take_result() {
  HistoryResult result;
  std::optional<SegmentId> previous;
  for (Item& item : items_) {
    if (!item.result) continue;
    if (!previous || previous->lp != item.id.lp || *previous >= item.id) {
      result.emplace_back();
    }
    previous = item.id;
    result.back().push_back(*std::move(item.result));
  }
  return result;
}

void QueryRun::finish_query(absl::StatusOr<HistoryResult> result) {
  cursor_.reset();
  std::exchange(done_, nullptr)(std::move(result));
}

}  // namespace twinwarp
