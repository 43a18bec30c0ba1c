#pragma once

#include <Random123/philox.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "kernel/event.h"

namespace twinwarp::plant {

// Each object has an independent stream for each purpose, so a draw for one
// purpose never shifts another's.
enum class Purpose : std::uint32_t {
  kProcessTime,
  kFailure,
  kRepair,
  kRouting,
  kVerdict,
  kVariant,
  kColor,
  kInitialProgress,
  kRetryDelay,
  kMoment,
  kResidualFailure,
  kResidualRepair,
  kForecastFailure,
  kFailureFactors,
};

// Returns element `counter` of a stream.
inline std::uint64_t draw_random_bits(std::uint64_t seed, ObjectIndex object,
                                      Purpose purpose, std::uint64_t counter) {
  const std::uint64_t stream =
      std::uint64_t{object} << 32 | static_cast<std::uint32_t>(purpose);
  return r123::Philox2x64()({{counter, stream}}, {{seed}})[0];
}

// Expands one draw into independent ones.
inline std::uint64_t derive_random_bits(std::uint64_t random_bits,
                                        std::uint64_t index) {
  return r123::Philox2x64()({{index, 1}}, {{random_bits}})[0];
}

// Returns a value in the open interval (0, 1).
inline double convert_to_uniform(std::uint64_t random_bits) {
  return (static_cast<double>(random_bits >> 12) + 0.5) * 0x1p-52;
}

// Expands one draw into as many uniform values as a sample needs.
class UniformSequence {
 public:
  explicit UniformSequence(std::uint64_t random_bits) : bits_(random_bits) {}

  double draw_value() {
    const std::uint64_t index = count_++;
    return convert_to_uniform(
        index == 0 ? bits_ : r123::Philox2x64()({{index, 0}}, {{bits_}})[0]);
  }

 private:
  std::uint64_t bits_;
  std::uint64_t count_ = 0;
};

// Returns an index with probability proportional to its weight, or 0 if no
// weight is positive.
inline std::size_t select_by_weight(std::span<const double> weights,
                                    std::uint64_t random_bits) {
  double total = 0;
  for (const double weight : weights) total += weight;
  const double threshold = total * convert_to_uniform(random_bits);
  double sum = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    sum += weights[index];
    if (threshold < sum) return index;
  }
  return 0;
}

}  // namespace twinwarp::plant
