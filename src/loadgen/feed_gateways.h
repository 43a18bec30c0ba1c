#pragma once

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <random>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/clock.h"
#include "connectors/write_statistics.h"
#include "loadgen/gateway_queue.h"
#include "loadgen/reading_stream.h"

namespace twinwarp {

// The defaults are the reference load.
struct GatewayOptions {
  // Gateway N is the source "PREFIX-N".
  std::string source_prefix = "feed";
  Duration flush_interval = 100 * kMillisecond;
  DelayDistribution delay;
  // How far a watermark trails its flush. A reading with a longer delay may be
  // refused. See journal/watermark-allowance.md.
  Duration allowance = 45 * kMillisecond;
  bool is_holding = true;
  // The share of readings that are sent again, up to a second later.
  double duplicate_share = 0;
  // The gateways send nothing for `backlog`, from `backlog_after` the start.
  Duration backlog = 0;
  Duration backlog_after = 5 * kSecond;
  bool is_backlog_shuffled = false;
};

// The gateways of one process of a feed.
struct GatewayShard {
  bool contains_object(ObjectIndex object) const {
    return object_gateways[object] >= begin && object_gateways[object] < end;
  }

  std::vector<std::uint32_t> object_gateways;
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
};

// Delays the readings of a stream, and sends them in real time through gateways
// that flush at evenly spaced phases. Use it only on the thread of `client`.
class FeedGateways {
 public:
  // While this many readings are undecided, the stream is not advanced and the
  // watermarks fall behind.
  static constexpr std::size_t kMaxPendingCount = 1'000'000;

  FeedGateways(boost::asio::io_context& io_context, ClusterClient& client,
               const Clock& clock, const plant::PlantDefinition& definition,
               GatewayOptions options, GatewayShard shard);

  // `definition` must stay valid until the next call.
  void set_plant(const plant::PlantDefinition& definition, GatewayShard shard);

  // See ReadingWriter::enable_resending.
  void enable_resending();

  // Sends heartbeats until all sources are registered. No reading may follow
  // that is at or before both `max_time` and the call of `done`.
  void register_sources(Time max_time, StatusCallback done);

  // Sends the readings of `stream`, and closes the sources once it is exhausted
  // or a writer fails. `observe` sees each distinct reading once.
  void send_stream(ReadingStream& stream,
                   std::function<void(const NamedReading&)> observe,
                   StatusCallback done);

  // While `is_paused` returns true, the stream is not advanced.
  void set_pause_condition(std::function<bool()> is_paused) {
    is_paused_ = std::move(is_paused);
  }

  // Stops advancing the stream; sends what it has produced and closes.
  void request_stop() { is_stop_requested_ = true; }

  const WriteStatistics& get_statistics() const { return statistics_; }
  // The number of distinct readings that are durable.
  std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  struct Gateway {
    GatewayQueue queue;
    std::unique_ptr<ReadingWriter> writer;
    bool has_backlog = false;
    bool has_response = false;
  };

  struct Route {
    std::uint32_t gateway = 0;
    std::uint32_t lp = 0;
  };

  Route find_route(SensorIndex sensor) const;
  void send_heartbeat(Time max_time);
  void handle_tick();
  // Schedules the next gateway's turn, of one for each in `interval`.
  void schedule_tick(Duration interval, std::function<void()> tick);
  void advance_stream(Time now);
  void release_readings(Gateway& gateway, Time time);
  void handle_result(std::size_t gateway_index, const WriteResult& result);
  // Returns false if an earlier response has listed `resend`.
  bool record_resend(const NamedReading& resend);
  std::optional<Time> get_watermark(Time time) const;
  void wait_for_writers(void (ReadingWriter::*operation)(StatusCallback),
                        StatusCallback done);

  const Clock& clock_;
  const plant::PlantDefinition* definition_ = nullptr;
  GatewayOptions options_;
  GatewayShard shard_;
  boost::asio::steady_timer timer_;
  std::vector<Gateway> gateways_;
  // For each declared sensor.
  std::vector<Route> sensor_routes_;
  std::size_t next_gateway_ = 0;
  std::size_t registered_count_ = 0;
  std::mt19937_64 random_{std::random_device()()};

  ReadingStream* stream_ = nullptr;
  std::function<void(const NamedReading&)> observe_;
  std::function<bool()> is_paused_ = [] { return false; };
  StatusCallback done_;
  Time stream_time_ = kMinTime;
  Time backlog_start_time_ = 0;
  bool is_stop_requested_ = false;
  std::uint64_t acknowledged_count_ = 0;
  // The time, sequence and sensor of the newest resends.
  std::set<std::tuple<Time, std::uint32_t, std::string>> resends_;
  WriteStatistics statistics_;
};

}  // namespace twinwarp
