#include "plant/definition/distribution.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "plant/definition/names.h"
#include "plant/definition/random.h"

namespace twinwarp::plant {
namespace {

using Kind = Distribution::Kind;

constexpr std::array<std::string_view, 8> kDistributionNames = {
    "constant", "uniform",   "triangular", "exponential",
    "normal",   "lognormal", "erlang",     "weibull"};

// These bound the samples for one residual. After kMaxRenewalCount means, a
// renewal process counts as stationary.
constexpr int kMaxRejectionCount = 1024;
constexpr std::int64_t kMaxRenewalCount = 64;

// The last bit of std::log and std::exp differs between C libraries and
// processors. These series use only operations that IEEE 754 defines exactly.
double compute_log(double value) {
  int exponent = 0;
  double mantissa = std::frexp(value, &exponent);
  if (mantissa < std::numbers::sqrt2 / 2) {
    mantissa *= 2;
    --exponent;
  }
  const double ratio = (mantissa - 1) / (mantissa + 1);
  double sum = 0;
#pragma GCC unroll 9
  for (int degree = 17; degree > 0; degree -= 2) {
    sum = sum * (ratio * ratio) + 1.0 / degree;
  }
  return 2 * ratio * sum + exponent * std::numbers::ln2;
}

double compute_exp(double value) {
  const double exponent = std::floor(value * std::numbers::log2e + 0.5);
  const double remainder = value - exponent * std::numbers::ln2;
  double sum = 1;
#pragma GCC unroll 12
  for (int degree = 12; degree > 0; --degree) {
    sum = 1 + sum * remainder * (1.0 / degree);
  }
  return std::ldexp(sum, static_cast<int>(exponent));
}

// Stirling's series, after the recurrence has raised `value` to at least 16.
double compute_log_gamma(double value) {
  double product = 1;
  while (value < 16) product *= value++;
  return (value - 0.5) * compute_log(value) - value +
         compute_log(2 * std::numbers::pi) / 2 + 1 / (12 * value) -
         1 / (360 * value * value * value) - compute_log(product);
}

// Marsaglia's polar method.
double draw_standard_normal(UniformSequence& uniform) {
  while (true) {
    const double x = 2 * uniform.draw_value() - 1;
    const double y = 2 * uniform.draw_value() - 1;
    const double square = x * x + y * y;
    if (square > 0 && square < 1) {
      return x * std::sqrt(-2 * compute_log(square) / square);
    }
  }
}

// `low` and `high` are relative to the mean, so the mode is 3 - low - high.
double draw_triangular(double low, double high, double uniform) {
  const double mode = std::clamp(3 - low - high, low, high);
  const double width = high - low;
  return uniform * width < mode - low
             ? low + std::sqrt(uniform * width * (mode - low))
             : high - std::sqrt((1 - uniform) * width * (high - mode));
}

double draw_unit_mean(const Distribution& distribution,
                      UniformSequence uniform) {
  const double first = distribution.first_shape;
  const double second = distribution.second_shape;
  switch (distribution.kind) {
    case Kind::kConstant:
      break;
    case Kind::kUniform:
      return first + (second - first) * uniform.draw_value();
    case Kind::kTriangular:
      return draw_triangular(first, second, uniform.draw_value());
    case Kind::kExponential:
      return -compute_log(uniform.draw_value());
    case Kind::kNormal:
      while (true) {
        const double sample = 1 + first * draw_standard_normal(uniform);
        if (sample > 0) return sample;
      }
    case Kind::kLognormal:
      return compute_exp(first * draw_standard_normal(uniform) -
                         first * first / 2);
    case Kind::kErlang: {
      double sum = 0;
      for (int phase = 0; phase < first; ++phase) {
        sum -= compute_log(uniform.draw_value());
      }
      return sum / first;
    }
    case Kind::kWeibull:
      return compute_exp(
          compute_log(-compute_log(uniform.draw_value())) / first - second);
  }
  return 1;
}

absl::StatusOr<Kind> find_kind(std::string_view name) {
  if (const auto kind = find_name<Kind>(kDistributionNames, name)) return *kind;
  return absl::InvalidArgumentError(
      fmt::format("distribution \"{}\" is not one of {}", name,
                  fmt::join(kDistributionNames, ", ")));
}

// `arguments` are min and max, or min, mode and max.
absl::StatusOr<Distribution> create_bounded(Kind kind,
                                            std::span<const double> arguments) {
  if (!std::is_sorted(arguments.begin(), arguments.end()) ||
      arguments.back() < 1) {
    return absl::InvalidArgumentError(
        kind == Kind::kUniform ? "requires min <= max and max > 0"
                               : "requires min <= mode <= max and max > 0");
  }
  double mean = 0;
  for (const double argument : arguments) mean += argument;
  mean /= static_cast<double>(arguments.size());
  return Distribution{kind, static_cast<Duration>(std::ceil(mean)),
                      arguments.front() / mean, arguments.back() / mean};
}

}  // namespace

Duration Distribution::draw_random_sample(std::uint64_t random_bits) const {
  const double sample = static_cast<double>(mean) *
                        draw_unit_mean(*this, UniformSequence(random_bits));
  return static_cast<Duration>(
      std::clamp(sample, 1.0, static_cast<double>(kMaxDuration)));
}

std::optional<Duration> Distribution::draw_residual(
    Duration age, std::uint64_t random_bits) const {
  if (kind == Kind::kExponential) return draw_random_sample(random_bits);
  const int attempt_count = kind == Kind::kConstant ? 1 : kMaxRejectionCount;
  for (int attempt = 0; attempt < attempt_count; ++attempt) {
    const Duration sample =
        draw_sample(derive_random_bits(random_bits, attempt));
    if (sample > age) return sample - age;
  }
  return std::nullopt;
}

Duration Distribution::draw_renewal_residual(Duration elapsed,
                                             std::uint64_t random_bits) const {
  if (kind == Kind::kExponential) return draw_random_sample(random_bits);
  Duration residual =
      -(std::min(elapsed / mean, kMaxRenewalCount) * mean + elapsed % mean);
  // The indexes follow those of draw_residual, which may have rejected its own.
  for (int index = kMaxRejectionCount; residual <= 0; ++index) {
    if (index == 2 * kMaxRejectionCount) return mean - residual;
    residual += draw_sample(derive_random_bits(random_bits, index));
  }
  return residual;
}

absl::StatusOr<std::vector<std::string_view>> list_distribution_arguments(
    std::string_view name) {
  using Names = std::vector<std::string_view>;
  TWINWARP_ASSIGN_OR_RETURN(const Kind kind, find_kind(name));
  switch (kind) {
    case Kind::kUniform:
      return Names{"min", "max"};
    case Kind::kTriangular:
      return Names{"min", "mode", "max"};
    case Kind::kNormal:
    case Kind::kLognormal:
      return Names{"mean", "stddev"};
    case Kind::kErlang:
    case Kind::kWeibull:
      return Names{"mean", "shape"};
    default:
      return Names{"mean"};
  }
}

absl::StatusOr<Distribution> create_distribution(
    std::string_view name, std::span<const double> arguments) {
  TWINWARP_ASSIGN_OR_RETURN(const Kind kind, find_kind(name));
  if (*std::max_element(arguments.begin(), arguments.end()) >
      static_cast<double>(kMaxDuration)) {
    return absl::InvalidArgumentError("must not exceed 10 years");
  }
  if (kind == Kind::kUniform || kind == Kind::kTriangular) {
    return create_bounded(kind, arguments);
  }
  Distribution result{kind, static_cast<Duration>(arguments[0])};
  if (kind == Kind::kConstant) return result;
  if (result.mean <= 0) {
    return absl::InvalidArgumentError("mean must be positive");
  }
  const double second = arguments.back();
  const double variation = second / arguments[0];
  if (kind == Kind::kNormal) {
    result.first_shape = variation;
  } else if (kind == Kind::kLognormal) {
    result.first_shape = std::sqrt(compute_log(1 + variation * variation));
  } else if (kind == Kind::kErlang) {
    if (!(second >= 1 && second <= 100) || second != std::floor(second)) {
      return absl::InvalidArgumentError(
          "shape must be an integer from 1 to 100");
    }
    result.first_shape = second;
  } else if (kind == Kind::kWeibull) {
    if (!(second >= 0.1 && second <= 100)) {
      return absl::InvalidArgumentError("shape must be from 0.1 to 100");
    }
    result.first_shape = second;
    result.second_shape = compute_log_gamma(1 + 1 / second);
  }
  return result;
}

absl::StatusOr<Distribution> parse_distribution(std::string_view text) {
  const std::vector<std::string> words = absl::StrSplit(std::string(text), ' ');
  TWINWARP_ASSIGN_OR_RETURN(const auto names,
                            list_distribution_arguments(words[0]));
  if (words.size() != names.size() + 1) {
    return absl::InvalidArgumentError(fmt::format(
        "{} takes the arguments {}", words[0], fmt::join(names, ", ")));
  }
  std::vector<double> arguments(names.size());
  for (std::size_t index = 0; index < names.size(); ++index) {
    const std::string& word = words[index + 1];
    if (names[index] != "shape") {
      TWINWARP_ASSIGN_OR_RETURN(arguments[index], parse_duration(word));
    } else if (!absl::SimpleAtod(word, &arguments[index])) {
      return absl::InvalidArgumentError(
          fmt::format("shape \"{}\" is not a number", word));
    }
  }
  return create_distribution(words[0], arguments);
}

std::string_view get_distribution_name(const Distribution& distribution) {
  return kDistributionNames[static_cast<std::size_t>(distribution.kind)];
}

}  // namespace twinwarp::plant
