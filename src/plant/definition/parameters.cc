#include "plant/definition/parameters.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "plant/definition/names.h"
#include "plant/state/records.h"

namespace twinwarp::plant {
namespace {

// A shorter mean could keep a running plant in one instant, or nearly so.
constexpr Duration kMinMean = kMillisecond;

struct Range {
  double min = 0;
  double max = 0;
  bool is_duration = false;
  bool is_integer = false;
};

std::string_view get_value_text(const Value& value) {
  return value.get_type() == Value::Type::kString ? value.get_string() : "";
}

std::optional<double> parse_operand(std::string_view text, bool is_duration) {
  if (is_duration) {
    const absl::StatusOr<Duration> duration = parse_duration(text);
    if (!duration.ok()) return std::nullopt;
    return static_cast<double>(*duration);
  }
  double number = 0;
  if (!absl::SimpleAtod(convert_to_absl(text), &number) ||
      !std::isfinite(number) || number < 0) {
    return std::nullopt;
  }
  return number;
}

absl::Status create_range_error(const Range& range) {
  const auto format_bound = [&](double bound) {
    return range.is_duration ? format_duration(static_cast<Duration>(bound))
                             : fmt::format("{}", bound);
  };
  return absl::InvalidArgumentError(fmt::format(
      "must be {} from {} to {}, or a string with +, - or * for a relative "
      "change",
      range.is_duration ? "a duration"
                        : (range.is_integer ? "an integer" : "a number"),
      format_bound(range.min), format_bound(range.max)));
}

// The result of a relative change is clamped to `range`.
absl::StatusOr<double> resolve_value(const Value& value, double current,
                                     const Range& range) {
  const std::string_view text = get_value_text(value);
  const bool is_relative = text.find_first_of("+-*") == 0;
  std::optional<double> operand;
  if (value.get_type() == Value::Type::kNumber && !range.is_duration) {
    operand = value.get_number();
  } else {
    operand = parse_operand(text.substr(is_relative ? 1 : 0),
                            range.is_duration && !text.starts_with('*'));
  }
  if (!operand) return create_range_error(range);
  if (is_relative) {
    const double result = text[0] == '*'   ? current * *operand
                          : text[0] == '+' ? current + *operand
                                           : current - *operand;
    return std::clamp(range.is_integer ? std::round(result) : result, range.min,
                      range.max);
  }
  if (!(*operand >= range.min && *operand <= range.max) ||
      (range.is_integer && *operand != std::floor(*operand))) {
    return create_range_error(range);
  }
  return *operand;
}

template <typename Field>
absl::Status update_field(Field& field, const Value& value,
                          const Range& range) {
  TWINWARP_ASSIGN_OR_RETURN(
      const double result,
      resolve_value(value, static_cast<double>(field), range));
  field = static_cast<Field>(result);
  return absl::OkStatus();
}

// A duration changes the mean and keeps the shape.
absl::Status update_distribution(Distribution& distribution,
                                 const Value& value) {
  const std::string_view text = get_value_text(value);
  if (text.empty() || !absl::ascii_isalpha(text[0])) {
    return update_field(distribution.mean, value,
                        {kMinMean, kMaxDuration, true});
  }
  TWINWARP_ASSIGN_OR_RETURN(distribution, parse_distribution(text));
  return distribution.mean >= kMinMean
             ? absl::OkStatus()
             : absl::InvalidArgumentError("mean must be at least 1ms");
}

absl::Status update_mtbf(Distribution& mtbf, const Value& value) {
  if (get_value_text(value) == "none") {
    mtbf = {};
    return absl::OkStatus();
  }
  const bool has_failures = mtbf.mean > 0;
  if (!has_failures) mtbf.kind = Distribution::Kind::kExponential;
  TWINWARP_RETURN_IF_ERROR(update_distribution(mtbf, value));
  if (!has_failures && get_value_text(value).find_first_of("+-*") == 0)
    mtbf = {};
  return absl::OkStatus();
}

absl::Status update_calendar(const PlantDefinition& plant,
                             std::uint16_t& calendar, const Value& value) {
  if (const auto index = plant.find_calendar(get_value_text(value))) {
    calendar = *index;
    return absl::OkStatus();
  }
  std::vector<std::string_view> names;
  for (const Calendar& entry : plant.calendars) names.emplace_back(entry.name);
  names.emplace_back("none");
  return absl::InvalidArgumentError(
      fmt::format("must be one of {}", fmt::join(names, ", ")));
}

absl::StatusOr<ParameterChange> parse_weight(
    const std::vector<std::string>& names, std::uint32_t key_base,
    std::string_view text) {
  const std::size_t separator = text.rfind('=');
  const auto index = find_name<std::uint32_t>(names, text.substr(0, separator));
  const auto weight = parse_operand(text.substr(separator + 1), false);
  if (separator == std::string_view::npos || !index || !weight ||
      *weight > 1e9) {
    return absl::InvalidArgumentError(
        fmt::format("must be NAME=WEIGHT with a weight from 0 to 1e9 and one "
                    "of the names {}",
                    fmt::join(names, ", ")));
  }
  return WeightChange{key_base + *index, *weight};
}

absl::Status update_parameters(const PlantDefinition& plant, ObjectType type,
                               Parameters& current, Parameter parameter,
                               const Value& value) {
  switch (parameter) {
    case Parameter::kMtbf:
      return update_mtbf(current.mtbf, value);
    case Parameter::kMttr:
      if (current.mttr.mean == 0) current.mttr = kDefaultRepairTime;
      return update_distribution(current.mttr, value);
    case Parameter::kCapacity:
    case Parameter::kCount:
      return update_field(
          current.capacity, value,
          {.min = type == ObjectType::kBuffer || is_pool(type) ? 0.0 : 1.0,
           .max = type == ObjectType::kAgvFleet ? double{kMaxVehicleCount}
                                                : double{kMaxQueueCapacity},
           .is_integer = true});
    case Parameter::kBatchSize:
      return update_field(current.batch_size, value,
                          {.min = 1, .max = 1000, .is_integer = true});
    case Parameter::kReworkRate:
      return update_field(current.rework_rate, value, {0, 1});
    case Parameter::kScrapRate:
      return update_field(current.scrap_rate, value, {0, 1});
    case Parameter::kCalendar:
      return update_calendar(plant, current.calendar, value);
    case Parameter::kOvertime:
      return update_field(current.overtime, value, {0, kDay, true});
    default:
      return update_distribution(current.process_time, value);
  }
}

absl::StatusOr<RemovalChange> parse_removal(std::string_view text) {
  if (text == "true" || text == "false") return RemovalChange{text == "true"};
  return absl::InvalidArgumentError("must be true or false");
}

absl::StatusOr<SensorRemovalChange> parse_sensor_removal(
    const PlantDefinition& plant, const ObjectDefinition& object,
    std::string_view text) {
  const std::pair<std::string, std::string> words =
      absl::StrSplit(convert_to_absl(text), ' ');
  TWINWARP_ASSIGN_OR_RETURN(const RemovalChange removal,
                            parse_removal(words.second));
  SensorIndex sensor = 0;
  if (!absl::SimpleAtoi(words.first, &sensor) || is_parameter_sensor(sensor) ||
      !has_sensor(plant, sensor) ||
      plant.objects[get_sensor_object(plant, sensor)].name != object.name) {
    return absl::InvalidArgumentError("must name a sensor of the object");
  }
  return SensorRemovalChange{sensor, removal.is_removed};
}

// Such an oven would reserve a slot beyond `buffer` without having a part.
absl::Status check_zero_capacity(const PlantDefinition& plant,
                                 const ObjectDefinition& buffer) {
  for (const Link& input : buffer.inputs) {
    const ObjectDefinition& oven = plant.objects[input.peer];
    if (oven.reserves_exit && !oven.has_default_reservation) {
      return absl::InvalidArgumentError(
          fmt::format("must leave a capacity of at least 1, because the "
                      "preceding oven \"{}\" has reserve_exit=true",
                      oven.name));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<PartCorrection> parse_correction(Parameter parameter,
                                                const Value& value) {
  PartCorrection correction = {.parameter = parameter};
  if (parameter == Parameter::kInventory &&
      value.get_type() == Value::Type::kNumber) {
    TWINWARP_RETURN_IF_ERROR(update_field(
        correction.part_count, value,
        {.max = kMaxInventoryObjectPartCount, .is_integer = true}));
  } else if (const auto id = parse_correctable_id(get_value_text(value))) {
    correction.id = *id;
  } else {
    return absl::InvalidArgumentError(
        fmt::format("must be a body ID of {}", PartId::kSyntax));
  }
  return correction;
}

}  // namespace

std::optional<PartId> parse_correctable_id(std::string_view text) {
  constexpr std::uint64_t kMaxSerialNumber = std::uint64_t{1} << 50;
  const std::optional<PartId> id = PartId::parse_text(text);
  if (id && id->is_generated() && id->get_serial_number() > kMaxSerialNumber)
    return std::nullopt;
  return id;
}

bool has_parameter(const ObjectDefinition& object, Parameter parameter) {
  const ObjectType type = object.type;
  const bool is_spare = type == ObjectType::kSpare;
  if (type == ObjectType::kRemoved) return false;
  switch (parameter) {
    case Parameter::kStopFor:
    case Parameter::kCalendar:
    case Parameter::kOvertime:
    case Parameter::kRemoveSensor:
      return true;
    case Parameter::kRemove:
      // Bypassing an object changes neither its loans nor the delay of a link.
      return object.is_avoidable ||
             (object.pool == kNoObject && !is_pool(type) &&
              type != ObjectType::kTransfer);
    case Parameter::kCycleTime:
      return is_spare || (is_station(type) && !object.is_device());
    case Parameter::kInterval:
    case Parameter::kOrder:
    case Parameter::kDue:
    case Parameter::kRemovePart:
    case Parameter::kVariantMix:
    case Parameter::kColorMix:
      return type == ObjectType::kSource;
    case Parameter::kTravelTime:
      return is_spare || type == ObjectType::kConveyor ||
             type == ObjectType::kTransfer || type == ObjectType::kAgv;
    case Parameter::kDwellTime:
      return is_spare || type == ObjectType::kOven;
    case Parameter::kMtbf:
    case Parameter::kMttr:
      return is_spare || can_fail(type);
    case Parameter::kCapacity:
      return is_spare ||
             (type >= ObjectType::kBuffer && type <= ObjectType::kAgv);
    case Parameter::kInventory:
    case Parameter::kMovePart:
      return !is_spare && (has_parameter(object, Parameter::kCycleTime) ||
                           has_parameter(object, Parameter::kCapacity));
    case Parameter::kCount:
      return is_pool(type);
    case Parameter::kRepairPriority:
    case Parameter::kRemainingRepairTime:
      return object.repair_crew != kNoObject;
    case Parameter::kBatchSize:
      return type == ObjectType::kBuffer;
    case Parameter::kReworkRate:
      return object.has_rework_output;
    case Parameter::kScrapRate:
      return type == ObjectType::kInspection;
    case Parameter::kWatch:
      return type == ObjectType::kSink || type == ObjectType::kInspection ||
             type == ObjectType::kAssembly;
    default:
      return false;
  }
}

absl::StatusOr<ParameterChange> interpret_change(const PlantDefinition& plant,
                                                 const ObjectDefinition& object,
                                                 Parameters current,
                                                 Parameter parameter,
                                                 const Value& value) {
  if (parameter == Parameter::kTravelTime &&
      object.type == ObjectType::kTransfer) {
    Distribution time = {.mean = object.inputs[0].delay};
    TWINWARP_RETURN_IF_ERROR(update_distribution(time, value));
    return TransferTimeChange{time.mean};
  }
  const std::string_view text = get_value_text(value);
  switch (parameter) {
    case Parameter::kStopFor:
    case Parameter::kRemainingRepairTime: {
      const absl::StatusOr<Duration> duration = parse_duration(text);
      if (duration.ok() && *duration <= kMaxDuration) {
        if (parameter == Parameter::kStopFor) return StopChange{*duration};
        return RepairTimeChange{*duration};
      }
      return absl::InvalidArgumentError(
          "must be a non-negative duration such as 30m, of at most 10 years");
    }
    case Parameter::kRepairPriority: {
      RepairPriorityChange change;
      if (text.find_first_of("+-*") != 0 &&
          update_field(change.priority, value,
                       {.max = 1000, .is_integer = true})
              .ok())
        return change;
      return absl::InvalidArgumentError("must be an integer from 0 to 1000");
    }
    case Parameter::kVariantMix:
      return parse_weight(plant.variants, 0, text);
    case Parameter::kColorMix:
      return parse_weight(plant.colors, WeightRecord::kColorKeyBase, text);
    case Parameter::kWatch:
      if (const auto id = PartId::parse_text(text)) return *id;
      return absl::InvalidArgumentError(
          fmt::format("must be a body ID of {}", PartId::kSyntax));
    case Parameter::kOrder:
      return parse_order_value(plant, text);
    case Parameter::kDue:
      return parse_due_value(text);
    case Parameter::kInventory:
    case Parameter::kMovePart:
    case Parameter::kRemovePart:
      return parse_correction(parameter, value);
    case Parameter::kRemove:
      return parse_removal(text);
    case Parameter::kRemoveSensor:
      return parse_sensor_removal(plant, object, text);
    default:
      TWINWARP_RETURN_IF_ERROR(
          update_parameters(plant, object.type, current, parameter, value));
      if (parameter == Parameter::kCapacity && current.capacity == 0)
        TWINWARP_RETURN_IF_ERROR(check_zero_capacity(plant, object));
      return current;
  }
}

Parameters merge_overrides(const ObjectDefinition& former,
                           const ObjectDefinition& next,
                           const Parameters& overrides) {
  Parameters merged = next.parameters;
  const auto merge_fields = [&](auto... fields) {
    ((merged.*fields =
          (merged.*fields == former.parameters.*fields ? overrides : merged).*
          fields),
     ...);
  };
  const auto is_shared = [&](Parameter parameter) {
    return has_parameter(former, parameter) && has_parameter(next, parameter);
  };
  using enum Parameter;
  merge_fields(&Parameters::overtime);
  if (is_shared(kCapacity) || is_shared(kCount))
    merge_fields(&Parameters::capacity);
  if (is_shared(kCapacity) && next.type != ObjectType::kBuffer)
    merged.capacity = std::max(merged.capacity, 1U);
  if (is_shared(kBatchSize)) merge_fields(&Parameters::batch_size);
  if (next.type != ObjectType::kTransfer &&
      std::ranges::any_of(
          std::array{kCycleTime, kInterval, kTravelTime, kDwellTime},
          is_shared))
    merge_fields(&Parameters::process_time);
  if (is_shared(kMtbf)) merge_fields(&Parameters::mtbf, &Parameters::mttr);
  if (is_shared(kScrapRate)) merge_fields(&Parameters::scrap_rate);
  if (is_shared(kReworkRate)) merge_fields(&Parameters::rework_rate);
  return merged;
}

}  // namespace twinwarp::plant
