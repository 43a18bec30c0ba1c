#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/orders/order_list.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "formats/csv/order_csv.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxOrderBodyBytes = 4 << 20;

std::string collect_orders(const PlantVersion& version,
                           const Snapshot& snapshot,
                           std::string_view /*argument*/) {
  return std::string(get_array_bytes(list_orders(version, snapshot)));
}

json describe_order(const plant::PlantDefinition& plant,
                    const SourceOrder& entry) {
  const plant::Order& order = entry.order;
  json result = {{"id", order.id.format_text()},
                 {"sequence", order.sequence},
                 {"source", plant.objects[entry.source].name},
                 {"status", plant::kOrderStatusNames.at(
                                static_cast<std::size_t>(order.status))}};
  if (order.variant != plant::kNoAttribute) {
    result["variant"] = plant.variants.at(order.variant);
  }
  if (order.color != plant::kNoAttribute) {
    result["color"] = plant.colors.at(order.color);
  }
  if (order.status == plant::OrderStatus::kStarted) {
    result["start_time"] = format_time(order.end_time);
  }
  return result;
}

HttpResponse render_orders(const PlantAnswer& answer) {
  auto entries = decode_records<SourceOrder>(answer.results);
  std::ranges::sort(entries, {}, [](const SourceOrder& entry) {
    return std::pair(entry.source, entry.order.get_rank());
  });
  JsonListWriter orders;
  for (const SourceOrder& entry : entries) {
    orders.append_entry(describe_order(answer.plant->get_definition(), entry));
  }
  return std::move(orders).create_response("orders",
                                           describe_consistency(answer));
}

struct ConvertedOrders {
  std::vector<Reading> readings;
  std::vector<std::uint32_t> indexes;
};

// curl labels any body as a form by default, so the body decides its format.
absl::StatusOr<ConvertedOrders> convert_order_request(
    const plant::PlantDefinition& plant, std::string_view text) {
  json body;
  if (const std::size_t start = text.find_first_not_of(" \t\r\n");
      start != std::string_view::npos &&
      (text[start] == '{' || text[start] == '[')) {
    TWINWARP_ASSIGN_OR_RETURN(body, parse_json_object(text));
    TWINWARP_RETURN_IF_ERROR(check_known_fields(body, {"orders"}));
  } else {
    TWINWARP_ASSIGN_OR_RETURN(
        body["orders"], parse_order_csv(text, plant::kMaxOrdersPerRequest));
  }
  ConvertedOrders orders;
  TWINWARP_ASSIGN_OR_RETURN(
      orders.readings,
      plant::convert_orders(plant, body["orders"], 0, &orders.indexes));
  return orders;
}

absl::Status post_orders(ApiContext& context, HttpRequest& request,
                         const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const Time now, context.service.get_cluster_time());
  const auto convert_body =
      [&context, responder,
       body = std::move(request.body)](const SharedPlantVersion& version) {
        context.workers.run_task(
            [version, body] {
              return convert_order_request(version->get_definition(), body);
            },
            responder.on_result<ConvertedOrders>(
                [&context, responder, version](ConvertedOrders orders) {
                  submit_orders(context, version, std::move(orders.readings),
                                std::move(orders.indexes), responder);
                }));
      };
  load_plant_version(context, now + kDefaultChangeDelay,
                     responder.on_result<SharedPlantVersion>(convert_body));
  return absl::OkStatus();
}

}  // namespace

void add_order_routes(ApiContext& context) {
  add_whole_plant_route(context, "orders", collect_orders, render_orders);
  context.router.add_route({.method = "POST",
                            .pattern = "/v1/orders",
                            .role = Role::kIngest,
                            .max_body_bytes = kMaxOrderBodyBytes,
                            .handler = bind_context(context, post_orders)});
}

}  // namespace twinwarp
