#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "plant_import/table_cell.h"

// The tables that describe a plant, as docs/import.md lists them.
namespace twinwarp {

// A table may refer to the entries of those before it.
enum class TableKind : std::uint8_t {
  kVariants,
  kColors,
  kShifts,
  kHolidays,
  kObjects,
  kLinks,
  kChangeovers,
  kCycleTimes,
  kSensors,
  kThresholds,
};

struct ColumnSchema {
  // For objects and sensors, the field of the plant file, with a dot before a
  // nested one.
  std::string_view field;
  CellType type = CellType::kText;
  // Other names of the column.
  std::vector<std::string_view> aliases;
};

struct TableSchema {
  TableKind kind;
  std::string_view name;
  // The leading columns that identify the table, and that no row may omit.
  std::size_t required_count = 0;
  std::vector<ColumnSchema> columns;
};

// A header belongs to the first schema whose required columns it has.
const std::vector<TableSchema>& get_table_schemas();

}  // namespace twinwarp
