#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "clock/cluster_clock.h"
#include "cluster/control.pb.h"
#include "cluster/node_context.h"
#include "commit/tree_relay.h"

namespace twinwarp {

// A grant stays this far before a watermark, so the readings that break it only
// slightly are admitted without a revocation. See journal/firm-grants.md.
inline constexpr Duration kGrantMargin = 5 * kMillisecond;

// Issues a primary's grants for one epoch. A grant lets the coordinator commit
// through its time without a wave, so nothing at or before that time may change
// here until the grant is revoked. See journal/commit-grants.md.
class GrantIssuer {
 public:
  // `on_revoked` must close the reply's final_time before it admits a reading.
  GrantIssuer(const NodeContext& context,
              const pb::Configuration& configuration, const ClusterClock& clock,
              TreeRelay& tree,
              std::function<void(const pb::RevocationReply&)> on_revoked);

  // The latest time of any grant that the coordinator may hold.
  Time get_granted_time() const { return granted_time_; }
  // Grants stop at this time, after which readings are likely.
  Time get_target_time() const {
    return std::max<Time>(grant_.expected_time(), requested_time_);
  }
  // Whether a source that writes to this node has a current watermark, or the
  // last wave has requested a grant.
  bool is_granting() const {
    return !watermarks_.empty() || requested_time_ != kMinTime;
  }

  // `source` has written to this node. Safety does not depend on `watermark`.
  void record_watermark(const std::string& source, Time watermark);
  // The highest that is recorded and not yet closed, or else kMinTime.
  Time get_watermark(const std::string& source) const;
  const std::map<std::string, Time>& get_watermarks() const {
    return watermarks_;
  }

  // Requires: through `time`, this node has executed every event, every batch
  // that it sent is acknowledged, and its history is in the `batch_count`
  // durable batches.
  void raise_grant(Time time, std::uint64_t batch_count);

  // Starts to lower get_granted_time() below `time`, unless a revocation is in
  // progress. Repeat the call until that has happened.
  void revoke_grant(Time time);
  bool is_revocation_overdue() const;

  // Requires: the wave's final_time is closed.
  void handle_wave(const pb::Directive::Wave& wave);

 private:
  struct Revocation {
    explicit Revocation(Time running_time) : start_time(running_time) {}

    Time start_time;
    Lifetime lifetime;
  };

  void count_revocation();
  bool is_suspended() const {
    return context_.get_running_time() < resume_time_;
  }
  void send_grant(bool is_urgent);

  const NodeContext& context_;
  const pb::Configuration& configuration_;
  const ClusterClock& clock_;
  TreeRelay& tree_;
  const std::function<void(const pb::RevocationReply&)> on_revoked_;
  // The last one that was sent. Its time is at most granted_time_.
  pb::Grant grant_;
  Time granted_time_ = kMinTime;
  Time closed_time_ = kMinTime;
  // closed_time_, if the last wave has requested a grant.
  Time requested_time_ = kMinTime;
  std::map<std::string, Time> watermarks_;
  std::optional<Revocation> revocation_;
  // The running time by which this node's share of revocations covers those
  // that it has made.
  Time backlog_end_time_ = kInfinitePast;
  // The running time before which it issues no further grant.
  Time resume_time_ = kInfinitePast;
};

}  // namespace twinwarp
