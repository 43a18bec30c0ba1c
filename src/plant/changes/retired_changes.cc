#include "plant/changes/retired_changes.h"

#include <array>
#include <string>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "plant/changes/removal.h"
#include "plant/definition/names.h"
#include "plant/resources/availability.h"
#include "plant/state/record_kind.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

struct StructureMessage {
  MessageKind kind = MessageKind::kDivert;
  bool flag = false;
  std::uint16_t link = 0;
  ObjectIndex object = 0;
  // The rest is for kAttach.
  AreaIndex area = 0;
  std::uint32_t credit_count = 0;
  OutputState::Request request = OutputState::Request::kNone;
  CreditMode credit_mode = CreditMode::kBatched;
  bool reserves_exit = false;
  bool is_feeder = false;
  std::array<std::uint8_t, 3> reserved{};
};
static_assert(std::has_unique_object_representations_v<StructureMessage>);

// When a link of the object was last rewired.
struct RewiringRecord {
  static constexpr RecordKind kKind = RecordKind::kRewiring;

  Time time = kMinTime;
};

// The parameter of a kSelectedValue that follows in this instant, or kFork if
// that value is for other objects.
struct SelectionRecord {
  static constexpr RecordKind kKind = RecordKind::kSelection;

  Parameter parameter = Parameter::kFork;
  std::uint32_t reserved = 0;
};

using ChangeWords = std::vector<std::string>;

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
  step.erase_all_records<ExitCapacityRecord>();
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
  step.replace_link_states(
      std::array{OutputState{0, message.credit_count, message.request}},
      std::array{InputState{}});
  step.upsert_record<RewiringRecord>().time = step.get_time();
  step.set_condition(kIsRemoved, false);
  step.reload_object();
  update_conditions(step);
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

// The three functions that take ChangeWords return whether the change is valid.

// `words` are TYPE SENDER OUTPUT CAPACITY TIME.
bool begin_insertion(Step& step, const ChangeWords& words) {
  const auto type = find_name<ObjectType>(kTypeNames, words[0]);
  const absl::StatusOr<Duration> time = parse_duration(words[4]);
  ObjectIndex sender = 0;
  std::uint32_t output = 0;
  Parameters parameters = step.get_parameters();
  if (!step.has_type(ObjectType::kSpare) ||
      step.get_view().find_record<InsertionRecord>() != nullptr || !type ||
      !time.ok() || !absl::SimpleAtoi(words[1], &sender) ||
      sender >= step.get_plant().objects.size() ||
      !absl::SimpleAtoi(words[2], &output) ||
      !absl::SimpleAtoi(words[3], &parameters.capacity)) {
    return false;
  }
  parameters.process_time = {.mean = *time};
  step.upsert_record<OverrideRecord>().parameters = parameters;
  step.set_condition(kHasOverrides, true);
  // An insertion after this one in the same instant is then deferred.
  step.upsert_record<RewiringRecord>().time = step.get_time();
  const Link input = {sender, static_cast<std::uint16_t>(output)};
  step.append_record(InsertionRecord{.input = input, .type = *type});
  step.send_message(sender, 0,
                    StructureMessage{.kind = MessageKind::kDivert,
                                     .link = input.peer_link,
                                     .object = step.get_index()});
  return true;
}

// `words` are SLOT KIND EFFECT MIN MAX, where "-" is an absent bound.
bool define_sensor_slot(Step& step, const ChangeWords& words) {
  const auto kind = find_name<SensorKind>(kSensorKindNames, words[1]);
  const auto effect = find_name<AlarmEffect>(kAlarmEffectNames, words[2]);
  std::uint32_t slot = 0;
  AddedSensorRecord record;
  if (!absl::SimpleAtoi(words[0], &slot) || slot - 1 >= kSensorSlotCount ||
      !kind || *kind > SensorKind::kRunning || !effect ||
      (words[3] != "-" && !absl::SimpleAtod(words[3], &record.min)) ||
      (words[4] != "-" && !absl::SimpleAtod(words[4], &record.max))) {
    return false;
  }
  record.sensor_kind = *kind;
  record.effect = *effect;
  const SensorIndex sensor =
      kFirstSlotSensor + step.get_index() * kSensorSlotCount + slot - 1;
  step.upsert_record<AddedSensorRecord>(sensor) = record;
  step.erase_records<ActiveSensorRecord>(
      [&](SensorIndex other, const auto&) { return other == sensor; });
  apply_change(step,
               SensorRemovalChange{.sensor = sensor, .is_removed = false});
  return true;
}

