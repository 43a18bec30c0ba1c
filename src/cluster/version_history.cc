#include "cluster/version_history.h"

namespace twinwarp {

ModelVersion get_model_version(const pb::Genesis& genesis,
                               VersionIndex version) {
  TWINWARP_CHECK(version <= get_newest_version(genesis));
  return version == 0
             ? genesis.model_version()
             : genesis.switches(static_cast<int>(version) - 1).model_version();
}

ModelVersion get_newest_model_version(const pb::Genesis& genesis) {
  return get_model_version(genesis, get_newest_version(genesis));
}

VersionIndex find_version(const pb::Genesis& genesis, Time time) {
  return list_switch_times(genesis, kMinTime, time).size();
}

std::vector<Time> list_switch_times(const pb::Genesis& genesis, Time begin,
                                    Time end) {
  std::vector<Time> times;
  for (const pb::VersionSwitch& version_switch : genesis.switches()) {
    const Time time = version_switch.time();
    if (begin <= time && time < end) times.push_back(time);
  }
  return times;
}

SegmentLayout create_segment_layout(const pb::Genesis& genesis,
                                    LpIndex lp_count) {
  SegmentLayout::Versions versions = {
      {genesis.start_time(), genesis.has_spread_segments()}};
  for (const pb::VersionSwitch& version_switch : genesis.switches()) {
    versions.push_back(
        {version_switch.time(), version_switch.has_spread_segments()});
  }
  return {genesis.settings().segment_duration(), lp_count, std::move(versions)};
}

}  // namespace twinwarp
