#include "plant/inventory/gate_settlement.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "plant/definition/flow_graph.h"
#include "plant/definition/parameters.h"
#include "plant/flow/area_exits.h"
#include "plant/inventory/shipment_corrections.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/missed_reads.h"
#include "plant/tracking/outages.h"
#include "plant/tracking/report_rate.h"

namespace twinwarp::plant {
namespace {

// Bounds the search for the gates next to an object.
constexpr std::size_t kMaxGateDistance = 128;
constexpr std::size_t kMaxCensusGainCount = 8;

bool has_gate_sensor(const ObjectDefinition& object) {
  return object.has_completion_sensor || object.has_body_id_sensor;
}

std::set<ObjectIndex> list_next_gates(const Step& step,
                                      Links ObjectDefinition::*links) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  std::set<ObjectIndex> gates;
  std::size_t link_count = 0;
  collect_reachable_objects(
      objects, {step.get_index()}, links,
      [&](const ObjectDefinition& object, const Link& link) {
        if (!is_body_link(object, link) || ++link_count > kMaxGateDistance)
          return false;
        if (!has_gate_sensor(objects[link.peer])) return true;
        gates.insert(link.peer);
        return false;
      });
  return gates;
}

// Returns null unless the gate exists.
GateCensusRecord* modify_gate_census(Step& step, GateKind kind) {
  if (step.get_view().find_record<GateRecord>(kind) == nullptr) return nullptr;
  auto& record = step.upsert_record<GateCensusRecord>(kind);
  if (record.time != step.get_time()) {
    record = {.first_time = std::min(record.first_time, step.get_time()),
              .time = step.get_time(),
              .gain = record.gain};
  }
  return &record;
}

std::int64_t count_unlisted_slots(const Step& step,
                                  const GateCensusRecord& census) {
  const ObjectDefinition& object = step.get_object();
  return std::max<std::int64_t>(
      object.section.capacity +
          (object.has_completion_sensor ? step.get_capacity() : 0) -
          census.listed_capacity,
      0);
}

std::int64_t get_counter_debt(const Step& step) {
  return step.get_view()
      .copy_record<GateRecord>(kCompletionGate)
      .get_count_difference();
}

void correct_departures(Step& step, std::size_t output, std::int64_t count) {
  const std::int64_t departed = count_departures(step.get_view(), output);
  step.set_tracking_flag(kHasWithdrawnJobs, true);
  auto& jobs = step.upsert_record<WithdrawnJobsRecord>(output);
  jobs = {jobs.count + count, departed};
}

// The gains of a side branch count where it returns.
void collect_branch_gains(Step& step, FlowCorrectionMessage message) {
  const ObjectDefinition& object = step.get_object();
  message.count = message.marked_count = 0;
  for (const Link& link : object.outputs) {
    if (!object.is_in_side_branch &&
        step.get_plant().objects[link.peer].is_in_side_branch &&
        is_body_link(object, link))
      step.send_message(link.peer, 0, message);
  }
}

// Divides message.count evenly among the outputs of the main flow.
void forward_flow_correction(Step& step, FlowCorrectionMessage message) {
  std::int64_t count = message.count;
  const ObjectDefinition& object = step.get_object();
  const bool is_sink = step.has_type(ObjectType::kSink);
  if (message.marked_count != 0 && !object.is_in_side_branch &&
      (is_sink || object.outputs[0].crosses_areas))
    withdraw_area_jobs(step, std::exchange(message.marked_count, 0));
  if (is_sink && count != 0) recall_shipments(step, count);
  std::vector<std::size_t> outputs;
  for (std::size_t output = 0; output < object.count_regular_outputs();
       ++output) {
    const ObjectDefinition& peer =
        step.get_plant().objects[object.outputs[output].peer];
    const bool is_return = object.is_in_side_branch && !peer.is_in_side_branch;
    if ((can_forward_correction(object, peer, false) ||
         (is_return && message.collects_gains)) &&
        (object.is_in_side_branch || !peer.is_in_side_branch))
      outputs.push_back(output);
  }
  if (message.collects_gains) {
    step.upsert_record<CollectedFlowRecord>() = {
        step.get_time(),
        outputs.empty() ? kNoObject : object.outputs[outputs.back()].peer};
  }
  std::int64_t output_count = std::ssize(outputs);
  for (const std::size_t output : outputs) {
    message.count = count / output_count--;
    count -= message.count;
    if (message.count != 0) correct_departures(step, output, message.count);
    if ((message.count != 0 || message.collects_gains) &&
        is_body_link(object, object.outputs[output]))
      step.send_message(object.outputs[output].peer, 0, message);
    message.marked_count = 0;
  }
}

void end_reader_recovery(Step& step) {
  if (!is_recovering(step, kReaderGate)) return;
  const std::int64_t unread_count = std::ssize(extract_records<PassageRecord>(
      step, [](const auto& passage) { return passage.was_forced == 0; }));
  step.upsert_record<GateRecord>(kReaderGate).written_off_count += unread_count;
  step.erase_all_records<OvertakenRecord>();
  auto& outage = step.upsert_record<OutageRecord>(kReaderGate);
  outage = {.first_clock = outage.first_clock};
}

void append_census_gain(Step& step, const CensusGainRecord& record) {
  if (step.get_view().count_records<CensusGainRecord>() == kMaxCensusGainCount)
    step.erase_record(step.get_view().find_record<CensusGainRecord>());
  step.append_record(record);
}

void record_unexplained_gain(Step& step) {
  // The parts in a counter's object are before its gate.
  if (step.get_object().has_completion_sensor) return;
  auto& unexplained = step.upsert_record<UnexplainedGainRecord>();
  unexplained = {step.get_time(), unexplained.time};
}

// Clears `count` of the counter's debt, and corrects the jobs behind it.
void convert_debt_to_flow(Step& step, std::int64_t count, Time census_time,
                          GateCensusRecord& census) {
  if (count == 0) return;
  step.erase_all_records<CounterLagRecord>();
  // IDs, or the gains since an earlier inventory, give the flow.
  const bool has_other_evidence =
      census.has_unknown_bodies == 0 || has_directory(step) ||
      step.get_view().copy_record<ListingRecord>().has_baseline != 0;
  if (step.get_object().section.is_in_loop && has_other_evidence) {
    // The jobs that the gain does not confirm are repeated passes.
    step.upsert_record<GateRecord>(kCompletionGate).written_off_count += count;
    count = std::clamp(count, std::min<std::int64_t>(census.gain, 0),
                       std::max<std::int64_t>(census.gain, 0));
    census.gain -= count;
    if (count == 0) return;
  } else {
    uncount_completions(step, count);
  }
  forward_flow_correction(step, {.count = count, .census_time = census_time});
  // A reader that returns must not withdraw those parts again.
  append_census_gain(step, {census_time, -count});
}

// Sends the first FlowCorrectionMessage with `collects_gains`.
void start_gain_collection(Step& step, Time census_time) {
  // The sightings have determined the flows better than its repeated passes do.
  if (step.get_object().section.is_in_loop && has_directory(step)) return;
  const auto gate = step.get_view().copy_record<GateRecord>(kCompletionGate);
  const bool is_in_loop = step.get_object().section.is_in_loop;
  const GainCollectionRecord current = {is_in_loop ? 0 : gate.written_off_count,
                                        gate.sensor};
  FlowCorrectionMessage message = {
      .collects_gains = true,
      .is_continuous = std::exchange(step.upsert_record<GainCollectionRecord>(),
                                     current) == current,
      .census_time = census_time};
  if (const auto* const listing = step.get_view().find_record<ListingRecord>();
      listing != nullptr && message.is_continuous != 0 && !is_in_loop) {
    message.count -=
        std::exchange(step.modify_record(listing).counted_count, 0);
  }
  collect_branch_gains(step, message);
  forward_flow_correction(step, message);
}

// Keeps the debt that the unlisted slots may explain, or the jobs since the
// census.
void settle_counter_debt(Step& step, GateCensusRecord census) {
  step.erase_record(
      step.get_view().find_record<GateCensusRecord>(kCompletionGate));
  const auto gate = step.get_view().copy_record<GateRecord>(kCompletionGate);
  const std::int64_t debt = gate.get_count_difference();
  const Duration interval = std::max<Duration>(
      get_part_interval(step.get_object(), step.get_parameters()), 1);
  const std::int64_t unlisted_count = count_unlisted_slots(step, census);
  const std::int64_t min_debt =
      -unlisted_count -
      (step.get_time() - census.time + interval - 1) / interval;
  const std::int64_t later_count =
      std::max<std::int64_t>(gate.passed_count - census.passed_count, 0);
  const std::int64_t max_debt =
      later_count + census.finished_count +
      std::clamp<std::int64_t>(
          debt - census.gain - census.finished_count - later_count, 0,
          unlisted_count);
  convert_debt_to_flow(step, debt - std::clamp(debt, min_debt, max_debt),
                       census.first_time, census);
  start_gain_collection(step, census.first_time);
}

// What a counter has supplied and an inventory has not listed has left. Returns
// whether `message` continues. Sets `omitted` to the real IDs that it counts.
bool collect_gains(Step& step, FlowCorrectionMessage& message,
                   std::vector<OmittedIdRecord>& omitted) {
  const ObjectDefinition& object = step.get_object();
  if (!has_parameter(object, Parameter::kInventory)) return true;
  const StateView state = step.get_view();
  const auto* const listing = state.find_record<ListingRecord>();
  // Parts that no verdict has reported may have left as scrap.
  if (listing == nullptr || listing->time < message.census_time ||
      (step.get_parameters().scrap_rate > 0 &&
       state.find_record<VerdictRecord>() == nullptr))
    return false;
  const ListingRecord former = *listing;
  step.modify_record(listing) = {.time = former.time,
                                 .is_collected = 1,
                                 .has_baseline = former.has_baseline};
  if (former.is_collected == 0) collect_branch_gains(step, message);
  if (former.has_baseline != 0 && message.is_continuous != 0) {
    std::int64_t gain = 0;
    for (const CensusGainRecord& record :
         extract_records<CensusGainRecord>(step, [&](const auto& other) {
           return other.time >= message.census_time;
         }))
      gain += record.count;
    const std::int64_t identified_count =
        std::clamp<std::int64_t>(-gain, 0, former.identified_count);
    omitted = extract_records<OmittedIdRecord>(
        step, [](const auto&) { return true; });
    omitted.resize(std::min<std::size_t>(omitted.size(), identified_count));
    // Any other real ID stays no job, since it would be a second one if it
    // returns.
    const std::int64_t omitted_count = identified_count - std::ssize(omitted);
    message.count += gain + omitted_count;
    if (const auto* const record =
            step.get_view().find_record<UnexplainedGainRecord>();
        record != nullptr && record->time == former.time && omitted_count == 0)
      step.modify_record(record).time = record->former_time;
    message.marked_count +=
        std::max<std::int64_t>(former.marked_count - omitted_count, 0);
  }
  return former.is_collected == 0 || message.count != 0 ||
         message.marked_count != 0;
}

void settle_counter(Step& step) {
  const auto* const found =
      step.get_view().find_record<GateCensusRecord>(kCompletionGate);
  if (found == nullptr || found->time != step.get_time()) return;
  GateCensusRecord census = *found;
  if (census.has_inventory != 0 && count_unlisted_slots(step, census) == 0)
    step.upsert_record<ListedSectionRecord>();
  // The reported jobs were not those of the bodies that are now before it.
  convert_debt_to_flow(step, std::min<std::int64_t>(get_counter_debt(step), 0),
                       step.get_time(), census);
  GateRecord& gate = step.upsert_record<GateRecord>(kCompletionGate);
  const bool is_current = gate.is_closed() && gate.sampling_interval == 0;
  // The sensor has lost the jobs of the bodies that have moved past it.
  if (is_current) {
    gate.written_off_count += std::clamp<std::int64_t>(
        census.forward_count, 0, gate.get_count_difference());
  }
  gate.surplus_count =
      std::min<std::int64_t>(gate.surplus_count, gate.get_count_difference());
  census.passed_count = gate.passed_count;
  census.finished_count = step.get_core().part_count > 0 &&
                          step.get_slot(0).stage == Stage::kFinished;
  step.upsert_record<GateCensusRecord>(kCompletionGate) = census;
  if (is_current) settle_counter_debt(step, census);
}

// A released reader makes its correction when it returns.
void settle_reader(Step& step) {
  const StateView state = step.get_view();
  const auto* const found = state.find_record<GateCensusRecord>(kReaderGate);
  if (found == nullptr) return;
  const GateCensusRecord census = *found;
  step.erase_record(found);
  // Otherwise the outage may explain more errors than the census has corrected.
  if (census.has_inventory != 0 &&
      find_closed_gate(step.get_view(), kReaderGate) != nullptr &&
      count_unlisted_slots(step, census) <= census.listed_capacity)
    end_reader_recovery(step);
}

}  // namespace

