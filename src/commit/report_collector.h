#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "cluster/control.pb.h"
#include "transport/network.h"

namespace twinwarp {

// The most problems, and the most failed objects, that one report lists.
inline constexpr int kMaxProblemCount = 16;

void add_awaited_node(NodeIndex node, pb::Report& report);

// Merges the reports of an epoch's participants, on the coordinator. A wave
// waits only for the primaries; each other participant contributes its latest
// report. Performs no I/O.
class ReportCollector {
 public:
  explicit ReportCollector(const pb::Configuration& configuration);

  // Returns the merged report of the wave that `report` completes, if any.
  // Requires: each node reports each wave once and in order. It starts with
  // wave 0, except that a primary that continues its term starts with wave 1.
  std::optional<pb::Report> add_report(NodeIndex node,
                                       const pb::Report& report);

  // Whether add_report has returned wave 0, or no primary has to report it.
  bool is_recovery_reported() const { return first_wave_ > 0; }
  // The primaries for which the first incomplete wave waits.
  std::vector<NodeIndex> list_awaited_primaries() const;
  // The last wave that every participant has reported; 0 before the first.
  std::uint64_t get_broadcast_wave() const;

 private:
  struct Wave {
    pb::Report merged;
    std::size_t report_count = 0;
  };

  // By primary: the wave that it reports next.
  absl::btree_map<NodeIndex, std::uint64_t> next_waves_;
  // The primaries that continue no term.
  std::size_t recovering_count_ = 0;
  // The waves that some primaries have reported, from first_wave_ on.
  std::deque<Wave> waves_;
  std::uint64_t first_wave_ = 0;
  // Of the participants that are not primaries.
  std::map<NodeIndex, pb::Report> latest_reports_;
};

}  // namespace twinwarp
