#include "scenario/scheduler/live_inputs.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/record_codec.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

constexpr char kLastChangeFunction[] = "scenario.last_change";
constexpr char kFaultsFunction[] = "scenario.faults";
constexpr Duration kChangePollInterval = 2 * kSecond;

// Its result is the time of the segment's last live change, or empty.
class LastChangeMapper : public SegmentMapper, SegmentVisitor {
 public:
  explicit LastChangeMapper(const MapArguments& arguments)
      : SegmentVisitor(select_readings(arguments.from, arguments.to)) {}

  SegmentVisitor& get_visitor() override { return *this; }
  std::optional<std::string> finish_mapping() override { return result_; }

 private:
  void visit_readings(ReadingRange readings) override {
    for (const Reading& reading : readings) {
      if (plant::is_parameter_sensor(reading.sensor))
        result_ = encode_record(reading.time);
    }
  }

  std::string result_;
};

bool reports_fault(const plant::PlantDefinition& definition,
                   const Reading& reading) {
  const Value::Type type = reading.value.get_type();
  if (reading.sensor >= definition.sensors.size() ||
      (type != Value::Type::kNumber && type != Value::Type::kBoolean)) {
    return false;
  }
  const plant::SensorDefinition& sensor = definition.sensors[reading.sensor];
  return sensor.effect == plant::AlarmEffect::kStop &&
         sensor.is_active_value(reading.value.get_number());
}

std::string list_fault_sensors(const ScenarioContext& context,
                               const LpState& state,
                               const MapArguments& /*arguments*/) {
  std::string sensors;
  for (const Reading& reading : state.last_readings) {
    if (reports_fault(*context.definition, reading))
      append_record(sensors, reading.sensor);
  }
  return sensors;
}

std::string concatenate_results(std::span<const std::string> results) {
  return std::accumulate(results.begin(), results.end(), std::string());
}

template <typename Record>
std::set<Record> collect_records(const HistoryResult& result) {
  std::set<Record> records;
  for (const std::vector<std::string>& segments : result) {
    for (const Record record : decode_records<Record>(segments))
      records.insert(record);
  }
  return records;
}

void query_fault_sensors(TwinService& twin, const std::set<LpIndex>& lps,
                         Time time, Callback<std::set<SensorIndex>> done) {
  twin.query_history(
      {.function = kFaultsFunction,
       .from = time,
       .to = time,
       .lps = {lps.begin(), lps.end()},
       .is_point_query = lps.size() == 1},
      [done = std::move(done)](const absl::StatusOr<HistoryResult>& result) {
        if (!result.ok()) return done(result.status());
        done(collect_records<SensorIndex>(*result));
      });
}

}  // namespace

void register_live_input_functions(const ScenarioContext& context) {
  context.twin.register_history_function(
      kLastChangeFunction,
      {.create_mapper =
           [](const MapArguments& arguments) {
             return std::make_unique<LastChangeMapper>(arguments);
           },
       .merge_results = concatenate_results});
  context.twin.register_history_function(
      kFaultsFunction,
      {.create_mapper = std::bind_front(
           create_state_mapper, StateSelection{.has_last_readings = true},
           StateFunction(
               std::bind_front(list_fault_sensors, std::cref(context)))),
       .merge_results = concatenate_results});
}

void detect_new_fault(const ScenarioContext& context,
                      const std::vector<ObjectIndex>& objects, Time from,
                      Time to, Callback<bool> done) {
  if (objects.empty() || from >= to) return done(false);
  if (objects.back() >= context.definition->objects.size()) return done(true);
  using Sensors = absl::StatusOr<std::set<SensorIndex>>;
  std::set<LpIndex> lps;
  for (const ObjectIndex object : objects)
    lps.insert(context.definition->objects.at(object).lp);
  const auto compare_with_start = [&context, objects, lps, from,
                                   done = std::move(done)](Sensors current) {
    if (!current.ok()) return done(current.status());
    std::erase_if(*current, [&](SensorIndex sensor) {
      return sensor >= context.definition->sensors.size() ||
             !std::ranges::binary_search(
                 objects, context.definition->sensors.at(sensor).object);
    });
    if (current->empty()) return done(false);
    query_fault_sensors(context.twin, lps, from,
                        [current, done](const Sensors& earlier) {
                          if (!earlier.ok()) return done(earlier.status());
                          done(!std::ranges::includes(*earlier, *current));
                        });
  };
  query_fault_sensors(context.twin, lps, to, compare_with_start);
}

void LiveChangeMonitor::poll_changes() {
  if (context_.get_monotonic_time() < next_poll_time_) return;
  const Time commit_point = context_.twin.get_statistics().commit_point;
  if (commit_point < context_.twin.get_genesis().start_time()) return;
  next_poll_time_ = kMaxTime;
  scan_through(commit_point, [this](const absl::Status& /*status*/) {
    next_poll_time_ = context_.get_monotonic_time() + kChangePollInterval;
  });
}

void LiveChangeMonitor::scan_through(Time time, StatusCallback done) {
  const Time from = std::max({scan_end_time_, time - kMaxSharedForkAge,
                              Time{context_.twin.get_genesis().start_time()}});
  if (from >= time) return done(absl::OkStatus());
  const auto record_scan = [this, from, time, done = std::move(done)](
                               const absl::StatusOr<HistoryResult>& result) {
    if (!result.ok()) return done(result.status());
    if (from > scan_end_time_) scan_start_time_ = from;
    scan_end_time_ = std::max(scan_end_time_, time);
    for (const Time change_time : collect_records<Time>(*result))
      last_change_time_ = std::max(last_change_time_, change_time);
    for (const Time switch_time :
         list_switch_times(context_.twin.get_genesis(), from, time))
      last_change_time_ = std::max(last_change_time_, switch_time + 1);
    done(absl::OkStatus());
  };
  context_.twin.query_history(
      {.function = kLastChangeFunction, .from = from, .to = time},
      lifetime_.guard_callback(record_scan));
}

}  // namespace twinwarp
