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

std::uint64_t compute_order_fingerprint(const PartId& id,
                                        std::uint32_t sequence) {
  return std::max<std::uint64_t>(
      draw_random_bits(id.high, sequence, Purpose::kRouting, id.low), 1);
}

// Returns the entry that has `fingerprint`, or else the empty one that would
// get it.
const std::uint64_t* find_fingerprint_entry(const OrderFingerprintRecord& page,
                                            std::uint64_t fingerprint) {
  for (std::uint64_t index = fingerprint;; ++index) {
    const std::uint64_t& entry =
        page.fingerprints[index % OrderFingerprintRecord::kCapacity];
    if (entry == 0 || entry == fingerprint) return &entry;
  }
}

}  // namespace

bool has_order_fingerprint(const StateView& state, const PartId& id,
                           std::uint32_t sequence) {
  const std::uint64_t fingerprint = compute_order_fingerprint(id, sequence);
  return state.search_records<OrderFingerprintRecord>(
             [&](std::uint32_t, const OrderFingerprintRecord& page) {
               return *find_fingerprint_entry(page, fingerprint) != 0;
             }) != nullptr;
}

bool is_sequence_forgotten(const StateView& state, std::uint32_t sequence) {
  const auto history = state.copy_record<OrderHistoryRecord>();
  return sequence >= history.forgotten.min &&
         sequence <= history.forgotten.max &&
         sequence <
             std::ranges::min(history.pages, {}, &SequenceRange::min).min;
}

void add_order_fingerprint(Step& step, PartId id, std::uint32_t sequence) {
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
      fingerprint;
}

}  // namespace twinwarp::plant
