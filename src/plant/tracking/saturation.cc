#include "plant/tracking/saturation.h"

#include <algorithm>
#include <utility>

#include "plant/definition/flow_graph.h"
#include "plant/tracking/outages.h"

namespace twinwarp::plant {
namespace {

// The intervals over which CounterPaceRecord averages.
constexpr std::uint32_t kAveragedCount = 64;
// More for the stops, because any line has hours without one.
constexpr std::uint32_t kAveragedStopCount = 512;
// A line is saturated up to these interval ratios, without and with its stops.
constexpr float kMaxSaturatedRatio = 1.05F;
constexpr float kMaxSaturatedTotalRatio = 1.08F;
// Two interval ratios differ if they are this far apart.
constexpr float kRatioTolerance = 0.03F;
// The counts from one probe to the next.
constexpr std::uint32_t kProbeInterval = 8;
// A queue stands if this many probes in a row find it.
constexpr std::uint32_t kStandingProbeCount = 4;
// As many parts may wait because the model is early.
constexpr std::uint32_t kQueueTolerance = 1;
// A stop must cost this many jobs to show in the queue.
constexpr float kMinLostCount = 3;
// One gap in the arrivals may coincide with a failure.
constexpr std::uint32_t kMinStarvedCount = 2;
// These three bound the messages of a probe.
constexpr std::uint8_t kMaxCounterCount = 3;
constexpr std::uint8_t kMaxHopCount = 128;
constexpr float kMinFlowShare = 1.0F / 16;

struct SaturationProbe {
  enum Subject : std::uint8_t {
    kUpstream,
    kDownstream,
    kReply,
    kHold,
    kRework
  };

