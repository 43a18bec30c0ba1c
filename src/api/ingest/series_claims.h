#pragma once

#include <vector>

#include "formats/series/series_resolver.h"
#include "twin/twin_service.h"

namespace twinwarp {

// The tag of a sensor whose owner is undecided. That of a series has a space.
inline constexpr const char* kContestedTag = "(undecided)";

// Claims `bindings` in the cluster, and adds the owner of each sensor to
// `confirmed`, which must outlive the call of `done`. That gets `contested`,
// with a binding to kContestedTag added for each sensor without an owner.
void confirm_bindings(TwinService& service, std::vector<SeriesBinding> bindings,
                      std::vector<SeriesBinding> contested,
                      SeriesBindings& confirmed,
                      Callback<std::vector<SeriesBinding>> done);

}  // namespace twinwarp
