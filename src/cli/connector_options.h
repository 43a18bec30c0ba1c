#pragma once

#include <string>

#include "cli/command.h"
#include "client/cluster_client.h"
#include "connectors/mqtt_session.h"
#include "formats/readings_file.h"

// Options that the commands with a connector share.
namespace twinwarp {

// Adds the options of add_client_options, with a repeatable --url.
void add_cluster_client_options(CLI::App& command,
                                ClusterClientOptions& options);

// Adds the options for connecting to a broker, and returns --broker.
CLI::Option* add_broker_options(CLI::App& command, MqttOptions& options);

// Adds an option such as "--delay 10ms", whose default is `duration`.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 Duration& duration,
                                 const std::string& description);

// Adds --date-order.
void add_date_order_option(CLI::App& command, std::string& order);

// Adds --decimal-separator.
void add_decimal_separator_option(CLI::App& command, std::string& separator);

// Adds --tag-map, and the options that name fields and their conventions.
void add_format_options(CLI::App& command, FormatOptions& options);

// Adds the options that define how to read a historian's CSV file.
void add_readings_file_options(CLI::App& command, ReadingsFileOptions& options);

}  // namespace twinwarp
