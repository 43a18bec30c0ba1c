#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "kernel/event.h"
#include "kernel/huge_page_vector.h"
#include "plant/definition/calendar.h"
#include "plant/definition/distribution.h"
#include "plant/definition/name_history.h"
#include "plant/definition/name_table.h"

namespace twinwarp::plant {

using AreaIndex = std::uint32_t;

inline constexpr ObjectIndex kNoObject =
    std::numeric_limits<ObjectIndex>::max();
// The value of an optional index that is absent.
inline constexpr std::uint16_t kNoIndex = 0xffff;

enum class ObjectType : std::uint8_t {
  kSource,
  kSink,
  kStation,
  kRobot,
  kAssembly,
  kInspection,
  kBuffer,
  kConveyor,
  kTransfer,
  kOven,
  kAgv,
  kAgvFleet,
  kCarrierPool,
  kCrew,
  // These two are not in a plant file. See model/version2/spares.h.
  kSpare,
  // Keeps the index and the totals of an object of an earlier revision.
  kRemoved,
};

enum class SensorKind : std::uint8_t {
  kAnalog,
  kFault,
  kRunning,
  kCycleComplete,
  kCounter,
  kPresence,
  kCount,
  kBodyId,
  kVerdict,
  kAgvPosition,
};

// What an analog value outside [min, max] does to the object.
enum class AlarmEffect : std::uint8_t { kSlow, kStop, kRework };

// Whether equal consecutive readings are samples of one state, or separate
// occurrences.
enum class SignalMode : std::uint8_t { kLevel, kEvent, kAutomatic };

enum class Routing : std::uint8_t {
  kFirstFree,
  kRoundRobin,
  kPercentage,
  kVariant,
  kColor,
};

// These return the spelling in a plant file.
std::string_view get_type_name(ObjectType type);
std::string_view get_kind_name(SensorKind kind);

// Whether objects of `type` process one part at a time.
constexpr bool is_station(ObjectType type) {
  return type >= ObjectType::kStation && type <= ObjectType::kInspection;
}
// Whether objects of `type` lend vehicles, carriers or crew members.
constexpr bool is_pool(ObjectType type) {
  return type >= ObjectType::kAgvFleet && type <= ObjectType::kCrew;
}

// Whether objects of `type` use the plant's default calendar.
constexpr bool follows_shifts(ObjectType type) {
  return is_station(type) || type == ObjectType::kSource;
}

// Whether objects of `type` may have sampled failures.
constexpr bool can_fail(ObjectType type) {
  return is_station(type) || type == ObjectType::kConveyor ||
         type == ObjectType::kOven || type == ObjectType::kAgv;
}

constexpr bool reports_faults(SensorKind kind) {
  return kind == SensorKind::kFault || kind == SensorKind::kRunning;
}
constexpr bool reports_completions(SensorKind kind) {
  return kind == SensorKind::kCycleComplete || kind == SensorKind::kCounter;
}
constexpr bool is_gate(SensorKind kind) {
  return reports_completions(kind) || kind == SensorKind::kBodyId;
}

// For an object without an MTTR.
inline constexpr Distribution kDefaultRepairTime = {
    Distribution::Kind::kExponential, 5 * kMinute};

// The most parts that may enter an object in one instant.
inline constexpr std::uint32_t kMaxInstantCapacity = 100000;
// A full queue of this size fits into kMaxStateSize.
inline constexpr std::uint32_t kMaxQueueCapacity = 1000000;
inline constexpr std::uint32_t kMaxVehicleCount = 1000;
// The most inputs or outputs of an object.
inline constexpr std::size_t kMaxLinkCount = 10000;
// The most credits in one grant.
inline constexpr std::uint32_t kMaxGrantSize = 4096;

// How the receiver of a link grants credits, each of which admits one part.
enum class CreditMode : std::uint8_t {
  // For all free slots, when the sender has none left.
  kBatched,
  // For every slot as soon as it is free.
  kImmediate,
  // One at a time, because several links share the slots.
  kOnRequest,
  // For the one slot that an assembly has for this component.
  kComponent,
};

// One direction of a link between two objects.
struct Link {
  ObjectIndex peer = 0;
  // The index of this link in the inputs or outputs of `peer`.
  std::uint16_t peer_link = 0;
  CreditMode credit_mode = CreditMode::kBatched;
  bool crosses_areas = false;
  // Applies to parts and to credits.
  Duration delay = 0;
};

// The values that a parameter change can override.
struct Parameters {
  auto operator<=>(const Parameters&) const = default;

