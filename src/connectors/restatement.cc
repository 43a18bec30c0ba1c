#include "connectors/restatement.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "connectors/outage_coverage.h"
#include "query/kpi_accumulator.h"

namespace twinwarp {
namespace {

// The late readings of this length are in memory.
constexpr Duration kLateWindowLength = 30 * kSecond;

constexpr std::string_view kLateRoute = "/v1/late-readings";

// Line protocol's late values of one sensor and time follow the committed ones,
// in their order of arrival.
auto get_replay_order(const Reading& reading) {
  return std::tuple(reading.time, reading.sensor,
                    reading.value.get_provenance().arrival_time,
                    reading.sequence);
}

// Visits history and the late archive in get_replay_order.
absl::Status merge_exports(
    HttpClient& client, Time from, Time to,
    absl::FunctionRef<absl::Status(const Reading&, bool is_late)> visit) {
  std::deque<Reading> late;
  const auto add_late_readings = [&](std::span<const Reading> readings) {
    late.insert(late.end(), readings.begin(), readings.end());
    return absl::OkStatus();
  };
  const auto visit_late_readings = [&](const Reading& end) {
    for (; !late.empty() &&
           get_replay_order(late.front()) < get_replay_order(end);
         late.pop_front())
      TWINWARP_RETURN_IF_ERROR(visit(late.front(), true));
    return absl::OkStatus();
  };
  const auto visit_history = [&](std::span<const Reading> readings) {
    for (const Reading& reading : readings) {
      TWINWARP_RETURN_IF_ERROR(visit_late_readings(reading));
      TWINWARP_RETURN_IF_ERROR(visit(reading, false));
    }
    return absl::OkStatus();
  };
  for (Time end_time = 0; from < to; from = end_time) {
    end_time = std::min(to, from + kLateWindowLength);
    TWINWARP_RETURN_IF_ERROR(
        stream_export(client, kLateRoute, from, end_time, add_late_readings));
    std::ranges::stable_sort(late, {}, get_replay_order);
    TWINWARP_RETURN_IF_ERROR(
        stream_export(client, "/v1/readings", from, end_time, visit_history));
    TWINWARP_RETURN_IF_ERROR(visit_late_readings({kMaxTime}));
  }
  return absl::OkStatus();
}

// Returns the time of the first late reading in (from, to] that `coverage`
// awaits, or `from`.
absl::StatusOr<Time> find_awaited_time(HttpClient& client,
                                       const OutageCoverage& coverage,
                                       Time from, Time to) {
  std::optional<Time> time;
  const absl::Status status = stream_export(
      client, kLateRoute, from, to, [&](std::span<const Reading> readings) {
        const auto awaited = std::ranges::find_if(
            readings, std::bind_front(&OutageCoverage::is_awaited, &coverage));
        if (awaited == readings.end()) return absl::OkStatus();
        time = awaited->time;
        return absl::CancelledError();
      });
  if (!time) TWINWARP_RETURN_IF_ERROR(status);
  return time.value_or(from);
}

absl::StatusOr<OutageCoverage::Result> find_covered_outages(
    HttpClient& client, const plant::PlantDefinition& plant, Time from,
    Time to) {
  OutageCoverage coverage(plant, to);
  const auto add_reading = [&](const Reading& reading, bool is_late) {
    is_late ? coverage.add_late_reading(reading)
            : coverage.add_committed_reading(reading);
    return absl::OkStatus();
  };
  TWINWARP_RETURN_IF_ERROR(merge_exports(client, from, to, add_reading));
  // The first reading of a buffer may follow `to`.
  TWINWARP_ASSIGN_OR_RETURN(const nlohmann::json commit,
                            client.request_json("GET", "/v1/commit"));
  TWINWARP_ASSIGN_OR_RETURN(const Time commit_point,
                            parse_time(commit.value("commit_point", "")));
  for (Time time = to, awaited_time = to;
       time < commit_point && coverage.is_awaiting_buffer();) {
    if (awaited_time <= time) {
      TWINWARP_ASSIGN_OR_RETURN(
          awaited_time,
          find_awaited_time(client, coverage, time, commit_point));
      if (awaited_time == time) break;
    }
    const Time end_time = std::min(commit_point, time + kLateWindowLength);
    TWINWARP_RETURN_IF_ERROR(merge_exports(
        client, std::exchange(time, end_time), end_time, add_reading));
  }
  return coverage.take_result();
}

// The readings that the sources sent: history and the late archive, without
// what the cluster stored in place of the late ones.
class RestatedReadings {
 public:
  RestatedReadings(HttpClient& client, OutageCoverage::Result coverage)
      : client_(client), coverage_(std::move(coverage)) {}

  // A ReadingSource.
  absl::Status read_interval(Time from, Time to,
                             const ReadingConsumer& consume) {
    TWINWARP_RETURN_IF_ERROR(
        merge_exports(client_, from, to, [&](Reading reading, bool is_late) {
          if (is_late) {
            record_late_reading(reading);
          } else if (is_substitute(reading)) {
            return absl::OkStatus();
          }
          TWINWARP_RETURN_IF_ERROR(emit_added_marks(reading, consume));
          return emit_reading(reading, consume);
        }));
    return emit_added_marks({to + 1}, consume);
  }

  std::uint64_t get_late_count() const { return late_count_; }

