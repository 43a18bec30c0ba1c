#pragma once

#include <memory>
#include <vector>

#include "base/status.h"
#include "kernel/snapshot.h"
#include "plant/state/part_id.h"
#include "twin/twin_service.h"

namespace twinwarp {

// The committed state of some LPs at one time, after plant::prune_fork,
// compressed.
using Fork = std::shared_ptr<const HistoryResult>;

// The history function for the encoded KpiTotals of a fork, which are
// comparable with those of a run even if an earlier model version wrote the
// state.
inline constexpr char kForkKpiFunction[] = "scenario.fork_kpis";

// Lets other nodes load forks of the LPs that this node stores.
void register_fork_function(TwinService& twin);

// Fails as TwinService::query_history does. Empty `lps` means all LPs.
void load_fork(TwinService& twin, Time time, std::vector<LpIndex> lps,
               Callback<Fork> done);

// Applies plant::select_completed_ids to the whole plant. Fails like load_fork.
void load_completed_ids(TwinService& twin, Time time,
                        const std::vector<plant::PartId>& ids,
                        Callback<std::vector<plant::PartId>> done);

Fork compress_fork(const Snapshot& snapshot);
Snapshot decompress_fork(const Fork& fork);
// Requires: index < fork->size().
Snapshot decompress_fork_part(const Fork& fork, std::size_t index);

}  // namespace twinwarp
