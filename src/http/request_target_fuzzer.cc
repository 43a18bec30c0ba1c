#include <nlohmann/json.hpp>

#include "base/check.h"
#include "http/access_control.h"
#include "http/request_parsing.h"
#include "http/router.h"

namespace twinwarp {
namespace {

void check_error(const absl::Status& status) {
  if (status.ok()) return;
  const HttpResponse response = create_error_response(status);
  TWINWARP_CHECK(response.status == 400 &&
                 nlohmann::json::accept(response.body));
}

// Uses `text` as the target and as each header that the server interprets.
void check_request(const std::string& text) {
  HttpRequest request{
      .method = "GET",
      .headers = {{"host", text}, {"origin", text}, {"authorization", text}}};
  check_same_origin(request);
  TWINWARP_CHECK(check_token(request, Role::kRead,
                             [](std::string_view) { return nullptr; }));
  check_error(parse_target(text, request));
  Router router;
  router.add_route({.method = "GET", .pattern = "/v1/objects/{name}"});
  router.add_route({.method = "GET", .pattern = "/v1/objects/{name}/history"});
  TWINWARP_CHECK(router.find_route(request) == nullptr ||
                 !request.path_parameter.empty());
  const auto time = parse_time_parameter(request, "at");
  check_error(time.status());
  check_error(parse_duration_parameter(request, "step").status());
  check_error(parse_integer_parameter(request, "limit", 1, 100).status());
}

}  // namespace
}  // namespace twinwarp

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  twinwarp::check_request({data, size});
  return 0;
}
