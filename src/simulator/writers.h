#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulator/client.h"

namespace twinwarp::simulator {

// A gateway that sends watermarks, or a max_disorder from which the nodes
// derive them, and retries on other nodes. Sometimes it is silent for a while
// and then sends its backlog.
class HoldingSource : public Client {
 public:
  // `id` is positive and unique among the holding sources.
  HoldingSource(SimulatedCluster& cluster, InvariantChecker& checker,
                std::uint32_t id);

  // Produces no more readings, but continues to send watermarks.
  void stop_readings() { produces_readings_ = false; }
  bool has_unacknowledged_readings() const { return !unacknowledged_.empty(); }

  // While `nodes` is not empty, the source has no silence of its own, and tries
  // no two of them in succession. Otherwise it could exceed max_hold by chance.
  void set_lost_nodes(std::set<NodeIndex> nodes) {
    lost_nodes_ = std::move(nodes);
  }

  // Falls silent for good, as a gateway that has failed.
  void abandon_source();
  // Stops and closes the source.
  void close_source();

 private:
  void perform_action() override;
  void produce_readings();
  IngestBatch create_batch() const;
  void send_unacknowledged();
  absl::Status add_derived_watermark(const TwinService& service,
                                     IngestBatch& batch);

  std::uint32_t id_;
  std::string name_;
  Duration request_timeout_;
  NodeIndex node_;
  std::set<NodeIndex> lost_nodes_;
  std::optional<Duration> max_disorder_;
  // The source produces no more readings at or before this time.
  Time watermark_;
  // Readings after this time must not be refused as too late.
  Time held_since_ = kMaxTime;
  Time next_send_time_ = kMinTime;
  Time silence_end_time_ = kMinTime;
  std::uint64_t request_count_ = 0;
  bool is_request_outstanding_ = false;
  bool produces_readings_ = true;
  // With each request, so that every primary issues grants.
  bool writes_most_lps_ = get_random().draw_one_in(3);
  ReadingSet produced_;
  ReadingSet unacknowledged_;
};

// Sends readings without a watermark: current, late and future ones, repeated
// ones, and ones that conflict with earlier readings. It may ask for resends.
class PlainWriter : public Client {
 public:
  using Client::Client;

  // Returns a time at or after every reading sent so far that is not too far
  // ahead.
  Time get_last_time() const { return last_time_; }

 private:
  void perform_action() override;
  Reading draw_new_reading();
  void send_batch(IngestBatch batch, int retry_count);

  std::vector<Reading> sent_readings_;
  Time last_time_ = kMinTime;
};

}  // namespace twinwarp::simulator
