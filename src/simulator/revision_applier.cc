#include "simulator/revision_applier.h"

#include <algorithm>
#include <climits>

namespace twinwarp::simulator {

bool RevisionApplier::record_switches() const {
  int min_switch_count = INT_MAX;
  for (NodeIndex node = 0; node < get_cluster().get_node_count(); ++node) {
    const TwinService* service = get_cluster().get_machine(node).get_service();
    const VersionSwitches& switches = service != nullptr
                                          ? service->get_genesis().switches()
                                          : VersionSwitches();
    get_checker().record_switches(node, switches);
    min_switch_count = std::min(min_switch_count, switches.size());
  }
  return min_switch_count == get_checker().get_switches().size();
}

void RevisionApplier::perform_action() {
  record_switches();
  get_cluster().send_request<pb::VersionSwitch>(
      get_cluster().draw_node(),
      [this, delta = std::to_string(get_random().draw_index(3))](
          TwinService& service, const Callback<pb::VersionSwitch>& reply) {
        const pb::Genesis& genesis = service.get_genesis();
        const pb::VersionSwitch& newest = get_newest_switch(genesis);
        if (newest.revision() == get_cluster().get_model().revisions.size())
          return reply(newest);
        service.apply_revision(create_revision(newest.revision_id(), delta),
                               reply);
      },
      [this](const absl::StatusOr<pb::VersionSwitch>& chosen) {
        get_cluster().get_environment().write_trace(
            TraceLevel::kFaults, "apply_revision: {}",
            chosen.ok()
                ? fmt::format("revision={} after {}", chosen->revision(),
                              format_offset(chosen->time()))
                : chosen.status().ToString());
        if (chosen.ok()) {
          acknowledged_.push_back(*chosen);
        } else if (!absl::IsUnavailable(chosen.status()) &&
                   !absl::IsAlreadyExists(chosen.status())) {
          throw Violation("apply_revision failed: {}",
                          chosen.status().ToString());
        }
      });
}

void RevisionApplier::verify_replies() const {
  const VersionSwitches& switches = get_checker().get_switches();
  for (const pb::VersionSwitch& chosen : acknowledged_) {
    if (std::ranges::count(switches, chosen.SerializeAsString(),
                           &pb::VersionSwitch::SerializeAsString) != 1) {
      throw Violation("the acknowledged switch {{{}}} is lost",
                      chosen.ShortDebugString());
    }
  }
}

}  // namespace twinwarp::simulator
