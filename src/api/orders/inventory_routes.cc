#include "api/orders/inventory_routes.h"

#include <nlohmann/json.hpp>

#include "api/admin/change_routes.h"
#include "api/admin/sustainability.h"
#include "api/orders/json_body.h"
#include "api/orders/table_memory.h"
#include "api/routes.h"
#include "formats/csv/inventory_csv.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

constexpr std::size_t kMaxInventoryBodyBytes = 8 << 20;
// A row has its label and its object's name, of up to 220 bytes each.
constexpr std::size_t kMaxInventoryRowBytes = 640;
// The checks of each query the whole plant, so further ones would only wait.
constexpr std::size_t kMaxPendingInventoryCount = 16;

struct InventoryQuotas {
  Quota table_bytes{kMaxPendingTableBytes};
  Quota requests{kMaxPendingInventoryCount};
};

struct InventoryRequest {
  // Has the member "time" if the request does.
  nlohmann::json fields = nlohmann::json::object();
  std::vector<plant::InventoryRow> rows;
  Quota::Reservation reservation;
};
using SharedInventory = std::shared_ptr<InventoryRequest>;

absl::StatusOr<SharedInventory> parse_inventory_request(
    std::string_view text, std::optional<Time> query_time) {
  InventoryRequest request;
  if (is_json_body(text)) {
    TWINWARP_ASSIGN_OR_RETURN(request.fields, parse_json_object(text));
    TWINWARP_RETURN_IF_ERROR(
        check_known_fields(request.fields, {"time", "objects"}));
    TWINWARP_ASSIGN_OR_RETURN(
        request.rows, plant::list_inventory_rows(request.fields["objects"]));
    request.fields.erase("objects");
  } else {
    TWINWARP_ASSIGN_OR_RETURN(request.rows, parse_inventory_csv(text));
  }
  if (query_time && !request.fields.emplace("time", *query_time).second) {
    return absl::InvalidArgumentError(
        "time: is given both in the query and in the body");
  }
  return std::make_shared<InventoryRequest>(std::move(request));
}

absl::StatusOr<plant::InventoryReadings> convert_live_inventory(
    const plant::PlantDefinition& plant, const LiveParameters& live,
    const InventoryRequest& request) {
  const plant::ParameterOverrides overrides = convert_overrides(live, plant);
  return plant::convert_inventory(
      plant, request.rows, 0, [&](ObjectIndex object) {
        const auto entry = overrides.find(object);
        return entry != overrides.end()
                   ? entry->second.parameters.capacity
                   : plant.objects[object].parameters.capacity;
      });
}

void submit_inventory_version(ApiContext& context,
                              const SharedInventory& request,
                              std::optional<Time> time,
                              const Responder& responder,
                              const SharedPlantVersion& version) {
  const auto submit_readings = [=,
                                &context](plant::InventoryReadings inventory) {
    submit_inventory(context, version, time, std::move(inventory.readings),
                     std::move(inventory.indexes), responder);
  };
  query_live_parameters(
      context,
      responder.on_result<LiveParameters>([=, &context](LiveParameters live) {
        context.workers.run_task(
            [version, request, live = std::move(live)] {
              return convert_live_inventory(version->get_definition(), live,
                                            *request);
            },
            responder.on_result<plant::InventoryReadings>(submit_readings));
      }));
}

absl::Status load_inventory_version(ApiContext& context,
                                    const SharedInventory& request,
                                    const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(
      const std::optional<Time> time,
      parse_change_time(context.service, request->fields));
  TWINWARP_ASSIGN_OR_RETURN(const Time now, context.service.get_cluster_time());
  load_plant_version(context, time.value_or(now + kDefaultChangeDelay),
                     responder.on_result<SharedPlantVersion>(std::bind_front(
                         submit_inventory_version, std::ref(context), request,
                         time, responder)));
  return absl::OkStatus();
}

absl::Status post_inventory(ApiContext& context,
                            const std::shared_ptr<InventoryQuotas>& quotas,
                            HttpRequest& request, const Responder& client) {
  TWINWARP_ASSIGN_OR_RETURN(const std::optional<Time> time,
                            parse_time_parameter(request, "time"));
  const Quota::Reservation slot = quotas->requests.reserve_amount(1);
  if (!slot) {
    return create_overload_error(fmt::format(
        "nothing was applied: this node has {} inventories in progress",
        kMaxPendingInventoryCount));
  }
  // A row takes at least two bytes of the body.
  const std::size_t max_row_count =
      std::min(request.body.size() / 2, plant::kMaxInventoryRowCount);
  TWINWARP_ASSIGN_OR_RETURN(
      const Quota::Reservation reservation,
      reserve_table_memory(quotas->table_bytes,
                           max_row_count * kMaxInventoryRowBytes));
  const Responder responder = client.add_status_listener([slot](int) {});
  context.workers.run_task(
      [body = std::move(request.body), time] {
        return parse_inventory_request(body, time);
      },
      responder.on_result<SharedInventory>(
          [&context, responder, reservation](const SharedInventory& inventory) {
            inventory->reservation = reservation;
            const absl::Status status =
                load_inventory_version(context, inventory, responder);
            if (!status.ok()) responder.send_error(status);
          }));
  return absl::OkStatus();
}

}  // namespace

void add_inventory_routes(ApiContext& context) {
  context.router.add_route(
      {.method = "POST",
       .pattern = "/v1/inventory",
       .role = Role::kIngest,
       .query_parameters = {"time"},
       .max_body_bytes = kMaxInventoryBodyBytes,
       .handler = std::bind_front(post_inventory, std::ref(context),
                                  std::make_shared<InventoryQuotas>())});
}

}  // namespace twinwarp
