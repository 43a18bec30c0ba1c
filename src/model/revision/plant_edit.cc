#include "model/revision/plant_edit.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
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

// It allocates once for a range of absl::string_view.
std::string join_entries(const std::vector<std::string_view>& entries) {
  std::vector<absl::string_view> views;
  views.reserve(entries.size());
  for (const std::string_view entry : entries)
    views.emplace_back(entry.data(), entry.size());
  return absl::StrJoin(views, ",");
}

std::string join_plant_file(const PlantFileParts& parts) {
  std::string fields = parts.fields.dump();
  fields.pop_back();
  return absl::StrCat(fields, R"(,"objects":[)", join_entries(parts.objects),
                      R"(],"sensors":[)", join_entries(parts.sensors), "]}");
}

// Whether `stored` is `calendar` apart from the offsets, which an operator's
// own file lacks, and has each break on its listed days; see read_calendar.
bool has_literal_breaks_of(nlohmann::json calendar, nlohmann::json stored) {
  calendar.erase("utc_offsets");
  stored.erase("utc_offsets");
  return !stored.contains("utc_offsets_zone") && stored == calendar;
}

// A calendar that equals a stored one stays unchanged, and so keeps the offsets
// and breaks with which it was stored. `definition` is that of `edited`.
void pin_edited_calendars(const plant::PlantDefinition& definition,
                          const nlohmann::ordered_json& current,
                          nlohmann::ordered_json& edited) {
  const auto stored = current.value("calendars", nlohmann::json());
  const auto unpinned = edited.value("calendars", nlohmann::json());
  plant::pin_time_zones(definition, edited);
  for (std::size_t index = 0; index < unpinned.size(); ++index) {
    const auto match = std::find(stored.begin(), stored.end(), unpinned[index]);
    if (match != stored.end()) {
      edited["calendars"][index] = current["calendars"][match - stored.begin()];
    } else if (std::any_of(stored.begin(), stored.end(),
                           std::bind_front(has_literal_breaks_of,
                                           nlohmann::json(unpinned[index])))) {
      edited["calendars"][index].erase("utc_offsets_zone");
    }
  }
}

absl::StatusOr<PlantEdit> compute_edit(const ModelSource& source,
                                       const plant::PlantDefinition& current,
                                       std::string_view text,
                                       bool needs_definition) try {
  TWINWARP_ASSIGN_OR_RETURN(auto edited, plant::parse_plant_outline(text));
  const std::string edited_text = minify_json(text);
  PlantFileParts edited_parts = split_plant_file(edited_text);
  TWINWARP_ASSIGN_OR_RETURN(const std::string base, read_delta_base(source));
  pb::RevisedPlant revised;
  if (!source.deltas.empty()) {
    TWINWARP_ASSIGN_OR_RETURN(revised, decode_revised_plant(base));
  }
  const PlantFileParts current_parts =
      split_plant_file(source.deltas.empty() ? base : revised.file());
  pin_edited_calendars(*edited, current_parts.fields, edited_parts.fields);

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
  PlantEdit edit;
  TWINWARP_ASSIGN_OR_RETURN(
      edit.difference,
      compare_plant_files(current, current_parts, current_numbering,
                          edited_parts, revised.numbering()));
  if (edit.difference.count == 0) return edit;
  revised.set_file(join_plant_file(edited_parts));
  if (needs_definition) {
    TWINWARP_ASSIGN_OR_RETURN(
        edit.definition,
        plant::parse_revision(revised.file(), &revised.numbering()));
  }
  edit.delta = compress_delta(base, revised.SerializeAsString());
  return edit;
} catch (const std::exception& error) {
  return absl::InternalError(
      fmt::format("cannot compare the plant files: {}", error.what()));
}

}  // namespace

absl::StatusOr<PlantEdit> create_plant_edit(
    const ModelSource& source, const plant::PlantDefinition& current,
    std::string_view text) {
  return compute_edit(source, current, text, /*needs_definition=*/true);
}

absl::StatusOr<PlantEdit> create_plant_delta(
    const ModelSource& source, const plant::PlantDefinition& current,
    std::string_view text) {
  return compute_edit(source, current, text, /*needs_definition=*/false);
}

}  // namespace twinwarp