void report_placement(Step& step, bool is_inventory, std::int64_t gain,
                      bool has_unknown_bodies) {
  const ObjectDefinition& object = step.get_object();
  if (gain != 0) append_census_gain(step, {step.get_time(), gain});
  if (gain != 0 && is_inventory) record_unexplained_gain(step);
  const SectionPlacementMessage boundary = {.is_inventory = is_inventory};
  SectionPlacementMessage message = boundary;
  message.gain = gain;
  message.has_unknown_bodies = has_unknown_bodies;
  if (is_inventory && !object.is_in_side_branch)
    message.capacity = step.get_capacity();
  if (object.has_completion_sensor)
    step.send_message(step.get_index(), 0, std::exchange(message, boundary));
  for (const ObjectIndex gate :
       list_next_gates(step, &ObjectDefinition::outputs))
    step.send_message(gate, 0, message);
  if (!step.get_plant().has_body_id_sensors || object.has_body_id_sensor)
    return;
  // A source has no section before it.
  for (const ObjectIndex gate :
       list_next_gates(step, &ObjectDefinition::inputs)) {
    if (step.get_plant().objects[gate].type == ObjectType::kSource)
      step.send_message(gate, 0, boundary);
  }
}

void revoke_completion(Step& step) {
  if (modify_gate_census(step, kCompletionGate) != nullptr)
    uncount_completions(step, 1);
}

