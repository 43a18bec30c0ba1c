#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <tuple>

#include "base/time.h"
#include "cluster/control.pb.h"

namespace twinwarp {

// A batch with more primaries would send the coordinator too many copies of its
// watermark. The LPs of one node have this many replicas.
inline constexpr std::size_t kMaxBatchPartCount = 3;

// Tells the coordinator when every primary of a batch has sent its
// pb::DurableWatermark.
class WatermarkAssembler {
 public:
  // Returns whether `watermark` completes its batch. `limit` is the time
  // through which the source's hold protects no reading.
  bool add_part(const pb::DurableWatermark& watermark, Time limit) {
    if (watermark.time() <= limit || (watermark.has_undecided_time() &&
                                      watermark.undecided_time() > limit)) {
      return false;
    }
    const pb::BatchPart& part = watermark.part();
    if (part.count() <= 1) return true;
    // The node that took the batch reports the watermark too, but later.
    if (part_masks_.size() == kMaxBatchCount)
      part_masks_.erase(part_masks_.begin());
    const auto batch = part_masks_
                           .try_emplace({watermark.time(), watermark.source(),
                                         part.batch_id()})
                           .first;
    batch->second |= 1U << part.index();
    if (std::popcount(batch->second) < static_cast<int>(part.count()))
      return false;
    part_masks_.erase(batch);
    return true;
  }

 private:
  static constexpr std::size_t kMaxBatchCount = 10000;

  // The parts that have arrived, by watermark, source and batch_id.
  std::map<std::tuple<Time, std::string, std::uint64_t>, unsigned> part_masks_;
};

}  // namespace twinwarp
