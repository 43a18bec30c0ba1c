#pragma once

// For tests.

#include <gtest/gtest.h>

#include "base/compression.h"
#include "model/revision/migration.h"
#include "model/revision/plant_edit.h"
#include "model/revision/plant_source.h"
#include "plant/model/simulation.h"
#include "plant/testing/test_plant.h"

namespace twinwarp::plant {

// A live plant that goes through revisions.
struct EditedPlant {
  using json = nlohmann::json;

  explicit EditedPlant(const std::string& text)
      : file(json::parse(text)),
        source{.definition = compress_bytes(unwrap_result(pin_plant(text))),
               .first_model_version = kModelVersion},
        plant(unwrap_result(load_definition(source))),
        snapshot(create_initial_snapshot(create_model(), kTestStartTime)) {}

  PlantModel create_model() const { return {plant, 1, Mode::kLive}; }

  json& get_entry(std::string_view name, const char* section = "objects") {
    return *std::ranges::find_if(
        file[section].get_ref<json::array_t&>(),
        [&](json& entry) { return entry["name"] == name; });
  }
  void erase_entry(std::string_view name, const char* section = "objects") {
    std::erase(file[section].get_ref<json::array_t&>(),
               json(get_entry(name, section)));
  }

  // Migrates each LP alone, as the replicas do.
  PlantEdit apply_file() {
    PlantEdit edit =
        unwrap_result(create_plant_edit(source, *plant, file.dump(1)));
    if (edit.delta.empty()) return edit;
    const PlantModel former = create_model();
    std::vector<Snapshot> lps =
        split_snapshot(snapshot, plant->list_object_lps(), plant->lp_count);
    source.deltas.push_back(edit.delta);
    plant = unwrap_result(load_definition(source));
    for (Snapshot& lp : lps) migrate_to_revision(former, create_model(), lp);
    migrate_to_revision(former, create_model(), snapshot);
    EXPECT_EQ(compute_digest(merge_snapshots(lps)), compute_digest(snapshot));
    return edit;
  }

  // Returns the number of parts that were shipped meanwhile.
  std::uint64_t run_for(Duration duration,
                        const std::vector<Reading>& readings = {}) {
    const std::uint64_t shipped_count = get_totals().shipped;
    snapshot = simulate_plant(create_model(), snapshot, readings,
                              snapshot.time + duration)
                   .snapshot;
    return get_totals().shipped - shipped_count;
  }
  void apply_changes(const char* changes) {
    run_for(kSecond, unwrap_result(convert_changes(*plant, json::parse(changes),
                                                   snapshot.time)));
  }
  void apply_reading(std::string_view sensor, const Value& value) {
    run_for(kSecond, {{snapshot.time + 1, find_sensor(*plant, sensor).value(),
                       0, value}});
  }

  PartTotals get_totals() const { return count_parts(*plant, snapshot); }
  json get_state(std::string_view name) const {
    const ObjectIndex object = plant->find_object(name).value();
    return convert_state_to_json(*plant, object,
                                 snapshot.objects[object].bytes);
  }

  json file;
  ModelSource source;
  std::shared_ptr<const PlantDefinition> plant;
  Snapshot snapshot;
};

}  // namespace twinwarp::plant
