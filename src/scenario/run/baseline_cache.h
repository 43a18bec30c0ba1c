#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "base/clock.h"
#include "base/lifetime.h"
#include "rpc/messenger.h"
#include "scenario/baseline_copy.pb.h"
#include "scenario/executor.h"
#include "scenario/run/baseline.h"

namespace twinwarp {

// The baselines on one node, which other nodes may copy. All calls are on the
// protocol thread.
class BaselineCache {
 public:
  static constexpr Duration kIdleTimeout = 3 * kMinute;

  BaselineCache(Messenger& messenger, const Clock& clock, Executor& executor);

  // Returns null if it is absent. It is not evicted while the result exists.
  SharedBaseline find_baseline(const pb::BaselineId& id);
  // Keeps the longer one if `id` is present.
  void add_baseline(const pb::BaselineId& id, SharedBaseline baseline);

  // Copies the missing pieces from `source`, one at a time, unless the cached
  // baseline reaches `end_time`. `done` may run within the call, and also runs
  // after a failure. Concurrent calls share one copy.
  void copy_baseline(const pb::BaselineId& id, Time end_time, NodeIndex source,
                     std::function<void()> done);

  // Evicts what has been unused for kIdleTimeout. Above `max_size_bytes`, also
  // evicts the least recently used baselines, and then cancels copies.
  void evict_baselines(std::size_t max_size_bytes);

  // Includes unfinished copies.
  std::size_t get_size_bytes() const;
  std::vector<pb::CachedBaseline> list_baselines() const;

 private:
  using Key = std::tuple<Time, std::uint64_t, Duration>;

  struct Entry {
    pb::BaselineId id;
    SharedBaseline baseline;
    Time last_use_time = 0;
  };

  struct Copy {
    pb::BaselinePieceRequest request;
    NodeIndex source = 0;
    Time request_time = 0;
    std::shared_ptr<Baseline> baseline;
    // Of the pieces that `baseline` shares with an Entry.
    std::size_t shared_bytes = 0;
    // Prevents the eviction of that Entry.
    SharedBaseline prefix;
    std::vector<std::function<void()>> waiters;
    Lifetime lifetime;
  };

  static Key get_key(const pb::BaselineId& id) {
    return {id.fork_time(), id.seed(), id.sample_interval()};
  }

  absl::StatusOr<pb::BaselinePiece> read_piece(
      const pb::BaselinePieceRequest& request);
  void request_piece(Copy& copy);
  void schedule_next_piece(Copy& copy);
  void receive_piece(Copy& copy, absl::StatusOr<pb::BaselinePiece> piece);
  void finish_copy(const Key& key);

  Messenger& messenger_;
  const Clock& clock_;
  Executor& executor_;
  std::map<Key, Entry> entries_;
  std::map<Key, Copy> copies_;
};

}  // namespace twinwarp