  std::vector<std::string> list_warnings() const {
    std::vector<std::string> warnings;
    for (const auto& [from, to] : coverage_.doubtful_intervals) {
      warnings.push_back(fmt::format(
          "a forwarded buffer has no reading from {} to {}; that counts as an "
          "observed stop, but the buffer may be incomplete",
          format_time(from), format_time(to)));
    }
    if (unordered_time_) {
      warnings.push_back(fmt::format(
          "late values have the same sensor, time and sequence, first at {}, "
          "so their order is undetermined",
          format_time(*unordered_time_)));
    }
    return warnings;
  }

 private:
  void record_late_reading(const Reading& reading) {
    ++late_count_;
    newest_late_times_[reading.sensor] = reading.time;
    if (!unordered_time_ &&
        get_replay_order(reading) == get_replay_order(previous_late_))
      unordered_time_ = reading.time;
    previous_late_ = reading;
  }

  bool is_substitute(const Reading& reading) const {
    if (is_outage_reading(reading))
      return coverage_.covered_marks.contains({reading.sensor, reading.time});
    if (!reading.value.is_resent()) return false;
    const auto newest = newest_late_times_.find(reading.sensor);
    return newest != newest_late_times_.end() &&
           newest->second >= reading.get_original_time();
  }

  // Emits those before `end`.
  absl::Status emit_added_marks(const Reading& end,
                                const ReadingConsumer& consume) {
    auto& marks = coverage_.added_marks;
    while (!marks.empty() && ReadingOrder()(*marks.begin(), end)) {
      TWINWARP_RETURN_IF_ERROR(
          emit_reading(marks.extract(marks.begin()).value(), consume));
    }
    return absl::OkStatus();
  }

  absl::Status emit_reading(Reading reading, const ReadingConsumer& consume) {
    reading.value = reading.value.without_provenance();
    // The archive keeps every value that was sent with one identity.
    if (reading.get_identity() <= previous_.get_identity()) {
      if (previous_.sequence == UINT32_MAX) return absl::OkStatus();
      reading.sequence = previous_.sequence + 1;
    }
    previous_ = reading;
    return consume({&reading, 1});
  }

  HttpClient& client_;
  OutageCoverage::Result coverage_;
  std::map<SensorIndex, Time> newest_late_times_;
  Reading previous_ = {kMinTime};
  Reading previous_late_ = {kMinTime};
  std::optional<Time> unordered_time_;
  std::uint64_t late_count_ = 0;
};

absl::StatusOr<nlohmann::json> fetch_committed_kpis(
    HttpClient& client, const ReplayInterval& interval,
    const std::optional<std::string>& object_name) {
  std::vector<std::string> parameters;
  if (interval.from)
    parameters.push_back(fmt::format("from={}", *interval.from));
  if (interval.to) parameters.push_back(fmt::format("to={}", *interval.to));
  if (object_name)
    parameters.push_back("object=" + encode_url_component(*object_name));
  return client.request_json(
      "GET", fmt::format("/v1/kpis{}{}", parameters.empty() ? "" : "?",
                         fmt::join(parameters, "&")));
}

}  // namespace

absl::StatusOr<nlohmann::json> restate_kpis(
    HttpClient& client, const ReplayInterval& interval,
    const std::optional<std::string>& object_name) {
  // This also validates the interval and the name.
  TWINWARP_ASSIGN_OR_RETURN(
      nlohmann::json committed,
      fetch_committed_kpis(client, interval, object_name));
  TWINWARP_ASSIGN_OR_RETURN(const Time from,
                            parse_time(committed.value("from", "")));
  TWINWARP_ASSIGN_OR_RETURN(const Time to,
                            parse_time(committed.value("to", "")));
  TWINWARP_ASSIGN_OR_RETURN(Replay replay, Replay::start_at(client, from));
  const pb::Genesis& genesis = replay.get_genesis();

  std::optional<ObjectIndex> object;
  PartitionedModel model;
  for (VersionIndex version = find_version(genesis, from);
       version <= find_version(genesis, to); ++version) {
    TWINWARP_ASSIGN_OR_RETURN(model, load_version(genesis, version));
    const plant::PlantDefinition& plant = model.get_plant().get_definition();
    if (object_name && plant.find_object(*object_name))
      object = plant.find_object(*object_name);
  }
  TWINWARP_ASSIGN_OR_RETURN(
      OutageCoverage::Result coverage,
      find_covered_outages(client, model.get_plant().get_definition(), from,
                           to));
  RestatedReadings readings(client, std::move(coverage));

  KpiAccumulator accumulator(genesis, object, from, to, std::nullopt);
  while (const KpiAccumulator::Sample* sample =
             accumulator.find_next_sample()) {
    TWINWARP_RETURN_IF_ERROR(
        sample->kind == KpiAccumulator::SampleKind::kAfterSwitch
            ? replay.migrate_state()
            : replay.run_until(sample->time,
                               std::bind_front(&RestatedReadings::read_interval,
                                               &readings)));
    accumulator.add_sample(
        replay.get_plant(),
        take_kpi_sample(replay.get_plant(), replay.get_snapshot(), object));
  }
  nlohmann::json report = accumulator.take_report();
  report.update(
      {{"consistency", "speculative"},
       {"digest", format_digest(compute_digest(replay.get_snapshot()))},
       {"late_reading_count", readings.get_late_count()},
       {"warnings", readings.list_warnings()},
       {"committed", std::move(committed)}});
  return report;
}

}  // namespace twinwarp
