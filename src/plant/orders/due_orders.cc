#include "plant/orders/due_orders.h"

#include <algorithm>
#include <map>

#include "base/record_codec.h"
#include "plant/definition/flow_graph.h"
#include "plant/orders/orders.h"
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
    // Likewise, but it had started.
    kStartedOrder,
    // Likewise, and its body is ahead of the readers, with the ID `body`.
    kUnreadOrder,
    // The body was in the plant at the fork, or had left it.
    kPresentBody,
    kCompletedBody,
    kExit,
  };

  Kind kind = kExit;
  PartId id;
  // The due time, or that of an ExitLogRecord.
  Time time = 0;
  PartId body;
};

std::pair<std::uint64_t, std::uint64_t> get_id_key(const PartId& id) {
  return {id.high, id.low};
}

void append_order_evidence(ObjectIndex source, const StateView& state,
                           Time fork_time, std::string& evidence) {
  // The readers have not reached this serial number.
  std::uint64_t first_unread = 0;
  visit_orders(state, [&](const Order& order) {
    if (order.has_serial_number && order.is_sighted)
      first_unread =
          std::max<std::uint64_t>(first_unread, order.serial_number + 1ULL);
  });
  visit_orders_with_due_times(state, [&](const Order& order, Time due_time) {
    if (due_time == 0 || order.status == OrderStatus::kRejected) return;
    DueEvidence entry = {DueEvidence::kStartedOrder, order.id, due_time};
    if (order.status != OrderStatus::kStarted || order.end_time > fork_time) {
      entry.kind = DueEvidence::kPlannedOrder;
    } else if (order.has_serial_number && order.serial_number >= first_unread) {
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

}  // namespace

void apply_due_change(Step& step, const DueChange& change) {
  if (!has_orders(step.get_view()) || step.get_object().is_feeder) return;
  OrderTable(step).set_due_time(change.id, change.due_time);
  if (!step.is_live()) request_exit_logs(step);
}

void request_exit_logs(Step& step) {
  if (step.get_core().has_tracking_flag(kLogsExits) ||
      !step.get_view().copy_record<OrderTableRecord>().has_due_times)
    return;
  step.set_tracking_flag(kLogsExits, true);
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectIndexSet reachable = collect_reachable_objects(
      objects, {step.get_index()}, &ObjectDefinition::outputs,
      [](const ObjectDefinition&, const Link&) { return true; });
  for (const ObjectIndex exit :
       filter_object_indexes(objects, [&](ObjectIndex index) {
         return is_exit(objects[index]) && reachable.contains(index);
       }))
    step.send_message(exit, 0, {.kind = MessageKind::kExitLogRequest});
}

void log_exit(Step& step, const PartId& id, bool is_shipped) {
  // Only with readers can the body of an order have a generated ID.
  if (id.is_generated() && !step.get_plant().has_body_id_sensors) return;
  step.append_record(
      ExitLogRecord{id, is_shipped ? step.get_time() : DueOrder::kScrapped});
}

bool has_due_times(const Snapshot& fork) {
  return std::ranges::any_of(fork.objects, [](const ObjectState& object) {
    const StateView state(object.bytes);
    return has_orders(state) &&
           state.copy_record<OrderTableRecord>().has_due_times;
  });
}

std::string collect_due_evidence(const Snapshot& snapshot, Time fork_time) {
  std::string evidence;
  for (const ObjectState& object : snapshot.objects) {
    const StateView state(object.bytes);
    if (state.search_records<OrderSourceRecord>(
            [](auto, const auto&) { return true; }) != nullptr)
      append_home_evidence(state, evidence);
    if (!state.get_core().has_tracking_flag(kLogsExits)) continue;
    if (has_orders(state))
      append_order_evidence(object.object, state, fork_time, evidence);
    state.visit_records<ExitLogRecord>([&](auto, const ExitLogRecord& record) {
      append_record(evidence, DueEvidence{DueEvidence::kExit, record.id,
                                          record.departure_time});
    });
  }
  return evidence;
}

std::vector<DueOrder> resolve_due_orders(std::string_view evidence) {
  using Key = std::pair<std::uint64_t, std::uint64_t>;
  const auto entries = decode_array<DueEvidence>(evidence);
  std::map<Key, Time> exit_times;
  std::map<Key, bool> presences;
  for (const DueEvidence& entry : entries) {
    if (entry.kind == DueEvidence::kExit) {
      Time& time =
          exit_times.emplace(get_id_key(entry.id), entry.time).first->second;
      time = std::min(time, entry.time);
    } else if (entry.kind >= DueEvidence::kPresentBody) {
      presences[get_id_key(entry.id)] |=
          entry.kind == DueEvidence::kPresentBody;
    }
  }
  std::vector<DueOrder> orders;
  for (const DueEvidence& entry : entries) {
    if (entry.kind > DueEvidence::kUnreadOrder) continue;
    const auto presence = presences.find(get_id_key(entry.id));
    if (presence != presences.end() ? !presence->second
                                    : entry.kind == DueEvidence::kStartedOrder)
      continue;
    auto exit = exit_times.find(get_id_key(entry.id));
    if (entry.kind == DueEvidence::kUnreadOrder &&
        presence == presences.end()) {
      // If the twin has scrapped or renamed that part, the next stands for it.
      exit = exit_times.lower_bound(get_id_key(entry.body));
      if (exit != exit_times.end() && exit->first.first != entry.body.high)
        exit = exit_times.end();
    }
    orders.push_back(
        {entry.id, entry.time,
         exit == exit_times.end() ? DueOrder::kNotDeparted : exit->second});
  }
  std::ranges::sort(orders, {}, [](const DueOrder& order) {
    return std::pair(order.due_time, get_id_key(order.id));
  });
  return orders;
}

}  // namespace twinwarp::plant
