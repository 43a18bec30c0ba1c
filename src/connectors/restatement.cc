#include "connectors/restatement.h"

#include <fmt/format.h>

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "query/kpi_accumulator.h"

namespace twinwarp {
namespace {

// The late readings of this length are in memory.
constexpr Duration kLateWindowLength = 30 * kSecond;

// The readings that the sources sent: history and the late archive, without
// what the cluster stored in place of the late ones.
class RestatedReadings {
 public:
  explicit RestatedReadings(HttpClient& client) : client_(client) {}

  // Must precede read_interval, for the whole interval in order.
  absl::Status find_closed_outages(const plant::PlantDefinition& plant,
                                   Time from, Time to) {
    return merge_exports(from, to, [&](const Reading& reading, bool is_late) {
      if (!is_late && is_outage_reading(reading)) {
        open_outages_.emplace(reading.sensor, reading.time);
      } else if (is_late) {
        close_outage(plant, reading.sensor);
      } else {
        open_outages_.erase(reading.sensor);
      }
      return absl::OkStatus();
    });
  }

  // A forwarded buffer has no reading of a gate whose station has stopped. The
  // outage readings of one LP and time count as those of one source.
  void extend_closed_outages(const plant::PlantDefinition& plant) {
    const auto get_lp = [&](SensorIndex sensor) {
      return plant.objects[plant.sensors[sensor].object].lp;
    };
    std::map<LpIndex, std::set<Time>> times_by_lp;
    for (const auto& [sensor, time] : closed_outages_)
      times_by_lp[get_lp(sensor)].insert(time);
    for (SensorIndex sensor = 0; sensor < plant.sensors.size(); ++sensor) {
      for (const Time time : times_by_lp[get_lp(sensor)])
        closed_outages_.emplace(sensor, time);
    }
  }

  // A ReadingSource.
  absl::Status read_interval(Time from, Time to,
                             const ReadingConsumer& consume) {
    return merge_exports(from, to, [&](Reading reading, bool is_late) {
      if (is_late) {
        ++late_count_;
        newest_late_times_[reading.sensor] = reading.time;
      } else if (is_substitute(reading)) {
        return absl::OkStatus();
      }
      // The archive keeps every value that was sent with one identity.
      if (reading.get_identity() <= previous_.get_identity()) {
        if (previous_.sequence == UINT32_MAX) return absl::OkStatus();
        reading.sequence = previous_.sequence + 1;
      }
      previous_ = reading;
      return consume({&reading, 1});
    });
  }

  std::uint64_t get_late_count() const { return late_count_; }

 private:
  using Visitor = absl::FunctionRef<absl::Status(const Reading&, bool is_late)>;

  // As in the model, a gate also ends the outages of its object's `fault` and
  // `running` sensors, which may report only changes.
  void close_outage(const plant::PlantDefinition& plant, SensorIndex index) {
    const auto outage = open_outages_.extract(index);
    if (!outage) return;
    closed_outages_.emplace(index, outage.mapped());
    if (index >= plant.sensors.size() || !is_gate(plant.sensors[index].kind))
      return;
    for (const SensorIndex other :
         plant.objects[plant.sensors[index].object].sensors) {
      if (reports_faults(plant.sensors[other].kind)) close_outage(plant, other);
    }
  }

  bool is_substitute(const Reading& reading) const {
    if (is_outage_reading(reading))
      return closed_outages_.contains({reading.sensor, reading.time});
    if (!reading.value.is_resent()) return false;
    const auto newest = newest_late_times_.find(reading.sensor);
    return newest != newest_late_times_.end() &&
           newest->second >= reading.get_original_time();
  }

  // Visits both exports in ReadingOrder.
  absl::Status merge_exports(Time from, Time to, Visitor visit) {
    std::deque<Reading> late;
    const auto add_late_readings = [&](std::span<const Reading> readings) {
      late.insert(late.end(), readings.begin(), readings.end());
      return absl::OkStatus();
    };
    const auto visit_late_readings = [&](const Reading& end) {
      for (; !late.empty() && ReadingOrder()(late.front(), end);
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
      TWINWARP_RETURN_IF_ERROR(stream_export(client_, "/v1/late-readings", from,
                                             end_time, add_late_readings));
      TWINWARP_RETURN_IF_ERROR(stream_export(client_, "/v1/readings", from,
                                             end_time, visit_history));
      TWINWARP_RETURN_IF_ERROR(visit_late_readings({kMaxTime}));
    }
    return absl::OkStatus();
  }

  HttpClient& client_;
  // The times of the outage readings that nothing has followed yet.
  std::map<SensorIndex, Time> open_outages_;
  // Those that a late reading follows. Without one, the gap may be real.
  std::set<std::pair<SensorIndex, Time>> closed_outages_;
  std::map<SensorIndex, Time> newest_late_times_;
  Reading previous_ = {kMinTime};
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

  RestatedReadings readings(client);
  std::optional<ObjectIndex> object;
  Time start_time = from;
  for (VersionIndex version = find_version(genesis, from);
       version <= find_version(genesis, to); ++version) {
    TWINWARP_ASSIGN_OR_RETURN(const PartitionedModel model,
                              load_version(genesis, version));
    const plant::PlantDefinition& plant = model.get_plant().get_definition();
    if (object_name && plant.find_object(*object_name))
      object = plant.find_object(*object_name);
    const Time end_time = std::min(to, get_version_end_time(genesis, version));
    TWINWARP_RETURN_IF_ERROR(readings.find_closed_outages(
        plant, std::exchange(start_time, end_time), end_time));
    readings.extend_closed_outages(plant);
  }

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
       {"committed", std::move(committed)}});
  return report;
}

}  // namespace twinwarp
