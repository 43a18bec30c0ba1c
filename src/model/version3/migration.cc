#include "model/version3/migration.h"

#include "model/resumption_event.h"
#include "plant/model/orders.h"

namespace twinwarp::version3 {

// Without readers, version 3 did not register a source at the home objects of
// its orders.
void migrate_snapshot(const std::shared_ptr<const plant::PlantDefinition>&,
                      Snapshot& snapshot) {
  for (const ObjectState& state : snapshot.objects) {
    // A failed object may have no state.
    if (get_model_bytes(state.bytes).size() >= sizeof(plant::Core) &&
        plant::has_orders(plant::StateView(state.bytes))) {
      add_resumption_event(snapshot, state.object, 4, {});
    }
  }
}

}  // namespace twinwarp::version3
