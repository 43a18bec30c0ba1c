#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/orders/json_body.h"
#include "api/orders/order_list.h"
#include "api/orders/table_memory.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "formats/csv/order_csv.h"
#include "http/request_parsing.h"
#include "plant/orders/order_history.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxOrderBodyBytes = 4 << 20;

struct SourceHistory {
  ObjectIndex source = 0;
  std::uint32_t modulus = 0;
  std::uint64_t suppressed_count = 0;
};

// Returns a sized array of SourceHistory, and an array of SourceOrder.
std::string collect_orders(const PlantVersion& version,
                           const Snapshot& snapshot,
                           std::string_view /*argument*/) {
  std::string histories;
  for (const ObjectState& state : snapshot.objects) {
    if (!version.has_gates() ||
        version.get_definition().objects[state.object].type !=
            plant::ObjectType::kSource)
      continue;
    const auto history =
        plant::StateView(state.bytes).copy_record<plant::OrderHistoryRecord>();
    append_record(histories, SourceHistory{state.object, history.get_modulus(),
                                           history.suppressed_count});
  }
  std::string result;
  append_sized_bytes(result, histories);
  result.append(get_array_bytes(list_orders(version, snapshot)));
  return result;
}

json describe_order(const plant::PlantDefinition& plant,
                    const SourceOrder& entry, std::uint32_t modulus) {
  const plant::Order& order = entry.order;
  json result = {{"id", order.id.format_text()},
                 {"sequence", order.sequence - order.cycle_index * modulus},
                 {"source", plant.objects[entry.source].name},
                 {"status", plant::kOrderStatusNames.at(
                                static_cast<std::size_t>(order.status))}};
  if (order.variant != plant::kNoAttribute) {
    result["variant"] = plant.variants.at(order.variant);
  }
  if (order.color != plant::kNoAttribute) {
    result["color"] = plant.colors.at(order.color);
  }
  if (entry.due_time != 0) result["due"] = format_time(entry.due_time);
  if (order.status == plant::OrderStatus::kStarted) {
    result["start_time"] = format_time(order.end_time);
  } else if (order.status == plant::OrderStatus::kRejected) {
    result["reason"] =
        "the source no longer remembers the orders that it started with such a "
        "low sequence; if this one is new, give it a higher sequence";
  }
  return result;
}

HttpResponse render_orders(const PlantAnswer& answer) {
  std::vector<SourceOrder> entries;
  std::map<std::uint64_t, std::uint32_t> moduli;
  std::uint64_t suppressed_count = 0;
  for (std::string_view result : answer.results) {
    if (result.empty()) continue;
    for (const auto& history :
         decode_array<SourceHistory>(consume_sized_bytes(result))) {
      moduli[history.source] = history.modulus;
      suppressed_count += history.suppressed_count;
    }
    while (!result.empty())
      entries.push_back(consume_record<SourceOrder>(result));
  }
  std::ranges::sort(entries, {}, [](const SourceOrder& entry) {
    return std::pair(entry.source, entry.order.get_rank());
  });
  JsonListWriter orders;
  for (const SourceOrder& entry : entries) {
    orders.append_entry(describe_order(answer.plant->get_definition(), entry,
                                       moduli[entry.source]));
  }
  json fields = describe_consistency(answer);
  if (suppressed_count > 0) fields["suppressed_count"] = suppressed_count;
  return std::move(orders).create_response("orders", std::move(fields));
}

struct ConvertedOrders {
  std::vector<Reading> readings;
  std::vector<std::uint32_t> indexes;
};

absl::StatusOr<ConvertedOrders> convert_order_request(
    const plant::PlantDefinition& plant, std::string_view text) {
  json body;
  if (is_json_body(text)) {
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

absl::Status post_orders(ApiContext& context,
                         const std::shared_ptr<Quota>& quota,
                         HttpRequest& request, const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const Time now, context.service.get_cluster_time());
  // The callback and the task each have a copy of the body.
  TWINWARP_ASSIGN_OR_RETURN(
      const Quota::Reservation reservation,
      reserve_table_memory(*quota, 2 * request.body.size()));
  const auto convert_body =
      [&context, responder, reservation,
       body = std::move(request.body)](const SharedPlantVersion& version) {
        context.workers.run_task(
            [version, body, reservation] {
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
  context.router.add_route(
      {.method = "POST",
       .pattern = "/v1/orders",
       .role = Role::kIngest,
       .max_body_bytes = kMaxOrderBodyBytes,
       .handler =
           std::bind_front(post_orders, std::ref(context),
                           std::make_shared<Quota>(kMaxPendingTableBytes))});
}

}  // namespace twinwarp
