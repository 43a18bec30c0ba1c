#include "plant_import/plant_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "absl/strings/ascii.h"
#include "formats/series/field_names.h"
#include "plant/definition/names.h"

namespace twinwarp {
namespace {

// Makes "CycleTime", "cycle time" and "cycle_time" equal.
std::string remove_separators(std::string_view name) {
  std::string result(name);
  std::erase_if(result, [](char character) {
    return character == '_' || character == '.';
  });
  return result;
}

bool matches_column(const ColumnSchema& column, std::string_view name) {
  const auto is_equal = [key =
                             remove_separators(name)](std::string_view other) {
    return remove_separators(other) == key;
  };
  return is_equal(column.field) ||
         std::ranges::any_of(column.aliases, is_equal);
}

std::span<const ColumnSchema> get_required_columns(const TableSchema& schema) {
  return std::span(schema.columns).first(schema.required_count);
}

bool has_required_columns(const TableSchema& schema, const CsvHeader& header) {
  return std::ranges::all_of(
      get_required_columns(schema), [&](const ColumnSchema& column) {
        return std::ranges::any_of(header.names, [&](const std::string& name) {
          return matches_column(column, name);
        });
      });
}

std::string join_fields(std::span<const ColumnSchema> columns) {
  std::vector<std::string_view> fields;
  for (const ColumnSchema& column : columns) fields.push_back(column.field);
  return fmt::to_string(fmt::join(fields, ", "));
}

std::string describe_known_headers() {
  std::vector<std::string> tables;
  for (const TableSchema& schema : get_table_schemas()) {
    tables.push_back(fmt::format("{} ({})", schema.name,
                                 join_fields(get_required_columns(schema))));
  }
  return fmt::format("the columns of {}", fmt::join(tables, ", or "));
}

bool is_known_column(std::string_view name) {
  return std::ranges::any_of(get_table_schemas(), [&](const auto& schema) {
    return std::ranges::any_of(schema.columns, [&](const auto& column) {
      return matches_column(column, name);
    });
  });
}

// Whether `row` and the next one are a header and its values, and not a title
// or pairs of a label and its value.
bool is_start_of_table(const CsvHeader& row, const CsvRow& next) {
  if (next.cells.size() < 2 || next.cells.size() > row.names.size())
    return false;
  bool has_column_as_value = false;
  for (std::size_t index = 0; index < row.names.size(); ++index) {
    const std::string& cell = row.row.cells[index];
    if (cell.empty() || cell.ends_with(':') || cell.starts_with('#') ||
        absl::ascii_isdigit(cell.front())) {
      return false;
    }
    has_column_as_value |= index % 2 == 1 && is_known_column(row.names[index]);
  }
  return has_column_as_value || row.names.size() % 2 == 1 ||
         (!next.cells[0].empty() && absl::ascii_isdigit(next.cells[0].front()));
}

// Fails if the rows above `header` have a table without a known header.
absl::Status check_unknown_table(const TableFile& file,
                                 const CsvHeader& header) {
  std::optional<CsvHeader> previous;
  const absl::StatusOr<CsvHeader> values = find_csv_header(
      file.text,
      [&](const CsvHeader& row) {
        if (row.separator != header.separator ||
            row.row.number >= header.row.number) {
          return false;
        }
        if (previous && previous->row.number + 1 == row.row.number &&
            is_start_of_table(*previous, row.row)) {
          return true;
        }
        previous = row;
        return false;
      },
      "");
  if (!values.ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "row {} looks like the header of an unknown table above the one in row "
      "{}; put each table in a file of its own, or start a title row with #",
      values->row.number - 1, header.row.number));
}

// Fails if a row above `header` is the header of another table.
absl::Status check_title_rows(const TableFile& file, const TableSchema& schema,
                              const CsvHeader& header) {
  if (header.row.number == 1) return absl::OkStatus();
  for (const TableSchema& other_schema : get_table_schemas()) {
    const absl::StatusOr<CsvHeader> other = find_csv_header(
        file.text,
        std::bind_front(has_required_columns, std::cref(other_schema)), "");
    if (!other.ok() || other->row.number >= header.row.number) continue;
    return absl::InvalidArgumentError(fmt::format(
        "row {} is a header of {}, and row {} one of {}; put each "
        "table in a file of its own",
        other->row.number, other_schema.name, header.row.number, schema.name));
  }
  return check_unknown_table(file, header);
}

}  // namespace

std::optional<PlantTable> PlantTable::open_table(
    const TableFile& file, const TableOptions& options,
    std::vector<TableError>& errors) {
  const std::string expectation = describe_known_headers();
  absl::Status error;
  for (const TableSchema& schema : get_table_schemas()) {
    absl::StatusOr<CsvHeader> header = find_csv_header(
        file.text,
        [&](const CsvHeader& row) { return has_required_columns(schema, row); },
        expectation);
    error =
        header.ok() ? check_title_rows(file, schema, *header) : header.status();
    if (error.ok()) {
      return PlantTable(file, schema, *std::move(header), options, errors);
    }
    if (!absl::IsNotFound(error)) break;
  }
  errors.push_back(
      {.path = file.path,
       .message = file.path + ": " + std::string(error.message())});
  return std::nullopt;
}

PlantTable::PlantTable(const TableFile& file, const TableSchema& schema,
                       CsvHeader header, const TableOptions& options,
                       std::vector<TableError>& errors)
    : file_(&file),
      schema_(&schema),
      header_(std::move(header)),
      format_{NumberFormat(options.decimal_separator),
              {.date_order = options.date_order}},
      errors_(&errors) {
  format_.numbers.set_separator(header_.separator);
  match_columns(options);
}

