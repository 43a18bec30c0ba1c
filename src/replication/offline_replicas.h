#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/model_store.h"
#include "history/segment_layout.h"
#include "storage/storage.h"

namespace twinwarp {

// What the voters' disks show of the commit point.
struct CommitEvidence {
  std::vector<pb::CommitPoint> chosen_points;
  // Accepted by a voter, and possibly never chosen.
  std::vector<pb::CommitPoint> proposed_points;
};

// An encoded segment or span, which is committed through `end_time`.
struct SegmentCopy {
  std::string encoded;
  Time end_time = kMinTime;
  // It has the segments from this one through that of `end_time`.
  SegmentIndex first_index = 0;
};

struct OfflineReplicas {
  // The committed history in the tails, including that of the witnesses. The
  // key is the last segment of each copy.
  std::map<SegmentId, SegmentCopy> segments;
  // The latest time that the disk and the evidence show as committed.
  Time commit_time = kMinTime;
  // The latest time through which a tail is committed, or at which one begins.
  Time tail_end_time = kMinTime;
};

// Replays the replica log of a stopped node. `storage` must discard its writes
// and never report them as durable. `models` belongs to `genesis`.
OfflineReplicas read_offline_replicas(Storage& storage, pb::Genesis& genesis,
                                      ModelStore& models,
                                      const CommitEvidence& evidence);

}  // namespace twinwarp
