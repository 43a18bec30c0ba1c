#include "plant/model/event_rate.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <vector>

#include "plant/model/parameters.h"

namespace twinwarp::plant {
namespace {

constexpr double kEventsPerHandoff = 2.5;
// A failure and its repair.
constexpr double kEventsPerFailure = 2;
// Of an object that takes no time. Finite, so that sums of it can be compared.
constexpr double kUnlimitedPartRate = 1e12;

double convert_to_rate(Duration interval) {
  return static_cast<double>(kSecond) / static_cast<double>(interval);
}

double get_own_part_rate(const Parameters& parameters) {
  return parameters.process_time.mean == 0
             ? kUnlimitedPartRate
             : std::max<double>(parameters.capacity, parameters.batch_size) *
                   convert_to_rate(parameters.process_time.mean);
}

// Leaves out the repair time, so that no change of it needs a check.
double get_failure_rate(const Parameters& parameters) {
  return parameters.mtbf.mean == 0 ? 0 : convert_to_rate(parameters.mtbf.mean);
}

// No object passes more parts than its inputs supply and its outputs take.
std::vector<double> bound_part_rates(
    const PlantDefinition& plant,
    const std::vector<const Parameters*>& parameters) {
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
    const double rate =
        std::min(sum_rates(object.inputs), sum_rates(object.outputs) / yield);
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

std::vector<double> bound_event_rates(const PlantDefinition& plant,
                                      const ParameterOverrides& overrides) {
  std::vector<const Parameters*> parameters;
  parameters.reserve(plant.objects.size());
  for (const ObjectDefinition& object : plant.objects)
    parameters.push_back(&object.parameters);
  for (const auto& [index, changed] : overrides) parameters[index] = &changed;
  std::vector<double> rates = bound_part_rates(plant, parameters);
  for (ObjectIndex index = 0; index < rates.size(); ++index) {
    rates[index] = rates[index] * kEventsPerHandoff +
                   get_failure_rate(*parameters[index]) * kEventsPerFailure;
  }
  return rates;
}

}  // namespace

bool apply_rate_changes(const PlantDefinition& plant,
                        std::span<const Reading> changes,
                        ParameterOverrides& overrides) {
  bool is_faster = false;
  for (const Reading& change : changes) {
    const ObjectIndex index = get_parameter_object(change.sensor);
    const ObjectDefinition& object = plant.objects[index];
    const Parameter parameter = get_parameter(change.sensor);
    if (parameter < Parameter::kCycleTime ||
        parameter > Parameter::kScrapRate ||
        !has_parameter(object, parameter)) {
      continue;
    }
    Parameters& current =
        overrides.try_emplace(index, object.parameters).first->second;
    const auto result =
        interpret_change(plant, object, current, parameter, change.value);
    const Parameters* changed =
        result.ok() ? std::get_if<Parameters>(&*result) : nullptr;
    if (changed == nullptr) continue;
    is_faster |= get_own_part_rate(*changed) > get_own_part_rate(current) ||
                 get_failure_rate(*changed) > get_failure_rate(current) ||
                 changed->scrap_rate > current.scrap_rate;
    current = *changed;
  }
  return is_faster;
}

absl::Status check_event_rate(const PlantDefinition& plant,
                              const ParameterOverrides& overrides,
                              std::size_t node_count) {
  const std::vector<double> rates = bound_event_rates(plant, overrides);
  std::vector<double> lp_rates(plant.lp_count);
  std::vector<ObjectIndex> busiest_objects(plant.lp_count, kNoObject);
  for (ObjectIndex index = 0; index < rates.size(); ++index) {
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