  // Slots, or the vehicles or carriers of a pool.
  std::uint32_t capacity = 1;
  std::uint16_t batch_size = 1;
  std::uint16_t calendar = kNoIndex;
  // The cycle time, interval, travel time or dwell time.
  Distribution process_time;
  // A mean of 0 means no failures.
  Distribution mtbf;
  Distribution mttr;
  Duration overtime = 0;
  double rework_rate = 0;
  double scrap_rate = 0;
};

struct Changeover {
  struct Entry {
    // The previous and the next variant or color.
    std::pair<std::uint8_t, std::uint8_t> values;
    Duration time = 0;
  };

  Duration get_time(std::uint8_t previous, std::uint8_t next) const {
    const std::pair values(previous, next);
    const auto entry =
        std::ranges::lower_bound(times, values, {}, &Entry::values);
    if (entry != times.end() && entry->values == values) return entry->time;
    return previous == next ? 0 : default_time;
  }

  bool is_by_color = true;
  Duration default_time = 0;
  // Only the listed times, sorted by their values.
  std::vector<Entry> times;
};

// An object that stops sampling something while another object's gate is
// closed, because that gate reports it: an object or a robot of the gate's line
// its failures, and the start of a side branch which parts enter it.
struct GateDependent {
  bool operator==(const GateDependent&) const = default;

  ObjectIndex object = 0;
  // The output to the side branch, or kNoIndex for failures.
  std::uint16_t output = kNoIndex;
  // Whether it is instead a reader with the gate as its reference counter.
  bool is_reader = false;
};

// The objects between one with a gate or a count sensor and the gates or
// sources before it, as the plant file has them.
struct Section {
  // The sum of the mean process times on the longest path.
  Duration travel_time = 0;
  std::int64_t capacity = 0;
  // Of a source or gate whose own object takes less than a second: the time
  // between two parts that the slowest objects before and after it allow.
  Duration line_interval = 0;
  // Whether a counter or a completion bit is among those gates.
  bool follows_counter = false;
  // Whether it leads without a split from a source with a reader.
  bool follows_source_reader = false;
  // Whether gates count all parts both before and after the object.
  bool is_between_gates = false;
  // Whether every path from the object to a sink passes a gate.
  bool precedes_gates = false;
  // Whether a count sensor can withdraw a surplus from it.
  bool has_level_sensor = false;
  // Whether it starts empty, and no sampled repair or missing component delays
  // its parts. A part that arrives too early then comes from an unknown queue.
  bool can_reveal_queue = true;
  // Whether an inspection without a verdict sensor can scrap parts on the way.
  bool has_unreported_scrap = false;
  // Whether gates have counted every part that arrives.
  bool is_counted = true;
  // Whether every path from the object to a sink passes a reader.
  bool precedes_readers = false;
  // Whether a split before the next gates has branches with and without a gate.
  bool precedes_ungated_branch = false;
  // Of a gate: whether a part can pass it again.
  bool is_in_loop = false;
  // Whether a verdict or a gate in a side branch of that loop reports repairs.
  bool is_in_reported_loop = false;
  // Of the first gate in such a branch: whether gates count all parts before
  // the split, the output that leads here, and the split.
  bool is_split_counted = false;
  std::uint16_t split_output = 0;
  ObjectIndex split = kNoObject;

  // Of a counter: how many of the bodies that it has counted the model may keep
  // before it. They need slots without a count sensor there, and really are in
  // the slots up to the next readers.
  std::int64_t max_skipped_count = 0;
  // Of a counter: the object before the first station of its line, unless the
  // supply is unlimited.
  ObjectIndex supplier = kNoObject;

  // Of a reader: the counter that the same bodies pass, and that has the fewest
  // slots without a count sensor, `reference_slack`, between the two.
  bool is_reference_upstream = false;
  bool has_reference_levels = false;
  ObjectIndex reference_counter = kNoObject;
  std::uint32_t reference_slack = 0;

