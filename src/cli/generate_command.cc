#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output_file.h"
#include "plant/generator/generator.h"

namespace twinwarp {
namespace {

constexpr std::uint32_t kObjectsPerLp = 150;

struct GenerateArguments {
  plant::GeneratorOptions options;
  std::optional<std::uint32_t> lp_count;
  std::string coupling = "transfer";
  std::string output_path;
  bool prints_json = false;
};

void run_generate(GenerateArguments arguments) {
  plant::GeneratorOptions& options = arguments.options;
  options.lp_count = arguments.lp_count.value_or(
      std::max(1U, options.object_count / kObjectsPerLp));
  options.line_coupling = arguments.coupling == "conveyor"
                              ? plant::LineCoupling::kConveyor
                              : plant::LineCoupling::kTransfer;
  const std::string text = get_or_throw(plant::generate_plant(options));
  if (arguments.output_path == "-") {
    std::cout << text;
    return;
  }
  write_output_file(arguments.output_path, text);
  if (arguments.prints_json) {
    std::cout << nlohmann::json{{"output", arguments.output_path},
                                {"object_count", options.object_count},
                                {"lp_count", options.lp_count}}
              << '\n';
  } else {
    std::cerr << "Wrote " << options.object_count << " objects in "
              << options.lp_count << " LPs to " << arguments.output_path
              << '\n';
  }
}

}  // namespace

void add_generate_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "generate", "Write the plant file of a synthetic body-and-paint plant");
  const auto arguments = std::make_shared<GenerateArguments>();
  command
      .add_option("--objects", arguments->options.object_count,
                  "Number of objects")
      ->capture_default_str();
  command.add_option("--lps", arguments->lp_count,
                     "Number of LPs; by default one for 150 objects");
  command.add_option("--seed", arguments->options.seed, "Seed of the layout")
      ->capture_default_str();
  command
      .add_option("--coupling", arguments->coupling,
                  "Type of the objects that join the lines")
      ->check(CLI::IsMember({"transfer", "conveyor"}))
      ->capture_default_str();
  command
      .add_option("--reader-share", arguments->options.reader_share,
                  "Share of the stations that get a body_id sensor")
      ->capture_default_str();
  command.add_flag("--line-counters", arguments->options.has_line_counters,
                   "Give the last station of each line a counter");
  command
      .add_option("--output", arguments->output_path,
                  "File to write, or - for standard output")
      ->required();
  command.add_flag("--json", arguments->prints_json, "Print one JSON object");
  command.callback([arguments] { run_generate(*arguments); });
}

}  // namespace twinwarp
