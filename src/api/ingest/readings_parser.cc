#include "api/ingest/readings_parser.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <nlohmann/json.hpp>
#include <span>

#include "api/ingest/body_splitter.h"
#include "api/ingest/large_numbers.h"
#include "client/reading_json.h"
#include "http/limits.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using simdjson::dom::element;

// A parser keeps buffers of several times its largest document. A larger body
// is parsed in pieces.
constexpr std::size_t kMaxReusedParserBytes = 256 << 10;
// A piece may be one long string, so larger bodies are parsed one at a time.
constexpr std::size_t kMaxConcurrentBodyBytes = 4 << 20;
// A reading has a brace and at most four commas. Counting these first bounds
// the work for an invalid body.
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

void parse_entry(element entry, std::uint32_t index,
                 const plant::PlantDefinition& plant, IngestRequest& request) {
  if (const auto reading = parse_reading_json(entry); reading.ok()) {
    add_named_reading(plant, request, index, reading->sensor, reading->time,
                      reading->value, reading->sequence);
  } else if (std::string_view number; entry["value"][kInexactNumberField].get(
                                          number) == simdjson::SUCCESS) {
    request.add_invalid(
        index, fmt::format("value={:.80} cannot be stored exactly as a double",
                           number));
  } else {
    request.add_invalid(index, std::string(reading.status().message()));
  }
}

// Appends the entries of the array "readings" to a request.
class EntryParser {
 public:
  EntryParser(const plant::PlantDefinition& plant,
              std::size_t max_message_bytes, IngestRequest& request)
      : plant_(plant),
        max_message_bytes_(max_message_bytes),
        request_(request) {}

  // `slices` were cut out of `value`.
  absl::Status parse_readings(element value,
                              std::span<const ArraySlice> slices) {
    simdjson::dom::array readings;
    if (value.get(readings) != simdjson::SUCCESS) {
      return create_type_error("readings", value, "an array");
    }
    std::size_t count = readings.size();
    for (const ArraySlice& slice : slices) count += slice.entry_count;
    if (count > kMaxReadingsPerRequest) return create_count_error();
    request_.readings.reserve(count);
    request_.indexes.reserve(count);
    parse_array(readings);
    simdjson::dom::parser parser;
    for (const ArraySlice& slice : slices)
      TWINWARP_RETURN_IF_ERROR(parse_slice(slice, parser));
    return absl::OkStatus();
  }

 private:
  absl::Status parse_slice(const ArraySlice& slice,
                           simdjson::dom::parser& parser) {
    if (slice.is_oversized) {
      if (!nlohmann::json::accept(slice.text)) return create_syntax_error();
      request_.add_invalid(index_++,
                           fmt::format("an entry of {} bytes is not a reading",
                                       slice.text.size()));
      return absl::OkStatus();
    }
    // The entries keep their depth, and the padding saves the parser a copy.
    std::string text;
    text.reserve(slice.text.size() + 2 * simdjson::SIMDJSON_PADDING);
    text.append("[[").append(slice.text).append("]]");
    TWINWARP_ASSIGN_OR_RETURN(const element document,
                              parse_document(text, parser));
    const simdjson::dom::array readings =
        document.at(0).get_array().value_unsafe();
    if (readings.size() != slice.entry_count) return create_syntax_error();
    parse_array(readings);
    return absl::OkStatus();
  }

  void parse_array(simdjson::dom::array readings) {
    auto prefetched = readings.begin();
    for (auto entry = readings.begin(); entry != readings.end(); ++entry) {
      if (entry == prefetched)
        prefetch_sensors(plant_, prefetched, readings.end());
      const std::size_t refusal_count = request_.refusals.size();
      parse_entry(*entry, index_++, plant_, request_);
      if (request_.refusals.size() == refusal_count) continue;
      std::string& message = request_.refusals.back().message;
      message_bytes_ += message.size();
      if (message_bytes_ > max_message_bytes_)
        std::string("omitted").swap(message);
    }
  }

  absl::Status create_syntax_error() const {
    return absl::InvalidArgumentError(
        fmt::format("body is not valid JSON at readings[{}]", index_));
  }

  const plant::PlantDefinition& plant_;
  const std::size_t max_message_bytes_;
  IngestRequest& request_;
  std::uint32_t index_ = 0;
  std::size_t message_bytes_ = 0;
};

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
    const std::string& body, const plant::PlantDefinition& plant,
    std::size_t max_message_bytes) {
  if (has_too_many_values(body)) return create_count_error();
  static std::mutex large_body_mutex;
  std::unique_lock lock(large_body_mutex, std::defer_lock);
  if (body.size() > kMaxConcurrentBodyBytes) lock.lock();
  thread_local simdjson::dom::parser reused_parser;
  simdjson::dom::parser temporary_parser;
  const bool is_small = body.size() <= kMaxReusedParserBytes;
  TWINWARP_ASSIGN_OR_RETURN(const SplitBody split,
                            is_small ? SplitBody() : split_body(body));
  const absl::StatusOr<element> parsed =
      is_small ? parse_document(body, reused_parser)
               : parse_document(split.remainder, temporary_parser);
  if (!parsed.ok() && is_small) {
    // The slower parser names the line and column of an error.
    TWINWARP_RETURN_IF_ERROR(parse_json_object(body).status());
  }
  TWINWARP_ASSIGN_OR_RETURN(const element document, parsed);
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
      TWINWARP_RETURN_IF_ERROR(EntryParser(plant, max_message_bytes, request)
                                   .parse_readings(field.value, split.slices));
    }
  }
  if (has_readings) return request;
  return absl::InvalidArgumentError(
      "field \"readings\" is missing; a heartbeat has an empty array");
}

std::string find_source_name(std::string_view body_fragment) {
  // A reading has no such field, and a string has only escaped quotation marks.
  constexpr std::string_view kKey = R"("source")";
  const std::size_t size = body_fragment.size();
  for (std::size_t key = body_fragment.find(kKey); key < size;
       key = body_fragment.find(kKey, key + 1)) {
    const std::size_t colon =
        body_fragment.find_first_not_of(" \t\r\n", key + kKey.size());
    if (colon >= size || body_fragment[colon] != ':') continue;
    std::size_t end = std::min(body_fragment.find('"', colon), size) + 1;
    while (end < size && body_fragment[end] != '"')
      end += body_fragment[end] == '\\' ? 2 : 1;
    const auto name =
        nlohmann::json::parse(body_fragment.substr(colon + 1, end - colon),
                              nullptr, /*allow_exceptions=*/false);
    return name.is_string() ? name.get<std::string>() : "";
  }
  return "";
}

}  // namespace twinwarp
