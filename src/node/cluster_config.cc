#include "node/cluster_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "api/ingest/admission.h"
#include "base/core_count.h"
#include "base/files.h"

namespace twinwarp {
namespace {

using nlohmann::json;

// Reads the fields of one JSON object, and collects the first error.
class FieldReader {
 public:
  FieldReader(const json& object, std::string prefix, absl::Status& status)
      : object_(object), prefix_(std::move(prefix)), status_(status) {
    if (!object.is_object()) {
      status_.Update(absl::InvalidArgumentError(fmt::format(
          "{} must be a JSON object", prefix_.empty() ? "the file" : prefix_)));
    }
  }

  void reject_field(const std::string& name, std::string_view reason) {
    const std::string value =
        object_.contains(name) ? "=" + object_[name].dump().substr(0, 80) : "";
    status_.Update(absl::InvalidArgumentError(
        fmt::format("{}{}{}{}: {}", prefix_, prefix_.empty() ? "" : ".", name,
                    value, reason)));
  }

  const json* find_field(const std::string& name) {
    known_names_.insert(name);
    return object_.contains(name) ? &object_[name] : nullptr;
  }

  std::optional<std::string> read_string(const std::string& name) {
    const json* value = find_field(name);
    if (value == nullptr) return std::nullopt;
    if (value->is_string() && !value->get<std::string>().empty()) {
      return value->get<std::string>();
    }
    reject_field(name, "must be a non-empty string");
    return std::nullopt;
  }

  std::uint64_t read_integer(const std::string& name, std::uint64_t fallback,
                             std::uint64_t minimum, std::uint64_t maximum) {
    const json* value = find_field(name);
    if (value == nullptr) return fallback;
    if (value->is_number_unsigned() && value->get<std::uint64_t>() >= minimum &&
        value->get<std::uint64_t>() <= maximum) {
      return value->get<std::uint64_t>();
    }
    reject_field(name, fmt::format("must be an integer from {} to {}", minimum,
                                   maximum));
    return fallback;
  }

  bool read_flag(const std::string& name) {
    const json* value = find_field(name);
    if (value == nullptr) return false;
    if (!value->is_boolean()) reject_field(name, "must be true or false");
    return *value == true;
  }

  Duration read_duration(const std::string& name, Duration fallback,
                         Duration minimum, Duration maximum) {
    const auto text = read_string(name);
    if (!text) return fallback;
    const auto duration = parse_duration(*text);
    if (duration.ok() && *duration >= minimum && *duration <= maximum) {
      return *duration;
    }
    reject_field(
        name, fmt::format("must be a duration from {} to {}",
                          format_duration(minimum), format_duration(maximum)));
    return fallback;
  }

  void reject_unknown_fields() {
    if (!object_.is_object()) return;
    for (const auto& entry : object_.items()) {
      if (known_names_.contains(entry.key())) continue;
      reject_field(entry.key(), fmt::format("unknown field; expected one of {}",
                                            fmt::join(known_names_, ", ")));
    }
  }

