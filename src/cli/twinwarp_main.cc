#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdio>
#include <exception>
#include <iostream>

#include "cli/command.h"

int main(int argc, char** argv) {
  // spdlog's default is standard output, which would corrupt a --json result.
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  try {
    CLI::App app("A fault-tolerant Time Warp digital twin", "twinwarp");
    app.set_version_flag("--version", "twinwarp " TWINWARP_VERSION);
    app.require_subcommand(1);
    twinwarp::add_bench_commands(app);
    twinwarp::add_generate_command(app);
    twinwarp::add_import_command(app);
    twinwarp::add_validate_command(app);
    twinwarp::add_simulate_command(app);
    twinwarp::add_feed_command(app);
    twinwarp::add_mqtt_bridge_command(app);
    twinwarp::add_status_command(app);
    twinwarp::add_query_command(app);
    twinwarp::add_losses_command(app);
    twinwarp::add_events_command(app);
    twinwarp::add_change_command(app);
    twinwarp::add_orders_command(app);
    twinwarp::add_inventory_command(app);
    twinwarp::add_plant_command(app);
    twinwarp::add_what_if_command(app);
    twinwarp::add_verify_command(app);
    twinwarp::add_restate_command(app);
    twinwarp::add_cluster_command(app);
    twinwarp::add_node_command(app);
    twinwarp::add_credentials_command(app);
    twinwarp::add_backup_commands(app);
    CLI11_PARSE(app, argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      throw twinwarp::CommandError("cannot write to standard output");
    }
    return 0;
  } catch (const std::exception& error) {
    std::cerr << "twinwarp: " << error.what() << '\n';
    return 1;
  }
}
