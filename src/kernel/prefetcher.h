#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "kernel/event_queue.h"
#include "kernel/huge_page_vector.h"
#include "kernel/model.h"

namespace twinwarp {

// Loads into the cache what an engine's next events will access. It works in
// stages, each of which reads only addresses that the preceding one loaded.
// See journal/prefetching.md.
class Prefetcher {
 public:
  // The engine's index of an object is its position in `states`.
  Prefetcher(const Model& model, std::span<const ObjectState> states);

  // Call before `first` is popped. Each Object has a StateBuffer `state`.
  // GCC 12 deletes a call of a function that only prefetches, unless inlined.
  template <typename Item, typename Object>
  [[gnu::always_inline]] void prefetch_events(const EventQueue<Item>& queue,
                                              const QueueEntry* first,
                                              const Object* objects) const {
    const std::span<const QueueEntry> run = queue.get_sorted_run();
    if (first != run.data()) return;
    if (run.size() > kEventDistance) {
      const QueueEntry& entry = run[kEventDistance];
      prefetch_bytes<sizeof(Item)>(&queue.get_item(entry));
      prefetch_addresses(entry.object, objects);
    }
    if (run.size() > kReceiverDistance) {
      const std::uint32_t receiver = run[kReceiverDistance].object;
      if (hints_.empty()) {
        return __builtin_prefetch(objects[receiver].state.get_data());
      }
      prefetch_object(receiver, objects);
      for (const std::uint32_t neighbor : hints_[receiver].neighbors) {
        __builtin_prefetch(&objects[neighbor]);
        __builtin_prefetch(&hints_[neighbor]);
      }
    }
    if (run.size() > kNeighborDistance && !hints_.empty()) {
      for (const std::uint32_t neighbor :
           hints_[run[kNeighborDistance].object].neighbors) {
        prefetch_object(neighbor, objects);
      }
    }
  }

  // Loads the constants and most of the state of an object at once.
  template <typename Object>
  [[gnu::always_inline]] void prefetch_whole_object(
      std::uint32_t index, const Object* objects) const {
    const std::string_view state =
        objects[index].state.get_bytes().substr(0, kMaxWholeStateSize);
    for (std::size_t offset = 0; offset < state.size();
         offset += kCacheLineSize) {
      __builtin_prefetch(&state[offset]);
    }
    if (!hints_.empty()) prefetch_constants(index);
  }

  // Loads what prefetch_whole_object reads.
  template <typename Object>
  [[gnu::always_inline]] void prefetch_addresses(std::uint32_t index,
                                                 const Object* objects) const {
    __builtin_prefetch(&objects[index]);
    if (!hints_.empty()) __builtin_prefetch(&hints_[index]);
  }

  // Returns AccessHint::neighbors, as the engine's indexes.
  std::array<std::uint32_t, 2> get_neighbors(std::uint32_t index) const {
    return hints_.empty() ? std::array{index, index} : hints_[index].neighbors;
  }

 private:
  static constexpr std::size_t kMaxWholeStateSize = 32 * kCacheLineSize;
  // In events of the sorted run.
  static constexpr std::size_t kEventDistance = 12;
  static constexpr std::size_t kReceiverDistance = 5;
  static constexpr std::size_t kNeighborDistance = 2;
  static constexpr std::size_t kStatePrefixSize = 5 * kCacheLineSize;

  template <typename Object>
  [[gnu::always_inline]] void prefetch_object(std::uint32_t index,
                                              const Object* objects) const {
    prefetch_bytes<kStatePrefixSize>(objects[index].state.get_data());
    prefetch_constants(index);
  }

  [[gnu::always_inline]] void prefetch_constants(std::uint32_t index) const {
#pragma GCC unroll 3
    for (const void* address : hints_[index].constants) {
      __builtin_prefetch(address);
    }
  }

  // With the engine's indexes as neighbors. Empty if the model gives no hints.
  HugePageVector<AccessHint> hints_;
};

}  // namespace twinwarp
