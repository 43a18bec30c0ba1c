#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "node/json_log.h"
#include "node/node_process.h"
#include "node/program_check.h"

namespace twinwarp {
namespace {

void run_check(const std::string& config_file, NodeIndex index) {
  // The node that has started this process keeps its priority.
  constexpr int kCheckNiceness = 19;
  setpriority(PRIO_PROCESS, 0, kCheckNiceness);
  throw_if_error(check_program(get_or_throw(load_cluster_config(config_file)),
                               index, get_or_throw(read_file("/dev/stdin"))));
  fmt::print("{}\n", describe_program().dump());
}

}  // namespace

void add_node_command(CLI::App& app) {
  struct Options {
    std::string config_file;
    NodeIndex index = 0;
    bool is_check = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("node", "Run one node in the foreground");
  command.add_option("--config", options->config_file, "Configuration file")
      ->required();
  command.add_option("--node", options->index, "Index in its \"nodes\"")
      ->required();
  command.add_flag("--check", options->is_check,
                   "For `cluster upgrade`: only check that this program could "
                   "continue the cluster whose genesis is on standard input");
  command.callback([options] {
    if (options->is_check)
      return run_check(options->config_file, options->index);
    ProgramSwitch program_switch({"node", "--config", options->config_file,
                                  "--node", std::to_string(options->index)});
    start_json_log(options->index);
    try {
      throw_if_error(
          run_node(get_or_throw(load_cluster_config(options->config_file)),
                   options->index, program_switch));
    } catch (const std::exception& error) {
      spdlog::critical("{}", error.what());
      throw CLI::RuntimeError();
    }
  });
}

}  // namespace twinwarp
