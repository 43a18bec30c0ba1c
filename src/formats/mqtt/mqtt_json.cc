#include "formats/mqtt/mqtt_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "client/reading_json.h"
#include "formats/mqtt/json_members.h"
#include "formats/mqtt/opc_ua_json.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using simdjson::dom::element;
using simdjson::dom::element_type;
using SegmentKind = PathSegment::Kind;
using Convention = QualityCodes::Convention;
using Members = std::vector<JsonMember>;

constexpr std::size_t kMaxDepth = 16;
// Each value repeats the path in its name, so this bounds the work for it.
constexpr std::size_t kMaxPathBytes = 4096;

// Units differ by a factor of 1000, and the twin takes only times near
// wall-clock, so no other unit could give a time that it accepts.
std::string infer_time_unit(std::string_view number) {
  const std::size_t digit_count = std::min(number.find('.'), number.size());
  if (digit_count <= 11) return "s";
  if (digit_count <= 14) return "ms";
  return digit_count <= 17 ? "us" : "ns";
}

bool is_scalar(element value) {
  return !value.is_object() && !value.is_array();
}

absl::StatusOr<RawValue> convert_to_raw_value(element value) {
  switch (value.type()) {
    case element_type::STRING:
      return RawValue(value.get_string().value_unsafe());
    case element_type::INT64:
      return RawValue(value.get_int64().value_unsafe());
    case element_type::UINT64:
      return RawValue(value.get_uint64().value_unsafe());
    default:
      return parse_value_json(value);
  }
}

// Python writes NaN and Infinity. JsonCpp writes infinity as 1e+9999.
bool is_non_finite_number(std::string_view token) {
  if (token == "NaN" || token == "Infinity" || token == "-Infinity")
    return true;
  double number = 0;
  return absl::ascii_isdigit(token.back()) &&
         token.find_first_of("Ee") != std::string_view::npos &&
         absl::SimpleAtod({token.data(), token.size()}, &number) &&
         std::isinf(number);
}

// Returns what to parse in place of a token outside strings: null for a number
// that is not finite, and a string for one whose digits a double would lose,
// such as a time in seconds with nanoseconds.
std::optional<std::string> replace_token(std::string_view token) {
  constexpr std::size_t kMaxExactSize = 16;
  constexpr std::size_t kMaxIntegerSize = 19;
  constexpr std::size_t kEpochSecondsSize = 10;
  if (is_non_finite_number(token)) return "null";
  if (token.size() <= kMaxExactSize ||
      token.find_first_not_of("0123456789.", token.starts_with('-') ? 1 : 0) !=
          std::string_view::npos) {
    return std::nullopt;
  }
  const std::size_t point = token.find('.');
  const bool is_inexact = point == std::string_view::npos
                              ? token.size() > kMaxIntegerSize
                              : point >= kEpochSecondsSize;
  return is_inexact ? std::optional(fmt::format("\"{}\"", token))
                    : std::nullopt;
}

std::string replace_tokens(std::string_view json) {
  std::string result;
  result.reserve(json.size() + simdjson::SIMDJSON_PADDING);
  const auto is_token_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' ||
           character == '-' || character == '+';
  };
  while (!json.empty()) {
    std::size_t size = 1;
    if (json[0] == '"') {
      while (size < json.size() && json[size] != '"') {
        size += json[size] == '\\' ? 2 : 1;
      }
      ++size;
    } else if (is_token_character(json[0])) {
      size = std::ranges::find_if_not(json, is_token_character) - json.begin();
    }
    const std::string_view token = json.substr(0, size);
    const std::optional<std::string> replacement = replace_token(token);
    result += replacement ? *replacement : token;
    json.remove_prefix(token.size());
  }
  return result;
}

bool has_key(const Members& members,
             std::initializer_list<std::string_view> keys) {
  return std::ranges::any_of(members, [&](const JsonMember& member) {
    return contains_name(keys, member.key);
  });
}