  // Of a gate: the sink with a reader that each reported part must reach, if no
  // later gate reports to it. Of that sink: the slots on their ways.
  ObjectIndex supplied_sink = kNoObject;
  std::int64_t supply_capacity = 0;

  // In, before or behind a repair loop that no gate separates from this sink.
  // The model samples what leaves the loop, so an error in the content here is
  // one in the output.
  ObjectIndex loop_sink = kNoObject;
  // That holds from this many arrivals on. Before, the initial content
  // differed.
  std::uint32_t loop_start_count = 0;
  // Whether no sensor reports which bodies go to repair.
  bool is_rework_sampled = false;
  // Whether a split samples them, so that Part::is_reworked does not mark them.
  bool is_sampled_by_split = false;
};

// Most objects have one input and one output.
using Links = absl::InlinedVector<Link, 1>;

// A hand-off reads only the first two cache lines, which end within
// `parameters`. See journal/plant-handler-speed.md.
struct alignas(kCacheLineSize) ObjectDefinition {
  // Whether the plant file has this object.
  bool is_declared() const { return type < ObjectType::kSpare; }
  // Whether this is a robot that holds no parts and serves `station`.
  bool is_device() const { return station != kNoObject; }
  bool can_hold_parts() const {
    return !is_device() && type <= ObjectType::kAgv;
  }
  bool holds_bodies() const { return !is_feeder && !holds_components; }
  // Without the rework link.
  std::size_t count_regular_outputs() const {
    return outputs.size() - (has_rework_output ? 1 : 0);
  }
  // The credits that the sender on inputs[input] has at the start.
  std::uint32_t count_initial_credits(std::size_t input) const;
  // Whether a body of `variant` takes a part from the component input `input`.
  bool uses_component(std::size_t input, std::uint8_t variant) const {
    return !has_component_variants ||
           !std::ranges::binary_search(unused_components,
                                       std::pair(inputs[input].peer, variant));
  }
  Duration scale_by_variant(Duration cycle_time, std::uint8_t variant) const {
    if (!has_variant_times) return cycle_time;
    return std::llround(std::clamp(
        static_cast<double>(cycle_time) * variant_time_factors[variant], 1.0,
        double{kMaxDuration}));
  }

  Links outputs;
  // The first `priority_input_count` are in descending priority.
  Links inputs;
  ObjectIndex station = kNoObject;
  // The fleet of an AGV route, or the pool whose carriers are loaded here.
  ObjectIndex pool = kNoObject;
  ObjectType type = ObjectType::kStation;
  Routing routing = Routing::kFirstFree;
  bool has_merge_priority = false;
  // The last output of an inspection is its rework link.
  bool has_rework_output = false;
  // Whether a part is admitted only if a slot beyond the exit is reserved.
  bool reserves_exit = false;
  bool unloads_carrier = false;
  bool has_changeover = false;
  bool has_devices = false;
  // Whether one of them is in another LP or area. Only then does a forecast
  // send them events; see derive_device_activities.
  bool has_remote_devices = false;
  // In Mode::kLive, readings then replace sampled failures, predicted
  // completions and, at a source, the creation of parts.
  bool has_fault_sensor = false;
  bool has_completion_sensor = false;
  bool has_body_id_sensor = false;
  bool has_pitch = false;
  bool has_variant_times = false;
  bool has_component_variants = false;
  // Whether at capacity 0 it grants a credit for a particular part: it is a
  // buffer that routes by variant or color, or leads through buffers to one.
  bool may_route_requests = false;
  // Whether a part may take another output after its request to a successor
  // with may_route_requests.
  bool may_abandon_requests = false;
  Parameters parameters;

