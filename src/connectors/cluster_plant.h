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

// Adds the sensors of each new revision to a catalog. It keeps the removed
// ones, since only the cluster decides whether they exist at a reading's time.
class CatalogUpdater {
 public:
  // The arguments must outlive this object.
  CatalogUpdater(boost::asio::io_context& io_context, ClusterClient& client,
                 plant::PlantDefinition& catalog)
      : client_(client), catalog_(catalog), timer_(io_context) {
    schedule_poll();
  }

 private:
  using BodyHandler = void (CatalogUpdater::*)(const std::string&);

  void schedule_poll();
  void fetch_body(std::string target, BodyHandler handler);
  void handle_node(const std::string& body);
  void handle_sensors(const std::string& body);

  ClusterClient& client_;
  plant::PlantDefinition& catalog_;
  boost::asio::steady_timer timer_;
  ClusterClient::Endpoint endpoint_ = 0;
  std::unique_ptr<PendingRequest> request_;
};

// Returns the argument of ClusterClient::start_routing.
SensorLps list_sensor_lps(const plant::PlantDefinition& plant);

}  // namespace twinwarp
