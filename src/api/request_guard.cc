#include "api/request_guard.h"

#include <fmt/format.h>

#include <memory>
#include <utility>

#include "api/access/access_service.h"
#include "cluster/version_history.h"

namespace twinwarp {
namespace {

// The total since this node started.
Duration get_suspended_duration(const ApiContext& context) {
  const Time running_time =
      context.service.get_messenger().get_tasks().get_running_time();
  return context.clock.get_monotonic_time() - running_time;
}

RequestCheck create_request_check(const ApiContext& context,
                                  const HttpRequest& request) {
  const Duration earlier_duration = get_suspended_duration(context);
  return [&context, earlier_duration, is_cancelled = request.is_cancelled,
          token = request.token,
          arrival_age = context.service.get_max_request_age()] {
    if (is_cancelled()) {
      return absl::UnavailableError(
          "the client has closed or half-closed its connection");
    }
    // Its repetition gets 401.
    if (context.access.is_revoked(token))
      return absl::UnavailableError("the token has been revoked");
    return check_request_age(
        context.service,
        arrival_age + get_suspended_duration(context) - earlier_duration);
  };
}

// Returns a responder that forwards a refusal only if the revision by which it
// was decided is the newest.
Responder confirm_refusals(TwinService& service, const Responder& responder) {
  const VersionIndex version = get_newest_version(service.get_genesis());
  const auto deliver = [&service, responder, version](HttpResponse response) {
    if (response.status != 400 && response.status != 404)
      return responder.send_response(std::move(response));
    service.get_commit_point(responder.on_result<Time>([=, &service](Time) {
      if (get_newest_version(service.get_genesis()) == version)
        return responder.send_response(response);
      responder.send_error(
          absl::UnavailableError("the plant has changed during the request"));
    }));
  };
  return Responder(deliver, *responder.get_client());
}

void call_handler(const Route& route, HttpRequest& request,
                  const Responder& responder) {
  const absl::Status status = route.handler(request, responder);
  if (!status.ok()) responder.send_error(status);
}

void confirm_and_handle(TwinService& service, const Route& route,
                        HttpRequest request, const Responder& responder) {
  // Callbacks are copied, and the body may be large.
  service.get_commit_point(responder.on_result<Time>(
      [&route, responder,
       pending = std::make_shared<HttpRequest>(std::move(request))](Time) {
        call_handler(route, *pending, responder);
      }));
}

void handle_admitted_request(TwinService& service, const Route& route,
                             HttpRequest& request, const Responder& responder) {
  if (route.confirmation == Confirmation::kBeforeHandler) {
    confirm_and_handle(service, route, std::move(request), responder);
  } else if (route.confirmation == Confirmation::kBeforeRefusal) {
    call_handler(route, request, confirm_refusals(service, responder));
  } else {
    call_handler(route, request, responder);
  }
}

}  // namespace

absl::Status check_request_age(const TwinService& service, Duration age) {
  if (age <= kMaxRequestAge) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("node {} was suspended, so the request may be {} old",
                  service.get_node_index(),
                  format_duration(age / kMillisecond * kMillisecond)));
}

absl::Status handle_guarded_request(ApiContext& context, const Route& route,
                                    HttpRequest& request,
                                    const Responder& responder) {
  if (route.method != "GET" && !route.allows_late_execution) {
    RequestControl& client = *responder.get_client();
    client.check_awaited = create_request_check(context, request);
    TWINWARP_RETURN_IF_ERROR(client.check_awaited());
  }
  if (!context.access.needs_admission(route, request)) {
    handle_admitted_request(context.service, route, request, responder);
    return absl::OkStatus();
  }
  const auto pending = std::make_shared<HttpRequest>(std::move(request));
  context.access.admit_request(
      route, *pending, responder,
      [&context, &route, pending](const Responder& admitted_responder) {
        const absl::Status status =
            admitted_responder.get_client()->check_awaited();
        if (!status.ok()) return admitted_responder.send_error(status);
        handle_admitted_request(context.service, route, *pending,
                                admitted_responder);
      });
  return absl::OkStatus();
}

}  // namespace twinwarp
