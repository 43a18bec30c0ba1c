#pragma once

// What the states of model version 1 have and the current ones lack. All else
// is as in src/plant/state. Never change them (docs/internals/formats.md).

#include <cstdint>

#include "plant/state/record_kind.h"
#include "plant/state/state.h"

namespace twinwarp::version1 {

// A completion reading has arrived, and the object is stopped.
inline constexpr auto kConfirmedStage = static_cast<plant::Stage>(3);

// A part that a sighting of another part displaced from this object.
struct UnlocatedRecord {
  static constexpr auto kKind = plant::RecordKind::kVersion1Unlocated;

  plant::Slot slot{};
};

struct CompletionRecord {
  static constexpr auto kKind = plant::RecordKind::kVersion1Completion;

  bool is_reporting = false;
  bool is_unconfirmed = false;
  bool is_early = false;
  // For the next inspection that ends.
  plant::Verdict verdict = plant::Verdict::kNone;
  std::uint32_t reserved = 0;
};

// The last value of the counter that is the key.
struct CounterRecord {
  static constexpr auto kKind = plant::RecordKind::kVersion1Counter;

  double value = 0;
};

static_assert(sizeof(plant::Core) == 120 && sizeof(UnlocatedRecord) == 48 &&
                  sizeof(plant::OutputState) == 16,
              "version 1 needs its own copy of a layout that changes");

}  // namespace twinwarp::version1
