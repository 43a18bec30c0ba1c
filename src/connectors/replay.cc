#include "connectors/replay.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "formats/readings_file.h"
#include "history/codec.h"
#include "kernel/sequential_engine.h"
#include "model/live_plant.h"
#include "model/version2/spares.h"
#include "plant/file/plant_file.h"
#include "plant/model/plant_model.h"
#include "plant/model/sensors.h"

namespace twinwarp {
namespace {

absl::StatusOr<std::string> fetch_body(HttpClient& client,
                                       const std::string& target) {
  TWINWARP_ASSIGN_OR_RETURN(ClientResponse response,
                            client.send_request("GET", target));
  TWINWARP_RETURN_IF_ERROR(convert_to_status(response));
  return std::move(response.body);
}

absl::StatusOr<Time> parse_time_field(const nlohmann::json& object,
                                      const char* field) {
  return parse_time(object.value(field, ""));
}

// The part of history that an earlier model version computed.
struct RetiredInterval {
  ModelVersion model_version = 0;
  Time end_time = 0;
};

// Returns them in time order.
absl::StatusOr<std::vector<RetiredInterval>> list_retired_intervals(
    const nlohmann::json& status) {
  if (const auto version = status.value("model_version", 0U);
      version != plant::kModelVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster runs model_version={}, and this program {}; "
                    "use the release that the cluster runs",
                    version, plant::kModelVersion));
  }
  std::vector<RetiredInterval> intervals;
  const nlohmann::json& versions = status.at("versions");
  for (std::size_t index = 1; index < versions.size(); ++index) {
    TWINWARP_ASSIGN_OR_RETURN(const Time end_time,
                              parse_time_field(versions[index], "after"));
    intervals.push_back({versions[index - 1].at("model_version"), end_time});
  }
  return intervals;
}

// Returns null if the state at `time` has the current model version.
const RetiredInterval* find_interval(
    const std::vector<RetiredInterval>& intervals, Time time) {
  const auto interval =
      std::ranges::lower_bound(intervals, time, {}, &RetiredInterval::end_time);
  return interval == intervals.end() ? nullptr : &*interval;
}

absl::Status check_replayable(const std::vector<RetiredInterval>& retired,
                              std::string_view option, Time time) {
  const RetiredInterval* const interval = find_interval(retired, time);
  if (interval == nullptr) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--{} selects history of model_version={}, which ends at {}; release {} "
      "can replay that history, and this release what follows {}",
      option, interval->model_version, format_time(interval->end_time),
      get_last_release(interval->model_version),
      format_time(retired.back().end_time)));
}

absl::StatusOr<Snapshot> fetch_snapshot(HttpClient& client, LpIndex lp_count,
                                        Time time) {
  std::vector<Snapshot> parts;
  constexpr LpIndex kLpsPerRequest = 64;
  for (LpIndex lp = 0; lp < lp_count; lp += kLpsPerRequest) {
    TWINWARP_ASSIGN_OR_RETURN(
        const std::string body,
        fetch_body(client,
                   fmt::format("/v1/snapshot?lp={}&lp_count={}&at={}", lp,
                               std::min(kLpsPerRequest, lp_count - lp), time)));
    pb::Snapshot packed;
    if (!packed.ParseFromString(body)) {
      return absl::DataLossError(
          fmt::format("the snapshot of lp={} is malformed", lp));
    }
    parts.push_back(unpack_snapshot(packed));
  }
  return merge_snapshots(std::move(parts));
}

