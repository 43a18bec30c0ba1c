#include "simulator/message_format.h"

#include <fmt/format.h>

#include <bit>

namespace twinwarp::simulator {

std::string format_message(Lane lane, std::string_view message) {
  return fmt::format("lane={} size={}", static_cast<int>(lane), message.size());
}

void visit_message_types(Lane lane, std::string_view message,
                         absl::FunctionRef<void(std::uint32_t)> visit) {
  visit(std::bit_width(message.size()) * kLaneCount +
        static_cast<std::uint32_t>(lane));
}

}  // namespace twinwarp::simulator
