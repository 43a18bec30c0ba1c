#include "connectors/replay.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/version_history.h"
#include "formats/readings_file.h"
#include "history/codec.h"
#include "kernel/sequential_engine.h"
#include "model/live_plant.h"
#include "model/plant_version.h"
#include "plant/definition/sensors.h"
#include "plant/model/plant_model.h"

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

absl::StatusOr<pb::Genesis> fetch_revisions(HttpClient& client,
                                            const nlohmann::json& status) {
  if (const auto version = status.value("model_version", 0U);
      version != plant::kModelVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster runs model_version={}, and this program {}; "
                    "use the release that the cluster runs",
                    version, plant::kModelVersion));
  }
  TWINWARP_ASSIGN_OR_RETURN(const std::string body,
                            fetch_body(client, "/v1/plant/revisions"));
  if (pb::Genesis genesis; genesis.ParseFromString(body)) return genesis;
  return absl::DataLossError("the revisions of the plant are malformed");
}

// Returns the last instant of the model versions through `model_version`, if
// the history has any.
std::optional<Time> find_model_end(const pb::Genesis& genesis,
                                   ModelVersion model_version) {
  if (genesis.model_version() > model_version) return std::nullopt;
  return std::ranges::upper_bound(genesis.switches(), model_version, {},
                                  &pb::VersionSwitch::model_version)
      ->time();
}

absl::Status check_replayable(const pb::Genesis& genesis,
                              std::string_view option, Time time) {
  const ModelVersion version =
      get_model_version(genesis, find_version(genesis, time));
  if (version == plant::kModelVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--{} selects history of model_version={}, which ends at {}; release {} "
      "can replay that history, and this release what follows {}",
      option, version,
      format_time(find_model_end(genesis, version).value_or(time)),
      get_last_release(version),
      format_time(
          find_model_end(genesis, plant::kModelVersion - 1).value_or(time))));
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

// Advances `snapshot` to `end_time`, within one version.
absl::Status replay_readings(HttpClient& client, const PartitionedModel& model,
                             Time end_time, Snapshot& snapshot,
                             ReplayResult& result) {
  if (snapshot.time == end_time) return absl::OkStatus();
  const plant::PlantDefinition& plant = model.get_plant().get_definition();
  SequentialEngine engine(*model.model, std::move(snapshot));
  std::string text;
  const auto replay_piece = [&](std::string_view piece) {
    text += piece;
    // 0 if there is no line break.
    const std::size_t size = text.rfind('\n') + 1;
    TWINWARP_ASSIGN_OR_RETURN(const std::size_t count,
                              replay_lines({text.data(), size}, plant, engine));
    result.reading_count += count;
    text.erase(0, size);
    return absl::OkStatus();
  };
  // An export is silent while it finds no readings, and this client while it
  // simulates. Short intervals keep both within the other side's timeout.
  constexpr Duration kMaxExportLength = 5 * kMinute;
  for (Time from = engine.get_time(); from < end_time;) {
    const Time to = std::min(end_time, from + kMaxExportLength);
    TWINWARP_RETURN_IF_ERROR(client.stream_body(
        fmt::format("/v1/readings?from={}&to={}", from, to), replay_piece));
    engine.run_until(to);
    from = to;
  }
  result.event_count += engine.get_event_count();
  snapshot = engine.take_snapshot();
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

  TWINWARP_ASSIGN_OR_RETURN(const auto status,
                            client.request_json("GET", "/v1/status"));
  // A node that has answered a query knows every switch before its time.
  TWINWARP_ASSIGN_OR_RETURN(const pb::Genesis genesis,
                            fetch_revisions(client, status));
  TWINWARP_RETURN_IF_ERROR(check_replayable(genesis, "at", result.time));
  std::optional<Time> from = interval.from;
  if (from) {
    // The first instant to replay follows `from`.
    TWINWARP_RETURN_IF_ERROR(check_replayable(genesis, "from", *from + 1));
  } else {
    from = find_model_end(genesis, plant::kModelVersion - 1);
    TWINWARP_ASSIGN_OR_RETURN(const Time history_start,
                              parse_time_field(status, "history_start"));
    if (history_start > from.value_or(genesis.start_time()) &&
        history_start <= result.time) {
      from = history_start;
    }
  }
  result.from = from.value_or(genesis.start_time());

  VersionIndex version = find_version(genesis, result.from);
  const auto load_model = [&] {
    return load_live_plant(create_model_source(
        genesis, get_switch(genesis, version).revision_id()));
  };
  TWINWARP_ASSIGN_OR_RETURN(PartitionedModel model, load_model());
  TWINWARP_ASSIGN_OR_RETURN(
      Snapshot snapshot,
      from ? fetch_snapshot(client, model.lp_count, *from)
           : create_initial_snapshot(*model.model, result.from));
  for (Time end_time = 0;
       (end_time = get_version_end_time(genesis, version)) < result.time;) {
    TWINWARP_RETURN_IF_ERROR(
        replay_readings(client, model, end_time, snapshot, result));
    ++version;
    TWINWARP_ASSIGN_OR_RETURN(PartitionedModel next, load_model());
    migrate_to_version(genesis, version, model, next, snapshot);
    model = std::move(next);
  }
  TWINWARP_RETURN_IF_ERROR(
      replay_readings(client, model, result.time, snapshot, result));
  result.replay_digest = format_digest(compute_digest(snapshot));
  return result;
}

}  // namespace twinwarp
