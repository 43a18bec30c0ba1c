#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernel/transmission.h"

namespace twinwarp {

// Eight bytes of a state, which counts as padded with any number of zeros.
struct [[gnu::packed]] ChangedWord {
  // In words.
  std::uint32_t offset;
  std::uint64_t value;
};

// Receives history as a TimeWarpEngine executes and undoes it, while the states
// are in the cache. An `index` is the position of the event's receiver in the
// engine's snapshot.
class ExecutionObserver {
 public:
  virtual ~ExecutionObserver() = default;

  // Called only if `event` modified the state, which now has `size` bytes.
  // `words` are in any order, and may have duplicates and unchanged ones.
  // Without the removed ones, the calls for an object are in key order.
  virtual void add_state(const Transmission& event, std::uint32_t index,
                         std::size_t size,
                         std::span<const ChangedWord> words) = 0;
  virtual void remove_state(const TransmissionId& id, std::uint32_t index) = 0;

  // For the events to local objects with time > send_time.
  virtual void add_event(const Transmission& event, std::uint32_t index) = 0;
  virtual void remove_event(const TransmissionId& id, std::uint32_t index) = 0;
};

}  // namespace twinwarp
