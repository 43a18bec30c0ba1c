#pragma once

#include <map>
#include <optional>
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
  void announce_close(const std::string& source, Time time) {
    Entry& entry = entries_[source];
    entry.announced_time = time;
    entry.expiry_time = clock_.get_monotonic_time() + kRequestTimeout;
  }
  // The `time` of the last announcement, while its close may take effect.
  std::optional<Time> find_announced_time(const std::string& source) const {
    const auto entry = entries_.find(source);
    return entry == entries_.end() ? std::nullopt
                                   : entry->second.announced_time;
  }
  // A watermark follows the announced closes, which so have no effect.
  void supersede_closes(const std::string& source) {
    Entry& entry = entries_.at(source);
    entry.announced_time.reset();
    entry.supersession_time = clock_.get_monotonic_time();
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
    entry.admitted_close_time = entry.announced_time.value_or(kMaxTime);
    entry.announced_time.reset();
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
    std::optional<Time> announced_time;
    // The announced_time of the last admitted close.
    Time admitted_close_time = kMaxTime;
    // These are monotonic times.
    Time expiry_time = 0;
    Time supersession_time = kMinTime;
  };

  const Clock& clock_;
  std::map<std::string, Entry> entries_;
};

}  // namespace twinwarp
