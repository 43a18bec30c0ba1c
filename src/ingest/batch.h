#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "kernel/reading.h"

namespace twinwarp {

struct IngestBatch {
  // Empty for an anonymous writer, which cannot hold the commit point.
  std::string source;
  // The source has no further readings at or before this time.
  std::optional<Time> watermark;
  // Every sensor exists in the model.
  std::vector<Reading> readings;
};

enum class Admission : std::uint8_t {
  kAccepted,
  kDuplicate,
  kTooLate,
  kTooFarAhead,
  kConflict,
  kExpired,
};

struct IngestResult {
  // One entry for each reading of the batch.
  std::vector<Admission> admissions;
  // A committed time, at or after every kTooLate reading.
  Time commit_point = kMinTime;
};

}  // namespace twinwarp
