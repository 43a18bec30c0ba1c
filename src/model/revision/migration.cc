#include "model/revision/migration.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "model/resumption_event.h"
#include "model/revision/area_job_migration.h"
#include "model/revision/exit_mark_migration.h"
#include "model/revision/link_migration.h"
#include "plant/changes/removal.h"
#include "plant/definition/parameters.h"
#include "plant/flow/exit_reservation.h"
#include "plant/flow/flow.h"
#include "plant/flow/jobs.h"
#include "plant/flow/transfer_time.h"
#include "plant/flow/transit_time.h"
#include "plant/resources/availability.h"
#include "plant/resources/crews.h"
#include "plant/resources/failure_times.h"
#include "plant/resources/loans.h"
#include "plant/state/held_parts.h"

namespace twinwarp::plant {
namespace {

// The definition of an object before the revision that adds it.
const ObjectDefinition& get_absent_object() {
  static const ObjectDefinition kObject = {.type = ObjectType::kRemoved};
  return kObject;
}

std::string create_absent_state(Time time) {
  const Core core = {
      .updated_at = time, .slot_count = 1, .conditions = kIsRemoved};
  std::string bytes(kStateHeaderSize + core.get_records_offset(), '\0');
  std::memcpy(&bytes[kStateHeaderSize], &core, sizeof(core));
  return bytes;
}

// Whether the parts in the object begin their stay again.
bool restarts_jobs(const ObjectDefinition& former,
                   const ObjectDefinition& next) {
  return !(is_station(former.type) && is_station(next.type)) &&
         (former.type != next.type || former.pool != next.pool);
}

// Omits trailing zeros, so that an added name without weight is no difference.
std::vector<double> get_declared_mix(const PlantDefinition& plant,
                                     const ObjectDefinition& object,
                                     bool is_color) {
  std::vector<double> weights =
      is_color ? object.color_weights : object.variant_weights;
  if (weights.empty())
    weights = is_color ? plant.color_weights : plant.variant_weights;
  while (!weights.empty() && weights.back() == 0) weights.pop_back();
  return weights;
}

// Adapts one object to its new definition. The steps are those of the event
// handler, and the events that they send are deferred.
class ObjectRevision {
 public:
  // `former` and `former_parameters` include the effects of changes.
  ObjectRevision(const PlantDefinition& former_plant,
                 const ObjectDefinition& former,
                 const Parameters& former_parameters, Step& step,
                 std::vector<Event>& events)
      : former_plant_(former_plant),
        former_(former),
        former_parameters_(former_parameters),
        former_entry_(step.get_index() < former_plant.objects.size()
                          ? former_plant.objects[step.get_index()]
                          : get_absent_object()),
        plant_(step.get_plant()),
        entry_(plant_.objects[step.get_index()]),
        step_(step),
        events_(events) {}

  void revise_object() {
    revise_exit_capacity();
    revise_removal();
    revise_transfer_times(step_, former_plant_);
    revise_overrides();
    if (former_plant_.pools != plant_.pools) revise_carriers();
    revise_exit_marks();
    revise_loans();
    revise_repairs(step_, former_entry_.repair_crew);
    for (const Slot& component :
         migrate_links(former_plant_, former_, step_, events_)) {
      withdraw_arrival(component);
    }
    update_exit_reservation(step_);
    revise_parts();
    revise_expected_arrival();
    revise_directory();
    revise_tracking(step_, former_);
    erase_events(MessageKind::kDebounceTimer, [&](const Event& event) {
      return !has_sensor(plant_, event.payload.decode<Message>().number);
    });
    // The report of a line whose gate is removed would never be replaced.
    erase_events(MessageKind::kCommonFactors, [&](const Event& event) {
      const ObjectDefinition& sender = plant_.objects[event.sender];
      return !sender.has_completion_sensor && !sender.has_body_id_sensor;
    });
    revise_failure_time(step_, former_parameters_.mtbf);
    revise_observations(step_, former_, former_parameters_);
    if (step_.get_object().has_fault_sensor != former_.has_fault_sensor) {
      schedule_failure(step_);
    }
    update_shift(step_);
    if (entry_.devices != former_.devices) notify_devices(step_);
  }

