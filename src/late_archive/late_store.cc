#include "late_archive/late_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "absl/container/flat_hash_set.h"
#include "flow/overload_error.h"
#include "replication/disk_health.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

// In readings. A merge begins at this cost, which also bounds its memory.
constexpr std::uint64_t kCostPerMerge = kMaxLatePageReadingCount;
constexpr std::uint64_t kMaxUnmergedCost = 16 * kCostPerMerge;
// A block is admitted if there is room for this many of its size.
constexpr std::uint64_t kAdmissionFactor = 64;
// Limits the pages to about 6 MB/s of the log that the register shares.
constexpr Duration kDelayPerWrittenReading = 2 * kMicrosecond;

std::uint64_t get_merge_cost(const LateBlockId& id) {
  return std::max<std::uint64_t>(id.reading_count, kSmallLateBlockSize);
}

}  // namespace

LateStore::LateStore(Storage& storage, TaskQueue& tasks,
                     BackgroundRunner run_in_background)
    : storage_(storage),
      tasks_(tasks),
      run_in_background_(std::move(run_in_background)) {
  for (const std::string& key : storage.list_keys(kLateBlockPrefix)) {
    const LateBlockId id = LateBlockId::parse_key(key);
    // A crash or damage can leave a page beside those that replaced it.
    if (id.is_page() && find_overlapping_page(id.range) == nullptr) {
      pages_[id.range.get_end()] = id;
    } else {
      add_unmerged_block(id);
    }
  }
}

absl::Status LateStore::check_space() const {
  const DiskSpace space = storage_.get_space();
  if (!is_free_space_critical(space)) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "a voter's disk has only {} MiB free", space.free_bytes >> 20));
}

absl::Status LateStore::check_admission(const pb::LateBlock& block) const {
  const std::uint64_t cost =
      get_merge_cost(LateBlockId::parse_key(block.key()));
  if (unmerged_cost_ + kAdmissionFactor * cost > kMaxUnmergedCost) {
    return create_overload_error(
        "late readings arrive faster than a voter merges them");
  }
  return check_space();
}

void LateStore::append_block(pb::LateBlock block,
                             std::function<void()> on_durable) {
  WriteBatch batch{.may_overtake_segments = true};
  batch.put(block.key(), std::move(*block.mutable_readings()));
  storage_.write(std::move(batch),
                 [this, id = LateBlockId::parse_key(block.key()),
                  on_durable = std::move(on_durable)] {
                   add_unmerged_block(id);
                   start_merge();
                   on_durable();
                 });
}

void LateStore::merge_blocks(std::function<void()> done) {
  if (unmerged_blocks_.empty()) return done();
  waiters_.emplace_back(merged_block_count_ + unmerged_blocks_.size(),
                        std::move(done));
  start_merge();
}

std::optional<pb::LateBlock> LateStore::read_page(
    const pb::LateRead& read) const {
  const absl::flat_hash_set<std::uint64_t> known_digests(
      read.known_digests().begin(), read.known_digests().end());
  for (auto page = pages_.upper_bound(unpack_position(read.begin()));
       page != pages_.end() &&
       page->second.range.begin < unpack_position(read.end());
       ++page) {
    if (!known_digests.contains(page->second.digest))
      return read_block(page->second).value();
  }
  return std::nullopt;
}

void LateStore::expire_pages(LatePosition position) {
  expired_end_ = position;
  if (!is_merging_) erase_expired_pages();
}

std::optional<pb::LateBlock> LateStore::read_block(
    const LateBlockId& id) const {
  pb::LateBlock block;
  block.set_key(id.get_key());
  std::optional<std::string> readings = storage_.read(block.key());
  if (!readings) return std::nullopt;
  block.set_readings(*std::move(readings));
  return block;
}

const LateBlockId* LateStore::find_overlapping_page(LateRange range) const {
  const auto page = pages_.upper_bound(range.begin);
  return page != pages_.end() && page->second.range.begin < range.get_end()
             ? &page->second
             : nullptr;
}

LateRange LateStore::find_page_range(LatePosition position) const {
  if (const LateBlockId* page = find_overlapping_page({position, 0}))
    return page->range;
  LateRange range = LateRange::create_around(position, LateRange::kRootLevel);
  while (find_overlapping_page(range) != nullptr)
    range = LateRange::create_around(position, range.level - 1);
  return range;
}

void LateStore::add_unmerged_block(const LateBlockId& id) {
  unmerged_blocks_.push_back(id);
  unmerged_cost_ += get_merge_cost(id);
}

