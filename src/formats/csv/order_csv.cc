#include "formats/csv/order_csv.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/numbers.h"
#include "base/status.h"
#include "formats/csv/body_table.h"
#include "formats/csv/due_column.h"
#include "formats/parse_number.h"

namespace twinwarp {
namespace {

// Returns the column of each field that has one.
std::map<std::string, std::size_t> find_order_columns(const CsvHeader& header) {
  std::map<std::string, std::size_t> columns;
  const auto add_column = [&](const char* field,
                              std::initializer_list<std::string_view> names) {
    if (const auto column = header.find_column(names)) columns[field] = *column;
  };
  // "Body" may be the body style, and "Order" the position.
  add_column("id", {"id", "body_id", "vin", "order_id", "order_number",
                    "order_no", "body", "order"});
  add_column("sequence",
             {"sequence", "sequence_number", "sequence_no", "seq", "seq_no"});
  add_column("sequence_cycle", {"sequence_cycle"});
  add_column("variant", {"variant", "model"});
  add_column("color", {"color", "colour"});
  if (const auto due = DueColumn::find_column(header)) columns["due"] = *due;
  add_column("source", {"source"});
  add_column("cancel", {"cancel", "cancelled", "canceled"});
  return columns;
}

constexpr std::string_view kInactiveOrderPattern =
    "cancel(l?ed)?|deleted?|void(ed)?|blocked|"
    "(on[ _-]?)?hold|storniert|gesperrt";

// An unknown column may be a missing attribute under another name.
absl::Status check_other_columns(
    const CsvHeader& header, const std::map<std::string, std::size_t>& columns,
    const ConstraintColumns& constraints) {
  if (columns.contains("variant") && columns.contains("color")) {
    return absl::OkStatus();
  }
  std::vector<std::string> names = header.names;
  for (const auto& entry : columns) names[entry.second].clear();
  for (const std::size_t column : constraints.get_quantities())
    names[column].clear();
  for (std::size_t column = 0; column < names.size(); ++column) {
    if (names[column].empty() || header.is_comment_column(column)) continue;
    return absl::InvalidArgumentError(
        fmt::format("{}: is unknown, and the table has no column {}; rename "
                    "it, or start its name with # to ignore it",
                    header.describe_cell(header.row.number, column),
                    columns.contains("variant") ? "color" : "variant"));
  }
  return absl::OkStatus();
}

absl::StatusOr<nlohmann::json> convert_order_cell(const std::string& field,
                                                  const std::string& cell) {
  if (field == "sequence" || field == "sequence_cycle") {
    if (const auto sequence = parse_integer_cell(cell)) {
      return nlohmann::json(*sequence);
    }
    return absl::InvalidArgumentError("a non-negative integer");
  }
  if (field == "id") return nlohmann::json(remove_zero_fraction(cell));
  if (field != "cancel") return nlohmann::json(cell);
  bool is_cancelled = false;
  if (absl::SimpleAtob(std::string(remove_zero_fraction(cell)), &is_cancelled))
    return nlohmann::json(is_cancelled);
  return absl::InvalidArgumentError("yes, no, true, false, 1 or 0");
}

// Spreadsheets put a label and a sum below a table. A customer may have the
// same name as the label, except in `integer_columns`, such as a row number.
absl::StatusOr<bool> is_total_row(
    const CsvRow& row, const CsvHeader& header,
    const std::map<std::string, std::size_t>& columns,
    const std::set<std::size_t>& integer_columns) {
  const auto first = std::ranges::find_if_not(
      row.cells, [](const std::string& cell) { return cell.empty(); });
  if (first == row.cells.end() || !is_total_label(*first)) return false;
  const std::size_t label_column = first - row.cells.begin();
  if (row.get_cell(columns.at("id")).empty()) return true;
  static const RE2 kLetter(R"(\pL)");
  bool is_complete = false;
  bool has_text = false;
  for (const auto& [field, column] : columns) {
    if (column == label_column) return true;
    if (row.get_cell(column).empty() || field == "id") continue;
    const bool is_valid = convert_order_cell(field, row.cells[column]).ok();
    is_complete |= is_valid && (field == "sequence" || field == "cancel");
    has_text |= is_valid && RE2::PartialMatch(row.cells[column], kLetter);
  }
  if (has_text) return false;
  static const RE2 kCountLabel(
      "(?i)(orders?|bodies|vehicles|cars|units|rows|count):?");
  if (!is_complete || integer_columns.contains(label_column) ||
      RE2::FullMatch(row.cells[columns.at("id")], kCountLabel)) {
    return true;
  }
  return absl::InvalidArgumentError(
      fmt::format("{}: \"{}\" labels a total row, but the row also has the "
                  "order id=\"{:.40}\"; delete the row if it is a total, or "
                  "clear that label if it is an order",
                  header.describe_cell(row.number, label_column), *first,
                  row.get_cell(columns.at("id"))));
}

}  // namespace

absl::StatusOr<nlohmann::json> parse_order_csv(std::string_view text,
                                               std::size_t max_count) {
  const auto is_header = [](const CsvHeader& row) {
    const auto columns = find_order_columns(row);
    return columns.contains("id") &&
           (columns.contains("sequence") || columns.contains("cancel"));
  };
  TWINWARP_ASSIGN_OR_RETURN(
      CsvHeader header,
      find_body_table_header(text, is_header, "the columns id and sequence"));
  const auto columns = find_order_columns(header);
  header.is_valid_row = [&](const CsvRow& row) {
    const auto has_field = [&](const std::string& field) {
      if (!columns.contains(field)) return false;
      const std::string cell(row.get_cell(columns.at(field)));
      return !cell.empty() && convert_order_cell(field, cell).ok();
    };
    return has_field("id") && (has_field("sequence") || has_field("cancel"));
  };
  std::set<std::size_t> used_columns;
  for (const auto& entry : columns) used_columns.insert(entry.second);
  const ConstraintColumns constraints(
      header, used_columns, kInactiveOrderPattern,
      "is no order to build; remove the row, set its column cancel");
  TWINWARP_RETURN_IF_ERROR(constraints.check_repeated_columns());
  TWINWARP_ASSIGN_OR_RETURN(
      DueColumn due,
      DueColumn::open_column(header, DueColumn::find_column(header)));
  RowNumberDetector id_detector(header, columns.at("id"), used_columns);
  TWINWARP_RETURN_IF_ERROR(check_other_columns(header, columns, constraints));
  nlohmann::json orders = nlohmann::json::array();
  std::vector<std::size_t> order_row_numbers;
  absl::Status status;
  // The columns that have an integer in each order so far.
  std::set<std::size_t> integer_columns;
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(text, header, [&](const CsvRow& row) {
    const absl::StatusOr<bool> is_total =
        is_total_row(row, header, columns, integer_columns);
    status.Update(is_total.status());
    if (!status.ok() || *is_total) return;
    status.Update(id_detector.add_row(row));
    if (row.cells.size() > header.row.column_count) {
      return status.Update(absl::InvalidArgumentError(
          header.describe_cell(row.number, row.cells.size() - 1) +
          ": the row has more cells than the header; name the column, or quote "
          "cells that contain the separator"));
    }
    for (std::size_t column = 0; orders.empty() && column < row.cells.size();
         ++column)
      integer_columns.insert(column);
    std::erase_if(integer_columns, [&](std::size_t column) {
      return !parse_exact_number<std::uint64_t>(row.get_cell(column));
    });
    nlohmann::json order;
    for (const auto& [field, column] : columns) {
      const std::string cell(row.get_cell(column));
      if (cell.empty()) continue;
      const auto value = convert_order_cell(field, cell);
      if (!value.ok()) {
        return status.Update(absl::InvalidArgumentError(
            fmt::format("{}: \"{:.40}\" is not {}",
                        header.describe_cell(row.number, column), cell,
                        std::string(value.status().message()))));
      }
      order[field] = *value;
    }
    if (order.is_null()) return;
    if (!order.value("cancel", false))
      status.Update(constraints.check_row(row, 1));
    due.add_sample(order.value("due", ""));
    orders.push_back(std::move(order));
    order_row_numbers.push_back(row.number);
    if (orders.size() > max_count) {
      status = absl::InvalidArgumentError(
          fmt::format("the table must have 1 to {} orders", max_count));
    }
  }));
  TWINWARP_RETURN_IF_ERROR(status);
  TWINWARP_RETURN_IF_ERROR(id_detector.check_table());
  for (std::size_t index = 0; index < orders.size(); ++index) {
    const auto cell = orders[index].find("due");
    if (cell == orders[index].end()) continue;
    const auto time = due.convert_cell(*cell);
    if (!time.ok()) {
      return absl::InvalidArgumentError(
          header.describe_cell(order_row_numbers[index], columns.at("due")) +
          ": " + std::string(time.status().message()));
    }
    *cell = *time;
  }
  if (orders.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("the table has no order below its header in row {}",
                    header.row.number));
  }
  return orders;
}

}  // namespace twinwarp
