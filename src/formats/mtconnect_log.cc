#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <set>

#include "absl/strings/str_replace.h"
#include "formats/csv/csv_readers.h"

namespace twinwarp {
namespace {

// Unlike in CSV, a quotation mark is text unless two enclose the whole cell.
std::string consume_log_cell(std::string_view& line) {
  static const RE2 kQuotedCell(R"re("((?:[^"]|"")*)"[ \t]*(?:\||$))re");
  line = trim_spaces(line);
  re2::StringPiece rest(line.data(), line.size());
  if (std::string text;
      line.starts_with('"') && RE2::Consume(&rest, kQuotedCell, &text)) {
    line = {rest.data(), rest.size()};
    return absl::StrReplaceAll(std::string(trim_spaces(text)),
                               {{"\"\"", "\""}});
  }
  const std::string_view cell = line.substr(0, line.find('|'));
  line.remove_prefix(std::min(line.size(), cell.size() + 1));
  return std::string(trim_spaces(cell));
}

CsvRow consume_log_row(std::string_view& text, std::size_t row_number) {
  std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  if (text.starts_with('\r')) text.remove_prefix(1);
  if (text.starts_with('\n')) text.remove_prefix(1);
  CsvRow row{.number = row_number};
  while (!line.empty()) row.cells.push_back(consume_log_cell(line));
  while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
  return row;
}

// A tag's value or condition.
struct LogItem {
  std::size_t row_number = 0;
  std::size_t value_column = 0;
  SensorIndex sensor = 0;
  Time time = 0;
  std::string value;
  // The native code; set for a condition.
  std::optional<std::string> code;
};

// Returns the level of the condition as a whole, after `code` gets `level`.
std::string_view apply_condition(const std::string& level,
                                 const std::string& code,
                                 std::set<std::string>& fault_codes) {
  fault_codes.erase(code);
  if (level == "fault") fault_codes.insert(code);
  if (level == "normal" && code.empty()) fault_codes.clear();
  return fault_codes.empty() ? "normal" : "fault";
}

// Replaces the level of each code with that of its whole condition.
void apply_conditions(std::vector<LogItem>& items) {
  std::vector<std::reference_wrapper<LogItem>> sorted(items.begin(),
                                                      items.end());
  std::ranges::stable_sort(sorted, {}, &LogItem::time);
  // The native codes of the faults that are active, for each sensor.
  absl::flat_hash_map<SensorIndex, std::set<std::string>> faults;
  for (LogItem& item : sorted) {
    if (item.code) {
      item.value = apply_condition(canonicalize_name(item.value), *item.code,
                                   faults[item.sensor]);
    } else {
      faults.erase(item.sensor);
    }
  }
}

bool has_known_tag(const CsvRow& row, std::size_t column,
                   const ReadingCollector& collector) {
  return column < row.cells.size() &&
         collector.get_resolver().is_known_series({.tag = row.cells[column]});
}

// A condition is alone on its line: "TIME|TAG|LEVEL|CODE|SEVERITY|QUALIFIER|
// MESSAGE". Another item may have a value such as "NORMAL" too.
bool is_condition(const CsvRow& row, const ReadingCollector& collector) {
  constexpr auto kLevels =
      std::to_array<std::string_view>({"normal", "warning", "fault"});
  constexpr std::size_t kMaxCellCount = 7;
  const auto has_other_tag = [&](std::size_t column) {
    return has_known_tag(row, column, collector) &&
           !row.get_cell(column + 1).empty() &&
           canonicalize_name(row.cells[column]) !=
               canonicalize_name(row.cells[1]);
  };
  constexpr auto kQualifiers =
      std::to_array<std::string_view>({"", "high", "low"});
  const bool has_qualifier =
      row.cells.size() > 5 &&
      contains_name(kQualifiers, canonicalize_name(row.cells[5]));
  return row.cells.size() <= kMaxCellCount &&
         contains_name(kLevels, canonicalize_name(row.get_cell(2))) &&
         (has_qualifier || (!has_other_tag(3) && !has_other_tag(5)));
}

// Whether `column` seems to be the end of a message, "TAG|CODE|TEXT", and a
// pair follows it.
bool precedes_shifted_pair(const CsvRow& row, std::size_t column,
                           const ReadingCollector& collector) {
  return column > 1 && column + 2 < row.cells.size() &&
         has_known_tag(row, column + 1, collector) &&
         !has_known_tag(row, column, collector) &&
         !has_known_tag(row, column + 2, collector);
}

void read_row(const CsvRow& row, std::vector<LogItem>& items,
              ReadingCollector& collector) {
  collector.start_row(row.number);
  if (row.cells[0].starts_with('*') || row.cells[0].starts_with('#')) {
    return collector.add_ignored("command or comment");
  }
  if (row.cells.size() == 1) {
    return collector.add_error(
        0, absl::InvalidArgumentError("the row has no tag"));
  }
  const bool has_condition = is_condition(row, collector);
  const std::size_t end = has_condition ? 3 : row.cells.size();
  for (std::size_t column = 1; column < end; column += 2) {
    const std::string& tag = row.cells[column];
    if (precedes_shifted_pair(row, column, collector)) {
      return collector.add_error(
          column + 1,
          absl::InvalidArgumentError(
              fmt::format("the tag \"{:.60}\" is in the position of a value; "
                          "put a message at the end of its line, or list "
                          "\"{:.60}\" in --tag-map if it is a tag",
                          row.cells[column + 1], tag)),
          (end - column) / 2);
    }
    if (parse_quality_name(tag)) {
      return collector.add_fatal_error(
          column, absl::InvalidArgumentError(fmt::format(
                      "\"{:.60}\" may be a quality; name the columns with "
                      "--columns, such as time,tag,value,quality",
                      tag)));
    }
    const auto sensor = collector.accept_series(column, {.tag = tag});
    const auto time =
        sensor ? collector.accept_time(0, row.cells[0]) : std::nullopt;
    if (!time) continue;
    items.push_back({row.number, column + 1, *sensor, *time,
                     std::string(row.get_cell(column + 1))});
    if (has_condition) items.back().code = row.get_cell(3);
  }
}

}  // namespace

std::optional<std::size_t> find_mtconnect_row(std::string_view text) {
  for (std::size_t number = 1; number <= kMaxHeaderRowNumber; ++number) {
    const CsvRow row = consume_log_row(text, number);
    if (row.cells.size() >= 3 && is_calendar_time(row.cells[0])) return number;
  }
  return std::nullopt;
}

absl::Status read_mtconnect_log(std::string_view text,
                                ReadingCollector& collector) {
  collector.set_header({.separator = '|'});
  std::vector<LogItem> items;
  for (std::size_t number = 1; !text.empty(); ++number) {
    const CsvRow row = consume_log_row(text, number);
    if (!row.cells.empty()) read_row(row, items, collector);
  }
  apply_conditions(items);
  for (const LogItem& item : items) {
    const std::string_view cell = item.value;
    collector.start_row(item.row_number);
    collector.add_sample(item.value_column, item.sensor,
                         {.time = item.time,
                          .value = cell,
                          .is_good = !cell.empty() && cell != "UNAVAILABLE"});
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
