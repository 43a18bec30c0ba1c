#pragma once

#include <optional>
#include <string>
#include <vector>

#include "api/api_context.h"

// Which ID a part has got. The model records no renaming of a generated ID.
namespace twinwarp {

struct RenamingSearch {
  plant::PartId id;
  // `id` is in the plant at interval.from, and not at interval.to.
  Interval interval;
  // The LPs that the part can reach within `interval`.
  std::vector<LpIndex> lps;
};

void register_renaming_function(ApiContext& context);

// Bisects the interval for the instant at which the ID disappears. Returns the
// real ID that has replaced it then, unless that is ambiguous.
void find_new_id(ApiContext& context,
                 const std::shared_ptr<RequestControl>& client,
                 const RenamingSearch& search,
                 const Callback<std::optional<std::string>>& done);

}  // namespace twinwarp
