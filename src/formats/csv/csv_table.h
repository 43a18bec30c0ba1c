#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

// CSV as spreadsheets and historians save it.
namespace twinwarp {

inline constexpr std::size_t kMaxHeaderRowNumber = 50;

struct CsvRow {
  // Returns an empty cell past the end of the row.
  std::string_view get_cell(std::size_t column) const {
    return column < cells.size() ? cells[column] : std::string_view();
  }

  // From 1, as a spreadsheet shows it.
  std::size_t number = 0;
  // Without surrounding spaces. The last cell is not empty.
  std::vector<std::string> cells;
  // Includes the empty cells at the end of the row.
  std::size_t column_count = 0;
};

struct CsvHeader {
  // Returns the first column whose normalized name is one of `names`, which are
  // in order of preference. Separators between words do not count.
  std::optional<std::size_t> find_column(
      std::initializer_list<std::string_view> names) const;

  // Whether the column has a name such as "Notes", or one that starts with "#".
  bool is_comment_column(std::size_t column) const;

  // Returns text such as `row 7, column C (capacity)`.
  std::string describe_cell(std::size_t row_number, std::size_t column) const;

  CsvRow row;
  // For each cell: lower case, with underscores between words.
  std::vector<std::string> names;
  // For each cell: the text in brackets after the name, such as "s".
  std::vector<std::string> units;
  char separator = ',';
  // read_csv_rows fails at a row with more.
  std::size_t max_column_count = SIZE_MAX;
  // Whether the table's parser would take a line, without its quotation marks,
  // for a row. read_csv_rows calls it for each line of a multiline row.
  std::function<bool(const CsvRow&)> is_valid_row;
};

std::string_view trim_spaces(std::string_view text);

// Whether `cell` is what spreadsheets put before a sum, such as "Total".
bool is_total_label(const std::string& cell);

// Returns a spreadsheet's name for the column with this index: "A", "AB".
std::string format_column(std::size_t column);

// Returns lower-case `text` with one underscore between words.
std::string normalize_name(std::string_view text);

// Returns a normalized `name` without the separators between its words.
std::string remove_separators(std::string_view name);

CsvHeader create_csv_header(const CsvRow& row, char separator);

// Returns the first of the leading rows for which `is_header` is true, with a
// comma, semicolon, tab or bar as the separator. Rows above it are a title.
// `text` is UTF-8. `expectation` describes the header in the error,
// which is kNotFound if no row is the header. A row with more than
// `max_column_count` columns is none.
absl::StatusOr<CsvHeader> find_csv_header(
    std::string_view text,
    const std::function<bool(const CsvHeader&)>& is_header,
    std::string_view expectation, std::size_t max_column_count = SIZE_MAX);

// A line with invalid or ambiguous quoting.
struct InvalidCsvRow {
  std::string message;
  // The line without quotation marks, split at each separator.
  CsvRow unquoted_row;
};

// Passes each row below `header` to `handle_row`, except for empty rows and
// repeats of the header. Adds the number of title
// rows and repeated headers to `skipped_count`, unless that is null. Invalid
// quoting fails the call, or else goes to `handle_invalid_row`, and the next
// line starts a row. If a row hides a line that satisfies header.is_valid_row,
// its quotation marks may be stray ones, so each of its lines is invalid. In
// the header or above it, that fails the call.
absl::Status read_csv_rows(
    std::string_view text, const CsvHeader& header,
    const std::function<void(CsvRow&)>& handle_row,
    std::size_t* skipped_count = nullptr,
    const std::function<void(const InvalidCsvRow&)>& handle_invalid_row = {});

// Converts numbers with a decimal point or comma, thousands separators, or a
// minus sign as spreadsheets print it.
class NumberFormat {
 public:
  // `decimal_separator` is ".", "," or empty, in which case add_sample must see
  // the numbers of the file first.
  explicit NumberFormat(std::string_view decimal_separator = {});

  void add_sample(std::string_view cell);
  // For a cell that may be text. If no other sample decides, it can show that
  // the separator of "1,234" is decimal, but never that it groups digits.
  void add_unused_sample(std::string_view cell);

  // Returns `cell` in the syntax of std::from_chars, or nothing if it is not a
  // number. Fails if it has two meanings, as "1,234" may.
  absl::StatusOr<std::optional<std::string>> normalize_number(
      std::string_view cell) const;

  bool is_declared() const { return is_declared_; }

  // Says that the file is from a locale that may use a decimal comma.
  void set_separator(char separator) { is_semicolon_file_ = separator == ';'; }

 private:
  bool is_declared_;
  bool has_decimal_point_;
  bool has_decimal_comma_;
  bool is_semicolon_file_ = false;
  bool has_unused_decimal_comma_ = false;
  // Needs two different values, since a constant "2.1" may be a version.
  bool has_unused_decimal_point_ = false;
  std::string first_unused_point_sample_;
};

}  // namespace twinwarp
