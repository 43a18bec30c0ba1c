#include "plant/model/plant_model.h"

#include <utility>

#include "base/flatten.h"
#include "kernel/event_loop.h"
#include "plant/changes/overrides.h"
#include "plant/changes/removal.h"
#include "plant/changes/retired_changes.h"
#include "plant/definition/sensors.h"
#include "plant/estimation/observations.h"
#include "plant/flow/area_exits.h"
#include "plant/flow/credit_mode.h"
#include "plant/flow/exit_reservation.h"
#include "plant/flow/flow.h"
#include "plant/flow/jobs.h"
#include "plant/flow/transfer_time.h"
#include "plant/flow/transit_time.h"
#include "plant/inventory/census.h"
#include "plant/inventory/gate_settlement.h"
#include "plant/kpi/disagreement.h"
#include "plant/kpi/observed_time.h"
#include "plant/orders/due_orders.h"
#include "plant/orders/orders.h"
#include "plant/resources/availability.h"
#include "plant/resources/crews.h"
#include "plant/resources/loans.h"
#include "plant/state/specialized_step.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/corrections.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/reconciliation.h"
#include "plant/tracking/resumption.h"

namespace twinwarp::plant {
namespace {

void initialize_credits(Step& step) {
  const ObjectDefinition& object = step.get_object();
  for (std::size_t output = 0; output < object.outputs.size(); ++output) {
    const Link& link = object.outputs[output];
    step.get_output(output).credit_count =
        step.get_plant().objects[link.peer].count_initial_credits(
            link.peer_link);
  }
  for (std::size_t input = 0; input < object.inputs.size(); ++input) {
    const std::uint32_t count = object.count_initial_credits(input);
    step.get_input(input).granted_count = count;
    if (object.inputs[input].credit_mode != CreditMode::kComponent) {
      step.get_core().granted_count += count;
    }
  }
}

void handle_timer(AnyStep auto& step) {
  step.get_core().timer_time = kMaxTime;
  if (step.has_condition(kStopped)) update_conditions(step);
}

// A job that ends with the shift belongs to it, whichever timer is first.
[[gnu::noinline]] void handle_shift_timer(Step& step) {
  const Core& core = step.get_core();
  if (core.is_running() && core.part_count > 0 &&
      step.get_slot(0).stage == Stage::kInProgress &&
      step.get_slot(0).ready_clock <= core.work_clock) {
    advance_object(step);
  }
  update_shift(step);
}

void dispatch_message(Step& step, const Event& event, const Message& message) {
  if (step.get_plant().has_spares && intercept_message(step, event, message))
      [[unlikely]] {
    return;
  }
  switch (message.kind) {
    case MessageKind::kTimer:
      return handle_timer(step);
    case MessageKind::kShiftTimer:
      return handle_shift_timer(step);
    case MessageKind::kDebounceTimer:
      return handle_debounce_timer(step, message.number);
    case MessageKind::kSensorsClear:
      return clear_sensors(step);
    case MessageKind::kDeviceStatus:
      step.upsert_record<StoppageRecord>().stopped_device_count +=
          message.flag ? 1 : -1;
      return update_conditions(step);
    case MessageKind::kDeviceAlarm:
      step.upsert_record<DeviceAlarmRecord>(event.sender).conditions =
          message.number;
      return update_conditions(step);
    case MessageKind::kStationActivity:
      step.upsert_record<StationActivityRecord>().activity =
          static_cast<Activity>(message.number);
      return;
    case MessageKind::kCharged:
    case MessageKind::kBorrow:
    case MessageKind::kLend:
    case MessageKind::kReturn:
    case MessageKind::kPosition:
      return handle_loan_message(step, event);
    case MessageKind::kLookupReply:
    case MessageKind::kOffer:
    case MessageKind::kClaim:
    case MessageKind::kClaimReply:
    case MessageKind::kAnnouncement:
    case MessageKind::kTrackingTimer:
    case MessageKind::kSilenceProbe:
    case MessageKind::kWithdrawal:
    case MessageKind::kReferenceCount:
    case MessageKind::kLevelProbe:
    case MessageKind::kReaderVacancy:
    case MessageKind::kIdleBranch:
    case MessageKind::kSinkSupply:
    case MessageKind::kSaturationProbe:
    case MessageKind::kUnreadBody:
    case MessageKind::kGateStatus:
    case MessageKind::kUpstreamSearch:
    case MessageKind::kDownstreamSearch:
    case MessageKind::kSearchReply:
    case MessageKind::kPacing:
    case MessageKind::kRecall:
      return handle_tracking_message(step, event, message);
    case MessageKind::kOrder:
      return handle_order_message(step, event.sender, message);
    case MessageKind::kRepair:
      return handle_repair_message(step, event.sender, message);
    case MessageKind::kAreaJobs:
      return withdraw_area_jobs(step,
                                event.payload.decode<AreaJobsMessage>().count);
    case MessageKind::kFormerExit:
      return update_former_exit(step, message);
    case MessageKind::kExitLogRequest:
      return start_exit_log(step, message.flag);
    case MessageKind::kSupplyQuery:
    case MessageKind::kSurvey:
    case MessageKind::kSurveyReply:
    case MessageKind::kLineStatus:
    case MessageKind::kNeighborStatus:
    case MessageKind::kNeighborDownShare:
    case MessageKind::kTransitSurvey:
    case MessageKind::kCommonFactors:
      return handle_estimation_message(step, event);
    case MessageKind::kPlannedStop:
      return handle_planned_stop_message(step, event);
    case MessageKind::kFlowGateQuery:
    case MessageKind::kFlowGateReply:
      return handle_flow_gate_message(step, message);
    case MessageKind::kResumption:
      return resume_tracking(step, event.payload.decode<ResumptionMessage>());
    case MessageKind::kOutputStatus:
      return update_output_status(step, message);
    case MessageKind::kTransferStatus:
      step.get_output(message.link).is_suspended = message.flag;
      step.get_output(message.link).withheld_count = message.number;
      return;
    case MessageKind::kTransit:
      return record_expected_arrival(
          step, event.payload.decode<TransitMessage>().arrival_time);
    case MessageKind::kTransferTime:
      return set_transfer_time(
          step, event.sender,
          event.payload.decode<TransferTimeMessage>().travel_time);
    case MessageKind::kPartCredit:
      return receive_part_credit(step, message);
    case MessageKind::kExitCapacity:
      return set_exit_capacity(step, message.number);
    case MessageKind::kRequestMode:
      return switch_output_credit_mode(step, message);
    case MessageKind::kDivert:
    case MessageKind::kAttach:
    case MessageKind::kRelink:
      return handle_insertion_message(step, event);
    default:
      return handle_link_message(step, event, message);
  }
}

void handle_reading(const PlantModel& model, const Reading& reading,
                    EventContext& context) {
  const bool is_parameter = is_parameter_sensor(reading.sensor);
  if (!is_parameter && !has_effect(model, reading, context)) {
    return;
  }
  Step step(model, context);
  advance_clocks(step);
  // The rest is left for the effects of the earlier readings of this instant.
  if (step.get_send_count() > kMaxSendsPerInstant / 2) {
    return record_discrepancy(step, Discrepancy::kExcessReadings);
  }
  if (is_parameter) apply_parameter_reading(step, reading);
  const bool can_advance = is_parameter || apply_reading(step, reading);
  resume_counter_settlement(step, reading.sensor);
  if (can_advance) advance_object(step);
}

bool is_stale_timer(const Event& event, MessageKind kind, const Core& core) {
  return kind == MessageKind::kTimer && core.timer_time != event.time;
}

// Inlining pays; see journal/plant-handler-speed.md.
TWINWARP_FLATTEN [[gnu::noinline]] void handle_general_event(
    const PlantModel& model, const Event& event, EventContext& context) {
  if (event.is_reading()) {
    return handle_reading(model, convert_to_reading(event), context);
  }
  const auto message = event.payload.decode<Message>();
  if (is_stale_timer(event, message.kind, context.read_state<Core>())) return;
  Step step(model, context);
  if (message.kind == MessageKind::kLocationUpdate ||
      message.kind == MessageKind::kLookup) {
    return handle_directory_message(step, event, message);
  }
  if (message.kind == MessageKind::kInventory) {
    return handle_inventory_message(step, event);
  }
  advance_clocks(step);
  dispatch_message(step, event, message);
  advance_object(step);
}

Profile get_profile(const ObjectSummary& summary, Mode mode) {
  return mode == Mode::kLive ? summary.live_profile : summary.forecast_profile;
}

// Passes each event to the instantiation of the rules for its receiver's
// profile. All have the effect of handle_general_event.
template <typename Context>
class EventDispatcher {
 public:
  EventDispatcher(const PlantModel& model, Context& context,
                  std::optional<Step>& general_step)
      : model_(model), context_(context), general_step_(general_step) {}

