#pragma once

#include <fstream>
#include <map>
#include <string>

#include "cli/command.h"
#include "client/http_client.h"

namespace twinwarp {

// Adds --token, --token-file and --ca-file.
inline void add_credential_options(CLI::App& command, std::string& token,
                                   std::string& ca_file) {
  command.add_option("--token", token, "Bearer token")
      ->envname("TWINWARP_TOKEN");
  command
      .add_option_function<std::string>(
          "--token-file",
          [&token](const std::string& path) {
            if (!(std::ifstream(path) >> token)) {
              throw CommandError("--token-file=" + path + " holds no token");
            }
          },
          "File that holds the bearer token")
      ->check(CLI::ExistingFile);
  command
      .add_option("--ca-file", ca_file,
                  "PEM file of the cluster's certificate authority")
      // No check here: CLI11 would apply it to the variable in every command.
      ->envname("TWINWARP_CA_FILE");
}

// Adds --url and the credential options, which store into `options`.
inline void add_client_options(CLI::App& command, ClientOptions& options) {
  command.add_option("--url", options.url, "Base URL of any node")
      ->envname("TWINWARP_URL")
      ->required();
  add_credential_options(command, options.token, options.ca_file);
}

// Adds --NAME, whose value the server receives as a query parameter.
inline CLI::Option* add_query_parameter_option(
    CLI::App& command, std::map<std::string, std::string>& parameters,
    const std::string& name, const char* help) {
  return command.add_option_function<std::string>(
      "--" + name,
      [&parameters, name](const std::string& value) {
        parameters[name] = value;
      },
      help);
}

}  // namespace twinwarp
