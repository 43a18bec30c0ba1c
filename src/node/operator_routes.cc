#include "node/operator_routes.h"

#include <fmt/format.h>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "api/admin/settings_json.h"
#include "cluster/settings.h"
#include "http/request_parsing.h"
#include "model/model_version.h"
#include "node/cluster_config.h"
#include "node/program_check.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxGenesisBytes = 64 << 20;

StatusCallback respond_with_status(
    const Responder& responder,
    absl::StatusCode refusal_code = absl::StatusCode::kAlreadyExists) {
  return [responder, refusal_code](const absl::Status& status) {
    // kFailedPrecondition would have the code not_committed.
    if (absl::IsFailedPrecondition(status)) {
      return responder.send_error(absl::Status(refusal_code, status.message()));
    }
    if (!status.ok()) return responder.send_error(status);
    responder.send_response({.status = 204});
  };
}

nlohmann::json describe_node(NodeIndex index, const TwinService* service) {
  nlohmann::json node = describe_program();
  node.update({{"index", index}, {"cluster_id", nullptr}, {"ready", false}});
  if (service != nullptr) {
    node["cluster_id"] =
        fmt::format("{:016x}", service->get_genesis().cluster_id());
    node["ready"] = service->get_statistics().is_ready;
    node["revision"] = get_newest_switch(service->get_genesis()).revision();
  }
  return node;
}

absl::Status create_cluster(TwinNode& twin, const HttpRequest& request,
                            const Responder& responder) {
  pb::Genesis genesis;
  if (!genesis.ParseFromString(request.body) || genesis.cluster_id() == 0) {
    return absl::InvalidArgumentError(
        "the body must be a genesis; use `twinwarp cluster init`");
  }
  if (genesis.format_version() != kFormatVersion ||
      genesis.model_version() != get_program_model_version()) {
    return absl::InvalidArgumentError(
        fmt::format("the genesis has format_version={} and model_version={}; "
                    "this node creates clusters with {} and {}",
                    genesis.format_version(), genesis.model_version(),
                    kFormatVersion, get_program_model_version()));
  }
  twin.create_cluster(genesis, respond_with_status(responder));
  return absl::OkStatus();
}

absl::StatusOr<TwinService*> get_joined_service(TwinNode& twin) {
  if (TwinService* service = twin.get_service()) return service;
  return absl::UnavailableError("this node has not joined a cluster");
}

absl::Status get_pending_genesis(TwinNode& twin, const HttpRequest& /*request*/,
                                 const Responder& responder) {
  const bool is_pending = twin.get_service() != nullptr && !twin.has_started();
  responder.send_response(
      {.content_type = "application/x-protobuf",
       .body = is_pending
                   ? twin.get_service()->get_genesis().SerializeAsString()
                   : ""});
  return absl::OkStatus();
}

absl::Status change_settings(TwinNode& twin, const HttpRequest& request,
                             const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const nlohmann::json body,
                            parse_json_object(request.body));
  if (body.empty())
    return absl::InvalidArgumentError("body={} changes no setting");
  TWINWARP_ASSIGN_OR_RETURN(const pb::SettingsChange change,
                            parse_settings_change(body));
  TWINWARP_ASSIGN_OR_RETURN(TwinService* const service,
                            get_joined_service(twin));
  service->change_settings(
      change,
      responder.on_result<pb::Settings>(
          [responder](const pb::Settings& settings) {
            responder.send_json(
                {{"settings", describe_settings(settings)},
                 {"source_max_holds", describe_source_max_holds(settings)}});
          }),
      responder.get_client()->check_awaited);
  return absl::OkStatus();
}

// Serves the routes below /v1/nodes/{index}.
absl::Status change_node(
    TwinNode& twin, const HttpRequest& request,
    absl::FunctionRef<void(TwinService&, NodeIndex)> change) {
  NodeIndex node = 0;
  if (!absl::SimpleAtoi(request.path_parameter, &node)) {
    return absl::InvalidArgumentError(fmt::format(
        "index={} must be a node index", quote_text(request.path_parameter)));
  }
  TWINWARP_ASSIGN_OR_RETURN(TwinService* const service,
                            get_joined_service(twin));
  change(*service, node);
  return absl::OkStatus();
}

