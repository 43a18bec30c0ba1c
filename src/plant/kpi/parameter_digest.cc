#include "plant/kpi/parameter_digest.h"

#include <cmath>

#include "plant/definition/random.h"
#include "plant/state/records.h"

namespace twinwarp::plant {
namespace {

// Of each distribution, only the mean counts. `ideal_share` is as in
// EstimatedRecord.
std::uint64_t hash_parameters(ObjectIndex object, const Parameters& parameters,
                              double ideal_share) {
  // Coarser than the rounding error of `ideal_share`.
  constexpr double kTimeResolution = 1000;
  constexpr double kRateResolution = 1e-9;
  std::uint64_t hash = derive_random_bits(0, object);
  for (const std::int64_t value : std::initializer_list<std::int64_t>{
           parameters.capacity, parameters.batch_size, parameters.calendar,
           std::llround(static_cast<double>(parameters.process_time.mean) *
                        ideal_share / kTimeResolution),
           parameters.mtbf.mean, parameters.mttr.mean, parameters.overtime,
           std::llround(parameters.rework_rate / kRateResolution),
           std::llround(parameters.scrap_rate / kRateResolution)})
    hash = derive_random_bits(hash, value);
  return hash;
}

}  // namespace

std::uint64_t compute_parameter_digest(const PlantDefinition& plant,
                                       const Snapshot& snapshot) {
  std::uint64_t digest = 0;
  for (const ObjectState& object : snapshot.objects) {
    // A failed object may have no state.
    if (get_model_bytes(object.bytes).size() < sizeof(Core)) continue;
    const StateView state(object.bytes);
    if (!state.get_core().has_condition(kHasOverrides)) continue;
    const Parameters& modeled = plant.objects[object.object].parameters;
    Parameters current =
        get_current_parameters(plant.objects[object.object], state);
    const auto* const estimated = state.find_record<EstimatedRecord>();
    if (estimated != nullptr) {
      current.mtbf = modeled.mtbf;
      current.mttr = modeled.mttr;
    }
    digest +=
        hash_parameters(object.object, current,
                        estimated != nullptr ? estimated->ideal_share : 1) -
        hash_parameters(object.object, modeled, 1);
  }
  return digest;
}

}  // namespace twinwarp::plant
