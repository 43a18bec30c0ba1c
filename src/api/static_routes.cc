#include <string_view>

#include "api/routes.h"

// Defines `name` as the NUL-terminated text of the file at `path`.
#define TWINWARP_EMBED_TEXT(name, path)                  \
  asm(".pushsection .rodata\n" #name ": .incbin \"" path \
      "\"\n"                                             \
      ".byte 0\n.popsection");                           \
  extern "C" [[gnu::visibility("hidden")]] const char name[]

TWINWARP_EMBED_TEXT(kDashboardPage, TWINWARP_SOURCE_DIR "/web/index.html");
TWINWARP_EMBED_TEXT(kDashboardScript, TWINWARP_BINARY_DIR "/web/dashboard.js");
TWINWARP_EMBED_TEXT(kDashboardStyle, TWINWARP_BINARY_DIR "/web/dashboard.css");
TWINWARP_EMBED_TEXT(kOpenApiDocument, TWINWARP_SOURCE_DIR "/docs/openapi.json");

namespace twinwarp {
namespace {

// The browser refuses requests to other hosts, inline scripts and framing.
constexpr const char* kContentSecurityPolicy =
    "default-src 'self'; img-src data:; base-uri 'none'; "
    "frame-ancestors 'none'";

void add_file_route(Router& router, const char* path, const char* content_type,
                    std::string_view text) {
  router.add_route(
      {.method = "GET",
       .pattern = path,
       .role = Role::kPublic,
       .confirmation = Confirmation::kNone,
       .handler = [=](HttpRequest& /*request*/, const Responder& responder) {
         responder.send_response(
             {.content_type = content_type,
              .body = std::string(text),
              .headers = {{"Content-Security-Policy", kContentSecurityPolicy},
                          {"Cache-Control", "no-cache"}}});
         return absl::OkStatus();
       }});
}

}  // namespace

void add_static_routes(Router& router) {
  add_file_route(router, "/", "text/html; charset=utf-8", kDashboardPage);
  add_file_route(router, "/dashboard.js", "text/javascript", kDashboardScript);
  add_file_route(router, "/dashboard.css", "text/css", kDashboardStyle);
  add_file_route(router, "/openapi.json", "application/json", kOpenApiDocument);
}

}  // namespace twinwarp
