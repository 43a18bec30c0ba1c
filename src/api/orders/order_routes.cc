#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/access/area_limit.h"
#include "api/orders/json_body.h"
#include "api/orders/order_list.h"
#include "api/orders/repetition_query.h"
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
  bool has_stated_cycles = false;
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
                                           history.has_stated_cycles(),
                                           history.suppressed_count});
  }
  std::string result;
  append_sized_bytes(result, histories);
  result.append(get_array_bytes(list_orders(version, snapshot)));
  return result;
}

json describe_order(const plant::PlantDefinition& plant,
                    const SourceOrder& entry, const SourceHistory& history) {
  const plant::Order& order = entry.order;
  json result = {
      {"id", order.id.format_text()},
      {"sequence", order.sequence - order.cycle_index * history.modulus},
      {"source", plant.objects[entry.source].name},
      {"status",
       plant::kOrderStatusNames.at(static_cast<std::size_t>(order.status))}};
  if (history.has_stated_cycles)
    result["sequence_cycle"] = std::uint64_t{order.cycle_index};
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
  std::map<std::uint64_t, SourceHistory> histories;
  std::uint64_t suppressed_count = 0;
  for (std::string_view result : answer.results) {
    if (result.empty()) continue;
    for (const auto& history :
         decode_array<SourceHistory>(consume_sized_bytes(result))) {
      histories[history.source] = history;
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
                                       histories[entry.source]));
  }
  json fields = describe_consistency(answer);
  if (suppressed_count > 0) fields["suppressed_count"] = suppressed_count;
  return std::move(orders).create_response("orders", std::move(fields));
}

struct ConvertedOrders {
  std::vector<Reading> readings;
  std::vector<std::uint32_t> indexes;
  PlantQuery repetition_query;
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
  orders.repetition_query = create_repetition_query(plant, orders.readings);
  return orders;
}

Responder add_repeated_count(const Responder& responder, std::uint32_t count) {
  if (count == 0) return responder;
  return Responder(
      [responder, count](HttpResponse response) {
        if (response.status == 200)
          response.body.insert(1,
                               fmt::format(R"("repeated_count":{},)", count));
        responder.send_response(std::move(response));
      },
      *responder.get_client());
}

void submit_unambiguous_orders(ApiContext& context,
                               const SharedPlantVersion& version,
                               const Responder& responder,
                               const Quota::Reservation& reservation,
                               ConvertedOrders orders) {
  // The check's error describes the orders of the source.
  if (const absl::Status status =
          check_area_limit(responder.get_client()->token,
                           version->get_definition(), orders.readings);
      !status.ok()) {
    return responder.send_error(status);
  }
  PlantQuery query = std::move(orders.repetition_query);
  query_repetitions(
      context, responder, std::move(query),
      responder.on_result<std::uint32_t>(
          [&context, version, responder, reservation,
           orders = std::move(orders)](std::uint32_t repeated_count) {
            submit_orders(context, version, orders.readings, orders.indexes,
                          add_repeated_count(responder, repeated_count));
          }));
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
                std::bind_front(submit_unambiguous_orders, std::ref(context),
                                version, responder, reservation)));
      };
  load_plant_version(context, now + kDefaultChangeDelay,
                     responder.on_result<SharedPlantVersion>(convert_body));
  return absl::OkStatus();
}

}  // namespace

void add_order_routes(ApiContext& context) {
  register_repetition_function(context);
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