 private:
  const json& object_;
  const std::string prefix_;
  absl::Status& status_;
  std::set<std::string> known_names_;
};

const google::protobuf::FieldDescriptor* get_descriptor(
    const SettingField& field) {
  return pb::Settings::descriptor()->FindFieldByName(field.name);
}

void read_settings(FieldReader reader, pb::Settings& settings) {
  for (const SettingField& field : kSettingFields) {
    pb::Settings::GetReflection()->SetInt64(
        &settings, get_descriptor(field),
        reader.read_duration(field.name, get_setting(settings, field),
                             field.minimum, field.maximum));
  }
  reader.reject_unknown_fields();
}

void read_source_max_holds(const json& sources, pb::SettingsChange& change,
                           absl::Status& status) {
  FieldReader reader(sources, "source_max_holds", status);
  if (!sources.is_object()) return;
  for (const auto& entry : sources.items()) {
    status.Update(validate_source_name(entry.key()));
    if (entry.value().is_null()) {
      change.add_default_hold_sources(entry.key());
    } else {
      (*change.mutable_source_max_holds())[entry.key()] =
          reader.read_duration(entry.key(), 0, 0, SettingField().maximum);
    }
  }
}

void read_memory_budget(FieldReader& reader, std::size_t& budget_bytes) {
  const auto text = reader.read_string("memory_budget");
  if (!text) return;
  std::smatch match;
  if (std::regex_match(*text, match, std::regex("([0-9]{1,7}) ?([MG])iB"))) {
    budget_bytes = std::stoull(match[1]) << (match[2] == "G" ? 30 : 20);
  }
  if (match.empty() || budget_bytes < (std::size_t{64} << 20)) {
    reader.reject_field(
        "memory_budget",
        "must be a size such as 512MiB or 2GiB, at least 64MiB");
  }
}

std::string get_default_listen_host(const std::string& host) {
  if (host == "localhost") return "127.0.0.1";
  if (is_loopback_host(host)) return host;
  return host.find(':') == std::string::npos ? "0.0.0.0" : "::";
}

bool is_loopback_node(const NodeConfig& node) {
  return is_loopback_host(node.listen_host) &&
         is_loopback_host(node.http_listen_host);
}

NodeConfig read_node(FieldReader reader, const std::string& data_directory,
                     bool has_credentials) {
  NodeConfig node;
  const auto address =
      parse_host_port(reader.read_string("address").value_or(""));
  if (!address.ok()) reader.reject_field("address", "must be host:port");
  node.address = address.value_or(HostPort{});

  node.url = reader.read_string("url").value_or("");
  if (node.url.ends_with('/')) node.url.pop_back();
  const std::size_t scheme_size = node.url.find("://") + 3;
  const auto http_address =
      parse_host_port(node.url.substr(std::min(scheme_size, node.url.size())));
  node.http_address = http_address.value_or(node.address);

  const auto listen_host = reader.read_string("listen");
  node.listen_host =
      listen_host.value_or(get_default_listen_host(node.address.host));
  node.http_listen_host =
      listen_host.value_or(get_default_listen_host(node.http_address.host));
  if (!has_credentials && !is_loopback_node(node)) {
    reader.reject_field(
        listen_host                          ? "listen"
        : is_loopback_host(node.listen_host) ? "url"
                                             : "address",
        "a node that listens beyond loopback requires credentials; set "
        "\"credentials\" to a directory and run `twinwarp credentials create`");
  }
  if (!http_address.ok() ||
      !node.url.starts_with(has_credentials ? "https://" : "http://")) {
    reader.reject_field("url", has_credentials
                                   ? "must be https://host:port"
                                   : "must be http://host:port, because "
                                     "\"credentials\" is not set");
  }

  node.data_directory = reader.read_string("data_dir").value_or(data_directory);
  node.zone = reader.read_string("zone").value_or("");
  if (node.zone.size() > 64 ||
      absl::StripAsciiWhitespace(node.zone) != node.zone ||
      std::ranges::any_of(node.zone, absl::ascii_iscntrl)) {
    reader.reject_field("zone",
                        "must have at most 64 bytes, no control character and "
                        "no space at either end");
  }
  reader.reject_unknown_fields();
  return node;
}

absl::Status check_distinct_addresses(const std::vector<NodeConfig>& nodes) {
  std::set<std::string> used;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const HostPort& address :
         {nodes[index].address, nodes[index].http_address}) {
      if (used.insert(format_host_port(address)).second) continue;
      return absl::InvalidArgumentError(fmt::format(
          "nodes[{}]: {} is listed twice", index, format_host_port(address)));
    }
  }
  return absl::OkStatus();
}

void read_fault_switches(FieldReader& reader, ClusterConfig& config) {
  config.slow_lp.lp = reader.read_integer("slow_lp", 0, 0, UINT32_MAX);
  config.slow_lp.event_time =
      reader.read_duration("slow_event_time", 0, 0, kSecond);
  config.has_unbounded_optimism = reader.read_flag("unbounded_optimism");
  if (std::ranges::all_of(config.nodes, is_loopback_node)) return;
  const char* const reason =
      "this field is for fault tests, and requires every node to listen on "
      "loopback";
  if (config.slow_lp.event_time > 0)
    reader.reject_field("slow_event_time", reason);
  if (config.has_unbounded_optimism)
    reader.reject_field("unbounded_optimism", reason);
}

}  // namespace

Duration get_setting(const pb::Settings& settings, const SettingField& field) {
  return pb::Settings::GetReflection()->GetInt64(settings,
                                                 get_descriptor(field));
}

std::vector<std::string> ClusterConfig::list_zones() const {
  std::vector<std::string> zones(nodes.size());
  std::ranges::transform(nodes, zones.begin(), &NodeConfig::zone);
  return zones;
}

bool is_changeable(const SettingField& field) {
  return pb::SettingsChange::descriptor()->FindFieldByName(field.name) !=
         nullptr;
}

