#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <string>
#include <utility>

#include "base/time.h"

namespace twinwarp {

// The latest results that a node has delivered, from which a new scheduler
// recovers them. See journal/saved-replications.md.
class ResultCache {
 public:
  // Exceeds the interval at which a scheduler saves replications.
  static constexpr Duration kRetention = 5 * kMinute;

  struct Entry {
    // As pb::RunSpecification::result_key.
    std::string key;
    std::string result;
    Time time = 0;
  };

  void add_result(Entry entry) {
    size_bytes_ += entry.result.size();
    entries_.push_back(std::move(entry));
  }

  // Returns null if it is absent.
  const std::string* find_result(const std::string& key) const {
    const auto entry = std::ranges::find(entries_, key, &Entry::key);
    return entry == entries_.end() ? nullptr : &entry->result;
  }

  // Evicts the oldest first.
  void evict_results(Time now, std::size_t max_size_bytes) {
    while (!entries_.empty() && (size_bytes_ > max_size_bytes ||
                                 now - entries_.front().time > kRetention)) {
      size_bytes_ -= entries_.front().result.size();
      entries_.pop_front();
    }
  }

  const std::deque<Entry>& get_entries() const { return entries_; }
  std::size_t get_size_bytes() const { return size_bytes_; }

 private:
  std::deque<Entry> entries_;
  std::size_t size_bytes_ = 0;
};

}  // namespace twinwarp