void PlantTable::match_columns(const TableOptions& options) {
  for (const std::string& name : header_.names) {
    const std::size_t index = columns_.size();
    columns_.push_back(nullptr);
    const bool is_ignored = std::ranges::any_of(
        options.ignored_columns, [&](const std::string& ignored) {
          return normalize_name(ignored) == name ||
                 ignored == header_.row.cells[index];
        });
    if (is_ignored || name.empty() || header_.is_comment_column(index)) {
      continue;
    }
    const auto column = std::ranges::find_if(
        schema_->columns,
        [&](const ColumnSchema& entry) { return matches_column(entry, name); });
    if (column == schema_->columns.end()) {
      add_cell_error(
          header_.row.number, index,
          fmt::format(
              "is not a column of {}; give --ignore-column, or use one of {}",
              schema_->name, join_fields(schema_->columns)));
    } else if (std::ranges::count(columns_, &*column) > 0) {
      add_cell_error(header_.row.number, index,
                     fmt::format("is a second column for {}", column->field));
    } else {
      columns_.back() = &*column;
    }
  }
}

void PlantTable::read_rows(const std::function<void(Row&)>& handle_row) {
  header_.is_valid_row = std::bind_front(&PlantTable::is_valid_row, this);
  // The second pass meets the same error.
  read_csv_rows(file_->text, header_, [&](const CsvRow& row) {
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      if (columns_[index] == nullptr) continue;
      format_.add_sample(row.get_cell(index), columns_[index]->type);
    }
  }).IgnoreError();
  const absl::Status status =
      read_csv_rows(file_->text, header_, [&](const CsvRow& cells) {
        if (apply_units_row(cells)) return;
        Row row = convert_row(cells);
        if (row.values.empty()) return;
        for (const ColumnSchema& column : get_required_columns(*schema_)) {
          if (row.values.emplace(std::string(column.field), nullptr).second) {
            add_error(row.number, column.field, "is required");
          }
        }
        handle_row(row);
      });
  if (status.ok()) return;
  errors_->push_back(
      {.path = file_->path,
       .message = file_->path + ": " + std::string(status.message())});
}

bool PlantTable::is_valid_row(const CsvRow& row) const {
  return std::ranges::all_of(
      get_required_columns(*schema_), [&](const ColumnSchema& column) {
        const std::size_t index =
            std::ranges::find(columns_, &column) - columns_.begin();
        const std::string cell(row.get_cell(index));
        if (index == columns_.size() || is_blank_cell(cell)) return false;
        if (column.type != CellType::kKeyword)
          return convert_cell(cell, column.type, header_.units[index], format_)
              .ok();
        return contains_name(plant::kTypeNames, normalize_name(cell)) ||
               contains_name(plant::kSensorKindNames, normalize_name(cell));
      });
}

bool PlantTable::apply_units_row(const CsvRow& row) {
  if (row.number != header_.row.number + 1) return false;
  std::vector<std::string> units = header_.units;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    const std::string_view cell = row.get_cell(index);
    if (columns_[index] == nullptr || is_blank_cell(cell)) continue;
    if (!is_quantity(columns_[index]->type) ||
        cell.find_first_of("0123456789") != std::string_view::npos) {
      return false;
    }
    const bool has_brackets = cell.size() > 1 && cell.find_first_of("([") == 0;
    const std::string_view unit =
        has_brackets ? cell.substr(1, cell.size() - 2) : cell;
    if (!units[index].empty() && units[index] != unit) return false;
    units[index] = unit;
  }
  header_.units = std::move(units);
  return true;
}

PlantTable::Row PlantTable::convert_row(const CsvRow& row) const {
  Row result{row.number, nlohmann::ordered_json::object()};
  // An ordered_json object copies its values whenever it grows.
  result.values.get_ref<nlohmann::ordered_json::object_t&>().reserve(
      row.cells.size());
  for (std::size_t index = 0; index < row.cells.size(); ++index) {
    const std::string& cell = row.cells[index];
    if (is_blank_cell(cell)) {
      if (!cell.empty() && index < columns_.size() &&
          columns_[index] != nullptr) {
        result.placeholder_fields.emplace_back(columns_[index]->field);
      }
      continue;
    }
    if (header_.row.get_cell(index).empty()) {
      add_cell_error(
          row.number, index,
          fmt::format("\"{:.80}\" is in a column without a name; quote "
                      "cells that contain the separator",
                      cell));
    } else if (const ColumnSchema* const column = columns_[index]) {
      auto value =
          convert_cell(cell, column->type, header_.units[index], format_);
      if (!value.ok()) {
        add_cell_error(row.number, index,
                       std::string(value.status().message()));
      }
      result.has_percentage |=
          column->type == CellType::kFraction &&
          (cell.ends_with('%') || header_.units[index] == "%");
      result.values[std::string(column->field)] =
          std::move(value).value_or(nullptr);
    }
  }
  return result;
}

void PlantTable::add_error(std::size_t row_number, std::string_view field,
                           std::string_view reason) const {
  const auto column =
      std::ranges::find_if(columns_, [&](const ColumnSchema* entry) {
        return entry != nullptr && entry->field == field;
      });
  if (column != columns_.end()) {
    return add_cell_error(row_number, column - columns_.begin(), reason);
  }
  errors_->push_back(
      {.path = file_->path,
       .row = row_number,
       .message = fmt::format("{}: row {}: {}{}{}", file_->path, row_number,
                              field, field.empty() ? "" : ": ", reason)});
}

void PlantTable::add_cell_error(std::size_t row_number, std::size_t column,
                                std::string_view reason) const {
  errors_->push_back(
      {file_->path, row_number, column,
       fmt::format("{}: {}: {}", file_->path,
                   header_.describe_cell(row_number, column), reason)});
}

}  // namespace twinwarp
