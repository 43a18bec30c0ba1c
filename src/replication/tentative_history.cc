// The part of ReplicaStore that tells final history from tentative history.

#include <algorithm>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "replication/replica_store.h"

namespace twinwarp {
namespace {

using RevocationTimes = absl::flat_hash_map<ObjectIndex, Time>;

// Advances `final_count`, so that the cost does not grow with the tail. Entries
// before the first tentative one stay where they are.
template <typename Entry, typename GetObject>
void erase_revoked(std::vector<Entry>& entries, std::size_t& final_count,
                   Time commit_time, const RevocationTimes& revocations,
                   Time Entry::*time, GetObject get_object) {
  TWINWARP_CHECK(final_count <= entries.size());
  while (final_count < entries.size() &&
         entries[final_count].*time <= commit_time) {
    ++final_count;
  }
  const auto is_revoked = [&](const Entry& entry) {
    const auto revocation = revocations.find(get_object(entry));
    return revocation != revocations.end() && entry.*time >= revocation->second;
  };
  entries.erase(
      std::remove_if(entries.begin() + final_count, entries.end(), is_revoked),
      entries.end());
}

}  // namespace

bool Replica::has_history(const pb::CommitPoint& commit, Time time) const {
  if (synced_epoch < commit.epoch() || covered_time < time) return false;
  // A commit waits until every replica has the batches that it depends on.
  if (is_trusted || position.batch_count() == 0 ||
      time <= position.commit_time()) {
    return true;
  }
  // An old disk may cover `time` with history that a later batch revoked.
  const auto primary = static_cast<int>(position.primary());
  return primary < commit.batch_counts_size() &&
         position.batch_count() >= commit.batch_counts(primary);
}

void ReplicaStore::apply_revocations(const pb::Append& append) {
  const Time commit_time = append.position().commit_time();
  RevocationTimes revocations;
  std::set<LpIndex> lps;
  for (int index = 0; index < append.revoked_objects_size(); ++index) {
    TWINWARP_CHECK(append.revoked_times(index) > commit_time);
    revocations[append.revoked_objects(index)] = append.revoked_times(index);
    lps.insert(context_.model.object_lps[append.revoked_objects(index)]);
  }
  for (const LpIndex lp : lps) {
    std::optional<Replica>& replica = replicas_[lp];
    if (!replica) continue;
    erase_revoked(
        replica->tail.changes, replica->final_change_count, commit_time,
        revocations, &StateChange::time,
        [](const StateChange& change) { return change.state.object; });
    erase_revoked(replica->tail.events, replica->final_event_count, commit_time,
                  revocations, &Event::send_time,
                  [](const Event& event) { return event.receiver; });
  }
}

}  // namespace twinwarp
