#include "phold/phold_model.h"

#include <cmath>

namespace twinwarp {
namespace {

// The counter-based SplitMix64 generator (Steele, Lea and Flood, 2014).
std::uint64_t draw_bits(std::uint64_t& counter) {
  std::uint64_t bits = counter += 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

}  // namespace

void PholdModel::initialize_object(EventContext& context) const {
  context.resize_state(sizeof(std::uint64_t));
  std::uint64_t seed = parameters_.seed;
  seed = draw_bits(seed) + context.get_object();
  auto& counter = context.modify_state<std::uint64_t>();
  counter = draw_bits(seed);
  for (std::uint32_t index = 0; index < parameters_.events_per_object;
       ++index) {
    // An initial event needs a positive delay.
    context.send_event(context.get_object(), 1 + draw_delay(draw_bits(counter)),
                       {});
  }
}

void PholdModel::handle_event(const Event& /*event*/,
                              EventContext& context) const {
  auto& counter = context.modify_state<std::uint64_t>();
  const std::uint64_t bits = draw_bits(counter);
  const bool is_remote = static_cast<std::uint32_t>(bits) <
                         parameters_.remote_probability * 0x1p32;
  const auto random_object =
      static_cast<ObjectIndex>(((bits >> 32) * parameters_.object_count) >> 32);
  context.send_event(is_remote ? random_object : context.get_object(),
                     draw_delay(draw_bits(counter)), {});
}

// std::log, which other engines' PHOLD models also call, may differ between
// platforms. That is acceptable only because no PHOLD history is stored.
Duration PholdModel::draw_delay(std::uint64_t random_bits) const {
  const double uniform = static_cast<double>((random_bits >> 11) + 1) * 0x1p-53;
  return parameters_.lookahead +
         static_cast<Duration>(-std::log(uniform) * kSecond);
}

std::vector<WorkerIndex> PholdModel::partition_objects(
    std::size_t worker_count) const {
  std::vector<WorkerIndex> owners(parameters_.object_count);
  for (std::size_t object = 0; object < owners.size(); ++object) {
    owners[object] =
        static_cast<WorkerIndex>(object * worker_count / owners.size());
  }
  return owners;
}

}  // namespace twinwarp