  // Points into PlantDefinition::object_names.
  std::string_view name;
  AreaIndex area = 0;
  std::uint32_t lp = 0;
  // Map coordinates in meters, from the file or from an automatic layout.
  double x = 0;
  double y = 0;
  // See plant/resources/crews.h.
  ObjectIndex repair_crew = kNoObject;
  std::uint32_t initial_part_count = 0;
  // The index in PlantDefinition::pools of the carriers of the initial parts.
  std::uint16_t initial_carrier_pool = kNoIndex;
  // Whether every part here ends as a component of an assembly.
  bool is_feeder = false;
  // Whether it is a feeder, or would be one but for spare parts that ship.
  bool holds_components = false;
  // Of an inspection: whether its rework link leads back to it, or through
  // another area to an inspection of its own area.
  bool has_reinspection = false;
  // Whether it is a device without a `calendar` in the plant file.
  bool has_station_calendar = false;
  std::uint16_t priority_input_count = 0;
  // Whether the flow can do without this object: each predecessor has another
  // successor, or it is a source, a sink or a device.
  bool is_avoidable = false;
  // Whether `reserves_exit` follows from the capacities of this oven and of its
  // successor.
  bool has_default_reservation = false;
  // The last type of a removed object.
  ObjectType former_type = ObjectType::kRemoved;
  std::vector<SensorIndex> sensors;
  // The robots that serve this station.
  std::vector<ObjectIndex> devices;
  // With a completion sensor: whether a station without one, before or after
  // this one, is slow enough to be the cause of a late completion.
  bool follows_slow_station = false;
  bool precedes_slow_station = false;
  // Whether parts get here only as rework, or by a small share of a split.
  bool is_in_side_branch = false;
  // Whether it has a reader that every body from the previous readers passes.
  bool is_unavoidable_reader = false;
  // Likewise, except for bodies that go to rework.
  bool is_main_flow_reader = false;
  // Indexed by is_upstream; see can_forward_correction.
  std::array<std::uint32_t, 2> flow_ranks{};
  // Up to four of the sinks that bodies reach from here.
  absl::InlinedVector<ObjectIndex, 4> reachable_sinks;
  std::vector<GateDependent> gate_dependents;
  Section section;

  // The weight of each output, for Routing::kPercentage.
  std::vector<double> output_weights;
  // The output of each variant or color, for routing by attribute.
  std::vector<std::uint16_t> attribute_outputs;
  // The mix of the parts that this object creates; empty for the default.
  std::vector<double> variant_weights;
  std::vector<double> color_weights;
  Changeover changeover;
  // For each variant, its cycle time relative to that of `parameters`.
  std::vector<double> variant_time_factors;
  // Sorted pairs of a predecessor in `components` and a variant that takes no
  // component from it.
  std::vector<std::pair<ObjectIndex, std::uint8_t>> unused_components;
  // The minimum time between two parts that leave.
  Duration pitch = 0;
  // An oven marks a part for rework after this long. 0 means no limit.
  Duration max_dwell_time = 0;
  // The length of an AGV route in meters.
  double length = 0;

  // Pools only.
  std::uint16_t pool_index = kNoIndex;
  std::uint32_t initial_loan_count = 0;
  Duration approach_time = 0;
  Duration return_time = 0;
  // The driving time on one charge. 0 means no charging.
  Duration battery_time = 0;
  Duration charge_time = 0;
};

// Returns the one link that supplies `object` with bodies, or null.
const Link* find_only_input(const ObjectDefinition& object);

// Whether a correction may pass from `object` to its neighbor `peer`. The links
// for which this holds form no cycle, so no message visits an object twice.
inline bool can_forward_correction(const ObjectDefinition& object,
                                   const ObjectDefinition& peer,
                                   bool is_upstream) {
  return peer.flow_ranks[is_upstream] > object.flow_ranks[is_upstream];
}

// Returns the neighbor from which (`is_upstream`) or to which the main flow
// leads, or kNoObject. Of those that satisfy can_forward_correction, it returns
// the first.
ObjectIndex find_main_neighbor(const HugePageVector<ObjectDefinition>& objects,
                               const ObjectDefinition& object,
                               bool is_upstream);

// Whether a station with `cycle_time` can set the pace of a gate with
// `gate_time`. A much faster one waits for the gate instead.
constexpr bool can_set_pace(Duration cycle_time, Duration gate_time) {
  return cycle_time >= gate_time - gate_time / 5;
}

// A gate's line is the objects before it for which this holds, up to another
// gate, a merge or kMaxLineLength. They have too few slots to decouple the gate
// from the stations.
inline bool is_in_line(const ObjectDefinition& object,
                       const Parameters& parameters) {
  return object.outputs.size() == 1 && parameters.capacity <= 3;
}
inline constexpr std::uint16_t kMaxLineLength = 64;

using ObjectDefinitions = HugePageVector<ObjectDefinition>;

// The cases that the handler must consider for an object. Each profile has its
// own instantiation of the rules; see plant/state/specialized_step.h.
enum class Profile : std::uint8_t {
  // These two have one input, which needs no requests, and one output.
  kLinearStation,
  // A buffer, conveyor, transfer or oven.
  kLinearQueue,
  // The same types with any links.
  kJunction,
  // Any type, with special rules such as loans, changeovers and batches.
  kUndisturbed,
  // Also while it is tracked, stopped, slowed or revised.
  kGeneral,
};

constexpr bool allows_type(Profile profile, ObjectType type) {
  if (profile >= Profile::kUndisturbed) return true;
  return profile == Profile::kLinearStation
             ? type == ObjectType::kStation || type == ObjectType::kRobot
             : type >= ObjectType::kBuffer && type <= ObjectType::kOven;
}

// All that a hand-off reads of the definition of an object with a linear
// profile, in one cache line.
struct alignas(kCacheLineSize) ObjectSummary {
  Distribution get_process_time() const {
    return {static_cast<Distribution::Kind>(distribution_kind), mean_time,
            first_shape, second_shape};
  }