  void operator()(const Event& event) const {
    const ObjectSummary& summary =
        model_.get_definition().summaries[context_.get_object()];
    const Profile profile = get_profile(summary, model_.get_mode());
    if (!event.is_reading()) [[likely]] {
      if (profile == Profile::kLinearQueue) {
        if (try_profile<Profile::kLinearQueue>(event, summary)) return;
      } else if (profile == Profile::kLinearStation) {
        if (try_profile<Profile::kLinearStation>(event, summary)) return;
      } else if (profile == Profile::kJunction) {
        if (try_profile<Profile::kJunction>(event, summary)) return;
      }
    }
    handle_special_event(*this, event, summary);
  }

 private:
  static const Message& get_message(const Event& event) {
    return *std::launder(reinterpret_cast<const Message*>(&event.payload));
  }

  TWINWARP_FLATTEN [[gnu::noinline]] static void handle_special_event(
      EventDispatcher dispatcher, const Event& event,
      const ObjectSummary& summary) {
    using enum MessageKind;
    const MessageKind kind = get_message(event).kind;
    const bool is_flow = kind == kTimer || (kind >= kPart && kind <= kRevoke) ||
                         (kind >= kBorrow && kind <= kReturn);
    if (!is_flow || event.is_reading() ||
        get_profile(summary, dispatcher.model_.get_mode()) ==
            Profile::kGeneral ||
        !dispatcher.try_step<Profile::kUndisturbed>(event, kind, summary)) {
      handle_general_event(dispatcher.model_, event, dispatcher.context_);
    }
  }