 private:
  template <typename Predicate>
  void erase_events(MessageKind kind, Predicate is_match) {
    std::erase_if(events_, [&](const Event& event) {
      return event.payload.decode<MessageKind>() == kind && is_match(event);
    });
  }

  // The change "remove" stays in effect where the new plant allows it.
  void revise_removal() {
    const bool was_out_of_service =
        step_.get_core().has_condition(kIsRemoved) && former_.is_declared();
    const bool is_out_of_service = was_out_of_service &&
                                   former_entry_.is_declared() &&
                                   has_parameter(entry_, Parameter::kRemove);
    step_.set_condition(kIsRemoved, is_out_of_service || !entry_.is_declared());
    step_.erase_records<RemovedSensorRecord>(
        [&](SensorIndex sensor, const auto&) {
          return !has_sensor(plant_, sensor);
        });
    const StateView state = step_.get_view();
    if (is_out_of_service || state.count_records<RemovedSensorRecord>() > 0 ||
        state.count_records<ClosedOutputRecord>() > 0) {
      step_.reload_object();
    }
    if (was_out_of_service || former_entry_.type == ObjectType::kSpare) {
      send_output_status(step_, is_out_of_service && entry_.is_avoidable);
    }
    if (entry_.is_declared() || !former_.is_declared()) return;
    auto& stoppage = step_.upsert_record<StoppageRecord>();
    stoppage = {.lost_time = stoppage.lost_time,
                .failure_count = stoppage.failure_count};
  }

  void revise_mix(bool is_color) {
    const StateView state = step_.get_view();
    if (state.count_records<WeightRecord>() == 0) return;
    const auto has_weight = [&](std::uint32_t index) {
      if (is_color) index += WeightRecord::kColorKeyBase;
      return state.copy_record<WeightRecord>(index).weight > 0;
    };
    if (entry_.is_declared() &&
        get_declared_mix(plant_, entry_, is_color) ==
            get_declared_mix(former_plant_, former_entry_, is_color) &&
        std::ranges::none_of(
            is_color ? plant_.removed_colors : plant_.removed_variants,
            has_weight)) {
      return;
    }
    step_.erase_records<WeightRecord>([&](std::uint32_t key, const auto&) {
      return (key >= WeightRecord::kColorKeyBase) == is_color;
    });
  }

  // A value that a change has set stays, unless the file changes it too.
  void revise_overrides() {
    for (const bool is_color : {false, true}) revise_mix(is_color);
    if (entry_.changeover.is_by_color != former_.changeover.is_by_color) {
      step_.erase_all_records<SetupRecord>();
    }
    const auto* const record = step_.get_view().find_record<OverrideRecord>();
    if (record == nullptr) return;
    if (entry_.type == former_entry_.type ||
        (entry_.is_declared() && former_entry_.is_declared())) {
      step_.modify_record(record).parameters =
          merge_parameters(record->parameters);
    } else {
      step_.erase_record(record);
      step_.set_condition(kHasOverrides, false);
    }
    if (step_.get_core().has_condition(kIsRevised)) step_.reload_object();
  }

  Parameters merge_parameters(const Parameters& overrides) const {
    const Parameters& former = former_entry_.parameters;
    Parameters merged = merge_overrides(former_entry_, entry_, overrides);
    if (map_calendar(former.calendar) == merged.calendar) {
      merged.calendar =
          map_calendar(overrides.calendar).value_or(merged.calendar);
    }
    return merged;
  }

  std::optional<std::uint16_t> map_calendar(std::uint16_t calendar) const {
    if (calendar == kNoIndex) return calendar;
    return plant_.find_calendar(former_plant_.calendars[calendar].name);
  }

  // The carriers of a removed pool leave with it.
  void revise_carriers() {
    const auto map_pool = [&](Part& part) {
      if (part.carrier_pool == kNoIndex) return;
      part.carrier_pool =
          plant_.objects[former_plant_.pools[part.carrier_pool]].pool_index;
    };
    for (std::uint32_t position = 0; position < get_part_count(); ++position) {
      map_pool(step_.modify_slot(position).part);
    }
    step_.get_view().visit_records<ComponentRecord>(
        [&](auto, const ComponentRecord& record) {
          map_pool(step_.modify_record(&record).slot.part);
        });
    for (Event& event : events_) {
      if (!find_part_in_transit(event)) continue;
      auto message = event.payload.decode<Message>();
      map_pool(message.part);
      event.payload = Payload::encode(message);
    }
  }

