#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "base/record_codec.h"
#include "plant/state/state.h"

namespace twinwarp {
namespace {

using nlohmann::json;

struct ObjectStatus {
  ObjectIndex object = 0;
  // A character of GET /v1/map.
  std::uint32_t letter = 0;
  // Only with detail=full.
  std::uint32_t is_out_of_service = 0;
};

absl::StatusOr<std::string> parse_map_query(const HttpRequest& request) {
  TWINWARP_ASSIGN_OR_RETURN(const bool has_full_detail,
                            parse_full_detail(request));
  return has_full_detail ? "full" : "";
}

void append_if_inserted(const PlantVersion& plant, const ObjectState& spare,
                        json& objects) {
  json state = plant.describe_state(spare.object, spare.bytes);
  if (state["type"] == "spare") return;
  objects.push_back({{"name", state["name"]},
                     {"type", state["type"]},
                     {"area", state["area"]},
                     {"status", state["status"]},
                     {"next", state["structure"]["next"]}});
}

// Returns a count, that many ObjectStatus records, and a JSON array, which has
// the inserted objects unless `argument` is empty.
std::string list_statuses(const PlantVersion& plant, const Snapshot& snapshot,
                          std::string_view argument) {
  std::string statuses;
  json inserted_objects = json::array();
  for (const ObjectState& state : snapshot.objects) {
    const auto& object = plant.get_definition().objects[state.object];
    if (object.type == plant::ObjectType::kSpare && !argument.empty()) {
      append_if_inserted(plant, state, inserted_objects);
    }
    if (!object.is_declared()) continue;
    const std::string_view name = plant.get_status_name(state.bytes);
    // "starved" has the initial of "setup".
    const unsigned char letter = name == "setup" ? 'u' : name.front();
    // The states of model version 1 have another layout.
    const bool is_out_of_service = !argument.empty() && plant.has_gates() &&
                                   name != "failed" &&
                                   plant::StateView(state.bytes)
                                       .get_core()
                                       .has_condition(plant::kIsRemoved);
    append_record(statuses,
                  ObjectStatus{state.object, letter, is_out_of_service});
  }
  return encode_record(std::uint64_t{statuses.size() / sizeof(ObjectStatus)}) +
         statuses + serialize_json(inserted_objects);
}

json reduce_map(const PlantAnswer& answer) {
  const plant::PlantDefinition& plant = answer.plant->get_definition();
  std::string letters(plant.objects.size(), ' ');
  std::vector<json> inserted_objects;
  std::vector<std::string> out_of_service_names;
  for (std::string_view bytes : answer.results) {
    for (auto count = consume_record<std::uint64_t>(bytes); count > 0;
         --count) {
      const auto status = consume_record<ObjectStatus>(bytes);
      letters.at(status.object) = static_cast<char>(status.letter);
      if (status.is_out_of_service != 0)
        out_of_service_names.emplace_back(plant.objects[status.object].name);
    }
    for (json& object : json::parse(bytes))
      inserted_objects.push_back(std::move(object));
  }
  std::erase(letters, ' ');
  json body = {{"statuses", std::move(letters)}};
  if (plant.revision > 0) body["revision"] = plant.revision;
  std::ranges::sort(inserted_objects, [](const json& left, const json& right) {
    return left["name"] < right["name"];
  });
  if (!inserted_objects.empty()) body["inserted_objects"] = inserted_objects;
  std::ranges::sort(out_of_service_names);
  if (!out_of_service_names.empty())
    body["out_of_service_objects"] = out_of_service_names;
  return body;
}

}  // namespace

void add_map_routes(ApiContext& context) {
  add_reduction_route(context, "map", list_statuses, reduce_map,
                      {{"detail"}, parse_map_query});
}

}  // namespace twinwarp