// Returns the member with `role` that has the preferred name, or null.
const JsonMember* find_member(const Members& members, FieldRole role) {
  const JsonMember* best = nullptr;
  for (const JsonMember& member : members) {
    if (member.role != role) continue;
    if (best == nullptr ||
        get_role_rank(member.key) < get_role_rank(best->key)) {
      best = &member;
    }
  }
  return best;
}

bool is_robot_or_tool(const PathSegment& segment) {
  return segment.is_robot ||
         (segment.is_tool && segment.kind == SegmentKind::kDevice);
}

// What an element inherits from the topic and from the objects around it.
struct Scope {
  SeriesName get_name() const {
    if (!names_sensor) return SeriesName::from_path(path, form);
    std::vector<PathSegment> segments;
    std::ranges::copy_if(path, std::back_inserter(segments), is_robot_or_tool);
    segments.push_back({path.back().text});
    return SeriesName::from_path(segments, form);
  }

  void append_segment(const std::string& segment) {
    path.push_back({segment});
    form = SeriesForm::kField;
    names_sensor = false;
    is_in_container = false;
  }

  // Distinguishes series, which keep their short names.
  void insert_segment(const JsonMember& member, SegmentKind kind,
                      bool is_before_last) {
    PathSegment segment{
        convert_to_text(member.value), kind,
        contains_name(kRobotFieldNames, canonicalize_name(member.key)),
        // Telegraf's tags have keys such as "tags.gun".
        is_tool_field(member.key.substr(member.key.rfind('.') + 1))};
    if (is_robot_or_tool(segment) && segment.text.empty()) return;
    path.insert(path.end() - (is_before_last ? 1 : 0), std::move(segment));
  }

  void set_bad_quality() {
    if (sample.ok()) sample->is_good = false;
  }

  // Keeps the first error.
  void add_error(const absl::Status& error) {
    if (sample.ok() && !error.ok()) sample = error;
  }

  // The levels of the topic, then devices, tags and keys.
  std::vector<PathSegment> path;
  SeriesForm form = SeriesForm::kTopic;
  // Whether the last segment comes from the key "sensor".
  bool names_sensor = false;
  // Whether an array such as "values" has followed the last name.
  bool is_in_container = false;
  // Without a value.
  absl::StatusOr<Sample> sample = Sample();
  bool has_time = false;
  // Whether it is part of an OPC UA message, in which "Status" is a quality.
  bool is_opc_ua = false;
  std::size_t depth = 0;
  // The "id" beside the value, unless it is part of `path`.
  std::string unused_id;
};

// The members of an object that yield readings.
struct Content {
  const JsonMember* value = nullptr;
  std::vector<const JsonMember*> series;
  // Members such as "current_quality", by the key that they describe.
  absl::flat_hash_map<std::string_view, const JsonMember*> qualities;
  // Whether a member such as "values" holds the series.
  bool has_container = false;
};

class JsonDecoder {
 public:
  JsonDecoder(const FormatOptions& options, BatchBuilder& builder)
      : options_(options), fields_(options.fields), builder_(builder) {}

  void decode_element(element value, Scope scope) {
    std::size_t path_bytes = 0;
    for (const PathSegment& segment : scope.path) {
      path_bytes += segment.text.size() + 1;
    }
    if (++scope.depth > kMaxDepth || path_bytes > kMaxPathBytes) {
      return builder_.add_invalid(
          fmt::format("the payload is nested deeper than {} levels, or has a "
                      "path of more than {} bytes",
                      kMaxDepth, kMaxPathBytes));
    }
    simdjson::dom::array array;
    if (value.is_object()) {
      const std::size_t outer_count = context_.size();
      decode_object(value.get_object().value_unsafe(), std::move(scope));
      context_.resize(outer_count);
    } else if (value.get(array) != simdjson::SUCCESS ||
               (array.size() > 1 && std::ranges::all_of(array, is_scalar))) {
      // The scalars of an array have no times of their own, so it is refused.
      add_value(convert_to_raw_value(value), scope);
    } else if (array.size() == 0) {
      builder_.add_ignored("empty array");
    } else {
      for (const element entry : array) decode_element(entry, scope);
    }
  }

