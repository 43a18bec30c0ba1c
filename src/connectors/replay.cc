#include "connectors/replay.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>
#include <semaphore>

#include "absl/cleanup/cleanup.h"
#include "base/core_count.h"
#include "base/record_codec.h"
#include "client/blocking_retry.h"
#include "cluster/version_history.h"
#include "history/codec.h"
#include "kernel/sequential_engine.h"
#include "model/live_plant.h"
#include "model/model_version.h"
#include "model/plant_version.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// A node serves a few exports at once, and refuses more for their memory.
constexpr std::ptrdiff_t kMaxRequestCount = 3;
// A shorter part would cost more for its snapshot than it saves.
constexpr Duration kMinPartLength = 2 * kMinute;
// Over all threads, each of which has the whole plant's state.
constexpr std::size_t kMaxReplayedObjectCount = 1'000'000;
constexpr std::size_t kMaxExportBufferCount = 500'000;
// For a request that gets 503, as in a recovery or beside other queries.
constexpr Duration kRetryTimeout = 20 * kSecond;
constexpr RetryPolicy kRetryPolicy{50 * kMillisecond, kSecond};

absl::StatusOr<std::string> fetch_body(HttpClient& client,
                                       const std::string& target) {
  absl::StatusOr<ClientResponse> response;
  retry_until_done(kRetryPolicy, kRetryTimeout, [&] {
    response = client.send_request("GET", target);
    return !response.ok() || !absl::IsUnavailable(convert_to_status(*response));
  });
  TWINWARP_RETURN_IF_ERROR(response.status());
  TWINWARP_RETURN_IF_ERROR(convert_to_status(*response));
  return std::move(response->body);
}

absl::StatusOr<nlohmann::json> fetch_json(HttpClient& client,
                                          const std::string& target) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string body, fetch_body(client, target));
  auto document = nlohmann::json::parse(body, nullptr, false);
  if (document.is_object()) return document;
  return absl::InternalError(
      fmt::format("the response to GET {} is not a JSON object", target));
}

absl::StatusOr<Time> parse_time_field(const nlohmann::json& object,
                                      const char* field) {
  return parse_time(object.value(field, ""));
}

absl::StatusOr<pb::Genesis> fetch_revisions(HttpClient& client,
                                            const nlohmann::json& status) {
  if (const auto version = status.value("model_version", 0U);
      version != get_program_model_version()) {
    return absl::FailedPreconditionError(
        fmt::format("the cluster runs model_version={}, and this program {}; "
                    "use the release that the cluster runs",
                    version, get_program_model_version()));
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
  if (version == get_program_model_version()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--{} selects history of model_version={}, which ends at {}; release {} "
      "can replay that history, and this release what follows {}",
      option, version,
      format_time(find_model_end(genesis, version).value_or(time)),
      get_last_release(version),
      format_time(find_model_end(genesis, get_program_model_version() - 1)
                      .value_or(time))));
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

// Limits the concurrent requests of all threads.
class RequestLimiter {
 public:
  template <typename Function>
  auto run_request(Function send_request) {
    slots_.acquire();
    const auto release = absl::MakeCleanup([this] { slots_.release(); });
    return send_request();
  }

 private:
  std::counting_semaphore<> slots_{kMaxRequestCount};
};

// A ReadingSource. Buffers a small export, so that its replay occupies no slot.
absl::Status read_buffered_export(HttpClient& client, RequestLimiter& limiter,
                                  Time from, Time to,
                                  const ReadingConsumer& consume) {
  std::vector<Reading> buffer;
  bool has_consumed = false;
  const auto append_readings = [&](std::span<const Reading> readings) {
    buffer.insert(buffer.end(), readings.begin(), readings.end());
    if (buffer.size() < kMaxExportBufferCount) return absl::OkStatus();
    has_consumed = true;
    return consume(std::exchange(buffer, {}));
  };
  absl::Status status;
  retry_until_done(kRetryPolicy, kRetryTimeout, [&] {
    buffer.clear();
    status = limiter.run_request([&] {
      return stream_export(client, "/v1/readings", from, to, append_readings);
    });
    return has_consumed || !absl::IsUnavailable(status);
  });
  TWINWARP_RETURN_IF_ERROR(status);
  return consume(buffer);
}

struct ReplayedPart {
  Time end_time = 0;
  std::string start_digest;
  std::string end_digest;
  std::uint64_t reading_count = 0;
  std::uint64_t resend_count = 0;
  std::uint64_t event_count = 0;
};

// `origin` is at or before `from`.
absl::StatusOr<ReplayedPart> replay_part(const ClientOptions& options,
                                         RequestLimiter& limiter,
                                         const Replay& origin, Time from,
                                         Time to) {
  HttpClient client(options);
  TWINWARP_ASSIGN_OR_RETURN(
      Replay replay,
      from == origin.get_snapshot().time ? origin : limiter.run_request([&] {
        return origin.fork_at(client, from);
      }));
  ReplayedPart part{to, format_digest(compute_digest(replay.get_snapshot()))};
  TWINWARP_RETURN_IF_ERROR(replay.run_until(
      to, std::bind_front(read_buffered_export, std::ref(client),
                          std::ref(limiter))));
  part.end_digest = format_digest(compute_digest(replay.get_snapshot()));
  part.reading_count = replay.get_reading_count();
  part.resend_count = replay.get_resend_count();
  part.event_count = replay.get_event_count();
  return part;
}

// Splits the interval from `origin` to `to` into a part for each thread.
absl::StatusOr<std::vector<ReplayedPart>> replay_parts(
    const ClientOptions& options, const Replay& origin, Time to,
    std::int64_t thread_count) {
  const Time from = origin.get_snapshot().time;
  if (thread_count == 0) {
    thread_count = std::min<std::int64_t>(
        {count_usable_cores(), (to - from) / kMinPartLength,
         static_cast<std::int64_t>(kMaxReplayedObjectCount /
                                   origin.get_snapshot().objects.size())});
  }
  thread_count = std::max<std::int64_t>(1, std::min(thread_count, to - from));
  const Duration length = (to - from) / thread_count;
  RequestLimiter limiter;
  std::vector<std::future<absl::StatusOr<ReplayedPart>>> results;
  for (std::int64_t index = 0; index < thread_count; ++index) {
    const Time begin = from + index * length;
    results.push_back(
        std::async(std::launch::async, replay_part, options, std::ref(limiter),
                   std::cref(origin), begin,
                   index + 1 < thread_count ? begin + length : to));
  }
  std::vector<ReplayedPart> parts;
  for (auto& result : results) {
    TWINWARP_ASSIGN_OR_RETURN(parts.emplace_back(), result.get());
  }
  return parts;
}

}  // namespace

