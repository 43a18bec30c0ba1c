#include "plant/definition/event_rate.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>
#include <vector>

#include "base/status.h"
#include "plant/definition/instant_supply.h"
#include "plant/definition/parameters.h"
#include "plant/state/current_object.h"

namespace twinwarp::plant {
namespace {

constexpr double kEventsPerHandoff = 2.5;
// A failure and its repair.
constexpr double kEventsPerFailure = 2;
// Of an object that takes no time. Finite, so that sums of it can be compared.
constexpr double kUnlimitedPartRate = 1e12;

// The mean of a very wide lognormal distribution comes from samples too rare to
// rely on. `share` approximates the part of it that is below the 99.9%
// quantile, with operations that are exact on every platform.
double convert_to_rate(const Distribution& interval) {
  const double excess = interval.kind == Distribution::Kind::kLognormal
                            ? std::max(interval.first_shape - 3, 0.0)
                            : 0;
  const double share = std::ldexp(1, -static_cast<int>(excess * excess));
  return kSecond / std::max(share * static_cast<double>(interval.mean), 1.0);
}

double get_own_part_rate(const Parameters& parameters) {
  return parameters.process_time.mean == 0
             ? kUnlimitedPartRate
             : std::max<double>(parameters.capacity, parameters.batch_size) *
                   convert_to_rate(parameters.process_time);
}

// Leaves out the repair time, so that no change of it needs a check.
double get_failure_rate(const Parameters& parameters) {
  return parameters.mtbf.mean == 0 ? 0 : convert_to_rate(parameters.mtbf);
}

const Parameters& get_effective_parameters(const ObjectDefinition& object,
                                           const ParameterOverride& changed) {
  return changed.is_removed && !object.is_avoidable ? kBypassParameters
                                                    : changed.parameters;
}

std::vector<const Parameters*> list_parameters(
    const PlantDefinition& plant, const ParameterOverrides& overrides) {
  std::vector<const Parameters*> parameters;
  parameters.reserve(plant.objects.size());
  for (const ObjectDefinition& object : plant.objects)
    parameters.push_back(&object.parameters);
  for (const auto& [index, changed] : overrides) {
    parameters[index] =
        &get_effective_parameters(plant.objects[index], changed);
  }
  return parameters;
}

absl::Status check_instant_supplies(
    const PlantDefinition& plant,
    const std::vector<const Parameters*>& parameters) {
  const auto supplies = bound_instant_supplies(
      plant, [&](ObjectIndex index) -> const Parameters& {
        return *parameters[index];
      });
  for (ObjectIndex index = 0; index < supplies.size(); ++index) {
    if (plant.objects[index].type == ObjectType::kSource &&
        supplies[index] > kMaxInstantSupply) {
      return absl::InvalidArgumentError(fmt::format(
          "source \"{}\" would supply more than {} parts in zero time; give it "
          "an interval, or lower the capacity of its successors",
          plant.objects[index].name, kMaxInstantSupply));
    }
  }
  return absl::OkStatus();
}

}  // namespace

// No object passes more parts than its inputs supply and its outputs take.
std::vector<double> bound_part_rates(const PlantDefinition& plant,
                                     const ParameterOverrides& overrides) {
  const auto parameters = list_parameters(plant, overrides);
  constexpr double kMinReduction = 0.99;
  std::vector<double> rates(parameters.size());
  std::deque<ObjectIndex> pending;
  std::vector<bool> is_pending(rates.size(), true);
  for (ObjectIndex index = 0; index < rates.size(); ++index) {
    if (!plant.objects[index].can_hold_parts()) continue;
    rates[index] = get_own_part_rate(*parameters[index]);
    if (plant.objects[index].has_variant_times) {
      rates[index] /=
          std::ranges::min(plant.objects[index].variant_time_factors);
    }
    pending.push_back(index);
  }
  const auto sum_rates = [&rates](const Links& links) {
    double total = links.empty() ? kUnlimitedPartRate : 0;
    for (const Link& link : links) total += rates[link.peer];
    return total;
  };
  for (; !pending.empty(); pending.pop_front()) {
    const ObjectIndex index = pending.front();
    is_pending[index] = false;
    const ObjectDefinition& object = plant.objects[index];
    const double yield = std::max(1 - parameters[index]->scrap_rate, 1e-9);
    const bool has_supply =
        object.type == ObjectType::kSource || !object.inputs.empty();
    const double rate = std::min(has_supply ? sum_rates(object.inputs) : 0,
                                 sum_rates(object.outputs) / yield);
    if (rate >= rates[index] * kMinReduction) continue;
    rates[index] = rate;
    for (const Links* links : {&object.inputs, &object.outputs}) {
      for (const Link& link : *links) {
        if (!is_pending[link.peer]) pending.push_back(link.peer);
        is_pending[link.peer] = true;
      }
    }
  }
  return rates;
}

bool affects_event_rate(const Reading& change) {
  using enum Parameter;
  const Parameter parameter = get_parameter(change.sensor);
  return parameter == kRemove ||
         (parameter >= kCycleTime && parameter <= kScrapRate &&
          parameter != kMttr && parameter != kReworkRate);
}

bool apply_rate_changes(const PlantDefinition& plant,
                        std::span<const Reading> changes,
                        ParameterOverrides& overrides) {
  bool is_faster = false;
  for (const Reading& change : changes) {
    const ObjectIndex index = get_parameter_object(change.sensor);
    const ObjectDefinition& object = plant.objects[index];
    const Parameter parameter = get_parameter(change.sensor);
    if (!affects_event_rate(change) || !has_parameter(object, parameter)) {
      continue;
    }
    ParameterOverride& current =
        overrides.try_emplace(index, ParameterOverride{object.parameters})
            .first->second;
    const auto result = interpret_change(plant, object, current.parameters,
                                         parameter, change.value);
    if (!result.ok()) continue;
    const Parameters former = get_effective_parameters(object, current);
    if (const auto* const removal = std::get_if<RemovalChange>(&*result)) {
      current.is_removed = removal->is_removed;
    } else if (const auto* const changed = std::get_if<Parameters>(&*result)) {
      current.parameters = *changed;
    }
    const Parameters& next = get_effective_parameters(object, current);
    is_faster |= get_own_part_rate(next) > get_own_part_rate(former) ||
                 get_failure_rate(next) > get_failure_rate(former) ||
                 next.scrap_rate > former.scrap_rate ||
                 next.capacity > former.capacity;
  }
  return is_faster;
}

absl::Status check_event_rate(const PlantDefinition& plant,
                              const ParameterOverrides& overrides,
                              std::size_t node_count) {
  const auto parameters = list_parameters(plant, overrides);
  TWINWARP_RETURN_IF_ERROR(check_instant_supplies(plant, parameters));
  std::vector<double> rates = bound_part_rates(plant, overrides);
  std::vector<double> lp_rates(plant.lp_count);
  std::vector<ObjectIndex> busiest_objects(plant.lp_count, kNoObject);
  for (ObjectIndex index = 0; index < rates.size(); ++index) {
    rates[index] = rates[index] * kEventsPerHandoff +
                   get_failure_rate(*parameters[index]) * kEventsPerFailure;
    const std::uint32_t lp = plant.objects[index].lp;
    lp_rates[lp] += rates[index];
    ObjectIndex& busiest = busiest_objects[lp];
    if (busiest == kNoObject || rates[index] > rates[busiest]) busiest = index;
  }
  const std::size_t lp = std::ranges::max_element(lp_rates) - lp_rates.begin();
  const auto create_error = [&](const std::string& scope, double rate,
                                double limit) {
    const ObjectIndex object = busiest_objects[lp];
    return absl::InvalidArgumentError(fmt::format(
        "object \"{}\" would cause up to {:.0f} events/s, and {} {:.0f}, but "
        "the "
        "live twin sustains {:.0f}; lengthen the mtbf or the processing times",
        plant.objects[object].name, rates[object], scope, rate, limit));
  };
  if (lp_rates[lp] > kMaxLiveEventRate) {
    return create_error(fmt::format("LP {}", lp), lp_rates[lp],
                        kMaxLiveEventRate);
  }
  // A one-node cluster runs what the smallest replicated one does.
  const double limit =
      kMaxLiveEventRate *
      static_cast<double>(std::max<std::size_t>(node_count, 5));
  const double total = std::reduce(lp_rates.begin(), lp_rates.end());
  return total > limit ? create_error("the plant", total, limit)
                       : absl::OkStatus();
}

}  // namespace twinwarp::plant
