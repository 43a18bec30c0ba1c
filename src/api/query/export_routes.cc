#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <set>

#include "api/routes.h"
#include "base/record_codec.h"
#include "client/reading_json.h"
#include "history/codec.h"
#include "http/request_parsing.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// The LPs of one query share this many readings equally, whatever their rate.
constexpr std::size_t kMaxQueryReadingCount = 500'000;
// In a window, packed and unpacked.
constexpr std::size_t kBytesPerExportedReading = 64;
// For one segment, whose result the protocol thread serializes in one step.
constexpr std::size_t kMaxSegmentReadingCount = 20'000;
constexpr Duration kMaxWindowLength = 30 * kSecond;
// After a complete window with fewer readings, the next has the maximal length.
constexpr std::size_t kMinWindowReadingCount = 4096;
constexpr std::size_t kChunkReadingCount = 1024;
// An estimate for encrypting and sending one line.
constexpr Duration kLineTransferDuration = kMicrosecond;
constexpr int kMaxAttemptCount = 10;
constexpr Duration kRetryDelay = 200 * kMillisecond;

constexpr std::uint32_t kAny = std::numeric_limits<std::uint32_t>::max();

struct ReadingFilter {
  std::uint32_t max_count = 0;
  SensorIndex sensor = kAny;
  ObjectIndex object = kAny;
};

// Its result is the time through which it is complete, or kMaxTime if that is
// `to`, followed by pb::Readings.
class WindowMapper : public SegmentMapper, private SegmentVisitor {
 public:
  WindowMapper(std::shared_ptr<const plant::PlantDefinition> plant,
               const MapArguments& arguments)
      : SegmentVisitor(select_readings(arguments.from, arguments.to)),
        plant_(std::move(plant)),
        filter_(decode_record<ReadingFilter>(arguments.argument)) {}

  SegmentVisitor& get_visitor() override { return *this; }
  std::optional<std::string> finish_mapping() override {
    return encode_record(complete_time_) + columns_.SerializeAsString();
  }

 private:
  void visit_readings(ReadingRange readings) override {
    for (const Reading& reading : readings) {
      if (reading.time > complete_time_) return;
      if ((filter_.sensor != kAny && reading.sensor != filter_.sensor) ||
          (filter_.object != kAny &&
           plant::get_sensor_object(*plant_, reading.sensor) !=
               filter_.object)) {
        continue;
      }
      append_reading(reading, columns_);
      if (++reading_count_ == filter_.max_count) {
        complete_time_ = reading.time;
        truncate_selection(complete_time_);
      }
    }
  }

  const std::shared_ptr<const plant::PlantDefinition> plant_;
  const ReadingFilter filter_;
  pb::Readings columns_;
  std::uint32_t reading_count_ = 0;
  Time complete_time_ = kMaxTime;
};

// Returns the time through which the results of one LP are complete.
Time get_complete_time(const std::vector<std::string>& segments) {
  Time time = kMaxTime;
  for (const std::string& segment : segments) {
    time = std::min(time, decode_record<Time>(segment));
  }
  return time;
}

struct Window {
  // In ReadingOrder.
  std::vector<Reading> readings;
  Time end_time = 0;
};

