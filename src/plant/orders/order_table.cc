#include "plant/orders/order_table.h"

#include <bit>
#include <tuple>

namespace twinwarp::plant {
namespace {

constexpr std::uint32_t kMinOrderCapacity = 64;
// RecordHeader::size has 16 bits.
constexpr std::uint32_t kOrdersPerPage = 1024;

std::uint32_t get_min_capacity(std::uint32_t order_count) {
  return std::max(order_count + order_count / 5, kMinOrderCapacity);
}

template <typename Record>
std::vector<std::size_t> list_record_offsets(const Step& step) {
  std::vector<std::size_t> offsets;
  step.get_view().visit_records<Record>([&](auto, const Record& record) {
    offsets.push_back(step.get_view().get_offset(&record));
  });
  return offsets;
}

// The pages of each array follow `header` without a gap.
template <typename Element>
const Element& get_array_element(const OrderTableRecord& header,
                                 std::size_t array_offset,
                                 std::uint32_t index) {
  return *reinterpret_cast<const Element*>(
      reinterpret_cast<const std::byte*>(&header + 1) + array_offset +
      (index / kOrdersPerPage + 1) * sizeof(RecordHeader) +
      index * sizeof(Element));
}

// Requires: header.has_due_times.
const OrderDueTime& get_due_element(const OrderTableRecord& header,
                                    std::uint32_t index) {
  const std::size_t page_count = std::max(header.capacity / kOrdersPerPage, 1U);
  return get_array_element<OrderDueTime>(
      header,
      page_count * sizeof(RecordHeader) + header.capacity * sizeof(OrderEntry),
      index);
}

template <typename Element>
void append_pages(Step& step, std::uint32_t capacity) {
  for (std::uint32_t index = 0; index < capacity; index += kOrdersPerPage)
    step.append_array_record<Element>(std::min(capacity, kOrdersPerPage));
}

}  // namespace

void visit_orders_with_due_times(
    const StateView& state, absl::FunctionRef<void(const Order&, Time)> visit) {
  const auto* const header = state.find_record<OrderTableRecord>();
  if (header == nullptr || !header->has_due_times)
    return visit_orders(state, [&](const Order& order) { visit(order, 0); });
  for (std::uint32_t index = 0; index < header->capacity; ++index) {
    const Order& order = get_array_element<OrderEntry>(*header, 0, index).order;
    if (order.status != OrderStatus::kNone)
      visit(order, get_due_element(*header, index).time);
  }
}

OrderTable::OrderTable(Step& step)
    : step_(step), header_(step.get_view().find_record<OrderTableRecord>()) {
  if (header_ == nullptr) rebuild_table(false);
}

std::size_t OrderTable::count_planned_orders() const {
  return header_->planned_count;
}

std::size_t OrderTable::count_ended_orders() const {
  return header_->order_count - header_->planned_count;
}

std::optional<Order> OrderTable::find_order(const PartId& id) const {
  const Order& order = get_entry(find_index(id)).order;
  if (order.status == OrderStatus::kNone) return std::nullopt;
  return order;
}

std::optional<Order> OrderTable::find_first_planned_order() const {
  return find_first_order(kPlannedTree);
}

std::optional<Order> OrderTable::find_oldest_ended_order() const {
  return find_first_order(kEndedTree);
}

std::vector<Order> OrderTable::list_planned_orders_before(
    std::uint32_t sequence) const {
  std::vector<Order> orders;
  for (std::vector<std::uint32_t> nodes = {1}; !nodes.empty();) {
    const std::uint32_t node = nodes.back();
    nodes.pop_back();
    const std::uint32_t leaf = get_first_leaf(kPlannedTree, node);
    if (leaf == 0 || get_leaf_order(leaf).sequence >= sequence) continue;
    if (leaf == node) {
      orders.push_back(get_leaf_order(leaf));
    } else {
      nodes.push_back(2 * node);
      nodes.push_back(2 * node + 1);
    }
  }
  return orders;
}

void OrderTable::store_order(const Order& order) {
  assign_entry(find_index(order.id), order);
  if (get_min_capacity(header_->order_count) > header_->capacity) {
    rebuild_table(header_->has_due_times);
  }
}

// Each later order of the probe sequence fills the gap if a search for it
// passes there.
void OrderTable::erase_order(const PartId& id) {
  const std::uint32_t mask = header_->capacity - 1;
  std::uint32_t gap = find_index(id);
  for (std::uint32_t index = (gap + 1) & mask;
       get_entry(index).order.status != OrderStatus::kNone;
       index = (index + 1) & mask) {
    const Order& order = get_entry(index).order;
    if (((index - get_home_index(order.id)) & mask) >= ((index - gap) & mask)) {
      assign_due_time(gap, get_due_time(index));
      assign_entry(std::exchange(gap, index), order);
    }
  }
  assign_due_time(gap, 0);
  assign_entry(gap, {});
}

void OrderTable::set_due_time(const PartId& id, Time due_time) {
  if (!find_order(id)) return;
  if (due_time != 0 && !header_->has_due_times) rebuild_table(true);
  assign_due_time(find_index(id), due_time);
}

Time OrderTable::find_due_time(const PartId& id) const {
  return find_order(id) ? get_due_time(find_index(id)) : 0;
}

Time OrderTable::get_due_time(std::uint32_t index) const {
  return header_->has_due_times ? get_due_element(*header_, index).time : 0;
}

void OrderTable::assign_due_time(std::uint32_t index, Time due_time) {
  if (due_time != get_due_time(index))
    step_.modify_record(&get_due_element(*header_, index)).time = due_time;
}

const OrderEntry& OrderTable::get_entry(std::uint32_t index) const {
  return get_array_element<OrderEntry>(*header_, 0, index);
}

std::uint32_t OrderTable::get_home_index(const PartId& id) const {
  return draw_random_bits(id.high, 0, Purpose::kRouting, id.low) &
         (header_->capacity - 1);
}

std::uint32_t OrderTable::find_index(const PartId& id) const {
  for (std::uint32_t index = get_home_index(id);;
       index = (index + 1) & (header_->capacity - 1)) {
    const Order& order = get_entry(index).order;
    if (order.status == OrderStatus::kNone || order.id == id) return index;
  }
}

std::uint32_t OrderTable::get_first_leaf(Tree tree, std::uint32_t node) const {
  if (node < header_->capacity) return get_entry(node).first_leaves[tree];
  const OrderStatus status = get_leaf_order(node).status;
  const bool is_in_tree = tree == kPlannedTree ? status == OrderStatus::kPlanned
                                               : status > OrderStatus::kPlanned;
  return is_in_tree ? node : 0;
}

const Order& OrderTable::get_leaf_order(std::uint32_t leaf) const {
  return get_entry(leaf - header_->capacity).order;
}

std::optional<Order> OrderTable::find_first_order(Tree tree) const {
  const std::uint32_t leaf = get_first_leaf(tree, 1);
  if (leaf == 0) return std::nullopt;
  return get_leaf_order(leaf);
}

void OrderTable::update_tree(Tree tree, std::uint32_t leaf) {
  const auto get_key = [&](std::uint32_t other) {
    const Order& order = get_leaf_order(other);
    return std::tuple(tree == kEndedTree ? order.end_time : 0,
                      order.get_rank());
  };
  for (std::uint32_t node = leaf / 2; node > 0; node /= 2) {
    const std::uint32_t left = get_first_leaf(tree, 2 * node);
    const std::uint32_t right = get_first_leaf(tree, 2 * node + 1);
    const std::uint32_t first =
        left == 0 || (right != 0 && get_key(right) < get_key(left)) ? right
                                                                    : left;
    if (first != get_first_leaf(tree, node)) {
      step_.modify_record(&get_entry(node).first_leaves)[tree] = first;
    } else if (first != leaf) {
      return;
    }
  }
}

void OrderTable::assign_entry(std::uint32_t index, const Order& order) {
  const OrderStatus former =
      std::exchange(step_.modify_record(&get_entry(index).order), order).status;
  OrderTableRecord& header = step_.modify_record(header_);
  if (former == OrderStatus::kNone) ++header.order_count;
  if (order.status == OrderStatus::kNone) --header.order_count;
  if (order.status == OrderStatus::kPlanned) ++header.planned_count;
  if (former == OrderStatus::kPlanned) --header.planned_count;
  update_tree(kPlannedTree, header.capacity + index);
  update_tree(kEndedTree, header.capacity + index);
}

void OrderTable::rebuild_table(bool has_due_times) {
  std::vector<std::pair<Order, Time>> orders;
  visit_orders_with_due_times(step_.get_view(),
                              [&](const Order& order, Time due_time) {
                                orders.emplace_back(order, due_time);
                              });
  // One erasure, because each moves the records after the table.
  if (header_ != nullptr) {
    step_.erase_record_range(
        step_.get_view().get_offset(header_),
        header_->has_due_times ? list_record_offsets<OrderDueTime>(step_).back()
                               : list_record_offsets<OrderEntry>(step_).back());
  }
  // Starts with the last one, so that no erasure moves the others.
  for (auto offsets = list_record_offsets<OrderBlockRecord>(step_);
       !offsets.empty(); offsets.pop_back()) {
    step_.erase_record_at(offsets.back());
  }

  const std::uint32_t capacity = std::bit_ceil(get_min_capacity(orders.size()));
  step_.append_record(
      OrderTableRecord{.capacity = capacity, .has_due_times = has_due_times});
  append_pages<OrderEntry>(step_, capacity);
  if (has_due_times) append_pages<OrderDueTime>(step_, capacity);
  header_ = step_.get_view().find_record<OrderTableRecord>();
  for (const auto& [order, due_time] : orders) {
    const std::uint32_t index = find_index(order.id);
    assign_entry(index, order);
    assign_due_time(index, due_time);
  }
}

}  // namespace twinwarp::plant
