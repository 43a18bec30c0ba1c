#include "formats/csv/body_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "formats/csv/csv_layout.h"
#include "plant/definition/sensor_values.h"
#include "plant/state/part_id.h"

namespace twinwarp {
namespace {

// Returns "due_date_time" for "DueDate/Time".
std::string split_name_words(const CsvHeader& header, std::size_t column) {
  static const RE2 kWordBoundary("([a-z])([A-Z])");
  static const RE2 kPunctuation("[./:]");
  std::string name(get_name_without_unit(header, column));
  RE2::GlobalReplace(&name, kWordBoundary, R"(\1_\2)");
  RE2::GlobalReplace(&name, kPunctuation, "_");
  return normalize_name(name);
}

// Returns the leading `columns`, which are sorted, for which `row` has a cell.
auto select_columns(const std::vector<std::size_t>& columns,
                    const CsvRow& row) {
  return std::span(columns.begin(),
                   std::ranges::lower_bound(columns, row.cells.size()));
}

}  // namespace

absl::StatusOr<CsvHeader> find_body_table_header(
    std::string_view text,
    const std::function<bool(const CsvHeader&)>& is_header,
    std::string_view expectation) {
  auto header =
      find_csv_header(text, is_header, expectation, kMaxBodyTableColumnCount);
  if (header.ok()) return header;
  return absl::InvalidArgumentError(header.status().message());
}

std::vector<std::size_t> list_matching_columns(const CsvHeader& header,
                                               const std::string& pattern) {
  const RE2 expression(pattern);
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < header.names.size(); ++column) {
    if (!header.is_comment_column(column) &&
        RE2::FullMatch(split_name_words(header, column), expression)) {
      columns.push_back(column);
    }
  }
  return columns;
}

absl::Status create_column_error(const CsvHeader& header,
                                 std::size_t row_number, std::size_t column,
                                 std::string_view reason) {
  return absl::InvalidArgumentError(
      fmt::format("{}: {}, or start the column's name with # to ignore it",
                  header.describe_cell(row_number, column), reason));
}

std::optional<std::uint64_t> parse_integer_cell(std::string cell) {
  static const RE2 kZeroFraction(R"([.,]00?$)");
  static const RE2 kDigitGroup(R"([.,' \x{a0}\x{202f}](\d{3})\b)");
  RE2::Replace(&cell, kZeroFraction, "");
  RE2::GlobalReplace(&cell, kDigitGroup, R"(\1)");
  std::uint64_t number = 0;
  if (!absl::SimpleAtoi(cell, &number)) return std::nullopt;
  return number;
}

std::string_view remove_zero_fraction(std::string_view id) {
  // A double has every integer of 15 digits.
  static const RE2 kInteger(R"(\d{1,15}[.,]0+)");
  static const RE2 kThousands(R"([1-9]\d{0,2}[.,]000)");
  const re2::StringPiece text(id.data(), id.size());
  return RE2::FullMatch(text, kInteger) && !RE2::FullMatch(text, kThousands)
             ? id.substr(0, id.find_first_of(".,"))
             : id;
}

ConstraintColumns::ConstraintColumns(const CsvHeader& header,
                                     std::set<std::size_t> used_columns,
                                     std::string_view inactive_pattern,
                                     std::string advice)
    : header_(header),
      used_columns_(std::move(used_columns)),
      advice_(std::move(advice)),
      inactive_status_(fmt::format("(?i){}", inactive_pattern)),
      inactive_word_(
          fmt::format(R"((?i)(^|\PL)({})($|\PL))", inactive_pattern)),
      quantities_(list_matching_columns(
          header,
          ".*(quantity|qty|menge).*|count|units|pieces|pcs|lot_?size|anzahl")),
      statuses_(list_matching_columns(
          header, ".*status.*|(.*_|order)?state(_.*)?|action")),
      flags_(list_matching_columns(
          header, fmt::format(R"(((is_?)?({}|deletion)(_?flag)?|)"
                              R"((cancel|delet|void)[a-z]*_?(at|on|date))\W*)",
                              inactive_pattern))),
      activity_flags_(list_matching_columns(
          header, R"((is_?)?(active|enabled|valid)(_?flag)?\W*)")) {}

absl::Status ConstraintColumns::check_repeated_columns() const {
  // pandas renames the second column "id" to "id.1".
  static const RE2 kRepetitionSuffix(R"(\.\d+$)");
  std::set<std::size_t> used_columns = used_columns_;
  used_columns.insert(quantities_.begin(), quantities_.end());
  used_columns.insert(statuses_.begin(), statuses_.end());
  std::map<std::string, std::size_t> columns_by_name;
  for (std::size_t column = 0; column < header_.names.size(); ++column) {
    std::string name = header_.names[column];
    RE2::Replace(&name, kRepetitionSuffix, "");
    const std::size_t first =
        columns_by_name.try_emplace(remove_separators(name), column)
            .first->second;
    if (first == column || !used_columns.contains(first)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "{}: repeats column {}; start the name of one with # to ignore it",
        header_.describe_cell(header_.row.number, column),
        format_column(first)));
  }
  return absl::OkStatus();
}

