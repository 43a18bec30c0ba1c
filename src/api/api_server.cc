#include "api/api_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "api/access/access_service.h"
#include "api/ingest/readings_parser.h"
#include "api/orders/inventory_routes.h"
#include "api/request_guard.h"
#include "api/request_metrics.h"
#include "api/routes.h"
#include "http/access_control.h"
#include "http/http_server.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

// No failover, and no silent source with the default max_hold, comes near it.
constexpr Duration kMaxReadyBacklog = 2 * kMinute;

// Two, so that one large request does not delay all others.
constexpr std::size_t kWorkerThreadCount = 2;

// Owns what an ApiContext refers to.
struct Attachment {
  Attachment(TwinService& service, AccessService& access,
             boost::asio::io_context& io_context, const Clock& clock,
             const TagMap& tag_map)
      : workers(std::in_place, io_context, kWorkerThreadCount),
        ingest_workers(std::in_place, io_context, kWorkerThreadCount),
        scenario_workers(std::in_place, io_context, kWorkerThreadCount),
        query_worker(std::in_place, io_context,
                     service.get_query_service().get_plant_scheduler()),
        admission(service, clock, *ingest_workers),
        context{service,       clock,           router,
                *workers,      *ingest_workers, *scenario_workers,
                *query_worker, admission,       access} {
    add_audit_routes(context);
    add_token_routes(context);
    add_ingest_routes(context);
    add_change_routes(context);
    add_order_routes(context);
    add_inventory_routes(context);
    add_revision_routes(context);
    add_influx_routes(context, tag_map);
    add_series_claim_routes(context);
    add_status_routes(context);
    add_object_routes(context);
    add_summary_routes(context);
    add_map_routes(context);
    add_alarm_routes(context);
    add_estimate_routes(context);
    add_event_routes(context);
    add_export_routes(context);
    add_trend_routes(context);
    add_snapshot_routes(context);
    add_catalog_routes(context);
    add_kpi_routes(context);
    add_part_routes(context);
    add_diagnostics_routes(context);
    add_refusal_routes(context);
    context.metric_sources.emplace_back(
        std::bind_front(write_query_metrics, std::ref(context)));
  }

  // Running work refers to the other members.
  ~Attachment() {
    workers.reset();
    ingest_workers.reset();
    scenario_workers.reset();
    query_worker.reset();
  }

  Router router;
  std::optional<WorkerPool> workers;
  std::optional<WorkerPool> ingest_workers;
  std::optional<WorkerPool> scenario_workers;
  std::optional<QueryWorker> query_worker;
  ReadingAdmission admission;
  ApiContext context;
};

absl::Status check_query_parameters(const HttpRequest& request,
                                    const Route& route) {
  const auto& known = route.query_parameters;
  for (const auto& [name, value] : request.query) {
    if (std::find(known.begin(), known.end(), name) != known.end()) continue;
    return absl::InvalidArgumentError(fmt::format(
        "unknown query parameter {}; {} {} has the parameters [{}]",
        quote_text(name), route.method, route.pattern, fmt::join(known, ", ")));
  }
  return absl::OkStatus();
}

RequestClass get_request_class(Role role) {
  if (role == Role::kPublic) return RequestClass::kPublic;
  return role == Role::kIngest ? RequestClass::kIngest
                               : RequestClass::kAuthorized;
}

void describe_routes(const Router& router, nlohmann::json& descriptions) {
  for (const Route& route : router.get_routes()) {
    descriptions.push_back({{"method", route.method},
                            {"path", route.pattern},
                            {"role", get_role_name(route.role)},
                            {"query_parameters", route.query_parameters}});
  }
}

absl::Status create_detached_error() {
  return absl::UnavailableError(
      "this node is not part of a cluster yet: it is starting, or waiting for "
      "`twinwarp cluster init` or for its peers");
}

absl::Status create_outdated_tokens_error() {
  return absl::UnavailableError(
      "this node has yet to copy the tokens of the control nodes");
}

// Ends a streamed response once its Attachment is destroyed, or `token` may
// have been revoked.
void guard_chunk_source(HttpResponse& response,
                        const std::weak_ptr<Attachment>& weak_attachment,
                        const SharedToken& token) {
  if (!response.chunk_source) return;
  response.chunk_source =
      [weak_attachment, token,
       source = std::move(response.chunk_source)](Callback<std::string> done) {
        const auto attachment = weak_attachment.lock();
        if (!attachment) return done(create_detached_error());
        if (attachment->context.access.is_revoked(token))
          return done(absl::UnauthenticatedError("the token has been revoked"));
        if (token && !attachment->context.access.has_current_tokens())
          return done(create_outdated_tokens_error());
        source(std::move(done));
      };
}

}  // namespace