// Executes complete lines of the export. Returns the number of readings.
absl::StatusOr<std::size_t> replay_lines(std::string_view lines,
                                         const plant::PlantDefinition& plant,
                                         SequentialEngine& engine) {
  if (const std::size_t error = lines.find("{\"error\":");
      error != std::string_view::npos) {
    return convert_to_status({503, std::string(lines.substr(error))});
  }
  TWINWARP_ASSIGN_OR_RETURN(
      const std::vector<Reading> readings,
      parse_readings_json_lines(lines, [&](std::string_view name) {
        return plant::find_sensor(plant, name);
      }));
  if (readings.empty()) return 0;
  if (readings.front().time <= engine.get_time()) {
    return absl::DataLossError(
        fmt::format("the exported reading with time={} is out of order",
                    format_time(readings.front().time)));
  }
  for (const Reading& reading : readings) engine.add_reading(reading);
  // More readings may follow with the last one's time.
  engine.run_until(readings.back().time - 1);
  return readings.size();
}

absl::Status replay_readings(HttpClient& client,
                             const plant::PlantDefinition& plant,
                             SequentialEngine& engine, ReplayResult& result) {
  std::string text;
  TWINWARP_RETURN_IF_ERROR(client.stream_body(
      fmt::format("/v1/readings?from={}&to={}", engine.get_time(), result.time),
      [&](std::string_view piece) {
        text += piece;
        // 0 if there is no line break.
        const std::size_t size = text.rfind('\n') + 1;
        TWINWARP_ASSIGN_OR_RETURN(
            const std::size_t count,
            replay_lines({text.data(), size}, plant, engine));
        result.reading_count += count;
        text.erase(0, size);
        return absl::OkStatus();
      }));
  engine.run_until(result.time);
  result.event_count = engine.get_event_count();
  result.replay_digest = format_digest(compute_digest(engine.take_snapshot()));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<ReplayResult> replay_history(HttpClient& client,
                                            const ReplayInterval& interval) {
  TWINWARP_ASSIGN_OR_RETURN(
      const auto summary,
      client.request_json(
          "GET", interval.to ? fmt::format("/v1/summary?at={}", *interval.to)
                             : "/v1/summary"));
  ReplayResult result{.cluster_digest = summary.value("digest", "")};
  TWINWARP_ASSIGN_OR_RETURN(result.time, parse_time_field(summary, "time"));
  if (interval.from > result.time) {
    return absl::InvalidArgumentError(fmt::format("from={} is after at={}",
                                                  format_time(*interval.from),
                                                  format_time(result.time)));
  }

  // A node that has answered a query knows every version switch.
  TWINWARP_ASSIGN_OR_RETURN(const auto status,
                            client.request_json("GET", "/v1/status"));
  TWINWARP_ASSIGN_OR_RETURN(const Time start_time,
                            parse_time_field(status, "start_time"));
  TWINWARP_ASSIGN_OR_RETURN(const std::vector<RetiredInterval> retired,
                            list_retired_intervals(status));
  TWINWARP_RETURN_IF_ERROR(check_replayable(retired, "at", result.time));
  std::optional<Time> from = interval.from;
  if (from) {
    // The first instant to replay follows `from`.
    TWINWARP_RETURN_IF_ERROR(check_replayable(retired, "from", *from + 1));
  } else if (!retired.empty()) {
    from = retired.back().end_time;
  }
  result.from = from.value_or(start_time);

  TWINWARP_ASSIGN_OR_RETURN(const std::string text,
                            fetch_body(client, "/v1/plant"));
  TWINWARP_ASSIGN_OR_RETURN(const auto definition,
                            plant::parse_revision(text, nullptr));
  if (!retired.empty()) version2::append_spares(*definition);
  const PartitionedModel live =
      create_live_plant(definition, status.value("seed", std::uint64_t{0}));
  TWINWARP_ASSIGN_OR_RETURN(
      Snapshot snapshot,
      from ? fetch_snapshot(client, definition->lp_count, *from)
           : create_initial_snapshot(*live.model, start_time));
  if (const RetiredInterval* const old = find_interval(retired, result.from)) {
    live.migrate_snapshot(old->model_version, live.version, snapshot);
  }
  SequentialEngine engine(*live.model, std::move(snapshot));
  TWINWARP_RETURN_IF_ERROR(
      replay_readings(client, *definition, engine, result));
  return result;
}

}  // namespace twinwarp
