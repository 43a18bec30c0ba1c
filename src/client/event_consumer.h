#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>

#include "client/cluster_client.h"

namespace twinwarp {

// The fields that a consumer needs of one line of GET /v1/events.
struct ReceivedEvent {
  std::string cursor;
  std::string type;
  // Empty for a progress marker.
  std::string object;
  // Without the newline.
  std::string line;
};

// Receives consecutive events, possibly none, and the cursor after them. An
// error ends consume_events.
using EventHandler = std::function<absl::Status(std::span<const ReceivedEvent>,
                                                const std::string& cursor)>;

// Blocks while it reads GET /v1/events with the query `parameters`. After a
// node fails, it resumes on another one without a gap or a repeat. With
// follow=true it waits for the cluster indefinitely, and otherwise for 30 s.
absl::Status consume_events(const ClusterClientOptions& options,
                            std::map<std::string, std::string> parameters,
                            const EventHandler& handle_events);

}  // namespace twinwarp
