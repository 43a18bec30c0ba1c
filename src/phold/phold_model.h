#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "kernel/model.h"
#include "kernel/time_warp_engine.h"

namespace twinwarp {

struct PholdParameters {
  ObjectIndex object_count = 61440;
  std::uint32_t events_per_object = 1;
  // The probability that an event goes to a uniformly chosen object instead of
  // to its sender.
  double remote_probability = 0.1;
  Duration lookahead = kSecond / 10;
  std::uint64_t seed = 1;
};

// The PHOLD benchmark (Fujimoto, 1990). Each event sends one event, delayed by
// the lookahead plus an exponential variate with a mean of one second.
class PholdModel final : public Model {
 public:
  explicit PholdModel(const PholdParameters& parameters)
      : parameters_(parameters) {}

  ObjectIndex get_object_count() const override {
    return parameters_.object_count;
  }
  ObjectIndex get_reading_receiver(SensorIndex sensor) const override {
    return sensor % parameters_.object_count;
  }
  void initialize_object(EventContext& context) const override;
  void handle_event(const Event& event, EventContext& context) const override;

  // Returns the worker of each object, in equal contiguous blocks.
  std::vector<WorkerIndex> partition_objects(std::size_t worker_count) const;

 private:
  Duration draw_delay(std::uint64_t random_bits) const;

  PholdParameters parameters_;
};

}  // namespace twinwarp
