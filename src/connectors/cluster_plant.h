#pragma once

#include <memory>

#include "client/cluster_client.h"
#include "plant/model/definition.h"

namespace twinwarp {

// Returns what an ingest token may know of the cluster's plant: the name, kind
// and range of each sensor, and the name and LP of each object. That suffices
// to resolve and route readings, but not to simulate. Blocks.
absl::StatusOr<std::shared_ptr<plant::PlantDefinition>> fetch_sensor_catalog(
    const ClusterClientOptions& options);

// Adds the sensors in `body`, a response to GET /v1/sensors. The others stay,
// since only the cluster decides whether they exist at a reading's time.
absl::Status add_sensors(const std::string& body,
                         plant::PlantDefinition& catalog);

// Passes a document of each revision after `revision` to `add_revision`,
// usually before that revision begins.
class RevisionWatcher {
 public:
  struct Options {
    std::uint32_t revision = 0;
    // The request's target, in which "{}" stands for the revision.
    std::string target;
    std::function<absl::Status(const std::string& body)> add_revision;
  };

  RevisionWatcher(boost::asio::io_context& io_context, ClusterClient& client,
                  Options options)
      : client_(client), options_(std::move(options)), timer_(io_context) {
    schedule_poll();
  }

 private:
  using BodyHandler = void (RevisionWatcher::*)(const std::string&);

  void schedule_poll();
  void fetch_body(std::string target, BodyHandler handler);
  void handle_node(const std::string& body);
  void handle_revision(const std::string& body);

  ClusterClient& client_;
  Options options_;
  boost::asio::steady_timer timer_;
  ClusterClient::Endpoint endpoint_ = 0;
  std::unique_ptr<PendingRequest> request_;
};

// Returns the argument of ClusterClient::start_routing.
SensorLps list_sensor_lps(const plant::PlantDefinition& plant);

}  // namespace twinwarp
