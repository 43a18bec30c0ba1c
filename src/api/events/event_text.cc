#include "api/events/event_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "client/reading_json.h"
#include "http/request_parsing.h"
#include "plant/definition/sensors.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp {
namespace {

void append_field(std::string& text, std::string_view name,
                  std::string_view value) {
  fmt::format_to(std::back_inserter(text), R"(,"{}":)", name);
  append_json_string(text, value);
}

void append_event_fields(std::string& text, const plant::PlantDefinition& plant,
                         const FeedEvent& event) {
  using enum FeedEvent::Type;
  append_field(text, "object", plant.objects[event.object].name);
  if (event.part != plant::PartId{})
    append_field(text, "part", event.part.format_text());
  if (event.type == kStatus) {
    append_field(text, "status", kStatusNames[event.number]);
  } else if (event.type == kAlarm) {
    append_field(text, "sensor", plant::get_sensor_name(plant, event.number));
    text += event.count > 0 ? R"(,"active":true)" : R"(,"active":false)";
  } else if (event.type != kCorrection) {
    if (event.number == plant::kNoObject) return;
    append_field(text, event.type == kEntered ? "from" : "to",
                 plant.objects[event.number].name);
  } else if (event.number == FeedEvent::kReplacedId) {
    append_field(text, "kind", "replaced_id");
    append_field(text, "replaced_part", event.replaced_part.format_text());
  } else {
    append_field(text, "kind", plant::kDiscrepancyNames.at(event.number));
    text += fmt::format(R"(,"count":{})", event.count);
  }
}

void append_entry_start(std::string& text, const EventFormat& format,
                        EventCursor position, FeedEvent::Type type) {
  const std::string cursor = format_event_cursor(format.cluster_id, position);
  const auto output = std::back_inserter(text);
  if (format.is_event_stream) fmt::format_to(output, "id: {}\ndata: ", cursor);
  fmt::format_to(output, R"({{"cursor":"{}","time":"{}","type":"{}")", cursor,
                 format_time(position.time),
                 FeedEvent::kTypeNames[static_cast<std::size_t>(type)]);
}

std::string_view get_entry_end(const EventFormat& format) {
  return format.is_event_stream ? "}\n\n" : "}\n";
}

void append_event(std::string& text, const EventFormat& format,
                  const plant::PlantDefinition& plant, const FeedEvent& event) {
  append_entry_start(text, format, {event.time, event.index}, event.type);
  append_event_fields(text, plant, event);
  text += get_entry_end(format);
}

}  // namespace

// Fixed widths make the texts of one cluster sort as their positions do.
std::string format_event_cursor(std::uint64_t cluster_id, EventCursor cursor) {
  return fmt::format("{:016x}-{:016x}-{:08x}", cluster_id, cursor.time,
                     cursor.index);
}

absl::StatusOr<EventCursor> parse_event_cursor(std::uint64_t cluster_id,
                                               std::string_view text) {
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(text), '-');
  std::uint64_t cursor_cluster_id = 0;
  EventCursor cursor;
  if (fields.size() != 3 ||
      !absl::SimpleHexAtoi(fields[0], &cursor_cluster_id) ||
      !absl::SimpleHexAtoi(fields[1], &cursor.time) ||
      !absl::SimpleHexAtoi(fields[2], &cursor.index) ||
      format_event_cursor(cursor_cluster_id, cursor) != text) {
    return absl::InvalidArgumentError(fmt::format(
        "cursor={} is not the cursor of an event", quote_text(text)));
  }
  if (cursor_cluster_id == cluster_id) return cursor;
  return absl::OutOfRangeError(
      fmt::format("cursor={} is from another cluster, or from before this one "
                  "was restored from a backup",
                  quote_text(text)));
}

absl::StatusOr<EventFormat::TypeSet> parse_event_types(std::string_view text) {
  EventFormat::TypeSet types;
  const std::vector<std::string> names = absl::StrSplit(std::string(text), ',');
  for (const std::string& name : names) {
    const auto* const found = std::ranges::find(FeedEvent::kTypeNames, name);
    if (found == FeedEvent::kTypeNames.end()) {
      return absl::InvalidArgumentError(
          fmt::format("types has {}, which is not one of {}", quote_text(name),
                      fmt::join(FeedEvent::kTypeNames, ", ")));
    }
    types.set(found - FeedEvent::kTypeNames.begin());
  }
  return types;
}

std::string EventFormat::format_events(const plant::PlantDefinition& plant,
                                       std::span<const FeedEvent> events,
                                       EventTextCache* cache) const {
  std::string text;
  for (const FeedEvent& event : events) {
    const plant::ObjectDefinition& definition = plant.objects[event.object];
    if (!types[static_cast<std::size_t>(event.type)] ||
        (area && definition.area != *area) ||
        (object && definition.name != *object)) {
      continue;
    }
    if (cache == nullptr) {
      append_event(text, *this, plant, event);
      continue;
    }
    std::string& cached = (*cache)[{event.time, event.index, is_event_stream}];
    if (cached.empty()) append_event(cached, *this, plant, event);
    text += cached;
  }
  return text;
}

std::string EventFormat::format_progress(Time time) const {
  std::string text;
  append_entry_start(text, *this, {time}, FeedEvent::Type::kProgress);
  return text += get_entry_end(*this);
}

}  // namespace twinwarp
