#include "cluster/version_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "cluster/genesis_store.h"
#include "cluster/settings.h"

namespace twinwarp {

void VersionRecorder::upgrade_format() {
  if (genesis_.format_version() == kFormatVersion) return;
  genesis_.set_format_version(kFormatVersion);
  store_genesis();
}

absl::Status VersionRecorder::record_switches(const VersionSwitches& switches) {
  const VersionSwitches& known = genesis_.switches();
  const auto [missing, added] = std::ranges::mismatch(
      known, switches,
      [](const pb::VersionSwitch& left, const pb::VersionSwitch& right) {
        return left.time() == right.time() &&
               left.model_version() == right.model_version();
      });
  if (missing != known.end()) {
    return absl::DataLossError(fmt::format(
        "the control nodes lack the switch to model_version={} at {}, which "
        "node {} has recorded",
        missing->model_version(), format_time(missing->time()), node_));
  }
  if (added == switches.end()) return absl::OkStatus();
  *genesis_.mutable_switches() = switches;
  store_genesis();
  return absl::OkStatus();
}

void VersionRecorder::record_settings(const pb::Settings& settings) {
  if (settings.version() <= genesis_.settings().version()) return;
  *genesis_.mutable_settings() = settings;
  store_genesis();
}

void VersionRecorder::store_genesis() {
  WriteBatch batch;
  write_genesis(genesis_, node_, batch);
  storage_.write(std::move(batch), {});
}

}  // namespace twinwarp