void add_section_placement(Step& step, const SectionPlacementMessage& message) {
  for (const GateKind kind : {kCompletionGate, kReaderGate}) {
    GateCensusRecord* const census = modify_gate_census(step, kind);
    if (census == nullptr) continue;
    census->gain += message.gain;
    census->listed_capacity += message.capacity;
    census->has_inventory |= message.is_inventory;
    census->has_unknown_bodies |= message.has_unknown_bodies;
  }
}

void apply_crossing(Step& step, const CrossingMessage& message) {
  if (message.output >= step.get_core().output_count) return;
  if (message.job_count != 0)
    correct_departures(step, message.output, -message.job_count);
  GateCensusRecord* const census = modify_gate_census(step, kCompletionGate);
  if (census == nullptr) return;
  census->forward_count += message.passage_count;
  uncount_completions(step, -message.passage_count);
}

void apply_reader_crossing(Step& step, const PartId& id, bool has_passed) {
  const StateView state = step.get_view();
  const auto* const gate = state.find_record<GateRecord>(kReaderGate);
  const auto* const passage = state.find_record_by_id<PassageRecord>(id);
  if (gate != nullptr && has_passed) {
    ++step.modify_record(gate).passed_count;
    ++step.modify_record(gate).written_off_count;
  } else if (!has_passed && passage != nullptr) {
    if (gate != nullptr) --step.modify_record(gate).passed_count;
    step.erase_record(passage);
  }
  erase_overtaken_record(step, id);
}

