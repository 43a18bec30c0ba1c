#pragma once

// The stages that turn a plant file into a PlantDefinition.

#include <optional>
#include <string>
#include <vector>

#include "plant/file/field_reader.h"
#include "plant/file/file_section.h"

namespace twinwarp::plant {

// A stored file must keep the meaning that it had when it was stored.
enum class FileOrigin { kNew, kStored };

// The fields of an object that take effect once all objects have been read.
struct ObjectDraft {
  std::vector<ObjectIndex> successors;
  std::vector<ObjectIndex> components;
  std::vector<ObjectIndex> merge_priority;
  // Of a transfer.
  Duration link_delay = 0;
  std::optional<bool> reserves_exit;
  // Of a fleet, in meters per second.
  double speed = 0;
  bool has_lp = false;
  bool has_position = false;
};

struct PlantDraft {
  // Reports a mistake in `field` of `object`, with its value from the file.
  void add_object_error(ObjectIndex object, std::string_view field,
                        std::string reason) {
    FieldReader(object_section.parse_entry(object),
                {"objects", object, std::string(plant.objects[object].name)},
                errors)
        .add_error(field, std::move(reason));
  }

  PlantDefinition plant;
  std::vector<ObjectDraft> objects;
  FileSection object_section;
  FileSection sensor_section;
  PlantErrorList errors;
  std::optional<std::uint32_t> lp_count;
  // Null for revision 0.
  const pb::Numbering* numbering = nullptr;
  FileOrigin origin = FileOrigin::kNew;
  // See parse_plant_outline.
  bool is_outline = false;
  // Whether a calendar has used this machine's tzdata.
  bool has_loaded_time_zone = false;
};

// In the order of use. The read functions take the top-level object.
void read_calendars(FieldReader& file, PlantDraft& draft);
void read_objects(FieldReader& file, PlantDraft& draft);
void read_sensors(FieldReader& file, PlantDraft& draft);
std::vector<Threshold> read_thresholds(FieldReader& file,
                                       const PlantDefinition& plant);
// Builds the links and checks the rules that involve several objects.
void link_objects(PlantDraft& draft);
// These require that there are no errors.
void check_flow(PlantDraft& draft);
void find_gate_dependents(PlantDefinition& plant);
// Requires ObjectDefinition::is_in_side_branch.
void assign_flow_ranks(ObjectDefinitions& objects);
void assign_reachable_sinks(ObjectDefinitions& objects);
// Requires the results of check_flow.
void assign_kpi_roles(PlantDefinition& plant);
// Steps of assign_kpi_roles.
void assign_exit_marks(PlantDefinition& plant);
void find_calendar_couplings(PlantDefinition& plant);
void assign_lps(PlantDraft& draft);
void assign_positions(PlantDraft& draft);

// These require a numbering. The first precedes the read functions. It moves
// the entries to their indexes, and leaves an empty one for what has been
// removed. The second replaces assign_lps.
void arrange_entries(PlantDraft& draft);
void inherit_object_fields(PlantDraft& draft);

// Reads a field that names a calendar or is "none".
std::optional<std::uint16_t> read_calendar_name(FieldReader& reader,
                                                const PlantDefinition& plant);

// Reads a field that names an object.
std::optional<ObjectIndex> read_object_name(FieldReader& reader,
                                            std::string_view field,
                                            const PlantDefinition& plant);

}  // namespace twinwarp::plant
