#pragma once

#include <optional>
#include <string>
#include <vector>

#include "api/api_context.h"

// Which ID a part has got. The model records no renaming of a generated ID.
namespace twinwarp {

struct RenamingSearch {
  plant::PartId id;
  // `id` is in `object` at interval.from, and not in the plant at interval.to.
  ObjectIndex object = 0;
  Interval interval;
  // The LPs that the part can reach within `interval`.
  std::vector<LpIndex> lps;
};

void register_renaming_function(ApiContext& context);

// Bisects the interval for the instant at which the ID disappears. Returns the
// only real ID whose trace begins then, in the same object or in an output of
// it.
void find_new_id(ApiContext& context,
                 const std::shared_ptr<RequestControl>& client,
                 RenamingSearch search,
                 Callback<std::optional<std::string>> done);

}  // namespace twinwarp
