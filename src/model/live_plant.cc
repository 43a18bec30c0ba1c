#include "model/live_plant.h"

#include <array>

#include "base/status.h"
#include "model/model_version.h"
#include "model/plant_version.h"
#include "model/revision/migration.h"
#include "model/revision/plant_source.h"
#include "model/version1/migration.h"
#include "model/version1/reader.h"
#include "model/version2/migration.h"
#include "model/version2/reader.h"
#include "model/version3/migration.h"
#include "model/version3/reader.h"
#include "model/version4/migration.h"
#include "model/version4/reader.h"
#include "model/version5/migration.h"
#include "model/version5/reader.h"
#include "plant/definition/event_rate.h"
#include "plant/definition/sensors.h"
#include "plant/model/plant_model.h"

namespace twinwarp {
namespace {

using SharedDefinition = std::shared_ptr<const plant::PlantDefinition>;

// What this release keeps of a model version whose handler it lacks.
struct RetiredVersion {
  std::string_view last_release;
  std::shared_ptr<const PlantVersion> (*create_reader)(SharedDefinition);
  void (*migrate_to_next_version)(const SharedDefinition&, Snapshot&);
};

// For the model versions from 1.
constexpr std::array kRetiredVersions = {
    RetiredVersion{"0.1.0", version1::create_reader,
                   version1::migrate_snapshot},
    RetiredVersion{"af517d9", version2::create_reader,
                   version2::migrate_snapshot},
    RetiredVersion{"37eeff9", version3::create_reader,
                   version3::migrate_snapshot},
    RetiredVersion{"7ffd00f", version4::create_reader,
                   version4::migrate_snapshot},
    RetiredVersion{"436a7b59", version5::create_reader,
                   version5::migrate_snapshot},
};
static_assert(kRetiredVersions.size() + 1 == plant::kModelVersion);

}  // namespace

PartitionedModel create_live_plant(const SharedDefinition& definition,
                                   std::uint64_t seed) {
  PartitionedModel partitioned{
      .model = std::make_shared<plant::PlantModel>(definition, seed,
                                                   plant::Mode::kLive),
      .object_lps = definition->list_object_lps(),
      .lp_count = definition->lp_count,
      .version = get_program_model_version(),
      .migrate_to_next_version = [definition](ModelVersion from,
                                              Snapshot& snapshot) {
        // See model_version.h.
        if (from == plant::kModelVersion) return;
        kRetiredVersions.at(from - 1).migrate_to_next_version(definition,
                                                              snapshot);
      }};
  partitioned.migrate_from_revision =
      [definition, seed](const PartitionedModel& previous, Snapshot& snapshot) {
        plant::migrate_to_revision(
            {previous.get_plant().share_definition(), seed, plant::Mode::kLive},
            {definition, seed, plant::Mode::kLive}, snapshot);
      };
  for (const RetiredVersion& version : kRetiredVersions) {
    partitioned.plant_versions.push_back(version.create_reader(definition));
  }
  partitioned.plant_versions.resize(partitioned.version,
                                    std::make_shared<PlantVersion>(definition));
  partitioned.is_rate_change = [](const Reading& reading) {
    return plant::is_parameter_sensor(reading.sensor) &&
           plant::affects_event_rate(reading);
  };
  partitioned.get_sensor_area = [definition](SensorIndex sensor) {
    const ObjectIndex object = plant::get_sensor_object(*definition, sensor);
    return definition->areas[definition->objects[object].area];
  };
  partitioned.sensor_lps.reserve(definition->sensors.size());
  for (const plant::SensorDefinition& sensor : definition->sensors) {
    partitioned.sensor_lps.push_back(partitioned.object_lps[sensor.object]);
  }
  return partitioned;
}

absl::StatusOr<PartitionedModel> load_live_plant(const ModelSource& source) {
  TWINWARP_ASSIGN_OR_RETURN(const auto definition, load_definition(source));
  PartitionedModel partitioned = create_live_plant(definition, source.seed);
  partitioned.set_revision_end_times = [definition](std::vector<Time> times) {
    definition->revision_end_times = std::move(times);
  };
  return partitioned;
}

std::string_view get_last_release(ModelVersion version) {
  return kRetiredVersions.at(version - 1).last_release;
}

}  // namespace twinwarp
