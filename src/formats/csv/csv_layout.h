#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "absl/time/time.h"
#include "formats/csv/csv_table.h"
#include "formats/series/field_names.h"

namespace twinwarp {

inline constexpr const char* kSurplusCellsMessage =
    "the row has more cells than the header; quote cells that contain the "
    "separator";

struct QualityColumn {
  std::size_t column = 0;
  QualityCodes codes;
  // Whether `codes` follows from the cells.
  bool infers_convention =
      codes.convention == QualityCodes::Convention::kUnknown;
  // Whether a cell is 192, the good quality of OPC DA.
  bool has_opc_da_code = false;
  // Whether a cell is 1, 2 or 3, as in an enumeration of machine states.
  bool has_state_code = false;
  // Whether it is one of several, and the header does not show its tag.
  bool has_ambiguous_tag = false;
};

// The roles of the columns of a historian's export.
struct CsvLayout {
  static CsvLayout from_header(const CsvHeader& header,
                               const FieldOptions& fields);

  bool is_long() const { return !tags.empty() && value; }

  // Whether `column` is one of those below, except `text_value` and
  // `other_times`.
  bool has_role(std::size_t column) const;

  std::optional<std::size_t> time;
  // Set if the date, or the milliseconds, have a column of their own.
  std::optional<std::size_t> date;
  std::optional<std::size_t> milliseconds;
  // Whether `date` applies only to a cell of `time` that is a time of day.
  bool is_date_optional = false;
  // What the header of the time says; the unit is as in TimeFormat.
  std::string time_unit;
  std::optional<absl::TimeZone> time_zone;
  // The segments of the tag, devices first. Without `value`, only devices.
  std::vector<std::size_t> tags;
  std::optional<std::size_t> value;
  // AVEVA's vValue, which has the value of a string tag.
  std::optional<std::size_t> text_value;
  // Those of `tags` that have the role kLocation.
  std::vector<std::size_t> locations;
  // A value is good only if each of these is.
  std::vector<QualityColumn> qualities;
  std::optional<std::size_t> sequence;
  // Further columns with the name of a time, which are unused.
  std::vector<std::size_t> other_times;
  bool is_wincc = false;
};

// Returns the header of `column` without a unit in brackets.
std::string_view get_name_without_unit(const CsvHeader& header,
                                       std::size_t column);

// Call this for each cell of `quality` before its codes are used.
void infer_convention(std::string_view cell, QualityColumn& quality);

// Accepts "UTC", "UTC+01:00" and "Europe/Berlin".
std::optional<absl::TimeZone> parse_time_zone(const std::string& text);

}  // namespace twinwarp
