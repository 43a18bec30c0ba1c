#include "plant/tracking/report_rate.h"

#include <algorithm>
#include <vector>

#include "plant/tracking/signals.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// Each part beyond kMaxSpeedFactor times the modeled ones is charged with this
// time, and the charges may be ahead of the clock by that many parts.
constexpr Duration kExcessPartTime = 4 * kMillisecond;
constexpr std::int64_t kMaxExcessPartCount = 1000;
constexpr std::int64_t kMaxLotSize = 10000;
constexpr std::size_t kMaxLotObjectCount = 16;

}  // namespace

Duration get_part_interval(const ObjectDefinition& object,
                           const Parameters& current) {
  const Duration own_interval =
      current.process_time.mean / std::max(current.capacity, 1U);
  // The change may have made the rest of the line faster too.
  const bool is_changed =
      current.process_time != object.parameters.process_time;
  return is_changed && own_interval > 0
             ? own_interval
             : std::max(own_interval, object.section.line_interval);
}

std::uint32_t compute_max_lot_size(const Step& step) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  std::int64_t capacity = 0;
  std::vector<ObjectIndex> queue = {step.get_index()};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    const ObjectDefinition& object = objects[queue[next]];
    if (object.type != ObjectType::kSink)
      capacity += object.parameters.capacity;
    for (const Links* links : {&object.outputs, &object.inputs}) {
      for (const Link& link : *links) {
        if (queue.size() == kMaxLotObjectCount) break;
        if (std::ranges::count(queue, link.peer) == 0)
          queue.push_back(link.peer);
      }
    }
  }
  return std::min(capacity, kMaxLotSize);
}

bool admit_reported_parts(Step& step, GateKind kind, std::int64_t count,
                          Time start_time) {
  const Time now = step.get_time();
  const Duration min_interval = std::max<Duration>(
      get_part_interval(step.get_object(), step.get_parameters()) /
          kMaxSpeedFactor,
      1);
  const std::int64_t excess_count = count - (now - start_time) / min_interval;
  if (excess_count <= 0) return true;
  Time& charged_until = step.upsert_record<ReportRateRecord>(kind).end_time;
  const Time end_time =
      std::max(charged_until, now) + excess_count * kExcessPartTime;
  if (end_time > now + kMaxExcessPartCount * kExcessPartTime &&
      (kind != kReaderGate ||
       end_time > now + compute_max_lot_size(step) * kExcessPartTime)) {
    record_discrepancy(step, Discrepancy::kExcessReadings);
    return false;
  }
  charged_until = end_time;
  return true;
}

}  // namespace twinwarp::plant
