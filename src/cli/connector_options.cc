#include "cli/connector_options.h"

#include "cli/client_options.h"

namespace twinwarp {
namespace {

void add_field_options(CLI::App& command, FieldOptions& fields) {
  command.add_option("--time-field,--time-column", fields.time,
                     "Column or JSON path of the time");
  command
      .add_option("--tag-field,--tag-column", fields.tags,
                  "Column or JSON path of the tag; repeat it to join several")
      ->allow_extra_args(false);
  command.add_option("--value-field,--value-column", fields.value,
                     "Column or JSON path of the value");
  command.add_option("--quality-field,--quality-column", fields.quality,
                     "Column or JSON path of the quality");
  command
      .add_option("--ignore-field,--ignore-column", fields.ignored,
                  "Column or JSON path to leave out; repeatable")
      ->allow_extra_args(false);
  command.add_option_function<std::string>(
      "--quality-codes",
      [&fields](const std::string& text) {
        fields.quality_codes = get_or_throw(QualityCodes::parse_text(text));
      },
      "opc-da, opc-ua, or the good values, such as 1 or 0,133");
}

void add_time_format_options(CLI::App& command, TimeFormat& format) {
  command.add_option_function<std::string>(
      "--time-zone",
      [&format](const std::string& name) {
        if (!absl::LoadTimeZone(name, &format.zone.emplace())) {
          throw CommandError("--time-zone=" + name +
                             " is not an IANA time zone such as Europe/Berlin");
        }
      },
      "Zone of times without an offset, such as Europe/Berlin or UTC");
  command.add_option("--time-unit", format.unit, "Unit of numeric times")
      ->check(CLI::IsMember({"s", "ms", "us", "ns", "excel"}));
  add_date_order_option(command, format.date_order);
}

}  // namespace

void add_cluster_client_options(CLI::App& command,
                                ClusterClientOptions& options) {
  command
      .add_option("--url", options.urls,
                  "Base URLs of one or more nodes; the others are discovered")
      ->envname("TWINWARP_URL")
      ->required();
  add_credential_options(command, options.token, options.ca_file);
}

CLI::Option* add_broker_options(CLI::App& command, MqttOptions& options) {
  CLI::Option* const host =
      command.add_option("--broker", options.host, "Host of the MQTT 5 broker");
  command.add_option("--broker-port", options.port, "Port of the broker")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  command.add_option("--broker-user", options.username, "User name");
  command.add_option("--broker-password", options.password, "Password")
      ->envname("TWINWARP_BROKER_PASSWORD");
  command
      .add_option("--broker-ca-file", options.ca_file,
                  "Use TLS, and trust the certificates in this PEM file")
      ->check(CLI::ExistingFile);
  return host;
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

void add_date_order_option(CLI::App& command, std::string& order) {
  command.add_option("--date-order", order, "Order of dates such as 1/7/2027")
      ->check(CLI::IsMember({"dmy", "mdy"}));
}

void add_decimal_separator_option(CLI::App& command, std::string& separator) {
  command
      .add_option("--decimal-separator", separator,
                  "Decimal separator of CSV numbers, if they are ambiguous")
      ->check(CLI::IsMember({".", ","}));
}

void add_format_options(CLI::App& command, FormatOptions& options) {
  command.add_option_function<std::string>(
      "--tag-map",
      [&options](const std::string& path) {
        options.tag_map = get_or_throw(load_tag_map(path));
      },
      "CSV file with the columns tag and sensor");
  add_field_options(command, options.fields);
  add_time_format_options(command, options.time_format);
  add_decimal_separator_option(command, options.decimal_separator);
}

void add_readings_file_options(CLI::App& command,
                               ReadingsFileOptions& options) {
  add_format_options(command, options);
  command
      .add_option("--columns", options.column_names,
                  "Header of a file that has none, such as time,tag,value")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace twinwarp
