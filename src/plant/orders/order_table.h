#pragma once

#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// Calls visit(order) for each order of a source, in no particular order.
template <typename Visitor>
void visit_orders(const StateView& state, Visitor visit) {
  const auto visit_if_used = [&](const Order& order) {
    if (order.status != OrderStatus::kNone) visit(order);
  };
  state.visit_records<OrderBlockRecord>([&](std::uint32_t,
                                            const OrderBlockRecord& block) {
    for (const OrderBlockRecord::Entry& entry : block.orders) {
      visit_if_used({entry.id, entry.end_time, entry.sequence, entry.variant,
                     entry.color, entry.status, entry.overtaken_count});
    }
  });
  state.visit_records<OrderEntry>(
      [&](std::uint32_t entry_count, const OrderEntry& first) {
        std::ranges::for_each(std::span(&first, entry_count), visit_if_used,
                              &OrderEntry::order);
      });
}

// Calls visit(order, due_time) for each order, with 0 for no due time.
void visit_orders_with_due_times(
    const StateView& state, absl::FunctionRef<void(const Order&, Time)> visit);

// The orders in the state of a source: a hash table by ID with linear probing,
// and two tournament trees over its entries. An operation takes amortized
// logarithmic time for each order that it affects. Like a reference into the
// state, an instance is invalid once other code adds or erases a record or
// appends a slot.
class OrderTable {
 public:
  // Creates the table if the state has none, from its OrderBlockRecords.
  explicit OrderTable(Step& step);

  std::size_t count_planned_orders() const;
  // Counts those that are started or skipped.
  std::size_t count_ended_orders() const;

  std::optional<Order> find_order(const PartId& id) const;
  // Returns 0 without such an order, or without its due time.
  Time find_due_time(const PartId& id) const;
  std::optional<Order> find_first_planned_order() const;
  std::optional<Order> find_oldest_ended_order() const;
  std::vector<Order> list_planned_orders_before(std::uint32_t sequence) const;

  // Adds `order`, or replaces the one with its ID.
  void store_order(const Order& order);
  void erase_order(const PartId& id);
  // Does nothing without such an order. A `due_time` of 0 removes it.
  void set_due_time(const PartId& id, Time due_time);

 private:
  enum Tree : std::uint8_t { kPlannedTree, kEndedTree };

  const OrderEntry& get_entry(std::uint32_t index) const;
  std::uint32_t get_home_index(const PartId& id) const;
  // Returns the entry that has `id`, or else the empty one that would get it.
  std::uint32_t find_index(const PartId& id) const;
  // Node 1 is the root, and node `capacity + index` is the leaf of an entry.
  // Returns the leaf of the first order under `node`, or 0 if there is none.
  std::uint32_t get_first_leaf(Tree tree, std::uint32_t node) const;
  const Order& get_leaf_order(std::uint32_t leaf) const;
  std::optional<Order> find_first_order(Tree tree) const;
  void update_tree(Tree tree, std::uint32_t leaf);
  void assign_entry(std::uint32_t index, const Order& order);
  Time get_due_time(std::uint32_t index) const;
  void assign_due_time(std::uint32_t index, Time due_time);
  void rebuild_table(bool has_due_times);

  Step& step_;
  const OrderTableRecord* header_;
};

}  // namespace twinwarp::plant
