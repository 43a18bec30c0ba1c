#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/task_queue.h"
#include "late_archive/late_batcher.h"
#include "late_archive/late_store.h"
#include "twin/twin_service.h"

namespace twinwarp {

// The readings that were refused as too late. They form a set that only grows,
// of which each voter has a copy. All calls and callbacks are on the protocol
// thread. See journal/late-archive.md.
class LateArchive {
 public:
  // Must be constructed before `twin` handles a message.
  LateArchive(TwinService& twin, const Clock& clock, Storage& storage,
              BackgroundRunner run_in_background);

  void tick() { tasks_.run_due_timers(); }

  // The first `archived_count` readings are durable on a quorum of voters.
  // `status` says why the others may not be.
  using ArchiveCallback = std::function<void(std::size_t archived_count,
                                             const absl::Status& status)>;
  void archive_readings(std::vector<Reading> readings, ArchiveCallback done);

  // Observes every reading that was archived before the call.
  void read_window(const pb::LateRead& read, Callback<pb::LateWindow> done);

 private:
  struct Write {
    std::vector<Reading> readings;
    ArchiveCallback done;
    std::size_t archived_count = 0;
  };
  struct Attempt;

  void register_calls();
  void write_next_block(const std::shared_ptr<Write>& write);
  // Has one voter write `block`, and also the next if that takes long.
  void delegate_block(const pb::LateBlock& block, Duration timeout,
                      std::size_t rank,
                      const std::shared_ptr<Attempt>& attempt);
  NodeIndex choose_delegate(std::size_t rank) const;
  void write_block(const pb::LateBlock& block, Duration timeout,
                   StatusCallback done);
  // Copies what this voter lacks from `position` on, and repeats that forever.
  void repair_pages(LatePosition position);
  void store_window(pb::LateWindow window);

  TwinService& twin_;
  const std::vector<NodeIndex> voters_;
  TaskQueue tasks_;
  LateStore store_;
  LateBatcher batcher_;
  // See LatePageReply.
  bool is_repaired_ = false;
};

}  // namespace twinwarp
