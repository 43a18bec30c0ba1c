#include <numeric>

#include "api/routes.h"
#include "base/compression.h"
#include "history/codec.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

constexpr std::uint64_t kMaxSnapshotLpCount = 64;

HttpResponse create_snapshot_response(const PlantAnswer& answer,
                                      bool is_compressed) {
  std::vector<Snapshot> parts;
  for (const std::string& result : answer.results) {
    pb::Snapshot packed;
    TWINWARP_CHECK(packed.ParseFromString(decompress_bytes(result).value()));
    parts.push_back(unpack_snapshot(packed));
  }
  HttpResponse response{
      .content_type = "application/x-protobuf",
      .body =
          pack_snapshot(merge_snapshots(std::move(parts))).SerializeAsString(),
      .headers = {{"Vary", "Accept-Encoding"}}};
  if (is_compressed) {
    response.body = compress_bytes(response.body, kFastCompressionLevel);
    response.headers.emplace_back("Content-Encoding", "zstd");
  }
  return response;
}

absl::Status get_snapshot(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  const LpIndex plant_lp_count = context.service.get_model().lp_count;
  TWINWARP_ASSIGN_OR_RETURN(const TimeSelection selection,
                            parse_time_selection(request));
  TWINWARP_ASSIGN_OR_RETURN(
      const auto lp,
      parse_integer_parameter(request, "lp", 0, plant_lp_count - 1));
  if (!lp) return absl::InvalidArgumentError("query parameter lp is missing");
  TWINWARP_ASSIGN_OR_RETURN(
      const auto lp_count,
      parse_integer_parameter(
          request, "lp_count", 1,
          std::min(kMaxSnapshotLpCount, plant_lp_count - *lp)));
  std::vector<LpIndex> lps(lp_count.value_or(1));
  std::iota(lps.begin(), lps.end(), *lp);
  query_plant(context, responder.get_client(), selection,
              {.function = "snapshot", .lps = std::move(lps)},
              responder.on_result<PlantAnswer>(
                  [&context, responder,
                   is_compressed = accepts_zstd(request)](PlantAnswer answer) {
                    context.query_worker.respond_from_worker(
                        responder,
                        std::bind_front(create_snapshot_response,
                                        std::move(answer), is_compressed));
                  }));
  return absl::OkStatus();
}

}  // namespace

void add_snapshot_routes(ApiContext& context) {
  register_snapshot_function(
      context, "snapshot",
      [](const PlantVersion& /*plant*/, const Snapshot& snapshot,
         std::string_view /*argument*/) {
        return compress_bytes(pack_snapshot(snapshot).SerializeAsString(),
                              kFastCompressionLevel);
      },
      {.has_reading_digest = true});
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/snapshot",
                            .role = Role::kRead,
                            .query_parameters = {"lp", "lp_count", "at"},
                            .confirmation = Confirmation::kBeforeRefusal,
                            .handler = bind_context(context, get_snapshot)});
}

}  // namespace twinwarp
