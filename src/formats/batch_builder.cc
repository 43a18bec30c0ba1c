#include "formats/batch_builder.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "base/status.h"
#include "formats/known_units.h"
#include "formats/series/field_names.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// Equal for the spellings of one unit, such as "°C", "degC" and "Celsius".
std::string canonicalize_unit(std::string_view unit) {
  static const RE2 kDegree(R"((?i)\x{b0}|deg(rees?)?| )");
  static const RE2 kName(
      "celsius|fahrenheit|kelvins?|amp(?:ere)?s?|volts?|watts?|"
      "newtons?|sec(?:ond)?s?|lit(?:er|re)s?");
  std::string text(unit);
  RE2::GlobalReplace(&text, kDegree, "");
  // Case tells the prefix mega from milli.
  const bool is_mega = text.starts_with('M');
  absl::AsciiStrToLower(&text);
  if (RE2::FullMatch(text, kName)) return text.substr(0, 1);
  if (text == "percent") return "%";
  return is_mega ? 'M' + text.substr(1) : text;
}

}  // namespace

void BatchBuilder::start_message(std::size_t content_hash) {
  ++message_number_;
  message_hash_ = content_hash;
}

std::optional<SensorIndex> BatchBuilder::accept_resolution(
    const SeriesResolution& resolution) {
  using Outcome = SeriesResolution::Outcome;
  if (resolution.outcome == Outcome::kIgnored) {
    add_ignored(resolution.reason);
  } else if (resolution.outcome != Outcome::kSensor) {
    batch_.refusals.push_back(
        {index_, /*is_unknown_sensor=*/true, resolution.reason});
  } else if (plant::is_parameter_sensor(resolution.sensor) &&
             !options_.accepts_parameters) {
    // A gateway's token must not be able to reconfigure the plant.
    add_invalid(
        fmt::format("sensor=\"{}\" is a parameter; use POST /v1/changes",
                    plant::get_sensor_name(get_plant(), resolution.sensor)));
  } else {
    return resolution.sensor;
  }
  return std::nullopt;
}

bool BatchBuilder::add_sample(SensorIndex sensor,
                              const absl::StatusOr<Sample>& sample) {
  absl::StatusOr<Value> value = Value::from_bad_quality();
  if (!sample.ok()) {
    value = sample.status();
  } else if (sample->is_good) {
    value = convert_value(sensor, *sample);
  }
  if (!value.ok()) {
    const std::string message(value.status().message());
    // The errors of plant::validate_value name the sensor already.
    add_invalid(message.starts_with("sensor ")
                    ? message
                    : fmt::format("sensor=\"{}\": {}",
                                  plant::get_sensor_name(get_plant(), sensor),
                                  message));
    return false;
  }
  Reading reading{sample->time, sensor, sample->sequence.value_or(0), *value};
  if (!sample->sequence && assigns_sequences_) assign_sequence(reading);
  batch_.entries.push_back({reading, index_});
  return true;
}

void BatchBuilder::add_invalid(std::string message) {
  batch_.refusals.push_back({.index = index_, .message = std::move(message)});
}

absl::Status BatchBuilder::check_unit(SensorIndex sensor, Time time,
                                      std::string_view unit) const {
  const std::string& declared = get_plant().sensors[sensor].unit;
  // The plant has only the units of its newest revision.
  if (declared.empty() ||
      canonicalize_unit(declared) == canonicalize_unit(unit) ||
      get_plant().find_revision(time) != get_plant().revision) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "unit=\"{}\" differs from unit=\"{}\" of sensor=\"{}\"; units are not "
      "converted",
      unit, declared, plant::get_sensor_name(get_plant(), sensor, time)));
}

absl::StatusOr<Value> BatchBuilder::convert_value(SensorIndex sensor,
                                                  const Sample& sample) {
  const RawValue& raw = sample.value;
  const std::optional<TextWithUnit> text = split_unit(get_plant(), sensor, raw);
  absl::StatusOr<Value> value = convert_raw_value(
      get_plant(), sensor, text ? text->number : raw, options_.numbers);
  if (!text && !sample.stated_unit.empty() &&
      sensor < get_plant().sensors.size()) {
    const std::string& declared = get_plant().sensors[sensor].unit;
    if (!declared.empty() && declared != sample.stated_unit &&
        have_different_scales(canonicalize_unit(declared),
                              canonicalize_unit(sample.stated_unit))) {
      TWINWARP_RETURN_IF_ERROR(
          check_unit(sensor, sample.time, sample.stated_unit));
    }
  }
  if (!text || !value.ok()) return value;
  // Grafana prints 1200 as "1.20 K", which is also a temperature.
  constexpr auto kMultipliers = std::to_array<std::string_view>(
      {"k", "K", "M", "G", "Mil", "Bil", "Tri", "Tsd", "Tsd.", "Mio", "Mio.",
       "Mrd", "Mrd."});
  if (contains_name(kMultipliers, text->unit)) {
    return absl::InvalidArgumentError(fmt::format(
        "value=\"{:.60} {}\" may have a multiplier instead of a unit; export "
        "unformatted numbers",
        text->number, text->unit));
  }
  const std::string name =
      plant::get_sensor_name(get_plant(), sensor, sample.time);
  TWINWARP_RETURN_IF_ERROR(check_unit(sensor, sample.time, text->unit));
  const std::string& declared = get_plant().sensors[sensor].unit;
  const bool is_declared =
      canonicalize_unit(declared) == canonicalize_unit(text->unit) &&
      !declared.empty();
  if (!is_declared && !is_known_unit(text->unit)) {
    return absl::InvalidArgumentError(fmt::format(
        "value=\"{:.60} {}\" may be an error text; if \"{}\" is a unit, give "
        "it as the sensor's unit in the plant file",
        text->number, text->unit, text->unit));
  }
  const std::string& unit =
      units_.try_emplace(std::pair(sensor, name), text->unit).first->second;
  if (unit == text->unit) return value;
  return absl::InvalidArgumentError(
      fmt::format("unit=\"{}\" differs from \"{}\" of an earlier value; units "
                  "are not converted",
                  text->unit, unit));
}

void BatchBuilder::assign_sequence(Reading& reading) {
  SensorHistory& history = histories_[reading.sensor];
  if (history.message_number != message_number_) {
    if (history.message_hash == message_hash_) {
      history.last_reading = history.reading_before_message;
    }
    history.reading_before_message = history.last_reading;
    history.message_number = message_number_;
    history.message_hash = message_hash_;
  }
  std::optional<Reading> last = history.last_reading;
  if (const std::optional<Reading>& inserted = history.inserted_reading;
      inserted && inserted->time == reading.time &&
      (!last || last->time != reading.time ||
       last->sequence < inserted->sequence)) {
    last = inserted;
  }
  if (last && last->time == reading.time) {
    reading.sequence = get_next_sequence(*last, reading.value);
  }
  history.last_reading = reading;
}

}  // namespace twinwarp
