#include <fmt/format.h>

#include "api/access/area_limit.h"
#include "api/routes.h"
#include "http/request_parsing.h"
#include "ingest/series_claim_store.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// Omits the claims for sensors that `plant` lacks or `token` may not write.
absl::StatusOr<pb::SeriesClaims> parse_series_claims(
    const std::string& body, const plant::PlantDefinition& plant,
    const SharedToken& token) {
  pb::SeriesClaims parsed;
  if (!parsed.ParseFromString(body) ||
      parsed.claims_size() > kMaxClaimsPerCall) {
    return absl::InvalidArgumentError(fmt::format(
        "body must be a twinwarp.pb.SeriesClaims with at most {} claims",
        kMaxClaimsPerCall));
  }
  parsed.DiscardUnknownFields();
  pb::SeriesClaims claims;
  for (pb::SeriesClaim& claim : *parsed.mutable_claims()) {
    TWINWARP_RETURN_IF_ERROR(validate_source_name(claim.source()));
    const std::string name =
        claim.sensor().substr(0, claim.sensor().find('\0'));
    if (claim.tag().empty() || claim.tag().size() > kMaxClaimTagBytes ||
        claim.sensor().size() > name.size() + 2 || claim.is_confirmed()) {
      return absl::InvalidArgumentError(fmt::format(
          "the claim for sensor={} must be unconfirmed, with a tag of 1 to {} "
          "bytes and a form of at most one digit",
          quote_text(name), kMaxClaimTagBytes));
    }
    const auto sensor = plant::find_sensor(plant, name);
    if (sensor && may_write_sensor(token, plant, *sensor))
      *claims.add_claims() = std::move(claim);
  }
  return claims;
}

absl::Status post_series_claims(ApiContext& context, HttpRequest& request,
                                const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(
      const pb::SeriesClaims claims,
      parse_series_claims(request.body, *context.get_plant(), request.token));
  context.service.claim_series(
      claims,
      responder.on_result<pb::SeriesClaims>(
          [responder](const pb::SeriesClaims& owners) {
            responder.send_response({.content_type = "application/x-protobuf",
                                     .body = owners.SerializeAsString()});
          }));
  return absl::OkStatus();
}

}  // namespace

void add_series_claim_routes(ApiContext& context) {
  context.router.add_route(
      {.method = "POST",
       .pattern = "/v1/series-claims",
       .role = Role::kIngest,
       .max_body_bytes = 1 << 20,
       .confirmation = Confirmation::kNone,
       .handler = bind_context(context, post_series_claims)});
}

}  // namespace twinwarp
