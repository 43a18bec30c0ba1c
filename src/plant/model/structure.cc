#include "plant/model/structure.h"

#include "plant/model/availability.h"
#include "plant/model/ideal_time.h"
#include "plant/model/jobs.h"
#include "plant/model/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

template <typename Record>
void set_marker(Step& step, std::uint32_t key, bool is_present) {
  if (is_present) {
    step.upsert_record<Record>(key);
  } else if (const auto* record = step.get_view().find_record<Record>(key)) {
    step.erase_record(record);
  }
}

// Ends the alarms of sensors that no longer exist, and starts or ends sampled
// failures as the remaining ones require.
void refresh_object(Step& step) {
  const bool had_fault_sensor = step.get_object().has_fault_sensor;
  step.reload_object();
  while (const auto* const alarm =
             step.get_view().search_records<ActiveSensorRecord>(
                 [&](SensorIndex sensor, const ActiveSensorRecord&) {
                   return step.find_sensor(sensor) == nullptr;
                 })) {
    step.erase_record(alarm);
  }
  if (step.get_object().has_fault_sensor != had_fault_sensor) {
    schedule_failure(step);
  }
  erase_removed_gates(step);
  update_conditions(step);
}

// Returns whether a link of this object was rewired in this instant, so that
// messages for its former ends may still be on their way.
bool is_rewiring(Step& step) {
  return step.get_view().copy_record<RewiringRecord>().time == step.get_time();
}

CreditMode select_inserted_credit_mode(bool sender_reserves_exit) {
  return sender_reserves_exit ? CreditMode::kImmediate : CreditMode::kBatched;
}

// Returns the output of this object, if it can take a spare.
const Link* find_divertible_output(Step& step, std::uint16_t output) {
  const Links& outputs = step.get_object().outputs;
  return output < outputs.size() && outputs[output].delay == 0
             ? &outputs[output]
             : nullptr;
}

void divert_output(Step& step, const StructureMessage& request) {
  const ObjectIndex spare = request.object;
  if (is_rewiring(step)) {
    return step.send_message(step.get_index(), 1, request);
  }
  const Link* const found = find_divertible_output(step, request.link);
  if (found == nullptr) {
    return step.send_message(spare, 0,
                             StructureMessage{.kind = MessageKind::kAttach});
  }
  const ObjectDefinition& object = step.get_object();
  const Link link = *found;
  OutputState& state = step.get_output(request.link);
  const Links& declared = step.get_plant().objects[step.get_index()].outputs;
  step.send_message(
      spare, 0,
      StructureMessage{
          .kind = MessageKind::kAttach,
          .flag = true,
          .link = link.peer_link,
          .object = link.peer,
          .area =
              link.crosses_areas
                  ? step.get_plant().objects[declared[request.link].peer].area
                  : object.area,
          .credit_count = std::exchange(state.credit_count, 0),
          .request = std::exchange(state.request, OutputState::Request::kNone),
          .credit_mode = link.credit_mode,
          .reserves_exit = object.reserves_exit,
          .is_feeder = object.is_feeder});
  step.send_message(link.peer, 0,
                    StructureMessage{.kind = MessageKind::kRelink,
                                     .link = link.peer_link,
                                     .object = spare});
  step.upsert_record<OutputRecord>(request.link).link = {
      .peer = spare,
      .credit_mode = select_inserted_credit_mode(object.reserves_exit),
      .crosses_areas = link.crosses_areas};
  step.upsert_record<RewiringRecord>().time = step.get_time();
  step.reload_object();
}

