#pragma once

#include <cstdint>
#include <string_view>

#include "kernel/transmission.h"

namespace twinwarp {

// Receives history as a TimeWarpEngine executes and undoes it, while the states
// are in the cache. An `index` is the position of the event's receiver in the
// engine's snapshot.
class ExecutionObserver {
 public:
  virtual ~ExecutionObserver() = default;

  // Called only if `event` modified the state. Without the removed ones, the
  // states of an object are in key order.
  virtual void add_state(const Transmission& event, std::uint32_t index,
                         std::string_view state) = 0;
  virtual void remove_state(const TransmissionId& id, std::uint32_t index) = 0;

  // For the events to local objects with time > send_time.
  virtual void add_event(const Transmission& event, std::uint32_t index) = 0;
  virtual void remove_event(const TransmissionId& id, std::uint32_t index) = 0;
};

}  // namespace twinwarp