class ApiServer::Implementation : public RequestDispatcher {
 public:
  Implementation(ApiServerOptions server_options,
                 boost::asio::io_context& protocol_context,
                 const Clock& protocol_clock)
      : options(std::move(server_options)),
        io_context(protocol_context),
        clock(protocol_clock),
        server(protocol_context, *this) {
    server.limit_body_quotas(options.max_body_quota_bytes);
    add_static_routes(router);
    add_process_route("/healthz", Role::kPublic, [] {
      return create_json_response({{"alive", true}});
    });
    add_process_route("/readyz", Role::kPublic,
                      [this] { return describe_readiness(kMaxReadyBacklog); });
    // The commit point may be waiting for the backlog of a gateway.
    add_process_route("/readyz/ingest", Role::kPublic,
                      [this] { return describe_readiness(kMaxTime); });
    add_process_route("/v1/routes", Role::kAny, [this] {
      nlohmann::json routes = nlohmann::json::array();
      describe_routes(router, routes);
      if (attachment) describe_routes(attachment->router, routes);
      return create_json_response({{"routes", std::move(routes)}});
    });
    add_process_route("/metrics", Role::kRead, [this] {
      return HttpResponse{.content_type = "text/plain; version=0.0.4",
                          .body = collect_metrics()};
    });
  }

  std::variant<RequestPolicy, HttpResponse> validate_headers(
      HttpRequest& request) override {
    const Route* const route = find_route(request);
    bool is_token_unknown = false;
    const auto find_token = [&](std::string_view secret) {
      SharedToken token = options.find_token(secret);
      is_token_unknown = !token && !options.is_token_revoked(secret);
      return token;
    };
    std::optional<HttpResponse> refusal =
        options.find_token
            ? check_token(request, route != nullptr ? route->role : Role::kAny,
                          find_token)
            : check_same_origin(request);
    if (is_token_unknown && may_lack_tokens(route)) {
      refusal = create_error_response(absl::UnavailableError(
          "this node does not know the token, and has yet to copy the tokens "
          "of the control nodes"));
    }
    if (!refusal && route == nullptr) refusal = refuse_unknown_route(request);
    if (!refusal)
      return RequestPolicy{route->max_body_bytes,
                           get_request_class(route->role)};
    request_metrics_->get_route_metrics("refused").record_response(
        refusal->status, 0);
    return *std::move(refusal);
  }

  void record_size_refusal(HttpRequest& request) override {
    if (const Route* const route = find_route(request))
      record_refusal(*route, request, 413);
  }

  bool record_overload_refusal(const HttpRequest& request,
                               std::string_view body_fragment) override {
    const auto headers = parse_flow_headers(request).value_or(std::nullopt);
    std::string source =
        headers ? headers->source
                : std::string(request.find_query("source").value_or(""));
    if (source.empty() && request.path == "/v1/readings" &&
        request.find_header("content-encoding").value_or("identity") ==
            "identity") {
      source = find_source_name(body_fragment);
      if (source.empty()) return false;
    }
    if (attachment && validate_source_name(source).ok()) {
      attachment->context.service.report_refusal(source);
    }
    return true;
  }

  void dispatch_request(HttpRequest& request,
                        std::function<void(HttpResponse)> deliver) override {
    const Route* const route = find_route(request);
    if (route == nullptr) return deliver(refuse_unknown_route(request));
    const Responder responder(
        [&clock = clock, start_time = clock.get_monotonic_time(),
         metrics = std::shared_ptr<RequestMetrics::RouteMetrics>(
             request_metrics_, &request_metrics_->get_route_metrics(
                                   route->method + ' ' + route->pattern)),
         weak_attachment = std::weak_ptr(attachment), token = request.token,
         deliver = std::move(deliver)](HttpResponse response) {
          metrics->record_response(response.status,
                                   clock.get_monotonic_time() - start_time);
          guard_chunk_source(response, weak_attachment, token);
          deliver(std::move(response));
        },
        {.is_cancelled = request.is_cancelled, .token = request.token});
    absl::Status status = check_query_parameters(request, *route);
    if (status.ok()) {
      status = attachment ? handle_guarded_request(attachment->context, *route,
                                                   request, responder)
                          : handle_detached_request(*route, request, responder);
    } else {
      record_refusal(*route, request, 400);
    }
    if (!status.ok()) responder.send_error(status);
  }

  const ApiServerOptions options;
  boost::asio::io_context& io_context;
  const Clock& clock;
  Router router;
  std::vector<MetricSource> metric_sources;
  TagMap tag_map;
  std::shared_ptr<Attachment> attachment;
  std::string detached_cause;
  HttpServer server;

 private:
  void add_process_route(const std::string& pattern, Role role,
                         const std::function<HttpResponse()>& create_response) {
    router.add_route({.method = "GET",
                      .pattern = pattern,
                      .role = role,
                      .confirmation = Confirmation::kNone,
                      .handler = [create_response](HttpRequest& /*request*/,
                                                   const Responder& responder) {
                        responder.send_response(create_response());
                        return absl::OkStatus();
                      }});
  }

  // Whether a token may have been added while this node was absent. The routes
  // of a node without a cluster are for the tokens of its file.
  bool may_lack_tokens(const Route* route) const {
    if (!attachment) return route == nullptr;
    return !is_ready() || !attachment->context.access.has_current_tokens();
  }

  // For a refusal that precedes the request's admission.
  void record_refusal(const Route& route, const HttpRequest& request,
                      int status) const {
    if (attachment && route.is_audited())
      attachment->context.access.record_request(request, status);
  }

