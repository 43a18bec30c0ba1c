#include "plant_import/table_schema.h"

namespace twinwarp {
namespace {

using enum CellType;

std::vector<ColumnSchema> list_object_columns() {
  return {{"name", kText, {"object", "object_name"}},
          {"type", kKeyword, {"object_type"}},
          {"area"},
          {"next", kNames, {"successor", "successors"}},
          {"cycle_time", kDuration},
          {"interval", kDuration},
          {"travel_time", kDuration},
          {"pitch", kDuration},
          {"dwell_time", kDuration},
          {"max_dwell_time", kDuration},
          {"mtbf", kDuration},
          {"mttr", kDuration},
          {"repair_crew"},
          {"capacity", kNumber},
          {"initial_parts", kNumber},
          {"batch_size", kNumber},
          {"reserve_exit", kBoolean},
          {"routing", kKeyword},
          {"shares", kWeights},
          {"routes", kRoutes},
          {"merge_priority", kNames},
          {"variant_mix", kWeights},
          {"color_mix", kWeights, {"colour_mix"}},
          {"changeover.by", kKeyword},
          {"changeover.time", kDuration},
          {"components", kNames},
          {"station"},
          {"rework"},
          {"rework_rate", kFraction},
          {"scrap_rate", kFraction},
          {"load_carrier"},
          {"unload_carrier", kBoolean},
          {"count", kNumber},
          {"return_time", kDuration},
          {"fleet"},
          {"length", kMeters},
          {"speed", kMetersPerSecond},
          {"approach_time", kDuration},
          {"battery_time", kDuration},
          {"charge_time", kDuration},
          {"calendar"},
          {"lp", kNumber},
          {"x", kMeters},
          {"y", kMeters},
          {"renamed_from"}};
}

std::vector<ColumnSchema> list_sensor_columns() {
  return {{"name", kText, {"sensor", "sensor_name", "tag"}},
          {"object", kText, {"object_name"}},
          {"kind", kKeyword, {"type", "sensor_type"}},
          {"min", kNumber, {"minimum"}},
          {"max", kNumber, {"maximum"}},
          {"unit"},
          {"effect", kKeyword},
          {"mode", kKeyword},
          {"timeout", kDuration},
          {"debounce", kDuration},
          {"vehicle", kNumber},
          {"renamed_from"}};
}

}  // namespace

const std::vector<TableSchema>& get_table_schemas() {
  static const ColumnSchema kWeight = {"weight", kFraction, {"share", "mix"}};
  static const std::vector<TableSchema> kSchemas = {
      {TableKind::kSensors, "sensors", 3, list_sensor_columns()},
      {TableKind::kObjects, "objects", 2, list_object_columns()},
      {TableKind::kChangeovers,
       "changeovers",
       4,
       {{"object"}, {"from"}, {"to"}, {"time", kDuration}}},
      {TableKind::kCycleTimes,
       "cycle times",
       3,
       {{"object"}, {"variant"}, {"cycle_time", kDuration}}},
      {TableKind::kThresholds,
       "thresholds",
       3,
       {{"object"}, {"bound", kKeyword}, {"part_count", kNumber}}},
      {TableKind::kShifts,
       "shifts",
       2,
       {{"start", kTimeOfDay},
        {"end", kTimeOfDay},
        {"calendar"},
        {"kind", kKeyword, {"type"}},
        {"days", kDays},
        {"shift", kText, {"name", "shift_name"}},
        {"time_zone", kText, {"zone"}}}},
      {TableKind::kLinks,
       "links",
       2,
       {{"from"},
        {"to"},
        {"share", kFraction},
        {"variants", kNames, {"variant"}}}},
      {TableKind::kVariants, "variants", 2, {{"variant"}, kWeight}},
      {TableKind::kColors,
       "colors",
       2,
       {{"color", kText, {"colour"}}, kWeight}},
      {TableKind::kHolidays,
       "holidays",
       1,
       {{"holiday", kDate}, {"calendar"}}}};
  return kSchemas;
}

}  // namespace twinwarp
