#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "query/local_evaluation.h"
#include "query/query_tree.h"
#include "rpc/reduction.h"

namespace twinwarp {

// Streams the results of the subtree of a query whose root is this node. It
// stops evaluating and reading from its children while it has a full page.
// Destruction cancels the subtree.
class SubtreeCursor {
 public:
  // `on_page_due` may destroy the cursor.
  SubtreeCursor(QueryContext& context, pb::QueryHeader header,
                std::function<void()> on_page_due);
  SubtreeCursor(const SubtreeCursor&) = delete;
  SubtreeCursor& operator=(const SubtreeCursor&) = delete;
  ~SubtreeCursor();

  // May call on_page_due.
  void start_evaluation(QueryAssignments assignments);

  // Whether the page is full or the last, or has a refusal.
  bool is_page_due() const;
  // Also valid if no page is due. Never calls on_page_due.
  pb::QueryPage take_page();

 private:
  struct Child {
    NodeIndex node = 0;
    std::uint64_t cursor = 0;
    bool has_pending_call = false;
    bool is_closed = false;
  };

  template <typename Request>
  void call_child(std::size_t index, const Request& request);
  void receive_page(Child& child, absl::StatusOr<pb::QueryPage> page);
  void cancel_child(Child& child);
  void add_page(pb::QueryPage page);
  void resume_sources();
  bool is_complete() const;

  QueryContext& context_;
  const pb::QueryHeader header_;
  const std::function<void()> on_page_due_;
  std::vector<Child> children_;
  std::optional<LocalEvaluation> evaluation_;
  Reduction<pb::QueryPage> pages_;
  std::size_t buffered_bytes_ = 0;
  bool has_refusal_ = false;
  Lifetime lifetime_;
};

}  // namespace twinwarp
