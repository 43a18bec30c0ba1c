#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/clock.h"
#include "cluster/control.pb.h"
#include "cluster/timeouts.h"

namespace twinwarp {

// The sources for whose close the coordinator has issued a fence. Their
// watermarks pass through the coordinator, so that a close which its client has
// abandoned cannot end the hold of a later one.
class CloseAnnouncements {
 public:
  explicit CloseAnnouncements(const Clock& clock) : clock_(clock) {}

  // Call after the fence is issued, at the cluster's time `time`.
  // Returns the announcement's ID.
  std::uint64_t announce_close(const std::string& source, Time time) {
    Entry& entry = entries_[source];
    entry.pending_ids.insert(++last_id_);
    entry.announced_time = time;
    entry.broadcast_time = kMaxTime;
    entry.expiry_time = clock_.get_monotonic_time() + kRequestTimeout;
    return last_id_;
  }
  // All nodes have answered the wave of announcement `id` at `time`.
  void record_broadcast(const std::string& source, std::uint64_t id,
                        Time time) {
    if (is_announced(source) && *entries_.at(source).pending_ids.rbegin() <= id)
      entries_.at(source).broadcast_time = time;
  }
  // No close will use the fence of announcement `id`.
  void withdraw_close(const std::string& source, std::uint64_t id) {
    if (is_announced(source)) entries_.at(source).pending_ids.erase(id);
  }
  // Whether an announced close of `source` may take effect.
  bool is_announced(const std::string& source) const {
    const auto entry = entries_.find(source);
    return entry != entries_.end() && !entry->second.pending_ids.empty();
  }
  // The answers to the wave carry the watermarks that were acknowledged before
  // it. Until then, a repeat of one of those would look like an advance.
  // If the wave is overdue at the cluster's time `now`, a watermark that is
  // later than the announcement counts as new.
  bool may_supersede_closes(const pb::HoldRequest::Entry& request,
                            Time now) const {
    constexpr Duration kBroadcastTimeout = 100 * kMillisecond;
    if (!is_announced(request.source())) return false;
    const Entry& entry = entries_.at(request.source());
    return request.arrival_time() > entry.broadcast_time ||
           (now > entry.announced_time + kBroadcastTimeout &&
            std::min(request.arrival_time(), request.watermark()) >
                entry.announced_time);
  }
  // `watermark` follows the announced closes, which so have no effect.
  void supersede_closes(const std::string& source, Time watermark) {
    Entry& entry = entries_.at(source);
    entry.pending_ids.clear();
    entry.supersession_time = clock_.get_monotonic_time();
    entry.superseding_watermark = watermark;
  }
  void record_report(const pb::Watermarks::Entry& report) {
    const auto found = entries_.find(report.source());
    if (found == entries_.end() || !report.has_arrival_time()) return;
    Entry& entry = found->second;
    if (report.arrival_time() <= entry.announced_time) {
      entry.preceding_watermark =
          std::max<Time>(entry.preceding_watermark, report.time());
    }
  }
  // Whether a delayed report has shown that the watermark which superseded the
  // closes of `source` was no advance. Requires: is_superseded.
  bool is_superseded_by_repeat(const std::string& source) const {
    const Entry& entry = entries_.at(source);
    return entry.superseding_watermark <= entry.preceding_watermark;
  }
  // Requires: the fence of `request` is from this coordinator.
  bool is_superseded(const pb::CloseSourceRequest& request) const {
    const auto entry = entries_.find(request.source());
    return entry != entries_.end() &&
           request.fence().issue_time() < entry->second.supersession_time;
  }
  // A close was admitted, so FenceTable refuses the other announced ones.
  void end_announcement(const std::string& source) {
    Entry& entry = entries_[source];
    entry.admitted_close_time = entry.announced_time;
    entry.preceding_watermark = kMinTime;
    entry.pending_ids.clear();
    entry.expiry_time = clock_.get_monotonic_time() + kRequestTimeout;
  }
  // An admitted close counts from its announcement, since its client may have
  // abandoned it and sent `request` at any later time.
  bool follows_admitted_close(const pb::HoldRequest::Entry& request) const {
    const auto entry = entries_.find(request.source());
    return entry != entries_.end() &&
           request.arrival_time() > entry->second.admitted_close_time;
  }
  void erase_expired_entries() {
    std::erase_if(entries_, [this](const auto& entry) {
      return entry.second.expiry_time < clock_.get_monotonic_time();
    });
  }

 private:
  struct Entry {
    std::set<std::uint64_t> pending_ids;
    // The start and the end of the last announcement's wave.
    Time announced_time = kMaxTime;
    Time broadcast_time = kMaxTime;
    // The announced_time of the last admitted close.
    Time admitted_close_time = kMaxTime;
    // The highest that was reported late, of a request before announced_time.
    Time preceding_watermark = kMinTime;
    Time superseding_watermark = kMaxTime;
    // These are monotonic times.
    Time expiry_time = 0;
    Time supersession_time = kMinTime;
  };

  const Clock& clock_;
  std::map<std::string, Entry> entries_;
  std::uint64_t last_id_ = 0;
};

}  // namespace twinwarp
