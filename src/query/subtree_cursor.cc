#include "query/subtree_cursor.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

constexpr std::size_t kQueryPageBytes = 128 << 10;
// An estimate for the packets of one call, which are handled outside the steps.
constexpr Duration kQueryCallDuration = 200 * kMicrosecond;

void append_page(pb::QueryPage& total, pb::QueryPage page) {
  for (auto& result : *page.mutable_results()) {
    total.mutable_results()->Add(std::move(result));
  }
  total.mutable_failures()->MergeFrom(page.failures());
  total.set_is_advancing(total.is_advancing() || page.is_advancing());
}

void merge_consecutive_results(const MergeFunction& merge,
                               pb::QueryPage& page) {
  auto results = std::move(*page.mutable_results());
  page.clear_results();
  std::sort(results.pointer_begin(), results.pointer_end(),
            [](const auto* left, const auto* right) {
              return left->position() < right->position();
            });
  for (auto result = results.begin(); result != results.end();) {
    pb::QueryPage::Result& merged = *page.add_results();
    merged.set_position(result->position());
    std::vector<std::string> values;
    for (; result != results.end() &&
           result->position() == merged.position() + merged.item_count();
         ++result) {
      merged.set_item_count(merged.item_count() + result->item_count());
      values.push_back(std::move(*result->mutable_value()));
    }
    merged.set_value(values.size() == 1 ? std::move(values[0]) : merge(values));
  }
}

}  // namespace

SubtreeCursor::SubtreeCursor(QueryContext& context, pb::QueryHeader header,
                             std::function<void()> on_page_due)
    : context_(context),
      header_(std::move(header)),
      on_page_due_(std::move(on_page_due)),
      pages_(append_page) {}

SubtreeCursor::~SubtreeCursor() {
  context_.buffered_bytes -= buffered_bytes_;
  for (Child& child : children_) cancel_child(child);
}

void SubtreeCursor::start_evaluation(QueryAssignments assignments) {
  const NodeIndex self = context_.node.get_index();
  QueryTreeNode tree = split_assignments(
      std::move(assignments), self, context_.view.configuration.coordinator());
  QueryScheduler& scheduler = context_.get_scheduler(header_);
  pb::QueryPage page;
  if (tree.own_assignment &&
      (scheduler.is_full() ||
       (header_.is_sheddable() && scheduler.has_backlog()))) {
    pb::QueryPage::Failure& refusal = *page.add_failures();
    scheduler.record_flood();
    refusal.set_node(self);
    refusal.set_is_overload(true);
    refusal.set_message(fmt::format("node {} has a backlog of {} queries", self,
                                    scheduler.get_job_count()));
    if (header_.is_sheddable()) tree.subtrees.clear();
  } else if (tree.own_assignment) {
    evaluation_.emplace(context_, header_, *std::move(tree.own_assignment),
                        std::bind_front(&SubtreeCursor::add_page, this));
  }
  for (QueryTreeNode::Subtree& subtree : tree.subtrees) {
    pb::QueryRequest request;
    request.set_cursor(++context_.last_cursor);
    *request.mutable_header() = header_;
    *request.mutable_assignments() = std::move(subtree.assignments);
    children_.push_back({subtree.root, request.cursor()});
    call_child(children_.size() - 1, request);
  }
  if (!header_.is_point_query()) {
    scheduler.charge_time((1 + std::ssize(children_)) * kQueryCallDuration);
  }
  add_page(std::move(page));
}

bool SubtreeCursor::is_page_due() const {
  return buffered_bytes_ >= kQueryPageBytes || has_refusal_ || is_complete();
}

pb::QueryPage SubtreeCursor::take_page() {
  pb::QueryPage page = pages_.take_total();
  page.set_is_last(is_complete());
  if (const MergeFunction& merge =
          context_.functions.at(header_.function()).definition.merge_results) {
    merge_consecutive_results(merge, page);
  }
  context_.buffered_bytes -= std::exchange(buffered_bytes_, 0);
  has_refusal_ = false;
  resume_sources();
  if (evaluation_ && evaluation_->poll_advance()) page.set_is_advancing(true);
  return page;
}

template <typename Request>
void SubtreeCursor::call_child(std::size_t index, const Request& request) {
  children_[index].has_pending_call = true;
  context_.node.messenger.call_peer<pb::QueryPage>(
      children_[index].node, Lane::kBulk, request,
      context_.node.get_call_timeout(),
      lifetime_.guard_callback(
          [this, index](absl::StatusOr<pb::QueryPage> page) {
            receive_page(children_[index], std::move(page));
          }));
}

void SubtreeCursor::receive_page(Child& child,
                                 absl::StatusOr<pb::QueryPage> page) {
  TWINWARP_CHECK(child.has_pending_call && !child.is_closed);
  child.has_pending_call = false;
  if (page.ok()) {
    child.is_closed = page->is_last();
    return add_page(*std::move(page));
  }
  cancel_child(child);
  pb::QueryPage report;
  pb::QueryPage::Failure& failure = *report.add_failures();
  failure.set_node(child.node);
  failure.set_message(std::string(page.status().message()));
  add_page(std::move(report));
}

void SubtreeCursor::cancel_child(Child& child) {
  if (std::exchange(child.is_closed, true)) return;
  pb::QueryCancellation cancellation;
  cancellation.set_cursor(child.cursor);
  context_.node.messenger.send_message(child.node, cancellation, Lane::kBulk);
}

void SubtreeCursor::add_page(pb::QueryPage page) {
  const std::size_t bytes = page.ByteSizeLong();
  buffered_bytes_ += bytes;
  context_.buffered_bytes += bytes;
  has_refusal_ |= std::ranges::any_of(page.failures(),
                                      &pb::QueryPage::Failure::is_overload);
  pages_.add_part(std::move(page));
  resume_sources();
  // The copy outlives this object.
  if (is_page_due()) std::function{on_page_due_}();
}

void SubtreeCursor::resume_sources() {
  if (buffered_bytes_ >= kQueryPageBytes) return;
  if (evaluation_) evaluation_->start_next_item();
  for (std::size_t index = 0; index < children_.size(); ++index) {
    const Child& child = children_[index];
    if (child.has_pending_call || child.is_closed) continue;
    pb::QueryPageRequest request;
    request.set_cursor(child.cursor);
    call_child(index, request);
  }
}

bool SubtreeCursor::is_complete() const {
  return (!evaluation_ || evaluation_->is_complete()) &&
         std::ranges::all_of(children_, &Child::is_closed);
}

}  // namespace twinwarp
