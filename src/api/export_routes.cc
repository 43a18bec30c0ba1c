#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <iterator>
#include <limits>

#include "api/plain_codec.h"
#include "api/request_parsing.h"
#include "api/routes.h"
#include "client/reading_json.h"
#include "history/codec.h"
#include "plant/sensors.h"

namespace twinwarp {
namespace {

// A window holds about this many readings at most, whatever their rate.
constexpr std::uint32_t kMaxWindowReadingCount = 1'000'000;
// For one segment, which the protocol thread packs in one step.
constexpr std::uint32_t kMaxSegmentReadingCount = 20'000;
constexpr Duration kMaxWindowLength = 30 * kSecond;
constexpr std::size_t kChunkReadingCount = 4096;
// No export starts while the others hold this many readings.
constexpr std::size_t kMaxHeldReadingCount = 1'500'000;
constexpr int kMaxAttemptCount = 10;
constexpr Duration kRetryDelay = 200 * kMillisecond;

constexpr std::uint32_t kAny = std::numeric_limits<std::uint32_t>::max();

struct ReadingFilter {
  std::uint32_t max_count = 0;
  SensorIndex sensor = kAny;
  ObjectIndex object = kAny;
};

// Returns the time through which the result is complete, or kMaxTime if that is
// `to`, followed by pb::Readings.
std::string pack_window(const plant::PlantDefinition& plant,
                        const Segment& segment, Time from, Time to,
                        std::string_view argument) {
  const auto filter = decode_record<ReadingFilter>(argument);
  pb::Readings columns;
  Time complete_through = kMaxTime;
  std::uint32_t count = 0;
  for (auto reading = find_reading_after(segment.readings, from);
       reading != segment.readings.end() &&
       reading->time <= std::min(to, complete_through);
       ++reading) {
    if ((filter.sensor != kAny && reading->sensor != filter.sensor) ||
        (filter.object != kAny &&
         plant::get_sensor_object(plant, reading->sensor) != filter.object)) {
      continue;
    }
    append_reading(*reading, columns);
    if (++count == filter.max_count) complete_through = reading->time;
  }
  return encode_record(complete_through) + columns.SerializeAsString();
}

struct Window {
  // In ReadingOrder.
  std::vector<Reading> readings;
  Time end_time = 0;
};

Window merge_window(const HistoryResult& lps, Time end_time) {
  Window window{.end_time = end_time};
  for (const auto& segments : lps) {
    for (const std::string& segment : segments) {
      window.end_time = std::min(window.end_time, decode_record<Time>(segment));
    }
  }
  for (const auto& segments : lps) {
    for (const std::string& segment : segments) {
      pb::Readings columns;
      TWINWARP_CHECK(columns.ParseFromArray(segment.data() + sizeof(Time),
                                            segment.size() - sizeof(Time)));
      for (const Reading& reading : unpack_readings(columns)) {
        if (reading.time <= window.end_time) window.readings.push_back(reading);
      }
    }
  }
  std::sort(window.readings.begin(), window.readings.end(), ReadingOrder());
  return window;
}

std::string format_lines(const plant::PlantDefinition& plant,
                         std::span<const Reading> readings) {
  std::string lines;
  for (const Reading& reading : readings) {
    lines += R"({"sensor":)";
    append_json_string(lines, plant::get_sensor_name(plant, reading.sensor));
    lines += R"(,"time":")";
    lines += format_time(reading.time);
    lines += R"(","value":)";
    append_value_json(lines, reading.value);
    lines += R"(,"sequence":)";
    lines += fmt::format_int(reading.sequence).c_str();
    lines += "}\n";
  }
  return lines;
}

// Produces the chunks of GET /v1/readings, holding one window at a time.
class ReadingExport : public std::enable_shared_from_this<ReadingExport> {
 public:
  ReadingExport(ApiContext& context, HistoryQuery query,
                std::shared_ptr<std::size_t> held_reading_count)
      : context_(context),
        query_(std::move(query)),
        end_time_(query_.to),
        held_reading_count_(std::move(held_reading_count)) {}

  ~ReadingExport() { set_readings({}); }

  void read_chunk(const Callback<std::string>& done) {
    if (offset_ == readings_.size()) {
      set_readings({});
      return query_.from == end_time_ ? done("") : read_window(1, done);
    }
    const auto chunk = std::span(readings_).subspan(
        offset_, std::min(kChunkReadingCount, readings_.size() - offset_));
    offset_ += chunk.size();
    context_.workers.run_task(
        [self = shared_from_this(), chunk] {
          return format_lines(self->context_.plant, chunk);
        },
        done);
    has_started_ = true;
  }

 private:
  void set_readings(std::vector<Reading> readings) {
    *held_reading_count_ += readings.size() - readings_.size();
    readings_ = std::move(readings);
    offset_ = 0;
  }

