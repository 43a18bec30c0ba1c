#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "history/segment_layout.h"
#include "kernel/reading.h"
#include "twin/twin_service.h"

// Divides a request into batches that each take a primary a bounded time.
namespace twinwarp {

inline constexpr std::size_t kSliceReadingCount = 4096;
// The primary reads each sealed segment of a batch within kRequestTimeout.
inline constexpr std::size_t kSliceSegmentCount = 256;

// Positions in the readings of a request.
using ReadingSlice = std::vector<std::uint32_t>;
// Each slice is submitted once the previous one is decided.
using SliceSequence = std::vector<ReadingSlice>;

// A reading whose time is in a sealed segment, so that it cannot be accepted.
struct SealedReading {
  auto operator<=>(const SealedReading&) const = default;

  NodeIndex primary = 0;
  SegmentId segment;
  std::uint32_t position = 0;
};

struct PartitionedReadings {
  ReadingSlice recent;
  std::vector<SealedReading> sealed;
};

// Up to kSliceSegmentCount sealed readings count as recent.
PartitionedReadings partition_readings(const TwinService& service,
                                       std::span<const Reading> readings);

// Returns at least one sequence. A slice grows to at most twice its size to
// keep consecutive `readings` of one sensor and time together. Only slices that
// divide such readings share a sequence.
std::vector<SliceSequence> slice_positions(const ReadingSlice& positions,
                                           std::span<const Reading> readings);

// Returns one sequence for each primary.
std::vector<SliceSequence> slice_sealed_readings(
    std::vector<SealedReading> readings);

}  // namespace twinwarp
