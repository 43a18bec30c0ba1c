#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "kernel/reading.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// The sensor-to-gateway delay: lognormal up to its 99.9th percentile, and
// log-uniform from there to its maximum. A median of 0 means no delay.
struct DelayDistribution {
  Duration draw_delay(std::mt19937_64& random) const;

  Duration median = 10 * kMillisecond;
  Duration p999 = 80 * kMillisecond;
  Duration maximum = kSecond;
};

// Returns 80 for the reference plant, and a count in proportion for others.
std::uint32_t get_default_gateway_count(
    const plant::PlantDefinition& definition);

// Returns the gateway of each object. A gateway owns consecutive LPs, or a part
// of one, so that its readings go to few nodes.
std::vector<std::uint32_t> assign_gateways(
    const plant::PlantDefinition& definition, std::uint32_t gateway_count);

// The readings that are on their way from sensors to one gateway.
class GatewayQueue {
 public:
  struct Entry {
    Reading reading;
    Time arrival_time = 0;
    bool is_duplicate = false;
  };

  void add_entry(const Entry& entry) { entries_.push_back(entry); }

  // Removes and returns the entries that have arrived at `time`, in order of
  // arrival.
  std::vector<Entry> take_arrived(Time time);

 private:
  std::vector<Entry> entries_;
};

}  // namespace twinwarp
