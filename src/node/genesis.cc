#include "node/genesis.h"

#include <fmt/format.h>

#include "base/compression.h"
#include "base/system_clock.h"
#include "cluster/version_history.h"
#include "model/live_plant.h"
#include "model/model_version.h"
#include "model/plant_version.h"
#include "node/allocator.h"
#include "node/secrets.h"
#include "node/slow_plant_model.h"
#include "placement/zones.h"
#include "plant/definition/event_rate.h"
#include "plant/file/plant_file.h"

namespace twinwarp {

void set_initial_nodes(const ClusterConfig& config, pb::Genesis& genesis,
                       const std::set<NodeIndex>& removed_nodes) {
  genesis.set_node_count(config.nodes.size());
  const std::set<NodeIndex> voters =
      choose_voters(config.list_zones(), removed_nodes);
  genesis.mutable_voters()->Assign(voters.begin(), voters.end());
}

absl::StatusOr<pb::Genesis> create_genesis(const ClusterConfig& config,
                                           std::string_view plant_text) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string pinned_text,
                            plant::pin_plant(plant_text));
  TWINWARP_ASSIGN_OR_RETURN(const auto definition,
                            plant::parse_plant(pinned_text));
  TWINWARP_RETURN_IF_ERROR(
      plant::check_event_rate(*definition, {}, config.nodes.size()));
  pb::Genesis genesis;
  genesis.set_format_version(kFormatVersion);
  genesis.set_cluster_id(generate_random_id());
  genesis.set_definition(compress_bytes(pinned_text));
  genesis.set_model_version(get_program_model_version());
  genesis.set_seed(config.seed);
  genesis.set_start_time(SystemClock().get_wall_time() / kMillisecond *
                             kMillisecond -
                         config.initial_downtime);
  genesis.set_has_spread_segments(true);
  set_initial_nodes(config, genesis);
  *genesis.mutable_settings() = config.settings;
  return genesis;
}

absl::StatusOr<PartitionedModel> load_node_model(SlowLp slow_lp,
                                                 const ModelSource& source) {
  TWINWARP_ASSIGN_OR_RETURN(PartitionedModel partitioned,
                            load_live_plant(source));
  // The text and its parsed form took more than the definition.
  release_free_pages(SIZE_MAX, /*kept_bytes=*/0);
  if (slow_lp.event_time > 0) {
    partitioned.model = std::make_shared<SlowPlantModel>(
        plant::PlantModel(partitioned.get_plant().share_definition(),
                          source.seed, plant::Mode::kLive),
        slow_lp);
  }
  return partitioned;
}

}  // namespace twinwarp
