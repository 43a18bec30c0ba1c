#include "cli/connector_options.h"

#include "cli/client_options.h"

namespace twinwarp {

void add_cluster_client_options(CLI::App& command,
                                ClusterClientOptions& options) {
  command
      .add_option("--url", options.urls,
                  "Base URLs of one or more nodes; the others are discovered")
      ->envname("TWINWARP_URL")
      ->required();
  add_credential_options(command, options.token, options.ca_file);
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 Duration& duration,
                                 const std::string& description) {
  const auto store_duration = [name, &duration](const std::string& text) {
    const absl::StatusOr<Duration> parsed = parse_duration(text);
    if (!parsed.ok()) {
      throw CommandError(name + ": " + std::string(parsed.status().message()));
    }
    duration = *parsed;
  };
  return command
      .add_option_function<std::string>(name, store_duration, description)
      ->type_name("DURATION")
      ->default_str(format_duration(duration));
}

void add_tag_map_option(CLI::App& command, TagMap& tag_map) {
  command.add_option_function<std::string>(
      "--tag-map",
      [&tag_map](const std::string& path) {
        tag_map = get_or_throw(load_tag_map(path));
      },
      "CSV file with the columns tag and sensor");
}

void add_readings_file_options(CLI::App& command,
                               ReadingsFileOptions& options) {
  add_tag_map_option(command, options.tag_map);
  command.add_option_function<std::string>(
      "--time-zone",
      [&options](const std::string& name) {
        if (!absl::LoadTimeZone(name, &options.time_format.zone.emplace())) {
          throw CommandError("--time-zone=" + name +
                             " is not an IANA time zone such as Europe/Berlin");
        }
      },
      "Zone of CSV times without an offset, such as Europe/Berlin or UTC");
  command
      .add_option("--time-unit", options.time_format.unit,
                  "Unit of numeric CSV times")
      ->check(CLI::IsMember({"s", "ms", "us", "ns", "excel"}));
  command
      .add_option("--date-order", options.time_format.date_order,
                  "Order of CSV dates such as 1/7/2027")
      ->check(CLI::IsMember({"dmy", "mdy"}));
  command
      .add_option("--decimal-separator", options.decimal_separator,
                  "Decimal separator of CSV numbers, if they are ambiguous")
      ->check(CLI::IsMember({".", ","}));
}

}  // namespace twinwarp
