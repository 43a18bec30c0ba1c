#include "scenario/context.h"

#include <fmt/format.h>

namespace twinwarp {

absl::Status ScenarioContext::check_revision(
    const pb::ScenarioRequest& request) const {
  const pb::Genesis& genesis = twin.get_genesis();
  if (request.revision() > get_newest_switch(genesis).revision()) {
    return absl::UnavailableError(
        fmt::format("node {} lacks revision={} of the plant",
                    twin.get_node_index(), request.revision()));
  }
  const std::uint32_t revision =
      get_switch(genesis, find_version(genesis, request.fork_time()))
          .revision();
  if (!request.has_revision() || request.revision() == revision)
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the request was validated against revision={} of the plant, but at={} "
      "has revision={}; submit it again",
      request.revision(), format_time(request.fork_time()), revision));
}

}  // namespace twinwarp
