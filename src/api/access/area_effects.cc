#include "api/access/area_effects.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "absl/container/flat_hash_set.h"
#include "api/orders/order_list.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "http/request_parsing.h"
#include "plant/definition/parameters.h"
#include "plant/inventory/placement.h"

namespace twinwarp {
namespace {

constexpr const char* kForeignIdsFunction = "foreign_ids";

enum class IdKind : std::uint8_t { kBody, kOrder };

struct ListedId {
  enum class Origin : std::uint64_t { kForeignOrder, kForeignBody, kOwnOrder };

  plant::PartId id;
  Origin origin = Origin::kForeignOrder;
};

// `argument` is {"kind", "areas"}. Returns a ListedId for each body or order
// outside those areas, and with IdKind::kOrder for each order inside them.
std::string list_foreign_ids(const PlantVersion& version,
                             const Snapshot& snapshot,
                             std::string_view argument) {
  // The states of model version 1 have another layout.
  if (!version.has_gates()) return "";
  const auto selection = nlohmann::json::parse(argument);
  const std::set<std::string> areas = selection.at("areas");
  const plant::PlantDefinition& plant = version.get_definition();
  const bool is_plan = selection.at("kind") == IdKind::kOrder;
  std::string result;
  const auto append_id = [&](ObjectIndex object, const plant::PartId& id,
                             ListedId::Origin origin =
                                 ListedId::Origin::kForeignBody) {
    if (!areas.contains(plant.areas[plant.objects[object].area])) {
      append_record(result, ListedId{id, origin});
    } else if (is_plan && origin == ListedId::Origin::kForeignOrder) {
      append_record(result, ListedId{id, ListedId::Origin::kOwnOrder});
    }
  };
  for (const SourceOrder& entry : list_body_orders(version, snapshot)) {
    // An inventory with the ID of an unstarted order would start it.
    if (is_plan || entry.order.status != plant::OrderStatus::kStarted)
      append_id(entry.source, entry.order.id, ListedId::Origin::kForeignOrder);
  }
  for (const ObjectState& state : snapshot.objects) {
    const plant::StateView view(state.bytes);
    for (const plant::PartId& id : plant::list_part_ids(view))
      append_id(state.object, id);
    if (is_plan) continue;
    // Its sink would take back the job.
    view.visit_records<plant::DepartureRecord>(
        [&](std::uint32_t, const plant::DepartureRecord& departure) {
          if (departure.reason == plant::DepartureReason::kShipped &&
              departure.object < plant.objects.size())
            append_id(departure.object, departure.id);
        });
  }
  return result;
}

// Returns the ID that `reading` takes from another object, if that has it.
std::optional<plant::PartId> find_taken_id(const plant::PlantDefinition& plant,
                                           const Reading& reading) {
  if (reading.value.get_type() != Value::Type::kString) return std::nullopt;
  const plant::Parameter parameter = plant::get_parameter(reading.sensor);
  if (parameter == plant::Parameter::kInventory)
    return plant::parse_correctable_id(reading.value.get_string());
  if (parameter != plant::Parameter::kOrder ||
      plant.objects[plant::get_parameter_object(reading.sensor)].is_feeder) {
    return std::nullopt;
  }
  const auto order =
      plant::parse_order_value(plant, reading.value.get_string());
  if (!order.ok() || order->is_cancelled) return std::nullopt;
  return order->id;
}

absl::Status check_taken_ids(const Token& token, IdKind kind,
                             const plant::PlantDefinition& plant,
                             const std::vector<Reading>& readings,
                             const std::vector<std::string>& foreign_ids) {
  absl::flat_hash_set<std::string> taken_ids;
  for (const Reading& reading : readings) {
    if (const auto id = find_taken_id(plant, reading))
      taken_ids.insert(encode_record(*id));
  }
  const auto entries = decode_records<ListedId>(foreign_ids);
  // An order still corrects its body after that has left the source's area.
  absl::flat_hash_set<std::string> own_ids;
  for (const auto& [id, origin] : entries) {
    if (origin == ListedId::Origin::kOwnOrder)
      own_ids.insert(encode_record(id));
  }
  for (const auto& [id, origin] : entries) {
    const std::string key = encode_record(id);
    const bool is_order = origin == ListedId::Origin::kForeignOrder;
    if (!taken_ids.contains(key) || (!is_order && own_ids.contains(key)))
      continue;
    return absl::PermissionDeniedError(fmt::format(
        "the twin has the {} id={} outside the areas of token \"{}\"",
        is_order && kind == IdKind::kOrder ? "order" : "body or order",
        quote_text(id.format_text()), token.name));
  }
  return absl::OkStatus();
}

}  // namespace

void register_area_function(ApiContext& context) {
  register_snapshot_function(context, kForeignIdsFunction, list_foreign_ids);
}

void check_area_effects(ApiContext& context, const SharedToken& token,
                        std::shared_ptr<const plant::PlantDefinition> plant,
                        std::vector<Reading> readings,
                        const StatusCallback& done) {
  if (readings.empty()) return done(absl::OkStatus());
  const IdKind kind = plant::get_parameter(readings.front().sensor) ==
                              plant::Parameter::kInventory
                          ? IdKind::kBody
                          : IdKind::kOrder;
  const nlohmann::json selection = {{"kind", kind}, {"areas", token->areas}};
  query_plant(
      context, /*client=*/nullptr, {},
      {.function = kForeignIdsFunction, .argument = selection.dump()},
      [=, &context, plant = std::move(plant), readings = std::move(readings)](
          absl::StatusOr<PlantAnswer> answer) mutable {
        if (!answer.ok()) return done(answer.status());
        context.workers.run_task(
            [token, kind, plant, readings = std::move(readings),
             ids = std::move(answer->results)] {
              return check_taken_ids(*token, kind, *plant, readings, ids);
            },
            done);
      });
}

}  // namespace twinwarp