  void add_value(const absl::StatusOr<RawValue>& value, const Scope& scope) {
    select_time(scope);
    const std::optional<SensorIndex> sensor =
        builder_.accept_series(scope.get_name());
    if (!sensor || !accept_unused_id(*sensor, scope)) return;
    absl::StatusOr<Sample> sample = scope.sample;
    if (sample.ok() && sample->is_good && !value.ok()) {
      sample = value.status();
    } else if (sample.ok() && !scope.has_time) {
      sample = absl::InvalidArgumentError(
          "the field \"time\" is missing; add it, name it with --time-field, "
          "or give --use-arrival-time");
    } else if (sample.ok() && value.ok()) {
      sample->value = *value;
    }
    if (builder_.add_sample(*sensor, sample))
      builder_.record_context(*sensor, context_);
  }

 private:
  void add_context(const JsonMember& member) {
    if (is_scalar(member.value))
      context_.emplace_back(member.key, convert_to_text(member.value));
  }

  // Two IDs for one sensor and time are series, not IDs of the message. Refuses
  // the value of the second.
  bool accept_unused_id(SensorIndex sensor, const Scope& scope) {
    if (scope.unused_id.empty() || !scope.sample.ok()) return true;
    const std::string& first_id =
        first_ids_.try_emplace({sensor, scope.sample->time}, scope.unused_id)
            .first->second;
    return first_id == scope.unused_id ||
           builder_.accept_resolution(create_conflict_resolution(
               {.tag = "id=" + scope.unused_id},
               plant::get_sensor_name(builder_.get_plant(), sensor),
               "id=" + first_id));
  }

  void select_time(const Scope& scope) const {
    builder_.select_time(
        scope.has_time && scope.sample.ok() ? scope.sample->time : kMaxTime);
  }

  bool is_known_series(const Scope& scope) const {
    select_time(scope);
    return builder_.get_resolver().is_known_series(scope.get_name());
  }

  bool is_known_key(Scope scope, const std::string& key) const {
    scope.append_segment(key);
    return is_known_series(scope);
  }

  void decode_object(simdjson::dom::object object, Scope scope) {
    if (object.size() == 0) return builder_.add_ignored("empty object");
    if (is_opc_ua_control_message(object)) {
      return builder_.add_ignored("OPC UA message without values");
    }
    Members members = list_json_members(
        object, fields_,
        [&](const std::string& key) { return is_known_key(scope, key); });
    const std::optional<OpcUaVariant> variant = parse_opc_ua_variant(object);
    for (JsonMember& member : members) {
      if (variant && member.key == "Body") member.role = FieldRole::kValue;
    }
    scope.is_opc_ua |=
        variant ||
        has_key(members, {"SourceTimestamp", "ServerTimestamp", "Payload"});
    apply_time(members, scope);
    apply_qualities(members, scope);
    apply_sequence(members, scope);
    // Neuron's "tags" format has the code of a read error in place of a value.
    const bool is_read_error =
        members.size() == 2 && has_key(members, {"name"}) &&
        has_key(members, {"error"}) &&
        std::ranges::none_of(members, &JsonMember::is_known);
    if (is_read_error || (variant && variant->is_bad)) scope.set_bad_quality();
    Content content = classify_content(members, variant || is_read_error);
    apply_names(members, content.series.empty() || content.value != nullptr,
                scope);
    // Beside other series, a text that is no series itself names their tool.
    std::erase_if(content.series, [&](const JsonMember* member) {
      const bool is_tool =
          member->value.is_string() && is_tool_field(member->key) &&
          content.series.size() > 1 && !is_known_key(scope, member->key);
      if (is_tool)
        scope.insert_segment(*member, SegmentKind::kDevice,
                             content.value != nullptr);
      return is_tool;
    });
    if (content.value != nullptr) {
      decode_value(content.value->value,
                   apply_own_quality(*content.value, content, scope));
    } else if (variant && variant->default_value) {
      add_value(RawValue(*variant->default_value), scope);
    } else if (content.series.empty()) {
      // OPC UA omits the value if the status is bad.
      add_value(absl::InvalidArgumentError("the field \"value\" is missing"),
                scope);
    }
    for (const JsonMember* const member : content.series) {
      decode_series(*member, content,
                    apply_own_quality(*member, content, scope));
    }
  }

