#include "plant/orders/due_orders.h"

#include <algorithm>
#include <map>

#include "base/record_codec.h"
#include "plant/definition/flow_graph.h"
#include "plant/definition/parameters.h"
#include "plant/orders/orders.h"
#include "plant/orders/provisional_range.h"
#include "plant/orders/sequence_wrap.h"
#include "plant/state/held_parts.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {
namespace {

struct ExitLogRecord {
  static constexpr RecordKind kKind = RecordKind::kExitLog;

  PartId id;
  // As in DueOrder.
  Time departure_time = 0;
};

struct DueEvidence {
  enum Kind : std::uint64_t {
    // Its order has a due time, and had not started at the fork.
    kPlannedOrder,
    // Likewise, and an earlier body has had its ID.
    kReusedOrder,
    // Like kPlannedOrder, but it had started.
    kStartedOrder,
    // Likewise, and no reader has sighted its body, which started as `body`.
    kUnreadOrder,
    // The body was in the plant at the fork, or had left it.
    kPresentBody,
    kCompletedBody,
    kExit,
    // Parts with consecutive generated IDs, from `body` on, that are in the
    // plant at the end.
    kRemainingParts,
  };

  Kind kind = kExit;
  PartId id;
  // The due time, or that of an ExitLogRecord.
  Time time = 0;
  PartId body;
  // Of the generated IDs from `body` on.
  std::uint64_t max_serial_number = 0;
};

std::pair<std::uint64_t, std::uint64_t> get_id_key(const PartId& id) {
  return {id.high, id.low};
}

bool has_due_times(const StateView& state) {
  return has_orders(state) &&
         state.copy_record<OrderTableRecord>().has_due_times;
}

std::vector<ObjectIndex> list_exits(const PlantDefinition& plant) {
  return filter_object_indexes(plant.objects, [&](ObjectIndex index) {
    return is_exit(plant.objects[index]);
  });
}

void append_order_evidence(ObjectIndex source, const StateView& state,
                           Time fork_time, std::string& evidence) {
  ProvisionalRangeFinder finder;
  visit_orders(state, [&](const Order& order) { finder.add_order(order); });
  visit_orders_with_due_times(state, [&](const Order& order, Time due_time) {
    if (due_time == 0 || order.status == OrderStatus::kRejected) return;
    DueEvidence entry = {DueEvidence::kStartedOrder, order.id, due_time};
    if (order.status != OrderStatus::kStarted || order.end_time > fork_time) {
      entry.kind = is_id_reused(state, order) ? DueEvidence::kReusedOrder
                                              : DueEvidence::kPlannedOrder;
    } else if (const auto max = finder.find_max_serial_number(order)) {
      entry.max_serial_number = *max;
      entry.kind = DueEvidence::kUnreadOrder;
      entry.body = PartId::generate_id(source, order.serial_number);
    }
    append_record(evidence, entry);
  });
}

// A forecast leaves the directory as it was at the fork.
void append_home_evidence(const StateView& state, std::string& evidence) {
  state.visit_records<DirectoryRecord>([&](auto, const auto& record) {
    if (record.location != kNoObject)
      append_record(evidence,
                    DueEvidence{DueEvidence::kPresentBody, record.id});
  });
  state.visit_records<DepartureRecord>([&](auto, const auto& record) {
    append_record(evidence,
                  DueEvidence{DueEvidence::kCompletedBody, record.id});
  });
}

// Tells a provisional part that is delayed from one that had left at the fork.
void append_remaining_parts(const PlantDefinition& plant,
                            const Snapshot& snapshot, std::string& evidence) {
  std::vector<PartId> ids;
  visit_parts(snapshot, [&](ObjectIndex, const Slot& slot, Holding) {
    const PartId& id = slot.part.id;
    if (!id.is_generated() || id.get_origin() >= plant.objects.size()) return;
    const ObjectDefinition& origin = plant.objects[id.get_origin()];
    if (origin.type == ObjectType::kSource && !origin.is_feeder)
      ids.push_back(id);
  });
  std::ranges::sort(ids, {}, get_id_key);
  for (auto id = ids.begin(); id != ids.end();) {
    DueEvidence range = {.kind = DueEvidence::kRemainingParts, .body = *id};
    for (std::uint64_t next = id->low;
         id != ids.end() && id->high == range.body.high && id->low <= next;
         ++id) {
      range.max_serial_number = id->low;
      next = id->low + 1;
    }
    append_record(evidence, range);
  }
}

// The parts that leave during a run or remain at its end, by the last ID of
// each range.
using IdKey = std::pair<std::uint64_t, std::uint64_t>;
struct PartRange {
  std::uint64_t min_serial_number = 0;
  Time departure_time = DueOrder::kNotDeparted;
};

// Returns the departure of the first part that may be the body of `order`, or
// nothing if it had left at the fork.
std::optional<Time> find_provisional_departure(
    const std::map<IdKey, PartRange>& parts, const DueEvidence& order) {
  const auto first = parts.lower_bound(get_id_key(order.body));
  if (first == parts.end() || first->first.first != order.body.high ||
      first->second.min_serial_number > order.max_serial_number) {
    return std::nullopt;
  }
  return first->second.departure_time;
}

}  // namespace

