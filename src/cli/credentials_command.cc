#include <fmt/format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "node/credentials.h"
#include "node/token_operations.h"

namespace twinwarp {
namespace {

struct CredentialsOptions {
  ClusterConfig load_config() const {
    ClusterConfig config = get_or_throw(load_cluster_config(config_file));
    if (!config.credentials_directory) {
      throw CommandError(config_file +
                         ": set \"credentials\" to a directory first");
    }
    return config;
  }

  std::string config_file;
  std::string name;
  std::string role;
  std::vector<std::string> areas;
  bool is_offline = false;
  std::string timeout = "60s";
};

TokenCommand create_token_command(const CredentialsOptions& options) {
  return {options.load_config(), options.is_offline,
          get_or_throw(parse_duration(options.timeout))};
}

void print_reload_instructions() {
  fmt::print(stderr,
             "Only the files have changed. Copy token-hashes.json to every "
             "node, and reload those that run.\n");
}

void print_copy_instructions(const ClusterConfig& config) {
  fmt::print(
      stderr,
      "Copy ca.pem, token-hashes.json, node-N.pem and node-N.key from {} "
      "to node N.\nKeep ca.key and tokens/ off the nodes.\n",
      config.credentials_directory->string());
}

}  // namespace

void add_credentials_command(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("credentials", "Manage certificates and tokens");
  group.require_subcommand(1);
  const auto options = std::make_shared<CredentialsOptions>();
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = group.add_subcommand(name, description);
    command->add_option("--config", options->config_file, "Configuration file")
        ->required();
    return command;
  };

  add_command("create", "Create the missing certificates and first tokens")
      ->callback([options] {
        const ClusterConfig config = options->load_config();
        throw_if_error(create_credentials(config));
        print_copy_instructions(config);
      });

  add_command("renew", "Extend the authority and replace all node certificates")
      ->callback([options] {
        const ClusterConfig config = options->load_config();
        throw_if_error(renew_certificates(config));
        print_copy_instructions(config);
        fmt::print(
            stderr,
            "Restart the nodes one by one, and give ca.pem to the clients.\n");
      });

  const auto add_timeout = [&](CLI::App* command) {
    command
        ->add_option("--timeout", options->timeout,
                     "How long to wait while the cluster is unavailable")
        ->capture_default_str();
    return command;
  };
  const auto add_token_command = [&](const char* name,
                                     const char* description) {
    CLI::App* command = add_timeout(add_command(name, description));
    command->add_option("--name", options->name, "Name of the holder")
        ->required();
    command->add_flag("--offline", options->is_offline,
                      "Change only the files, and contact no node");
    return command;
  };

  CLI::App* add = add_token_command(
      "add-token", "Create a token on all nodes, in tokens/NAME.token");
  add->add_option("--role", options->role, "ingest, read, plan or admin")
      ->required();
  add->add_option("--area", options->areas,
                  "Limit an ingest token to this area; repeatable");
  add->callback([options] {
    if (!get_or_throw(add_token(create_token_command(*options), options->name,
                                options->role, options->areas))) {
      print_reload_instructions();
    }
  });

  add_token_command("revoke-token", "Revoke a token on all nodes")
      ->callback([options] {
        throw_if_error(
            revoke_token(create_token_command(*options), options->name));
        if (options->is_offline) print_reload_instructions();
      });

  add_timeout(add_command("list-tokens", "Print the valid tokens as JSON"))
      ->callback([options] {
        fmt::print(
            "{}\n",
            get_or_throw(list_tokens(create_token_command(*options))).dump(2));
      });
}

}  // namespace twinwarp
