#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "api/admin/cluster_monitor.h"
#include "api/admin/settings_json.h"
#include "api/admin/shared_response.h"
#include "api/node_calls.h"
#include "api/routes.h"
#include "cluster/version_history.h"
#include "placement/zones.h"
#include "plant/kpi/disagreement.h"

namespace twinwarp {
namespace {

using nlohmann::json;

json describe_member(const pb::Member& member) {
  return {{"index", member.index()},
          {"url", member.url()},
          {"state", get_state_name(get_reported_state(member))}};
}

json describe_nodes(const pb::ClusterStatus& status) {
  std::map<NodeIndex, int> primary_counts;
  std::map<NodeIndex, int> replica_counts;
  for (const pb::LpPlacement& lp : status.configuration().lps()) {
    if (!lp.replicas().empty()) ++primary_counts[lp.replicas(0)];
    for (const NodeIndex node : lp.replicas()) ++replica_counts[node];
  }
  json nodes = json::array();
  for (const pb::Member& member : status.configuration().members()) {
    json& node = nodes.emplace_back(describe_member(member));
    node["address"] = member.address();
    node["voter"] = std::count(status.voters().begin(), status.voters().end(),
                               member.index()) > 0;
    node["drained"] =
        std::ranges::count(status.drained_nodes(), member.index()) > 0;
    node["zone"] = member.zone().empty() ? json() : json(member.zone());
    node["tiebreaker"] = member.is_tiebreaker();
    node["primary_count"] = primary_counts[member.index()];
    node["replica_count"] = replica_counts[member.index()];
  }
  return nodes;
}

json describe_sources(const pb::ClusterStatus& status) {
  json sources = json::array();
  for (const pb::SourceStatus& source : status.sources()) {
    sources.push_back(
        {{"name", source.name()},
         {"watermark", format_time(source.watermark())},
         {"lag_seconds", get_lag_seconds(status.now(), source.watermark())},
         {"holding", source.holding()},
         {"state", source.state()}});
  }
  return sources;
}

json describe_flow(const pb::FlowLimit& limit) {
  if (limit.reason() == pb::FlowLimit::NONE) return nullptr;
  return {{"reason",
           absl::AsciiStrToLower(pb::FlowLimit::Reason_Name(limit.reason()))},
          {"node", limit.node()}};
}

json describe_catch_up(const pb::ClusterStatus& status) {
  if (!status.has_catch_up()) return nullptr;
  const pb::CatchUp& catch_up = status.catch_up();
  return {{"progress", catch_up.progress()},
          {"speed", catch_up.speed()},
          {"remaining_seconds", catch_up.has_remaining_seconds()
                                    ? json(catch_up.remaining_seconds())
                                    : json()}};
}

json describe_zone_loss(const pb::ClusterStatus& status) {
  if (create_zone_map(status.configuration()).empty()) return nullptr;
  const std::string risk = status.confirmed()
                               ? status.zone_risk()
                               : "the coordinator does not answer";
  return {{"survivable", risk.empty()},
          {"reason", risk.empty() ? json() : json(risk)}};
}

json describe_zones(const pb::ClusterStatus& status) {
  const pb::Configuration& configuration =
      status.configuration().members().empty() ? status.stored_configuration()
                                               : status.configuration();
  return configuration.members().empty() ? json()
                                         : json(create_zone_map(configuration));
}

json describe_cluster(const pb::ClusterStatus& status) {
  const pb::Configuration& configuration = status.configuration();
  json lps = json::array();
  for (const pb::LpPlacement& lp : configuration.lps()) {
    lps.push_back({{"index", lps.size()},
                   {"replicas", lp.replicas()},
                   {"witnesses", lp.witnesses()}});
  }
  return {{"epoch", configuration.epoch()},
          {"coordinator", configuration.coordinator()},
          {"healthy", status.healthy()},
          {"confirmed", status.confirmed()},
          {"now", format_time(status.now())},
          {"commit_point", format_time(status.commit_point())},
          {"commit_lag_seconds",
           get_lag_seconds(status.now(), status.commit_point())},
          {"holding_commit", status.holding_commit()},
          {"catch_up", describe_catch_up(status)},
          {"flow_limit", describe_flow(status.flow_limit())},
          {"voters", status.voters()},
          {"zones", describe_zones(status)},
          {"zone_loss", describe_zone_loss(status)},
          {"awaited_nodes", status.awaited_nodes()},
          {"lost_nodes", status.lost_nodes()},
          // The coordinator sets flow_limit once it has a report of the epoch.
          {"counts_known", status.has_flow_limit()},
          {"missing_segment_count", status.missing_segment_count()},
          {"lost_segment_count", status.lost_segment_count()},
          {"committed_event_count", status.committed_event_count()},
          {"rolled_back_count", status.rolled_back_count()},
          {"eviction_count", status.eviction_count()},
          {"nodes", describe_nodes(status)},
          {"sources", describe_sources(status)},
          {"lps", std::move(lps)}};
}

json describe_versions(const pb::Genesis& genesis) {
  json versions = json::array(
      {{{"model_version", genesis.model_version()}, {"after", nullptr}}});
  for (const pb::VersionSwitch& version_switch : genesis.switches()) {
    versions.push_back({{"model_version", version_switch.model_version()},
                        {"after", format_time(version_switch.time())}});
    if (version_switch.revision() > 0)
      versions.back()["revision"] = version_switch.revision();
  }
  return versions;
}

// Returns the fields of the status that need the plant or the genesis.
json describe_twin(const ApiContext& context, const pb::ClusterStatus& status) {
  const pb::Genesis& genesis = context.service.get_genesis();
  const auto plant = context.get_plant();
  json failed_objects = json::array();
  for (const pb::FailedObject& failure : status.failed_objects()) {
    // This node may have missed a revision.
    if (failure.object() >= plant->objects.size()) continue;
    failed_objects.push_back({{"name", plant->objects[failure.object()].name},
                              {"code", failure.code()}});
  }
  json disagreements = json::array();
  json warnings = status.warnings();
  for (const pb::ObjectDisagreement& entry : status.disagreements()) {
    if (entry.object() >= plant->objects.size()) continue;
    const json& added = disagreements.emplace_back(
        plant::convert_to_json(*plant, entry.object(),
                               {.since = entry.since(), .code = entry.code()}));
    warnings.push_back(
        fmt::format("object {} has disagreed with its sensors since {}: {}",
                    added["object"].dump(), format_time(entry.since()),
                    added["kind"].get<std::string>()));
  }
  const Time history_start = get_history_start(context);
  json restore_gaps = json::array();
  for (const pb::Downtime& gap : genesis.settings().restore_gaps()) {
    if (gap.end_time() <= history_start) continue;
    const std::string from = format_time(gap.begin_time());
    const std::string to =
        format_time(gap.end_time() == kMaxTime ? status.now() : gap.end_time());
    restore_gaps.push_back({{"from", from}, {"to", to}});
    warnings.push_back(fmt::format(
        "history lacks the readings from {} to {}, because the cluster was "
        "restored from a backup; the states of that interval are modeled",
        from, to));
  }
  return {{"node", context.service.get_node_index()},
          {"cluster_id", format_digest(genesis.cluster_id())},
          {"start_time", format_time(genesis.start_time())},
          {"history_start", format_time(history_start)},
          {"restore_gaps", std::move(restore_gaps)},
          {"seed", genesis.seed()},
          {"model_version", get_newest_model_version(genesis)},
          {"revision", plant->find_revision(status.commit_point())},
          {"versions", describe_versions(genesis)},
          {"object_count", plant->file_object_count},
          {"tolerated_node_loss", genesis.node_count() == 1 ? 0 : 2},
          {"settings", describe_settings(status.settings())},
          {"source_max_holds", describe_source_max_holds(status.settings())},
          {"warnings", std::move(warnings)},
          {"disagreements", std::move(disagreements)},
          {"disagreement_count", status.disagreement_count()},
          {"failed_objects", std::move(failed_objects)},
          {"failed_object_count", status.failed_object_count()}};
}

// Adds "absent_nodes" to the status `body`, and marks those nodes.
void mark_absent_nodes(const std::vector<NodeIndex>& unreachable_nodes,
                       json& body) {
  std::set<NodeIndex> absent_nodes(unreachable_nodes.begin(),
                                   unreachable_nodes.end());
  for (json& node : body["nodes"]) {
    const auto index = node["index"].get<NodeIndex>();
    if (node["state"] == "evicted") {
      absent_nodes.insert(index);
    } else if (absent_nodes.contains(index)) {
      node["state"] = "absent";
    }
    // An operator drains a node in order to stop it.
    if (node["drained"] == true) absent_nodes.erase(index);
  }
  body["absent_nodes"] = absent_nodes;
}

void send_status(ApiContext& context, const Responder& responder,
                 pb::ClusterStatus status,
                 std::vector<NodeIndex> unreachable_nodes) {
  json twin = describe_twin(context, status);
  context.workers.respond_from_worker(
      responder, [status = std::move(status), twin = std::move(twin),
                  unreachable_nodes = std::move(unreachable_nodes)] {
        json body = describe_cluster(status);
        body.update(twin);
        mark_absent_nodes(unreachable_nodes, body);
        return create_json_response(body);
      });
}

// The coordinator lists all sources and LPs for each node that is polled.
Duration compute_status_interval(const pb::ClusterStatus& status) {
  constexpr Duration kIntervalPerEntryAndNode = 8 * kMicrosecond;
  constexpr Duration kMaxStatusInterval = 250 * kMillisecond;
  const pb::Configuration& configuration = status.configuration();
  return std::min(kIntervalPerEntryAndNode * configuration.members_size() *
                      (status.sources_size() + configuration.lps_size()),
                  kMaxStatusInterval);
}

class StatusHandler {
 public:
  explicit StatusHandler(ApiContext& context)
      : context_(context),
        probe_(std::make_shared<ReachabilityProbe>(context.service,
                                                   context.clock)),
        response_(context.clock, context.workers,
                  std::bind_front(&StatusHandler::get_status, this)) {}

