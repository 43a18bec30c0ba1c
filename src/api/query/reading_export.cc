#include "api/query/reading_export.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <set>

#include "base/compression.h"
#include "base/record_codec.h"
#include "base/time_text.h"
#include "client/reading_json.h"
#include "client/stream_framing.h"
#include "history/codec.h"
#include "http/request_parsing.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// A chunk so has about 256 KiB.
constexpr std::size_t kJsonChunkReadingCount = 2048;
constexpr std::size_t kProtobufChunkReadingCount = 16'384;
// An estimate for encrypting and sending one KiB.
constexpr Duration kKibibyteTransferDuration = 8 * kMicrosecond;
// The lowest level with entropy coding, which digits need.
constexpr int kExportCompressionLevel = 1;
constexpr int kMaxAttemptCount = 10;
constexpr Duration kRetryDelay = 200 * kMillisecond;
constexpr Duration kExportHeartbeatInterval = kSecond;

char* write_text(std::string_view text, char* output) {
  return std::copy(text.begin(), text.end(), output);
}

// Appends the part of a line that follows the sensor's name.
void append_reading_fields(const Reading& reading, std::string& lines) {
  constexpr std::size_t kMaxOtherSize = 64;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  std::array<char, 2 * kFormattedTimeSize + kMaxNumberJsonSize + kMaxOtherSize>
      buffer;
  char* end =
      write_time(reading.time, write_text(R"(,"time":")", buffer.data()));
  end = write_text(R"(","value":)", end);
  if (reading.value.get_type() == Value::Type::kNumber) {
    end = write_number_json(reading.value.get_number(), end);
  } else {
    lines.append(buffer.data(),
                 std::exchange(end, buffer.data()) - buffer.data());
    append_value_json(lines, reading.value);
  }
  end = fmt::format_to(write_text(R"(,"sequence":)", end), FMT_COMPILE("{}"),
                       reading.sequence);
  if (reading.value.is_resent()) {
    end = write_time(reading.get_original_time(),
                     write_text(R"(,"original_time":")", end));
    *end++ = '"';
  }
  lines.append(buffer.data(), write_text("}\n", end) - buffer.data());
}

// Skips the readings that had other names than those in `selection`.
std::string format_lines(const plant::PlantDefinition& plant,
                         const ExportSelection& selection,
                         std::span<const Reading> readings) {
  constexpr std::size_t kTypicalLineBytes = 128;
  constexpr std::size_t kPrefetchDistance = 8;
  std::string lines;
  lines.reserve(readings.size() * kTypicalLineBytes);
  // In a loop of their own, the cache misses of the names overlap.
  std::vector<std::string_view> names(readings.size() + kPrefetchDistance);
  const std::uint32_t revision = plant.find_revision(readings.front().time);
  for (std::size_t index = 0; index < readings.size(); ++index) {
    if (readings[index].sensor < plant.sensors.size() &&
        revision == plant.revision) {
      names[index] = plant.sensor_names.get_name(readings[index].sensor);
    }
  }
  for (std::size_t index = 0; index < readings.size(); ++index) {
    const Reading& reading = readings[index];
    __builtin_prefetch(names[index + kPrefetchDistance].data());
    if (!selection.matches_names(plant, reading)) continue;
    lines += std::string_view(R"({"sensor":)");
    if (!names[index].empty()) {
      append_json_string(lines, names[index]);
    } else {
      append_json_string(
          lines, plant::get_sensor_name(plant, reading.sensor, reading.time));
    }
    append_reading_fields(reading, lines);
  }
  return lines;
}

std::string format_columns(const plant::PlantDefinition& plant,
                           const ExportSelection& selection,
                           std::span<const Reading> readings) {
  pb::Readings columns;
  for (const Reading& reading : readings) {
    if (selection.matches_names(plant, reading))
      append_reading(reading, columns);
  }
  std::string bytes;
  if (!columns.headers().empty())
    append_sized_bytes(bytes, columns.SerializeAsString());
  return bytes;
}

}  // namespace

bool ReadingFilter::matches_reading(const plant::PlantDefinition& plant,
                                    const Reading& reading) const {
  return (sensor == kAny || reading.sensor == sensor) &&
         (object == kAny ||
          plant::get_sensor_object(plant, reading.sensor) == object);
}

bool ExportSelection::matches_names(const plant::PlantDefinition& plant,
                                    const Reading& reading) const {
  return (sensor_name.empty() ||
          plant::get_sensor_name(plant, reading.sensor, reading.time) ==
              sensor_name) &&
         (object_name.empty() ||
          plant.find_object(object_name, plant.find_revision(reading.time)) ==
              plant::get_sensor_object(plant, reading.sensor));
}

absl::StatusOr<ExportSelection> parse_export_selection(
    const ApiContext& context, const HttpRequest& request, Interval interval) {
  // Released clients send Accept-Encoding: zstd, but decode only a single
  // frame.
  const auto compression = request.find_query("compression");
  if (compression.value_or("zstd") != "zstd") {
    return absl::InvalidArgumentError(
        fmt::format("compression={} must be zstd", quote_text(*compression)));
  }
  const std::string_view format = request.find_query("format").value_or("json");
  if (format != "json" && format != "protobuf") {
    return absl::InvalidArgumentError(
        fmt::format("format={} must be json or protobuf", quote_text(format)));
  }
  TWINWARP_ASSIGN_OR_RETURN(
      ExportSelection selection,
      select_exported_readings(context, request.find_query("sensor"),
                               request.find_query("object"), interval));
  selection.is_compressed = compression.has_value();
  selection.is_protobuf = format == "protobuf";
  selection.has_heartbeats =
      has_end_marker_parameter(request.find_header("accept").value_or(""));
  return selection;
}

absl::StatusOr<ExportSelection> select_exported_readings(
    const ApiContext& context, std::optional<std::string_view> sensor_name,
    std::optional<std::string_view> object_name, Interval interval) {
  const PartitionedModel& model = context.service.get_model();
  ExportSelection selection;
  ReadingFilter& filter = selection.filter;
  const auto plant = context.get_plant();
  if (const auto name = object_name) {
    TWINWARP_ASSIGN_OR_RETURN(filter.object,
                              resolve_object(context, *name, interval));
    std::set<LpIndex> lps;
    for (std::uint32_t revision = plant->find_revision(interval.from);
         revision <= plant->find_revision(interval.to); ++revision) {
      if (const auto object = plant->find_object(*name, revision)) {
        lps.insert(model.object_lps[*object]);
        if (*object != filter.object) filter.object = ReadingFilter::kAny;
      }
    }
    if (filter.object == ReadingFilter::kAny) selection.object_name = *name;
    selection.lps.assign(lps.begin(), lps.end());
  }
  if (const auto name = sensor_name) {
    std::set<SensorIndex> sensors;
    std::set<LpIndex> lps;
    for (std::uint32_t revision = plant->find_revision(interval.from);
         revision <= plant->find_revision(interval.to); ++revision) {
      if (const auto sensor = plant::find_sensor(*plant, *name, revision)) {
        sensors.insert(*sensor);
        lps.insert(model.get_sensor_lp(*sensor));
      }
    }
    if (sensors.empty())
      return create_unknown_name_error(context, "sensor", *name);
    if (sensors.size() == 1) {
      filter.sensor = *sensors.begin();
    } else {
      selection.sensor_name = *name;
    }
    selection.lps.assign(lps.begin(), lps.end());
  }
  if (selection.lps.empty()) {
    selection.lps.resize(model.lp_count);
    std::iota(selection.lps.begin(), selection.lps.end(), 0);
  }
  return selection;
}

void ReadingExport::start_response(const Responder& responder) {
  read_chunk(responder.on_result<std::string>([self = shared_from_this(),
                                               responder](std::string lines) {
    const bool is_compressed = self->selection_.is_compressed;
    // A zstd file has at least one frame.
    if (is_compressed && lines.empty()) lines = compress_bytes("");
    const char* const content_type = self->selection_.is_protobuf
                                         ? "application/x-protobuf"
                                         : "application/x-ndjson";
    responder.send_response(
        {.content_type = is_compressed ? "application/zstd" : content_type,
         .body = std::move(lines),
         .chunk_source = std::bind_front(&ReadingExport::read_chunk, self)});
  }));
}

void ReadingExport::send_window(std::vector<Reading> readings,
                                const Callback<std::string>& done) {
  readings_ = std::move(readings);
  readings_.empty() ? skip_chunk(done) : read_chunk(done);
}

void ReadingExport::skip_chunk(const Callback<std::string>& done) {
  const Time now = context_.clock.get_monotonic_time();
  if (!selection_.has_heartbeats ||
      now < heartbeat_time_ + kExportHeartbeatInterval) {
    return read_chunk(done);
  }
  heartbeat_time_ = now;
  has_started_ = true;
  std::string heartbeat = selection_.is_protobuf ? "" : "\n";
  if (selection_.is_protobuf) append_sized_bytes(heartbeat, "");
  done(selection_.is_compressed ? compress_bytes(heartbeat) : heartbeat);
}

void ReadingExport::retry_window(const absl::Status& error, int attempt,
                                 const Callback<std::string>& done,
                                 std::function<void()> retry) {
  // Before the first chunk, the client gets 503 and can retry on another node.
  if (!absl::IsUnavailable(error) || !has_started_ ||
      attempt == kMaxAttemptCount) {
    return done(error);
  }
  context_.workers.run_after(kRetryDelay, std::move(retry));
}

void ReadingExport::read_chunk(const Callback<std::string>& done) {
  if (offset_ == readings_.size()) {
    readings_ = {};
    offset_ = 0;
    return read_next_window(done);
  }
  const auto chunk = std::span(readings_).subspan(
      offset_, std::min(selection_.is_protobuf ? kProtobufChunkReadingCount
                                               : kJsonChunkReadingCount,
                        readings_.size() - offset_));
  offset_ += chunk.size();
  context_.query_worker.run_task(
      [plant = context_.get_plant(), self = shared_from_this(), chunk] {
        std::string lines =
            (self->selection_.is_protobuf ? format_columns : format_lines)(
                *plant, self->selection_, chunk);
        return self->selection_.is_compressed && !lines.empty()
                   ? compress_bytes(lines, kExportCompressionLevel)
                   : lines;
      },
      [self = shared_from_this(), done](std::string lines) {
        self->context_.service.get_query_service()
            .get_plant_scheduler()
            .charge_time(std::ssize(lines) * kKibibyteTransferDuration / 1024);
        lines.empty() ? self->skip_chunk(done) : done(std::move(lines));
      });
  has_started_ = true;
}

}  // namespace twinwarp
