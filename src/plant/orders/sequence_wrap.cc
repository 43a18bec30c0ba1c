#include "plant/orders/sequence_wrap.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "plant/orders/evicted_orders.h"
#include "plant/orders/orders.h"

namespace twinwarp::plant {
namespace {

// That of the highest of kWrappingSequences.
constexpr std::size_t kMaxJobNumberDigitCount = 5;

bool is_sequence_isolated(const OrderHistoryRecord& history,
                          std::uint32_t sequence) {
  // The first values of a wrap may be rush orders of a counter that continues.
  if (history.has_wrapped() &&
      history.max_sequence - history.max_received_sequence > kMaxSequenceStep)
    return sequence > history.max_received_sequence;
  return sequence >
             std::uint64_t{history.max_received_sequence} + kMaxSequenceStep &&
         !are_sequences_adjacent(sequence, history.last_isolated_sequence);
}

void record_sequence(OrderHistoryRecord& history, std::uint32_t sequence) {
  if (is_sequence_isolated(history, sequence)) {
    history.last_isolated_sequence = sequence;
  } else {
    history.max_received_sequence =
        std::max(history.max_received_sequence, sequence);
  }
}

// Returns the history of `state` after the reception of `change`.
OrderHistoryRecord compute_order_history(const StateView& state,
                                         const OrderChange& change) {
  auto history = state.copy_record<OrderHistoryRecord>();
  if (history.max_received_sequence == 0 &&
      history.last_isolated_sequence == 0) {
    // The table may be older than the history.
    std::vector<std::uint32_t> sequences;
    visit_orders(state, [&](const Order& order) {
      sequences.push_back(order.sequence);
    });
    std::ranges::sort(sequences);
    for (const std::uint32_t sequence : sequences)
      record_sequence(history, sequence);
  }
  const RequestExtent& extent = change.extent;
  if (extent.wraps && !history.has_wrapped() &&
      !(extent.is_limit_isolated &&
        is_sequence_isolated(history, extent.limit))) {
    history.max_received_sequence =
        std::max(history.max_received_sequence, extent.limit);
  }
  record_sequence(history, change.sequence);
  history.max_sequence =
      std::max(history.max_sequence, history.max_received_sequence);
  return history;
}

// Returns the highest sequence within half a cycle of the next order to start.
std::uint32_t compute_plan_bound(const OrderTable& table,
                                 const OrderHistoryRecord& history) {
  std::uint32_t next_sequence = history.max_sequence + 1;
  if (const auto order = table.find_first_planned_order())
    next_sequence = std::min(next_sequence, order->sequence);
  return next_sequence + history.get_modulus() / 2 - 1;
}

// Returns the cycle of `change` if it repeats no order.
std::uint32_t find_nearest_cycle(const OrderTable& table,
                                 const OrderHistoryRecord& history,
                                 const OrderChange& change) {
  const std::uint32_t modulus = history.get_modulus();
  if (change.sequence >= modulus) {
    return std::min(
               history.max_sequence,
               std::numeric_limits<std::uint32_t>::max() - change.sequence) /
           modulus;
  }
  const RequestExtent& extent = change.extent;
  std::uint32_t bound = history.max_sequence + modulus / 2;
  if (!extent.wraps && extent.limit >= modulus - 1) {
    bound = history.max_sequence;
  } else if (!history.has_wrapped() && extent.limit != modulus - 1) {
    bound = compute_plan_bound(table, history);
  }
  return (std::max(bound, change.sequence) - change.sequence) / modulus;
}

// Requires: the sequence wraps.
std::uint32_t assign_cycle(Step& step, const OrderHistoryRecord& history,
                           const OrderChange& change) {
  OrderTable table(step);
  const std::uint32_t modulus = history.get_modulus();
  const std::uint32_t cycle_index = find_nearest_cycle(table, history, change);
  const auto get_sequence = [&](std::uint32_t index) {
    return change.sequence + index * modulus;
  };
  const bool may_return = change.sequence < modulus && is_job_number(change.id);
  const std::optional<Order> former = table.find_order(change.id);
  if (former && former->sequence == get_sequence(former->cycle_index)) {
    // Only new orders evict others, and they may follow in this request.
    const bool is_evictable =
        (change.extent.wraps && change.extent.limit == modulus - 1) ||
        (table.count_ended_orders() > kMaxEndedOrderCount &&
         get_sequence(cycle_index) <= compute_plan_bound(table, history));
    if (!may_return || !is_evictable || former->cycle_index >= cycle_index ||
        former->status == OrderStatus::kPlanned) {
      return former->cycle_index;
    }
    table.erase_order(change.id);
    add_order_fingerprint(step, *former);
  } else if (!former && !may_return) {
    const std::uint32_t cycle_count =
        std::min<std::uint32_t>(cycle_index, kEvictedOrderCount / modulus + 2);
    for (std::uint32_t index = cycle_index - cycle_count; index < cycle_index;
         ++index) {
      if (has_order_fingerprint(step.get_view(), change.id,
                                get_sequence(index)))
        return index;
    }
  }
  return cycle_index;
}

// Once a source has got a stated cycle, it infers none.
std::optional<OrderChange> apply_stated_cycle(Step& step, OrderChange change) {
  auto history = step.get_view().copy_record<OrderHistoryRecord>();
  if (!history.has_stated_cycles()) {
    // Stored orders keep their sequences.
    const std::uint32_t limit = history.has_wrapped()
                                    ? history.max_received_sequence
                                    : kWrappingSequences.back();
    history.stated_limit_number = std::ranges::find(kWrappingSequences, limit) -
                                  kWrappingSequences.begin() + 1;
  }
  const std::uint32_t modulus = history.get_modulus();
  const std::optional<Order> former = OrderTable(step).find_order(change.id);
  if (change.extent.has_stated_cycle) {
    change.cycle_index = change.sequence / kStatedCycleStride;
    change.sequence %= kStatedCycleStride;
    history.last_stated_cycle =
        std::max<std::uint32_t>(history.last_stated_cycle, change.cycle_index);
  } else {
    const bool is_known =
        former &&
        former->sequence == change.sequence + former->cycle_index * modulus;
    change.cycle_index = std::min<std::uint32_t>(
        is_known ? former->cycle_index : history.last_stated_cycle,
        (std::numeric_limits<std::uint32_t>::max() - change.sequence) /
            modulus);
  }
  history.max_received_sequence = std::max(
      history.max_received_sequence, std::min(change.sequence, modulus - 1));
  if (change.sequence < modulus)
    history.max_sequence = std::max(
        history.max_sequence, change.sequence + change.cycle_index * modulus);
  change.sequence += change.cycle_index * modulus;
  step.upsert_record<OrderHistoryRecord>() = history;
  if (!former || !change.extent.has_stated_cycle) return change;
  if (former->cycle_index > change.cycle_index &&
      has_order_fingerprint(step.get_view(), change.id, change.sequence)) {
    ++step.upsert_record<OrderHistoryRecord>().suppressed_count;
    return std::nullopt;
  }
  if (former->cycle_index < change.cycle_index && is_job_number(change.id) &&
      former->status != OrderStatus::kPlanned) {
    OrderTable(step).erase_order(change.id);
    add_order_fingerprint(step, *former);
  }
  return change;
}

}  // namespace

bool is_job_number(const PartId& id) {
  const std::string text = id.format_text();
  return text.size() - (text.find_last_not_of("0123456789") + 1) <=
         kMaxJobNumberDigitCount;
}

bool is_id_reused(const StateView& state, const Order& order) {
  if (order.cycle_index == 0 || !is_job_number(order.id)) return false;
  const auto history = state.copy_record<OrderHistoryRecord>();
  // With stated cycles, a job number may return with another sequence.
  return history.has_stated_cycles() ||
         has_order_fingerprint(state, order.id,
                               order.sequence - history.get_modulus());
}

std::optional<OrderChange> unwrap_sequence(Step& step, OrderChange change) {
  if (change.extent.has_stated_cycle ||
      step.get_view().copy_record<OrderHistoryRecord>().has_stated_cycles())
    return apply_stated_cycle(step, change);
  OrderHistoryRecord history = compute_order_history(step.get_view(), change);
  if (const std::uint32_t modulus = history.get_modulus(); modulus != 0) {
    const bool is_isolated = change.sequence >= modulus;
    change.cycle_index = assign_cycle(step, history, change);
    change.sequence += change.cycle_index * modulus;
    if (!is_isolated)
      history.max_sequence = std::max(history.max_sequence, change.sequence);
  }
  // assign_cycle may have added a fingerprint.
  const auto stored = step.get_view().copy_record<OrderHistoryRecord>();
  history.forgotten = stored.forgotten;
  history.pages = stored.pages;
  if (history != stored) step.upsert_record<OrderHistoryRecord>() = history;
  return change;
}

}  // namespace twinwarp::plant