  void decode_value(element value, Scope scope) {
    // What stands in place of a bad value may have any structure.
    if (scope.sample.ok() && !scope.sample->is_good && is_known_series(scope)) {
      return add_value(RawValue(), scope);
    }
    decode_element(value, std::move(scope));
  }

  void decode_series(const JsonMember& member, const Content& content,
                     Scope scope) {
    // Beside "values", Neuron has read errors and attributes by tag.
    const bool describes_tags =
        content.has_container && member.value.is_object() && !member.is_known;
    if (describes_tags && member.key == "metas")
      return builder_.add_ignored("unused field metas");
    if (describes_tags && member.key == "errors") {
      scope.set_bad_quality();
    } else if (member.is_known || is_scalar(member.value) ||
               !is_container_key(member.key)) {
      scope.append_segment(member.key);
    } else {
      scope.is_in_container = member.value.is_array();
    }
    decode_element(member.value, std::move(scope));
  }

  // Also counts the members that are unused. `is_one_value` says that the
  // object stands for one value even if it has no member with that role.
  Content classify_content(const Members& members, bool is_one_value) {
    Content content{find_member(members, FieldRole::kValue)};
    SubjectIndex keys;
    const auto find_described_key = [&](std::string_view subject) {
      if (keys.is_empty()) {
        for (const JsonMember& member : members) keys.add_name(member.key);
      }
      return keys.find_name(subject);
    };
    for (const JsonMember& member : members) {
      content.has_container |=
          !is_scalar(member.value) && is_container_key(member.key);
    }
    is_one_value |= content.value != nullptr;
    for (const JsonMember& member : members) {
      if (member.is_known) {
        content.series.push_back(&member);
      } else if (member.role == FieldRole::kIgnored ||
                 (member.role == FieldRole::kValue &&
                  &member != content.value)) {
        builder_.add_ignored("unused field " + member.key);
      }
      if (member.is_known || member.role != FieldRole::kNone) continue;
      if (const auto subject = find_quality_subject(member.key)) {
        const auto key = find_described_key(*subject);
        if (key && content.qualities.emplace(*key, &member).second) continue;
      }
      const bool is_unused = is_scalar(member.value)
                                 ? is_one_value || content.has_container ||
                                       member.key.ends_with("Picoseconds")
                                 : is_one_value && member.value.is_array() &&
                                       !is_container_key(member.key);
      if (member.is_metadata || is_unused) {
        add_context(member);
        builder_.add_ignored("unused field " + member.key);
      } else {
        content.series.push_back(&member);
      }
    }
    return content;
  }

  Scope apply_own_quality(const JsonMember& member, const Content& content,
                          Scope scope) {
    if (const auto entry = content.qualities.find(member.key);
        entry != content.qualities.end()) {
      const JsonMember& quality = *entry->second;
      apply_quality(quality, fields_.get_quality_codes(quality.key), scope);
    }
    return scope;
  }

  absl::StatusOr<Time> parse_time_member(const JsonMember& member) const {
    const std::string text = convert_to_text(member.value);
    TimeFormat format = options_.time_format;
    if (format.unit.empty()) format.unit = infer_time_unit(text);
    if (split_time_field_name(member.key).suffix == "utc") {
      format.zone = absl::UTCTimeZone();
    }
    return parse_csv_time(text, format);
  }

  void apply_time(const Members& members, Scope& scope) {
    const JsonMember* const best = find_member(members, FieldRole::kTime);
    if (best == nullptr) return;
    const absl::StatusOr<Time> time = parse_time_member(*best);
    scope.add_error(time.status());
    if (!scope.sample.ok()) return;
    scope.sample->time = time.value_or(0);
    scope.has_time = true;
    for (const JsonMember& member : members) {
      if (member.role != FieldRole::kTime || &member == best) continue;
      builder_.add_ignored("unused field " + member.key);
      scope.add_error(check_unused_time(best->key, *time, member.key,
                                        parse_time_member(member)));
    }
  }

