#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "transport/network.h"

// The simulator's only knowledge of the messages between nodes.
namespace twinwarp::simulator {

std::string format_message(Lane lane, std::string_view message);

// Calls `visit` with a number that identifies the type of each part of
// `message`.
void visit_message_types(Lane lane, std::string_view message,
                         absl::FunctionRef<void(std::uint32_t)> visit);

}  // namespace twinwarp::simulator