  void read_window(int attempt, const Callback<std::string>& done) {
    query_.to = std::min(end_time_, query_.from + window_length_);
    context_.service.query_history(
        query_, [self = shared_from_this(), attempt,
                 done](absl::StatusOr<HistoryResult> lps) {
          if (lps.ok()) return self->accept_window(*std::move(lps), done);
          // Before the first chunk, the client gets 503 and can ask elsewhere.
          if (!absl::IsUnavailable(lps.status()) || !self->has_started_ ||
              attempt == kMaxAttemptCount) {
            return done(lps.status());
          }
          self->context_.workers.run_after(kRetryDelay, [self, attempt, done] {
            self->read_window(attempt + 1, done);
          });
        });
  }

  void accept_window(HistoryResult lps, const Callback<std::string>& done) {
    context_.workers.run_task(
        [lps = std::move(lps), end_time = query_.to] {
          return merge_window(lps, end_time);
        },
        [self = shared_from_this(), done](Window window) {
          const Duration length = window.end_time - self->query_.from;
          self->window_length_ =
              std::min(length + length / 4 + kMillisecond, kMaxWindowLength);
          if (window.readings.size() < kChunkReadingCount) {
            self->window_length_ = kMaxWindowLength;
          }
          self->query_.from = window.end_time;
          self->set_readings(std::move(window.readings));
          self->read_chunk(done);
        });
  }

  ApiContext& context_;
  // Of the current or next window.
  HistoryQuery query_;
  const Time end_time_;
  const std::shared_ptr<std::size_t> held_reading_count_;
  Duration window_length_ = kMaxWindowLength;
  std::vector<Reading> readings_;
  // The first of readings_ that has not been sent.
  std::size_t offset_ = 0;
  bool has_started_ = false;
};

absl::StatusOr<HistoryQuery> create_export_query(const ApiContext& context,
                                                 const HttpRequest& request) {
  const PartitionedModel& model = context.service.get_model();
  HistoryQuery query{.function = "readings"};
  ReadingFilter filter;
  if (const auto name = request.find_query("object")) {
    TWINWARP_ASSIGN_OR_RETURN(filter.object, resolve_object(context, *name));
    query.lps = {model.object_lps[filter.object]};
  }
  if (const auto name = request.find_query("sensor")) {
    const auto sensor = plant::find_sensor(context.plant, *name);
    if (!sensor) {
      return absl::NotFoundError(
          fmt::format("sensor={} is not in the plant", quote_text(*name)));
    }
    filter.sensor = *sensor;
    query.lps = {model.get_sensor_lp(*sensor)};
  }
  filter.max_count = std::clamp(
      kMaxWindowReadingCount / (query.lps.empty() ? model.lp_count : 1), 1U,
      kMaxSegmentReadingCount);
  query.argument = encode_record(filter);
  return query;
}

// Answers 200 only once the first chunk exists.
void start_export(const std::shared_ptr<ReadingExport>& source,
                  const Responder& responder) {
  source->read_chunk(
      responder.on_result<std::string>([source, responder](std::string lines) {
        responder.send_response({.content_type = "application/x-ndjson",
                                 .body = std::move(lines),
                                 .chunk_source = std::bind_front(
                                     &ReadingExport::read_chunk, source)});
      }));
}

absl::Status get_readings(
    ApiContext& context, const std::shared_ptr<std::size_t>& held_reading_count,
    HttpRequest& request, const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(HistoryQuery query,
                            create_export_query(context, request));
  if (*held_reading_count > kMaxHeldReadingCount) {
    return absl::UnavailableError(
        fmt::format("other exports from this node hold more than {} readings",
                    kMaxHeldReadingCount));
  }
  return confirm_interval(
      context, request, kMaxTime, responder,
      [&context, query, held_reading_count,
       responder](Interval interval) mutable {
        query.from = interval.from;
        query.to = interval.to;
        start_export(std::make_shared<ReadingExport>(context, std::move(query),
                                                     held_reading_count),
                     responder);
      });
}

absl::Status get_snapshot(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const TimeSelection selection,
                            parse_time_selection(request));
  TWINWARP_ASSIGN_OR_RETURN(
      const auto lp,
      parse_integer_parameter(request, "lp", 0,
                              context.service.get_model().lp_count - 1));
  if (!lp) return absl::InvalidArgumentError("query parameter lp is missing");
  query_plant(
      context, selection,
      {.function = "snapshot", .lps = {static_cast<LpIndex>(*lp)}},
      responder.on_result<PlantAnswer>([responder](PlantAnswer answer) {
        responder.send_response({.content_type = "application/x-protobuf",
                                 .body = std::move(answer.results.at(0))});
      }));
  return absl::OkStatus();
}

}  // namespace

void add_export_routes(ApiContext& context) {
  context.service.register_history_function(
      "readings", std::bind_front(pack_window, std::cref(context.plant)));
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/readings",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "sensor", "object"},
       .handler = std::bind_front(get_readings, std::ref(context),
                                  std::make_shared<std::size_t>(0))});

  register_snapshot_function(
      context, "snapshot",
      [](const Snapshot& snapshot, std::string_view /*argument*/) {
        return pack_snapshot(snapshot).SerializeAsString();
      });
  context.router.add_route({.method = "GET",
                            .pattern = "/v1/snapshot",
                            .role = Role::kRead,
                            .query_parameters = {"lp", "at"},
                            .handler = bind_context(context, get_snapshot)});
}

}  // namespace twinwarp
