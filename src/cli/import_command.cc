#include <fmt/format.h>

#include <memory>

#include "cli/output_file.h"
#include "cli/plant_tables.h"

namespace twinwarp {
namespace {

struct ImportArguments {
  std::vector<std::string> table_paths;
  std::string output_path;
  TableOptions options;
  bool prints_json = false;
};

void run_import(const ImportArguments& arguments) {
  const std::string& output_path = arguments.output_path;
  if (is_table_path(output_path)) {
    throw CommandError("--output=" + output_path +
                       " must be a plant file, not a table or directory");
  }
  const ImportResult result =
      import_tables(arguments.table_paths, arguments.options);
  if (result.errors.empty() && output_path.empty()) {
    return fmt::print("{}", result.plant_text);
  }
  if (result.errors.empty()) {
    write_output_file(output_path, result.plant_text);
    fmt::print(stderr, "Wrote {}\n", output_path);
  }
  report_plant_errors(convert_to_json(result.errors), arguments.prints_json);
}

}  // namespace

void add_import_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("import", "Build a plant file from CSV tables");
  const auto arguments = std::make_shared<ImportArguments>();
  command
      .add_option("tables", arguments->table_paths,
                  "CSV files, or directories of them")
      ->required();
  command.add_option("--output", arguments->output_path,
                     "Plant file to write [standard output]");
  add_table_options(command, arguments->options);
  command.add_flag("--json", arguments->prints_json, "Print one JSON object");
  command.callback([arguments] { run_import(*arguments); });
}

}  // namespace twinwarp