void attach_spare(Step& step, const StructureMessage& message) {
  const auto* const pending = step.get_view().find_record<InsertionRecord>();
  if (pending == nullptr || pending->is_attached) return;
  if (!message.flag) {
    step.erase_record(pending);
    return record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  InsertionRecord& insertion = step.modify_record(pending);
  insertion.is_attached = true;
  insertion.is_feeder = message.is_feeder;
  insertion.area = message.area;
  insertion.input.credit_mode =
      select_inserted_credit_mode(message.reserves_exit);
  insertion.output = {message.object, message.link, message.credit_mode};
  step.create_link_states();
  step.get_output(0) = {0, message.credit_count, message.request};
  step.upsert_record<RewiringRecord>().time = step.get_time();
  step.set_condition(kIsRemoved, false);
  refresh_object(step);
  schedule_failure(step);
}

void relink_input(Step& step, const StructureMessage& message) {
  const Links& inputs = step.get_object().inputs;
  if (message.link >= inputs.size()) return;
  const CreditMode mode = inputs[message.link].credit_mode;
  step.upsert_record<InputRecord>(message.link).link = {message.object, 0,
                                                        mode};
  step.reload_object();
}

void send_output_status(Step& step, bool is_closed) {
  for (const Link& link : step.get_object().inputs) {
    step.send_message(link.peer, link.delay,
                      StructureMessage{.kind = MessageKind::kOutputStatus,
                                       .flag = is_closed,
                                       .link = link.peer_link});
  }
}

}  // namespace

void apply_change(Step& step, const InsertionChange& change) {
  if (step.get_view().find_record<InsertionRecord>() != nullptr) {
    return record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  Parameters parameters = step.get_parameters();
  parameters.capacity = change.capacity;
  parameters.process_time = {.mean = change.process_time};
  step.upsert_record<OverrideRecord>().parameters = parameters;
  step.set_condition(kHasOverrides, true);
  // An insertion after this one in the same instant is then deferred.
  step.upsert_record<RewiringRecord>().time = step.get_time();
  step.append_record(InsertionRecord{.input = {change.sender, change.output},
                                     .type = change.type});
  step.send_message(change.sender, 0,
                    StructureMessage{.kind = MessageKind::kDivert,
                                     .link = change.output,
                                     .object = step.get_index()});
}

void apply_change(Step& step, const RemovalChange& change) {
  if (step.get_object().type == ObjectType::kSpare) {
    return record_discrepancy(step, Discrepancy::kRejectedChange);
  }
  if (step.get_core().has_condition(kIsRemoved) == change.is_removed) return;
  checkpoint_ideal_time(step);
  step.set_condition(kIsRemoved, change.is_removed);
  discard_source_part(step);
  refresh_object(step);
  schedule_failure(step);
  update_shift(step);
  if (step.get_object().is_avoidable)
    send_output_status(step, change.is_removed);
}

void apply_change(Step& step, const SensorAdditionChange& change) {
  const SensorIndex sensor = get_slot_sensor(step.get_index(), change.slot);
  step.upsert_record<AddedSensorRecord>(sensor) = change.record;
  set_marker<RemovedSensorRecord>(step, sensor, false);
  set_marker<ActiveSensorRecord>(step, sensor, false);
  refresh_object(step);
}

void apply_change(Step& step, const SensorRemovalChange& change) {
  set_marker<RemovedSensorRecord>(step, change.sensor, change.is_removed);
  refresh_object(step);
}

void handle_structure_message(Step& step, const Event& event) {
  const auto message = event.payload.decode<StructureMessage>();
  switch (message.kind) {
    case MessageKind::kDivert:
      return divert_output(step, message);
    case MessageKind::kAttach:
      return attach_spare(step, message);
    case MessageKind::kRelink:
      return relink_input(step, message);
    default:
      set_marker<ClosedOutputRecord>(step, message.link, message.flag);
      step.reload_object();
      // An inserted object has no other output, so its sender must avoid it.
      if (step.get_index() >= step.get_plant().declared_object_count) {
        send_output_status(step, message.flag);
      }
  }
}

bool intercept_link_message(Step& step, const Event& event,
                            const Message& message) {
  if (step.get_object().type == ObjectType::kSpare) return true;
  if (message.kind < MessageKind::kCredit) return false;
  const Link& output = step.get_object().outputs[message.link];
  // A spare gets such a message by way of its own sender.
  if (event.sender == output.peer ||
      step.get_view().find_record<OutputRecord>(message.link) == nullptr) {
    return false;
  }
  step.send_over_link(output, message);
  return true;
}

}  // namespace twinwarp::plant
