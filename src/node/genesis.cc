#include "node/genesis.h"

#include <fmt/format.h>

#include <cinttypes>
#include <cstdlib>

#include "base/system_clock.h"
#include "history/codec.h"
#include "node/secrets.h"
#include "plant/plant_file.h"
#include "plant/plant_model.h"

namespace twinwarp {
namespace {

// Fault injection for the rollback cascade benchmark. It changes no result, and
// is off unless TWINWARP_SLOW_LP is "lp,delay_ns,from_ns,to_ns".
struct SlowLp {
  LpIndex lp = 0;
  Duration delay = 0;
  Time from = 0;
  Time to = 0;
};

// Spins for each event of one LP in an interval of simulation time.
class SlowPlantModel : public plant::PlantModel {
 public:
  SlowPlantModel(const plant::PlantModel& model, SlowLp slow)
      : PlantModel(model), slow_(slow) {}

  void handle_event(const Event& event, EventContext& context) const override {
    if (get_definition().objects[context.get_object()].lp == slow_.lp &&
        context.get_time() >= slow_.from && context.get_time() <= slow_.to) {
      const SystemClock clock;
      const Time end = clock.get_monotonic_time() + slow_.delay;
      while (clock.get_monotonic_time() < end) {
      }
    }
    PlantModel::handle_event(event, context);
  }

 private:
  SlowLp slow_;
};

}  // namespace

absl::StatusOr<pb::Genesis> create_genesis(const ClusterConfig& config,
                                           std::string_view plant_text) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string pinned_text,
                            plant::pin_plant(plant_text));
  pb::Genesis genesis;
  genesis.set_format_version(kFormatVersion);
  genesis.set_cluster_id(generate_random_id());
  genesis.set_definition(compress_bytes(pinned_text));
  genesis.set_model_version(plant::kModelVersion);
  genesis.set_seed(config.seed);
  genesis.set_start_time(SystemClock().get_wall_time() / kMillisecond *
                         kMillisecond);
  genesis.set_node_count(config.nodes.size());
  *genesis.mutable_settings() = config.settings;
  return genesis;
}

absl::StatusOr<PartitionedModel> load_genesis_model(
    const pb::Genesis& genesis) {
  if (genesis.model_version() != plant::kModelVersion) {
    return absl::FailedPreconditionError(fmt::format(
        "unknown model_version={}; this release supports version {}",
        genesis.model_version(), plant::kModelVersion));
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::string text,
                            decompress_bytes(genesis.definition()));
  TWINWARP_ASSIGN_OR_RETURN(const auto definition, plant::parse_plant(text));
  auto model = std::make_shared<plant::PlantModel>(definition, genesis.seed(),
                                                   plant::Mode::kLive);
  if (const char* fault = std::getenv("TWINWARP_SLOW_LP")) {
    SlowLp slow;
    if (std::sscanf(fault, "%" SCNu32 ",%" SCNd64 ",%" SCNd64 ",%" SCNd64,
                    &slow.lp, &slow.delay, &slow.from, &slow.to) != 4) {
      return absl::InvalidArgumentError(fmt::format(
          "TWINWARP_SLOW_LP=\"{}\" must be lp,delay_ns,from_ns,to_ns", fault));
    }
    model = std::make_shared<SlowPlantModel>(*model, slow);
  }
  return PartitionedModel{.model = std::move(model),
                          .object_lps = definition->list_object_lps(),
                          .lp_count = definition->lp_count};
}

}  // namespace twinwarp
