#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "formats/csv/csv_table.h"
#include "formats/csv/csv_time.h"

// Converts the cells of a plant's tables to the values of a plant file.
namespace twinwarp {

enum class CellType : std::uint8_t {
  kText,
  // A name from a fixed set, in any case: "Round robin".
  kKeyword,
  kBoolean,
  // Any unit in the header is a comment.
  kNumber,
  // A number, or a percentage.
  kFraction,
  kMeters,
  kMetersPerSecond,
  // "55s", "1,5 min", "0:00:55", or a distribution such as "uniform 50s 60s".
  kDuration,
  // "a, b"
  kNames,
  // "a=60%; b=40%"
  kWeights,
  // "red=a; blue=b"
  kRoutes,
  kTimeOfDay,
  // "Mon-Fri, Sun"
  kDays,
  kDate,
};

constexpr bool is_quantity(CellType type) {
  return type >= CellType::kNumber && type <= CellType::kDuration;
}

// What all cells of one table share.
struct CellFormat {
  // Lets ambiguous numbers and dates follow the others of their table.
  void add_sample(std::string_view cell, CellType type);

  NumberFormat numbers;
  TimeFormat dates;
};

// Whether `cell` is empty, or a placeholder such as "-".
bool is_blank_cell(std::string_view cell);

// `unit` is that of the column's header, and may be empty.
absl::StatusOr<nlohmann::ordered_json> convert_cell(std::string_view cell,
                                                    CellType type,
                                                    std::string_view unit,
                                                    const CellFormat& format);

}  // namespace twinwarp
