#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace twinwarp {

// Decides the watermark of an MQTT bridge. See journal/mqtt-bridge.md.
//
// The clock cannot tell how much the broker still queues for the bridge. So the
// bridge publishes markers with its time to itself: once one returns, so have
// the messages that reached the broker before it. The backlog of an outage has
// no markers, so there the watermark trails the timestamps.
class BridgeWatermark {
 public:
  // Lowers a watermark to wait for messages that have not reached the broker.
  using Limiter = std::function<Time(Time watermark)>;

  // `clock` must outlive this object. See BridgeOptions for the durations.
  BridgeWatermark(const Clock& clock, Duration max_disorder,
                  Duration reconnect_grace,
                  Limiter limit_watermark = std::identity())
      : clock_(clock),
        max_disorder_(max_disorder),
        reconnect_grace_(reconnect_grace),
        limit_watermark_(std::move(limit_watermark)) {}

  // Call these when the bridge talks to the broker.

  void start_connection(bool follows_outage);
  // Returns the time of a marker that is to be published now.
  std::optional<Time> take_due_marker();
  // Returns whether it ends a silence of the broker.
  bool record_reception();
  // While the bridge does not read, it cannot notice a silence of the broker.
  void record_suspension() { unanswered_since_.reset(); }
  // False if messages that a disconnect has delayed may follow that marker.
  bool is_valid_marker(Time marker_time) const;

  // Call these in order of arrival, after the readings of earlier messages.

  void apply_marker(Time marker_time);
  // `reading_time` is the newest of a message with QoS 1. Those with QoS 0 can
  // overtake a backlog.
  void add_timestamp(Time reading_time, Time arrival_time);

  // Call this with a time up to which the cluster accepts no more readings.
  void raise_watermark(Time closed_time);

  // Returns a time after the watermark, if there is one.
  std::optional<Time> get_earliest_time() const;

  // Returns a watermark below `limit` if one is to be sent now. Call this only
  // while the bridge is connected.
  std::optional<Time> take_watermark(Time limit);

 private:
  // The lowest timestamps of the messages that arrived in an interval.
  struct Window {
    Time start_time = 0;
    Time lowest_time = kMaxTime;
    // Whether it is more than an arrival time.
    bool is_from_device = false;
  };

  // A silence of the broker and its grace, in the times of markers.
  struct Silence {
    Time start_time = 0;
    Time end_time = 0;
    // Of the last marker before it. The markers within it count as that one.
    std::optional<Time> limit;
  };

  std::optional<Time> limit_marker_time(Time marker_time);
  void close_window(Time arrival_time);
  void follow_timestamps(Time now);

  const Clock& clock_;
  Duration max_disorder_;
  Duration reconnect_grace_;
  Limiter limit_watermark_;
  std::optional<Time> watermark_;
  std::optional<Time> sent_watermark_;
  Time first_valid_marker_time_ = kMaxTime;
  Time unanswered_marker_time_ = 0;
  std::optional<Time> last_marker_time_;
  std::deque<Silence> silences_;
  std::optional<Window> open_window_;
  std::optional<Window> closed_window_;
  // The following are monotonic times.
  Time grace_end_time_ = 0;
  Time next_marker_time_ = 0;
  // Of the first marker since the last reception.
  std::optional<Time> unanswered_since_;
  // From when the watermark follows the timestamps.
  Time follow_time_ = 0;
  Time send_time_ = 0;
};

}  // namespace twinwarp
