#pragma once

#include <cstdint>
#include <utility>

#include "kernel/event.h"

namespace twinwarp {

// The sender and a serial number that the sender's worker never reuses. The
// event key cannot serve: after a rollback, two live events may share a key.
using TransmissionId = std::pair<std::uint32_t, std::uint64_t>;

// One sending of an event in Time Warp.
struct Transmission : Event {
  TransmissionId get_id() const { return {sender, serial}; }

  std::uint64_t serial = 0;
};

// Cancels one transmission.
struct AntiMessage {
  static AntiMessage from_transmission(const Transmission& transmission) {
    return {transmission.time, transmission.send_time, transmission.serial,
            transmission.sender, transmission.receiver};
  }

  TransmissionId get_id() const { return {sender, serial}; }

  Time time = 0;
  Time send_time = 0;
  std::uint64_t serial = 0;
  std::uint32_t sender = 0;
  ObjectIndex receiver = 0;
};

}  // namespace twinwarp