void apply_due_change(Step& step, const DueChange& change) {
  if (!has_orders(step.get_view()) || step.get_object().is_feeder) return;
  // A repetition of an earlier cycle is not about the order in the table.
  if (const auto order = OrderTable(step).find_order(change.id);
      order && change.has_stated_cycle &&
      order->cycle_index > change.sequence / kStatedCycleStride)
    return;
  OrderTable(step).set_due_time(change.id, change.due_time);
  if (change.due_time == 0) repeat_due_removal(step, change.id);
}

void request_exit_logs(Step& step) {
  if (!has_due_times(step.get_view())) return;
  // A correction, a reader or an edit can take a body to any exit. The first
  // tells the others, once for all sources.
  const std::vector<ObjectIndex> exits = list_exits(step.get_plant());
  if (exits.empty()) return;
  step.send_message(exits.front(), 0,
                    {.kind = MessageKind::kExitLogRequest, .flag = true});
}

void start_exit_log(Step& step, bool notifies_other_exits) {
  if (step.get_core().has_tracking_flag(kLogsExits)) return;
  step.set_tracking_flag(kLogsExits, true);
  if (!notifies_other_exits) return;
  for (const ObjectIndex exit : list_exits(step.get_plant())) {
    if (exit != step.get_index())
      step.send_message(exit, 0, {.kind = MessageKind::kExitLogRequest});
  }
}

std::vector<Reading> create_exit_log_readings(const PlantDefinition& plant,
                                              std::span<const Reading> changes,
                                              Time fork_time) {
  std::vector<Reading> readings;
  if (std::ranges::none_of(changes, [](const Reading& change) {
        return get_parameter(change.sensor) == Parameter::kDue;
      }))
    return readings;
  for (const ObjectIndex exit : list_exits(plant)) {
    readings.push_back({fork_time + 1,
                        get_parameter_sensor(exit, Parameter::kFork),
                        kExitLogSequence, Value::from_number(0)});
  }
  return readings;
}

void log_exit(Step& step, const PartId& id, bool is_shipped) {
  // Only with readers can the body of an order have a generated ID.
  if (id.is_generated() && !step.get_plant().has_body_id_sensors) return;
  step.append_record(
      ExitLogRecord{id, is_shipped ? step.get_time() : DueOrder::kScrapped});
}

bool has_due_times(const Snapshot& fork) {
  return std::ranges::any_of(fork.objects, [](const ObjectState& object) {
    return has_due_times(StateView(object.bytes));
  });
}

std::string collect_due_evidence(const PlantDefinition& plant,
                                 const Snapshot& snapshot, Time fork_time) {
  std::string evidence;
  if (plant.has_body_id_sensors)
    append_remaining_parts(plant, snapshot, evidence);
  for (const ObjectState& object : snapshot.objects) {
    const StateView state(object.bytes);
    if (state.search_records<OrderSourceRecord>(
            [](auto, const auto&) { return true; }) != nullptr)
      append_home_evidence(state, evidence);
    // A removed source keeps its table.
    if (has_due_times(state) &&
        plant.objects[object.object].type == ObjectType::kSource)
      append_order_evidence(object.object, state, fork_time, evidence);
    state.visit_records<ExitLogRecord>([&](auto, const ExitLogRecord& record) {
      append_record(evidence, DueEvidence{DueEvidence::kExit, record.id,
                                          record.departure_time});
    });
  }
  return evidence;
}

std::vector<DueOrder> resolve_due_orders(std::string_view evidence) {
  const auto entries = decode_array<DueEvidence>(evidence);
  std::map<IdKey, PartRange> parts;
  std::map<IdKey, bool> presences;
  for (const DueEvidence& entry : entries) {
    if (entry.kind == DueEvidence::kExit) {
      PartRange& part = parts[get_id_key(entry.id)];
      part = {entry.id.low, std::min(part.departure_time, entry.time)};
    } else if (entry.kind == DueEvidence::kRemainingParts) {
      parts.try_emplace({entry.body.high, entry.max_serial_number},
                        PartRange{entry.body.low});
    } else if (entry.kind >= DueEvidence::kPresentBody) {
      presences[get_id_key(entry.id)] |=
          entry.kind == DueEvidence::kPresentBody;
    }
  }
  std::vector<DueOrder> orders;
  for (const DueEvidence& entry : entries) {
    if (entry.kind > DueEvidence::kUnreadOrder) continue;
    const auto presence = presences.find(get_id_key(entry.id));
    std::optional<Time> departure_time;
    if (entry.kind == DueEvidence::kReusedOrder ||
        (presence != presences.end()
             ? presence->second
             : entry.kind == DueEvidence::kPlannedOrder)) {
      const auto part = parts.find(get_id_key(entry.id));
      departure_time = part != parts.end() ? part->second.departure_time
                                           : DueOrder::kNotDeparted;
    } else if (presence == presences.end() &&
               entry.kind == DueEvidence::kUnreadOrder) {
      departure_time = find_provisional_departure(parts, entry);
    }
    if (departure_time)
      orders.push_back({entry.id, entry.time, *departure_time});
  }
  std::ranges::sort(orders, {}, [](const DueOrder& order) {
    return std::pair(order.due_time, get_id_key(order.id));
  });
  return orders;
}

}  // namespace twinwarp::plant
