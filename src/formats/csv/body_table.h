#pragma once

#include <re2/re2.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "formats/csv/csv_table.h"

// What the tables of orders and of inventories share: each row is one body.
// The work for a row is proportional to its cells, not to the header's.
namespace twinwarp {

// The limit of common spreadsheet programs.
inline constexpr std::size_t kMaxBodyTableColumnCount = 16384;

// Like find_csv_header, but every error is kInvalidArgument.
absl::StatusOr<CsvHeader> find_body_table_header(
    std::string_view text,
    const std::function<bool(const CsvHeader&)>& is_header,
    std::string_view expectation);

// Returns the columns whose words, in lower case and joined by underscores,
// match the regular expression `pattern`. Omits comment columns.
std::vector<std::size_t> list_matching_columns(const CsvHeader& header,
                                               const std::string& pattern);

// Returns the error `reason` for a cell, with the advice to ignore a column.
absl::Status create_column_error(const CsvHeader& header,
                                 std::size_t row_number, std::size_t column,
                                 std::string_view reason);

// Accepts thousands separators and a zero fraction, as in "1.234" and "7.0".
std::optional<std::uint64_t> parse_integer_cell(std::string cell);

// Returns "4711" for "4711.0", which pandas writes if the column has a gap.
std::string_view remove_zero_fraction(std::string_view id);

// The columns that can say that a row is not one body.
class ConstraintColumns {
 public:
  // `inactive_pattern` is a regular expression for the statuses of such a row,
  // and `advice` follows such a status in the error.
  ConstraintColumns(const CsvHeader& header, std::set<std::size_t> used_columns,
                    std::string_view inactive_pattern, std::string advice);

  const std::vector<std::size_t>& get_quantities() const { return quantities_; }

  // Fails if one of these columns or of `used_columns` occurs twice.
  absl::Status check_repeated_columns() const;
  // Fails if `row` has a quantity other than `body_count`, or has a body and an
  // inactive status.
  absl::Status check_row(const CsvRow& row, std::uint64_t body_count) const;

 private:
  const CsvHeader& header_;
  const std::set<std::size_t> used_columns_;
  const std::string advice_;
  const RE2 inactive_status_;
  // Such a status within a longer text.
  const RE2 inactive_word_;
  std::vector<std::size_t> quantities_;
  std::vector<std::size_t> statuses_;
  // Named after an inactive status, such as "Deleted".
  std::vector<std::size_t> flags_;
  // Such as "Active".
  std::vector<std::size_t> activity_flags_;
};

// Detects a column such as "ID" or "Order" that is the key of a database table,
// while another column has the bodies' IDs.
class RowNumberDetector {
 public:
  RowNumberDetector(const CsvHeader& header, std::size_t id_column,
                    const std::set<std::size_t>& used_columns);

  // Fails if the ID differs from a column such as "VIN". In the column "ID",
  // only an integer does.
  absl::Status add_row(const CsvRow& row);
  // Fails if the IDs count the rows, and an unused column has body IDs.
  absl::Status check_table() const;

 private:
  struct Candidate {
    bool is_excluded = false;
    std::string last_cell;
  };

  absl::Status create_error(std::size_t column) const;

  const CsvHeader& header_;
  const std::size_t id_column_;
  std::vector<std::size_t> body_columns_;
  // By column; empty once the IDs do not count the rows.
  std::vector<Candidate> candidates_;
  std::optional<std::uint64_t> last_number_;
};

}  // namespace twinwarp
