#pragma once

#include <optional>
#include <string>

#include "absl/status/statusor.h"
#include "formats/csv/csv_table.h"
#include "formats/csv/csv_time.h"

namespace twinwarp {

// The due times of a table of orders, in the spellings of historian files.
class DueColumn {
 public:
  static std::optional<std::size_t> find_column(const CsvHeader& header);
  // Fails if another column looks like a due time.
  static absl::StatusOr<DueColumn> open_column(
      const CsvHeader& header, std::optional<std::size_t> column);

  // Must see all cells before the first call of convert_cell.
  void add_sample(std::string_view cell) { infer_date_order(cell, format_); }
  // Returns the text for plant::convert_orders: a date, a local time, an
  // RFC 3339 time, or else `cell`. Fails if day and month are ambiguous, or if
  // `cell` needs the column's zone, and that is unknown.
  absl::StatusOr<std::string> convert_cell(const std::string& cell) const;

 private:
  // Has a zone only if the column's name has one.
  TimeFormat format_;
  // Whether the column's name gives the order of the fields of a date.
  bool has_layout_ = false;
  // What the column's name has instead of a zone or a layout.
  std::string unknown_zone_;
};

}  // namespace twinwarp
