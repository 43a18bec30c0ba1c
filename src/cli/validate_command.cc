#include <fmt/format.h>

#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "cli/command.h"
#include "plant/plant_file.h"

namespace twinwarp {
namespace {

struct ValidateArguments {
  std::string plant_path;
  bool prints_json = false;
};

nlohmann::json convert_to_json(const plant::PlantError& error) {
  return {
      {"message", error.format_message()},
      {"section", error.section},
      {"index", error.index ? nlohmann::json(*error.index) : nlohmann::json()},
      {"name", error.name},
      {"field", error.field},
      {"value", error.value}};
}

void run_validate(const ValidateArguments& arguments) {
  const std::vector<plant::PlantError> errors =
      plant::validate_plant(get_or_throw(read_file(arguments.plant_path)));
  if (arguments.prints_json) {
    nlohmann::json entries = nlohmann::json::array();
    for (const plant::PlantError& error : errors)
      entries.push_back(convert_to_json(error));
    std::cout << nlohmann::json{{"valid", errors.empty()}, {"errors", entries}}
              << '\n';
  } else if (errors.empty()) {
    std::cout << arguments.plant_path << " is valid\n";
  } else {
    for (const plant::PlantError& error : errors)
      std::cerr << error.format_message() << '\n';
  }
  if (errors.empty()) return;
  throw CommandError(fmt::format("{} has {} error{}", arguments.plant_path,
                                 errors.size(), errors.size() == 1 ? "" : "s"));
}

}  // namespace

void add_validate_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("validate", "List every mistake in a plant file");
  const auto arguments = std::make_shared<ValidateArguments>();
  command.add_option("plant", arguments->plant_path, "Plant file")->required();
  command.add_flag("--json", arguments->prints_json, "Print one JSON object");
  command.callback([arguments] { run_validate(*arguments); });
}

}  // namespace twinwarp
