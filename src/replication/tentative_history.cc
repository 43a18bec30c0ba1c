// The part of ReplicaStore that tells final history from tentative history.

#include <algorithm>
#include <map>

#include "absl/container/flat_hash_map.h"
#include "replication/replica_store.h"

namespace twinwarp {
namespace {

using RevocationTimes = absl::flat_hash_map<ObjectIndex, Time>;

// No revocation is before `first_time`.
template <typename Entry>
void erase_revoked(EntryLog<Entry>& entries, Time first_time,
                   const RevocationTimes& revocations) {
  const auto is_revoked = [&](ObjectIndex object, Time time) {
    if (time < first_time) return false;
    const auto revocation = revocations.find(object);
    return revocation != revocations.end() && time >= revocation->second;
  };
  entries.erase_entries(
      [&](const EntryChunk<Entry>& chunk) {
        const Time time = chunk.get_summary().max_time;
        return time >= first_time &&
               (!chunk.is_packed() ||
                std::ranges::any_of(chunk.get_objects(), [&](auto object) {
                  return is_revoked(object, time);
                }));
      },
      [&](const Entry& entry) {
        return is_revoked(get_entry_object(entry), get_entry_time(entry));
      });
}

}  // namespace

bool Replica::is_log_current(const pb::CommitPoint& commit) const {
  const auto primary = static_cast<int>(position.primary());
  // An epoch end of format 5 may list the ended term of an evicted primary,
  // which has no batch in the commit point.
  const bool has_committed_batch =
      primary < commit.batch_counts_size() && commit.batch_counts(primary) > 0;
  return std::max(synced_epoch, continued_epoch) >= commit.epoch() ||
         (position.batch_count() > 0 && has_committed_batch &&
          primary < commit.continued_terms_size() &&
          commit.continued_terms(primary) == synced_epoch);
}

bool Replica::has_history(const pb::CommitPoint& commit, Time time) const {
  if (time <= final_time) return true;
  if (!is_log_current(commit) || covered_time < time) return false;
  if (role == LogRole::kPrimary || position.batch_count() == 0 ||
      time <= position.commit_time()) {
    return true;
  }
  // A lagging member may cover `time` with history that a later batch revokes.
  const auto primary = static_cast<int>(position.primary());
  return primary < commit.batch_counts_size() &&
         position.batch_count() >= commit.batch_counts(primary);
}

pb::Reset Replica::describe_state(LpIndex lp) const {
  pb::Reset reset;
  reset.set_lp(lp);
  reset.set_epoch(synced_epoch);
  reset.set_record_index(record_index);
  reset.set_covered_time(covered_time);
  reset.set_final_time(final_time);
  *reset.mutable_position() = position;
  reset.set_has_log_gap(has_log_gap);
  return reset;
}

void ReplicaStore::apply_revocations(const pb::Append& append) {
  const Time commit_time = append.position().commit_time();
  RevocationTimes revocations;
  std::map<LpIndex, Time> first_times;
  for (int index = 0; index < append.revoked_objects_size(); ++index) {
    TWINWARP_CHECK(append.revoked_times(index) > commit_time);
    revocations[append.revoked_objects(index)] = append.revoked_times(index);
    const LpIndex lp = context_.model.object_lps[append.revoked_objects(index)];
    Time& first_time = first_times.try_emplace(lp, kMaxTime).first->second;
    first_time = std::min(first_time, append.revoked_times(index));
  }
  for (const auto& [lp, first_time] : first_times) {
    Replica* const replica = find_append_target(append, lp);
    if (replica == nullptr) continue;
    erase_revoked(replica->tail.changes, first_time, revocations);
    erase_revoked(replica->tail.events, first_time, revocations);
  }
}

}  // namespace twinwarp