  absl::Status handle_request(HttpRequest& /*request*/,
                              const Responder& responder) {
    response_.add_request(responder);
    return absl::OkStatus();
  }

 private:
  void get_status(const Responder& responder) {
    context_.service.get_status(responder.on_result<pb::ClusterStatus>(
        [this, responder](pb::ClusterStatus status) {
          response_.set_interval(compute_status_interval(status));
          if (!needs_reachability_probe(
                  status, list_cluster_nodes(context_.service).size()))
            return send_status(context_, responder, std::move(status), {});
          probe_->find_unreachable_nodes(std::bind_front(
              send_status, std::ref(context_), responder, std::move(status)));
        }));
  }

  ApiContext& context_;
  const std::shared_ptr<ReachabilityProbe> probe_;
  SharedResponse response_;
};

absl::Status get_commit(ApiContext& context, HttpRequest& /*request*/,
                        const Responder& responder) {
  context.service.get_commit_point(
      responder.on_result<Time>([responder](Time commit_point) {
        responder.send_json({{"commit_point", format_time(commit_point)}});
      }));
  return absl::OkStatus();
}

// Each epoch makes all nodes write this, so it builds no tree of JSON values.
std::string format_routing(const pb::Configuration& configuration) {
  std::string text = fmt::format(R"({{"epoch":{})", configuration.epoch());
  const auto append_list = [&text](const char* name, const auto& entries,
                                   const auto& append_entry) {
    absl::StrAppend(&text, ",\"", name, "\":[");
    for (const auto& entry : entries) {
      append_entry(entry);
      text += ',';
    }
    if (!entries.empty()) text.pop_back();
    text += ']';
  };
  append_list("lp_primaries", configuration.lps(),
              [&](const auto& lp) { absl::StrAppend(&text, lp.replicas(0)); });
  append_list("lp_standbys", configuration.lps(), [&](const auto& lp) {
    absl::StrAppend(&text, lp.replicas(1 % lp.replicas_size()));
  });
  append_list("nodes", configuration.members(), [&](const auto& member) {
    absl::StrAppend(&text, R"({"index":)", member.index(), R"(,"state":")",
                    get_state_name(get_reported_state(member)), R"(","url":)",
                    serialize_json(member.url()), "}");
  });
  return text + "}\n";
}

