#include "api/readings_parser.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "api/large_numbers.h"
#include "client/reading_json.h"
#include "http/limits.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using simdjson::dom::element;

// A parser keeps buffers of several times its largest document.
constexpr std::size_t kMaxReusedParserBytes = 256 << 10;
// A parser allocates 14 times the size of its document, so larger ones are
// parsed one at a time.
constexpr std::size_t kMaxConcurrentBodyBytes = 4 << 20;
// A reading has a brace and at most four commas. Counting these first bounds
// the size of the parsed document.
constexpr std::ptrdiff_t kMaxDelimiterCount = 6 * kMaxReadingsPerRequest;

bool has_too_many_values(const std::string& body) {
  return std::ssize(body) > kMaxDelimiterCount &&
         std::count_if(body.begin(), body.end(), [](char character) {
           return character == ',' || character == '[' || character == '{';
         }) > kMaxDelimiterCount;
}

absl::Status create_count_error() {
  return absl::InvalidArgumentError(
      fmt::format("body has more values than the limit of {} readings allows",
                  kMaxReadingsPerRequest));
}

absl::Status create_type_error(std::string_view field, element value,
                               std::string_view expected) {
  return absl::InvalidArgumentError(fmt::format(
      "{}={} must be {}", field, describe_element(value), expected));
}

absl::StatusOr<element> parse_document(const std::string& body,
                                       simdjson::dom::parser& parser) {
  if (parser.max_depth() != kMaxJsonDepth + 1 &&
      parser.allocate(body.size(), kMaxJsonDepth + 1) != simdjson::SUCCESS) {
    return absl::UnavailableError("cannot allocate the JSON parser");
  }
  element document;
  simdjson::error_code error = parser.parse(body).get(document);
  if (error == simdjson::NUMBER_ERROR)
    error = parser.parse(replace_large_numbers(body)).get(document);
  if (error == simdjson::DEPTH_ERROR) return create_depth_error();
  if (error != simdjson::SUCCESS && body.size() <= kMaxBodyBytes) {
    // The slower parser names the line and column of an error.
    TWINWARP_RETURN_IF_ERROR(parse_json_object(body).status());
  }
  if (error == simdjson::SUCCESS) return document;
  return absl::InvalidArgumentError(fmt::format(
      "body is not valid JSON: {}", simdjson::error_message(error)));
}

// Advances `position` over the next group of readings.
void prefetch_sensors(const plant::PlantDefinition& plant,
                      simdjson::dom::array::iterator& position,
                      simdjson::dom::array::iterator end) {
  std::array<std::string_view, plant::NameTable::kMaxPrefetchCount> names;
  std::size_t count = 0;
  for (; count < names.size() && position != end; ++count, ++position) {
    std::ignore = (*position)["sensor"].get(names[count]);
  }
  plant.sensor_names.prefetch_names(
      {names.data(), count}, [&](SensorIndex sensor) {
        __builtin_prefetch(&plant.sensors[sensor].object);
        __builtin_prefetch(&plant.sensors[sensor].max);
      });
}

absl::Status parse_readings(element value, const plant::PlantDefinition& plant,
                            IngestRequest& request) {
  simdjson::dom::array readings;
  if (value.get(readings) != simdjson::SUCCESS) {
    return create_type_error("readings", value, "an array");
  }
  if (readings.size() > kMaxReadingsPerRequest) return create_count_error();
  request.readings.reserve(readings.size());
  request.indexes.reserve(readings.size());
  std::uint32_t index = 0;
  auto prefetched = readings.begin();
  for (const element entry : readings) {
    if (index % plant::NameTable::kMaxPrefetchCount == 0) {
      prefetch_sensors(plant, prefetched, readings.end());
    }
    if (const auto reading = parse_reading_json(entry); reading.ok()) {
      add_named_reading(plant, request, index, reading->sensor, reading->time,
                        reading->value, reading->sequence);
    } else if (std::string_view number; entry["value"][kInexactNumberField].get(
                                            number) == simdjson::SUCCESS) {
      request.add_invalid(
          index,
          fmt::format("value={:.80} cannot be stored exactly as a double",
                      number));
    } else {
      request.add_invalid(index, std::string(reading.status().message()));
    }
    ++index;
  }
  return absl::OkStatus();
}

// Parses a field other than "readings". Null means absent.
absl::Status parse_option(std::string_view name, element value,
                          IngestRequest& request) {
  if (name != "source" && name != "watermark" && name != "max_disorder" &&
      name != "resend_late") {
    return absl::InvalidArgumentError(
        fmt::format("unknown field {}; expected one of: source, watermark, "
                    "max_disorder, resend_late, readings",
                    quote_text(name)));
  }
  if (value.is_null()) return absl::OkStatus();
  if (name == "watermark") {
    TWINWARP_ASSIGN_OR_RETURN(request.watermark,
                              add_field_name(parse_time_json(value), name));
    return absl::OkStatus();
  }
  if (name == "resend_late") {
    return value.get(request.resend_options.resends_late_states) ==
                   simdjson::SUCCESS
               ? absl::OkStatus()
               : create_type_error(name, value, "a boolean");
  }
  std::string_view text;
  if (value.get(text) != simdjson::SUCCESS) {
    return create_type_error(name, value, "a string");
  }
  if (name == "source") {
    request.source = text;
    return validate_source_name(text);
  }
  TWINWARP_ASSIGN_OR_RETURN(request.max_disorder,
                            add_field_name(parse_duration(text), name));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<IngestRequest> parse_readings_request(
    const std::string& body, const plant::PlantDefinition& plant) {
  if (has_too_many_values(body)) return create_count_error();
  static std::mutex large_body_mutex;
  std::unique_lock lock(large_body_mutex, std::defer_lock);
  if (body.size() > kMaxConcurrentBodyBytes) lock.lock();
  thread_local simdjson::dom::parser reused_parser;
  simdjson::dom::parser temporary_parser;
  TWINWARP_ASSIGN_OR_RETURN(
      const element document,
      parse_document(body, body.size() <= kMaxReusedParserBytes
                               ? reused_parser
                               : temporary_parser));
  simdjson::dom::object fields;
  if (document.get(fields) != simdjson::SUCCESS) {
    return create_type_error("body", document, "a JSON object");
  }
  IngestRequest request;
  bool has_readings = false;
  for (const simdjson::dom::key_value_pair field : fields) {
    if (field.key != "readings") {
      TWINWARP_RETURN_IF_ERROR(parse_option(field.key, field.value, request));
    } else if (std::exchange(has_readings, true)) {
      return absl::InvalidArgumentError("field \"readings\" is repeated");
    } else {
      TWINWARP_RETURN_IF_ERROR(parse_readings(field.value, plant, request));
    }
  }
  if (has_readings) return request;
  return absl::InvalidArgumentError(
      "field \"readings\" is missing; a heartbeat has an empty array");
}

}  // namespace twinwarp
