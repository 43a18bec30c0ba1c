#pragma once

#include <fstream>
#include <string>

#include "cli/command.h"
#include "client/http_client.h"

namespace twinwarp {

// Adds --url, --token, --token-file and --ca-file, which store into `options`.
inline void add_client_options(CLI::App& command, ClientOptions& options) {
  command.add_option("--url", options.url, "Base URL of any node")
      ->envname("TWINWARP_URL")
      ->required();
  command.add_option("--token", options.token, "Bearer token")
      ->envname("TWINWARP_TOKEN");
  command
      .add_option_function<std::string>(
          "--token-file",
          [&options](const std::string& path) {
            if (!(std::ifstream(path) >> options.token)) {
              throw CommandError("--token-file=" + path + " holds no token");
            }
          },
          "File that holds the bearer token")
      ->check(CLI::ExistingFile);
  command
      .add_option("--ca-file", options.ca_file,
                  "PEM file of the cluster's certificate authority")
      ->envname("TWINWARP_CA_FILE")
      ->check(CLI::ExistingFile);
}

}  // namespace twinwarp
