#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/client_options.h"
#include "cli/command.h"
#include "node/backup.h"
#include "node/offline_backup.h"
#include "node/restore.h"

namespace twinwarp {
namespace {

void add_backup_command(CLI::App& app) {
  struct Options {
    ClientOptions client;
    std::vector<std::filesystem::path> data_directories;
    std::string directory;
    std::string timeout = "1m";
    bool prints_json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "backup", "Copy the committed history that a backup still lacks");
  add_client_options(command, options->client);
  command.get_option("--url")->required(false);
  command.add_option("--data-dir", options->data_directories,
                     "Read the disks of stopped nodes instead of --url");
  command.add_option("--output", options->directory, "Backup directory")
      ->required();
  command
      .add_option("--timeout", options->timeout,
                  "How long to wait while the cluster is unavailable")
      ->capture_default_str();
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.callback([options] {
    BackupArchive archive;
    nlohmann::json result;
    if (!options->data_directories.empty()) {
      const OfflineBackup backup = get_or_throw(
          back_up_stopped_nodes(options->data_directories, options->directory));
      archive = backup.archive;
      result = backup.describe_result();
    } else if (options->client.url.empty()) {
      throw CLI::RequiredError("--url or --data-dir");
    } else {
      archive = get_or_throw(
          back_up_history(options->client, options->directory,
                          get_or_throw(parse_duration(options->timeout))));
      result = archive.describe_intervals();
    }
    print_gap_warnings(archive);
    if (options->prints_json) {
      fmt::print("{}\n", result.dump());
    } else {
      fmt::print("{} has the history from {} to {}\n", options->directory,
                 format_time(archive.interval.first_time),
                 format_time(archive.interval.last_time));
    }
  });
}

void add_restore_command(CLI::App& app) {
  struct Options {
    std::string config_file;
    NodeIndex node = 0;
    std::string directory;
    RestoreOptions restore;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "restore", "Create a stopped node's database from a backup");
  command.add_option("--config", options->config_file, "Configuration file")
      ->required();
  command.add_option("--node", options->node, "Index in its \"nodes\"")
      ->required();
  command.add_option("--backup", options->directory, "Backup directory")
      ->required();
  command
      .add_option("--label", options->restore.label,
                  "Any text: equal on all nodes, and new for each restore")
      ->required();
  command.add_option_function<std::string>(
      "--at",
      [options](const std::string& text) {
        options->restore.time = get_or_throw(parse_time(text));
      },
      "The commit point to start from; default: the end of the backup");
  command.add_flag(
      "--file-settings", options->restore.uses_file_settings,
      "Use the settings of --config although `cluster set` had changed them");
  command.callback([options] {
    const auto archive = get_or_throw(BackupArchive::open(options->directory));
    const auto config = get_or_throw(load_cluster_config(options->config_file));
    throw_if_error(
        restore_node(archive, options->restore, config, options->node));
    print_restore_warnings(archive, options->restore, config);
  });
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  add_backup_command(app);
  add_restore_command(app);
}

}  // namespace twinwarp
