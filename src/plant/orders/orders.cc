#include "plant/orders/orders.h"

#include "absl/container/flat_hash_set.h"
#include "plant/flow/jobs.h"
#include "plant/orders/due_orders.h"
#include "plant/orders/evicted_orders.h"
#include "plant/orders/order_limit.h"
#include "plant/orders/sequence_wrap.h"
#include "plant/tracking/directory.h"

namespace twinwarp::plant {
namespace {

// An order is skipped once this many later ones have started.
constexpr std::uint8_t kMaxOvertakenCount = 5;

// Message::link of MessageKind::kOrder.
enum OrderMessageStep : std::uint16_t {
  // From the source to the home object of the ID. `number` is is_id_reused.
  kOrderQuery,
  // From there to the holder of the body.
  kOrderAttributes,
  // To the source: the body is or was in the plant.
  kOrderFound,
  // Likewise, but the body still lacks the attributes.
  kOrderSighted,
  // To the home object, which only records the source.
  kOrderRegistration,
  // From there to its other sources: the source `number` has got this order.
  kOrderMoved,
  // The reply to `number` if the order stays with the sender.
  kOrderRejected,
  // The reply otherwise, with the attributes that the order had at the sender.
  // `number` is then its due time in seconds.
  kOrderReleased,
  // To the source itself, after any kOrderReleased of the previous instant.
  kOrderDueRemoved,
};

// With readers, only a reading can give a part a real ID. A component has its
// own ID.
bool assigns_order_ids(const Step& step) {
  return !has_directory(step) && !step.get_object().is_feeder;
}

void copy_attributes(const auto& from, auto& to) {
  if (from.variant != kNoAttribute) to.variant = from.variant;
  if (from.color != kNoAttribute) to.color = from.color;
}

// With `overtakes`, the planned orders before `started` may be skipped.
void mark_order_started(Step& step, const Order& started,
                        bool overtakes = true) {
  if (started.status == OrderStatus::kStarted) return;
  OrderTable table(step);
  const auto end_order = [&](Order order, OrderStatus status) {
    order.status = status;
    order.end_time = step.get_time();
    table.store_order(order);
  };
  if (!overtakes) return end_order(started, OrderStatus::kStarted);
  for (Order order : table.list_planned_orders_before(started.sequence)) {
    if (++order.overtaken_count < kMaxOvertakenCount) {
      table.store_order(order);
    } else {
      end_order(order, OrderStatus::kSkipped);
    }
  }
  end_order(started, OrderStatus::kStarted);
}

void send_order_query(Step& step, const Order& order, Duration delay,
                      bool is_new = false) {
  if (step.get_object().is_feeder) return;
  step.send_message(
      get_home_object(step.get_plant(), order.id), delay,
      {.kind = MessageKind::kOrder,
       .flag = is_new,
       .link = kOrderQuery,
       .number = is_id_reused(step.get_view(), order),
       .part = {
           .id = order.id, .variant = order.variant, .color = order.color}});
}

// Keeps the source's next part from leaving for `delay`.
void delay_source_part(Step& step, Duration delay = 1) {
  if (step.get_core().part_count == 0 && !prepare_source_part(step)) return;
  if (step.get_slot(0).part.unit_count > 0) return;
  Slot& slot = step.modify_slot(0);
  slot.stage = Stage::kInProgress;
  slot.ready_clock =
      std::max(slot.ready_clock, step.get_core().work_clock + delay);
}

std::size_t compute_max_planned_count(const Step& step) {
  if (!step.is_live()) return kMaxPlannedOrderCount;
  return compute_sustainable_order_count(
      std::max(step.get_parameters().process_time.mean,
               step.get_object().section.line_interval));
}

// Returns whether `change`, whose ID is not in the table, adds an order.
bool admit_order(Step& step, const OrderChange& change) {
  if (has_order_fingerprint(step.get_view(), change.id, change.sequence)) {
    ++step.upsert_record<OrderHistoryRecord>().suppressed_count;
    // Its body may still be in the plant.
    Order order = {.id = change.id};
    copy_attributes(change, order);
    if (has_directory(step)) send_order_query(step, order, 0);
    return false;
  }
  OrderTable table(step);
  if (table.count_planned_orders() >= compute_max_planned_count(step)) {
    record_discrepancy(step, Discrepancy::kRejectedChange, change.id);
    return false;
  }
  if (table.count_ended_orders() > kMaxEndedOrderCount) {
    const Order oldest = table.find_oldest_ended_order().value();
    table.erase_order(oldest.id);
    if (oldest.status != OrderStatus::kRejected)
      add_order_fingerprint(step, oldest);
  }
  return true;
}

void upsert_order(Step& step, const OrderChange& change) {
  const std::optional<Order> former = OrderTable(step).find_order(change.id);
  if (!former && !admit_order(step, change)) return;
  Order order = former.value_or(Order{.id = change.id});
  // A started order keeps its sequence number, but later plans have the new
  // one.
  if (order.status == OrderStatus::kStarted &&
      order.sequence != change.sequence)
    add_order_fingerprint(step, {.id = change.id, .sequence = change.sequence});
  if (order.status != OrderStatus::kStarted &&
      (!former || order.sequence != change.sequence)) {
    const bool is_rejected =
        (!former || former->status == OrderStatus::kRejected) &&
        is_sequence_forgotten(step.get_view(), change.sequence);
    order = {
        .id = change.id,
        .end_time = step.get_time(),
        .sequence = change.sequence,
        .variant = order.variant,
        .color = order.color,
        .status = is_rejected ? OrderStatus::kRejected : OrderStatus::kPlanned,
        .cycle_index = change.cycle_index};
  }
  copy_attributes(change, order);
  if (order == former) return;
  OrderTable(step).store_order(order);
  if (order.status == OrderStatus::kRejected) return;
  const bool is_new = !former || former->status == OrderStatus::kRejected;
  send_order_query(step, order, 0, is_new);
  // Another source may reject the order in this instant.
  if (is_new && assigns_order_ids(step)) delay_source_part(step);
}

// Sends `message` from a home object to its sources, except `excluded`.
void notify_order_sources(Step& step, ObjectIndex excluded,
                          const Message& message) {
  step.get_view().visit_records<OrderSourceRecord>(
      [&](ObjectIndex source, const OrderSourceRecord&) {
        if (source != excluded) step.send_message(source, 0, message);
      });
}

// An ID has one source: the one that has started it, or else the last to get
// its order. Within one instant, that is the one with the lowest index.
void resolve_order_conflict(Step& step, const Order& order, Message message) {
  const ObjectIndex new_source = message.number;
  if (order.status == OrderStatus::kStarted ||
      (order.end_time == step.get_time() && step.get_index() < new_source)) {
    message.link = kOrderRejected;
  } else {
    message.number = OrderTable(step).find_due_time(order.id) / kSecond;
    OrderTable(step).erase_order(order.id);
    message.link = kOrderReleased;
    message.part.variant = order.variant;
    message.part.color = order.color;
  }
  step.send_message(new_source, 0, message);
}

void answer_order_query(Step& step, ObjectIndex source, Message message) {
  step.upsert_record<OrderSourceRecord>(source);
  if (message.link == kOrderRegistration) return;
  const PartId id = message.part.id;
  if (message.flag) {
    notify_order_sources(step, source,
                         {.kind = MessageKind::kOrder,
                          .link = kOrderMoved,
                          .number = source,
                          .part = {.id = id}});
  }
  const StateView state = step.get_view();
  const auto* const entry = state.find_record_by_id<DirectoryRecord>(id);
  const auto* const departure = state.find_record_by_id<DepartureRecord>(id);
  if (entry != nullptr && entry->location != kNoObject) {
    message.link = kOrderAttributes;
    // A forecast has the locations from the time of its fork.
    if (step.is_live()) step.send_message(entry->location, 0, message);
  } else if (departure == nullptr || !completes_order(*departure)) {
    return;
  } else if (message.number != 0) {
    // From now on the ID names the body of this order, also for the readers.
    if (message.flag && step.is_live()) step.erase_record(departure);
    return;
  }
  message.link = kOrderFound;
  step.send_message(source, 0, message);
}

void correct_attributes(Step& step, const Part& ordered) {
  const StateView state = step.get_view();
  for (std::uint32_t position = 0; position < state.get_core().part_count;
       ++position) {
    if (state.get_slot(position).part.id != ordered.id) continue;
    copy_attributes(ordered, step.modify_slot(position).part);
  }
  state.visit_records<InTransitRecord>(
      [&](std::uint32_t, const InTransitRecord& record) {
        if (record.identity.id != ordered.id) return;
        copy_attributes(ordered, step.modify_record(&record).identity);
      });
}

}  // namespace

void apply_order_change(Step& step, const OrderChange& change) {
  step.set_tracking_flag(kHasOrders, true);
  if (!change.is_cancelled) {
    if (const auto unwrapped = unwrap_sequence(step, change))
      upsert_order(step, *unwrapped);
  } else if (const auto order = OrderTable(step).find_order(change.id);
             order && order->status != OrderStatus::kStarted) {
    OrderTable(step).erase_order(change.id);
  }
  update_source_part(step);
}

void repeat_due_removal(Step& step, const PartId& id) {
  const auto order = OrderTable(step).find_order(id);
  if (!order || order->end_time != step.get_time()) return;
  step.send_message(step.get_index(), 1,
                    {.kind = MessageKind::kOrder,
                     .link = kOrderDueRemoved,
                     .part = {.id = id}});
}

void update_source_part(Step& step) {
  if (!has_orders(step.get_view()) || step.get_core().part_count == 0) return;
  const Part& current = step.get_slot(0).part;
  // A reader may have given the part its ID already.
  if (current.unit_count > 0 ||
      (has_directory(step) && is_real_id(step.get_plant(), current.id))) {
    return;
  }
  // Repeats the draws of prepare_source_part.
  --step.get_core().admitted_count;
  Part part = create_part(
      step, has_directory(step) ? current.id : create_next_id(step));
  ++step.get_core().admitted_count;
  part.unit_count = 0;
  if (const auto order = OrderTable(step).find_first_planned_order()) {
    copy_attributes(*order, part);
    if (assigns_order_ids(step)) part.id = order->id;
  }
  step.modify_slot(0).part = part;
}

void begin_order_forecast(Step& step) {
  // An order of a what-if is no repetition, whatever its sequence.
  if (const auto* history = step.get_view().find_record<OrderHistoryRecord>())
    step.modify_record(history).forgotten = {};
  delay_source_part(step);
  update_source_part(step);
  request_exit_logs(step);
}

void hold_first_part(Step& step) { delay_source_part(step, 2); }

void register_orders(Step& step) {
  if (step.get_object().is_feeder) return;
  absl::flat_hash_set<ObjectIndex> homes;
  visit_orders(step.get_view(), [&](const Order& order) {
    const ObjectIndex home = get_home_object(step.get_plant(), order.id);
    if (!homes.insert(home).second) return;
    step.send_message(
        home, 0, {.kind = MessageKind::kOrder, .link = kOrderRegistration});
  });
}

Part start_order(Step& step, Part part) {
  const OrderTable table(step);
  std::optional<Order> order = part.id.is_generated()
                                   ? table.find_first_planned_order()
                                   : table.find_order(part.id);
  if (!order) return part;
  copy_attributes(*order, part);
  if (has_directory(step) && part.id.is_generated() &&
      part.id.get_origin() == step.get_index()) {
    order->serial_number = part.id.get_serial_number();
    order->has_serial_number = true;
  }
  mark_order_started(step, *order);
  if (!has_directory(step) && is_presence_recorded(step, part.id))
    report_location(step, part.id);
  return part;
}

void report_new_id(Step& step, const PartId& id, ObjectIndex holder) {
  if (id.is_generated()) return;
  notify_order_sources(
      step, holder,
      {.kind = MessageKind::kOrder, .link = kOrderSighted, .part = {.id = id}});
}

void handle_order_message(Step& step, ObjectIndex sender, Message message) {
  if (message.link == kOrderQuery || message.link == kOrderRegistration) {
    return answer_order_query(step, sender, message);
  }
  if (message.link == kOrderAttributes) {
    return correct_attributes(step, message.part);
  }
  auto order = OrderTable(step).find_order(message.part.id);
  if (!order) return;
  if (message.link == kOrderSighted && order->has_serial_number) {
    order->is_sighted = true;
    OrderTable(step).store_order(*order);
  }
  if (message.link == kOrderMoved) {
    resolve_order_conflict(step, *order, message);
  } else if (message.link == kOrderRejected) {
    OrderTable(step).erase_order(order->id);
    record_discrepancy(step, Discrepancy::kRejectedChange, message.part.id);
  } else if (message.link == kOrderReleased) {
    OrderChange change = {.id = order->id, .sequence = order->sequence};
    copy_attributes(message.part, change);
    copy_attributes(*order, change);
    upsert_order(step, change);
    if (message.number != 0 && OrderTable(step).find_due_time(order->id) == 0)
      apply_due_change(step, {order->id, message.number * kSecond});
  } else if (message.link == kOrderDueRemoved) {
    OrderTable(step).set_due_time(order->id, 0);
  } else {
    mark_order_started(step, *order, step.get_plant().has_body_id_sensors);
  }
  // The body may still be moving in this instant.
  if (message.link == kOrderSighted)
    send_order_query(step, *order, kMicrosecond);
  update_source_part(step);
}

}  // namespace twinwarp::plant
