#include "cli/plant_tables.h"

#include <fmt/format.h>

#include <filesystem>
#include <set>

#include "absl/strings/ascii.h"
#include "base/files.h"
#include "cli/connector_options.h"

namespace twinwarp {
namespace {

using nlohmann::json;

bool has_table_extension(const std::filesystem::path& path) {
  const std::string extension =
      absl::AsciiStrToLower(path.extension().string());
  return extension == ".csv" || extension == ".tsv";
}

std::set<std::string> list_tables(const std::string& path) {
  if (!std::filesystem::is_directory(path)) return {path};
  std::set<std::string> paths;
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    const bool is_hidden = entry.path().filename().string().starts_with('.');
    if (has_table_extension(entry) && !is_hidden) paths.insert(entry.path());
  }
  if (paths.empty()) throw CommandError(path + " has no .csv or .tsv file");
  return paths;
}

}  // namespace

void add_table_options(CLI::App& command, TableOptions& options) {
  add_decimal_separator_option(command, options.decimal_separator);
  add_date_order_option(command, options.date_order);
  command
      .add_option("--ignore-column", options.ignored_columns,
                  "A column of the tables that is not part of the plant")
      ->allow_extra_args(false);
}

bool is_table_path(const std::string& path) {
  return has_table_extension(path) || std::filesystem::is_directory(path);
}

ImportResult import_tables(const std::vector<std::string>& paths,
                           const TableOptions& options) {
  std::vector<TableFile> files;
  for (const std::string& path : paths) {
    for (const std::string& table_path : list_tables(path)) {
      files.push_back({table_path, get_or_throw(read_file(table_path))});
    }
  }
  return import_plant(files, options);
}

std::string read_plant_text(const std::vector<std::string>& paths,
                            const TableOptions& options) {
  if (paths.size() == 1 && !is_table_path(paths[0]))
    return get_or_throw(read_file(paths[0]));
  ImportResult result = import_tables(paths, options);
  report_plant_errors(convert_to_json(result.errors), /*prints_json=*/false);
  return std::move(result.plant_text);
}

json convert_to_json(const std::vector<TableError>& errors) {
  json entries = json::array();
  for (const TableError& error : errors) {
    entries.push_back(
        {{"message", error.message},
         {"file", error.path.empty() ? json() : json(error.path)},
         {"row", error.row == 0 ? json() : json(error.row)},
         {"column",
          error.column ? json(format_column(*error.column)) : json()}});
  }
  return entries;
}

void report_plant_errors(const json& errors, bool prints_json) {
  if (prints_json) {
    const json report = {{"valid", errors.empty()}, {"errors", errors}};
    fmt::print("{}\n",
               report.dump(-1, ' ', false, json::error_handler_t::replace));
  } else {
    for (const json& error : errors) {
      fmt::print(stderr, "{}\n", error["message"].get<std::string>());
    }
  }
  if (errors.empty()) return;
  throw CommandError(fmt::format("the plant has {} error{}", errors.size(),
                                 errors.size() == 1 ? "" : "s"));
}

}  // namespace twinwarp
