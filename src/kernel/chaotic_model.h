#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <vector>

#include "kernel/model.h"
#include "kernel/reading.h"

namespace twinwarp {

// A model for tests, in which any error of order changes the final state. It
// has timestamp ties, zero-delay chains, timers in the far future, states that
// grow and shrink, events without effect and, rarely, handler failures.
class ChaoticModel : public Model {
 public:
  static constexpr Duration kClusterDelay = 8;

  // With a `cluster_size` that divides `object_count`, most events stay among
  // that many consecutive objects, or reach the next cluster after at least
  // kClusterDelay.
  ChaoticModel(ObjectIndex object_count, std::uint64_t seed,
               ObjectIndex cluster_size = 0)
      : object_count_(object_count), seed_(seed), cluster_size_(cluster_size) {}

  ObjectIndex get_object_count() const override { return object_count_; }
  ObjectIndex get_reading_receiver(SensorIndex sensor) const override {
    return sensor % object_count_;
  }

  void initialize_object(EventContext& context) const override {
    context.resize_state(sizeof(std::uint64_t));
    context.modify_state<std::uint64_t>() =
        mix_bits(seed_ + context.get_object());
    for (Duration delay = 1; delay <= 2; ++delay) {
      context.send_event(context.get_object(), delay,
                         Payload::encode(Token{context.get_object(), 1}));
    }
  }

  void handle_event(const Event& event, EventContext& context) const override {
    const auto token = event.is_reading() ? Token{event.index, 0}
                                          : event.payload.decode<Token>();
    const std::uint64_t hash =
        mix_bits(context.read_state<std::uint64_t>() ^
                 mix_bits(token.value + event.time + event.index));
    // Whether it has an effect depends on the state.
    if (token.is_forwarded == 0 && hash % 4 != 0) return;
    if (hash % 3 != 0) change_state(hash, context);
    // Most outputs are independent of the state, so lazy cancellation matches.
    const std::uint64_t route =
        hash % 7 == 0 ? mix_bits(hash) : mix_bits(token.value + event.time);
    if (token.is_forwarded != 0) send_token({route, 1}, context);
    if (hash % 5 == 0) send_token({mix_bits(route), 0}, context);
    if (hash % 31 == 0) context.send_event(0, kHour, {});
    if (hash % 4001 == 0) context.read_state<char>(context.get_state_size());
  }

  // Returns readings in (0, end_time], in time order.
  std::vector<Reading> create_readings(std::uint32_t count,
                                       Time end_time) const {
    std::mt19937_64 random(seed_);
    std::vector<Reading> readings;
    for (std::uint32_t sequence = 0; sequence < count; ++sequence) {
      readings.push_back({static_cast<Time>(1 + random() % end_time),
                          static_cast<SensorIndex>(random() % 100), sequence,
                          Value::from_number(sequence)});
    }
    std::sort(readings.begin(), readings.end(), ReadingOrder());
    return readings;
  }

 private:
  struct Token {
    std::uint64_t value;
    std::uint64_t is_forwarded;
  };

  static std::uint64_t mix_bits(std::uint64_t bits) {
    bits = (bits ^ (bits >> 31)) * 0x9e3779b97f4a7c15 + 1;
    return bits ^ (bits >> 29);
  }

  static void change_state(std::uint64_t hash, EventContext& context) {
    if (hash % 11 == 0) {
      context.resize_state(8 + hash / 11 % (hash % 13 == 0 ? 20000 : 50));
    }
    auto& word = context.modify_state<std::uint64_t>();
    word = hash;
    const std::size_t size = context.get_state_size();
    const auto bytes =
        context.modify_state_array<std::uint8_t>(size / 2, size - size / 2);
    bytes[hash / 3 % bytes.size()] += hash >> 32;
    word += bytes.back();
  }

  void send_token(const Token& token, EventContext& context) const {
    ObjectIndex receiver = (token.value >> 8) % object_count_;
    auto delay = static_cast<Duration>((token.value >> 40) % 3);
    if (cluster_size_ > 0 && token.value % 9973 != 0) {
      const bool leaves_cluster = token.value % 13 == 0;
      const ObjectIndex cluster =
          context.get_object() / cluster_size_ + (leaves_cluster ? 1 : 0);
      receiver =
          (cluster * cluster_size_ + receiver % cluster_size_) % object_count_;
      if (leaves_cluster) delay += kClusterDelay;
    }
    context.send_event(receiver, delay,
                       Payload::encode(Token{token.value + context.get_time(),
                                             token.is_forwarded}));
  }

  ObjectIndex object_count_;
  std::uint64_t seed_;
  ObjectIndex cluster_size_;
};

}  // namespace twinwarp