absl::StatusOr<PartitionedModel> load_version(const pb::Genesis& genesis,
                                              VersionIndex version) {
  return load_live_plant(
      create_model_source(genesis, get_switch(genesis, version).revision_id()));
}

absl::Status stream_export(HttpClient& client, std::string_view route,
                           Time from, Time to, const ReadingConsumer& consume) {
  std::string bytes;
  absl::Status status = client.stream_body(
      fmt::format("{}?from={}&to={}&format=protobuf", route, from, to),
      [&](std::string_view piece) {
        std::string_view rest = bytes += piece;
        while (rest.size() >= sizeof(std::uint32_t) &&
               rest.size() - sizeof(std::uint32_t) >=
                   decode_record<std::uint32_t>(rest)) {
          pb::Readings columns;
          if (!columns.ParseFromString(std::string(consume_sized_bytes(rest))))
            return absl::DataLossError("the exported readings are malformed");
          TWINWARP_RETURN_IF_ERROR(consume(unpack_readings(columns)));
        }
        bytes.erase(0, bytes.size() - rest.size());
        return absl::OkStatus();
      });
  // As a size, the start of an error line exceeds that of any message.
  if (bytes.starts_with("{\"error\":")) return convert_to_status({503, bytes});
  return status;
}

absl::StatusOr<Replay> Replay::start_at(HttpClient& client, Time time) {
  TWINWARP_ASSIGN_OR_RETURN(const auto status,
                            fetch_json(client, "/v1/status"));
  TWINWARP_ASSIGN_OR_RETURN(pb::Genesis genesis,
                            fetch_revisions(client, status));
  return start_at(client, std::move(genesis), time);
}

absl::StatusOr<Replay> Replay::start_at(HttpClient& client, pb::Genesis genesis,
                                        std::optional<Time> time) {
  // The first instant to replay follows `time`.
  if (time)
    TWINWARP_RETURN_IF_ERROR(check_replayable(genesis, "from", *time + 1));
  Replay replay;
  replay.version_ = find_version(genesis, time.value_or(genesis.start_time()));
  TWINWARP_ASSIGN_OR_RETURN(replay.model_,
                            load_version(genesis, replay.version_));
  TWINWARP_ASSIGN_OR_RETURN(
      replay.snapshot_,
      time ? fetch_snapshot(client, replay.model_.lp_count, *time)
           : create_initial_snapshot(*replay.model_.model,
                                     genesis.start_time()));
  replay.genesis_ = std::move(genesis);
  return replay;
}

