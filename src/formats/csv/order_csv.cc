#include "formats/csv/order_csv.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/numbers.h"
#include "base/status.h"
#include "formats/csv/csv_table.h"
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
  add_column("variant", {"variant", "model"});
  add_column("color", {"color", "colour"});
  add_column("due", {"due", "due_date", "due_time"});
  add_column("source", {"source"});
  add_column("cancel", {"cancel", "cancelled", "canceled"});
  return columns;
}

// The columns that can say that a row is not one body to build.
struct ConstraintColumns {
  std::vector<std::size_t> quantities;
  std::vector<std::size_t> statuses;
  // Named after an inactive status, such as "Deleted".
  std::vector<std::size_t> flags;
};

constexpr std::string_view kInactiveStatusPattern =
    "cancel(l?ed)?|deleted?|void(ed)?|blocked|"
    "(on[ _-]?)?hold|storniert|gesperrt";

ConstraintColumns find_constraint_columns(const CsvHeader& header) {
  static const RE2 kQuantityName(
      "(order_)?(quantity|qty)|count|units|pieces|pcs|lot_size|menge|anzahl");
  static const RE2 kStatusName("(order_)?(status|state)");
  static const RE2 kFlagName(
      fmt::format("(is_?)?({}|deletion)(_?flag)?", kInactiveStatusPattern));
  ConstraintColumns columns;
  for (std::size_t column = 0; column < header.names.size(); ++column) {
    const std::string& name = header.names[column];
    if (RE2::FullMatch(name, kQuantityName))
      columns.quantities.push_back(column);
    if (RE2::FullMatch(name, kStatusName)) columns.statuses.push_back(column);
    if (RE2::FullMatch(name, kFlagName)) columns.flags.push_back(column);
  }
  return columns;
}

// Requires `columns` from find_order_columns.
absl::Status check_repeated_columns(
    const CsvHeader& header, const std::map<std::string, std::size_t>& columns,
    const ConstraintColumns& constraints) {
  std::set<std::size_t> used_columns(constraints.quantities.begin(),
                                     constraints.quantities.end());
  used_columns.insert(constraints.statuses.begin(), constraints.statuses.end());
  for (const auto& entry : columns) used_columns.insert(entry.second);
  for (const std::size_t column : used_columns) {
    for (std::size_t other = column + 1; other < header.names.size(); ++other) {
      if (header.names[other] != header.names[column]) continue;
      return absl::InvalidArgumentError(fmt::format(
          "{}: repeats column {}; start the name of one with # to ignore it",
          header.describe_cell(header.row.number, other),
          format_column(column)));
    }
  }
  return absl::OkStatus();
}

// A date without the time of day in another column would mean the day's end.
absl::Status check_due_columns(const CsvHeader& header) {
  const auto date = header.find_column({"due_date", "due"});
  const auto time = header.find_column({"due_time"});
  if (!date || !time) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "{}: is part of the due time, and so is column {}; combine them in one "
      "column, or start the name of one with # to ignore it",
      header.describe_cell(header.row.number, *time), format_column(*date)));
}

// An unknown column may be a missing attribute under another name.
absl::Status check_other_columns(
    const CsvHeader& header, const std::map<std::string, std::size_t>& columns,
    const ConstraintColumns& constraints) {
  if (columns.contains("variant") && columns.contains("color")) {
    return absl::OkStatus();
  }
  std::vector<std::string> names = header.names;
  for (const auto& entry : columns) names[entry.second].clear();
  for (const std::size_t column : constraints.quantities) names[column].clear();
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

// A sequence number is an integer, so "1.234" has a thousands separator.
std::optional<std::uint64_t> parse_sequence_cell(std::string cell) {
  static const RE2 kZeroFraction(R"([.,]00?$)");
  static const RE2 kDigitGroup(R"([.,' \x{a0}\x{202f}](\d{3})\b)");
  RE2::Replace(&cell, kZeroFraction, "");
  RE2::GlobalReplace(&cell, kDigitGroup, R"(\1)");
  std::uint64_t sequence = 0;
  if (!absl::SimpleAtoi(cell, &sequence)) return std::nullopt;
  return sequence;
}

absl::StatusOr<nlohmann::json> convert_order_cell(const std::string& field,
                                                  const std::string& cell) {
  if (field == "sequence") {
    if (const auto sequence = parse_sequence_cell(cell)) {
      return nlohmann::json(*sequence);
    }
    return absl::InvalidArgumentError("a non-negative integer");
  }
  if (field != "cancel") return nlohmann::json(cell);
  bool is_cancelled = false;
  if (absl::SimpleAtob(cell, &is_cancelled))
    return nlohmann::json(is_cancelled);
  return absl::InvalidArgumentError("yes, no, true, false, 1 or 0");
}

// An integer in a column "ID" beside "VIN" may be a row number.
absl::Status check_id_columns(const CsvRow& row, const CsvHeader& header) {
  const auto id = header.find_column({"id"});
  const auto body_id = header.find_column({"body_id", "vin"});
  if (!id || !body_id || row.get_cell(*id) == row.get_cell(*body_id) ||
      !parse_sequence_cell(std::string(row.get_cell(*id)))) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "{}: may be the body's ID, and so may column {}; start the name of one "
      "with # to ignore it",
      header.describe_cell(header.row.number, *body_id), format_column(*id)));
}