  // A value is good only if each quality around it is.
  void apply_quality(const JsonMember& member, QualityCodes codes,
                     Scope& scope) {
    const std::optional<std::string> status = find_opc_ua_status(member.value);
    // An object in "StatusCode" is no state of a machine.
    const bool needs_status = member.value.is_object() &&
                              codes.convention == Convention::kNamesOrOpcUa;
    if (member.value["Code"].error() == simdjson::SUCCESS ||
        (status && codes.convention == Convention::kNames)) {
      codes = {codes.convention == Convention::kNames
                   ? Convention::kNamesOrOpcUa
                   : Convention::kOpcUa};
    }
    const std::string text = status ? *status : convert_to_text(member.value);
    if (needs_status && !status) codes = {Convention::kOpcUa};
    if (!codes.is_quality(text))
      return builder_.add_ignored("unused field " + member.key);
    const absl::StatusOr<bool> is_good = parse_is_good_quality(text, codes);
    if (!is_good.ok()) {
      scope.add_error(absl::InvalidArgumentError(
          fmt::format("field \"{:.80}\": {}", member.key,
                      std::string(is_good.status().message()))));
    } else if (!*is_good) {
      scope.set_bad_quality();
    }
  }

  // In other payloads than Siemens', "qc" may be the result of an inspection.
  bool is_industrial_edge_quality(const JsonMember& member,
                                  const Members& members) const {
    return member.key == "qc" && member.role == FieldRole::kNone &&
           !member.is_known && !member.is_metadata && fields_.quality.empty() &&
           member.value.is_uint64() &&
           member.value.get_uint64().value_unsafe() <= 3 &&
           has_key(members, {"id"}) && has_key(members, {"val"});
  }

  void apply_qualities(Members& members, Scope& scope) {
    const bool is_beside_oee =
        find_member(members, FieldRole::kQuality) != nullptr &&
        has_oee_figures(members, &JsonMember::key);
    for (JsonMember& member : members) {
      if (is_industrial_edge_quality(member, members)) {
        static const QualityCodes kCodes = *QualityCodes::parse_text("2,3");
        apply_quality(member, kCodes, scope);
        member.role = FieldRole::kQuality;
        continue;
      }
      if (member.role != FieldRole::kQuality) continue;
      // Directly in a payload, "Status" is a field of the machine instead.
      const bool is_opc_ua =
          member.key == "Status" && scope.is_opc_ua &&
          std::ranges::none_of(members, &JsonMember::is_known);
      QualityCodes codes = fields_.get_quality_codes(
          is_opc_ua && fields_.quality.empty() ? "StatusCode" : member.key);
      codes.is_beside_oee = is_beside_oee;
      apply_quality(member, codes, scope);
    }
  }

  static void apply_sequence(const Members& members, Scope& scope) {
    const JsonMember* const member = find_member(members, FieldRole::kSequence);
    if (member == nullptr) return;
    const absl::StatusOr<std::uint32_t> sequence =
        parse_sequence_json(member->value);
    scope.add_error(sequence.status());
    if (scope.sample.ok()) scope.sample->sequence = sequence.value_or(0);
  }

  // Returns the member with the role kTag that the plant or the tag map knows,
  // or else the one with the preferred name.
  const JsonMember* find_tag_member(const Members& members,
                                    const Scope& scope) const {
    const JsonMember* best = nullptr;
    for (const JsonMember& member : members) {
      if (member.role == FieldRole::kTag &&
          is_known_key(scope, convert_to_text(member.value)) &&
          (best == nullptr ||
           get_role_rank(member.key) < get_role_rank(best->key))) {
        best = &member;
      }
    }
    return best != nullptr ? best : find_member(members, FieldRole::kTag);
  }

  // Whether `tag`, and not the topic or key around it, names a single value.
  bool is_name_of_value(const JsonMember& tag, const Scope& scope) const {
    if (!is_known_series(scope)) return true;
    const SeriesResolver& resolver = builder_.get_resolver();
    Scope tagged_scope = scope;
    tagged_scope.append_segment(convert_to_text(tag.value));
    if (resolver.is_mapped_series(scope.get_name())) {
      return resolver.is_mapped_series(tagged_scope.get_name()) ||
             (tag.key == "sensor" && is_known_series(tagged_scope));
    }
    return tag.key == "sensor" || is_known_series(tagged_scope);
  }