absl::StatusOr<pb::SettingsChange> parse_settings_change(const json& body) {
  absl::Status status;
  FieldReader reader(body, "", status);
  pb::SettingsChange change;
  for (const SettingField& field : kSettingFields) {
    if (!is_changeable(field) || reader.find_field(field.name) == nullptr)
      continue;
    pb::SettingsChange::GetReflection()->SetInt64(
        &change, pb::SettingsChange::descriptor()->FindFieldByName(field.name),
        reader.read_duration(field.name, 0, field.minimum, field.maximum));
  }
  if (const json* sources = reader.find_field("source_max_holds")) {
    read_source_max_holds(*sources, change, status);
  }
  reader.reject_unknown_fields();
  if (!status.ok()) return status;
  return change;
}

absl::StatusOr<ClusterConfig> parse_cluster_config(
    const json& document, const std::filesystem::path& base_directory) {
  absl::Status status;
  FieldReader reader(document, "", status);
  const json* format = reader.find_field("format");
  if (format == nullptr || *format != kConfigFormat) {
    reader.reject_field(
        "format", fmt::format("this release supports configuration format {}",
                              kConfigFormat));
  }
  ClusterConfig config;
  if (const auto path = reader.read_string("plant")) {
    config.plant_file = base_directory / *path;
  }
  if (const auto path = reader.read_string("credentials")) {
    config.credentials_directory = base_directory / *path;
  }
  if (const auto path = reader.read_string("tag_map")) {
    config.tag_map_file = base_directory / *path;
  }
  config.seed = reader.read_integer("seed", config.seed, 0, UINT64_MAX);
  config.initial_downtime =
      reader.read_duration("initial_downtime", 0, 0, 366 * 24 * kHour);
  config.cluster_token = reader.read_string("cluster_token").value_or("");
  if (config.cluster_token.size() > 1024) {
    reader.reject_field("cluster_token", "must be at most 1024 bytes");
  }
  read_memory_budget(reader, config.memory_budget_bytes);
  config.scenario_thread_count = reader.read_integer(
      "scenario_threads", std::min(count_usable_cores(), 4U), 1, 256);
  config.forecast_horizon = reader.read_duration(
      "forecast_horizon", config.forecast_horizon, 0, 24 * kHour);
  config.baseline_threshold = reader.read_duration(
      "baseline_threshold", config.baseline_threshold, 0, 24 * kHour);
  if (const json* settings = reader.find_field("settings")) {
    read_settings(FieldReader(*settings, "settings", status), config.settings);
  }

  const std::string data_directory =
      reader.read_string("data_dir").value_or("/var/lib/twinwarp/node-{index}");
  const json* nodes = reader.find_field("nodes");
  if (nodes == nullptr || !nodes->is_array() ||
      (nodes->size() != 1 && nodes->size() < 5)) {
    reader.reject_field("nodes", "must list 1 node, or at least 5");
    return status;
  }
  for (const json& entry : *nodes) {
    const std::string index = std::to_string(config.nodes.size());
    NodeConfig& node = config.nodes.emplace_back(
        read_node(FieldReader(entry, "nodes[" + index + "]", status),
                  data_directory, config.credentials_directory.has_value()));
    node.data_directory =
        base_directory /
        absl::StrReplaceAll(node.data_directory.string(), {{"{index}", index}});
  }
  read_fault_switches(reader, config);
  reader.reject_unknown_fields();
  TWINWARP_RETURN_IF_ERROR(status);
  TWINWARP_RETURN_IF_ERROR(check_distinct_addresses(config.nodes));
  return config;
}

absl::StatusOr<json> read_json_file(const std::filesystem::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  try {
    return json::parse(text, nullptr, true, /*ignore_comments=*/true);
  } catch (const json::exception& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}: {}", path.string(), error.what()));
  }
}

absl::StatusOr<ClusterConfig> load_cluster_config(
    const std::filesystem::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(const json document, read_json_file(path));
  auto config = parse_cluster_config(
      document, std::filesystem::absolute(path).parent_path());
  if (config.ok()) return config;
  return absl::InvalidArgumentError(fmt::format(
      "{}: {}", path.string(), std::string(config.status().message())));
}

absl::Status check_node_index(const ClusterConfig& config, std::size_t index) {
  if (index < config.nodes.size()) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "--node={} must be from 0 to {}", index, config.nodes.size() - 1));
}

}  // namespace twinwarp