Window merge_window(const HistoryResult& lps, Time end_time) {
  Window window{.end_time = end_time};
  for (const auto& segments : lps) {
    window.end_time = std::min(window.end_time, get_complete_time(segments));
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

struct ExportSelection {
  std::vector<LpIndex> lps;
  ReadingFilter filter;
  // Each is set if that name has belonged to several sensors or objects.
  std::string sensor_name;
  std::string object_name;
};

// Skips the readings that had other names than those in `selection`.
std::string format_lines(const plant::PlantDefinition& plant,
                         const ExportSelection& selection,
                         std::span<const Reading> readings) {
  constexpr std::size_t kTypicalLineBytes = 128;
  std::string lines;
  lines.reserve(readings.size() * kTypicalLineBytes);
  for (const Reading& reading : readings) {
    const std::string name =
        plant::get_sensor_name(plant, reading.sensor, reading.time);
    if (!selection.sensor_name.empty() && name != selection.sensor_name)
      continue;
    if (!selection.object_name.empty() &&
        plant.find_object(selection.object_name,
                          plant.find_revision(reading.time)) !=
            plant::get_sensor_object(plant, reading.sensor)) {
      continue;
    }
    lines += R"({"sensor":)";
    append_json_string(lines, name);
    lines += R"(,"time":")";
    lines += format_time(reading.time);
    lines += R"(","value":)";
    append_value_json(lines, reading.value);
    lines += R"(,"sequence":)";
    lines += fmt::format_int(reading.sequence).c_str();
    if (reading.value.is_resent()) {
      lines += fmt::format(R"(,"original_time":"{}")",
                           format_time(reading.get_original_time()));
    }
    lines += "}\n";
  }
  return lines;
}

// Produces the chunks of GET /v1/readings, holding one window at a time.
class ReadingExport : public std::enable_shared_from_this<ReadingExport> {
 public:
  ReadingExport(ApiContext& context, ExportSelection selection,
                Interval interval, std::shared_ptr<RequestControl> client,
                Quota::Reservation reservation)
      : context_(context),
        selection_(std::move(selection)),
        remaining_(interval),
        client_(std::move(client)),
        reservation_(std::move(reservation)) {}

  void read_chunk(const Callback<std::string>& done) {
    if (offset_ == readings_.size()) {
      readings_ = {};
      offset_ = 0;
      if (remaining_.from == remaining_.to) return done("");
      return read_window(selection_.lps, 1, done);
    }
    const auto chunk = std::span(readings_).subspan(
        offset_, std::min(kChunkReadingCount, readings_.size() - offset_));
    offset_ += chunk.size();
    context_.service.get_query_service().get_plant_scheduler().charge_time(
        std::ssize(chunk) * kLineTransferDuration);
    context_.query_worker.run_task(
        [plant = context_.get_plant(), self = shared_from_this(), chunk] {
          return format_lines(*plant, self->selection_, chunk);
        },
        [self = shared_from_this(), done](std::string lines) {
          lines.empty() ? self->read_chunk(done) : done(std::move(lines));
        });
    has_started_ = true;
  }

 private:
  Time get_window_end() const {
    return std::min(remaining_.to, remaining_.from + window_length_);
  }

  void read_window(const std::vector<LpIndex>& lps, int attempt,
                   const Callback<std::string>& done) {
    ReadingFilter filter = selection_.filter;
    filter.max_count = std::clamp<std::size_t>(
        kMaxQueryReadingCount / lps.size(), 1, kMaxSegmentReadingCount);
    context_.service.query_history(
        {"readings", encode_record(filter), remaining_.from, get_window_end(),
         lps, /*is_point_query=*/false, client_},
        [self = shared_from_this(), lps, attempt,
         done](absl::StatusOr<HistoryResult> results) {
          if (results.ok())
            return self->accept_results(lps, *std::move(results), done);
          // Before the first chunk, the client gets 503 and can retry on
          // another node.
          if (!absl::IsUnavailable(results.status()) || !self->has_started_ ||
              attempt == kMaxAttemptCount) {
            return done(results.status());
          }
          self->context_.workers.run_after(
              kRetryDelay, [=] { self->read_window(lps, attempt + 1, done); });
        });
  }

