#include "replication/offline_replicas.h"

#include <algorithm>

#include "base/system_clock.h"
#include "history/segment_codec.h"
#include "replication/replica_store.h"

namespace twinwarp {
namespace {

// Above a share of it, the tails are packed.
constexpr std::size_t kOfflineMemoryBudgetBytes = std::size_t{2} << 30;

class DisconnectedNetwork : public Network {
 public:
  void send_message(NodeIndex, Lane, std::string) override {}
  void set_address(NodeIndex, const std::string&) override {}
  void reset_link(NodeIndex) override {}
  std::size_t get_queued_bytes(NodeIndex, Lane) const override { return 0; }
};

pb::CommitPoint create_commit_point(std::uint64_t epoch, Time time) {
  pb::CommitPoint point;
  point.set_epoch(epoch);
  point.set_time(time);
  return point;
}

// Returns the commit points that `evidence` and the log of `replicas` prove.
std::vector<pb::CommitPoint> list_proven_points(
    const ReplicaStore& replicas, LpIndex lp_count,
    const CommitEvidence& evidence) {
  std::vector<pb::CommitPoint> points = evidence.chosen_points;
  points.push_back(
      create_commit_point(replicas.get_epoch(), replicas.get_commit_time()));
  for (LpIndex lp = 0; lp < lp_count; ++lp) {
    if (const Replica* replica = replicas.find_replica(lp)) {
      points.push_back(
          create_commit_point(replica->synced_epoch,
                              std::max<Time>(replica->final_time,
                                             replica->position.commit_time())));
    }
  }
  // The batch counts of a proposal also make all earlier times final.
  for (pb::CommitPoint proposal : evidence.proposed_points) {
    Time chosen_time = kMinTime;
    for (const pb::CommitPoint& point : points) {
      if (point.epoch() <= proposal.epoch())
        chosen_time = std::max<Time>(chosen_time, point.time());
    }
    proposal.set_time(std::min<Time>(proposal.time(), chosen_time));
    points.push_back(std::move(proposal));
  }
  return points;
}

// Returns the latest commit point through which `replica` is complete.
pb::CommitPoint find_covered_point(const Replica& replica,
                                   const std::vector<pb::CommitPoint>& points) {
  pb::CommitPoint covered = create_commit_point(0, replica.final_time);
  for (const pb::CommitPoint& point : points) {
    const Time time = std::min<Time>(point.time(), replica.covered_time);
    if (time > covered.time() && replica.has_history(point, time)) {
      covered = point;
      covered.set_time(time);
    }
  }
  return covered;
}

void extract_segments(ReplicaStore& replicas, SegmentStore& sealed,
                      const SegmentLayout& layout, LpIndex lp,
                      const pb::CommitPoint& commit, OfflineReplicas& result) {
  const Replica& replica = *replicas.find_replica(lp);
  SegmentId id = replica.id;
  while (replicas.has_complete_segment(lp, commit))
    replicas.advance_sealing(lp, commit);
  while (id < replica.id) {
    SegmentId last = id;
    std::string encoded = sealed.read_link_target(last).value();
    result.segments[last] = {std::move(encoded), layout.get_end_time(last),
                             id.index};
    id.index = last.index + 1;
  }
  // The tail lacks the changes of a span.
  const Time end_time =
      replica.spans.empty()
          ? commit.time()
          : std::min<Time>(commit.time(), replica.spans.front().begin_time());
  result.tail_end_time =
      std::max({result.tail_end_time, end_time, layout.get_begin_time(id)});
  if (end_time <= layout.get_begin_time(id)) return;
  SegmentCopier copier({.to = end_time});
  for (SegmentScan scan; scan.scan_part(replica.tail, copier);) {
  }
  copier.get_copy().version = replica.tail.version;
  result.segments[id] = {encode_segment(copier.get_copy(), end_time), end_time,
                         id.index};
}

}  // namespace

OfflineReplicas read_offline_replicas(Storage& storage, pb::Genesis& genesis,
                                      ModelStore& models,
                                      const CommitEvidence& evidence) {
  const SystemClock clock;
  DisconnectedNetwork network;
  TaskQueue tasks(clock);
  Messenger messenger(network, tasks, /*incarnation=*/1);
  TimeoutBackoff backoff;
  VersionRecorder versions(genesis, /*node=*/0, storage, messenger, models);
  const NodeContext context{{},
                            genesis.node_count(),
                            kOfflineMemoryBudgetBytes,
                            /*block_source_bytes=*/0,
                            false,
                            genesis,
                            models.get_newest_model(),
                            clock,
                            network,
                            storage,
                            messenger,
                            tasks,
                            backoff,
                            versions,
                            models};
  SegmentStore sealed(storage);
  ReplicaStore replicas(context, sealed);

  const LpIndex lp_count = context.model.lp_count;
  const std::vector<pb::CommitPoint> points =
      list_proven_points(replicas, lp_count, evidence);
  OfflineReplicas result;
  for (const pb::CommitPoint& point : points)
    result.commit_time = std::max<Time>(result.commit_time, point.time());
  for (LpIndex lp = 0; lp < lp_count; ++lp) {
    if (const Replica* replica = replicas.find_replica(lp)) {
      extract_segments(replicas, sealed, context.get_layout(), lp,
                       find_covered_point(*replica, points), result);
    }
  }
  return result;
}

}  // namespace twinwarp
