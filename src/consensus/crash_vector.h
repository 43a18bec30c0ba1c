#pragma once

#include <cstdint>
#include <utility>

#include "cluster/voter_set.h"
#include "consensus/register.pb.h"
#include "transport/network.h"

// Crash vectors (Michael et al., "Recovering Shared Objects Without Stable
// Storage", 2017) expose replies from a voter that has since restarted and may
// have forgotten them.
namespace twinwarp {

inline auto get_order(const pb::Generation& generation) {
  return std::pair(generation.counter(), generation.incarnation());
}

inline auto get_order(const pb::Version& version) {
  return std::pair(version.ballot(), version.sequence());
}

inline pb::CrashVector create_crash_vector(const VoterSet& voters) {
  pb::CrashVector vector;
  for (const NodeIndex voter : voters) {
    vector.add_voters(voter);
    vector.add_generations();
  }
  return vector;
}

inline VoterSet get_voters(const pb::CrashVector& vector) {
  return {static_cast<std::uint32_t>(vector.generations_size()),
          vector.voters()};
}

inline int get_voter_rank(const pb::CrashVector& vector, NodeIndex voter) {
  return static_cast<int>(get_voters(vector).get_rank(voter));
}

inline const pb::Generation& get_generation(const pb::CrashVector& vector,
                                            NodeIndex voter) {
  return vector.generations(get_voter_rank(vector, voter));
}

// Returns whether `vector` changed.
inline bool raise_generation(pb::CrashVector& vector, NodeIndex voter,
                             const pb::Generation& generation) {
  if (get_order(generation) <= get_order(get_generation(vector, voter))) {
    return false;
  }
  *vector.mutable_generations(get_voter_rank(vector, voter)) = generation;
  return true;
}

// Returns whether `vector` changed.
inline bool merge_crash_vector(pb::CrashVector& vector,
                               const pb::CrashVector& other) {
  bool has_changed = false;
  const VoterSet voters = get_voters(vector);
  std::uint32_t rank = 0;
  for (const pb::Generation& generation : other.generations()) {
    has_changed |=
        raise_generation(vector, voters.get_node(rank++), generation);
  }
  return has_changed;
}

// Returns whether `reply` is from the newest generation of `voter` in `known`.
inline bool is_reply_current(const pb::VoterReply& reply, NodeIndex voter,
                             const pb::CrashVector& known) {
  return get_order(get_generation(reply.voter().crash_vector(), voter)) >=
         get_order(get_generation(known, voter));
}

}  // namespace twinwarp
