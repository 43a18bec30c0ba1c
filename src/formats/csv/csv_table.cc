#include "formats/csv/csv_table.h"

#include <csv.h>
#include <fmt/format.h>
#include <re2/re2.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"

namespace twinwarp {
namespace {

constexpr std::size_t kChunkSize = 4096;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Removes the first line from `text`, and returns it with its terminator.
std::string_view consume_csv_line(std::string_view& text) {
  const std::size_t size =
      std::ranges::find_if(text,
                           [](char character) {
                             return character == '\r' || character == '\n';
                           }) -
      text.begin();
  const std::string_view line =
      text.substr(0, size + (text.substr(size).starts_with("\r\n") ? 2 : 1));
  text.remove_prefix(line.size());
  return line;
}

// Returns the first line of `text` as a row without quotation marks, and
// removes it from `text`.
CsvRow consume_unquoted_row(std::string_view& text, const CsvHeader& header);

// Collects the callbacks of libcsv into rows.
struct RowParser {
  static void add_cell(void* data, std::size_t size, void* context) {
    RowParser& self = *static_cast<RowParser*>(context);
    // One further cell shows that the row exceeds the limit.
    if (self.row.cells.size() > self.max_column_count) return;
    self.row.cells.emplace_back(
        trim_spaces({static_cast<const char*>(data), size}));
  }

  static void end_row(int terminator, void* context) {
    RowParser& self = *static_cast<RowParser*>(context);
    if (self.is_stopped) return;
    std::vector<std::string>& cells = self.row.cells;
    const bool is_second_half_of_crlf =
        cells.empty() && terminator == '\n' && self.last_terminator == '\r';
    self.last_terminator = terminator;
    self.row.column_count = cells.size();
    self.is_stopped = self.is_ambiguous_row();
    if (self.is_stopped) return;
    self.remaining_text = self.unparsed_text;
    if (is_second_half_of_crlf) return;
    while (!cells.empty() && cells.back().empty()) cells.pop_back();
    if (!cells.empty() || self.row.column_count > self.max_column_count)
      self.handle_row(self.row);
    cells.clear();
    ++self.row.number;
  }

  std::string_view get_row_text() const {
    return remaining_text.substr(0,
                                 remaining_text.size() - unparsed_text.size());
  }

  bool is_ambiguous_row() const {
    if (header == nullptr) return false;
    std::string_view text = get_row_text();
    const std::size_t quote_index = text.find('"');
    if (quote_index == std::string_view::npos ||
        text.find_first_of("\r\n", quote_index) > text.rfind('"')) {
      return false;
    }
    std::size_t valid_count = 0;
    while (!text.empty() && valid_count < 2) {
      if (header->is_valid_row(consume_unquoted_row(text, *header)))
        ++valid_count;
    }
    if (valid_count == 0) return false;
    if (!header->is_valid_row(row)) return true;
    // One line is the row's own. If a header is a valid row, any text is.
    return valid_count == 2 && row.number > header->row.number;
  }

  const std::function<void(CsvRow&)>& handle_row;
  const CsvHeader* header;
  std::size_t max_column_count;
  CsvRow row;
  // From the start of `row`.
  std::string_view remaining_text;
  // After the line that libcsv is parsing.
  std::string_view unparsed_text = remaining_text;
  int last_terminator = 0;
  bool is_stopped = false;
};

struct InvalidRow {
  std::size_t number = 0;
  bool is_ambiguous = false;
  // All lines of an ambiguous row, or else the first line.
  std::string_view lines;
  // What follows `lines`.
  std::string_view next_text;
};

// Stops after the row `last_number`, at a row with invalid quoting, or at an
// ambiguous row of the table with `header`.
std::optional<InvalidRow> parse_rows(
    std::string_view text, char separator, std::size_t max_column_count,
    std::size_t last_number, const std::function<void(CsvRow&)>& handle_row,
    std::size_t first_number = 1, const CsvHeader* header = nullptr) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(3);
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL | CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser, separator);
  csv_set_blk_size(&parser, std::max(kChunkSize, text.size() / 16));
  RowParser rows{
      handle_row, header, max_column_count, {.number = first_number}, text};
  bool is_valid = true;
  while (is_valid && !text.empty() && rows.row.number <= last_number) {
    const std::string_view line = consume_csv_line(text);
    rows.unparsed_text = text;
    is_valid = csv_parse(&parser, line.data(), line.size(), RowParser::add_cell,
                         RowParser::end_row, &rows) == line.size() &&
               !rows.is_stopped;
  }
  if (is_valid && text.empty()) {
    is_valid =
        csv_fini(&parser, RowParser::add_cell, RowParser::end_row, &rows) == 0;
  }
  csv_free(&parser);
  if (is_valid && !rows.is_stopped) return std::nullopt;
  if (rows.is_stopped)
    return InvalidRow{rows.row.number, true, rows.get_row_text(), text};
  const std::string_view first_line = consume_csv_line(rows.remaining_text);
  return InvalidRow{rows.row.number, false, first_line, rows.remaining_text};
}

