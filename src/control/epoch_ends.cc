#include "control/epoch_ends.h"

#include "placement/terms.h"

namespace twinwarp {

void set_epoch_ends(const pb::Configuration& previous,
                    const pb::RegisterValue& value,
                    std::uint64_t complete_epoch, pb::Configuration& next) {
  if (previous.epoch() == 0) return;
  auto& ends = *next.mutable_epoch_ends();
  ends = previous.epoch_ends();
  // An epoch that committed nothing shares the end of its predecessor.
  if (ends.empty() || ends.rbegin()->time() < value.commit_time()) {
    *ends.Add() =
        create_epoch_end(previous, value.commit_time(), value.batch_counts());
  }
  int omitted_count = 0;
  while (ends.size() - omitted_count > kSpareEpochEndCount &&
         ends[omitted_count + 1].epoch() <= complete_epoch) {
    ++omitted_count;
  }
  ends.DeleteSubrange(0, omitted_count);
  // Without the counts, a spare end still serves all but the last batches.
  for (int index = 1;
       index < ends.size() && ends[index].epoch() <= complete_epoch; ++index) {
    ends[index - 1].clear_batch_counts();
    ends[index - 1].clear_continued_terms();
  }
}

}  // namespace twinwarp
