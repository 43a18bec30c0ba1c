#include "plant/file/plant_file.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "plant/definition/object_profile.h"
#include "plant/file/plant_draft.h"

namespace twinwarp::plant {
namespace {

constexpr std::size_t kMaxReportedErrorCount = 20;
constexpr std::size_t kMaxCountedErrorCount = 1000;
constexpr std::uint32_t kDefaultSpareCount = 16;
constexpr std::uint32_t kMaxSpareCount = 10000;

// simdjson does not say where a syntax error is, so another parser looks again.
std::string describe_syntax_error(std::string_view text,
                                  simdjson::error_code code) {
  if (code != simdjson::DEPTH_ERROR) {
    try {
      std::ignore = nlohmann::json::parse(
          text, [](int, auto, const auto&) { return false; });
    } catch (const nlohmann::json::exception& error) {
      const std::string_view message = error.what();
      const std::size_t begin = message.find("] ") + 2;
      return std::string(
          message.substr(begin, message.find("; last read") - begin));
    }
  }
  return simdjson::error_message(code);
}

// Throws simdjson::simdjson_error for invalid JSON.
void read_draft(std::string_view text, std::size_t max_error_count,
                PlantDraft& draft) {
  draft.errors = PlantErrorList(max_error_count);
  const std::string rest = extract_sections(
      text, draft.object_section, draft.sensor_section, max_error_count);
  simdjson::dom::parser parser;
  FieldReader file(parse_json_text(rest, kMaxNestingDepth, parser), {},
                   draft.errors);
  if (file.require_field("format")) {
    double format = 0;
    if (file.read_element("format")->get(format) != simdjson::SUCCESS ||
        format != 1) {
      file.add_error("format", "this release reads only format 1");
    }
  }
  if (!draft.errors.empty()) return;
  file.read_string("name");
  draft.lp_count = file.read_integer("lp_count", 1, 1000000);
  draft.plant.spare_count =
      file.read_integer("spare_objects", 0, kMaxSpareCount)
          .value_or(kDefaultSpareCount);
  if (const auto tolerance = file.read_duration("clock_tolerance")) {
    draft.plant.clock_tolerance = *tolerance;
  }
  draft.plant.home_object_count = draft.plant.file_object_count =
      draft.object_section.entries.size();
  if (draft.numbering != nullptr) arrange_entries(draft);
  read_calendars(file, draft);
  read_objects(file, draft);
  read_sensors(file, draft);
  draft.plant.thresholds = read_thresholds(file, draft.plant);
  file.reject_unread_fields();
  link_objects(draft);
  if (draft.is_outline) return;
  if (draft.errors.empty()) check_flow(draft);
  if (draft.errors.empty()) assign_kpi_roles(draft.plant);
}

void mark_remote_devices(ObjectDefinitions& objects) {
  for (const ObjectDefinition& object : objects) {
    if (!object.is_device()) continue;
    ObjectDefinition& station = objects[object.station];
    station.has_remote_devices |=
        object.lp != station.lp || object.area != station.area;
  }
}

// Returns the first `max_error_count` mistakes. Without any, it fills `draft`.
std::vector<PlantError> build_draft(std::string_view text,
                                    std::size_t max_error_count,
                                    PlantDraft& draft) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  std::vector<PlantError> errors;
  simdjson::error_code code = simdjson::SUCCESS;
  try {
    read_draft(text, max_error_count, draft);
    errors = draft.errors.take_errors();
  } catch (PlantErrorList::LimitReached& limit) {
    errors = std::move(limit.errors);
  } catch (const simdjson::simdjson_error& error) {
    code = error.error();
  }
  // A syntax error between two entries can look like a wrong entry.
  if (!errors.empty() && !nlohmann::json::accept(text))
    code = simdjson::TAPE_ERROR;
  if (code == simdjson::SUCCESS) return errors;
  return {
      {.reason = "is not valid JSON: " + describe_syntax_error(text, code)}};
}

absl::StatusOr<PlantDraft> build_valid_draft(std::string_view text,
                                             PlantDraft draft = PlantDraft()) {
  const std::vector<PlantError> errors =
      build_draft(text, kMaxCountedErrorCount, draft);
  if (errors.empty()) {
    if (draft.is_outline) return draft;
    draft.numbering == nullptr ? assign_lps(draft)
                               : inherit_object_fields(draft);
    mark_remote_devices(draft.plant.objects);
    assign_positions(draft);
    return draft;
  }
  std::vector<std::string> lines;
  for (const PlantError& error : errors) {
    if (lines.size() == kMaxReportedErrorCount) {
      lines.push_back(
          fmt::format("and {}{} more errors",
                      errors.size() == kMaxCountedErrorCount ? "at least " : "",
                      errors.size() - kMaxReportedErrorCount));
      break;
    }
    lines.push_back(error.format_message());
  }
  return absl::InvalidArgumentError(fmt::format("{}", fmt::join(lines, "\n")));
}

absl::StatusOr<std::shared_ptr<PlantDefinition>> complete_definition(
    absl::StatusOr<PlantDraft> draft) {
  if (!draft.ok()) return draft.status();
  summarize_objects(draft->plant);
  return std::make_shared<PlantDefinition>(std::move(draft->plant));
}

}  // namespace

