#pragma once

#include <cstdint>
#include <set>

#include "cluster/cluster.pb.h"
#include "history/segment.h"
#include "transport/network.h"

// A primary's term is the epoch in which it started its logs and its engine.
// It continues through the later epochs that change nothing about its LPs. See
// journal/takeover.md.
namespace twinwarp {

// Returns the epoch for a node that is no primary.
std::uint64_t get_term(const pb::Configuration& configuration, NodeIndex node);
std::uint64_t get_lp_term(const pb::Configuration& configuration, LpIndex lp);
std::uint64_t get_oldest_term(const pb::Configuration& configuration);
inline bool is_term_continued(const pb::Configuration& configuration,
                              NodeIndex node) {
  return get_term(configuration, node) < configuration.epoch();
}

// Returns `time` as the last commit point of `configuration`'s epoch.
pb::CommitPoint create_epoch_end(
    const pb::Configuration& configuration, Time time,
    const google::protobuf::RepeatedField<std::uint64_t>& batch_counts);

// Continues in `next` each term of `last` that began by `activated_epoch`, and
// whose LPs and members are the same, except those of `restarted_nodes`.
// Requires: no other epoch has begun between the two.
void continue_terms(const pb::Configuration& last,
                    std::uint64_t activated_epoch,
                    std::set<NodeIndex> restarted_nodes,
                    pb::Configuration& next);

}  // namespace twinwarp
