#include "plant/changes/fork_state.h"

#include <algorithm>
#include <set>
#include <string>

#include "base/cooperative_yield.h"
#include "base/record_codec.h"
#include "plant/definition/parameters.h"
#include "plant/orders/order_values.h"
#include "plant/tracking/directory.h"

namespace twinwarp::plant {
namespace {

bool is_kept_in_fork(RecordKind kind, std::string_view contents) {
  if (kind == DirectoryRecord::kKind)
    return !decode_record<DirectoryRecord>(contents).id.is_generated();
  return kind != DepartureRecord::kKind && kind != EvictionRecord::kKind;
}

}  // namespace

void prune_fork(Snapshot& live) {
  for (ObjectState& state : live.objects) {
    count_work_steps();
    std::string kept = state.bytes.substr(
        0, kStateHeaderSize +
               StateView(state.bytes).get_core().get_records_offset());
    for (auto records = std::string_view(state.bytes).substr(kept.size());
         !records.empty();) {
      const auto header = decode_record<RecordHeader>(records);
      const auto record = records.substr(0, sizeof(header) + header.size);
      if (is_kept_in_fork(header.kind, record.substr(sizeof(header))))
        kept += record;
      records.remove_prefix(record.size());
    }
    state.bytes = std::move(kept);
  }
}

std::vector<PartId> list_ordered_ids(const PlantDefinition& definition,
                                     std::span<const Reading> changes) {
  std::vector<PartId> ids;
  for (const Reading& change : changes) {
    if (get_parameter(change.sensor) != Parameter::kOrder) continue;
    ids.push_back(
        parse_order_value(definition, change.value.get_string()).value().id);
  }
  return ids;
}

std::vector<PartId> select_completed_ids(const PlantDefinition& definition,
                                         const Snapshot& live,
                                         std::span<const PartId> ids) {
  std::vector<PartId> completed_ids;
  for (const PartId& id : ids) {
    const ObjectIndex home = get_home_object(definition, id);
    const auto state =
        std::ranges::lower_bound(live.objects, home, {}, &ObjectState::object);
    if (state == live.objects.end() || state->object != home) continue;
    const auto* const departure =
        StateView(state->bytes).find_record_by_id<DepartureRecord>(id);
    if (departure != nullptr && completes_order(*departure))
      completed_ids.push_back(id);
  }
  return completed_ids;
}

std::vector<Reading> create_departure_readings(
    const PlantDefinition& definition, std::span<const PartId> ids,
    Time fork_time) {
  std::set<std::pair<ObjectIndex, std::string>> departures;
  for (const PartId& id : ids)
    departures.emplace(get_home_object(definition, id), id.format_text());
  std::vector<Reading> readings;
  readings.reserve(departures.size());
  // Sequence 0 is that of create_fork_readings.
  for (std::uint32_t sequence = 0; const auto& [home, id] : departures) {
    readings.push_back({fork_time + 1,
                        get_parameter_sensor(home, Parameter::kFork),
                        ++sequence, Value::from_string(id)});
  }
  return readings;
}

}  // namespace twinwarp::plant