absl::Status ConstraintColumns::check_row(const CsvRow& row,
                                          std::uint64_t body_count) const {
  const auto create_error = [&](std::size_t column, std::string_view advice) {
    return create_column_error(
        header_, row.number, column,
        fmt::format("\"{:.40}\" {}", row.cells[column], advice));
  };
  for (const std::size_t column : select_columns(quantities_, row)) {
    if (!row.cells[column].empty() &&
        parse_integer_cell(row.cells[column]) != body_count) {
      return create_error(
          column, fmt::format("must be {}; give each body its own row and id",
                              body_count));
    }
  }
  if (body_count == 0) return absl::OkStatus();
  for (std::size_t column = 0;
       column < std::min(row.cells.size(), header_.names.size()); ++column) {
    // "Delete" is also the value of an option that a body does not get.
    if (!absl::EqualsIgnoreCase(row.cells[column], "delete") &&
        !used_columns_.contains(column) && !header_.is_comment_column(column) &&
        RE2::FullMatch(row.cells[column], inactive_status_))
      return create_error(column, advice_);
  }
  static const RE2 kNegation(
      R"((?i)(^|\PL)(not?|non|nicht|to[ _]be|hold[ _](released|lifted))($|\PL))");
  for (const std::size_t column : select_columns(statuses_, row)) {
    if (RE2::PartialMatch(row.cells[column], inactive_word_) &&
        !RE2::PartialMatch(row.cells[column], kNegation))
      return create_error(column, advice_);
  }
  static const RE2 kFalse(R"((?i)0(\.0)?|no?|nein|f(alse|alsch)?)");
  for (const std::size_t column : select_columns(activity_flags_, row)) {
    if (RE2::FullMatch(row.cells[column], kFalse))
      return create_error(column, advice_);
  }
  static const RE2 kUnsetFlag("(?i)[0./: -]*|null|none|na[nt]|n/a");
  for (const std::size_t column : select_columns(flags_, row)) {
    if (!RE2::FullMatch(row.cells[column], kUnsetFlag) &&
        !RE2::FullMatch(row.cells[column], kFalse))
      return create_error(column, advice_);
  }
  return absl::OkStatus();
}

RowNumberDetector::RowNumberDetector(const CsvHeader& header,
                                     std::size_t id_column,
                                     const std::set<std::size_t>& used_columns)
    : header_(header), id_column_(id_column) {
  const std::string name = remove_separators(header.names[id_column]);
  if (name == "vin" || name == "bodyid") return;
  body_columns_ = list_matching_columns(
      header, R"((body|vin)(_?(id|no|nr|number|#))?_?|part(_?id)?)");
  candidates_.resize(header.names.size());
  for (std::size_t column = 0; column < candidates_.size(); ++column) {
    candidates_[column].is_excluded =
        used_columns.contains(column) || header.is_comment_column(column);
  }
}

absl::Status RowNumberDetector::add_row(const CsvRow& row) {
  if (body_columns_.empty() && candidates_.empty()) return absl::OkStatus();
  const std::string_view id = row.get_cell(id_column_);
  const auto number = parse_integer_cell(std::string(id));
  // A body style, such as "wagon", has no digit.
  const auto is_other_id = [&](const std::string& cell) {
    return remove_zero_fraction(cell) != remove_zero_fraction(id) &&
           cell.find_first_of("0123456789") != std::string::npos &&
           plant::PartId::parse_text(cell);
  };
  for (const std::size_t column : select_columns(body_columns_, row)) {
    const std::string& cell = row.cells[column];
    const bool may_be_style =
        header_.names[column] == "body" || header_.names[column] == "part";
    if ((header_.names[id_column_] == "id" ? number.has_value()
                                           : !may_be_style) &&
        (may_be_style ? is_other_id(cell)
                      : remove_zero_fraction(cell) != remove_zero_fraction(id)))
      return create_error(column);
  }
  if (!number || (last_number_ ? *number != *last_number_ + 1 : *number > 1))
    candidates_.clear();
  last_number_ = number;
  for (std::size_t column = 0;
       column < std::min(row.cells.size(), candidates_.size()); ++column) {
    const std::string& cell = row.cells[column];
    Candidate& candidate = candidates_[column];
    if (cell.empty() || plant::is_null_marker(cell)) continue;
    candidate.is_excluded |= !is_other_id(cell) || cell == candidate.last_cell;
    candidate.last_cell = cell;
  }
  return absl::OkStatus();
}

absl::Status RowNumberDetector::check_table() const {
  for (std::size_t column = 0; column < candidates_.size(); ++column) {
    const Candidate& candidate = candidates_[column];
    // pandas writes its index into a column without a name.
    if (!candidate.is_excluded && !candidate.last_cell.empty() &&
        !header_.names[column].empty()) {
      return create_error(column);
    }
  }
  return absl::OkStatus();
}

absl::Status RowNumberDetector::create_error(std::size_t column) const {
  return absl::InvalidArgumentError(fmt::format(
      "{}: may be the body's ID, and so may column {}; start the name of one "
      "with # to ignore it",
      header_.describe_cell(header_.row.number, column),
      format_column(id_column_)));
}

}  // namespace twinwarp
