#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "sources/hold_lease.h"

namespace twinwarp {

// Recognizes a heartbeat without a timestamp that may have been in transit,
// while its source took further readings. It ends an unusual silence, in which
// the commit point has stayed at the source's last watermark at this node. That
// shows that no other node has heard from the source.
class SilenceTable {
 public:
  // Call this for each request with a max_disorder, after record_heartbeat.
  void record_request(const std::string& source, Time arrival_time,
                      std::optional<Time> watermark) {
    if (entries_.size() > kMaxSourceCount) entries_.clear();
    Entry& entry = entries_[source];
    entry.arrival_time = std::max(entry.arrival_time, arrival_time);
    entry.watermark = std::max(entry.watermark, watermark.value_or(kMinTime));
  }

  // Returns the earliest time at which the heartbeat may have been sent.
  Time record_heartbeat(const std::string& source, Time arrival_time,
                        Duration max_disorder, Time commit_point) {
    const auto found = entries_.find(source);
    if (found == entries_.end() || found->second.watermark != commit_point ||
        commit_point >= arrival_time - kCurrentSourceLag) {
      return arrival_time;
    }
    Entry& entry = found->second;
    auto sorted = entry.silences;
    std::ranges::sort(sorted, std::greater());
    // The longest one may have been a delay too.
    const Duration usual_silence = sorted[1] > 0 ? sorted[1] : sorted[0];
    const Duration silence = arrival_time - entry.arrival_time;
    std::shift_left(entry.silences.begin(), entry.silences.end(), 1);
    entry.silences.back() = silence;
    // The advance of 1 ns renews the hold.
    return silence - usual_silence > max_disorder ? entry.arrival_time + 1
                                                  : arrival_time;
  }

 private:
  static constexpr std::size_t kMaxSourceCount = 16384;

  struct Entry {
    // Of the last request.
    Time arrival_time = kMinTime;
    Time watermark = kMinTime;
    // The last ones in which the source was not current, oldest first; 0 if
    // unknown.
    std::array<Duration, 8> silences{};
  };

  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace twinwarp