absl::StatusOr<Replay> Replay::fork_at(HttpClient& client, Time time) const {
  if (find_version(genesis_, time) != version_)
    return start_at(client, genesis_, time);
  Replay replay;
  TWINWARP_ASSIGN_OR_RETURN(replay.snapshot_,
                            fetch_snapshot(client, model_.lp_count, time));
  replay.genesis_ = genesis_;
  replay.version_ = version_;
  replay.model_ = model_;
  return replay;
}

const PlantVersion& Replay::get_plant() const {
  return *model_.plant_versions.at(get_model_version(genesis_, version_) - 1);
}

absl::Status Replay::run_until(Time time, const ReadingSource& read_interval) {
  for (Time end_time = 0;
       (end_time = get_version_end_time(genesis_, version_)) < time;) {
    TWINWARP_RETURN_IF_ERROR(run_version_until(end_time, read_interval));
    TWINWARP_RETURN_IF_ERROR(migrate_state());
  }
  return run_version_until(time, read_interval);
}

absl::Status Replay::migrate_state() {
  while (get_version_end_time(genesis_, version_) == snapshot_.time) {
    TWINWARP_ASSIGN_OR_RETURN(PartitionedModel next,
                              load_version(genesis_, ++version_));
    migrate_to_version(genesis_, version_, model_, next, snapshot_);
    model_ = std::move(next);
  }
  return absl::OkStatus();
}

absl::Status Replay::run_version_until(Time time,
                                       const ReadingSource& read_interval) {
  if (snapshot_.time == time) return absl::OkStatus();
  SequentialEngine engine(*model_.model, std::move(snapshot_));
  const auto execute_readings = [&](std::span<const Reading> readings) {
    if (readings.empty()) return absl::OkStatus();
    if (readings.front().time <= engine.get_time()) {
      return absl::DataLossError(
          fmt::format("the exported reading with time={} is out of order",
                      format_time(readings.front().time)));
    }
    for (const Reading& reading : readings) {
      engine.add_reading(reading);
      if (reading.value.is_resent()) ++resend_count_;
    }
    // More readings may follow with the last one's time.
    engine.run_until(readings.back().time - 1);
    reading_count_ += readings.size();
    return absl::OkStatus();
  };
  for (Time from = engine.get_time(); from < time;) {
    const Time to = std::min(time, from + kMaxExportLength);
    TWINWARP_RETURN_IF_ERROR(read_interval(from, to, execute_readings));
    engine.run_until(to);
    from = to;
  }
  event_count_ += engine.get_event_count();
  snapshot_ = engine.take_snapshot();
  return absl::OkStatus();
}

absl::StatusOr<ReplayResult> replay_history(const ClientOptions& options,
                                            const ReplayInterval& interval) {
  HttpClient client(options);
  TWINWARP_ASSIGN_OR_RETURN(
      const auto summary,
      fetch_json(client, interval.to
                             ? fmt::format("/v1/summary?at={}", *interval.to)
                             : "/v1/summary"));
  ReplayResult result{.cluster_digest = summary.value("digest", "")};
  TWINWARP_ASSIGN_OR_RETURN(result.time, parse_time_field(summary, "time"));
  if (interval.from > result.time) {
    return absl::InvalidArgumentError(fmt::format("from={} is after at={}",
                                                  format_time(*interval.from),
                                                  format_time(result.time)));
  }

  TWINWARP_ASSIGN_OR_RETURN(const auto status,
                            fetch_json(client, "/v1/status"));
  // A node that has answered a query knows every switch before its time.
  TWINWARP_ASSIGN_OR_RETURN(const pb::Genesis genesis,
                            fetch_revisions(client, status));
  TWINWARP_RETURN_IF_ERROR(check_replayable(genesis, "at", result.time));
  std::optional<Time> from = interval.from;
  if (!from) {
    from = find_model_end(genesis, get_program_model_version() - 1);
    TWINWARP_ASSIGN_OR_RETURN(const Time history_start,
                              parse_time_field(status, "history_start"));
    if (history_start > from.value_or(genesis.start_time()) &&
        history_start <= result.time) {
      from = history_start;
    }
  }
  result.from = from.value_or(genesis.start_time());

  TWINWARP_ASSIGN_OR_RETURN(const Replay origin,
                            Replay::start_at(client, genesis, from));
  TWINWARP_ASSIGN_OR_RETURN(
      const std::vector<ReplayedPart> parts,
      replay_parts(options, origin, result.time, interval.thread_count));
  for (auto part = parts.begin(); part != parts.end(); ++part) {
    result.replay_digest = part->end_digest;
    result.reading_count += part->reading_count;
    result.resend_count += part->resend_count;
    result.event_count += part->event_count;
    if (part + 1 != parts.end() && part[1].start_digest != part->end_digest) {
      result.time = part->end_time;
      result.cluster_digest = part[1].start_digest;
      break;
    }
  }
  return result;
}

}  // namespace twinwarp