  Link input;
  Link output;
  Duration mean_time = 0;
  double first_shape = 0;
  double second_shape = 0;
  std::uint32_t capacity = 0;
  std::uint8_t distribution_kind = 0;
  ObjectType type = ObjectType::kStation;
  Profile live_profile = Profile::kGeneral;
  Profile forecast_profile = Profile::kGeneral;
};
static_assert(sizeof(ObjectSummary) == kCacheLineSize);

struct SensorDefinition {
  bool is_in_range(double value) const {
    return !(min && value < *min) && !(max && value > *max);
  }
  // Whether `value` of an analog, fault or running sensor causes `effect`.
  bool is_active_value(double value) const {
    if (kind == SensorKind::kAnalog) return !is_in_range(value);
    return (value != 0) == (kind == SensorKind::kFault);
  }

  ObjectIndex object = 0;
  SensorKind kind = SensorKind::kAnalog;
  AlarmEffect effect = AlarmEffect::kSlow;
  SignalMode mode = SignalMode::kAutomatic;
  // It only keeps the index of a sensor of an earlier revision.
  bool is_removed = false;
  // The vehicle of a position sensor, from 0.
  std::uint16_t vehicle = 0;
  // A counter wraps to 0 after `max`.
  std::optional<double> min;
  std::optional<double> max;
  // How long an occupancy value must be stable before it takes effect.
  Duration debounce_time = 0;
  // The silence after which the model takes over a gate.
  std::optional<Duration> timeout;
  // Points into PlantDefinition::sensor_names.
  std::string_view name;
  // Only for display.
  std::string unit;
};

// The areas that a part has left, among those of its AreaProfile::loop. Areas
// that every part first passes in the same order share a bit field, which holds
// the highest rank so far. See journal/first-exit.md.
using ExitMarks = std::uint16_t;

// What the KPIs of an area are based on.
struct AreaProfile {
  bool has_exit_mark(ExitMarks marks) const {
    return exit_mask != 0 && (marks & exit_mask) >= exit_rank;
  }
  ExitMarks add_exit_mark(ExitMarks marks) const {
    return has_exit_mark(marks) ? marks : (marks & ~exit_mask) | exit_rank;
  }

  // Equal for areas that lead to each other.
  std::uint32_t loop = 0;
  // The last area with an `exit_mask` in that loop that every part passes
  // before it first gets here.
  std::optional<AreaIndex> dominator;
  // Its bit field in ExitMarks, and its rank at that position. Both are 0 if
  // every exit counts, or with `records_exits`.
  ExitMarks exit_mask = 0;
  ExitMarks exit_rank = 0;
  // Its bit field does not fit, so its exits keep a FormerExitRecord instead.
  bool records_exits = false;
  bool has_station = false;
  // Whether an object without `holds_components` holds parts.
  bool has_bodies = false;
  // False if only earlier revisions have the area.
  bool has_objects = false;
};

// All parts reach or leave `station` through objects with another `calendar`.
struct CalendarCoupling {
  ObjectIndex station = 0;
  std::uint16_t calendar = 0;
  // For how long the slots in between let it work while those are off shift.
  Duration buffered_time = 0;
};

// A station in one of the parallel lanes between a `first_free` split and their
// common merge.
struct LaneStation {
  ObjectIndex station = 0;
  ObjectIndex split = 0;
  std::uint16_t output = 0;
};

// A validated and partitioned plant. Immutable once parse_plant returns it.
// Is crossed when `object` first holds at most or at least `part_count` parts.
struct Threshold {
  bool operator==(const Threshold&) const = default;