// Every gateway polls the routing, so it is serialized once for each epoch.
struct RoutingHandler {
  absl::Status operator()(HttpRequest& /*request*/,
                          const Responder& responder) {
    const pb::Configuration& configuration = service.get_configuration();
    if (configuration.epoch() == 0) {
      return absl::UnavailableError("this node knows no placement yet");
    }
    if (std::exchange(epoch, configuration.epoch()) != configuration.epoch()) {
      response.body = format_routing(configuration);
    }
    responder.send_response(response);
    return absl::OkStatus();
  }

  const TwinService& service;
  std::uint64_t epoch = 0;
  HttpResponse response;
};

}  // namespace

void add_status_routes(ApiContext& context) {
  const auto monitor = std::make_shared<ClusterMonitor>(context);
  context.metric_sources.emplace_back(
      std::bind_front(&ClusterMonitor::write_metrics, monitor));
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/status",
       .role = Role::kAny,
       .confirmation = Confirmation::kNone,
       .handler = std::bind_front(&StatusHandler::handle_request,
                                  std::make_shared<StatusHandler>(context))});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/commit",
                            .role = Role::kAny,
                            .confirmation = Confirmation::kNone,
                            .handler = bind_context(context, get_commit)});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/routing",
                            .role = Role::kAny,
                            .confirmation = Confirmation::kNone,
                            .handler = RoutingHandler{context.service}});
}

}  // namespace twinwarp
