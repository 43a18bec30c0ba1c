#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "query/subtree_cursor.h"

namespace twinwarp {

// A query that makes progress may take this long.
inline constexpr Duration kMaxQueryDuration = kMinute;

// The root of a query. It assigns each item to a replica of its LP, and assigns
// the items without a result again, in a tree that avoids the failed nodes.
// It assigns one version after the other, so a replica needs one model at a
// time.
class QueryRun {
 public:
  // `done` may destroy this object.
  QueryRun(QueryContext& context, HistoryQuery query,
           Callback<HistoryResult> done);

  bool is_sheddable() const { return is_sheddable_; }

  // Both may call `done`.
  void start_query();
  void check_deadline_and_client();

 private:
  struct Item {
    SegmentId id;
    // 0 if the function needs no model.
    VersionIndex version = 0;
    bool is_resolved = false;
    // Empty if it is merged into the result of an earlier item.
    std::optional<std::string> result;
  };

  void add_segment_items();
  // Returns the first version that has an unresolved item.
  VersionIndex find_unresolved_version() const;
  void start_attempt();
  NodeIndex select_node(std::uint32_t position) const;
  void read_page();
  void record_failure(const pb::QueryPage::Failure& failure);
  HistoryResult take_result();
  void finish_query(absl::StatusOr<HistoryResult> result);

  QueryContext& context_;
  const HistoryQuery query_;
  const bool is_sheddable_ =
      !query_.is_point_query && query_.client && !query_.client->is_admitted;
  Callback<HistoryResult> done_;
  const Time arrival_time_;
  Time progress_time_;
  pb::QueryHeader header_;
  std::vector<Item> items_;
  std::size_t resolved_count_ = 0;
  // Of the items of the current attempt.
  VersionIndex version_ = 0;
  // The failures of each node as a whole, and for the item at a position.
  std::map<NodeIndex, std::uint32_t> node_failure_counts_;
  std::map<std::pair<std::uint32_t, NodeIndex>, std::uint32_t>
      item_failure_counts_;
  absl::Status last_error_;
  RetrySchedule retries_;
  std::unique_ptr<SubtreeCursor> cursor_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
