#include "api/scenario/scenario_question.h"

#include <algorithm>

#include "api/scenario/scenario_text.h"
#include "plant/definition/clock_time.h"
#include "scenario/metrics.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

using nlohmann::json;

class QuestionParser {
 public:
  QuestionParser(const plant::Schedule& schedule, pb::ScenarioRequest& request)
      : calendar_(schedule.calendar),
        overtime_(schedule.overtime),
        fork_time_(request.fork_time()),
        request_(request) {}

  absl::Status parse_period(FieldParser& fields) {
    const auto horizon = fields.parse_duration_field("horizon");
    const auto shift = fields.parse_string("shift");
    const json* const window =
        fields.find_field("window", &json::is_object, "an object");
    const int count =
        (horizon ? 1 : 0) + (shift ? 1 : 0) + (window != nullptr ? 1 : 0);
    if (count == 0)
      fields.refuse_field(
          "horizon",
          "a duration such as \"8h\", unless window or shift is given");
    TWINWARP_RETURN_IF_ERROR(fields.get_status());
    if (count > 1)
      return absl::InvalidArgumentError(
          "horizon, window and shift exclude each other");
    if (window != nullptr) return parse_window(*window);
    if (horizon) {
      request_.set_horizon(*horizon);
      return absl::OkStatus();
    }
    const auto interval =
        plant::find_shift(calendar_, *shift, fork_time_, overtime_);
    if (!interval.ok())
      return add_field_to_error("shift", *shift, interval.status());
    return set_window(*interval);
  }

  void set_utc_offset() {
    const Time time = get_window(request_).begin;
    request_.set_utc_offset_minutes(
        static_cast<int>((calendar_.convert_to_local(time) - time) / kMinute));
  }

  absl::Status parse_changes(FieldParser& fields) {
    if (const json* const changes =
            fields.find_field("changes", &json::is_array, "an array")) {
      request_.set_changes(serialize_json(*changes));
    }
    return fields.get_status();
  }

  absl::Status resolve_all_change_times() {
    TWINWARP_RETURN_IF_ERROR(
        resolve_change_times("changes", *request_.mutable_changes()));
    for (int index = 0; index < request_.alternatives_size(); ++index) {
      TWINWARP_RETURN_IF_ERROR(resolve_change_times(
          fmt::format("alternatives[{}].changes", index),
          *request_.mutable_alternatives(index)->mutable_changes()));
    }
    return absl::OkStatus();
  }

  absl::Status parse_comparison(FieldParser& fields) {
    const json* const alternatives =
        find_alternative_list(fields, "alternatives");
    const json* const sweep =
        fields.find_field("sweep", &json::is_object, "an object");
    const auto kpi = fields.parse_string("rank_by");
    if (kpi && std::ranges::count(kMetricNames, *kpi) == 0)
      fields.refuse_field(
          "rank_by", fmt::format("one of {}", fmt::join(kMetricNames, ", ")));
    TWINWARP_RETURN_IF_ERROR(fields.get_status());
    if (alternatives == nullptr && sweep == nullptr) {
      return kpi ? absl::InvalidArgumentError(
                       "rank_by requires alternatives or sweep")
                 : absl::OkStatus();
    }
    if (alternatives != nullptr && sweep != nullptr)
      return absl::InvalidArgumentError(
          "alternatives and sweep exclude each other");
    request_.set_rank_kpi(kpi.value_or("job_count"));
    if (sweep != nullptr) return parse_sweep(*sweep);
    for (const json& alternative : *alternatives)
      TWINWARP_RETURN_IF_ERROR(parse_alternative(alternative));
    return absl::OkStatus();
  }

