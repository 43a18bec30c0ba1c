#include "kernel/prefetcher.h"

#include "kernel/local_index_map.h"

namespace twinwarp {

Prefetcher::Prefetcher(const Model& model,
                       std::span<const ObjectState> states) {
  const LocalIndexMap local_indexes(model.get_object_count(), states);
  for (std::uint32_t index = 0; index < states.size(); ++index) {
    std::optional<AccessHint> hint =
        model.get_access_hint(states[index].object);
    if (!hint) {
      hints_.clear();
      return;
    }
    for (ObjectIndex& neighbor : hint->neighbors) {
      neighbor = local_indexes.find_index(neighbor);
      if (neighbor == LocalIndexMap::kRemote) neighbor = index;
    }
    hints_.push_back(*hint);
  }
}

}  // namespace twinwarp
