#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "plant/kpi/state_json.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::size_t kEstimatePageLength = 1000;

absl::StatusOr<std::string> parse_estimate_query(const ApiContext& context,
                                                 const HttpRequest& request) {
  TWINWARP_ASSIGN_OR_RETURN(const auto area, parse_area(context, request));
  return serialize_json({{"area", area ? json(*area) : json()},
                         {"after", request.find_query("after").value_or("")}});
}

// Keeps the first members of `objects`, which are sorted by name.
void truncate_estimates(json& objects, std::size_t length) {
  while (objects.size() > length) objects.erase(std::prev(objects.end()));
}

// One object beyond the page tells whether the list is truncated.
std::string encode_estimate_page(json objects) {
  truncate_estimates(objects, kEstimatePageLength + 1);
  return serialize_json(objects);
}

std::string collect_estimates(const PlantVersion& version,
                              const Snapshot& snapshot,
                              std::string_view argument) {
  const json query = json::parse(argument);
  const auto after = query["after"].get<std::string>();
  const plant::PlantDefinition& plant = version.get_definition();
  json objects = json::object();
  for (const ObjectState& state : snapshot.objects) {
    const plant::ObjectDefinition& object = plant.objects[state.object];
    if (!version.has_gates() || object.name <= after ||
        (!query["area"].is_null() && query["area"] != object.area))
      continue;
    json estimates = plant::list_estimates(plant, state.object, state.bytes);
    if (!estimates.empty())
      objects[std::string(object.name)] = std::move(estimates);
  }
  return encode_estimate_page(std::move(objects));
}

std::string merge_estimates(std::span<const std::string> results) {
  json objects = json::object();
  for (const std::string& result : results) objects.update(json::parse(result));
  return encode_estimate_page(std::move(objects));
}

json reduce_estimates(const PlantAnswer& answer) {
  json objects = json::parse(merge_estimates(answer.results));
  const bool is_truncated = objects.size() > kEstimatePageLength;
  truncate_estimates(objects, kEstimatePageLength);
  return {{"objects", std::move(objects)}, {"truncated", is_truncated}};
}

}  // namespace

void add_estimate_routes(ApiContext& context) {
  add_reduction_route(
      context, "estimates", collect_estimates, reduce_estimates,
      {{"area", "after"},
       std::bind_front(parse_estimate_query, std::cref(context))},
      {.merge_results = merge_estimates});
}

}  // namespace twinwarp