CsvRow consume_unquoted_row(std::string_view& text, const CsvHeader& header) {
  std::string line(consume_csv_line(text));
  std::erase(line, '"');
  CsvRow result;
  parse_rows(line, header.separator, header.max_column_count, SIZE_MAX,
             [&](const CsvRow& row) { result = row; });
  return result;
}

absl::Status create_width_error(const CsvRow& row, std::size_t limit) {
  return absl::InvalidArgumentError(fmt::format(
      "row {}: exceeds the limit of {} columns", row.number, limit));
}

// Returns `text` without separators between groups of three digits and with a
// decimal point, or nothing if it is not a finite number in that convention.
std::optional<std::string> convert_number(std::string text, char decimal) {
  const std::string separators{decimal == '.' ? ',' : '.', ' ', '\''};
  const std::size_t first_digit = text.starts_with('-') ? 1 : 0;
  std::size_t end =
      std::min(text.find_first_of({decimal, 'e', 'E'}), text.size());
  if (text.find_first_of(separators) < end) {
    while (end > first_digit + 4 &&
           separators.find(text[end - 4]) != std::string::npos &&
           text.find_first_of(separators, end - 3) >= end) {
      end -= 4;
      text.erase(end, 1);
    }
    if (end > first_digit + 3 || text[first_digit] == '0') return std::nullopt;
  }
  if (text.find_first_of(separators) != std::string::npos) return std::nullopt;
  std::replace(text.begin(), text.end(), decimal, '.');
  double number = 0;
  const char* const text_end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), text_end, number);
  if (result.ec != std::errc() || result.ptr != text_end ||
      !std::isfinite(number)) {
    return std::nullopt;
  }
  return text;
}

std::string normalize_signs(std::string_view cell) {
  std::string text(cell);
  if (std::any_of(text.begin(), text.end(),
                  [](unsigned char byte) { return byte > 127; })) {
    absl::StrReplaceAll({{"\u2212", "-"}, {"\u00A0", " "}, {"\u202F", " "}},
                        &text);
  }
  if (text.starts_with('+')) return text.substr(1);
  if (text.starts_with('(') && text.ends_with(')')) {
    return '-' + text.substr(1, text.size() - 2);
  }
  if (text.ends_with('-')) return '-' + text.substr(0, text.size() - 1);
  return text;
}

}  // namespace

std::optional<std::size_t> CsvHeader::find_column(
    std::initializer_list<std::string_view> expected_names) const {
  for (const std::string_view name : expected_names) {
    const auto match =
        std::ranges::find(names, remove_separators(name), remove_separators);
    if (match != names.end()) return match - names.begin();
  }
  return std::nullopt;
}

bool CsvHeader::is_comment_column(std::size_t column) const {
  constexpr std::array<std::string_view, 7> kNames = {
      "description", "comment", "comments", "note",
      "notes",       "remark",  "remarks"};
  return names[column].starts_with('#') ||
         std::ranges::count(kNames, names[column]) > 0;
}

