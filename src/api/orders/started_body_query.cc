#include "api/orders/started_body_query.h"

#include <algorithm>

#include "base/record_codec.h"

namespace twinwarp {
namespace {

// From an array of PartId to one of StartedBody.
constexpr char kStartedBodyFunction[] = "started_bodies";
// From an array of StartedBody to one of PartId, with the candidates.
constexpr char kProvisionalIdFunction[] = "provisional_ids";

std::string collect_started_bodies(const PlantVersion& version,
                                   const Snapshot& snapshot,
                                   std::string_view argument) {
  const auto ids = decode_array<plant::PartId>(argument);
  const std::vector<SourceOrder> orders = list_body_orders(version, snapshot);
  std::string bodies;
  for (const SourceOrder& entry : orders) {
    if (std::ranges::find(ids, entry.order.id) == ids.end()) continue;
    if (const auto range = find_provisional_id_range(orders, entry))
      append_record(bodies, StartedBody{entry.order.id, *range});
  }
  return bodies;
}

std::string collect_provisional_ids(const PlantVersion& version,
                                    const Snapshot& snapshot,
                                    std::string_view argument) {
  std::vector<plant::PartId> ids;
  for (const plant::PartLocation& part : version.list_parts(snapshot))
    ids.push_back(plant::PartId::parse_text(part.id).value());
  std::string candidates;
  for (const StartedBody& body : decode_array<StartedBody>(argument)) {
    if (const auto id = find_provisional_id(body.range, ids))
      append_record(candidates, *id);
  }
  return candidates;
}

std::vector<StartedBody> assign_provisional_ids(std::vector<StartedBody> bodies,
                                                const PlantAnswer& answer) {
  const auto candidates = decode_records<plant::PartId>(answer.results);
  for (StartedBody& body : bodies) {
    const auto id = find_provisional_id(body.range, candidates);
    body.is_present = id.has_value();
    body.provisional_id = id.value_or(plant::PartId::generate_id(
        body.range.source, body.range.min_serial_number));
  }
  return bodies;
}

}  // namespace

void register_started_body_functions(ApiContext& context) {
  register_snapshot_function(context, kStartedBodyFunction,
                             collect_started_bodies);
  register_snapshot_function(context, kProvisionalIdFunction,
                             collect_provisional_ids);
}

void query_started_bodies(
    ApiContext& context, const Responder& responder,
    const std::vector<plant::PartId>& ids, Time time,
    const std::function<void(std::vector<StartedBody>)>& on_success) {
  const auto send_query =
      [&context, responder, time](
          PlantQuery query, std::function<void(const PlantAnswer&)> on_answer) {
        query_plant(context, responder.get_client(), {.time = time},
                    std::move(query),
                    responder.on_result<PlantAnswer>(std::move(on_answer)));
      };
  const auto handle_orders = [send_query,
                              on_success](const PlantAnswer& orders) {
    const auto bodies = decode_records<StartedBody>(orders.results);
    if (bodies.empty()) return on_success({});
    send_query({kProvisionalIdFunction, std::string(get_array_bytes(bodies))},
               [bodies, on_success](const PlantAnswer& parts) {
                 on_success(assign_provisional_ids(bodies, parts));
               });
  };
  send_query({kStartedBodyFunction, std::string(get_array_bytes(ids))},
             handle_orders);
}

}  // namespace twinwarp
