#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "cluster/cluster.pb.h"

// The simulator's only knowledge of the messages between nodes.
namespace twinwarp::simulator {

// Returns one line for each part of `message`.
std::vector<std::string> format_message(std::string_view message);

// Leaves out the placement and the active members.
std::string format_status(pb::ClusterStatus status);

// Calls `visit` with the Frame::type and the size of each part of `message`.
void visit_message_types(
    std::string_view message,
    absl::FunctionRef<void(std::uint32_t type, std::size_t size)> visit);

}  // namespace twinwarp::simulator
