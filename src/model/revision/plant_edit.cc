#include "model/revision/plant_edit.h"

#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "base/compression.h"
#include "base/status.h"
#include "model/revision/numbering.h"
#include "model/revision/plant_source.h"
#include "plant/file/file_section.h"

namespace twinwarp {
namespace {

// Requires: `text` is a valid plant file without a byte order mark.
PlantFileParts split_plant_file(std::string_view text) {
  plant::FileSection objects;
  plant::FileSection sensors;
  auto fields =
      plant::parse_json_tree(extract_sections(text, objects, sensors));
  fields.erase("objects");
  fields.erase("sensors");
  return {std::move(fields), std::move(objects.entries),
          std::move(sensors.entries)};
}

std::string join_plant_file(const PlantFileParts& parts) {
  std::string fields = parts.fields.dump();
  fields.pop_back();
  return fmt::format(R"({},"objects":[{}],"sensors":[{}]}})", fields,
                     fmt::join(parts.objects, ","),
                     fmt::join(parts.sensors, ","));
}

// The time zones for which each list of offsets has been stored.
using OffsetZones = std::map<std::string, std::set<std::string>>;

void add_offset_zones(const PlantFileParts& file, OffsetZones& zones) {
  for (auto calendar :
       file.fields.value("calendars", nlohmann::ordered_json())) {
    zones[calendar["utc_offsets"].dump()].insert(calendar["time_zone"].dump());
  }
}

// A downloaded plant file has the offsets of its time zones, which would
// override an edited time_zone. It may stem from any revision of `source`, or
// from another cluster. `definition` is that of `edited`. Returns whether any
// were erased.
absl::StatusOr<bool> erase_outdated_offsets(
    const ModelSource& source, const PlantFileParts& current,
    const plant::PlantDefinition& definition, PlantFileParts& edited) {
  if (!edited.fields.contains("calendars")) return false;
  OffsetZones zones;
  add_offset_zones(current, zones);
  bool has_all_revisions = source.deltas.empty();
  bool has_erased = false;
  for (std::size_t index = 0; index < definition.calendars.size(); ++index) {
    auto& calendar = edited.fields["calendars"][index];
    if (!calendar.contains("utc_offsets")) continue;
    const std::set<std::string>& names = zones[calendar["utc_offsets"].dump()];
    const std::string name = calendar["time_zone"].dump();
    if (!names.contains(name) && !std::exchange(has_all_revisions, true)) {
      const auto add_file = [&](std::string_view text) {
        add_offset_zones(split_plant_file(text), zones);
      };
      TWINWARP_RETURN_IF_ERROR(read_delta_base(source, add_file).status());
    }
    if (names.empty()
            ? plant::matches_time_zone(definition.calendars[index],
                                       calendar["time_zone"].get<std::string>())
            : names.contains(name))
      continue;
    calendar.erase("utc_offsets");
    has_erased = true;
  }
  return has_erased;
}

}  // namespace

absl::StatusOr<PlantEdit> create_plant_edit(
    const ModelSource& source, const plant::PlantDefinition& current,
    std::string_view text) try {
  TWINWARP_ASSIGN_OR_RETURN(auto edited, plant::parse_revision(text, nullptr));
  const std::string edited_text = minify_json(text);
  PlantFileParts edited_parts = split_plant_file(edited_text);
  TWINWARP_ASSIGN_OR_RETURN(pb::RevisedPlant revised,
                            read_revised_plant(source));
  const std::string current_text = minify_json(revised.file());
  const PlantFileParts current_parts = split_plant_file(current_text);
  TWINWARP_ASSIGN_OR_RETURN(
      const bool has_erased_offsets,
      erase_outdated_offsets(source, current_parts, *edited, edited_parts));
  if (has_erased_offsets) {
    TWINWARP_ASSIGN_OR_RETURN(
        edited, plant::parse_revision(join_plant_file(edited_parts), nullptr));
  }
  plant::pin_time_zones(*edited, edited_parts.fields);

  const auto find_declared_lp = [&](ObjectIndex position) {
    const auto lp =
        plant::parse_json_tree(edited_parts.objects[position])["lp"];
    return lp.is_number() ? std::optional(lp.get<std::uint32_t>())
                          : std::nullopt;
  };
  const pb::Numbering current_numbering = revised.numbering();
  TWINWARP_ASSIGN_OR_RETURN(
      *revised.mutable_numbering(),
      create_numbering(current, *edited, find_declared_lp));
  edited.reset();
  PlantEdit edit = {compare_plant_files(current_parts, current_numbering,
                                        edited_parts, revised.numbering())};
  if (edit.difference.count == 0) return edit;
  revised.set_file(join_plant_file(edited_parts));
  TWINWARP_ASSIGN_OR_RETURN(
      edit.definition,
      plant::parse_revision(revised.file(), &revised.numbering()));
  TWINWARP_ASSIGN_OR_RETURN(const std::string base, read_delta_base(source));
  edit.delta = compress_delta(base, revised.SerializeAsString());
  return edit;
} catch (const std::exception& error) {
  return absl::InternalError(
      fmt::format("cannot compare the plant files: {}", error.what()));
}

}  // namespace twinwarp