  // Extends the scope's path by the devices and tags of an object.
  void apply_names(const Members& members, bool is_one_value, Scope& scope) {
    std::vector<const JsonMember*> names;
    for (const std::string& name : fields_.tags) {
      for (const JsonMember& member : members) {
        if (member.key == name) names.push_back(&member);
      }
    }
    const JsonMember* const tag =
        fields_.tags.empty() ? find_tag_member(members, scope) : nullptr;
    // The entries of a list such as "tags" are several series on any topic.
    if (tag != nullptr && is_one_value &&
        (scope.is_in_container || is_name_of_value(*tag, scope))) {
      names.push_back(tag);
    }
    const bool is_before_last = is_one_value && names.empty();
    for (const JsonMember& member : members) {
      if (member.role == FieldRole::kDevice) {
        scope.insert_segment(member, SegmentKind::kDevice, is_before_last);
      } else if (member.role == FieldRole::kLocation) {
        scope.insert_segment(member, SegmentKind::kContext, is_before_last);
        add_context(member);
      } else if (tag != nullptr && member.role == FieldRole::kTag &&
                 &member != tag) {
        add_context(member);
        builder_.add_ignored("unused field " + member.key);
      }
    }
    for (const JsonMember* const name : names) {
      scope.append_segment(convert_to_text(name->value));
    }
    if (tag == nullptr) return;
    if (names.empty()) return apply_unused_tag(*tag, is_one_value, scope);
    scope.names_sensor =
        tag->key == "sensor" &&
        std::ranges::all_of(scope.path, [](const PathSegment& segment) {
          return segment.kind == SegmentKind::kName ||
                 is_robot_or_tool(segment);
        });
  }

  // A tag that names no value still tells two series apart, unless it may be
  // the ID of the message.
  void apply_unused_tag(const JsonMember& tag, bool is_one_value,
                        Scope& scope) {
    const bool is_id = canonicalize_name(tag.key) == "id";
    if (is_id) add_context(tag);
    if (is_one_value) builder_.add_ignored("unused field " + tag.key);
    if (is_one_value && is_id) {
      scope.unused_id = convert_to_text(tag.value);
      return;
    }
    scope.insert_segment(tag,
                         is_id ? SegmentKind::kContext : SegmentKind::kDevice,
                         is_one_value);
  }

  const FormatOptions& options_;
  const FieldOptions& fields_;
  BatchBuilder& builder_;
  absl::flat_hash_map<std::pair<SensorIndex, Time>, std::string> first_ids_;
  // Of the objects around the current element.
  ContextFields context_;
};

}  // namespace

void decode_json_message(const MqttMessage& message,
                         const FormatOptions& options,
                         std::optional<Time> default_time,
                         BatchBuilder& builder) {
  absl::string_view text = message.payload;
  absl::ConsumePrefix(&text, "\xEF\xBB\xBF");
  // A C program may send the terminator of its string.
  absl::ConsumeSuffix(&text, absl::string_view("\0", 1));
  text = absl::StripAsciiWhitespace(text);
  // An empty payload deletes a retained message.
  if (text.empty()) return builder.add_ignored("empty payload");
  const std::string_view payload(text.data(), text.size());
  Scope scope{.sample = Sample{.time = default_time.value_or(0)},
              .has_time = default_time.has_value()};
  for (const absl::string_view level : absl::StrSplit(message.topic, '/')) {
    scope.path.push_back({std::string(level)});
  }
  JsonDecoder decoder(options, builder);
  if (payload.find_first_of("{[\"") != 0) {
    return decoder.add_value(RawValue(payload), scope);
  }
  thread_local simdjson::dom::parser parser;
  element document;
  if (const auto error = parser.parse(replace_tokens(payload)).get(document)) {
    return builder.add_invalid(
        fmt::format("payload is not JSON: {}", simdjson::error_message(error)));
  }
  decoder.decode_element(document, std::move(scope));
}

}  // namespace twinwarp
