#pragma once

#include "api/api_context.h"
#include "formats/series/tag_map.h"

// Each function is defined in the file named after its routes.
namespace twinwarp {

void add_alarm_routes(ApiContext& context);
void add_audit_routes(ApiContext& context);
void add_catalog_routes(ApiContext& context);
void add_diagnostics_routes(ApiContext& context);
void add_estimate_routes(ApiContext& context);
void add_event_routes(ApiContext& context);
void add_export_routes(ApiContext& context);
// `tag_map` must outlive `context`.
void add_influx_routes(ApiContext& context, const TagMap& tag_map);
void add_change_routes(ApiContext& context);
void add_ingest_routes(ApiContext& context);
void add_kpi_routes(ApiContext& context);
void add_map_routes(ApiContext& context);
void add_object_routes(ApiContext& context);
void add_order_routes(ApiContext& context);
void add_part_routes(ApiContext& context);
void add_refusal_routes(ApiContext& context);
void add_revision_routes(ApiContext& context);
void add_series_claim_routes(ApiContext& context);
void add_snapshot_routes(ApiContext& context);
void add_static_routes(Router& router);
void add_station_kpi_routes(ApiContext& context);
void add_status_routes(ApiContext& context);
void add_summary_routes(ApiContext& context);
void add_token_routes(ApiContext& context);
void add_trend_routes(ApiContext& context);

// Far enough ahead that a change without a time is not late.
inline constexpr Duration kDefaultChangeDelay = kSecond;

// Logs `orders`, whose time is 0, like changes without a time. Defined in
// change_routes.cc.
void submit_orders(ApiContext& context, const SharedPlantVersion& version,
                   std::vector<Reading> orders,
                   std::vector<std::uint32_t> indexes,
                   const Responder& responder);

// Returns `handler` with `context` as its first argument.
template <typename Handler>
HttpHandler bind_context(ApiContext& context, Handler handler) {
  return [&context, handler](HttpRequest& request, const Responder& responder) {
    return handler(context, request, responder);
  };
}

}  // namespace twinwarp