  void revise_exit_marks() {
    AreaJobMigration migration(former_plant_, former_, step_);
    const auto map_marks = [&](ObjectIndex, const Slot& slot) {
      return migration.convert_part(slot);
    };
    replace_exit_marks(step_, map_marks);
    replace_exit_marks(events_, map_marks);
    migration.send_corrections();
  }

  void revise_loans() {
    const auto has_left_pool = [&](ObjectIndex borrower) {
      return plant_.objects[borrower].pool != step_.get_index();
    };
    step_.erase_records<BorrowerRecord>(
        [&](auto, const BorrowerRecord& record) {
          return has_left_pool(record.object);
        });
    erase_events(MessageKind::kBorrow, [&](const Event& event) {
      return has_left_pool(event.sender);
    });
    if (entry_.pool == former_.pool && entry_.is_declared()) return;
    step_.erase_all_records<LoanRecord>();
    step_.erase_all_records<VehicleRecord>();
    erase_events(MessageKind::kLend, [&](const Event& event) {
      step_.send_message(
          event.sender, plant_.objects[event.sender].return_time,
          LoanMessage{.kind = MessageKind::kReturn,
                      .vehicle = event.payload.decode<LoanMessage>().vehicle});
      return true;
    });
    for (const MessageKind kind :
         {MessageKind::kReturn, MessageKind::kCharged}) {
      erase_events(kind, [](const Event&) { return true; });
    }
  }

  void revise_exit_capacity() {
    if (!entry_.has_default_reservation || !former_.has_default_reservation ||
        entry_.outputs[0].peer != former_.outputs[0].peer ||
        !former_plant_.objects[former_.outputs[0].peer].is_declared()) {
      step_.erase_all_records<ExitCapacityRecord>();
    }
  }

  std::uint32_t get_part_count() { return step_.get_core().part_count; }

  // Returns how many parts may stay. Those beyond a capacity that a change has
  // lowered do, as they did before the revision.
  std::uint32_t get_part_limit() const {
    if (!entry_.can_hold_parts()) return 0;
    // The bypass of an object that is out of service has another capacity.
    const auto* const record = step_.get_view().find_record<OverrideRecord>();
    const std::uint32_t capacity =
        (record != nullptr ? record->parameters : entry_.parameters).capacity;
    return (entry_.type != former_entry_.type &&
            !(former_entry_.is_declared() &&
              has_parameter(entry_, Parameter::kCapacity))) ||
                   entry_.parameters.capacity !=
                       former_entry_.parameters.capacity
               ? std::max(capacity, 1U)
               : std::numeric_limits<std::uint32_t>::max();
  }

  void withdraw_arrival(const Slot& arrival) {
    step_.append_slot() = arrival;
    withdraw_part(step_, get_part_count() - 1);
  }

  // The newest parts are the first to be withdrawn.
  void revise_parts() {
    const std::uint32_t limit = get_part_limit();
    if (limit == 0) discard_source_part(step_);
    while (get_part_count() > limit) {
      withdraw_part(step_, limit);
    }
    for (std::uint32_t position = 0; position < get_part_count(); ++position) {
      revise_job(position);
    }
    std::uint32_t free_count = limit - get_part_count();
    for (Event event : std::exchange(events_, {})) {
      std::optional<Slot> arrival = find_part_in_transit(event);
      const bool has_slot = free_count > 0;
      if (arrival && has_slot) --free_count;
      if (!arrival || revise_transit(event, has_slot)) {
        events_.push_back(event);
        continue;
      }
      apply_announcement(step_, *arrival);
      has_slot && arrival->part.id != PartId{} ? admit_part(step_, *arrival)
                                               : withdraw_arrival(*arrival);
    }
  }

  // revise_parts may have ended the transit of the last parts.
  void revise_expected_arrival() {
    if (step_.get_view().copy_record<ExpectedArrivalRecord>().time <=
        step_.get_time())
      return;
    step_.upsert_record<ExpectedArrivalRecord>() = {};
    for (const Event& event : events_) {
      if (find_part_in_transit(event))
        record_expected_arrival(step_, event.time);
    }
  }

