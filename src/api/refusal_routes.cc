#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "api/plain_codec.h"
#include "api/request_parsing.h"
#include "api/routes.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::uint64_t kDefaultRefusalCount = 100;
constexpr std::uint64_t kMaxRefusalCount = 500;
constexpr Duration kCallTimeout = kSecond;

// The export of each node's log, or nothing if the node did not answer.
using NodeLogs = std::map<NodeIndex, std::optional<std::string>>;

json merge_logs(const NodeLogs& logs, std::size_t limit) {
  std::map<std::string, std::map<std::string, std::uint64_t>> counts;
  std::vector<json> refusals;
  std::vector<NodeIndex> missing_nodes;
  for (const auto& [node, text] : logs) {
    if (!text) {
      missing_nodes.push_back(node);
      continue;
    }
    json log = json::parse(*text);
    for (const auto& source : log["counts"].items()) {
      for (const auto& code : source.value().items()) {
        counts[source.key()][code.key()] += code.value().get<std::uint64_t>();
      }
    }
    for (json& refusal : log["refusals"]) {
      refusal["node"] = node;
      refusals.push_back(std::move(refusal));
    }
    // The text of these times sorts as they do.
    std::stable_sort(refusals.begin(), refusals.end(),
                     [](const json& left, const json& right) {
                       return left["refused_at"] > right["refused_at"];
                     });
    refusals.resize(std::min(refusals.size(), limit));
  }
  return {{"counts", counts},
          {"refusals", refusals},
          {"missing_nodes", missing_nodes}};
}

absl::Status get_refusals(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(
      const auto limit_parameter,
      parse_integer_parameter(request, "limit", 0, kMaxRefusalCount));
  const std::uint64_t limit = limit_parameter.value_or(kDefaultRefusalCount);
  const std::string argument =
      encode_record(limit).append(request.find_query("source").value_or(""));
  std::vector<NodeIndex> nodes;
  for (const auto& member : context.service.get_configuration().members()) {
    nodes.push_back(member.index());
  }
  if (nodes.empty()) nodes.push_back(context.service.get_node_index());

  const auto logs = std::make_shared<NodeLogs>();
  for (const NodeIndex node : nodes) {
    context.service.call_node(
        node, "refusals", argument, kCallTimeout,
        [&context, responder, logs, node, limit,
         node_count = nodes.size()](absl::StatusOr<std::string> log) {
          std::optional<std::string>& entry = (*logs)[node];
          if (log.ok()) entry = *std::move(log);
          if (logs->size() < node_count) return;
          context.workers.respond_from_worker(responder, [logs, limit] {
            return create_json_response(merge_logs(*logs, limit));
          });
        });
  }
  return absl::OkStatus();
}

}  // namespace

void add_refusal_routes(ApiContext& context) {
  context.service.register_call(
      "refusals", [&context](NodeIndex /*caller*/, std::string_view argument,
                             const Callback<std::string>& reply) {
        const auto limit = consume_record<std::uint64_t>(argument);
        reply(serialize_json(
            context.admission.get_refusal_log().export_log(argument, limit)));
      });
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/refusals",
                            .role = Role::kRead,
                            .query_parameters = {"source", "limit"},
                            .handler = bind_context(context, get_refusals)});
}

}  // namespace twinwarp
