#pragma once

// A saturated line runs at its modeled pace all the time, and so sets the flow.
// Another line that only keeps up with that flow is starved or blocked,
// whatever the twin's guessed contents say. Its intervals give no estimates,
// and a queue that stands before it is really before the saturated line. So is
// a queue that does not grow while its line stops. See
// journal/saturated-lines.md.

#include "plant/state/step.h"

namespace twinwarp::plant {

// An interval between two counts.
struct CountInterval {
  // Its length over the modeled one.
  float ratio = 1;
  bool is_stop = false;
  // Whether the twin's line had supply and space.
  bool is_unconstrained = false;
  // Whether it is a stop that the arrivals cannot have reacted to, because the
  // parts travel for longer.
  bool is_within_travel = false;
};

// The sums of the replies to a counter's probe.
struct ProbeReplies {
  // The shares of the flow before and behind the line that are saturated.
  float upstream_share = 0;
  float downstream_share = 0;
  // These three describe the section before the line.
  std::uint32_t waiting_count = 0;
  std::uint16_t has_sampled_rework = 0;
  std::uint16_t has_reader = 0;
};

// On a station with a counter or a completion bit.
struct CounterPaceRecord {
  static constexpr RecordKind kKind = RecordKind::kCounterPace;

  std::uint32_t interval_count = 0;
  // Moving averages of CountInterval::ratio. Only the first includes stops.
  float total_ratio = 1;
  float interval_ratio = 1;
  float unconstrained_ratio = 1;
  // The consecutive probes that have found a queue, and its first and least
  // length.
  std::uint32_t probe_count = 0;
  std::uint32_t first_waiting_count = 0;
  std::uint32_t min_waiting_count = 0;
  // The counts since the last one at which no part waited before the line.
  std::uint32_t supplied_count = 0;
  // The parts that have been moved into this section, minus those moved out.
  std::int64_t net_held_count = 0;
  ProbeReplies replies;
  // The jobs that stops with `is_within_travel` have cost since the last probe,
  // and between the two before it.
  float lost_count = 0;
  float probed_lost_count = 0;
  // Of the last replies.
  std::uint32_t waiting_count = 0;
  // The last of those stops that have not lengthened the queue.
  std::uint32_t starved_count = 0;
};

// Returns the parts that could leave this store. One in a line has none.
std::uint32_t count_waiting_parts(const Step& step);
// Returns whether a saturated line explains the intervals that were
// unconstrained in the twin.
bool observe_count_interval(Step& step, const CountInterval& interval);
// Makes `inspection` send its next part to repair.
void request_rework(Step& step, ObjectIndex inspection);
// Handles kSaturationProbe.
void handle_saturation_probe(Step& step, const Event& event);

}  // namespace twinwarp::plant
