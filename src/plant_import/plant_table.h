#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "plant_import/table_schema.h"

namespace twinwarp {

struct TableFile {
  std::string path;
  std::string text;
};

struct TableOptions {
  // ".", "," or empty.
  std::string decimal_separator;
  // "dmy", "mdy" or empty.
  std::string date_order;
  std::vector<std::string> ignored_columns;
};

// One error in a table.
struct TableError {
  // Empty if the error is in no single file.
  std::string path;
  // From 1; 0 if the error is in no single row.
  std::size_t row = 0;
  // From 0.
  std::optional<std::size_t> column;
  // Begins with the file, row and column.
  std::string message;
};

// One CSV file of a plant.
class PlantTable {
 public:
  struct Row {
    std::size_t number = 0;
    // By ColumnSchema::field. A blank cell is absent, and an invalid one null.
    nlohmann::ordered_json values;
    // Whether a fraction is in percent, by its cell or its header.
    bool has_percentage = false;
    // The fields whose blank cell has text, such as "-".
    std::vector<std::string_view> placeholder_fields;
  };

  // Recognizes the table by its header. The arguments must outlive the result,
  // which appends its errors to `errors`.
  static std::optional<PlantTable> open_table(const TableFile& file,
                                              const TableOptions& options,
                                              std::vector<TableError>& errors);

  TableKind get_kind() const { return schema_->kind; }

  // Reports invalid cells, and blank ones in required columns.
  void read_rows(const std::function<void(Row&)>& handle_row);

  // Names the column of `field`, or `field` itself if the table has none.
  void add_error(std::size_t row_number, std::string_view field,
                 std::string_view reason) const;

 private:
  PlantTable(const TableFile& file, const TableSchema& schema, CsvHeader header,
             const TableOptions& options, std::vector<TableError>& errors);

  void match_columns(const TableOptions& options);
  // Whether each required column of `row` has a valid cell.
  bool is_valid_row(const CsvRow& row) const;
  // Returns whether `row` follows the header and holds only units.
  bool apply_units_row(const CsvRow& row);
  Row convert_row(const CsvRow& row) const;
  void add_cell_error(std::size_t row_number, std::size_t column,
                      std::string_view reason) const;

  const TableFile* file_;
  const TableSchema* schema_;
  CsvHeader header_;
  // For each column of the header; null if its cells are ignored.
  std::vector<const ColumnSchema*> columns_;
  CellFormat format_;
  std::vector<TableError>* errors_;
};

}  // namespace twinwarp
