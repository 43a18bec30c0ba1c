#pragma once

#include "consensus/crash_vector.h"

// A process becomes a voter through three of its four peers. So if three voters
// know of no later process with any of their indexes, there is none, even if
// other nodes have heard of a higher generation.
namespace twinwarp {

// For a voter that has just read its peers, and has merged their crash vectors.
inline pb::VotingRecord create_voting_record(const pb::CrashVector& vector) {
  pb::VotingRecord record;
  *record.mutable_highest() = vector;
  *record.mutable_others() = vector;
  return record;
}

inline void record_generation(pb::VotingRecord& record, NodeIndex voter,
                              const pb::Generation& generation) {
  const pb::Generation previous = get_generation(record.highest(), voter);
  if (raise_generation(*record.mutable_highest(), voter, generation) &&
      previous.incarnation() != generation.incarnation()) {
    raise_generation(*record.mutable_others(), voter, previous);
  }
}

// Returns whether `witness` knows of another process with the index `voter`,
// after the last generation in which the owner of `record` voted.
inline bool has_successor(const pb::VotingRecord& record, NodeIndex voter,
                          const pb::VotingRecord& witness) {
  const pb::Generation& own = get_generation(record.highest(), voter);
  const pb::Generation& highest = get_generation(witness.highest(), voter);
  return get_order(highest.incarnation() == own.incarnation()
                       ? get_generation(witness.others(), voter)
                       : highest) > get_order(own);
}

}  // namespace twinwarp