std::string PlantError::format_message() const {
  std::string message = "plant file";
  if (!name.empty()) {
    message =
        fmt::format("{} \"{}\"", section.substr(0, section.size() - 1), name);
  } else if (index) {
    message = fmt::format("{}[{}]", section, *index);
  }
  if (!field.empty()) return message + ": " + format_field_message();
  return message + (value.empty() ? "" : ": ") + value + ": " + reason;
}

std::string PlantError::format_field_message() const {
  return field + (value.empty() ? "" : "=") + value + ": " + reason;
}

std::vector<PlantError> validate_plant(std::string_view text) {
  PlantDraft draft;
  return build_draft(text, SIZE_MAX, draft);
}

absl::StatusOr<std::shared_ptr<PlantDefinition>> parse_revision(
    std::string_view text, const pb::Numbering* numbering) {
  return complete_definition(build_valid_draft(
      text, {.numbering = numbering, .origin = FileOrigin::kStored}));
}

absl::StatusOr<std::shared_ptr<const PlantDefinition>> parse_plant_outline(
    std::string_view text) {
  absl::StatusOr<PlantDraft> draft =
      build_valid_draft(text, {.is_outline = true});
  if (!draft.ok()) return draft.status();
  return std::make_shared<PlantDefinition>(std::move(draft->plant));
}

absl::StatusOr<std::shared_ptr<const PlantDefinition>> parse_plant(
    std::string_view text) {
  return complete_definition(build_valid_draft(text));
}

void pin_time_zones(const PlantDefinition& plant,
                    nlohmann::ordered_json& file) {
  for (std::size_t index = 0; index < plant.calendars.size(); ++index) {
    auto& calendar = file["calendars"][index];
    calendar["utc_offsets_zone"] = calendar["time_zone"].get<std::string>();
    auto& offsets = calendar["utc_offsets"] = nullptr;
    for (const UtcOffset& entry : plant.calendars[index].utc_offsets) {
      offsets.push_back({entry.begin / kSecond, entry.offset / kSecond});
    }
  }
}

absl::StatusOr<std::string> pin_plant(std::string_view text) {
  const absl::StatusOr<PlantDraft> draft = build_valid_draft(text);
  if (!draft.ok()) return draft.status();
  const bool has_lps =
      std::any_of(draft->objects.begin(), draft->objects.end(),
                  [](const ObjectDraft& object) { return object.has_lp; });
  if (has_lps && !draft->has_loaded_time_zone) return std::string(text);

  const PlantDefinition& plant = draft->plant;
  auto file = parse_json_tree(text);
  for (std::size_t index = 0; index < plant.objects.size(); ++index) {
    file["objects"][index]["lp"] = plant.objects[index].lp;
  }
  pin_time_zones(plant, file);
  return file.dump();
}

}  // namespace twinwarp::plant
