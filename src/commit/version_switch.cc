#include "commit/version_switch.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace twinwarp {
namespace {

ModelVersion get_register_version(const NodeContext& context,
                                  const pb::ControlState& state) {
  return state.switches().empty() ? context.genesis.model_version()
                                  : state.switches().rbegin()->model_version();
}

}  // namespace

void switch_model_version(const NodeContext& context, Proposer& proposer,
                          std::function<void()> done) {
  const ModelVersion from = get_register_version(context, proposer.get_state());
  const ModelVersion to = context.model.version;
  // Without an activated epoch there is no state to migrate.
  if (from >= to || proposer.get_state().configuration().epoch() == 0) {
    return done();
  }
  const Time time = proposer.get_commit_time();
  if (const VersionSwitches& switches = proposer.get_state().switches();
      !switches.empty() && switches.rbegin()->time() > time) {
    return done();
  }
  spdlog::info("switching from model_version={} to {} after commit_time={}",
               from, to, format_time(time));
  proposer.write_state(
      [&](pb::ControlState& state) {
        pb::VersionSwitch version_switch;
        // The revision stays.
        if (!state.switches().empty())
          version_switch = *state.switches().rbegin();
        version_switch.set_time(time);
        version_switch.set_model_version(to);
        version_switch.set_has_spread_segments(true);
        version_switch.set_has_index_offset(true);
        *state.add_switches() = version_switch;
      },
      std::move(done));
}

absl::Status check_model_version(const NodeContext& context,
                                 const pb::ControlState& state) {
  const ModelVersion version = get_register_version(context, state);
  if (version == context.model.version) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "the cluster has model_version={}, and this release runs version {}; {}",
      version, context.model.version,
      version > context.model.version ? "install the later release again"
      : state.configuration().epoch() > 0
          ? "run the previous release until its last `twinwarp plant apply` is "
            "committed"
          : "the cluster never started and has no history, so erase its data "
            "directories and run `twinwarp cluster init` again"));
}

}  // namespace twinwarp
