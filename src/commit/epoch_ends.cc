#include "commit/epoch_ends.h"

namespace twinwarp {

void set_epoch_ends(const pb::Configuration& previous, Time commit_time,
                    std::uint64_t complete_epoch, pb::Configuration& next) {
  if (previous.epoch() == 0) return;
  auto& ends = *next.mutable_epoch_ends();
  ends = previous.epoch_ends();
  // An epoch that committed nothing shares the end of its predecessor.
  if (ends.empty() || ends.rbegin()->time() < commit_time) {
    pb::CommitPoint& end = *ends.Add();
    end.set_epoch(previous.epoch());
    end.set_time(commit_time);
  }
  int omitted_count = 0;
  while (ends.size() - omitted_count > kSpareEpochEndCount &&
         ends[omitted_count + 1].epoch() <= complete_epoch) {
    ++omitted_count;
  }
  ends.DeleteSubrange(0, omitted_count);
}

}  // namespace twinwarp