  // Each constant kind gets its own inlined copy of the rules.
  template <Profile kProfile>
  bool try_profile(const Event& event, const ObjectSummary& summary) const {
    using enum MessageKind;
    const MessageKind kind = get_message(event).kind;
    if (kind == kPart) return try_step<kProfile>(event, kPart, summary);
    if (kind == kCredit) return try_step<kProfile>(event, kCredit, summary);
    if (kind == kTimer) return try_step<kProfile>(event, kTimer, summary);
    return kProfile == Profile::kJunction && kind == kRequest &&
           try_step<kProfile>(event, kRequest, summary);
  }

  // Returns false, without any effect, if the state needs a later profile.
  template <Profile kProfile>
  bool try_step(const Event& event, MessageKind kind,
                const ObjectSummary& summary) const {
    using Specialization = SpecializedStep<kProfile, Context>;
    const Core& core = StateView(context_.get_state().get_bytes()).get_core();
    if (!Specialization::is_applicable(core, kind)) [[unlikely]] {
      return false;
    }
    if (is_stale_timer(event, kind, core)) return true;
    Specialization step(model_, context_, summary, general_step_);
    advance_clocks(step);
    if (kind == MessageKind::kTimer) {
      handle_timer(step);
    } else if (kind >= MessageKind::kBorrow) {
      handle_loan_message(step, event);
    } else {
      const Message& message = get_message(event);
      if (message.kind != kind) __builtin_unreachable();
      handle_link_message(step, event, message);
    }
    advance_object(step);
    return true;
  }

