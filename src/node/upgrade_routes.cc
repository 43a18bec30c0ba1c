#include "node/upgrade_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "http/request_parsing.h"

namespace twinwarp {
namespace {

// For the response to be sent.
constexpr std::chrono::milliseconds kSwitchDelay(5);

absl::StatusOr<std::uint64_t> parse_upgrade_id(const HttpRequest& request) {
  TWINWARP_ASSIGN_OR_RETURN(
      const auto id, parse_integer_parameter(request, "id", 1, UINT64_MAX));
  if (!id) return absl::InvalidArgumentError("the parameter id is required");
  return *id;
}

}  // namespace

void add_upgrade_routes(Router& router, boost::asio::io_context& io_context,
                        ProgramSwitch& program_switch,
                        const ClusterConfig& config,
                        const std::function<TwinService*()>& find_service) {
  // A switch needs a check, so only the check needs the voters. Those that
  // already run another release refuse this node.
  const auto add_route = [&](const std::string& method, HttpHandler handler) {
    router.add_route(
        {.method = method,
         .pattern = "/v1/node/upgrade",
         .query_parameters = {"id"},
         .confirmation = Confirmation::kNone,
         .allows_late_execution = true,
         .audit =
             method == "PUT" ? Audit::kDespiteOutage : Audit::kDespiteIsolation,
         .expects_isolation =
             [&] { return program_switch.has_peer_with_other_release(); },
         .handler = std::move(handler)});
  };
  add_route("GET", [&](HttpRequest& request, const Responder& responder) {
    TWINWARP_ASSIGN_OR_RETURN(const std::uint64_t id,
                              parse_upgrade_id(request));
    std::vector<std::string> node_urls;
    node_urls.reserve(config.nodes.size());
    for (const auto& node : config.nodes) node_urls.push_back(node.url);
    responder.send_json(
        {{"has_switched", program_switch.get_upgrade_id() == id},
         {"node_urls", node_urls},
         {"runs_installed_program",
          program_switch.is_installed_program_running()}});
    return absl::OkStatus();
  });
  add_route("PUT", [&, find_service](HttpRequest& request,
                                     const Responder& responder) {
    TWINWARP_ASSIGN_OR_RETURN(const std::uint64_t id,
                              parse_upgrade_id(request));
    const TwinService* const service = find_service();
    if (service == nullptr)
      return absl::UnavailableError("this node has not joined a cluster");
    program_switch.check_installed_program(
        io_context, id, service->get_genesis().SerializeAsString(),
        responder.on_result<std::string>([responder](std::string program) {
          responder.send_response({.body = std::move(program)});
        }));
    return absl::OkStatus();
  });
  add_route("POST", [&](HttpRequest& request, const Responder& responder) {
    TWINWARP_ASSIGN_OR_RETURN(const std::uint64_t id,
                              parse_upgrade_id(request));
    if (program_switch.is_checked(id)) {
      const auto timer =
          std::make_shared<boost::asio::steady_timer>(io_context, kSwitchDelay);
      timer->async_wait(
          [&, timer, id](auto) { program_switch.switch_program(id); });
    } else if (program_switch.get_upgrade_id() != id) {
      return absl::AlreadyExistsError(
          fmt::format("this node has not checked the upgrade id={}", id));
    }
    responder.send_response({.status = 204});
    return absl::OkStatus();
  });
}

}  // namespace twinwarp
