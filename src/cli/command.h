#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <stdexcept>
#include <string>
#include <utility>

#include "absl/status/statusor.h"

namespace twinwarp {

// Ends a command: main prints the message to standard error and exits with 1.
class CommandError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void throw_if_error(const absl::Status& status) {
  if (!status.ok()) throw CommandError(std::string(status.message()));
}

template <typename Result>
Result get_or_throw(absl::StatusOr<Result> result) {
  throw_if_error(result.status());
  return *std::move(result);
}

// Each function adds subcommands to `app` and is defined in the file named
// after them.
void add_bench_commands(CLI::App& app);
void add_losses_command(CLI::App& app);
void add_events_command(CLI::App& app);
void add_feed_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_mqtt_bridge_command(CLI::App& app);
void add_query_command(CLI::App& app);
void add_generate_command(CLI::App& app);
void add_simulate_command(CLI::App& app);
void add_validate_command(CLI::App& app);
void add_change_command(CLI::App& app);
void add_orders_command(CLI::App& app);
void add_inventory_command(CLI::App& app);
void add_plant_command(CLI::App& app);
void add_restate_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_what_if_command(CLI::App& app);
void add_backup_commands(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_credentials_command(CLI::App& app);
void add_node_command(CLI::App& app);

}  // namespace twinwarp