  // Returns whether the part of `event` stays in transit, with a credit.
  bool revise_transit(Event& event, bool has_slot) {
    auto message = event.payload.decode<Message>();
    const bool has_credit = message.link != kNoIndex;
    if (has_credit &&
        entry_.inputs[message.link].credit_mode == CreditMode::kComponent) {
      return true;
    }
    const bool stays =
        has_slot &&
        (has_credit || (!entry_.inputs.empty() && entry_.inputs[0].delay > 0));
    if (stays == has_credit) return stays;
    if (stays) message.link = 0;
    event.payload = Payload::encode(message);
    step_.get_input(message.link).granted_count += stays ? 1 : -1;
    step_.get_core().granted_count += stays ? 1 : -1;
    return stays;
  }

  void revise_job(std::uint32_t position) {
    const ObjectDefinition& object = step_.get_object();
    if (restarts_jobs(former_, object)) {
      Slot& slot = step_.modify_slot(position);
      slot.stage = Stage::kWaiting;
      slot.verdict = Verdict::kNone;
      return begin_stay(step_, slot);
    }
    const Verdict verdict = step_.get_slot(position).verdict;
    if (verdict == Verdict::kNone) return;
    set_verdict(step_, entry_.type == ObjectType::kInspection ? verdict
                                                              : Verdict::kNone);
  }

  void revise_directory() {
    // The serial numbers that the source has read must not be generated again.
    if (former_entry_.type == ObjectType::kSource &&
        former_entry_.has_body_id_sensor && !entry_.has_body_id_sensor) {
      step_.get_core().admitted_count += kUnreadSerialOffset;
    }
    if (!plant_.has_body_id_sensors) {
      step_.erase_records<DirectoryRecord>(
          [](auto, const DirectoryRecord& entry) {
            return entry.id.is_generated() || entry.location == kNoObject;
          });
    }
    if (former_plant_.has_body_id_sensors || !has_directory(step_)) return;
    visit_held_parts(step_.get_view(), [&](const Slot& slot, Holding) {
      report_location(step_, slot.part.id);
    });
    for (const Event& event : events_) {
      const std::optional<Slot> arrival = find_part_in_transit(event);
      if (!arrival) continue;
      if (const auto* const record =
              find_announcement(step_.get_view(), *arrival)) {
        report_location(step_, record->identity.id);
      } else {
        announce_parts(step_, {*arrival});
      }
    }
  }

  const PlantDefinition& former_plant_;
  const ObjectDefinition& former_;
  const Parameters former_parameters_;
  // The entries of the two definitions, without the effects of changes.
  const ObjectDefinition& former_entry_;
  const PlantDefinition& plant_;
  const ObjectDefinition& entry_;
  Step& step_;
  std::vector<Event>& events_;
};

// Runs the steps of the migration on the state of one object after another.
class StateMigration {
 public:
  StateMigration(const PlantModel& from, const PlantModel& to, Time time)
      : from_(from), to_(to), time_(time), context_(to.get_object_count()) {}

  // Returns whether the object needs a resumption event. `events` are sorted.
  bool migrate_object(ObjectState& object, std::vector<Event>& events) {
    load_state(object);
    std::optional<Step> former_step;
    if (object.object < from_.get_object_count()) {
      advance_clocks(former_step.emplace(from_, context_));
    }
    const ObjectDefinition& former =
        former_step ? former_step->get_object() : get_absent_object();
    const Parameters parameters =
        get_current_parameters(former, StateView(context_));
    const std::string former_bytes(state_.get_bytes());
    if (former_step) {
      leave_revision(*former_step, to_.get_definition());
    }
    Step step(to_, context_);
    ObjectRevision(from_.get_definition(), former, parameters, step, events)
        .revise_object();
    defer_events(step);
    if (state_.get_bytes() != former_bytes) {
      object.bytes = state_.get_bytes();
      return true;
    }
    // Another routing or capacity may allow a move in an unchanged state.
    advance_object(step);
    return state_.get_bytes() != former_bytes;
  }

