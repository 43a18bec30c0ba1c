#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "base/time.h"
#include "cluster/control.pb.h"
#include "cluster/settings.h"
#include "cluster/timeouts.h"
#include "history/segment.h"
#include "transport/network.h"

namespace twinwarp {

// Ordered by the time at which the waves start.
struct WaveId {
  auto operator<=>(const WaveId&) const = default;

  std::uint64_t epoch = 0;
  std::uint64_t number = 0;
};

// What one node has learned about the cluster. It may be stale, but is never
// wrong: the configuration was activated and the commit point was committed.
struct ClusterView {
  ClusterView() {
    commit_point.set_time(kMinTime);
    coordinator_point.set_time(kMinTime);
  }

  void record_commit(std::uint64_t epoch, Time time) {
    if (epoch <= configuration.epoch())
      readable_time = std::max(readable_time, time);
    if (time <= commit_point.time()) return;
    commit_point.set_epoch(epoch);
    commit_point.set_time(time);
  }

  // `point` is from Coordinator::get_commit_point.
  void record_coordinator_point(const pb::CommitPoint& point) {
    record_commit(point.epoch(), point.time());
    pb::CommitPoint& newest = coordinator_point;
    newest.set_time(std::max(newest.time(), point.time()));
    newest.set_switch_count(
        std::max(newest.switch_count(), point.switch_count()));
    newest.set_settings_version(
        std::max(newest.settings_version(), point.settings_version()));
  }

  // Makes coordinator_point readable, or returns false if `genesis` lacks its
  // switches or its settings.
  bool adopt_coordinator_point(const pb::Genesis& genesis) {
    if (std::cmp_less(genesis.switches_size(),
                      coordinator_point.switch_count()) ||
        genesis.settings().version() < coordinator_point.settings_version()) {
      return false;
    }
    readable_time = std::max<Time>(readable_time, coordinator_point.time());
    return true;
  }

  // Call for each wave, before `configuration` is that of the wave's epoch.
  void record_released_sources(const pb::Directive& directive,
                               std::uint64_t previous_epoch) {
    const bool may_have_missed_release =
        directive.epoch() != configuration.epoch() &&
        (previous_epoch != configuration.epoch() ||
         directive.source_version() != source_version);
    if (may_have_missed_release) {
      holders.clear();
      announced_holders.clear();
    }
    announced_holders.insert(directive.wave().holding_sources().begin(),
                             directive.wave().holding_sources().end());
    if (!directive.wave().limiting_source().empty())
      announced_holders.insert(directive.wave().limiting_source());
    for (const std::string& source : directive.wave().released_sources()) {
      holders.erase(source);
      announced_holders.erase(source);
    }
    source_version = directive.source_version();
  }

  std::vector<LpIndex> list_primary_lps(NodeIndex node) const {
    std::vector<LpIndex> lps;
    for (LpIndex lp = 0; lp < primaries.size(); ++lp) {
      if (primaries[lp] == node) lps.push_back(lp);
    }
    return lps;
  }

  // History before this time may be deleted.
  Time get_retention_floor(const pb::Settings& settings) const {
    return twinwarp::get_retention_floor(settings, readable_time);
  }

  // Its epoch is 0 until this node has seen an activation.
  pb::Configuration configuration;
  // By LP, in the last epoch that has begun on this node, activated or not.
  std::vector<NodeIndex> primaries;
  // As in the TreePosition for that epoch.
  std::vector<NodeIndex> parents;
  pb::CommitPoint commit_point;
  // The latest committed time for which this node has the switches and the
  // settings. Outside an epoch, `commit_point` may be later.
  Time readable_time = kMinTime;
  // The maximum of each field that a coordinator has reported, except `epoch`.
  pb::CommitPoint coordinator_point;
  WaveId received_wave;
  // See Directive.Wave.confirmed_number. commit_point is from that directive or
  // a later one.
  WaveId confirmed_wave;
  std::uint64_t source_version = 0;
  // Some of the sources that hold at source_version or were registered since.
  std::set<std::string> holders;
  // The holders that a wave has named. After a restart, `holders` lacks every
  // source that is behind.
  std::set<std::string> announced_holders;
  // Of the last wave.
  std::optional<pb::FlowDirective> flow;
  std::string limiting_source;
  // The monotonic time at which this node last learned that a wave had ended.
  Time round_time = kInfinitePast;
  // The running time of the last directive.
  Time directive_time = kInfinitePast;
  // That of the last one that followed a gap of get_hold_cache_timeout.
  Time reconnection_time = kInfinitePast;
  // This node takes part in an activated epoch, and its peers respond.
  bool is_connected = false;
  // See QuorumMonitor::check_quorum.
  absl::Status quorum_status;
};

}  // namespace twinwarp
