#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "plant_import/plant_import.h"

// What the commands that read a plant share.
namespace twinwarp {

// Adds --decimal-separator, --date-order and --ignore-column.
void add_table_options(CLI::App& command, TableOptions& options);

// Whether `path` is a directory, or ends with .csv or .tsv.
bool is_table_path(const std::string& path);

// Each path is a table, or a directory of tables.
ImportResult import_tables(const std::vector<std::string>& paths,
                           const TableOptions& options);

// Returns the plant file that `paths` name, or that their tables give. Throws
// if the tables have an error.
std::string read_plant_text(const std::vector<std::string>& paths,
                            const TableOptions& options);

// Returns {"message", "file", "row", "column"} for each error.
nlohmann::json convert_to_json(const std::vector<TableError>& errors);

// Prints `errors`, each of which has a "message". Throws if there is one.
void report_plant_errors(const nlohmann::json& errors, bool prints_json);

}  // namespace twinwarp