  // A few busy LPs would shorten the window of all, so they are read again,
  // each with a larger share.
  void accept_results(const std::vector<LpIndex>& lps, HistoryResult results,
                      const Callback<std::string>& done) {
    const auto is_complete = [](const std::vector<std::string>& segments) {
      return get_complete_time(segments) == kMaxTime;
    };
    const bool repeats_query =
        lps.size() > kMaxQueryReadingCount / kMaxSegmentReadingCount &&
        2 * std::ranges::count_if(results, is_complete) > std::ssize(lps);
    std::vector<LpIndex> busy_lps;
    for (std::size_t index = 0; index < lps.size(); ++index) {
      if (repeats_query && !is_complete(results[index])) {
        busy_lps.push_back(lps[index]);
      } else {
        results_.push_back(std::move(results[index]));
      }
    }
    if (!busy_lps.empty()) return read_window(busy_lps, 1, done);
    context_.query_worker.run_task(
        [results = std::exchange(results_, {}), end_time = get_window_end()] {
          return merge_window(results, end_time);
        },
        [self = shared_from_this(), done](Window window) {
          self->accept_window(std::move(window));
          self->read_chunk(done);
        });
  }

  void accept_window(Window window) {
    const Duration length = window.end_time - remaining_.from;
    window_length_ = std::min(
        kMaxWindowLength,
        window.end_time == get_window_end() &&
                window.readings.size() < kMinWindowReadingCount
            ? kMaxWindowLength
            : std::max(length + length / 4 + kMillisecond, window_length_ / 4));
    remaining_.from = window.end_time;
    readings_ = std::move(window.readings);
  }

  ApiContext& context_;
  const ExportSelection selection_;
  // What has yet to be read into readings_.
  Interval remaining_;
  const std::shared_ptr<RequestControl> client_;
  const Quota::Reservation reservation_;
  Duration window_length_ = kMaxWindowLength;
  // Of the window that is being read.
  HistoryResult results_;
  std::vector<Reading> readings_;
  // The first of readings_ that has not been sent.
  std::size_t offset_ = 0;
  bool has_started_ = false;
};

absl::StatusOr<ExportSelection> parse_export_selection(
    const ApiContext& context, const HttpRequest& request, Interval interval) {
  const PartitionedModel& model = context.service.get_model();
  ExportSelection selection;
  ReadingFilter& filter = selection.filter;
  const auto plant = context.get_plant();
  if (const auto name = request.find_query("object")) {
    TWINWARP_ASSIGN_OR_RETURN(filter.object,
                              resolve_object(context, *name, interval));
    std::set<LpIndex> lps;
    for (std::uint32_t revision = plant->find_revision(interval.from);
         revision <= plant->find_revision(interval.to); ++revision) {
      if (const auto object = plant->find_object(*name, revision)) {
        lps.insert(model.object_lps[*object]);
        if (*object != filter.object) filter.object = kAny;
      }
    }
    if (filter.object == kAny) selection.object_name = *name;
    selection.lps.assign(lps.begin(), lps.end());
  }
  if (const auto name = request.find_query("sensor")) {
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

absl::Status get_readings(ApiContext& context, HttpRequest& request,
                          const Responder& responder) {
  return confirm_interval(
      context, request, kMaxTime, responder, [=, &context](Interval interval) {
        TWINWARP_ASSIGN_OR_RETURN(
            const ExportSelection selection,
            parse_export_selection(context, request, interval));
        const std::size_t reading_count =
            std::min(kMaxQueryReadingCount,
                     selection.lps.size() * kMaxSegmentReadingCount);
        const auto start = [=, &context](Quota::Reservation reservation) {
          start_export(std::make_shared<ReadingExport>(
                           context, selection, interval, responder.get_client(),
                           std::move(reservation)),
                       responder);
        };
        reserve_query_memory(context, reading_count * kBytesPerExportedReading,
                             responder.on_result<Quota::Reservation>(start));
        return absl::OkStatus();
      });
}

}  // namespace

void add_export_routes(ApiContext& context) {
  context.service.register_history_function(
      "readings", {.create_mapper =
                       [&context](const MapArguments& arguments) {
                         return std::make_unique<WindowMapper>(
                             context.get_plant(), arguments);
                       },
                   .needs_model = false});
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/readings",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "sensor", "object"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_readings)});
}

}  // namespace twinwarp
