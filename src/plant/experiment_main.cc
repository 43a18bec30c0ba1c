// Times the kernel's alternative designs (kernel/experiment.h).
//   kernel_experiment plant HOURS THREADS      0 threads: sequential
//   kernel_experiment split HOURS THREADS      cuts lines into ranges of 10
//   kernel_experiment tiles HOURS ENGINES      engines take turns on one thread
//   kernel_experiment live SECONDS ENGINES
//   kernel_experiment phold EVENTS REMOTE LOOKAHEAD END THREADS

#include <fmt/format.h>

#include <chrono>
#include <deque>
#include <random>

#include "kernel/experiment.h"
#include "kernel/sequential_engine.h"
#include "kernel/threaded_engine.h"
#include "phold/phold_model.h"
#include "plant/generator.h"
#include "plant/ground_truth.h"
#include "plant/plant_file.h"
#include "plant/simulation.h"

namespace twinwarp::plant {
namespace {

using experiment::get_setting;
constexpr Time kStartTime = 1'799'042'400 * kSecond;

double get_seconds() {
  return std::chrono::duration<double>(
             std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

template <typename Function>
double time_function(Function function) {
  const double start = get_seconds();
  function();
  return get_seconds() - start;
}

struct CountingSink : CommitSink {
  void record_state(Time, ObjectIndex, std::string_view) override { ++count; }
  void record_event(const Event&) override { ++count; }
  std::uint64_t count = 0;
};

// Engines on one thread, whose batches arrive in the next turn.
struct EngineGroup {
  EngineGroup(const PlantModel& model, std::size_t count,
              const TimeWarpOptions& options)
      : owners(std::make_shared<std::vector<WorkerIndex>>()) {
    const PlantDefinition& plant = model.get_definition();
    for (const auto& object : plant.objects)
      owners->push_back(object.lp * count / plant.lp_count);
    for (Snapshot& part : split_snapshot(
             create_initial_snapshot(model, kStartTime), *owners, count)) {
      engines.emplace_back(model, std::move(part), owners, engines.size(),
                           options);
    }
  }

  void run_turn(Time horizon) {
    for (const auto& [receiver, batch] : std::exchange(batches, {})) {
      engines[receiver].receive_batch(0, batch);
    }
    for (TimeWarpEngine& engine : engines) {
      engine.run_events(horizon, 1 << 30);
      engine.flush_batches([&](WorkerIndex receiver, std::string batch) {
        batches.emplace_back(receiver, std::move(batch));
      });
    }
  }

  void commit_through(Time limit, CommitSink* sink) {
    GvtReport report;
    ++wave;
    for (TimeWarpEngine& engine : engines)
      report.merge(engine.report_gvt(wave));
    committed_time = std::max(
        committed_time, std::min(limit, report.get_gvt().value_or(0) - 1));
    for (TimeWarpEngine& engine : engines)
      engine.commit_through(committed_time, sink);
  }

  TimeWarpStatistics get_statistics() const {
    TimeWarpStatistics statistics;
    for (const auto& engine : engines)
      statistics.merge(engine.get_statistics());
    return statistics;
  }

  std::uint64_t sum_digests() const {
    std::uint64_t digest = 0;
    for (const auto& engine : engines)
      digest += compute_digest(engine.take_snapshot());
    return digest;
  }

  std::shared_ptr<std::vector<WorkerIndex>> owners;
  std::deque<TimeWarpEngine> engines;
  std::vector<std::pair<WorkerIndex, std::string>> batches;
  std::uint64_t wave = 0;
  Time committed_time = kStartTime;
};

void print_result(double seconds, const TimeWarpStatistics& statistics,
                  std::uint64_t digest) {
  fmt::print("{:.3f} {} {} {:03x}\n", seconds, statistics.rolled_back_count,
             statistics.remote_anti_message_count, digest % 4096);
}

// 30,000 readings/s, a quarter on 50 sensors, 1% out of range; each arrives 10
// to 110 ms late.
void run_live(const PlantModel& model, Duration duration,
              std::size_t engine_count) {
  const auto& sensors = model.get_definition().sensors;
  std::vector<SensorIndex> analog;
  for (SensorIndex sensor = 0; sensor < sensors.size(); ++sensor) {
    if (sensors[sensor].kind == SensorKind::kAnalog) analog.push_back(sensor);
  }
  const Time end_time = kStartTime + duration;
  std::vector<Reading> readings =
      GroundTruth(model.share_definition(), 2, kStartTime).run_until(end_time);
  std::mt19937_64 random(1);
  for (Time time = kStartTime + 1; time < end_time; time += kSecond / 30000) {
    const SensorIndex sensor =
        analog[random() % 4 == 0 ? random() % 50 * (analog.size() / 50)
                                 : random() % analog.size()];
    readings.push_back(
        {time, sensor, 0,
         Value::from_number(*sensors[sensor].max + (random() % 100 == 0))});
  }
  std::vector<std::vector<Reading>> arrivals(duration / (10 * kMillisecond) +
                                             40);
  for (const Reading& reading : readings) {
    arrivals[(reading.time - kStartTime) / (10 * kMillisecond) + 1 +
             random() % 11]
        .push_back(reading);
  }
  EngineGroup group(model, engine_count, {.records_history = true});
  CountingSink sink;
  const auto lead = static_cast<Duration>(get_setting("LEAD", 1) * kSecond);
  const double seconds = time_function([&] {
    for (std::size_t tick = 0;
         tick < arrivals.size() || group.committed_time < end_time; ++tick) {
      const Time now = kStartTime + tick * 10 * kMillisecond;
      if (tick < arrivals.size()) {
        for (const Reading& reading : arrivals[tick]) {
          group.engines[(*group.owners)[sensors[reading.sensor].object]]
              .add_reading(reading);
        }
      }
      group.run_turn(now + lead);
      group.commit_through(std::min(now - 120 * kMillisecond, end_time), &sink);
    }
  });
  print_result(seconds, group.get_statistics(), group.sum_digests());
}

void run_tiles(const PlantModel& model, Time end_time,
               std::size_t engine_count) {
  EngineGroup group(model, engine_count,
                    {.memory_budget_bytes = std::size_t{1} << 32});
  const double seconds = time_function([&] {
    while (group.committed_time < end_time) {
      const Time horizon = std::min<Time>(
          end_time,
          group.committed_time + experiment::kFixedWindowSeconds * kSecond);
      do {
        group.run_turn(horizon);
      } while (!group.batches.empty());
      group.commit_through(end_time, nullptr);
      group.commit_through(end_time, nullptr);
    }
  });
  print_result(seconds, group.get_statistics(), group.sum_digests());
}

void run_model(const Model& model, Time start_time, Time end_time,
               std::vector<WorkerIndex> owners, std::size_t thread_count) {
  Snapshot initial = create_initial_snapshot(model, start_time);
  if (thread_count == 0) {
    SequentialEngine engine(model, std::move(initial));
    const double seconds = time_function([&] { engine.run_until(end_time); });
    return print_result(seconds, {}, compute_digest(engine.take_snapshot()));
  }
  ThreadedEngine engine(model, std::move(initial), std::move(owners),
                        thread_count);
  const double seconds = time_function([&] { engine.run_until(end_time); });
  print_result(seconds, engine.get_statistics(),
               compute_digest(engine.take_snapshot()));
}

void run_experiment(const std::string& name,
                    const std::vector<double>& values) {
  const auto worker_count = static_cast<std::size_t>(values.back());
  if (name == "phold") {
    const PholdModel model(
        {.events_per_object = static_cast<std::uint32_t>(values[0]),
         .remote_probability = values[1],
         .lookahead = static_cast<Duration>(values[2] * kSecond)});
    return run_model(model, 0, values[3] * kSecond,
                     model.partition_objects(worker_count), worker_count);
  }
  const auto object_count =
      static_cast<std::uint32_t>(get_setting("OBJECTS", 60000));
  const auto plant =
      *parse_plant(*generate_plant({object_count, object_count / 150}));
  const PlantModel model(plant, 1,
                         name == "live" ? Mode::kLive : Mode::kForecast);
  if (name == "live") return run_live(model, values[0] * kSecond, worker_count);
  const Time end_time = kStartTime + static_cast<Duration>(values[0] * kHour);
  if (name == "tiles") return run_tiles(model, end_time, worker_count);
  std::vector<WorkerIndex> owners;
  for (const auto& object : plant->objects) {
    owners.push_back(name == "split"
                         ? owners.size() / 10 % worker_count
                         : object.lp * worker_count / plant->lp_count);
  }
  run_model(model, kStartTime, end_time, std::move(owners), worker_count);
}

}  // namespace
}  // namespace twinwarp::plant

int main(int count, char** arguments) {
  std::vector<double> values;
  for (int index = 2; index < count; ++index)
    values.push_back(std::atof(arguments[index]));
  twinwarp::plant::run_experiment(arguments[1], values);
}
