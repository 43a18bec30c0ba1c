#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "api/query/kpi_reader.h"
#include "api/routes.h"
#include "base/record_codec.h"
#include "formats/csv/csv_cells.h"
#include "http/request_parsing.h"

namespace twinwarp {
namespace {

using nlohmann::json;

constexpr std::int64_t kMaxStationRowCount = 100'000;
// Its text, and the copy in the response.
constexpr std::size_t kBytesPerStationRow = 1200;
// Its accumulator, and its pending samples.
constexpr std::size_t kBytesPerStation = 3072;
constexpr auto kStationColumns = std::to_array<std::string_view>(
    {"object", "area", "from", "to", "job_count", "jobs_per_hour", "oee",
     "first_pass_yield", "work_in_progress", "lead_time_seconds",
     "working_share", "starved_share", "blocked_share", "down_share",
     "setup_share", "off_shift_share", "observed_share", "covered_seconds"});

// `objects` is sorted. The result has one bit for each object up to the last.
std::string encode_object_bitmap(const std::vector<ObjectIndex>& objects) {
  std::vector<std::uint8_t> bitmap(objects.empty() ? 0
                                                   : objects.back() / 8 + 1);
  for (const ObjectIndex object : objects)
    bitmap[object / 8] |= 1U << (object % 8);
  return std::string(get_array_bytes(bitmap));
}

bool contains_object(std::string_view bitmap, ObjectIndex object) {
  return object / 8 < bitmap.size() &&
         (static_cast<std::uint8_t>(bitmap[object / 8]) >> (object % 8) & 1U) !=
             0;
}

// A SnapshotFunction. Returns each object of `bitmap`, whatever its type in
// this revision, followed by its sample.
std::string encode_station_samples(const PlantVersion& plant,
                                   const Snapshot& snapshot,
                                   std::string_view bitmap) {
  std::string bytes;
  for (const ObjectState& state : snapshot.objects) {
    if (!contains_object(bitmap, state.object)) continue;
    append_record(bytes, state.object);
    append_sized_bytes(bytes, encode_kpi_sample(take_kpi_sample(plant, snapshot,
                                                                state.object)));
  }
  return bytes;
}

void append_csv_row(const json& row, std::string& csv) {
  for (const std::string_view column : kStationColumns) {
    const auto cell = row.find(column);
    if (cell != row.end() && !cell->is_null())
      csv += cell->is_string() ? format_text_cell(*cell) : cell->dump();
    csv += column == kStationColumns.back() ? "\r\n" : ",";
  }
}

struct StationKpiRequest {
  Interval interval;
  std::optional<Duration> step;
  bool is_csv = false;
  // At the end of the interval.
  SharedPlantVersion plant;
  std::vector<ObjectIndex> stations;
};

class StationKpiReader : public KpiReader {
 public:
  StationKpiReader(ApiContext& context, Responder responder,
                   StationKpiRequest request, Quota::Reservation reservation)
      : KpiReader(context, std::move(responder),
                  {.function = "station_kpis",
                   .argument = encode_object_bitmap(request.stations),
                   .is_memory_reserved = true}),
        request_(std::move(request)),
        reservation_(std::move(reservation)),
        row_texts_(request_.stations.size()) {
    accumulators_.reserve(request_.stations.size());
    for (const ObjectIndex station : request_.stations) {
      accumulators_.emplace_back(context.service.get_genesis(), station,
                                 request_.interval.from, request_.interval.to,
                                 request_.step);
    }
  }

 private:
  std::vector<KpiAccumulator::Sample> list_samples() const override {
    if (accumulators_.empty()) return {};
    return accumulators_.front().get_samples();
  }

  absl::Status add_sample(const PlantAnswer& answer) override {
    absl::flat_hash_map<ObjectIndex, std::string_view> encoded_samples;
    for (std::string_view bytes : answer.results) {
      while (!bytes.empty()) {
        const auto object = consume_record<ObjectIndex>(bytes);
        encoded_samples[object] = consume_sized_bytes(bytes);
      }
    }
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      // The counters of a station that a later revision adds are 0.
      KpiSample sample;
      if (const auto encoded = encoded_samples.find(request_.stations[index]);
          encoded != encoded_samples.end()) {
        TWINWARP_ASSIGN_OR_RETURN(sample, decode_kpi_sample(encoded->second));
      }
      KpiAccumulator& accumulator = accumulators_[index];
      accumulator.add_sample(*answer.plant, sample);
      for (json& step : accumulator.take_steps()) append_row(index, step);
      if (accumulator.find_next_sample() != nullptr) continue;
      json report = accumulator.take_report();
      if (!request_.step) append_row(index, report);
    }
    return absl::OkStatus();
  }

