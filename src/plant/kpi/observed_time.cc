#include "plant/kpi/observed_time.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/cooperative_yield.h"
#include "plant/resources/failure_times.h"
#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

// Exists from the first time that the object is observed.
struct ObservedTimeRecord {
  static constexpr RecordKind kKind = RecordKind::kObservedTime;

  // `clock` is a result of get_in_service_milliseconds.
  std::int64_t get_observed_milliseconds(std::int64_t clock) const {
    return observed_milliseconds +
           (is_observed != 0 ? clock - change_clock : 0);
  }

  // Both at the last change of is_observed.
  std::int64_t observed_milliseconds = 0;
  std::int64_t change_clock = 0;
  std::uint64_t is_observed = 0;
};

std::int64_t get_in_service_milliseconds(Core core, Time time) {
  core.accumulate_until(time);
  return std::reduce(core.activity_times.begin(), core.activity_times.end()) /
         kMillisecond;
}

// kUnchanged is a `fault` or `running` sensor without a reading. It may report
// only changes, so the object's other sensors decide.
enum class SensorEvidence : std::uint8_t { kValid, kInvalid, kUnchanged };

SensorEvidence get_sensor_evidence(const StateView& state, SensorIndex sensor,
                                   SensorKind kind) {
  bool is_valid = false;
  if (is_gate(kind)) {
    const GateKind gate =
        reports_completions(kind) ? kCompletionGate : kReaderGate;
    is_valid = find_closed_gate(state, gate) != nullptr;
  } else if (kind == SensorKind::kVerdict) {
    is_valid =
        state.copy_record<VerdictRecord>().last_verdict != Verdict::kNone;
  } else if (const auto* signal =
                 state.find_record<FaultSignalRecord>(sensor)) {
    is_valid = signal->is_good != 0;
  } else {
    return SensorEvidence::kUnchanged;
  }
  return is_valid ? SensorEvidence::kValid : SensorEvidence::kInvalid;
}

bool is_object_observed(const Step& step) {
  bool has_valid_sensor = false;
  for (const SensorIndex sensor : step.get_object().sensors) {
    const SensorKind kind = step.find_sensor(sensor)->kind;
    if (!is_kpi_sensor(kind)) continue;
    const SensorEvidence evidence =
        get_sensor_evidence(step.get_view(), sensor, kind);
    if (evidence == SensorEvidence::kInvalid) return false;
    has_valid_sensor |= evidence == SensorEvidence::kValid;
  }
  return has_valid_sensor;
}

}  // namespace

void update_observed_time(Step& step) {
  if (!step.is_live()) return;
  const bool is_observed = is_object_observed(step);
  const auto record = step.get_view().copy_record<ObservedTimeRecord>();
  if (is_observed == (record.is_observed != 0)) return;
  const std::int64_t clock =
      get_in_service_milliseconds(step.get_core(), step.get_time());
  step.upsert_record<ObservedTimeRecord>() = {
      record.get_observed_milliseconds(clock), clock, is_observed};
}

ObservedTimes count_observed_times(const PlantDefinition& definition,
                                   const Snapshot& snapshot,
                                   std::optional<ObjectIndex> object) {
  const auto get_kind = [&](SensorIndex sensor) {
    return definition.sensors[sensor].kind;
  };
  ObservedTimes times;
  for (const ObjectState& state : snapshot.objects) {
    if (object && state.object != *object) continue;
    count_work_steps();
    const ObjectDefinition& declared = definition.objects[state.object];
    if (std::ranges::none_of(declared.sensors, is_kpi_sensor, get_kind))
      continue;
    const StateView view(state.bytes);
    const std::int64_t clock =
        get_in_service_milliseconds(view.get_core(), snapshot.time);
    times[declared.area] += {
        view.copy_record<ObservedTimeRecord>().get_observed_milliseconds(clock),
        clock};
  }
  return times;
}

std::optional<double> derive_observed_share(const ObservedTimes& from,
                                            const ObservedTimes& to,
                                            std::optional<AreaIndex> area) {
  const auto sum_times = [&](const ObservedTimes& times) {
    ObservedTime sum;
    auto [entry, end] =
        area ? times.equal_range(*area) : std::pair(times.begin(), times.end());
    for (; entry != end; ++entry) sum += entry->second;
    return sum;
  };
  const ObservedTime first = sum_times(from);
  const ObservedTime last = sum_times(to);
  const std::int64_t total =
      last.in_service_milliseconds - first.in_service_milliseconds;
  if (total <= 0) return std::nullopt;
  return static_cast<double>(last.observed_milliseconds -
                             first.observed_milliseconds) /
         static_cast<double>(total);
}

void add_observed_shares(const PlantDefinition& definition,
                         const ObservedTimes& from, const ObservedTimes& to,
                         nlohmann::json& report) {
  using nlohmann::json;
  const auto add_share = [&](std::optional<AreaIndex> area, json& kpis) {
    const std::optional<double> share = derive_observed_share(from, to, area);
    kpis["observed_share"] = share ? json(*share) : json();
  };
  if (report.contains("object")) return add_share({}, report["object"]);
  add_share({}, report["plant"]);
  json& areas = report["areas"];
  for (std::size_t area = 0; area < definition.areas.size(); ++area) {
    if (const auto kpis = areas.find(definition.areas[area]);
        kpis != areas.end())
      add_share(area, *kpis);
  }
}

}  // namespace twinwarp::plant
