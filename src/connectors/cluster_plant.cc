#include "connectors/cluster_plant.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>

#include "client/cluster_fetch.h"
#include "formats/raw_value.h"
#include "plant/model/names.h"
#include "plant/model/sensors.h"

namespace twinwarp {
namespace {

using simdjson::dom::element;

// Less than the lead of a switch, so that a new sensor is known before its
// first reading.
constexpr std::chrono::milliseconds kRevisionPollInterval{250};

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

void add_sensor(element entry, plant::PlantDefinition& catalog) {
  plant::NameTable& names = catalog.sensor_names;
  const SensorIndex index =
      names.find_index(entry["name"]).value_or(catalog.sensors.size());
  if (index == catalog.sensors.size()) {
    names.append_name(entry["name"]);
    catalog.sensors.emplace_back();
  }
  plant::SensorDefinition& sensor =
      catalog.sensors[index] = {.name = names.get_name(index)};
  sensor.object = find_or_add_object(entry, catalog);
  sensor.kind = plant::find_name<plant::SensorKind>(plant::kSensorKindNames,
                                                    entry["kind"])
                    .value();
  if (!entry["min"].error()) sensor.min = entry["min"].get_double();
  if (!entry["max"].error()) sensor.max = entry["max"].get_double();
}

}  // namespace

absl::Status add_sensors(const std::string& body,
                         plant::PlantDefinition& catalog) try {
  simdjson::dom::parser parser;
  const element document = parser.parse(body);
  for (const element entry : document["sensors"]) add_sensor(entry, catalog);
  catalog.revision = read_revision(document["revision"]);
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
  TWINWARP_RETURN_IF_ERROR(add_sensors(body, *catalog));
  return catalog;
}

void RevisionWatcher::schedule_poll() {
  timer_.expires_after(kRevisionPollInterval);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    endpoint_ = client_.choose_endpoint();
    fetch_body("/v1/node", &RevisionWatcher::handle_node);
  });
}

void RevisionWatcher::fetch_body(std::string target, BodyHandler handler) {
  request_ = client_.send_until_decided(
      endpoint_, {.target = std::move(target)},
      [this, handler](const absl::StatusOr<ClientResponse>& response) {
        response.ok() && response->status == 200
            ? (this->*handler)(response->body)
            : schedule_poll();
      });
}

void RevisionWatcher::handle_node(const std::string& body) {
  simdjson::dom::parser parser;
  if (read_revision(parser.parse(body)["revision"]) <= options_.revision)
    return schedule_poll();
  fetch_body(fmt::format(fmt::runtime(options_.target), options_.revision + 1),
             &RevisionWatcher::handle_revision);
}

void RevisionWatcher::handle_revision(const std::string& body) {
  if (options_.add_revision(body).ok()) ++options_.revision;
  schedule_poll();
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
