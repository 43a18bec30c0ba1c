#include <spdlog/spdlog.h>

#include <memory>

#include "cli/command.h"
#include "node/json_log.h"
#include "node/node_process.h"

namespace twinwarp {

void add_node_command(CLI::App& app) {
  struct Options {
    std::string config_file;
    NodeIndex index = 0;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("node", "Run one node in the foreground");
  command.add_option("--config", options->config_file, "Configuration file")
      ->required();
  command.add_option("--node", options->index, "Index in its \"nodes\"")
      ->required();
  command.callback([options] {
    start_json_log(options->index);
    try {
      throw_if_error(
          run_node(get_or_throw(load_cluster_config(options->config_file)),
                   options->index));
    } catch (const std::exception& error) {
      spdlog::critical("{}", error.what());
      throw CLI::RuntimeError();
    }
  });
}

}  // namespace twinwarp
