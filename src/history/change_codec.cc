#include "history/change_codec.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMinDeltaStateSize = 64;
constexpr std::size_t kDeltaWordSize = 8;
constexpr std::size_t kMinCopySize = 2 * kDeltaWordSize;
constexpr std::size_t kSearchPatternSize = 64;
// The largest shift that is searched for, in either direction.
constexpr std::size_t kMaxShiftSize = 65536;

// Returns the size of the common prefix, rounded down to whole words.
std::size_t count_equal_bytes(std::string_view left, std::string_view right) {
  const std::size_t limit = std::min(left.size(), right.size());
  std::size_t size = 0;
  const auto skip_block = [&](std::size_t block_size) {
    const bool is_equal =
        size + block_size <= limit &&
        std::memcmp(&left[size], &right[size], block_size) == 0;
    if (is_equal) size += block_size;
    return is_equal;
  };
  constexpr std::size_t kLargeBlockSize = 256;
  while (skip_block(kDeltaWordSize)) {
    while (size % kLargeBlockSize == 0 && skip_block(kLargeBlockSize)) {
    }
  }
  return size;
}

// Returns whether a block shortly after the first bytes is equal, so that their
// difference is an overwrite and no shift.
bool is_overwrite(std::string_view base, std::string_view state) {
  constexpr std::size_t kBlockSize = 256;
  const std::size_t limit =
      std::min({base.size(), state.size(), 5 * kBlockSize});
  for (std::size_t offset = kBlockSize; offset + kBlockSize <= limit;
       offset += kBlockSize) {
    if (std::memcmp(&base[offset], &state[offset], kBlockSize) == 0)
      return true;
  }
  return false;
}

// Adds to columns.copies and `literals`, and returns the number of copies.
std::uint32_t encode_state_delta(std::string_view base, std::string_view state,
                                 pb::Changes& columns, std::string& literals) {
  std::uint32_t copy_count = 0;
  std::size_t literal_offset = 0;
  std::size_t base_offset = 0;
  // Inserting or erasing a record shifts the later ones. Each search for the
  // shift reads `base`, so they become rarer as the delta grows.
  std::size_t mismatch_size = 0;
  std::size_t search_threshold = kSearchPatternSize;
  for (std::size_t offset = 0; offset < state.size();) {
    const std::size_t center = std::min(base_offset, base.size());
    const std::size_t size =
        count_equal_bytes(base.substr(center), state.substr(offset));
    if (size >= kMinCopySize) {
      literals += state.substr(literal_offset, offset - literal_offset);
      columns.add_copies(offset - literal_offset);
      columns.add_copies(base_offset);
      columns.add_copies(size);
      ++copy_count;
      literal_offset = offset += size;
      base_offset += size;
    } else if (mismatch_size >= search_threshold &&
               offset + 4 * kSearchPatternSize <= state.size() &&
               !is_overwrite(base.substr(center), state.substr(offset))) {
      search_threshold += kSearchPatternSize + search_threshold / 4;
      const std::string_view window = base.substr(
          center - std::min(center, kMaxShiftSize), 2 * kMaxShiftSize);
      if (const void* match = memmem(window.data(), window.size(),
                                     &state[offset], kSearchPatternSize)) {
        base_offset = static_cast<const char*>(match) - base.data();
      }
    } else {
      offset += kDeltaWordSize;
      base_offset += kDeltaWordSize;
      mismatch_size += kDeltaWordSize;
    }
  }
  literals += state.substr(literal_offset);
  return copy_count;
}

// Follows the states of the objects through the changes of a pb::Changes.
class ChangeDecoder {
 public:
  explicit ChangeDecoder(const pb::Changes& columns) : columns_(columns) {}

  // Saves an allocation for each object that has no delta. Must be the first
  // call, and excludes take_last_changes.
  void keep_only_delta_bases() {
    keeps_all_ = false;
    for (int index = 0; index < columns_.copy_counts_size(); ++index) {
      if (columns_.copy_counts(index) > 0)
        last_changes_[columns_.objects(index)];
    }
  }

  // Skips the changes after `end_time`, on which no earlier one depends.
  // Returns null after the last.
  const StateChange* decode_change(Time end_time) {
    while (index_ < columns_.objects_size()) {
      const int index = index_++;
      const int first_copy = copy_index_;
      if (index < columns_.copy_counts_size())
        copy_index_ += 3 * static_cast<int>(columns_.copy_counts(index));
      time_ += columns_.time_deltas(index);
      if (time_ > end_time) continue;
      StateChange& change = find_slot(columns_.objects(index));
      change.time = time_;
      change.state.object = columns_.objects(index);
      apply_delta(first_copy, columns_.states(index), change.state.bytes);
      return &change;
    }
    return nullptr;
  }

  std::vector<StateChange> take_last_changes() {
    std::vector<StateChange> changes;
    changes.reserve(last_changes_.size());
    for (auto& [object, change] : last_changes_)
      changes.push_back(std::move(change));
    std::ranges::sort(changes, {}, [](const StateChange& change) {
      return change.state.object;
    });
    return changes;
  }

 private:
  StateChange& find_slot(ObjectIndex object) {
    if (keeps_all_) return last_changes_[object];
    const auto entry = last_changes_.find(object);
    return entry == last_changes_.end() ? unkept_change_ : entry->second;
  }

  void apply_delta(int first_copy, std::string_view literals,
                   std::string& state) {
    TWINWARP_CHECK(copy_index_ <= columns_.copies_size());
    buffer_.clear();
    for (int index = first_copy; index < copy_index_; index += 3) {
      buffer_ += literals.substr(0, columns_.copies(index));
      literals = literals.substr(columns_.copies(index));
      buffer_.append(state, columns_.copies(index + 1),
                     columns_.copies(index + 2));
    }
    buffer_ += literals;
    state.swap(buffer_);
  }

  const pb::Changes& columns_;
  int index_ = 0;
  int copy_index_ = 0;
  Time time_ = 0;
  absl::flat_hash_map<ObjectIndex, StateChange> last_changes_;
  bool keeps_all_ = true;
  StateChange unkept_change_;
  std::string buffer_;
};

}  // namespace

void ChangeEncoder::append_state(Time time, ObjectIndex object,
                                 std::string_view state, pb::Changes& columns) {
  columns.add_time_deltas(time - columns.last_time());
  columns.set_last_time(time);
  columns.add_objects(object);
  std::string& base = previous_states_[object];
  if (base.empty() || state.size() < kMinDeltaStateSize) {
    columns.add_states(state.data(), state.size());
  } else {
    columns.mutable_copy_counts()->Resize(columns.states_size(), 0);
    columns.add_copy_counts(
        encode_state_delta(base, state, columns, *columns.add_states()));
  }
  base = state;
}

void decode_changes(const pb::Changes& columns,
                    absl::FunctionRef<void(const StateChange&)> visit_change) {
  ChangeDecoder decoder(columns);
  decoder.keep_only_delta_bases();
  while (const StateChange* change = decoder.decode_change(kMaxTime))
    visit_change(*change);
}

std::vector<StateChange> unpack_last_changes(const pb::Changes& columns,
                                             Time time) {
  ChangeDecoder decoder(columns);
  while (decoder.decode_change(time) != nullptr) {
  }
  return decoder.take_last_changes();
}

}  // namespace twinwarp