void LateStore::start_merge() {
  if (is_merging_ || (waiters_.empty() && unmerged_cost_ < kCostPerMerge))
    return;
  is_merging_ = true;
  const auto merge = std::make_shared<Merge>();
  std::vector<pb::LateBlock> blocks;
  for (std::uint64_t cost = 0;
       cost < kCostPerMerge && merge->block_count < unmerged_blocks_.size();) {
    const LateBlockId& id = unmerged_blocks_[merge->block_count++];
    cost += get_merge_cost(id);
    // The merge of an equal block may have erased it.
    if (auto block = read_block(id)) blocks.push_back(*std::move(block));
  }
  run_in_background_(
      [merge, blocks = std::move(blocks)] {
        for (const pb::LateBlock& block : blocks) {
          std::ranges::copy(decode_late_block(block).value(),
                            std::back_inserter(merge->readings));
        }
        std::ranges::sort(merge->readings, std::greater(), compute_position);
      },
      [this, merge] { merge_next_page(merge); });
}

void LateStore::merge_next_page(const std::shared_ptr<Merge>& merge) {
  if (merge->readings.empty()) return finish_merge(*merge);
  const LateRange range =
      find_page_range(compute_position(merge->readings.back()));
  std::optional<LateBlockId> old_page;
  std::optional<pb::LateBlock> old_block;
  if (const LateBlockId* page = find_overlapping_page(range)) {
    old_page = *page;
    old_block = read_block(*page).value();
  }
  run_in_background_(
      [merge, range, old_block = std::move(old_block)] {
        std::vector<Reading> readings;
        if (old_block) readings = decode_late_block(*old_block).value();
        for (; !merge->readings.empty() &&
               compute_position(merge->readings.back()) < range.get_end();
             merge->readings.pop_back()) {
          readings.push_back(merge->readings.back());
        }
        merge->new_pages = encode_late_pages(std::move(readings), range);
      },
      [this, merge, old_page] { write_pages(merge, old_page); });
}

void LateStore::write_pages(const std::shared_ptr<Merge>& merge,
                            const std::optional<LateBlockId>& old_page) {
  WriteBatch batch{.may_overtake_segments = true};
  for (pb::LateBlock& page : merge->new_pages) {
    if (!old_page || page.key() != old_page->get_key())
      batch.put(page.key(), std::move(*page.mutable_readings()));
  }
  storage_.write(std::move(batch), [this, merge, old_page] {
    if (old_page) pages_.erase(old_page->range.get_end());
    Duration delay = 0;
    for (const pb::LateBlock& page : merge->new_pages) {
      const LateBlockId id = LateBlockId::parse_key(page.key());
      pages_[id.range.get_end()] = id;
      delay +=
          static_cast<Duration>(id.reading_count) * kDelayPerWrittenReading;
    }
    // Reads have used the old page until now.
    if (old_page) {
      WriteBatch erasure{.may_overtake_segments = true};
      erase_block(*old_page, erasure);
      storage_.write(std::move(erasure), nullptr);
    }
    tasks_.schedule_timer(delay, [this, merge] { merge_next_page(merge); });
  });
}

void LateStore::finish_merge(const Merge& merge) {
  WriteBatch batch{.may_overtake_segments = true};
  for (std::size_t index = 0; index < merge.block_count; ++index) {
    erase_block(unmerged_blocks_.front(), batch);
    unmerged_cost_ -= get_merge_cost(unmerged_blocks_.front());
    unmerged_blocks_.pop_front();
  }
  storage_.write(std::move(batch), nullptr);
  merged_block_count_ += merge.block_count;
  erase_expired_pages();
  while (!waiters_.empty() && waiters_.front().first <= merged_block_count_) {
    const std::function<void()> done = std::move(waiters_.front().second);
    waiters_.pop_front();
    done();
  }
  is_merging_ = false;
  start_merge();
}

void LateStore::erase_expired_pages() {
  WriteBatch batch{.may_overtake_segments = true};
  for (; !pages_.empty() && pages_.begin()->first <= expired_end_;
       pages_.erase(pages_.begin())) {
    batch.erase(pages_.begin()->second.get_key());
  }
  if (!batch.operations.empty()) storage_.write(std::move(batch), nullptr);
}

void LateStore::erase_block(const LateBlockId& id, WriteBatch& batch) const {
  const auto page = pages_.find(id.range.get_end());
  if (page == pages_.end() || page->second.digest != id.digest)
    batch.erase(id.get_key());
}

}  // namespace twinwarp