// Refuses a row whose quantity or status says that it is not one body to build.
absl::Status check_single_body(const CsvRow& row, const CsvHeader& header,
                               const ConstraintColumns& constraints,
                               const nlohmann::json& order) {
  if (order.is_null() || order.value("cancel", false)) return absl::OkStatus();
  const auto create_error = [&](std::size_t column, std::string_view advice) {
    return absl::InvalidArgumentError(fmt::format(
        "{}: \"{:.40}\" {}, or start the column's name with # to ignore it",
        header.describe_cell(row.number, column), row.get_cell(column),
        advice));
  };
  for (const std::size_t column : constraints.quantities) {
    if (!row.get_cell(column).empty() &&
        parse_sequence_cell(row.cells[column]) != 1U) {
      return create_error(column,
                          "must be 1; give each body its own row and id");
    }
  }
  static const RE2 kInactiveStatus(
      fmt::format("(?i){}", kInactiveStatusPattern));
  static const RE2 kUnsetFlag("(?i)|-|0|no?|nein|f(alse|alsch)?|null|none");
  constexpr std::string_view kAdvice =
      "is no order to build; remove the row, set its column cancel";
  for (const std::size_t column : constraints.statuses) {
    if (RE2::FullMatch(std::string(row.get_cell(column)), kInactiveStatus))
      return create_error(column, kAdvice);
  }
  for (const std::size_t column : constraints.flags) {
    if (!RE2::FullMatch(std::string(row.get_cell(column)), kUnsetFlag))
      return create_error(column, kAdvice);
  }
  return absl::OkStatus();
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
  const auto found =
      find_csv_header(text, is_header, "the columns id and sequence");
  if (!found.ok()) return absl::InvalidArgumentError(found.status().message());
  CsvHeader header = *found;
  const auto columns = find_order_columns(header);
  header.is_valid_row = [&](const CsvRow& row) {
    const auto has_field = [&](const std::string& field) {
      if (!columns.contains(field)) return false;
      const std::string cell(row.get_cell(columns.at(field)));
      return !cell.empty() && convert_order_cell(field, cell).ok();
    };
    return has_field("id") && (has_field("sequence") || has_field("cancel"));
  };
  const ConstraintColumns constraints = find_constraint_columns(header);
  TWINWARP_RETURN_IF_ERROR(
      check_repeated_columns(header, columns, constraints));
  TWINWARP_RETURN_IF_ERROR(check_due_columns(header));
  TWINWARP_RETURN_IF_ERROR(check_other_columns(header, columns, constraints));
  nlohmann::json orders = nlohmann::json::array();
  absl::Status status;
  // The columns that have an integer in each order so far.
  std::set<std::size_t> integer_columns;
  TWINWARP_RETURN_IF_ERROR(read_csv_rows(text, header, [&](const CsvRow& row) {
    const absl::StatusOr<bool> is_total =
        is_total_row(row, header, columns, integer_columns);
    status.Update(is_total.status());
    if (!status.ok() || *is_total) return;
    status.Update(check_id_columns(row, header));
    if (row.cells.size() > header.row.column_count) {
      return status.Update(absl::InvalidArgumentError(
          header.describe_cell(row.number, row.cells.size() - 1) +
          ": the row has more cells than the header; name the column, or quote "
          "cells that contain the separator"));
    }
    for (std::size_t column = 0; column < header.names.size(); ++column) {
      if (!parse_exact_number<std::uint64_t>(row.get_cell(column))) {
        integer_columns.erase(column);
      } else if (orders.empty()) {
        integer_columns.insert(column);
      }
    }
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
    status.Update(check_single_body(row, header, constraints, order));
    if (!order.is_null()) orders.push_back(std::move(order));
    if (orders.size() > max_count) {
      status = absl::InvalidArgumentError(
          fmt::format("the table must have 1 to {} orders", max_count));
    }
  }));
  TWINWARP_RETURN_IF_ERROR(status);
  if (orders.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("the table has no order below its header in row {}",
                    header.row.number));
  }
  return orders;
}

}  // namespace twinwarp
