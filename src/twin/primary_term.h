#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "placement/placement.h"
#include "replication/log_writer.h"
#include "twin/live_timeline.h"
#include "twin/node_state.h"
#include "twin/twin_service.h"

namespace twinwarp {

// What a primary keeps through the epochs of its term: its logs, its engine and
// the links to its peers. See placement/terms.h.
struct PrimaryTerm {
  // Builds the engine from `snapshot`.
  PrimaryTerm(const NodeContext& context, NodeState& state,
              const pb::Configuration& configuration,
              std::unique_ptr<LogWriter> log_writer, Snapshot snapshot,
              const NodeStatistics& statistics)
      : number(configuration.epoch()),
        lps(list_primary_lps(configuration, context.get_index())),
        initial_statistics(statistics),
        writer(std::move(log_writer)),
        links(context),
        timeline(context, configuration, state.replicas, state.clock, links,
                 state.window, std::move(snapshot)) {}

  const std::uint64_t number;
  const std::vector<LpIndex> lps;
  const NodeStatistics initial_statistics;
  const std::unique_ptr<LogWriter> writer;
  EventLinks links;
  LiveTimeline timeline;
};

}  // namespace twinwarp
