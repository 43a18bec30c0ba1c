#include "control/version_switch.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

ModelVersion get_register_version(const NodeContext& context,
                                  const pb::ControlState& state) {
  return state.switches().empty() ? context.genesis.model_version()
                                  : state.switches().rbegin()->model_version();
}

// The switches after `time` are uncommitted edits. No stored history belongs to
// them, so the new model can apply them.
void insert_model_switch(Time time, ModelVersion model_version,
                         VersionSwitches& switches) {
  const int index =
      static_cast<int>(std::ranges::upper_bound(std::as_const(switches), time,
                                                {}, &pb::VersionSwitch::time) -
                       switches.cbegin());
  pb::VersionSwitch& version_switch = *switches.Add();
  // The revision stays.
  if (index > 0) version_switch = switches[index - 1];
  version_switch.set_time(time);
  std::rotate(switches.pointer_begin() + index, switches.pointer_end() - 1,
              switches.pointer_end());
  for (auto entry = switches.begin() + index; entry != switches.end();
       ++entry) {
    entry->set_model_version(model_version);
    entry->set_has_spread_segments(true);
    entry->set_has_index_offset(true);
  }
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
  spdlog::info("switching from model_version={} to {} after commit_time={}",
               from, to, format_time(time));
  proposer.write_state(
      [&](pb::ControlState& state) {
        insert_model_switch(time, to, *state.mutable_switches());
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
      version > context.model.version
          ? "install the later release again"
          : "the cluster never started and has no history, so erase its data "
            "directories and run `twinwarp cluster init` again"));
}

}  // namespace twinwarp
