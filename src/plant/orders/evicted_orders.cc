#include "plant/orders/evicted_orders.h"

#include <algorithm>

namespace twinwarp::plant {
namespace {

constexpr std::size_t kFingerprintsPerPage = 3125;
// One page is being filled.
static_assert(kFingerprintPageCount ==
              kEvictedOrderCount / kFingerprintsPerPage + 1);
static_assert(kEvictedOrderCount % kFingerprintsPerPage == 0 &&
              kFingerprintsPerPage < OrderFingerprintRecord::kCapacity);

// An entry is the high bits of a fingerprint, the variant and the color.
// One of model version 5 or earlier is a whole fingerprint.
constexpr int kAttributeBitCount = 16;

std::uint64_t compute_order_fingerprint(const PartId& id,
                                        std::uint32_t sequence) {
  return std::max<std::uint64_t>(
      draw_random_bits(id.high, sequence, Purpose::kRouting, id.low),
      1 << kAttributeBitCount);
}

// Returns the entry that has `fingerprint`, or else the empty one that would
// get it.
const std::uint64_t* find_fingerprint_entry(const OrderFingerprintRecord& page,
                                            std::uint64_t fingerprint) {
  for (std::uint64_t index = fingerprint;; ++index) {
    const std::uint64_t& entry =
        page.fingerprints[index % OrderFingerprintRecord::kCapacity];
    if (entry == 0 || (entry ^ fingerprint) >> kAttributeBitCount == 0)
      return &entry;
  }
}

}  // namespace

std::optional<Order> find_evicted_order(const StateView& state,
                                        const PartId& id,
                                        std::uint32_t sequence) {
  const std::uint64_t fingerprint = compute_order_fingerprint(id, sequence);
  std::uint64_t entry = 0;
  state.search_records<OrderFingerprintRecord>(
      [&](std::uint32_t, const OrderFingerprintRecord& page) {
        entry = *find_fingerprint_entry(page, fingerprint);
        return entry != 0;
      });
  if (entry == 0) return std::nullopt;
  Order order = {.id = id, .sequence = sequence};
  if (entry != fingerprint) {
    order.variant = static_cast<std::uint8_t>(entry >> 8);
    order.color = static_cast<std::uint8_t>(entry);
  }
  return order;
}

bool is_sequence_forgotten(const StateView& state, std::uint32_t sequence) {
  const auto history = state.copy_record<OrderHistoryRecord>();
  return sequence >= history.forgotten.min &&
         sequence <= history.forgotten.max &&
         sequence <
             std::ranges::min(history.pages, {}, &SequenceRange::min).min;
}

void add_order_fingerprint(Step& step, Order order) {
  const PartId id = order.id;
  const std::uint32_t sequence = order.sequence;
  if (has_order_fingerprint(step.get_view(), id, sequence)) return;
  const std::uint64_t count =
      step.upsert_record<OrderFingerprintCountRecord>().added_count++;
  const std::uint32_t key =
      count / kFingerprintsPerPage % kFingerprintPageCount;
  if (count % kFingerprintsPerPage == 0) {
    step.upsert_record<OrderFingerprintRecord>(key).fingerprints.fill(0);
    auto& history = step.upsert_record<OrderHistoryRecord>();
    history.forgotten.add_range(std::exchange(history.pages[key], {}));
  }
  step.upsert_record<OrderHistoryRecord>().pages[key].add_range(
      {sequence, sequence});
  const std::uint64_t fingerprint = compute_order_fingerprint(id, sequence);
  step.modify_record(find_fingerprint_entry(
      *step.get_view().find_record<OrderFingerprintRecord>(key), fingerprint)) =
      fingerprint >> kAttributeBitCount << kAttributeBitCount |
      order.variant << 8 | order.color;
}

}  // namespace twinwarp::plant
