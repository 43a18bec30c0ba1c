#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "api/node_calls.h"
#include "api/routes.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::uint64_t kDefaultRefusalCount = 100;
constexpr std::uint64_t kMaxRefusalCount = 500;

// The nodes that are drained and evicted in `epoch`.
struct RemovedNodes {
  void record_status(const pb::ClusterStatus& status) {
    std::set<NodeIndex> removed;
    for (const pb::Member& member : status.configuration().members()) {
      if (member.state() == pb::Member::EVICTED &&
          std::ranges::count(status.drained_nodes(), member.index()) > 0) {
        removed.insert(member.index());
      }
    }
    if (removed == nodes && status.configuration().epoch() == epoch) return;
    *this = {std::move(removed), status.configuration().epoch(), status.now()};
  }

  std::set<NodeIndex> nodes;
  std::uint64_t epoch = 0;
  // They were removed before this time.
  Time time = 0;
};

// `logs` has one result for each of `nodes`.
json merge_logs(const std::vector<NodeIndex>& nodes, const HistoryResult& logs,
                const RemovedNodes& removed, std::size_t limit) {
  std::map<std::string, std::map<std::string, std::uint64_t>> counts;
  std::vector<json> refusals;
  std::vector<NodeIndex> missing_nodes;
  // The text of times sorts as they do.
  json complete_since;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeIndex node = nodes[index];
    const std::string& text = logs.at(index).at(0);
    if (text.empty() && removed.nodes.contains(node)) {
      complete_since =
          std::max<json>(complete_since, format_time(removed.time));
      continue;
    }
    if (text.empty()) {
      missing_nodes.push_back(node);
      continue;
    }
    json log = json::parse(text);
    complete_since = std::max(complete_since, log["start_time"]);
    for (const auto& source : log["counts"].items()) {
      for (const auto& code : source.value().items()) {
        counts[source.key()][code.key()] += code.value().get<std::uint64_t>();
      }
    }
    for (json& refusal : log["refusals"]) {
      refusal["node"] = node;
      refusals.push_back(std::move(refusal));
    }
    std::stable_sort(refusals.begin(), refusals.end(),
                     [](const json& left, const json& right) {
                       return left["refused_at"] > right["refused_at"];
                     });
    refusals.resize(std::min(refusals.size(), limit));
  }
  return {{"counts", counts},
          {"refusals", refusals},
          {"complete_since", complete_since},
          {"missing_nodes", missing_nodes}};
}

absl::Status get_refusals(ApiContext& context,
                          const std::shared_ptr<RemovedNodes>& removed,
                          HttpRequest& request, const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(
      const auto limit_parameter,
      parse_integer_parameter(request, "limit", 0, kMaxRefusalCount));
  const std::uint64_t limit = limit_parameter.value_or(kDefaultRefusalCount);
  pb::RefusalLogRequest query;
  query.set_source(std::string(request.find_query("source").value_or("")));
  query.set_limit(limit);
  const std::vector<NodeIndex> nodes = list_cluster_nodes(context.service);
  // As a point query, it also answers during a flood of whole-plant queries.
  context.service.get_query_service().run_query(
      {.function = "refusals",
       .argument = query.SerializeAsString(),
       .is_point_query = true,
       .client = responder.get_client(),
       .nodes = nodes},
      responder.on_result<HistoryResult>([=, &context](HistoryResult logs) {
        const bool is_complete = std::ranges::none_of(
            logs, [](const auto& log) { return log.at(0).empty(); });
        auto respond = [=, &context, logs = std::move(logs)] {
          context.query_worker.respond_from_worker(
              responder, [nodes, logs, removed = *removed, limit] {
                return create_json_response(
                    merge_logs(nodes, logs, removed, limit));
              });
        };
        if (is_complete) return respond();
        context.service.get_status(
            [removed, respond = std::move(respond)](
                const absl::StatusOr<pb::ClusterStatus>& status) {
              if (status.ok()) removed->record_status(*status);
              respond();
            });
      }));
  return absl::OkStatus();
}

}  // namespace

void add_refusal_routes(ApiContext& context) {
  const auto export_log =
      [&context, monotonic_start_time = context.clock.get_monotonic_time(),
       own_start_time = context.clock.get_wall_time(),
       start_time = std::optional<Time>()](std::string_view argument) mutable {
        if (const auto now = context.service.get_cluster_time();
            now.ok() && !start_time) {
          start_time = *now - (context.clock.get_monotonic_time() -
                               monotonic_start_time);
        }
        const auto query = parse_message<pb::RefusalLogRequest>(argument);
        json log = context.admission.get_refusal_log().export_log(
            query.source(), query.limit());
        log["start_time"] = format_time(start_time.value_or(own_start_time));
        return serialize_json(log);
      };
  context.service.register_history_function("refusals",
                                            {.map_node = export_log});
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/refusals",
       .role = Role::kRead,
       .query_parameters = {"source", "limit"},
       .confirmation = Confirmation::kNone,
       .handler = std::bind_front(get_refusals, std::ref(context),
                                  std::make_shared<RemovedNodes>())});
}

}  // namespace twinwarp
