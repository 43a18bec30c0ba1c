#pragma once

#include <vector>

#include "formats/series_resolver.h"
#include "twin/twin_service.h"

namespace twinwarp {

// Claims `bindings` in the cluster, and adds the owner of each sensor to
// `confirmed`, which must outlive the call of `done`.
void confirm_bindings(TwinService& service, std::vector<SeriesBinding> bindings,
                      SeriesBindings& confirmed, StatusCallback done);

}  // namespace twinwarp