absl::Status set_drained(TwinNode& twin, const HttpRequest& request,
                         const Responder& responder) {
  return change_node(twin, request, [&](TwinService& service, NodeIndex node) {
    service.set_drained(node, request.method == "PUT",
                        respond_with_status(responder),
                        responder.get_client()->check_awaited);
  });
}

absl::StatusOr<std::set<NodeIndex>> parse_command_nodes(
    const HttpRequest& request) {
  std::set<NodeIndex> nodes;
  const auto parameter = request.query.find("command_nodes");
  if (parameter == request.query.end()) return nodes;
  for (const auto text : absl::StrSplit(parameter->second, ',')) {
    NodeIndex node = 0;
    if (!absl::SimpleAtoi(text, &node)) {
      return absl::InvalidArgumentError(fmt::format(
          "command_nodes={} must be node indexes, separated by commas",
          quote_text(parameter->second)));
    }
    nodes.insert(node);
  }
  return nodes;
}

absl::Status declare_lost(TwinNode& twin, const HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(
      const auto command_id,
      parse_integer_parameter(request, "command_id", 0, UINT64_MAX));
  TWINWARP_ASSIGN_OR_RETURN(const auto dry_run,
                            parse_integer_parameter(request, "dry_run", 0, 1));
  TWINWARP_ASSIGN_OR_RETURN(const std::set<NodeIndex> command_nodes,
                            parse_command_nodes(request));
  return change_node(twin, request, [&](TwinService& service, NodeIndex node) {
    const StatusCallback done =
        respond_with_status(responder, absl::StatusCode::kInvalidArgument);
    if (dry_run == 1U) return service.check_lost_node(node, done);
    service.declare_lost(node, done, command_id.value_or(0),
                         responder.get_client()->check_awaited, command_nodes);
  });
}

}  // namespace

void add_operator_routes(Router& router, NodeIndex index, const ZoneMap& zones,
                         const std::function<TwinNode*()>& find_twin) {
  const auto bind_twin = [&](auto handler) -> HttpHandler {
    return
        [find_twin, handler](HttpRequest& request, const Responder& responder) {
          TwinNode* twin = find_twin();
          return twin != nullptr
                     ? handler(*twin, request, responder)
                     : absl::UnavailableError(
                           "this node cannot open its database; see its log");
        };
  };
  router.add_route(
      {.method = "GET",
       .pattern = "/v1/node",
       .role = Role::kAny,
       .confirmation = Confirmation::kNone,
       .handler = bind_twin([index, zones](TwinNode& twin, const HttpRequest&,
                                           const Responder& responder) {
         nlohmann::json body = describe_node(index, twin.get_service());
         if (!zones.empty()) body["zones"] = zones;
         responder.send_json(body);
         return absl::OkStatus();
       })});
  router.add_route({.method = "POST",
                    .pattern = "/v1/cluster",
                    .max_body_bytes = kMaxGenesisBytes,
                    .confirmation = Confirmation::kNone,
                    .allows_late_execution = true,
                    .audit = Audit::kDespiteIsolation,
                    .handler = bind_twin(create_cluster)});
  router.add_route({.method = "GET",
                    .pattern = "/v1/cluster/pending",
                    .confirmation = Confirmation::kNone,
                    .handler = bind_twin(get_pending_genesis)});
  router.add_route({.method = "PATCH",
                    .pattern = "/v1/settings",
                    .confirmation = Confirmation::kNone,
                    .audit = Audit::kDespiteOutage,
                    .handler = bind_twin(change_settings)});
  for (const char* method : {"PUT", "DELETE"}) {
    router.add_route({.method = method,
                      .pattern = "/v1/nodes/{index}/drain",
                      .confirmation = Confirmation::kNone,
                      .audit = Audit::kDespiteOutage,
                      .handler = bind_twin(set_drained)});
  }
  router.add_route(
      {.method = "PUT",
       .pattern = "/v1/nodes/{index}/lost",
       .query_parameters = {"command_id", "command_nodes", "dry_run"},
       .confirmation = Confirmation::kNone,
       .audit = Audit::kDespiteOutage,
       .handler = bind_twin(declare_lost)});
}

}  // namespace twinwarp
