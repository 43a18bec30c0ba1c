#include <fmt/format.h>

#include <algorithm>

#include "api/ingest/readings_parser.h"
#include "api/routes.h"
#include "formats/inflate.h"
#include "http/access_control.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

// A body of this size takes about 0.8 ms to parse.
constexpr std::size_t kMaxInlineBodyBytes = 256 << 10;

// Fails with kResourceExhausted if the decoded body exceeds `max_bytes`.
absl::StatusOr<IngestRequest> decode_request(
    const std::string& body, std::string_view encoding, std::size_t max_bytes,
    const plant::PlantDefinition& plant, std::size_t max_message_bytes,
    const SharedToken& token) {
  std::string inflated;
  if (encoding != "identity") {
    TWINWARP_ASSIGN_OR_RETURN(
        inflated, encoding == "zstd" ? inflate_zstd_bytes(body, max_bytes)
                                     : inflate_bytes(body, max_bytes));
  }
  absl::StatusOr<IngestRequest> request = parse_readings_request(
      encoding == "identity" ? body : inflated, plant, max_message_bytes);
  if (request.ok()) apply_area_limit(token, plant, *request);
  return request;
}

absl::Status post_readings(ApiContext& context, HttpRequest& request,
                           const Responder& responder) {
  const std::string encoding(
      request.find_header("content-encoding").value_or("identity"));
  if (encoding != "identity" && encoding != "zstd" && encoding != "gzip") {
    return absl::InvalidArgumentError(
        fmt::format("Content-Encoding={} must be zstd, gzip or identity",
                    quote_text(encoding)));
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
  const auto plant = context.get_plant();
  const auto submit_request =
      [&context, responder, plant, is_holding = flow.has_value(),
       is_copy = request.find_header("twinwarp-copy") == "true",
       header_time =
           request.header_time](absl::StatusOr<IngestRequest> parsed) {
        if (absl::IsResourceExhausted(parsed.status())) {
          return responder.send_response(create_error_response(
              413, "too_large", std::string(parsed.status().message())));
        }
        if (!parsed.ok()) return responder.send_error(parsed.status());
        parsed->is_holding = is_holding;
        parsed->is_copy = is_copy;
        parsed->header_time = header_time;
        parsed->plant = plant;
        context.admission.handle_request(*std::move(parsed), responder);
      };
  const std::size_t max_message_bytes =
      context.service.get_memory_account().get_budget_bytes() / 16;
  if (request.body.size() <= kMaxInlineBodyBytes) {
    auto parsed = decode_request(request.body, encoding, kMaxInlineBodyBytes,
                                 *plant, max_message_bytes, request.token);
    if (!absl::IsResourceExhausted(parsed.status())) {
      submit_request(std::move(parsed));
      return absl::OkStatus();
    }
  }
  context.ingest_workers.run_task(
      [plant, body = std::move(request.body), encoding, max_message_bytes,
       token = request.token] {
        return decode_request(body, encoding, kMaxIngestBodyBytes, *plant,
                              max_message_bytes, token);
      },
      submit_request);
  return absl::OkStatus();
}

absl::Status delete_source(ApiContext& context, HttpRequest& request,
                           const Responder& responder) {
  TWINWARP_RETURN_IF_ERROR(validate_source_name(request.path_parameter));
  const std::string_view poll_header =
      request.find_header("twinwarp-poll").value_or("false");
  if (poll_header != "true" && poll_header != "false") {
    return absl::InvalidArgumentError(fmt::format(
        "Twinwarp-Poll={} must be true or false", quote_text(poll_header)));
  }
  context.service.close_source(
      request.path_parameter,
      [responder](const absl::Status& status) {
        responder.send_response(status.ok() ? HttpResponse{.status = 204}
                                            : create_error_response(status));
      },
      responder.get_client()->check_awaited,
      request.token ? request.token->areas : std::set<std::string>(),
      poll_header == "true");
  return absl::OkStatus();
}

}  // namespace

void add_ingest_routes(ApiContext& context) {
  context.router.add_route({.method = "POST",
                            .pattern = "/v1/readings",
                            .role = Role::kIngest,
                            .max_body_bytes = kMaxIngestBodyBytes,
                            .confirmation = Confirmation::kNone,
                            .allows_late_execution = true,
                            .audit = Audit::kNone,
                            .handler = bind_context(context, post_readings)});
  context.router.add_route({.method = "DELETE",
                            .pattern = "/v1/sources/{name}",
                            .role = Role::kIngest,
                            .confirmation = Confirmation::kNone,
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
