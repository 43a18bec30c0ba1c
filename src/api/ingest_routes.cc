#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/readings_parser.h"
#include "api/routes.h"
#include "http/request_parsing.h"
#include "plant/model/changes.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// A body of this size takes about 0.2 ms to parse.
constexpr std::size_t kMaxInlineBodyBytes = 64 << 10;
// Far enough ahead that a change without a time is not late.
constexpr Duration kDefaultChangeDelay = kSecond;

absl::Status post_readings(ApiContext& context, HttpRequest& request,
                           const Responder& responder) {
  if (const auto encoding = request.find_header("content-encoding");
      encoding && *encoding != "identity") {
    return absl::InvalidArgumentError(fmt::format(
        "Content-Encoding={} is not supported here", quote_text(*encoding)));
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::optional<FlowHeaders> flow,
                            parse_flow_headers(request));
  if (flow) {
    if (absl::Status status =
            context.service.check_flow(flow->source, flow->oldest_time);
        !status.ok()) {
      context.service.report_refusal(flow->source);
      return status;
    }
  }
  const bool is_cpu_intensive = request.body.size() > kMaxInlineBodyBytes;
  context.workers.run_task_if_cpu_intensive(
      is_cpu_intensive,
      [&plant = context.plant, body = std::move(request.body)] {
        return parse_readings_request(body, plant);
      },
      responder.on_result<IngestRequest>(
          [&context, responder,
           is_holding = flow.has_value()](IngestRequest parsed) {
            parsed.is_holding = is_holding;
            context.admission.handle_request(std::move(parsed), responder);
          }));
  return absl::OkStatus();
}

absl::Status delete_source(ApiContext& context, HttpRequest& request,
                           const Responder& responder) {
  TWINWARP_RETURN_IF_ERROR(validate_source_name(request.path_parameter));
  context.service.close_source(
      request.path_parameter, [responder](const absl::Status& status) {
        responder.send_response(status.ok() ? HttpResponse{.status = 204}
                                            : create_error_response(status));
      });
  return absl::OkStatus();
}

void submit_changes(ApiContext& context, Time time,
                    std::vector<Reading> readings, const Responder& responder) {
  IngestRequest changes{.readings = std::move(readings)};
  for (std::uint32_t index = 0; index < changes.readings.size(); ++index) {
    changes.indexes.push_back(index);
  }
  context.admission.submit_request(
      std::move(changes),
      [time, responder](const absl::StatusOr<IngestOutcome>& outcome) {
        if (!outcome.ok()) {
          return responder.send_error(absl::UnavailableError(fmt::format(
              "{}; repeat the request with time={}",
              std::string(outcome.status().message()), format_time(time))));
        }
        HttpResponse response = create_ingest_response(*outcome);
        response.body.insert(1, R"("time":")" + format_time(time) + "\",");
        responder.send_response(std::move(response));
      });
}

absl::Status post_changes(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(json body, parse_json_object(request.body));
  TWINWARP_RETURN_IF_ERROR(check_known_fields(body, {"time", "changes"}));
  TWINWARP_ASSIGN_OR_RETURN(const Time now, context.service.get_cluster_time());
  Time time = now + kDefaultChangeDelay;
  if (body.contains("time")) {
    TWINWARP_ASSIGN_OR_RETURN(time, parse_json_time(body["time"], "time"));
  }
  const pb::Genesis& genesis = context.service.get_genesis();
  if (time <= genesis.start_time() ||
      time > now + genesis.settings().max_ahead()) {
    return absl::InvalidArgumentError(fmt::format(
        "time={} must be after start_time={} and at most max_ahead={} after "
        "wall-clock",
        format_time(time), format_time(genesis.start_time()),
        format_duration(genesis.settings().max_ahead())));
  }
  context.workers.run_task(
      [&plant = context.plant, time, changes = std::move(body["changes"])] {
        return plant::convert_changes(plant, changes, time - 1);
      },
      responder.on_result<std::vector<Reading>>(
          [&context, time, responder](std::vector<Reading> readings) {
            submit_changes(context, time, std::move(readings), responder);
          }));
  return absl::OkStatus();
}

}  // namespace

void add_ingest_routes(ApiContext& context) {
  context.router.add_route({.method = "POST",
                            .pattern = "/v1/readings",
                            .role = Role::kIngest,
                            .max_body_bytes = kMaxIngestBodyBytes,
                            .handler = bind_context(context, post_readings)});
  context.router.add_route({.method = "DELETE",
                            .pattern = "/v1/sources/{name}",
                            .role = Role::kIngest,
                            .handler = bind_context(context, delete_source)});
  context.router.add_route({.method = "POST",
                            .pattern = "/v1/changes",
                            .role = Role::kAdmin,
                            .handler = bind_context(context, post_changes)});
  context.metric_sources.emplace_back([&context](MetricWriter& writer) {
    context.admission.write_metrics(writer);
    const auto& usages = context.service.get_memory_account().get_usages();
    for (std::size_t index = 0; index < usages.size(); ++index) {
      writer.add_gauge(
          "memory_used_bytes", "What counts against memory_budget.",
          static_cast<double>(usages[index]),
          {{"consumer", std::string(kMemoryConsumerNames[index])}});
    }
  });
}

}  // namespace twinwarp
