#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/routes.h"
#include "base/record_codec.h"
#include "plant/kpi/disagreement.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// For each list of the response.
constexpr std::size_t kMaxEntryCount = 1000;

struct LpHeader {
  plant::PartTotals parts;
  std::uint64_t wait_count = 0;
  std::uint64_t unaccounted_count = 0;
};

void append_entry(json& list, json entry) {
  if (list.size() < kMaxEntryCount) list.push_back(std::move(entry));
}

json create_empty_lists() {
  return {{"failed_objects", json::array()},
          {"discrepancy_objects", json::array()},
          {"disagreements", json::array()},
          {"flagged_parts", json::array()}};
}

void list_problems(const PlantVersion& plant, const Snapshot& snapshot,
                   json& lists) {
  for (const ObjectState& state : snapshot.objects) {
    const std::string_view name =
        plant.get_definition().objects[state.object].name;
    if (const std::uint32_t code = get_failure_code(state.bytes)) {
      append_entry(lists["failed_objects"], {{"name", name}, {"code", code}});
    }
    if (const auto disagreement = plant::find_disagreement(state.bytes);
        disagreement && disagreement->until > snapshot.time) {
      append_entry(lists["disagreements"],
                   plant::convert_to_json(plant.get_definition(), state.object,
                                          *disagreement));
    }
    const Snapshot object{.time = snapshot.time, .objects = {state}};
    if (const auto count = plant.count_parts(object).discrepancy_count) {
      append_entry(lists["discrepancy_objects"],
                   {{"name", name}, {"count", count}});
    }
  }
  for (const plant::PartLocation& part : plant.list_parts(snapshot)) {
    if (part.is_unlocated || part.is_adopted || part.is_overdue) {
      append_entry(lists["flagged_parts"], plant.describe_part(part));
    }
  }
}

// Returns an LpHeader, the waits, and the lists as JSON.
std::string diagnose_snapshot(const PlantVersion& plant,
                              const Snapshot& snapshot,
                              std::string_view /*argument*/) {
  const std::vector<plant::Wait> waits = plant.list_waits(snapshot);
  std::string result =
      encode_record(LpHeader{plant.count_parts(snapshot), waits.size(),
                             plant::count_unaccounted_parts(snapshot)});
  for (const plant::Wait& wait : waits) append_record(result, wait);
  json lists = create_empty_lists();
  list_problems(plant, snapshot, lists);
  return result + serialize_json(lists);
}

json reduce_diagnostics(const PlantAnswer& answer) {
  const plant::PlantDefinition& plant = answer.plant->get_definition();
  json body = create_empty_lists();
  plant::PartTotals totals;
  std::uint64_t unaccounted_count = 0;
  std::vector<plant::Wait> waits;
  for (std::string_view bytes : answer.results) {
    const auto header = consume_record<LpHeader>(bytes);
    totals += header.parts;
    unaccounted_count += header.unaccounted_count;
    for (std::uint64_t index = 0; index < header.wait_count; ++index) {
      waits.push_back(consume_record<plant::Wait>(bytes));
    }
    const json lists = json::parse(bytes);
    for (const auto& list : lists.items()) {
      for (const json& entry : list.value()) {
        append_entry(body[list.key()], entry);
      }
    }
  }
  body["deadlocks"] = json::array();
  for (const auto& cycle : plant::find_deadlocks(plant, waits)) {
    json names = json::array();
    for (const ObjectIndex object : cycle) {
      names.push_back(plant.objects[object].name);
    }
    append_entry(body["deadlocks"], std::move(names));
  }
  body["failed_object_count"] = totals.failed_object_count;
  body["discrepancy_count"] = totals.discrepancy_count;
  body["adopted_count"] = totals.adopted;
  body["unlocated_count"] = totals.unlocated;
  if (answer.plant->has_gates()) {
    body["unaccounted_count"] = unaccounted_count;
  } else {
    body.erase("disagreements");
  }
  return body;
}

}  // namespace

void add_diagnostics_routes(ApiContext& context) {
  add_reduction_route(context, "diagnostics", diagnose_snapshot,
                      reduce_diagnostics);
}

}  // namespace twinwarp
