#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <functional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"

namespace twinwarp {

// How long each source with a max_disorder is usually silent at this node
// before a heartbeat without a timestamp. One that ends a longer silence may
// have been in transit, while its source took further readings.
class SilenceTable {
 public:
  void record_readings(const std::string& source, Time arrival_time) {
    Time& last_time = find_entry(source).arrival_time;
    last_time = std::max(last_time, arrival_time);
  }

  // Returns the earliest time at which the heartbeat may have been sent. A
  // delay of up to `max_disorder` does no harm.
  Time record_heartbeat(const std::string& source, Time arrival_time,
                        Duration max_disorder) {
    Entry& entry = find_entry(source);
    const Time previous_time = entry.arrival_time;
    entry.arrival_time = std::max(previous_time, arrival_time);
    if (previous_time == kMinTime || arrival_time <= previous_time)
      return arrival_time;
    auto sorted = entry.silences;
    std::ranges::sort(sorted, std::greater());
    // The longest one may have been a delay too.
    const Duration usual_silence = sorted[1] > 0 ? sorted[1] : sorted[0];
    const Duration silence = arrival_time - previous_time;
    std::shift_left(entry.silences.begin(), entry.silences.end(), 1);
    entry.silences.back() = silence;
    // The advance of 1 ns renews the hold.
    return silence - usual_silence > max_disorder ? previous_time + 1
                                                  : arrival_time;
  }

 private:
  static constexpr std::size_t kMaxSourceCount = 16384;

  struct Entry {
    // Of the last request.
    Time arrival_time = kMinTime;
    // Before the last heartbeats, oldest first; 0 if unknown.
    std::array<Duration, 8> silences{};
  };

  Entry& find_entry(const std::string& source) {
    if (entries_.size() > kMaxSourceCount) entries_.clear();
    return entries_[source];
  }

  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace twinwarp