  ObjectIndex object = 0;
  std::uint32_t part_count = 0;
  bool is_upper_bound = false;
};
inline constexpr std::uint32_t kMaxThresholdCount = 100;

struct PlantDefinition {
  std::optional<ObjectIndex> find_object(std::string_view name) const;
  // These two require: name_revision <= revision.
  std::optional<ObjectIndex> find_object(std::string_view name,
                                         std::uint32_t name_revision) const;
  std::string_view get_object_name(ObjectIndex object,
                                   std::uint32_t name_revision) const;
  // Returns the revision of the state and the readings at `time`.
  std::uint32_t find_revision(Time time) const {
    std::uint32_t found = revision;
    for (auto end_time = revision_end_times.rbegin();
         end_time != revision_end_times.rend() && time <= *end_time;
         ++end_time) {
      --found;
    }
    return found;
  }
  std::optional<AreaIndex> find_area(std::string_view name) const;
  // Returns kNoIndex for "none".
  std::optional<std::uint16_t> find_calendar(std::string_view name) const;
  std::vector<std::uint32_t> list_object_lps() const;
  // Whether the parts of `object` count in the KPIs of its area.
  bool counts_in_area(const ObjectDefinition& object) const {
    return object.holds_bodies() || !area_profiles[object.area].has_bodies;
  }

  // No revision changes the index of an object, sensor, area, variant or color,
  // the LP of an object, or the object and the kind of a sensor.
  ObjectDefinitions objects;
  // One for each object; see summarize_objects.
  HugePageVector<ObjectSummary> summaries;
  // The number of declared objects.
  std::size_t file_object_count = 0;
  // The number of objects in revision 0, over which part IDs are spread.
  ObjectIndex home_object_count = 0;
  // The declared sensors. See plant/definition/sensors.h for the implicit ones.
  std::vector<SensorDefinition> sensors;
  // Not empty: an object without an area is in the area "plant".
  std::vector<std::string> areas;
  std::vector<AreaProfile> area_profiles;
  // Not empty.
  std::vector<std::string> variants;
  std::vector<std::string> colors;
  // The indexes of the names that only earlier revisions list.
  std::vector<std::uint32_t> removed_variants;
  std::vector<std::uint32_t> removed_colors;
  // The default mix.
  std::vector<double> variant_weights;
  std::vector<double> color_weights;
  std::vector<Calendar> calendars;
  std::uint16_t default_calendar = kNoIndex;
  std::vector<ObjectIndex> pools;
  // Every LP below lp_count has an object.
  std::uint32_t lp_count = 0;
  bool has_body_id_sensors = false;
  // Whether an area has an `exit_mask`.
  bool has_exit_marks = false;
  // The objects by which parts leave the areas with `records_exits`.
  std::vector<ObjectIndex> recording_exits;
  // These two are sorted by station.
  std::vector<CalendarCoupling> calendar_couplings;
  std::vector<LaneStation> lane_stations;
  // By how much the clocks of two sensors may differ.
  Duration clock_tolerance = 2 * kSecond;
  // Every forecast records their crossings.
  std::vector<Threshold> thresholds;

  NameTable object_names;
  NameTable sensor_names;

  // The number of plant files that were applied after the first.
  std::uint32_t revision = 0;
  // The last instant of each earlier revision. Only a cluster's newest revision
  // needs them, and gets them before any reader.
  std::vector<Time> revision_end_times;
  NameHistory object_history;
  NameHistory sensor_history;
  // Whether revision 0 has spares and sensor slots, and how many spares.
  bool has_spares = false;
  std::uint32_t spare_count = 0;
};

}  // namespace twinwarp::plant
