#include "plant/kpi/stoppage_digest.h"

#include "plant/definition/random.h"
#include "plant/resources/crews.h"

namespace twinwarp::plant {

std::uint64_t compute_stoppage_digest(const Snapshot& snapshot) {
  std::uint64_t digest = 0;
  for (const ObjectState& object : snapshot.objects) {
    // A failed object may have no state.
    if (get_model_bytes(object.bytes).size() < sizeof(Core)) continue;
    const StateView state(object.bytes);
    if (!state.get_core().has_condition(kStopped)) continue;
    const auto stoppage = state.copy_record<StoppageRecord>();
    const auto add_value = [&](std::uint64_t value) {
      digest += derive_random_bits(derive_random_bits(0, object.object), value);
    };
    if (stoppage.stop_until > snapshot.time) add_value(stoppage.stop_until);
    if (state.get_core().has_condition(kHasActiveSensor)) add_value(0);
    if (state.find_record<RepairWorkRecord>() != nullptr) {
      add_value(stoppage.repair_time != kMaxTime
                    ? stoppage.repair_time
                    : state.copy_record<RepairRequestRecord>().remaining_time);
    }
  }
  return digest;
}

}  // namespace twinwarp::plant