  // Only the request that creates the cluster has an audit log when it ends.
  absl::Status handle_detached_request(const Route& route, HttpRequest& request,
                                       const Responder& responder) {
    if (!route.is_audited()) return route.handler(request, responder);
    auto record = lifetime_.guard_callback([this, request](int status) {
      if (attachment)
        attachment->context.access.record_request(request, status);
    });
    const Responder recording_responder =
        responder.add_status_listener(std::move(record));
    const absl::Status status = route.handler(request, recording_responder);
    if (!status.ok()) recording_responder.send_error(status);
    return absl::OkStatus();
  }

  const Route* find_route(HttpRequest& request) const {
    const Route* const route = router.find_route(request);
    return route != nullptr || !attachment
               ? route
               : attachment->router.find_route(request);
  }

  HttpResponse refuse_unknown_route(const HttpRequest& request) const {
    if (!attachment) {
      return create_error_response(
          detached_cause.empty() ? create_detached_error()
                                 : absl::UnavailableError(detached_cause));
    }
    auto methods = attachment->router.get_allowed_methods(request.path);
    if (methods.empty()) methods = router.get_allowed_methods(request.path);
    if (methods.empty()) {
      return create_error_response(absl::NotFoundError(
          fmt::format("path={} is not in the API; see /openapi.json",
                      quote_text(request.path))));
    }
    const std::string allowed = fmt::format("{}", fmt::join(methods, ", "));
    HttpResponse response = create_error_response(
        405, "method_not_allowed",
        fmt::format("method={} is not allowed for path={}; expected one of: {}",
                    quote_text(request.method), quote_text(request.path),
                    allowed));
    response.headers.emplace_back("Allow", allowed);
    return response;
  }

  bool is_ready() const {
    return attachment && attachment->context.service.get_statistics().is_ready;
  }

  // `max_backlog` bounds the commit lag beyond `lateness`.
  HttpResponse describe_readiness(Duration max_backlog) const {
    if (!is_ready()) {
      return create_error_response(
          absl::UnavailableError("this node takes part in no activated epoch"));
    }
    if (!attachment->context.access.has_current_tokens()) {
      return create_error_response(create_outdated_tokens_error());
    }
    const TwinService& service = attachment->context.service;
    const Duration lag =
        service.get_cluster_time().value_or(clock.get_wall_time()) -
        service.get_statistics().commit_point;
    if (lag - service.get_genesis().settings().lateness() <= max_backlog) {
      return create_json_response({{"ready", true}});
    }
    return create_error_response(absl::UnavailableError(fmt::format(
        "the commit point is {} old; this node accepts readings, see "
        "/readyz/ingest",
        format_duration(lag / kSecond * kSecond))));
  }

  std::string collect_metrics() const {
    MetricWriter writer;
    writer.add_gauge("ready",
                     "1 if this node takes part in an activated epoch.",
                     is_ready());
    writer.add_gauge("http_connections", "Open HTTP connections.",
                     server.get_connection_count());
    request_metrics_->write_metrics(writer);
    for (const MetricSource& source : metric_sources) source(writer);
    if (attachment) {
      for (const auto& source : attachment->context.metric_sources) {
        source(writer);
      }
    }
    return writer.serialize_metrics();
  }

  // Shared with responders, which may outlive the server.
  const std::shared_ptr<RequestMetrics> request_metrics_ =
      std::make_shared<RequestMetrics>();
  const Lifetime lifetime_;
};

ApiServer::ApiServer(ApiServerOptions options,
                     boost::asio::io_context& io_context, const Clock& clock)
    : implementation_(std::make_unique<Implementation>(std::move(options),
                                                       io_context, clock)) {}

ApiServer::~ApiServer() = default;

absl::Status ApiServer::start() {
  const ApiServerOptions& options = implementation_->options;
  HttpServer& server = implementation_->server;
  if (!options.certificate_file.empty() || !options.private_key_file.empty()) {
    TWINWARP_RETURN_IF_ERROR(
        server.enable_tls(options.certificate_file, options.private_key_file));
  }
  return server.start_listening(options.host, options.port,
                                /*requires_loopback=*/!options.find_token);
}

std::uint16_t ApiServer::get_port() const {
  return implementation_->server.get_port();
}

std::size_t ApiServer::get_body_bytes() const {
  return implementation_->server.get_body_bytes();
}

Router& ApiServer::get_router() { return implementation_->router; }

void ApiServer::add_metric_source(MetricSource source) {
  implementation_->metric_sources.push_back(std::move(source));
}

void ApiServer::set_tag_map(TagMap tag_map) {
  implementation_->tag_map = std::move(tag_map);
}

ApiContext& ApiServer::attach_service(TwinService& service,
                                      AccessService& access) {
  implementation_->attachment = std::make_shared<Attachment>(
      service, access, implementation_->io_context, implementation_->clock,
      implementation_->tag_map);
  return implementation_->attachment->context;
}

void ApiServer::set_detached_cause(std::string cause) {
  implementation_->detached_cause = std::move(cause);
}

void ApiServer::detach_service() { implementation_->attachment.reset(); }

}  // namespace twinwarp