void settle_gates(Step& step) {
  settle_counter(step);
  settle_reader(step);
}

void resume_counter_settlement(Step& step, SensorIndex sensor) {
  const StateView state = step.get_view();
  const auto* const gate = find_closed_gate(state, kCompletionGate);
  if (gate == nullptr || gate->sensor != sensor) return;
  if (const auto* census = state.find_record<GateCensusRecord>(kCompletionGate))
    settle_counter_debt(step, *census);
}

void handle_flow_correction(Step& step, FlowCorrectionMessage message) {
  const StateView state = step.get_view();
  // A closed gate has its own evidence.
  if (find_closed_gate(state, kReaderGate) != nullptr)
    return settle_missing_parts(step, message.count);
  const bool is_closed = find_closed_gate(state, kCompletionGate) != nullptr;
  uncount_passages(step, message.count);
  // One in a loop cannot tell a body from its repeated pass.
  if (is_closed && !step.get_object().section.is_in_loop) return;
  std::vector<OmittedIdRecord> omitted;
  if (!message.collects_gains) {
    message.count =
        absorb_census_gains(step, message.count, message.census_time);
  } else if (!collect_gains(step, message, omitted)) {
    if (message.count != 0) record_unexplained_gain(step);
    return;
  }
  if (!is_closed) uncount_completions(step, message.count);
  forward_flow_correction(step, message);
  for (const auto& [id] : omitted) forward_collected_body(step, id);
}

std::int64_t absorb_census_gains(Step& step, std::int64_t count,
                                 Time start_time) {
  step.get_view().visit_records<CensusGainRecord>(
      [&](std::uint32_t, const CensusGainRecord& record) {
        if (record.time < start_time) return;
        const std::int64_t absorbed_count =
            std::clamp(-record.count, std::min<std::int64_t>(count, 0),
                       std::max<std::int64_t>(count, 0));
        step.modify_record(&record).count += absorbed_count;
        count -= absorbed_count;
      });
  return count;
}

}  // namespace twinwarp::plant
