#include "connectors/cluster_plant.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "base/system_clock.h"
#include "client/cluster_fetch.h"
#include "client/reading_json.h"
#include "formats/raw_value.h"
#include "plant/definition/names.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using simdjson::dom::element;

// A revision that a poll does not find begins at least this much later.
constexpr Duration kMinRevisionLead = 400 * kMillisecond;

std::uint32_t read_revision(simdjson::simdjson_result<element> field) {
  return field.is_uint64() ? field.get_uint64().value() : 0;
}

// The two functions throw if the sensor `entry` lacks a field or has an unknown
// value.

ObjectIndex find_or_add_object(element entry, plant::PlantDefinition& catalog) {
  if (const auto index = catalog.find_object(entry["object"])) return *index;
  plant::ObjectDefinition& object = catalog.objects.emplace_back();
  object.lp = entry["lp"].get_uint64();
  catalog.object_names.append_name(entry["object"]);
  object.name = catalog.object_names.get_last_name();
  catalog.lp_count = std::max(catalog.lp_count, object.lp + 1);
  return catalog.objects.size() - 1;
}

plant::SensorDefinition parse_sensor(element entry,
                                     plant::PlantDefinition& catalog) {
  plant::SensorDefinition sensor{.name = entry["name"]};
  sensor.object = find_or_add_object(entry, catalog);
  sensor.kind = plant::find_name<plant::SensorKind>(plant::kSensorKindNames,
                                                    entry["kind"])
                    .value();
  if (!entry["unit"].error()) sensor.unit = std::string_view(entry["unit"]);
  if (!entry["min"].error()) sensor.min = entry["min"].get_double();
  if (!entry["max"].error()) sensor.max = entry["max"].get_double();
  return sensor;
}

void replace_sensors(element entries, bool keeps_history,
                     plant::PlantDefinition& catalog) {
  if (!keeps_history) catalog.sensor_history = {};
  auto sensors = catalog.sensors;
  for (plant::SensorDefinition& sensor : sensors) sensor.is_removed = true;
  plant::SensorDefinition removed_sensor{.object = 0, .name = ""};
  removed_sensor.is_removed = true;
  for (const element entry : entries) {
    const SensorIndex index = entry["index"].get_uint64();
    if (index >= sensors.size())
      sensors.resize(std::size_t{index} + 1, removed_sensor);
    sensors[index] = parse_sensor(entry, catalog);
    simdjson::dom::array former_names;
    if (keeps_history || entry["former_names"].get(former_names)) continue;
    for (const element former : former_names) {
      catalog.sensor_history.add_former_name(
          index, read_revision(former["last_revision"]),
          std::string(former["name"]));
    }
  }
  const auto get_visible_name = [](const auto& list, SensorIndex index) {
    return index < list.size() && !list[index].is_removed ? list[index].name
                                                          : std::string_view();
  };
  plant::NameTable names;
  for (SensorIndex index = 0; index < sensors.size(); ++index) {
    plant::SensorDefinition& sensor = sensors[index];
    const std::string_view former_name =
        get_visible_name(catalog.sensors, index);
    if (keeps_history && former_name != get_visible_name(sensors, index)) {
      catalog.sensor_history.add_former_name(index, catalog.revision,
                                             std::string(former_name));
    }
    if (sensor.is_removed) {
      names.append_hidden_name(sensor.name);
    } else {
      names.append_name(sensor.name);
    }
    sensor.name = names.get_last_name();
  }
  catalog.sensors = std::move(sensors);
  catalog.sensor_names = std::move(names);
}

}  // namespace

absl::Status add_sensors(const std::string& body,
                         std::optional<Time> switch_time,
                         plant::PlantDefinition& catalog) try {
  simdjson::dom::parser parser;
  const element document = parser.parse(body);
  const std::uint32_t revision = read_revision(document["revision"]);
  replace_sensors(document["sensors"], switch_time.has_value(), catalog);
  catalog.revision = revision;
  if (switch_time) {
    catalog.revision_end_times.push_back(*switch_time);
  } else {
    catalog.revision_end_times.clear();
  }
  return absl::OkStatus();
} catch (const std::exception& error) {
  return absl::InternalError(
      fmt::format("invalid response to GET /v1/sensors: {}", error.what()));
}

