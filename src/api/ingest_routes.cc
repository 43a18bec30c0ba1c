#include <fmt/format.h>

#include <algorithm>

#include "api/readings_parser.h"
#include "api/routes.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

// A body of this size takes about 0.2 ms to parse.
constexpr std::size_t kMaxInlineBodyBytes = 64 << 10;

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