  HttpResponse create_response() override {
    HttpResponse response{.body = R"({"consistency":"committed","rows":[)"};
    if (request_.is_csv) {
      response = {.content_type = "text/csv; charset=utf-8",
                  .body = fmt::format("{}{}\r\n", kCsvByteOrderMark,
                                      fmt::join(kStationColumns, ","))};
    }
    constexpr std::string_view kJsonEnd = "]}\n";
    response.body.reserve(response.body.size() + text_bytes_ + kJsonEnd.size());
    for (const auto& texts : std::exchange(row_texts_, {})) {
      for (const std::string& text : texts) response.body += text;
    }
    if (request_.is_csv) return response;
    if (text_bytes_ > 0) response.body.pop_back();
    response.body += kJsonEnd;
    return response;
  }

  void append_row(std::size_t index, json& step) {
    const plant::PlantDefinition& plant = request_.plant->get_definition();
    const plant::ObjectDefinition& station =
        plant.objects[request_.stations[index]];
    json& row = step["object"];
    row.erase("bottleneck");
    row.update({{"object", std::string(station.name)},
                {"area", plant.areas[station.area]},
                {"from", step["from"]},
                {"to", step["to"]}});
    std::string& text = row_texts_[index].emplace_back();
    if (request_.is_csv) {
      append_csv_row(row, text);
    } else {
      text = serialize_json(row) + ',';
    }
    text.shrink_to_fit();
    text_bytes_ += text.size();
  }

  const StationKpiRequest request_;
  const Quota::Reservation reservation_;
  // By index in request_.stations.
  std::vector<KpiAccumulator> accumulators_;
  // Likewise. A row as a JSON value takes five times the memory.
  std::vector<std::vector<std::string>> row_texts_;
  std::size_t text_bytes_ = 0;
};

absl::Status start_station_reader(ApiContext& context,
                                  const Responder& responder,
                                  StationKpiRequest request) {
  TWINWARP_ASSIGN_OR_RETURN(const std::int64_t step_count,
                            count_kpi_steps(request.interval, request.step));
  const auto& objects = request.plant->get_definition().objects;
  for (ObjectIndex object = 0; object < objects.size(); ++object) {
    if (plant::is_station(objects[object].type))
      request.stations.push_back(object);
  }
  const std::int64_t row_count = step_count * std::ssize(request.stations);
  if (row_count > kMaxStationRowCount) {
    return absl::InvalidArgumentError(
        fmt::format("{} stations in {} steps are more than {} rows",
                    request.stations.size(), step_count, kMaxStationRowCount));
  }
  reserve_query_memory(context,
                       row_count * kBytesPerStationRow +
                           request.stations.size() * kBytesPerStation,
                       responder.on_result<Quota::Reservation>(
                           [=, &context](Quota::Reservation reservation) {
                             std::make_shared<StationKpiReader>(
                                 context, responder, request,
                                 std::move(reservation))
                                 ->start_reading();
                           }));
  return absl::OkStatus();
}

absl::Status get_station_kpis(ApiContext& context, HttpRequest& request,
                              const Responder& responder) {
  TWINWARP_ASSIGN_OR_RETURN(const auto step,
                            parse_duration_parameter(request, "step"));
  const auto format = request.find_query("format").value_or("json");
  if (format != "json" && format != "csv") {
    return absl::InvalidArgumentError(
        fmt::format("format={} must be json or csv", quote_text(format)));
  }
  return confirm_interval(
      context, request, kDefaultKpiLength, responder,
      [=, &context, is_csv = format == "csv"](Interval interval) {
        const auto start = [=, &context](SharedPlantVersion plant) {
          const absl::Status status = start_station_reader(
              context, responder, {interval, step, is_csv, std::move(plant)});
          if (!status.ok()) responder.send_error(status);
        };
        load_plant_version(context, interval.to,
                           responder.on_result<SharedPlantVersion>(start));
        return absl::OkStatus();
      });
}

}  // namespace

void add_station_kpi_routes(ApiContext& context) {
  register_snapshot_function(context, "station_kpis", encode_station_samples);
  context.router.add_route(
      {.method = "GET",
       .pattern = "/v1/kpis/stations",
       .role = Role::kRead,
       .query_parameters = {"from", "to", "step", "format"},
       .confirmation = Confirmation::kBeforeRefusal,
       .handler = bind_context(context, get_station_kpis)});
}

}  // namespace twinwarp
