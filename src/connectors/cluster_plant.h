#pragma once

#include <memory>

#include "client/cluster_client.h"
#include "plant/definition/definition.h"

namespace twinwarp {

// Returns what an ingest token may know of the cluster's plant: the name, kind
// and range of each sensor, and the name and LP of each object. That suffices
// to resolve and route readings, but not to simulate. Blocks.
absl::StatusOr<std::shared_ptr<plant::PlantDefinition>> fetch_sensor_catalog(
    const ClusterClientOptions& options);

// Adds the revision in `body`, a response to GET /v1/sensors. The previous
// revision of `catalog`, if it has one, lasts through `switch_time`. Without
// that, the new one applies at all times.
absl::Status add_sensors(const std::string& body,
                         std::optional<Time> switch_time,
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
    bool fetches_switch_times = false;
    // If set, gets the first document after a restore, which reuses revision
    // numbers.
    std::function<absl::Status(const std::string& body)> reset_revisions;
    // Less than the lead of a switch, so that a new sensor is known before its
    // first reading.
    Duration poll_interval = 250 * kMillisecond;
  };

  RevisionWatcher(boost::asio::io_context& io_context, ClusterClient& client,
                  Options options)
      : client_(client), options_(std::move(options)), timer_(io_context) {
    send_poll();
  }

  // Each revision that was in effect at this monotonic time has been passed on.
  Time get_covered_time() const { return covered_time_; }

  // During `add_revision`, the last instant of the previous revision. Requires:
  // `fetches_switch_times`.
  Time get_switch_time() const { return switch_time_; }

 private:
  using BodyHandler = void (RevisionWatcher::*)(const std::string&);

  void send_poll();
  void schedule_poll();
  void fetch_body(std::string target, BodyHandler handler);
  void handle_node(const std::string& body);
  void handle_reset(const std::string& body);
  void handle_status(const std::string& body);
  void fetch_revision();
  void handle_revision(const std::string& body);

  ClusterClient& client_;
  Options options_;
  boost::asio::steady_timer timer_;
  ClusterClient::Endpoint endpoint_ = 0;
  std::string cluster_id_;
  bool needs_reset_ = false;
  Time switch_time_ = 0;
  Time poll_time_ = 0;
  Time covered_time_ = kMinTime;
  std::unique_ptr<PendingRequest> request_;
};

// Returns the argument of ClusterClient::start_routing.
SensorLps list_sensor_lps(const plant::PlantDefinition& plant);

}  // namespace twinwarp