 private:
  static absl::Status add_field_to_error(std::string_view field,
                                         const json& value,
                                         const absl::Status& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}={:.80}: {}", field, serialize_json(value),
                    std::string(error.message())));
  }

  static const json* find_alternative_list(FieldParser& fields,
                                           const char* name) {
    const std::string expected =
        fmt::format("an array of 2 to {} entries", kMaxAlternativeCount);
    const json* const list = fields.find_field(name, &json::is_array, expected);
    if (list != nullptr &&
        (list->size() < 2 || list->size() > kMaxAlternativeCount))
      fields.refuse_field(name, expected);
    return list;
  }

  absl::StatusOr<Time> resolve_time(std::string_view field, const json& value,
                                    Time min_time) const {
    auto time = plant::parse_clock_time(calendar_, format_change_value(value),
                                        min_time);
    if (!time.ok()) return add_field_to_error(field, value, time.status());
    return time;
  }

  // Returns the occurrence of a valid `value` after `time` if that is before
  // `end`, or else `time`. A day has two if daylight saving skips the first.
  Time advance_occurrence(const json& value, Time time, Time end) const {
    const Time next = resolve_time("", value, time + 1).value();
    return next < end ? next : time;
  }

  Time subtract_day(Time time) const {
    return calendar_.convert_to_utc(calendar_.convert_to_local(time) -
                                    plant::kDay);
  }

  // Times of day mean the first such window that has not ended.
  absl::Status parse_window(const json& window) {
    TWINWARP_RETURN_IF_ERROR(check_known_fields(window, {"from", "to"}));
    const json from = window.value("from", json());
    TWINWARP_ASSIGN_OR_RETURN(
        const Time earliest_begin,
        resolve_time("window.from", from, fork_time_ - plant::kWeek));
    TWINWARP_ASSIGN_OR_RETURN(
        const Time end,
        resolve_time("window.to", window.value("to", json()),
                     std::max(earliest_begin, fork_time_) + kSecond));
    const Time begin =
        resolve_time("window.from", from, subtract_day(end)).value();
    return set_window({advance_occurrence(from, begin, end), end});
  }

  absl::Status set_window(plant::Interval window) {
    if (window.end < std::max(window.begin, fork_time_) + kSecond ||
        window.end > std::min(window.begin, fork_time_) + kMaxHorizon) {
      return absl::InvalidArgumentError(fmt::format(
          "window: to={} must be 1s to {} after both from={} and at={}",
          plant::format_clock_time(calendar_, window.end),
          format_duration(kMaxHorizon),
          plant::format_clock_time(calendar_, window.begin),
          plant::format_clock_time(calendar_, fork_time_)));
    }
    request_.set_window_start(window.begin);
    request_.set_horizon(window.end - fork_time_);
    return absl::OkStatus();
  }

  // A time of day is in the window if possible, and otherwise before it.
  absl::StatusOr<Time> resolve_change_time(const std::string& field,
                                           const json& at) const {
    const plant::Interval window = get_window(request_);
    constexpr std::string_view kOffsetPrefix = "start+";
    if (const std::string text = at.is_string() ? at : "";
        text.starts_with(kOffsetPrefix)) {
      const absl::StatusOr<Duration> offset =
          parse_duration(text.substr(kOffsetPrefix.size()));
      if (!offset.ok()) return add_field_to_error(field, at, offset.status());
      return std::max(fork_time_, window.begin) +
             std::min(*offset, window.end - window.begin);
    }
    const Time min_time =
        std::max(fork_time_, std::min(window.begin, subtract_day(window.end)));
    TWINWARP_ASSIGN_OR_RETURN(const Time time,
                              resolve_time(field, at, min_time));
    return time < window.begin ? advance_occurrence(at, time, window.end)
                               : time;
  }

  absl::Status resolve_change_times(const std::string& path,
                                    std::string& text) const {
    if (text.empty()) return absl::OkStatus();
    json changes = json::parse(text);
    const plant::Interval window = get_window(request_);
    for (std::size_t index = 0; index < changes.size(); ++index) {
      json& change = changes[index];
      if (!change.contains("at")) continue;
      const std::string field = fmt::format("{}[{}].at", path, index);
      TWINWARP_ASSIGN_OR_RETURN(const Time time,
                                resolve_change_time(field, change["at"]));
      if (change.contains("after"))
        return add_field_to_error(field, change["at"],
                                  absl::InvalidArgumentError("excludes after"));
      if (time < fork_time_ || time >= window.end) {
        return add_field_to_error(
            field, change["at"],
            absl::InvalidArgumentError(
                fmt::format("must be from {} until before {}",
                            plant::format_clock_time(calendar_, fork_time_),
                            plant::format_clock_time(calendar_, window.end))));
      }
      change["at"] = plant::format_clock_time(calendar_, time);
    }
    text = serialize_json(changes);
    return absl::OkStatus();
  }

  absl::Status parse_alternative(const json& object) {
    const std::string path =
        fmt::format("alternatives[{}]", request_.alternatives_size());
    if (!object.is_object())
      return add_field_to_error(
          path, object, absl::InvalidArgumentError("must be an object"));
    FieldParser fields(object, path + ".", {"name", "changes"});
    const auto name = fields.parse_string("name");
    const json* const changes =
        fields.find_field("changes", &json::is_array, "an array");
    TWINWARP_RETURN_IF_ERROR(fields.get_status());
    if (name && !name->empty() &&
        std::ranges::count(request_.alternatives(), *name,
                           &pb::ScenarioAlternative::name) > 0) {
      return add_field_to_error(path + ".name", *name,
                                absl::InvalidArgumentError("must be unique"));
    }
    pb::ScenarioAlternative& alternative = *request_.add_alternatives();
    alternative.set_name(name.value_or(""));
    alternative.set_changes(changes != nullptr ? serialize_json(*changes)
                                               : "[]");
    return absl::OkStatus();
  }

  // The other fields of `sweep` are those of a change.
  absl::Status parse_sweep(const json& sweep) {
    FieldParser fields(sweep, "sweep.",
                       {"object", "area", "type", "after", "at", "stop_for",
                        "set", "parameter", "values"});
    const auto parameter = fields.parse_string("parameter");
    if (!parameter) fields.refuse_field("parameter", "a string");
    const json* const values = find_alternative_list(fields, "values");
    if (values == nullptr) fields.refuse_field("values", "an array");
    fields.find_field("set", &json::is_object, "an object");
    TWINWARP_RETURN_IF_ERROR(fields.get_status());
    json change = sweep;
    change.erase("parameter");
    change.erase("values");
    const bool is_field =
        parameter == "stop_for" || parameter == "after" || parameter == "at";
    for (const json& value : *values) {
      (is_field ? change : change["set"])[*parameter] = value;
      const std::string name = *parameter + " " + format_change_value(value);
      // A result names an alternative without a name by its changes.
      TWINWARP_RETURN_IF_ERROR(parse_alternative(
          {{"name", name.size() <= kMaxLabelBytes ? name : ""},
           {"changes", json::array({change})}}));
    }
    return absl::OkStatus();
  }

  const plant::Calendar& calendar_;
  const Duration overtime_;
  const Time fork_time_;
  pb::ScenarioRequest& request_;
};

}  // namespace

absl::Status parse_question(const plant::Schedule& schedule,
                            FieldParser& fields, pb::ScenarioRequest& request) {
  QuestionParser parser(schedule, request);
  TWINWARP_RETURN_IF_ERROR(parser.parse_period(fields));
  TWINWARP_RETURN_IF_ERROR(parser.parse_changes(fields));
  return parser.parse_comparison(fields);
}

absl::Status resolve_clock_times(const plant::Schedule& schedule,
                                 pb::ScenarioRequest& request) {
  QuestionParser parser(schedule, request);
  parser.set_utc_offset();
  return parser.resolve_all_change_times();
}

}  // namespace twinwarp
