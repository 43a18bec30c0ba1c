#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace twinwarp::plant {

// The longest duration in a plant, and the upper bound of every sample.
inline constexpr Duration kMaxDuration = kHour * 24 * 3650;

// A distribution of durations: `mean` times a random variable with mean 1.
struct Distribution {
  enum class Kind : std::uint64_t {
    kConstant,
    kUniform,
    kTriangular,
    kExponential,
    kNormal,
    kLognormal,
    kErlang,
    kWeibull,
  };

  // Maps 64 random bits to a duration, identically on every platform. The
  // result is positive if `mean` is.
  Duration draw_sample(std::uint64_t random_bits) const {
    return kind == Kind::kConstant ? mean : draw_random_sample(random_bits);
  }
  Duration draw_random_sample(std::uint64_t random_bits) const;
  // Returns the remainder of a duration that has lasted for `age`, or nothing
  // if samples practically never exceed `age`.
  std::optional<Duration> draw_residual(Duration age,
                                        std::uint64_t random_bits) const;
  // Returns the time until the next event of a renewal process whose last known
  // event was `elapsed` ago. Requires: mean > 0.
  Duration draw_renewal_residual(Duration elapsed,
                                 std::uint64_t random_bits) const;

  auto operator<=>(const Distribution&) const = default;

  Kind kind = Kind::kConstant;
  Duration mean = 0;
  // Derived from the arguments by create_distribution; depends on `kind`.
  double first_shape = 0;
  double second_shape = 0;
};

// Returns the argument names of the distribution called `name`, such as "min"
// and "max". "shape" is a number; all other arguments are durations.
absl::StatusOr<std::vector<std::string_view>> list_distribution_arguments(
    std::string_view name);

// `arguments` follow list_distribution_arguments; durations are nanoseconds.
absl::StatusOr<Distribution> create_distribution(
    std::string_view name, std::span<const double> arguments);

// Parses a name followed by its arguments, such as "uniform 50s 60s".
absl::StatusOr<Distribution> parse_distribution(std::string_view text);

std::string_view get_distribution_name(const Distribution& distribution);

}  // namespace twinwarp::plant
