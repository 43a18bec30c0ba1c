#include "plant/estimation/section_queue.h"

#include <algorithm>

#include "plant/estimation/section_model.h"
#include "plant/tracking/saturation.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// The sightings from one probe to the next.
constexpr std::uint32_t kSectionProbeInterval = 8;
// As many parts may wait because the model is early.
constexpr double kEarlyPartCount = 2;
// So may this share of the traveling ones, whose times are not estimated.
constexpr double kEarlyTravelShare = 0.25;
// Of the misplaced parts, for each probe. A pause shows only after the travel
// time to the reader, so a larger share oscillates.
constexpr double kPauseShare = 1.0 / 6;

struct SectionProbe {
  // The lower values are those of a counter's queries.
  enum Subject : std::uint8_t { kCount = 16, kReply, kPause, kCongestion };

  MessageKind kind = MessageKind::kSupplyQuery;
  Subject subject = kCount;
  // Whether the store is behind the slowest line.
  std::uint16_t is_behind_limit = 0;
  std::uint32_t waiting_count = 0;
  Duration pause_time = 0;
};

bool can_hold_queue(const ObjectDefinition& object) {
  return !is_station(object.type) && object.type != ObjectType::kSource &&
         !is_in_line(object, object.parameters);
}

void send_count_requests(Step& step, const ReaderSection& section,
                         std::uint32_t limit_distance) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  for (const auto& [index, distance] : section.members) {
    if (can_hold_queue(objects[index])) {
      step.send_message(
          index, 0, SectionProbe{.is_behind_limit = distance < limit_distance});
    }
  }
  for (const ObjectIndex index : section.suppliers) {
    if (can_hold_queue(objects[index]) && !objects[index].has_body_id_sensor)
      step.send_message(index, 0, SectionProbe{});
  }
}

// Acts on the replies in `queue`. Returns whether the slowest line has supply.
bool evaluate_section_queue(Step& step, const ReaderSection& section,
                            const SectionQueueRecord& queue,
                            double mean_interval) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const double pause_count =
      std::min(kPauseShare * (queue.misplaced_count - kEarlyPartCount), 1.0);
  double queue_capacity = 0;
  for (const auto& [index, distance] : section.members) {
    if (distance < queue.limit_distance) continue;
    const Parameters& model = objects[index].parameters;
    if (can_hold_queue(objects[index])) {
      queue_capacity +=
          model.capacity -
          static_cast<double>(model.process_time.mean) / mean_interval;
    } else if (pause_count > 0 && queue.was_blocked == 0 &&
               is_station(objects[index].type)) {
      step.send_message(index, 0,
                        SectionProbe{.subject = SectionProbe::kPause,
                                     .pause_time = static_cast<Duration>(
                                         pause_count * mean_interval)});
    }
  }
  // Where bodies can bypass the reader, an overtaken one may have done so.
  const std::size_t absent_count =
      step.get_object().is_unavoidable_reader
          ? 0
          : step.get_view().count_records<OvertakenRecord>();
  const bool has_queue =
      queue.waiting_count >
      static_cast<double>(absent_count) + kEarlyPartCount +
          kEarlyTravelShare *
              static_cast<double>(step.get_object().section.travel_time) /
              mean_interval;
  bool is_unlimited = true;
  for (const ObjectIndex index : section.suppliers) {
    const ObjectDefinition& supplier = objects[index];
    if (supplier.type == ObjectType::kSource) {
      is_unlimited &= supplier.parameters.process_time.mean == 0;
      continue;
    }
    is_unlimited = false;
    if (has_queue || queue.waiting_count + kEarlyPartCount >= queue_capacity) {
      step.send_message(index, 0,
                        SectionProbe{.subject = SectionProbe::kCongestion});
    }
  }
  return has_queue || is_unlimited;
}

}  // namespace

bool observe_section_queue(Step& step, double mean_interval) {
  SectionQueueRecord queue = step.get_view().copy_record<SectionQueueRecord>();
  queue.was_blocked |= has_space(step) ? 0 : 1;
  const std::uint32_t phase = queue.sighting_count++ % kSectionProbeInterval;
  if (phase == 0) {
    send_count_requests(step, collect_reader_section(step),
                        queue.limit_distance);
  } else if (phase == 1) {
    queue.has_supply = evaluate_section_queue(
        step, collect_reader_section(step), queue, mean_interval);
    queue.waiting_count = queue.misplaced_count = queue.was_blocked = 0;
  }
  step.upsert_record<SectionQueueRecord>() = queue;
  return queue.has_supply != 0 &&
         queue.sighting_count > queue.congestion_end_count;
}

bool is_section_probe(const Event& event) {
  return event.payload.decode<SectionProbe>().subject >= SectionProbe::kCount;
}

void handle_section_probe(Step& step, const Event& event) {
  auto probe = event.payload.decode<SectionProbe>();
  const auto* const queue = step.get_view().find_record<SectionQueueRecord>();
  if (probe.subject == SectionProbe::kCount) {
    probe.subject = SectionProbe::kReply;
    probe.waiting_count = count_waiting_parts(step);
    if (probe.waiting_count > 0) step.send_message(event.sender, 0, probe);
  } else if (probe.subject == SectionProbe::kPause) {
    if (step.get_core().part_count > 0 &&
        step.get_slot(0).stage == Stage::kInProgress)
      step.modify_slot(0).ready_clock += probe.pause_time;
  } else if (queue == nullptr) {
    // This supplier does not survey a section.
  } else if (probe.subject == SectionProbe::kCongestion) {
    // The next probe is later if the flows of the two readers differ.
    step.modify_record(queue).congestion_end_count =
        queue->sighting_count + 2 * kSectionProbeInterval;
  } else {
    step.modify_record(queue).waiting_count += probe.waiting_count;
    if (probe.is_behind_limit != 0)
      step.modify_record(queue).misplaced_count += probe.waiting_count;
  }
}

}  // namespace twinwarp::plant