  const PlantModel& model_;
  Context& context_;
  std::optional<Step>& general_step_;
};

}  // namespace

PlantModel::PlantModel(std::shared_ptr<const PlantDefinition> definition,
                       std::uint64_t seed, Mode mode)
    : definition_(std::move(definition)), seed_(seed), mode_(mode) {}

ObjectIndex PlantModel::get_object_count() const {
  return definition_->objects.size();
}

ObjectIndex PlantModel::get_reading_receiver(SensorIndex sensor) const {
  return get_sensor_object(*definition_, sensor);
}

void PlantModel::initialize_object(EventContext& context) const {
  const ObjectDefinition& object = definition_->objects[context.get_object()];
  const Core core = {
      .updated_at = context.get_time(),
      .timer_time = context.get_time() + 1,
      .slot_count = std::max(object.initial_part_count,
                             object.can_hold_parts() ? 1U : 0U),
      .output_count = static_cast<std::uint16_t>(object.outputs.size()),
      .input_count = static_cast<std::uint16_t>(object.inputs.size())};
  context.resize_state(core.get_records_offset());
  context.modify_state<Core>() = core;

  Step step(*this, context);
  initialize_credits(step);
  if (is_pool(object.type)) {
    step.append_record(LoanRecord{object.initial_loan_count});
  }
  create_initial_parts(step);
  schedule_failure(step);
  update_shift(step);
  step.send_message(step.get_index(), 1, {.kind = MessageKind::kTimer});
}

TWINWARP_FLATTEN void PlantModel::handle_event(const Event& event,
                                               EventContext& context) const {
  std::optional<Step> general_step;
  EventDispatcher(*this, context, general_step)(event);
}

TWINWARP_FLATTEN void PlantModel::handle_events(EventLoop& loop) const {
  std::optional<Step> general_step;
  loop.handle_events(EventDispatcher(*this, loop, general_step));
}

bool PlantModel::has_sensor(SensorIndex sensor) const {
  return plant::has_sensor(*definition_, sensor);
}

bool PlantModel::is_state_sensor(SensorIndex sensor) const {
  if (sensor >= definition_->sensors.size()) return false;
  const SensorKind kind = definition_->sensors[sensor].kind;
  return kind == SensorKind::kAnalog || kind == SensorKind::kFault ||
         kind == SensorKind::kRunning || kind == SensorKind::kPresence ||
         kind == SensorKind::kCount;
}

bool PlantModel::is_counter_sensor(SensorIndex sensor) const {
  return sensor < definition_->sensors.size() &&
         definition_->sensors[sensor].kind == SensorKind::kCounter;
}

bool PlantModel::is_outage_logged(SensorIndex sensor) const {
  return sensor < definition_->sensors.size() &&
         is_kpi_sensor(definition_->sensors[sensor].kind);
}

bool PlantModel::is_silence_significant(SensorIndex sensor) const {
  return sensor < definition_->sensors.size() &&
         is_gate(definition_->sensors[sensor].kind);
}

std::optional<Disagreement> PlantModel::find_disagreement(
    std::string_view state) const {
  return plant::find_disagreement(state);
}

std::optional<AccessHint> PlantModel::get_access_hint(
    ObjectIndex object) const {
  const ObjectDefinition& definition = definition_->objects[object];
  const auto get_neighbor = [object](const auto& links) {
    return links.empty() || links[0].delay > 0 ? object : links[0].peer;
  };
  const ObjectSummary& summary = definition_->summaries[object];
  const Profile profile = get_profile(summary, mode_);
  std::array<const void*, 3> constants = {&summary, &summary, &summary};
  if (profile == Profile::kJunction) {
    constants = {&summary, &definition,
                 definition.inputs.size() > 1 ? definition.inputs.data()
                                              : definition.outputs.data()};
  } else if (profile > Profile::kJunction) {
    constants = {&summary, &definition, &definition.parameters};
  }
  return AccessHint{
      constants,
      {get_neighbor(definition.inputs), get_neighbor(definition.outputs)}};
}

}  // namespace twinwarp::plant
