#include "loadgen/gateway_queue.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace twinwarp {

Duration DelayDistribution::draw_delay(std::mt19937_64& random) const {
  if (median == 0) return 0;
  constexpr double kNormalP999 = 3.090232306167813;
  const double normal = std::normal_distribution<double>()(random);
  const bool is_tail = normal > kNormalP999;
  const auto lower = static_cast<double>(is_tail ? p999 : median);
  const auto upper = static_cast<double>(is_tail ? maximum : p999);
  const double exponent = is_tail ? std::uniform_real_distribution<>()(random)
                                  : normal / kNormalP999;
  return static_cast<Duration>(lower * std::pow(upper / lower, exponent));
}

std::uint32_t get_default_gateway_count(
    const plant::PlantDefinition& definition) {
  constexpr std::uint32_t kObjectsPerGateway = 750;
  constexpr std::uint32_t kSmallPlantGatewayCount = 4;
  return std::max(static_cast<std::uint32_t>(definition.objects.size()) /
                      kObjectsPerGateway,
                  std::min(kSmallPlantGatewayCount, definition.lp_count));
}

std::vector<std::uint32_t> assign_gateways(
    const plant::PlantDefinition& definition, std::uint32_t gateway_count) {
  const auto& objects = definition.objects;
  std::vector<ObjectIndex> order(objects.size());
  std::iota(order.begin(), order.end(), 0);
  std::stable_sort(order.begin(), order.end(),
                   [&](ObjectIndex left, ObjectIndex right) {
                     return objects[left].lp < objects[right].lp;
                   });
  std::vector<std::uint32_t> gateways(objects.size());
  for (std::uint64_t rank = 0; rank < order.size(); ++rank) {
    const std::uint64_t lp = objects[order[rank]].lp;
    gateways[order[rank]] = gateway_count <= definition.lp_count
                                ? lp * gateway_count / definition.lp_count
                                : rank * gateway_count / order.size();
  }
  return gateways;
}

std::vector<GatewayQueue::Entry> GatewayQueue::take_arrived(Time time) {
  const auto first_arrived = std::partition(
      entries_.begin(), entries_.end(),
      [time](const Entry& entry) { return entry.arrival_time > time; });
  std::vector<Entry> arrived(first_arrived, entries_.end());
  entries_.erase(first_arrived, entries_.end());
  std::sort(arrived.begin(), arrived.end(),
            [](const Entry& left, const Entry& right) {
              return left.arrival_time != right.arrival_time
                         ? left.arrival_time < right.arrival_time
                         : ReadingOrder()(left.reading, right.reading);
            });
  return arrived;
}

}  // namespace twinwarp
