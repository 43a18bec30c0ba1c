#include "plant/kpi/kpi.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "base/cooperative_yield.h"
#include "base/flatten.h"
#include "base/record_codec.h"
#include "plant/flow/area_exits.h"
#include "plant/flow/ideal_time.h"
#include "plant/flow/transit_time.h"
#include "plant/kpi/bottleneck.h"
#include "plant/kpi/station_load.h"
#include "plant/state/current_object.h"
#include "plant/state/held_parts.h"

namespace twinwarp::plant {
namespace {

constexpr auto kWorking = static_cast<std::size_t>(Activity::kWorking);
constexpr auto kStarved = static_cast<std::size_t>(Activity::kStarved);
constexpr auto kBlocked = static_cast<std::size_t>(Activity::kBlocked);
constexpr auto kDown = static_cast<std::size_t>(Activity::kDown);
constexpr auto kSetup = static_cast<std::size_t>(Activity::kSetup);
constexpr auto kOffShiftIndex = static_cast<std::size_t>(Activity::kOffShift);

bool is_equipment(const ObjectDefinition& object) {
  return is_station(object.type) && !object.is_device();
}

void add_activity(const ObjectDefinition& object, const StateView& state,
                  Time time, KpiCounters& counters) {
  Core core = state.get_core();
  const bool is_slowed =
      core.has_condition(kSlowed) && core.activity == Activity::kWorking;
  const Duration slowed_time = is_slowed ? time - core.updated_at : 0;
  core.accumulate_until(time);
  if (object.type == ObjectType::kTransfer) {
    Duration& starved_time =
        core.activity_times[static_cast<std::size_t>(Activity::kStarved)];
    const Duration working_time =
        compute_transit_working_time(state, starved_time);
    starved_time -= working_time;
    core.activity_times[kWorking] += working_time;
  }
  for (std::size_t activity = 0; activity < kActivityCount; ++activity) {
    counters.activity_milliseconds[activity] +=
        core.activity_times[activity] / kMillisecond;
  }
  counters.ideal_milliseconds +=
      (is_equipment(object)
           ? compute_ideal_time(object, state, time)
           : core.activity_times[kWorking] - slowed_time / 2 -
                 state.copy_record<StoppageRecord>().lost_time) /
      kMillisecond;
}

// Returns the counters other than those of add_activity.
ObjectCounters read_counters(const ObjectDefinition& object,
                             const StateView& state, Time time) {
  Core core = state.get_core();
  core.accumulate_until(time);
  const auto totals = state.copy_record<TotalsRecord>();
  ObjectCounters result = {
      .repeated_exit_count = state.copy_record<RepeatedExitRecord>().count +
                             count_withdrawn_area_jobs(object, state),
      .yield = state.copy_record<YieldRecord>()};
  KpiCounters& counters = result.counters;
  counters.job_count = totals.shipped_count;
  counters.scrap_count = totals.scrapped_count;
  counters.inspected_count = totals.inspected_count;
  counters.passed_count = totals.passed_count;
  if (object.type != ObjectType::kSource) {
    counters.part_milliseconds = core.part_microseconds / 1000;
  }
  for (std::size_t output = 0; output < object.outputs.size(); ++output) {
    const std::int64_t count = count_departures(state, output);
    result.sent_count += count;
    if (object.outputs[output].crosses_areas) result.area_exit_count += count;
  }
  return result;
}

std::int64_t get_transit_milliseconds(const Event& event, Time time) {
  return find_part_in_transit(event) ? (time - event.send_time) / kMillisecond
                                     : 0;
}

std::optional<double> compute_ratio(std::int64_t numerator,
                                    std::int64_t denominator) {
  if (denominator <= 0) return std::nullopt;
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

std::optional<ActiveTime> add_object_share(const PlantDefinition& definition,
                                           ObjectIndex index,
                                           std::string_view state, Time time,
                                           KpiShareGetter get_share,
                                           const auto& add_counters) {
  count_work_steps();
  const StateView view(state);
  const CurrentObject current(definition, index, view);
  const ObjectDefinition& object = current.get_definition();
  KpiShare& share = get_share(object.area);
  add_counters(definition, object, read_counters(object, view, time), share);
  if (is_equipment(object)) {
    KpiCounters own;
    add_activity(object, view, time, own);
    share.plant += own;
    share.area += own;
    const auto& times = own.activity_milliseconds;
    return ActiveTime{index,
                      object.area,
                      times[kWorking] + times[kDown] + times[kSetup],
                      times[kOffShiftIndex],
                      times[kStarved],
                      times[kBlocked],
                      times[kDown]};
  }
  if (!definition.area_profiles[object.area].has_station) {
    add_activity(object, view, time, share.area);
  }
  if (definition.objects[index].type != ObjectType::kSpare) return std::nullopt;
  return ActiveTime{index, object.area};
}

void add_event_share(const PlantDefinition& definition, const Event& event,
                     Time time, KpiShareGetter get_share,
                     const auto& add_counters) {
  if (const auto milliseconds = get_transit_milliseconds(event, time)) {
    const ObjectDefinition& object = definition.objects[event.receiver];
    add_counters(definition, object,
                 {.counters = {.part_milliseconds = milliseconds}},
                 get_share(object.area));
  }
}

// An edit can move a station to another area. Without `is_by_area`, all of its
// times are summed in area 0.
std::vector<ActiveTime> subtract_active_times(const KpiTotals& from,
                                              const KpiTotals& to,
                                              bool is_by_area) {
  std::vector<ActiveTime> increases;
  absl::flat_hash_map<std::pair<ObjectIndex, AreaIndex>, std::size_t> indexes(
      to.stations.size());
  for (const auto& [totals, sign] : {std::pair(&to, 1), std::pair(&from, -1)}) {
    for (const ActiveTime& times : totals->stations) {
      const AreaIndex area = is_by_area ? times.area : 0;
      const auto [entry, is_new] =
          indexes.try_emplace({times.object, area}, increases.size());
      if (is_new) increases.push_back({times.object, area});
      increases[entry->second].add_times(times, sign);
    }
  }
  return increases;
}

struct EncodedHeader {
  Time time = 0;
  KpiCounters plant;
  std::uint32_t area_count = 0;
  std::uint32_t station_count = 0;
};

struct EncodedArea {
  std::uint64_t area = 0;
  KpiCounters counters;
};

}  // namespace

KpiCounters& KpiCounters::operator+=(const KpiCounters& other) {
  job_count += other.job_count;
  scrap_count += other.scrap_count;
  inspected_count += other.inspected_count;
  passed_count += other.passed_count;
  part_milliseconds += other.part_milliseconds;
  for (std::size_t activity = 0; activity < kActivityCount; ++activity) {
    activity_milliseconds[activity] += other.activity_milliseconds[activity];
  }
  ideal_milliseconds += other.ideal_milliseconds;
  return *this;
}

void KpiTotals::merge(const KpiTotals& other) {
  time = std::max(time, other.time);
  plant += other.plant;
  for (const auto& [area, counters] : other.areas) areas[area] += counters;
  stations.insert(stations.end(), other.stations.begin(), other.stations.end());
}

void KpiTotals::add_share(AreaIndex area, const KpiShare& share) {
  plant += share.plant;
  areas[area] += share.area;
}

void add_flow(const PlantDefinition& plant, const ObjectDefinition& object,
              const ObjectCounters& own, KpiShare& share) {
  const auto add_parts = [&](KpiCounters& counters,
                             std::int64_t inspected_count,
                             std::int64_t failed_count) {
    counters.scrap_count += own.counters.scrap_count;
    counters.part_milliseconds += own.counters.part_milliseconds;
    counters.inspected_count += inspected_count;
    counters.passed_count += inspected_count - failed_count;
  };
  const YieldRecord& yield = own.yield;
  share.plant.job_count += own.counters.job_count;
  share.area.job_count += own.counters.job_count;
  if (object.holds_bodies())
    add_parts(share.plant, yield.plant_inspected_count,
              yield.plant_failed_count);
  if (!plant.counts_in_area(object)) return;
  add_parts(share.area, yield.area_inspected_count, yield.area_failed_count);
  share.area.job_count += own.area_exit_count - own.repeated_exit_count;
}

TWINWARP_FLATTEN std::optional<ActiveTime> add_object_kpis(
    const PlantDefinition& definition, ObjectIndex index,
    std::string_view state, Time time, KpiShareGetter get_share) {
  return add_object_share(definition, index, state, time, get_share, add_flow);
}

void add_event_kpis(const PlantDefinition& definition, const Event& event,
                    Time time, KpiShareGetter get_share) {
  add_event_share(definition, event, time, get_share, add_flow);
}

void prefetch_object_kpis(const PlantDefinition& definition, ObjectIndex index,
                          std::string_view state) {
  const ObjectDefinition& object = definition.objects[index];
  __builtin_prefetch(&object);
  __builtin_prefetch(&object.parameters);
  __builtin_prefetch(&object.area);
  __builtin_prefetch(&object.is_feeder);
  for (std::size_t line = 0; line < 4; ++line) {
    __builtin_prefetch(
        &state[std::min(line * kCacheLineSize, state.size() - 1)]);
  }
  __builtin_prefetch(&state.back());
}

KpiTotals count_kpis(const PlantDefinition& definition,
                     const Snapshot& snapshot, FlowAdder add_counters) {
  KpiTotals totals = {.time = snapshot.time};
  std::map<AreaIndex, KpiShare> shares;
  const auto get_share = [&](AreaIndex area) -> KpiShare& {
    return shares[area];
  };
  for (const ObjectState& state : snapshot.objects) {
    const std::optional<ActiveTime> station =
        add_object_share(definition, state.object, state.bytes, snapshot.time,
                         get_share, add_counters);
    if (station) totals.stations.push_back(*station);
  }
  for (const Event& event : snapshot.pending_events) {
    add_event_share(definition, event, snapshot.time, get_share, add_counters);
  }
  for (const auto& [area, share] : shares) totals.add_share(area, share);
  return totals;
}

KpiCounters count_object_kpis(const PlantDefinition& definition,
                              const Snapshot& snapshot, ObjectIndex object) {
  const auto state = std::partition_point(
      snapshot.objects.begin(), snapshot.objects.end(),
      [&](const ObjectState& entry) { return entry.object < object; });
  const StateView view(state->bytes);
  const CurrentObject current(definition, object, view);
  ObjectCounters own =
      read_counters(current.get_definition(), view, snapshot.time);
  add_activity(current.get_definition(), view, snapshot.time, own.counters);
  own.counters.job_count += own.sent_count;
  for (const Event& event : snapshot.pending_events) {
    if (event.receiver != object) continue;
    own.counters.part_milliseconds +=
        get_transit_milliseconds(event, snapshot.time);
  }
  return own.counters;
}

std::string encode_kpi_totals(const KpiTotals& totals) {
  std::string bytes;
  append_record(
      bytes, EncodedHeader{totals.time, totals.plant,
                           static_cast<std::uint32_t>(totals.areas.size()),
                           static_cast<std::uint32_t>(totals.stations.size())});
  for (const auto& [area, counters] : totals.areas) {
    append_record(bytes, EncodedArea{area, counters});
  }
  for (const ActiveTime& station : totals.stations)
    append_record(bytes, station);
  return bytes;
}

absl::StatusOr<KpiTotals> decode_kpi_totals(std::string_view bytes) {
  if (bytes.size() < sizeof(EncodedHeader)) {
    return absl::DataLossError(
        "encoded KPI totals are shorter than their header");
  }
  const auto header = consume_record<EncodedHeader>(bytes);
  if (bytes.size() != header.area_count * sizeof(EncodedArea) +
                          header.station_count * sizeof(ActiveTime)) {
    return absl::DataLossError(
        "the size of encoded KPI totals contradicts their header");
  }
  KpiTotals totals = {.time = header.time, .plant = header.plant};
  for (std::uint32_t count = 0; count < header.area_count; ++count) {
    const auto entry = consume_record<EncodedArea>(bytes);
    totals.areas[entry.area] = entry.counters;
  }
  while (!bytes.empty())
    totals.stations.push_back(consume_record<ActiveTime>(bytes));
  return totals;
}

Kpis derive_kpis(const KpiCounters& from, const KpiCounters& to,
                 Duration interval) {
  count_work_steps(2);
  Kpis kpis;
  if (interval <= 0) return kpis;
  const double milliseconds = static_cast<double>(interval) / kMillisecond;
  const std::int64_t part_time = to.part_milliseconds - from.part_milliseconds;
  kpis.job_count = to.job_count - from.job_count;
  kpis.jobs_per_hour =
      static_cast<double>(kpis.job_count) * 3.6e6 / milliseconds;
  kpis.work_in_progress = static_cast<double>(part_time) / milliseconds;
  // Little's law.
  kpis.lead_time_seconds = compute_ratio(
      part_time, 1000 * (kpis.job_count + to.scrap_count - from.scrap_count));
  // A body may have had its first inspection before the interval.
  kpis.first_pass_yield = compute_ratio(
      std::max<std::int64_t>(to.passed_count - from.passed_count, 0),
      to.inspected_count - from.inspected_count);
  auto times = to.activity_milliseconds;
  for (std::size_t activity = 0; activity < kActivityCount; ++activity) {
    times[activity] -= from.activity_milliseconds[activity];
  }
  const std::int64_t total =
      std::accumulate(times.begin(), times.end(), std::int64_t{0});
  for (std::size_t activity = 0; activity < kActivityCount; ++activity) {
    kpis.activity_shares[activity] =
        compute_ratio(times[activity], total).value_or(0);
  }
  // A job that evidence takes away loses its progress from before the interval.
  const std::int64_t ideal_time = std::max<std::int64_t>(
      to.ideal_milliseconds - from.ideal_milliseconds, 0);
  kpis.oee = compute_ratio(ideal_time, total - times[kOffShiftIndex]);
  if (kpis.oee) *kpis.oee *= kpis.first_pass_yield.value_or(1);
  return kpis;
}

KpiReport derive_kpi_report(const PlantDefinition& definition,
                            const KpiTotals& from, const KpiTotals& to) {
  const Duration interval = to.time - from.time;
  KpiReport report = {derive_kpis(from.plant, to.plant, interval),
                      std::vector<Kpis>(definition.areas.size())};
  for (const auto& [area, counters] : to.areas) {
    const auto earlier = from.areas.find(area);
    report.areas.at(area) = derive_kpis(
        earlier == from.areas.end() ? KpiCounters{} : earlier->second, counters,
        interval);
  }
  StationLoadMeter meter(definition, {from.time, to.time});
  const auto compute_loads = [&](const std::vector<ActiveTime>& increases) {
    std::vector<StationLoad> loads;
    loads.reserve(increases.size());
    for (const ActiveTime& increase : increases)
      loads.push_back(meter.measure_load(increase));
    pool_lane_loads(definition, loads);
    return loads;
  };
  assign_bottlenecks(definition, from, to, compute_loads, report);
  return report;
}

void assign_bottlenecks(
    const PlantDefinition& definition, const KpiTotals& from,
    const KpiTotals& to,
    absl::FunctionRef<std::vector<StationLoad>(const std::vector<ActiveTime>&)>
        compute_loads,
    KpiReport& report) {
  if (from.stations.size() != to.stations.size()) return;
  auto scopes = list_bottleneck_candidates(
      definition, compute_loads(subtract_active_times(from, to, false)),
      compute_loads(subtract_active_times(from, to, true)));
  for (std::size_t scope = 0; scope < scopes.size(); ++scope) {
    Kpis& kpis = scope == 0 ? report.plant : report.areas.at(scope - 1);
    kpis.bottleneck.reset();
    if (scopes[scope].is_decided)
      kpis.bottleneck = scopes[scope].objects.front();
    kpis.bottleneck_candidates = std::move(scopes[scope].objects);
  }
}

nlohmann::json convert_to_json(const PlantDefinition& definition,
                               const Kpis& kpis) {
  using Json = nlohmann::json;
  const auto convert_ratio = [](const std::optional<double>& ratio) {
    return ratio ? Json(*ratio) : Json();
  };
  Json result = {
      {"job_count", kpis.job_count},
      {"jobs_per_hour", kpis.jobs_per_hour},
      {"work_in_progress", kpis.work_in_progress},
      {"lead_time_seconds", convert_ratio(kpis.lead_time_seconds)},
      {"first_pass_yield", convert_ratio(kpis.first_pass_yield)},
      {"oee", convert_ratio(kpis.oee)},
      {"bottleneck", kpis.bottleneck
                         ? Json(definition.objects[*kpis.bottleneck].name)
                         : Json()}};
  for (const ObjectIndex object : kpis.bottleneck_candidates)
    result["bottleneck_candidates"].push_back(definition.objects[object].name);
  for (std::size_t activity = 0; activity < kActivityCount; ++activity) {
    result[std::string(kActivityNames[activity]) + "_share"] =
        kpis.activity_shares[activity];
  }
  return result;
}

nlohmann::json convert_to_json(const PlantDefinition& definition,
                               const KpiReport& report) {
  nlohmann::json areas = nlohmann::json::object();
  for (std::size_t area = 0; area < report.areas.size(); ++area) {
    if (!definition.area_profiles[area].has_objects) continue;
    areas[definition.areas[area]] =
        convert_to_json(definition, report.areas[area]);
  }
  return {{"plant", convert_to_json(definition, report.plant)},
          {"areas", areas}};
}

}  // namespace twinwarp::plant
