#pragma once

#include <vector>

#include "cluster/cluster.pb.h"
#include "history/segment_layout.h"
#include "model/partitioned_model.h"

// The versions of a cluster, as far as a genesis records them. Version 0 is
// genesis.model_version, and each of genesis.switches begins the next.
namespace twinwarp {

using VersionSwitches = google::protobuf::RepeatedPtrField<pb::VersionSwitch>;

inline VersionIndex get_newest_version(const pb::Genesis& genesis) {
  return genesis.switches_size();
}

ModelVersion get_model_version(const pb::Genesis& genesis,
                               VersionIndex version);
ModelVersion get_newest_model_version(const pb::Genesis& genesis);

// Fails unless a release with the model version `supported` can continue the
// cluster.
absl::Status check_model_support(const pb::Genesis& genesis,
                                 ModelVersion supported);

// Returns the last instant of `version`, or kMaxTime for the newest.
inline Time get_version_end_time(const pb::Genesis& genesis,
                                 VersionIndex version) {
  return version < get_newest_version(genesis)
             ? genesis.switches(static_cast<int>(version)).time()
             : kMaxTime;
}

// Returns the version of the state at `time`.
VersionIndex find_version(const pb::Genesis& genesis, Time time);

// Whether queries read the migrated state at the switch that begins `version`.
// The release with model version 3 read the state 1 ns later, also at earlier
// switches, and a cluster that has run it keeps those answers.
bool has_exact_switch(const pb::Genesis& genesis, VersionIndex version);

// Identifies a pb::Revision; 0 stands for Genesis.definition.
using RevisionId = std::uint64_t;

// Returns the switch that begins `version`, with default fields for version 0.
const pb::VersionSwitch& get_switch(const pb::Genesis& genesis,
                                    VersionIndex version);
inline const pb::VersionSwitch& get_newest_switch(const pb::Genesis& genesis) {
  return get_switch(genesis, get_newest_version(genesis));
}
inline RevisionId get_newest_revision_id(const pb::Genesis& genesis) {
  return get_newest_switch(genesis).revision_id();
}
// Returns the revision of the state and the readings at `time`.
inline RevisionId find_revision_id(const pb::Genesis& genesis, Time time) {
  return get_switch(genesis, find_version(genesis, time)).revision_id();
}
// Returns the first switch to the revision `id`, or null. Revision 0 has none.
const pb::VersionSwitch* find_revision_switch(const pb::Genesis& genesis,
                                              RevisionId id);
// Returns the last instant of each revision but the newest.
std::vector<Time> list_revision_end_times(const pb::Genesis& genesis);

// Returns null if the genesis lacks it.
const pb::Revision* find_revision(const pb::Genesis& genesis, RevisionId id);
pb::Revision create_revision(RevisionId parent_id, std::string delta);
// Requires: the genesis has the revision `id` and its ancestors.
ModelSource create_model_source(const pb::Genesis& genesis, RevisionId id);

// Converts whole LPs across the switch that begins `version`. The models are
// those of the revisions before and after it.
void migrate_to_version(const pb::Genesis& genesis, VersionIndex version,
                        const PartitionedModel& previous,
                        const PartitionedModel& next, Snapshot& snapshot);

// Returns the switch times in [begin, end), in order.
std::vector<Time> list_switch_times(const pb::Genesis& genesis, Time begin,
                                    Time end);

SegmentLayout create_segment_layout(const pb::Genesis& genesis,
                                    LpIndex lp_count);

}  // namespace twinwarp
