#include "plant/file/plant_draft.h"
#include "plant/numbering.pb.h"

namespace twinwarp::plant {
namespace {

void arrange_section(const pb::Numbering::Table& table, FileSection& section,
                     NameHistory& history) {
  std::vector<std::string_view> entries(table.index_steps_size() +
                                        table.removed_size());
  for (int position = 0, index = 0; position < table.index_steps_size();
       ++position) {
    index += table.index_steps(position);
    entries.at(index) = section.entries.at(position);
  }
  section.entries = std::move(entries);
  for (const auto& former : table.former_names()) {
    history.add_former_name(former.index(), former.revision(), former.name());
  }
}

}  // namespace

void arrange_entries(PlantDraft& draft) {
  const pb::Numbering& numbering = *draft.numbering;
  PlantDefinition& plant = draft.plant;
  arrange_section(numbering.objects(), draft.object_section,
                  plant.object_history);
  arrange_section(numbering.sensors(), draft.sensor_section,
                  plant.sensor_history);
  // read_objects would otherwise move all objects.
  plant.objects.reserve(draft.object_section.entries.size() +
                        plant.spare_count);
  plant.objects.resize(draft.object_section.entries.size());
  for (const auto& removed : numbering.objects().removed()) {
    ObjectDefinition& object = plant.objects[removed.index()];
    object.type = ObjectType::kRemoved;
    object.former_type = static_cast<ObjectType>(removed.type());
    object.name = removed.name();
    object.area = removed.parent();
  }
  plant.sensors.resize(draft.sensor_section.entries.size());
  for (const auto& removed : numbering.sensors().removed()) {
    plant.sensors[removed.index()] = {
        .object = removed.parent(),
        .kind = static_cast<SensorKind>(removed.type()),
        .is_removed = true,
        .name = removed.name()};
  }
  plant.areas.assign(numbering.areas().begin(), numbering.areas().end());
  plant.variants.assign(numbering.variants().begin(),
                        numbering.variants().end());
  plant.colors.assign(numbering.colors().begin(), numbering.colors().end());
  plant.revision = numbering.revision();
  plant.lp_count = numbering.lp_count();
  plant.home_object_count = numbering.home_object_count();
  plant.has_spares = numbering.has_spares();
}

void inherit_object_fields(PlantDraft& draft) {
  for (int index = 0; index < draft.numbering->lps_size(); ++index) {
    ObjectDefinition& object = draft.plant.objects[index];
    object.lp = draft.numbering->lps(index);
    object.initial_part_count = draft.numbering->initial_part_counts(index);
  }
}

}  // namespace twinwarp::plant