 private:
  void load_state(const ObjectState& object) {
    state_.resize_bytes(object.bytes.size());
    std::memcpy(state_.get_data(), object.bytes.data(), object.bytes.size());
    context_.begin_event({.time = time_, .receiver = object.object}, state_, 0);
  }

  // Ends what needs the former definition, which `step` has.
  static void leave_revision(Step& step, const PlantDefinition& next_plant) {
    const ObjectDefinition& former = step.get_object();
    const ObjectDefinition& next = next_plant.objects[step.get_index()];
    // The directory lacks the ID of a part that has yet to enter, so a reader
    // could give that ID to a second part.
    if (former.has_body_id_sensor != next.has_body_id_sensor ||
        step.get_plant().has_body_id_sensors !=
            next_plant.has_body_id_sensors) {
      discard_source_part(step);
    }
    for (std::uint32_t position = 0;
         former.pool != next.pool && position < step.get_core().part_count;
         ++position) {
      if (step.get_slot(position).vehicle == kNoIndex) continue;
      return_vehicle(step, step.modify_slot(position));
    }
    // update_conditions then reports a stop to the new station.
    if (former.station != next.station &&
        step.get_core().has_condition(kStopped)) {
      step.set_condition(kStopped, false);
      if (former.is_device()) {
        step.send_message(former.station, 0,
                          {.kind = MessageKind::kDeviceStatus});
      }
    }
    if (former.station != next.station &&
        step.get_core().has_condition(kAlarmConditions)) {
      step.get_core().conditions &= ~kAlarmConditions;
      if (former.is_device()) {
        step.send_message(former.station, 0,
                          {.kind = MessageKind::kDeviceAlarm});
      }
    }
    step.erase_all_records<InsertionRecord>();
    step.erase_all_records<OutputRecord>();
    step.erase_all_records<InputRecord>();
    step.erase_all_records<AddedSensorRecord>();
    step.set_condition(kIsRevised, false);
  }

  void defer_events(Step& step) {
    for (const Event& event : context_.get_outputs()) {
      const auto kind = event.payload.decode<MessageKind>();
      // A removed object is still the home of IDs, and a forecast has no gates.
      const bool is_needed =
          kind == MessageKind::kGateStatus
              ? step.is_live()
              : kind == MessageKind::kLocationUpdate ||
                    step.get_plant().objects[event.receiver].is_declared();
      if (!is_needed) continue;
      step.append_record(DeferredEventRecord{event.time, event.payload},
                         event.receiver);
    }
  }

  const PlantModel& from_;
  const PlantModel& to_;
  const Time time_;
  EventContext context_;
  StateBuffer state_;
};

}  // namespace

void migrate_to_revision(const PlantModel& from, const PlantModel& to,
                         Snapshot& snapshot) {
  const PlantDefinition& plant = to.get_definition();
  TWINWARP_CHECK(plant.revision == from.get_definition().revision + 1);
  std::vector<bool> has_lp(plant.lp_count);
  for (const ObjectState& state : snapshot.objects) {
    has_lp[plant.objects[state.object].lp] = true;
  }
  for (ObjectIndex object = from.get_object_count();
       object < to.get_object_count(); ++object) {
    if (!has_lp[plant.objects[object].lp]) continue;
    snapshot.objects.push_back({object, create_absent_state(snapshot.time)});
  }
  absl::flat_hash_map<ObjectIndex, std::vector<Event>> events;
  std::ranges::sort(snapshot.pending_events, {}, &Event::get_key);
  for (const Event& event : std::exchange(snapshot.pending_events, {})) {
    events[event.receiver].push_back(event);
  }
  StateMigration migration(from, to, snapshot.time);
  for (ObjectState& state : snapshot.objects) {
    count_work_steps();
    std::vector<Event>& own_events = events[state.object];
    // A failed object may have no state.
    if (get_model_bytes(state.bytes).size() >= sizeof(Core) &&
        migration.migrate_object(state, own_events)) {
      add_resumption_event(snapshot, state.object, kRevisionMigrationNumber,
                           {});
    }
    snapshot.pending_events.insert(snapshot.pending_events.end(),
                                   own_events.begin(), own_events.end());
  }
}

}  // namespace twinwarp::plant
