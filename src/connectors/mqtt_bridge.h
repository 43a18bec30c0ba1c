#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/cluster_client.h"
#include "connectors/mqtt_session.h"
#include "connectors/write_statistics.h"
#include "formats/mqtt/mqtt_decoder.h"

namespace twinwarp {

struct BridgeOptions {
  ClusterClientOptions cluster;
  // The client ID is derived from `source`.
  MqttOptions broker;
  // The bridge's own topics are under "twinwarp/SOURCE/".
  std::string source = "mqtt";
  MqttFormatOptions format;
  // Topic filters for the wills of devices that publish JSON or text.
  std::vector<std::string> will_filters;
  // See BridgeStateFile.
  std::filesystem::path state_file;
  bool is_holding = true;
  // The longest time from a reading's timestamp to its arrival at the broker.
  Duration max_disorder = 500 * kMillisecond;
  // How long the watermark waits after an outage of the broker, so that
  // publishers can reconnect and send what they have buffered.
  Duration reconnect_grace = 3 * kSecond;
  // How long it waits for an overdue publisher, if that is less than max_hold.
  Duration max_publisher_wait = 24 * kHour;
};

// Forwards messages to the cluster until SIGINT, SIGTERM or an error that no
// retry can change. A message is acknowledged to the broker once each of its
// readings is durable or refused. The source stays open at the end, so that it
// holds the commit point through a restart.
absl::Status run_mqtt_bridge(const BridgeOptions& options,
                             WriteStatistics& statistics);

}  // namespace twinwarp