  MessageKind kind = MessageKind::kSaturationProbe;
  Subject subject = kReply;
  // The counters and the objects that a request has passed.
  std::uint8_t counter_count = 0;
  std::uint8_t hop_count = 0;
  ObjectIndex origin = 0;
  // Of the origin.
  float interval_ratio = 0;
  // Of the origin's parts, if branches have equal shares.
  float flow_share = 1;
  // Whether another copy of the request reaches the next split too.
  std::uint16_t is_copy = 0;
  // Whether this copy has yet to leave the origin's section.
  std::uint16_t describes_section = 0;
  // With kHold: how many parts the previous counters must hold back.
  std::uint32_t part_count = 0;
};

struct SaturationReply {
  MessageKind kind = MessageKind::kSaturationProbe;
  SaturationProbe::Subject subject = SaturationProbe::kReply;
  std::uint16_t reserved = 0;
  ProbeReplies values;
};

Links list_main_outputs(const Step& step) {
  Links links;
  for (const Link& link : step.get_object().outputs) {
    const ObjectDefinition& peer = step.get_plant().objects[link.peer];
    if (!peer.is_in_side_branch &&
        can_forward_correction(step.get_object(), peer, false))
      links.push_back(link);
  }
  return links;
}

void forward_probe(Step& step, SaturationProbe probe) {
  const Links links = probe.subject == SaturationProbe::kUpstream
                          ? list_main_inputs(step)
                          : list_main_outputs(step);
  if (links.empty()) return;
  probe.flow_share /= static_cast<float>(links.size());
  if (probe.flow_share < kMinFlowShare || ++probe.hop_count > kMaxHopCount)
    return;
  for (const Link& link : links) {
    step.send_message(link.peer, 0, probe);
    probe.is_copy = 1;
  }
}

bool samples_rework(const Step& step) {
  const ObjectDefinition& object = step.get_object();
  return object.has_rework_output && step.get_parameters().rework_rate > 0 &&
         step.get_view().copy_record<VerdictRecord>().last_verdict ==
             Verdict::kNone &&
         !has_closed_dependency(step, object.count_regular_outputs());
}

std::int64_t count_adopted_parts(const Step& step) {
  return static_cast<std::int64_t>(
      step.get_view().copy_record<TotalsRecord>().adopted_units);
}

// Returns how many parts before this counter may really be before the previous
// ones. A counter adopts only parts that it has seen leave its own section.
std::int64_t count_guessed_parts(const Step& step,
                                 const ProbeReplies& replies) {
  const ObjectDefinition& object = step.get_object();
  if (object.section.has_level_sensor) return 0;
  if (replies.has_sampled_rework != 0) return object.section.capacity;
  return (object.has_body_id_sensor ? count_adopted_parts(step) : 0) +
         step.get_view().copy_record<CounterPaceRecord>().net_held_count;
}

// Whether the plant's section before this counter may be fuller than the
// twin's. A lane shares its section, so another may have adopted the parts.
bool may_lack_parts(const Step& step) {
  const Section& section = step.get_object().section;
  return !section.has_level_sensor &&
         (count_adopted_parts(step) > 0 || !section.is_counted);
}

// Whether this line is saturated, and busier than one with `interval_ratio`.
bool is_saturated(const Step& step, float interval_ratio) {
  const auto pace = step.get_view().copy_record<CounterPaceRecord>();
  return pace.interval_count >= 2 * kAveragedCount &&
         pace.total_ratio <= kMaxSaturatedTotalRatio &&
         pace.interval_ratio <=
             std::min(kMaxSaturatedRatio, interval_ratio - kRatioTolerance);
}

void answer_probe(Step& step, SaturationProbe probe) {
  const ObjectDefinition& object = step.get_object();
  const auto send_reply = [&](const ProbeReplies& values) {
    step.send_message(probe.origin, 0, SaturationReply{.values = values});
  };
  if (probe.is_copy != 0 && object.count_regular_outputs() > 1)
    probe.describes_section = 0;
  if (probe.describes_section != 0) {
    const ProbeReplies values = {.waiting_count = count_waiting_parts(step),
                                 .has_sampled_rework = samples_rework(step),
                                 .has_reader = object.has_body_id_sensor};
    if (values.waiting_count + values.has_sampled_rework + values.has_reader >
        0)
      send_reply(values);
  }
  if (object.has_completion_sensor) {
    if (find_closed_gate(step.get_view(), kCompletionGate) == nullptr ||
        (probe.subject == SaturationProbe::kDownstream &&
         probe.counter_count == 0 && !may_lack_parts(step)))
      return;
    if (is_saturated(step, probe.interval_ratio)) {
      return send_reply(
          probe.subject == SaturationProbe::kUpstream
              ? ProbeReplies{.upstream_share = probe.flow_share}
              : ProbeReplies{.downstream_share = probe.flow_share});
    }
    if (++probe.counter_count == kMaxCounterCount) return;
    probe.describes_section = 0;
  }
  forward_probe(step, probe);
}

void add_reply(const ProbeReplies& reply, ProbeReplies& sum) {
  sum.upstream_share += reply.upstream_share;
  sum.downstream_share += reply.downstream_share;
  sum.waiting_count += reply.waiting_count;
  sum.has_sampled_rework |= reply.has_sampled_rework;
  sum.has_reader |= reply.has_reader;
}

// One saturated lane of several does not set the flow.
bool is_whole_flow(float share) { return share > 1 - kMinFlowShare / 2; }

// Divides `count` among the inputs.
void request_hold(Step& step, std::uint32_t count) {
  const Links links = list_main_inputs(step);
  for (std::size_t index = links.size(); index > 0; --index) {
    const auto share = static_cast<std::uint32_t>(count / index);
    count -= share;
    if (share == 0) continue;
    step.send_message(
        links[(index + step.get_core().admitted_count) % links.size()].peer, 0,
        SaturationProbe{.subject = SaturationProbe::kHold,
                        .part_count = share});
  }
}

// Whether the parts that this inspection sends to repair pass a counter again.
bool returns_before_counter(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  bool has_counter = false;
  const ObjectIndexSet reached = collect_reachable_objects(
      objects, {step.get_object().outputs.back().peer},
      &ObjectDefinition::outputs,
      [&](const ObjectDefinition& object, const Link&) {
        has_counter |= object.has_completion_sensor;
        return !object.has_completion_sensor;
      });
  return has_counter && step.get_object().has_reinspection &&
         !reached.contains(step.get_index());
}

void hold_parts(Step& step, std::uint32_t count) {
  // The counters before and behind the loop give the number of its repairs.
  if (samples_rework(step) && returns_before_counter(step)) {
    step.set_tracking_flag(kIsTracked, true);
    step.upsert_record<VerdictRecord>().rework_count =
        static_cast<std::uint16_t>(count);
    return;
  }
  if (!step.get_object().has_completion_sensor)
    return request_hold(step, count);
  if (find_closed_gate(step.get_view(), kCompletionGate) == nullptr) return;
  step.upsert_record<CounterPaceRecord>().net_held_count += count;
  for (; count > 0; --count) skip_count(step);
}

// Parts queue during a line's own stop. If they do not, a gap in their arrivals
// has caused it, which no real queue would let through.
bool detect_starvation(const ProbeReplies& replies, CounterPaceRecord& pace) {
  const float lost_count = std::exchange(pace.probed_lost_count,
                                         std::exchange(pace.lost_count, 0.0F));
  const std::uint32_t former_count =
      std::exchange(pace.waiting_count, replies.waiting_count);
  const float growth = static_cast<float>(replies.waiting_count) -
                       static_cast<float>(former_count);
  if (std::min(former_count, replies.waiting_count) <= kQueueTolerance) {
    pace.starved_count = 0;
  } else if (lost_count >= kMinLostCount) {
    pace.starved_count = growth < lost_count / 3 ? pace.starved_count + 1 : 0;
  }
  return pace.starved_count >= kMinStarvedCount;
}

// Returns how many waiting parts are really before the previous counters.
std::uint32_t detect_misplaced_queue(const ProbeReplies& replies,
                                     CounterPaceRecord& pace) {
  const std::uint32_t count = replies.waiting_count;
  if (replies.has_reader != 0 || !is_whole_flow(replies.upstream_share) ||
      count <= kQueueTolerance) {
    pace.probe_count = 0;
    return 0;
  }
  if (pace.probe_count++ == 0)
    pace.first_waiting_count = pace.min_waiting_count = count;
  pace.min_waiting_count = std::min(count, pace.min_waiting_count);
  if (pace.probe_count < kStandingProbeCount) return 0;
  pace.probe_count = 0;
  // Nothing bounds the error of sampled rework, but a queue that grows is real.
  if (replies.has_sampled_rework != 0 &&
      count > pace.first_waiting_count + 2 * kQueueTolerance)
    return 0;
  return pace.min_waiting_count - kQueueTolerance;
}

}  // namespace

std::uint32_t count_waiting_parts(const Step& step) {
  if (is_in_line(step.get_object(), step.get_parameters())) return 0;
  const Core& core = step.get_view().get_core();
  std::uint32_t count = 0;
  while (count < core.part_count &&
         step.get_slot(count).ready_clock <= core.work_clock)
    ++count;
  return count;
}

bool observe_count_interval(Step& step, const CountInterval& interval) {
  auto& pace = step.upsert_record<CounterPaceRecord>();
  const auto add_sample = [&](float& mean, std::uint32_t count) {
    mean += (interval.ratio - mean) / static_cast<float>(count);
  };
  add_sample(pace.total_ratio,
             std::min(++pace.interval_count, kAveragedStopCount));
  if (interval.is_within_travel) pace.lost_count += interval.ratio - 1;
  if (!interval.is_stop) {
    add_sample(pace.interval_ratio, kAveragedCount);
    if (interval.is_unconstrained)
      add_sample(pace.unconstrained_ratio, kAveragedCount);
  }
  if (pace.interval_count % kProbeInterval != 0) return false;
  ProbeReplies replies = std::exchange(pace.replies, {});
  const std::int64_t guessed_count = count_guessed_parts(step, replies);
  if (detect_starvation(replies, pace)) replies.upstream_share = 1;
  if (guessed_count <= 0) replies.upstream_share = 0;
  if (const std::int64_t count = std::min<std::int64_t>(
          detect_misplaced_queue(replies, pace), guessed_count);
      count > 0) {
    if (replies.has_sampled_rework == 0) pace.net_held_count -= count;
    pace.starved_count = 0;
    request_hold(step, static_cast<std::uint32_t>(count));
    return true;
  }
  if (pace.unconstrained_ratio >
      std::max(kMaxSaturatedRatio, pace.interval_ratio - kRatioTolerance)) {
    for (const auto subject :
         {SaturationProbe::kUpstream, SaturationProbe::kDownstream}) {
      forward_probe(
          step, {.subject = subject,
                 .origin = step.get_index(),
                 .interval_ratio = pace.unconstrained_ratio,
                 .describes_section = subject == SaturationProbe::kUpstream});
    }
  }
  return is_whole_flow(replies.downstream_share) ||
         (is_whole_flow(replies.upstream_share) &&
          replies.waiting_count <= kQueueTolerance);
}

void request_rework(Step& step, ObjectIndex inspection) {
  step.send_message(inspection, 0,
                    SaturationProbe{.subject = SaturationProbe::kRework});
}

void handle_saturation_probe(Step& step, const Event& event) {
  const auto probe = event.payload.decode<SaturationProbe>();
  if (probe.subject == SaturationProbe::kRework) {
    ++step.upsert_record<VerdictRecord>().rework_count;
    return;
  }
  if (probe.subject == SaturationProbe::kHold)
    return hold_parts(step, probe.part_count);
  if (probe.subject != SaturationProbe::kReply)
    return answer_probe(step, probe);
  add_reply(event.payload.decode<SaturationReply>().values,
            step.upsert_record<CounterPaceRecord>().replies);
}

}  // namespace twinwarp::plant