std::string_view trim_spaces(std::string_view text) {
  for (std::size_t size = 0; size != text.size();) {
    size = text.size();
    for (const std::string_view space : {" ", "\t", "\u00A0"}) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

bool is_total_label(const std::string& cell) {
  static const RE2 kLabel(
      R"((?i)((grand|sub)[ -]?)?(totals?|sum|summe|gesamt|ergebnis):?)");
  return RE2::FullMatch(cell, kLabel);
}

std::string format_column(std::size_t column) {
  std::string letters;
  for (std::size_t rest = column + 1; rest > 0; rest = (rest - 1) / 26) {
    letters.insert(letters.begin(), static_cast<char>('A' + (rest - 1) % 26));
  }
  return letters;
}

std::string CsvHeader::describe_cell(std::size_t row_number,
                                     std::size_t column) const {
  const std::string_view name = row.get_cell(column);
  return fmt::format("row {}, column {} ({})", row_number,
                     format_column(column), name.empty() ? "no header" : name);
}

std::string normalize_name(std::string_view text) {
  std::string name;
  for (const char character : absl::StrReplaceAll(
           absl::string_view(text.data(), text.size()), {{"\u00A0", " "}})) {
    if (std::string_view(" _-\t\r\n").find(character) == std::string::npos) {
      name += absl::ascii_tolower(character);
    } else if (!name.empty() && name.back() != '_') {
      name += '_';
    }
  }
  if (name.ends_with('_')) name.pop_back();
  return name;
}

std::string remove_separators(std::string_view name) {
  std::string result(name);
  std::erase_if(result, [](char character) {
    return character == '_' || character == '.' || character == '/';
  });
  return result;
}

CsvHeader create_csv_header(const CsvRow& row, char separator) {
  CsvHeader header{.row = row, .separator = separator};
  for (const std::string& cell : row.cells) {
    const std::string text =
        absl::StrReplaceAll(cell, {{"\uFF08", "("}, {"\uFF09", ")"}});
    const std::size_t open = text.find_first_of("([");
    const bool has_unit = open != std::string::npos && open > 0 &&
                          (text.ends_with(')') || text.ends_with(']'));
    header.names.push_back(
        normalize_name(has_unit ? text.substr(0, open) : text));
    header.units.emplace_back(has_unit
                                  ? trim_spaces(std::string_view(text).substr(
                                        open + 1, text.size() - open - 2))
                                  : "");
  }
  return header;
}

absl::StatusOr<CsvHeader> find_csv_header(
    std::string_view text,
    const std::function<bool(const CsvHeader&)>& is_header,
    std::string_view expectation, std::size_t max_column_count) {
  if (text.find('\0') != std::string_view::npos ||
      !simdjson::validate_utf8(text)) {
    return absl::InvalidArgumentError(
        "the file is not UTF-8 text; save it as \"CSV UTF-8\"");
  }
  std::optional<CsvHeader> best;
  absl::Status width_error;
  for (const char separator : {',', ';', '\t', '|'}) {
    parse_rows(
        text, separator, max_column_count, kMaxHeaderRowNumber,
        [&](const CsvRow& row) {
          if (row.column_count > max_column_count)
            return width_error.Update(
                create_width_error(row, max_column_count));
          if (row.number > (best ? best->row.number : kMaxHeaderRowNumber))
            return;
          if (best && row.number == best->row.number &&
              row.cells.size() <= best->row.cells.size()) {
            return;
          }
          CsvHeader header = create_csv_header(row, separator);
          header.max_column_count = max_column_count;
          if (is_header(header)) best = std::move(header);
        });
  }
  if (best) return *std::move(best);
  if (!width_error.ok()) return width_error;
  return absl::NotFoundError(
      fmt::format("none of the first {} rows is a header with {}",
                  kMaxHeaderRowNumber, expectation));
}

absl::Status read_csv_rows(
    std::string_view text, const CsvHeader& header,
    const std::function<void(CsvRow&)>& handle_row, std::size_t* skipped_count,
    const std::function<void(const InvalidCsvRow&)>& handle_invalid_row) {
  absl::Status width_error;
  const auto select_row = [&](CsvRow& row) {
    if (row.column_count > header.max_column_count) {
      width_error.Update(create_width_error(row, header.max_column_count));
    } else if (row.number > header.row.number &&
               row.cells != header.row.cells) {
      handle_row(row);
    } else if (skipped_count != nullptr && (row.number != header.row.number ||
                                            row.cells != header.row.cells)) {
      ++*skipped_count;
    }
  };
  std::size_t first_number = 1;
  while (const auto invalid_row =
             parse_rows(text, header.separator, header.max_column_count,
                        SIZE_MAX, select_row, first_number, &header)) {
    const std::string reason =
        invalid_row->is_ambiguous
            ? fmt::format(
                  "in row {} encloses lines that are valid rows; remove it, or "
                  "the line breaks in its cell",
                  invalid_row->number)
            : "is not closed, or is inside an unquoted cell";
    first_number = invalid_row->number;
    for (std::string_view lines = invalid_row->lines; !lines.empty();
         ++first_number) {
      InvalidCsvRow result{
          fmt::format("row {}: a quotation mark {}", first_number, reason),
          consume_unquoted_row(lines, header)};
      if (!handle_invalid_row || first_number <= header.row.number)
        return absl::InvalidArgumentError(result.message);
      result.unquoted_row.number = first_number;
      handle_invalid_row(result);
    }
    text = invalid_row->next_text;
  }
  return width_error;
}

NumberFormat::NumberFormat(std::string_view decimal_separator)
    : is_declared_(!decimal_separator.empty()),
      has_decimal_point_(decimal_separator == "."),
      has_decimal_comma_(decimal_separator == ",") {}

void NumberFormat::add_sample(std::string_view cell) {
  const bool is_new = (!has_decimal_point_ && cell.find('.') != cell.npos) ||
                      (!has_decimal_comma_ && cell.find(',') != cell.npos);
  if (is_declared_ || !is_new) return;
  const std::string text = normalize_signs(cell);
  const bool allows_point = convert_number(text, '.').has_value();
  const bool allows_comma = convert_number(text, ',').has_value();
  has_decimal_point_ |= allows_point && !allows_comma;
  has_decimal_comma_ |= allows_comma && !allows_point;
}

void NumberFormat::add_unused_sample(std::string_view cell) {
  if ((has_unused_decimal_comma_ || cell.find(',') == cell.npos) &&
      (has_unused_decimal_point_ || cell.find('.') == cell.npos)) {
    return;
  }
  NumberFormat format;
  format.add_sample(cell);
  has_unused_decimal_comma_ |= format.has_decimal_comma_;
  if (!format.has_decimal_point_) return;
  if (first_unused_point_sample_.empty()) first_unused_point_sample_ = cell;
  has_unused_decimal_point_ |= cell != first_unused_point_sample_;
}

absl::StatusOr<std::optional<std::string>> NumberFormat::normalize_number(
    std::string_view cell) const {
  const std::string text = normalize_signs(cell);
  std::optional<std::string> with_point = convert_number(text, '.');
  if (text.find_first_of(".,") == std::string::npos) return with_point;
  std::optional<std::string> with_comma = convert_number(text, ',');
  if (!with_comma) return with_point;
  if (!with_point) return with_comma;
  if (has_decimal_point_ != has_decimal_comma_) {
    return has_decimal_point_ ? with_point : with_comma;
  }
  if (!has_decimal_point_ &&
      has_unused_decimal_point_ != has_unused_decimal_comma_ &&
      text.find(has_unused_decimal_point_ ? '.' : ',') != std::string::npos) {
    return has_unused_decimal_point_ ? with_point : with_comma;
  }
  // Locales that group digits with points separate cells with semicolons.
  if (!has_decimal_comma_ && !is_semicolon_file_ &&
      !has_unused_decimal_comma_ && text.find(',') == std::string::npos) {
    return with_point;
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" may mean {} or {}; give --decimal-separator", cell,
                  *with_point, *with_comma));
}

}  // namespace twinwarp
