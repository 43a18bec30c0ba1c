#pragma once

// The parameters that an object's readings suggest. They are a function of its
// state, and so of the committed history.

#include <vector>

#include "plant/definition/parameters.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {

struct ParameterEstimates {
  struct Entry {
    Parameter parameter = Parameter::kCycleTime;
    // The jobs, failures or inspections on which it is based.
    std::uint64_t sample_count = 0;
  };

  // The modeled parameters, except for those in `entries`.
  Parameters parameters;
  std::vector<Entry> entries;
};

// `object` comes from CurrentObject.
ParameterEstimates estimate_parameters(const ObjectDefinition& object,
                                       const StateView& state);

}  // namespace twinwarp::plant
