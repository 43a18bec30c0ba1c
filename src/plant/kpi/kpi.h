#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "kernel/snapshot.h"
#include "plant/definition/definition.h"
#include "plant/state/records.h"

namespace twinwarp::plant {

// The order of every array that is indexed by activity.
inline constexpr std::array<std::string_view, 6> kActivityNames = {
    "working", "starved", "blocked", "down", "setup", "off_shift"};

// Cumulative since the start of the plant. Trivially copyable.
struct KpiCounters {
  KpiCounters& operator+=(const KpiCounters& other);
  bool operator==(const KpiCounters&) const = default;

  // Parts that left the scope, without scrap.
  std::int64_t job_count = 0;
  std::int64_t scrap_count = 0;
  // The parts that have been inspected in the scope, and those of them that
  // have failed no inspection in it.
  std::int64_t inspected_count = 0;
  std::int64_t passed_count = 0;
  // The integral of the number of parts over time.
  std::int64_t part_milliseconds = 0;
  // Summed over the stations of the scope, or over all of its objects if it
  // has no station.
  std::array<std::int64_t, kActivityNames.size()> activity_milliseconds{};
  // The time that the work would have taken at the modeled cycle times.
  std::int64_t ideal_milliseconds = 0;
};

struct ActiveTime {
  bool operator==(const ActiveTime&) const = default;
  // Adds the times of `other`, multiplied by `sign`.
  void add_times(const ActiveTime& other, int sign) {
    milliseconds += sign * other.milliseconds;
    off_shift_milliseconds += sign * other.off_shift_milliseconds;
    starved_milliseconds += sign * other.starved_milliseconds;
    blocked_milliseconds += sign * other.blocked_milliseconds;
    down_milliseconds += sign * other.down_milliseconds;
  }

  ObjectIndex object = 0;
  AreaIndex area = 0;
  // Working, down or in setup.
  std::int64_t milliseconds = 0;
  std::int64_t off_shift_milliseconds = 0;
  std::int64_t starved_milliseconds = 0;
  std::int64_t blocked_milliseconds = 0;
  std::int64_t down_milliseconds = 0;
};

// However long the interval, the stores around a station shift its gain.
inline constexpr double kMinLoadTolerance = 0.08;

// Trivially copyable, without padding.
struct StationLoad {
  ObjectIndex object = 0;
  AreaIndex area = 0;
  std::int64_t milliseconds = 0;
  // A station whose load is lower by up to this share may gain more.
  float tolerance = 0;
  // 0 if it was off shift or out of service throughout, and otherwise 1.
  std::uint32_t was_available = 0;
  // Of the time in which the calendars let it work. The first includes setup.
  float working_share = 0;
  float starved_share = 0;
  float blocked_share = 0;
  // Its working time in cycles.
  float job_count = 0;
};

// What some objects of one area add to the counters of the plant and the area.
struct KpiShare {
  KpiCounters plant;
  KpiCounters area;
};

// The counters of some or all objects at one time.
struct KpiTotals {
  // Adds the totals of other objects at the same time. A default-constructed
  // KpiTotals is the identity.
  void merge(const KpiTotals& other);
  void add_share(AreaIndex area, const KpiShare& share);
  bool operator==(const KpiTotals&) const = default;

  Time time = kMinTime;
  KpiCounters plant;
  std::map<AreaIndex, KpiCounters> areas;
  // For each station and spare, in any order. May be cleared to save space, in
  // which case there is no bottleneck.
  std::vector<ActiveTime> stations;
};

// These add the state of one object, or one pending event, at `time` to
// get_share(area). An object returns its entry of KpiTotals::stations, if any.
using KpiShareGetter = absl::FunctionRef<KpiShare&(AreaIndex)>;
std::optional<ActiveTime> add_object_kpis(const PlantDefinition& definition,
                                          ObjectIndex index,
                                          std::string_view state, Time time,
                                          KpiShareGetter get_share);
void add_event_kpis(const PlantDefinition& definition, const Event& event,
                    Time time, KpiShareGetter get_share);
// Loads into the cache what add_object_kpis reads.
void prefetch_object_kpis(const PlantDefinition& definition, ObjectIndex index,
                          std::string_view state);

// The counters of one object, without its activities.
struct ObjectCounters {
  // Its job_count is the parts shipped.
  KpiCounters counters;
  std::int64_t sent_count = 0;
  std::int64_t area_exit_count = 0;
  // The exits and shipments of parts that had left the area before.
  std::int64_t repeated_exit_count = 0;
  YieldRecord yield;
};

// Adds `own` to the scopes in which the parts of `object` count.
void add_flow(const PlantDefinition& plant, const ObjectDefinition& object,
              const ObjectCounters& own, KpiShare& share);
using FlowAdder = absl::FunctionRef<decltype(add_flow)>;

KpiTotals count_kpis(const PlantDefinition& definition,
                     const Snapshot& snapshot,
                     FlowAdder add_counters = add_flow);

// Requires: `snapshot` holds `object`.
KpiCounters count_object_kpis(const PlantDefinition& definition,
                              const Snapshot& snapshot, ObjectIndex object);

std::string encode_kpi_totals(const KpiTotals& totals);
absl::StatusOr<KpiTotals> decode_kpi_totals(std::string_view bytes);

// Over an interval. A ratio is absent if its denominator is 0.
struct Kpis {
  std::int64_t job_count = 0;
  double jobs_per_hour = 0;
  double work_in_progress = 0;
  std::optional<double> lead_time_seconds;
  std::optional<double> first_pass_yield;
  std::optional<double> oee;
  // Fractions that sum to 1, or all 0 for an empty interval.
  std::array<double, kActivityNames.size()> activity_shares{};
  // Of list_bottleneck_candidates. Absent unless the first one is decided.
  std::optional<ObjectIndex> bottleneck;
  std::vector<ObjectIndex> bottleneck_candidates;
};

// Leaves Kpis::bottleneck absent.
Kpis derive_kpis(const KpiCounters& from, const KpiCounters& to,
                 Duration interval);

struct KpiReport {
  Kpis plant;
  // Indexed by AreaIndex.
  std::vector<Kpis> areas;
};

// Requires: `from` and `to` cover the same objects of the same timeline.
KpiReport derive_kpi_report(const PlantDefinition& definition,
                            const KpiTotals& from, const KpiTotals& to);

// Replaces each bottleneck of `report`, and its candidates. `compute_loads`
// gets the increases of all stations, once for the plant and once for the
// areas.
void assign_bottlenecks(
    const PlantDefinition& definition, const KpiTotals& from,
    const KpiTotals& to,
    absl::FunctionRef<std::vector<StationLoad>(const std::vector<ActiveTime>&)>
        compute_loads,
    KpiReport& report);

// Returns the fields of `kpis` by name, with null for absent ones, the shares
// as "working_share" and so on, and objects by their names. Omits an empty
// "bottleneck_candidates".
nlohmann::json convert_to_json(const PlantDefinition& definition,
                               const Kpis& kpis);
// Returns {"plant": KPIS, "areas": {NAME: KPIS}}.
nlohmann::json convert_to_json(const PlantDefinition& definition,
                               const KpiReport& report);

}  // namespace twinwarp::plant
