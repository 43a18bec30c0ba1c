#include "plant/tracking/sink_output.h"

#include <algorithm>
#include <utility>

#include "plant/tracking/contents.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/outages.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

constexpr std::size_t kMaxUnreadJobCount = 32;

// Returns the total of jobs once the parts in this sink have left.
std::int64_t count_modeled_shipments(const StateView& state) {
  return static_cast<std::int64_t>(
      state.copy_record<TotalsRecord>().shipped_count +
      state.get_core().part_count - state.copy_record<RecallRecord>().count);
}

SinkOutputRecord get_sink_output(const StateView& state) {
  if (const auto* output = state.find_record<SinkOutputRecord>())
    return *output;
  const std::int64_t count = count_modeled_shipments(state);
  return {.job_count = count, .supplied_count = count};
}

// Surplus parts contradict a reader too. It can have failed only if it has been
// silent for as long as it usually takes to sight that many.
bool is_reader_reliable(const Step& step, const GateRecord& gate) {
  if (is_recovering(step, kReaderGate)) return false;
  if (gate.status != GateStatus::kContradicted) return gate.is_closed();
  const StateView state = step.get_view();
  const Duration silent_time = step.get_time() - gate.increase_time;
  const Duration active_time =
      state.get_core().work_clock - silent_time -
      state.copy_record<OutageRecord>(kReaderGate).first_clock;
  return gate.sensor_count > 1 && silent_time / kLastingDebtCount <
                                      active_time / (gate.sensor_count - 1);
}

// Returns the shipped parts that the reader usually sights this late.
std::int64_t count_expected_sightings(const StateView& state) {
  return static_cast<std::int64_t>(
      std::min(state.count_records<PassageRecord>(),
               state.copy_record<SightingLagRecord>().passage_count));
}

// Whether searches have failed for longer than a collision of two explains.
bool has_stalled_search(const Step& step) {
  const auto attempt = step.get_view().copy_record<AttemptRecord>();
  return attempt.failure_count > 0 &&
         step.get_time() - attempt.first_failure_time > kSecond;
}

}  // namespace

void report_sink_supply(Step& step, std::int64_t count) {
  const ObjectIndex sink = step.get_object().section.supplied_sink;
  if (sink == kNoObject || count <= 0) return;
  // By then, the sink has the sightings up to the time of this report.
  step.send_message(sink, step.get_plant().clock_tolerance + 1,
                    {.kind = MessageKind::kSinkSupply,
                     .number = static_cast<std::uint32_t>(count)});
}

void add_sink_supply(Step& step, std::int64_t count) {
  if (const auto* output = step.get_view().find_record<SinkOutputRecord>())
    step.modify_record(output).supplied_count += count;
}

void begin_sink_output(Step& step, std::size_t passage_count) {
  if (!step.has_type(ObjectType::kSink) || passage_count >= kLastingDebtCount)
    return;
  const std::int64_t count = count_modeled_shipments(step.get_view()) -
                             static_cast<std::int64_t>(passage_count);
  step.append_record(SinkOutputRecord{
      .job_count = count, .supplied_count = count, .is_active = 1});
}

void measure_sighting_lag(Step& step, PartId id) {
  const StateView state = step.get_view();
  if (!step.has_type(ObjectType::kSink) || holds_part(state, id) ||
      state.find_record_by_id<PassageRecord>(id)->was_forced == 0)
    return;
  const std::uint64_t pending_count = state.count_records<PassageRecord>();
  std::uint64_t& count = step.upsert_record<SightingLagRecord>().passage_count;
  count = std::max(count, pending_count);
}

void count_unread_job(Step& step, PartId id) {
  const StateView state = step.get_view();
  const auto* const output = state.find_record<SinkOutputRecord>();
  if (output == nullptr ||
      state.find_record_by_id<UnreadJobRecord>(id) != nullptr)
    return;
  ++step.modify_record(output).job_count;
  if (state.count_records<UnreadJobRecord>() == kMaxUnreadJobCount)
    step.erase_record(state.find_record<UnreadJobRecord>());
  step.append_record(UnreadJobRecord{id});
}

void revoke_unread_job(Step& step, PartId id) {
  const auto* const record =
      step.get_view().find_record_by_id<UnreadJobRecord>(id);
  if (record == nullptr) return;
  step.erase_record(record);
  --step.upsert_record<SinkOutputRecord>().job_count;
}

void revoke_inferred_job(Step& step) {
  if (const auto* output = step.get_view().find_record<SinkOutputRecord>())
    --step.modify_record(output).job_count;
}

void settle_sink_output(Step& step) {
  const StateView state = step.get_view();
  const auto* const gate = state.find_record<GateRecord>(kReaderGate);
  if (gate == nullptr) return;
  const std::int64_t modeled_count = count_modeled_shipments(state);
  SinkOutputRecord output = get_sink_output(state);
  const auto waiting_count =
      static_cast<std::int64_t>(state.count_records<SightingRecord>());
  const std::int64_t sighting_count = gate->sensor_count - waiting_count;
  const std::int64_t increase =
      sighting_count - std::exchange(output.sighting_count, sighting_count);
  const bool is_reliable = is_reader_reliable(step, *gate);
  if (is_reliable && output.is_active != 0) {
    output.job_count = std::max(
        output.job_count + increase,
        // A change may have raised a capacity, so the model must agree.
        std::min(output.supplied_count -
                     step.get_object().section.supply_capacity - waiting_count,
                 modeled_count - output.correction_count));
    output.unsighted_count =
        increase > 0
            ? 0
            : output.unsighted_count + modeled_count - output.job_count;
  } else {
    // The reader may have failed at any time since its last sighting.
    output.job_count =
        modeled_count +
        std::max<std::int64_t>(std::exchange(output.unsighted_count, 0), 0);
    // A later sighting must not be for a part that has counted already.
    output.is_active =
        is_reliable && state.search_records<PassageRecord>(
                           [](std::uint32_t, const PassageRecord& passage) {
                             return passage.was_forced == 0;
                           }) == nullptr;
  }
  std::int64_t min_count = output.job_count;
  std::int64_t max_count = output.job_count;
  if (output.is_active != 0) {
    // Sightings that wait for their parts count if the model has shipped as
    // many more, or cannot bring them. The part of the oldest is about to
    // arrive.
    min_count += std::clamp<std::int64_t>(
        has_stalled_search(step)
            ? waiting_count
            : modeled_count - output.correction_count - output.job_count,
        0, std::max<std::int64_t>(waiting_count - 1, 0));
    max_count += std::max(waiting_count, count_expected_sightings(state));
  }
  // Totals only rise, so undoing a correction would add a body to `entered`
  // and one to `withdrawn`.
  const std::int64_t total_count =
      std::clamp(modeled_count, min_count, max_count);
  output.correction_count += total_count - modeled_count;
  step.upsert_record<SinkOutputRecord>() = output;
  if (total_count != modeled_count)
    recall_shipments(step, modeled_count - total_count);
}

}  // namespace twinwarp::plant
