#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <tuple>
#include <type_traits>

#include "base/time.h"

namespace twinwarp {

using ObjectIndex = std::uint32_t;
// Less than kSensorSenderFlag.
using SensorIndex = std::uint32_t;

// Set in Event::sender if the event is a reading.
inline constexpr std::uint32_t kSensorSenderFlag = 1U << 31;

// Model-defined event contents. Unused bytes are zero.
struct Payload {
  template <typename Message>
  static Payload encode(const Message& message) {
    static_assert(std::is_trivially_copyable_v<Message> &&
                  sizeof(Message) <= sizeof(Payload));
    Payload payload;
    std::memcpy(payload.bytes.data(), &message, sizeof(Message));
    return payload;
  }

  template <typename Message>
  Message decode() const {
    static_assert(std::is_trivially_copyable_v<Message> &&
                  sizeof(Message) <= sizeof(Payload));
    Message message;
    std::memcpy(static_cast<void*>(&message), bytes.data(), sizeof(Message));
    return message;
  }

  bool operator==(const Payload&) const = default;

  alignas(8) std::array<std::byte, 32> bytes{};
};

struct Event {
  // The total order of execution. It is independent of placement and arrival.
  auto get_key() const {
    return std::tuple(time, depth, sender, send_time, index);
  }
  bool is_reading() const { return (sender & kSensorSenderFlag) != 0; }
  bool operator==(const Event&) const = default;

  Time time = 0;
  Time send_time = 0;
  // 0 if time > send_time; otherwise the depth of the cause plus 1.
  std::uint32_t depth = 0;
  std::uint32_t sender = 0;
  // The number of events that `sender` sent earlier at `send_time`.
  std::uint32_t index = 0;
  ObjectIndex receiver = 0;
  Payload payload;
};
static_assert(sizeof(Event) == 64);

}  // namespace twinwarp
