#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <string_view>

namespace twinwarp {

enum class MemoryConsumer : std::uint8_t {
  kTails,
  kAdmissionQueue,
  kEngine,
  kSendQueues,
  kHttpBodies,
  kQueries,
  kWhatIfs,
};
inline constexpr auto kMemoryConsumerNames = std::to_array<std::string_view>(
    {"tails", "admission_queue", "engine", "send_queues", "http_bodies",
     "queries", "what_ifs"});

// A node's memory_budget. Each consumer reports what it uses, and may use what
// the others leave. Not thread-safe.
class MemoryAccount {
 public:
  explicit MemoryAccount(std::size_t budget_bytes)
      : budget_bytes_(budget_bytes) {}

  void set_usage(MemoryConsumer consumer, std::size_t bytes) {
    usages_[static_cast<std::size_t>(consumer)] = bytes;
  }
  std::size_t get_usage(MemoryConsumer consumer) const {
    return usages_[static_cast<std::size_t>(consumer)];
  }
  // Indexed like kMemoryConsumerNames.
  const auto& get_usages() const { return usages_; }
  std::size_t get_budget_bytes() const { return budget_bytes_; }

  // Whether work that can wait may take `bytes` more. The last quarter of the
  // budget is for the work that advances the commit point and so frees memory.
  bool has_room(std::size_t bytes = 0) const {
    return get_estimated_bytes() + bytes <= get_room_limit();
  }
  // The most `bytes` for which has_room holds, or 0.
  std::size_t get_room_bytes() const {
    return has_room() ? get_room_limit() - get_estimated_bytes() : 0;
  }
  bool is_exhausted() const { return get_used_bytes() > budget_bytes_; }

  // Whether the heap nears the budget, with the memory that no consumer
  // reports.
  bool has_heap_pressure() const { return has_heap_pressure_; }
  void set_heap_pressure(bool has_pressure) {
    has_heap_pressure_ = has_pressure;
  }
  // An estimate of that memory. It delays the work that can wait, but never
  // makes the account exhausted: no consumer could free it.
  void set_unreported_bytes(std::size_t bytes) { unreported_bytes_ = bytes; }

 private:
  std::size_t get_room_limit() const { return budget_bytes_ / 4 * 3; }
  std::size_t get_used_bytes() const {
    return std::reduce(usages_.begin(), usages_.end());
  }
  std::size_t get_estimated_bytes() const {
    return get_used_bytes() + unreported_bytes_;
  }

  const std::size_t budget_bytes_;
  std::array<std::size_t, kMemoryConsumerNames.size()> usages_{};
  bool has_heap_pressure_ = false;
  std::size_t unreported_bytes_ = 0;
};

}  // namespace twinwarp
