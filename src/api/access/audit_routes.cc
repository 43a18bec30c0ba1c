#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "api/access/access_service.h"
#include "api/routes.h"
#include "http/request_parsing.h"
#include "rpc/message_codec.h"
#include "table/table_keys.h"

namespace twinwarp {
namespace {

std::string format_audit_lines(const pb::TableWindow& window) {
  using nlohmann::json;
  std::string lines;
  for (const pb::TableRow& row : window.rows()) {
    const auto entry = parse_message<pb::AuditEntry>(row.value());
    lines += serialize_json(
        {{"time", format_time(entry.time())},
         {"token",
          entry.token_name().empty() ? json() : json(entry.token_name())},
         {"method", entry.method()},
         {"path", entry.path()},
         {"summary", entry.summary()},
         {"node", entry.node()},
         {"status", entry.status() == 0 ? json() : json(entry.status())}});
    lines += '\n';
  }
  return lines;
}

// Returns the first key after the entries at `time`.
std::string get_audit_key_after(Time time) {
  return time == kMaxTime ? kTableEnd : get_first_audit_key(time + 1);
}

absl::Status get_audit(ApiContext& context, HttpRequest& request,
                       const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const auto from,
                            parse_time_parameter(request, "from"));
  TWINWARP_ASSIGN_OR_RETURN(const auto to, parse_time_parameter(request, "to"));
  if (from && to && *from > *to) {
    return absl::InvalidArgumentError(fmt::format(
        "from={} is after to={}", format_time(*from), format_time(*to)));
  }
  const ChunkSource read_chunk =
      [&table = context.access.get_table(),
       begin = std::make_shared<std::string>(
           get_audit_key_after(from.value_or(kMinTime))),
       end = get_audit_key_after(to.value_or(kMaxTime))](
          const Callback<std::string>& done) {
        if (*begin == end) return done("");
        table.read_window(
            *begin, end,
            [begin, done](const absl::StatusOr<pb::TableWindow>& window) {
              if (!window.ok()) return done(window.status());
              *begin = window->end();
              done(format_audit_lines(*window));
            });
      };
  read_chunk(responder.on_result<std::string>([=](std::string lines) {
    HttpResponse response{.content_type = "application/x-ndjson",
                          .body = std::move(lines)};
    if (!response.body.empty()) response.chunk_source = read_chunk;
    responder.send_response(std::move(response));
  }));
  return absl::OkStatus();
}

absl::Status get_table_rows(ApiContext& context, HttpRequest& request,
                            const Responder& responder) {
  const std::string begin(request.find_query("begin").value_or(""));
  if (begin.size() % 2 != 0 ||
      !std::ranges::all_of(begin, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(fmt::format(
        "begin={} must be a key in hexadecimal digits", quote_text(begin)));
  }
  context.access.get_table().read_window(
      absl::HexStringToBytes(begin), kTableEnd,
      responder.on_result<pb::TableWindow>(
          [responder](const pb::TableWindow& window) {
            responder.send_response({.content_type = "application/x-protobuf",
                                     .body = window.SerializeAsString()});
          }));
  return absl::OkStatus();
}

}  // namespace

void add_audit_routes(ApiContext& context) {
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/audit",
                            .query_parameters = {"from", "to"},
                            .handler = bind_context(context, get_audit)});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/table-rows",
                            .query_parameters = {"begin"},
                            .handler = bind_context(context, get_table_rows)});
}

}  // namespace twinwarp
