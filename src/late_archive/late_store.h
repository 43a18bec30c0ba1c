#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/task_queue.h"
#include "late_archive/late_block.h"
#include "storage/storage.h"

namespace twinwarp {

// Runs `work` off the protocol thread, and then `done` on it.
using BackgroundRunner =
    std::function<void(std::function<void()> work, std::function<void()> done)>;

// One voter's copy of the late archive. A block is stored as it arrives, and
// merged into disjoint pages in the background, at a limited rate.
class LateStore {
 public:
  LateStore(Storage& storage, TaskQueue& tasks,
            BackgroundRunner run_in_background);

  // Fails with kResourceExhausted if history needs the remaining disk space.
  absl::Status check_space() const;
  // Also fails, with an overload error, if merging is too far behind. Larger
  // blocks fail first, so that a backlog does not delay a current source.
  absl::Status check_admission(const pb::LateBlock& block) const;
  void append_block(pb::LateBlock block, std::function<void()> on_durable);

  // Calls `done`, possibly at once, when the blocks that are durable now have
  // been merged.
  void merge_blocks(std::function<void()> done);

  const LatePageIndex& get_pages() const { return pages_; }
  std::optional<pb::LateBlock> read_page(const pb::LateRead& read) const;

  // Erases the pages that end at or before `position` once no merge uses them.
  void expire_pages(LatePosition position);

 private:
  // The merge of the first `block_count` of unmerged_blocks_.
  struct Merge {
    std::size_t block_count = 0;
    // Those that are in no page yet, by descending position.
    std::vector<Reading> readings;
    std::vector<pb::LateBlock> new_pages;
  };

  std::optional<pb::LateBlock> read_block(const LateBlockId& id) const;
  const LateBlockId* find_overlapping_page(LateRange range) const;
  // Returns that of the page with `position`, or else the largest free one.
  LateRange find_page_range(LatePosition position) const;
  void add_unmerged_block(const LateBlockId& id);

  void start_merge();
  void merge_next_page(const std::shared_ptr<Merge>& merge);
  void write_pages(const std::shared_ptr<Merge>& merge,
                   const std::optional<LateBlockId>& old_page);
  void finish_merge(const Merge& merge);
  void erase_expired_pages();
  // Skips the block if it is a current page, which may have the same key.
  void erase_block(const LateBlockId& id, WriteBatch& batch) const;

  Storage& storage_;
  TaskQueue& tasks_;
  const BackgroundRunner run_in_background_;
  LatePageIndex pages_;
  LatePosition expired_end_ = 0;
  std::deque<LateBlockId> unmerged_blocks_;
  // The sum of their get_merge_cost.
  std::uint64_t unmerged_cost_ = 0;
  std::uint64_t merged_block_count_ = 0;
  // Each with the merged_block_count_ that it awaits.
  std::deque<std::pair<std::uint64_t, std::function<void()>>> waiters_;
  bool is_merging_ = false;
};

}  // namespace twinwarp
