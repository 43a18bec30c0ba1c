#include "cluster/version_history.h"

#include <algorithm>
#include <utility>

#define XXH_INLINE_ALL
#include <fmt/format.h>
#include <xxhash.h>

namespace twinwarp {

ModelVersion get_model_version(const pb::Genesis& genesis,
                               VersionIndex version) {
  return version == 0 ? genesis.model_version()
                      : get_switch(genesis, version).model_version();
}

ModelVersion get_newest_model_version(const pb::Genesis& genesis) {
  return get_model_version(genesis, get_newest_version(genesis));
}

absl::Status check_model_support(const pb::Genesis& genesis,
                                 ModelVersion supported) {
  const ModelVersion version = get_newest_model_version(genesis);
  if (version > 0 && version <= supported) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "unknown model_version={}; this release supports versions 1 to {}",
      version, supported));
}

VersionIndex find_version(const pb::Genesis& genesis, Time time) {
  return std::ranges::lower_bound(genesis.switches(), time, {},
                                  &pb::VersionSwitch::time) -
         genesis.switches().begin();
}

bool has_exact_switch(const pb::Genesis& genesis, VersionIndex version) {
  for (; version <= get_newest_version(genesis); ++version) {
    const ModelVersion model_version = get_model_version(genesis, version);
    if (model_version >= 3) return model_version > 3;
  }
  return true;
}

const pb::VersionSwitch& get_switch(const pb::Genesis& genesis,
                                    VersionIndex version) {
  TWINWARP_CHECK(version <= get_newest_version(genesis));
  return version == 0 ? pb::VersionSwitch::default_instance()
                      : genesis.switches(static_cast<int>(version) - 1);
}

const pb::VersionSwitch* find_revision_switch(const pb::Genesis& genesis,
                                              RevisionId id) {
  const auto found = std::ranges::find(genesis.switches(), id,
                                       &pb::VersionSwitch::revision_id);
  return id == 0 || found == genesis.switches().end() ? nullptr : &*found;
}

std::vector<Time> list_revision_end_times(const pb::Genesis& genesis) {
  std::vector<Time> times;
  for (const pb::VersionSwitch& version_switch : genesis.switches()) {
    times.resize(version_switch.revision(), version_switch.time());
  }
  return times;
}

const pb::Revision* find_revision(const pb::Genesis& genesis, RevisionId id) {
  const auto found =
      std::ranges::find(genesis.revisions(), id, &pb::Revision::id);
  return found == genesis.revisions().end() ? nullptr : &*found;
}

pb::Revision create_revision(RevisionId parent_id, std::string delta) {
  pb::Revision revision;
  revision.set_id(XXH3_64bits_withSeed(delta.data(), delta.size(), parent_id) |
                  1U);
  revision.set_parent_id(parent_id);
  revision.set_delta(std::move(delta));
  return revision;
}

ModelSource create_model_source(const pb::Genesis& genesis, RevisionId id) {
  ModelSource source = {.definition = genesis.definition(),
                        .first_model_version = genesis.model_version(),
                        .seed = genesis.seed()};
  while (id != 0) {
    const pb::Revision* const revision = find_revision(genesis, id);
    TWINWARP_CHECK(revision != nullptr);
    source.deltas.push_back(revision->delta());
    id = revision->parent_id();
  }
  std::ranges::reverse(source.deltas);
  return source;
}

void migrate_to_version(const pb::Genesis& genesis, VersionIndex version,
                        const PartitionedModel& previous,
                        const PartitionedModel& next, Snapshot& snapshot) {
  previous.migrate_snapshot(get_model_version(genesis, version - 1),
                            get_model_version(genesis, version), snapshot);
  if (get_switch(genesis, version).revision() >
      get_switch(genesis, version - 1).revision()) {
    next.migrate_from_revision(previous, snapshot);
  }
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
    versions.push_back({version_switch.time(),
                        version_switch.has_spread_segments(),
                        version_switch.has_index_offset()});
  }
  return {genesis.settings().segment_duration(), lp_count, std::move(versions)};
}

}  // namespace twinwarp