absl::StatusOr<std::shared_ptr<plant::PlantDefinition>> fetch_sensor_catalog(
    const ClusterClientOptions& options) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string body,
                            fetch_from_random_node(options, "/v1/sensors"));
  auto catalog = std::make_shared<plant::PlantDefinition>();
  TWINWARP_RETURN_IF_ERROR(add_sensors(body, std::nullopt, *catalog));
  return catalog;
}

void RevisionWatcher::send_poll() {
  poll_time_ = SystemClock().get_monotonic_time();
  endpoint_ = client_.choose_endpoint();
  fetch_body("/v1/node", &RevisionWatcher::handle_node);
}

void RevisionWatcher::schedule_poll() {
  timer_.expires_after(std::chrono::nanoseconds(options_.poll_interval));
  timer_.async_wait([this](boost::system::error_code error) {
    if (!error) send_poll();
  });
}

void RevisionWatcher::fetch_body(std::string target, BodyHandler handler) {
  request_ = client_.send_until_decided(
      endpoint_, {.target = std::move(target)},
      [this, handler](const absl::StatusOr<ClientResponse>& response) {
        // The caller's own requests report an error that no retry changes.
        if (!response.ok() || response->status == 401 ||
            response->status == 403) {
          covered_time_ = poll_time_;
        }
        response.ok() && response->status == 200
            ? (this->*handler)(response->body)
            : schedule_poll();
      });
}

void RevisionWatcher::handle_node(const std::string& body) {
  simdjson::dom::parser parser;
  const auto node = parser.parse(body);
  // A node that is still starting knows no revision.
  std::string_view cluster_id;
  if (node["cluster_id"].get(cluster_id)) return schedule_poll();
  needs_reset_ |= options_.reset_revisions && !cluster_id_.empty() &&
                  cluster_id != cluster_id_;
  cluster_id_ = cluster_id;
  if (needs_reset_) {
    // The newest revision may not have begun yet.
    options_.revision = std::max(read_revision(node["revision"]), 1U) - 1;
    return fetch_body(
        fmt::format(fmt::runtime(options_.target), options_.revision),
        &RevisionWatcher::handle_reset);
  }
  if (read_revision(node["revision"]) <= options_.revision) {
    covered_time_ = poll_time_ + kMinRevisionLead;
    return schedule_poll();
  }
  if (!options_.fetches_switch_times) return fetch_revision();
  fetch_body("/v1/status", &RevisionWatcher::handle_status);
}

void RevisionWatcher::handle_reset(const std::string& body) {
  needs_reset_ = !options_.reset_revisions(body).ok();
  schedule_poll();
}

void RevisionWatcher::handle_status(const std::string& body) {
  simdjson::dom::parser parser;
  simdjson::dom::array versions;
  if (parser.parse(body)["versions"].get(versions)) return schedule_poll();
  for (const element version : versions) {
    element field;
    if (read_revision(version["revision"]) <= options_.revision ||
        version["after"].get(field)) {
      continue;
    }
    const absl::StatusOr<Time> time = parse_time_json(field);
    if (!time.ok()) break;
    switch_time_ = *time;
    return fetch_revision();
  }
  schedule_poll();
}

void RevisionWatcher::fetch_revision() {
  fetch_body(fmt::format(fmt::runtime(options_.target), options_.revision + 1),
             &RevisionWatcher::handle_revision);
}

void RevisionWatcher::handle_revision(const std::string& body) {
  if (!options_.add_revision(body).ok()) return schedule_poll();
  ++options_.revision;
  send_poll();
}

SensorLps list_sensor_lps(const plant::PlantDefinition& plant) {
  SensorLps sensor_lps;
  sensor_lps.reserve(plant.sensors.size());
  for (const plant::SensorDefinition& sensor : plant.sensors) {
    sensor_lps.emplace(sensor.name, plant.objects[sensor.object].lp);
  }
  return sensor_lps;
}

}  // namespace twinwarp