// An insertion in this instant is not complete yet, but is selected as well.
std::optional<ObjectDefinition> describe_insertion(const Step& step) {
  const auto* const insertion = step.get_view().find_record<InsertionRecord>();
  if (insertion == nullptr) return std::nullopt;
  ObjectDefinition object = {.type = insertion->type, .area = insertion->area};
  if (insertion->is_attached) return object;
  const ObjectDefinitions& objects = step.get_plant().objects;
  const Links& outputs = objects[insertion->input.peer].outputs;
  const std::size_t output = insertion->input.peer_link;
  object.area = output < outputs.size() ? objects[outputs[output].peer].area
                                        : step.get_plant().areas.size();
  return object;
}

// `words` are AREA TYPE PARAMETER, each an index. The first two are optional.
bool queue_selection(Step& step, const ChangeWords& words) {
  Selection selection;
  std::uint32_t index = 0;
  if (absl::SimpleAtoi(words[0], &index)) selection.area = index;
  if (absl::SimpleAtoi(words[1], &index))
    selection.type = static_cast<ObjectType>(index);
  if (!absl::SimpleAtoi(words[2], &index)) return false;
  const auto parameter = static_cast<Parameter>(index);
  const std::optional<ObjectDefinition> object = describe_insertion(step);
  const bool is_selected =
      object && selection.matches(*object) &&
      has_parameter(*object, parameter) &&
      (selection.type || is_area_parameter(object->type, parameter));
  step.append_record(
      SelectionRecord{is_selected ? parameter : Parameter::kFork});
  return true;
}

std::optional<Parameter> take_selected_parameter(Step& step) {
  const auto* const record = step.get_view().find_record<SelectionRecord>();
  if (record == nullptr) return std::nullopt;
  const Parameter parameter = record->parameter;
  step.erase_record(record);
  if (parameter == Parameter::kFork) return std::nullopt;
  return parameter;
}

}  // namespace

std::optional<Parameter> apply_retired_change(Step& step, Parameter parameter,
                                              const Value& value) {
  if (parameter == Parameter::kSelectedValue)
    return take_selected_parameter(step);
  ChangeWords words;
  if (value.get_type() == Value::Type::kString)
    words = absl::StrSplit(convert_to_absl(value.get_string()), ' ');
  words.resize(5);
  const auto apply_words = parameter == Parameter::kInsert ? begin_insertion
                           : parameter == Parameter::kAddSensor
                               ? define_sensor_slot
                               : queue_selection;
  if (!apply_words(step, words))
    record_discrepancy(step, Discrepancy::kRejectedChange);
  return std::nullopt;
}

void handle_insertion_message(Step& step, const Event& event) {
  const auto message = event.payload.decode<StructureMessage>();
  if (message.kind == MessageKind::kDivert) return divert_output(step, message);
  if (message.kind == MessageKind::kAttach) return attach_spare(step, message);
  relink_input(step, message);
}

bool intercept_message(Step& step, const Event& event, const Message& message) {
  using enum MessageKind;
  const MessageKind kind = message.kind;
  if (step.has_type(ObjectType::kSpare)) {
    return event.sender != step.get_index() && kind != kOrder &&
           kind != kDivert && kind != kAttach;
  }
  // A spare gets such a message by way of its own sender.
  if (((kind < kCredit || kind > kExpedite) && kind != kUpstreamSearch) ||
      step.get_view().find_record<OutputRecord>(message.link) == nullptr) {
    return false;
  }
  const Link& output = step.get_object().outputs[message.link];
  if (event.sender == output.peer) return false;
  step.send_over_link(output, message);
  return true;
}

}  // namespace twinwarp::plant
