// Measures the CPU time and the rounds of a distributed what-if of 8 h. The
// workers take turns on one thread, and the horizon leads GVT by a fixed
// window. Usage: time_warp_benchmark PLANT_FILE WORKER_COUNT WINDOW
// [--no-blocks | --no-groups]

#include <fmt/format.h>
#include <sys/resource.h>

#include <ctime>
#include <deque>

#include "absl/time/time.h"
#include "base/files.h"
#include "kernel/time_warp_engine.h"
#include "plant/file/plant_file.h"
#include "plant/kpi/kpi.h"
#include "plant/model/plant_model.h"
#include "scenario/run/object_placement.h"
#include "scenario/run/round_exchange.h"

namespace twinwarp {
namespace {

// Excludes page faults, since a node reuses the memory of earlier runs.
double get_user_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return absl::ToDoubleSeconds(absl::DurationFromTimeval(usage.ru_utime));
}

// Has a finer resolution than get_user_seconds.
double get_thread_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

void measure_rounds(const plant::PlantModel& model, WorkerIndex worker_count,
                    Duration window, std::string_view flag) {
  constexpr Time kStartTime = 1'799'042'400 * kSecond;
  constexpr Time kEndTime = kStartTime + 8 * kHour;
  const plant::PlantDefinition& definition = model.get_definition();
  TimeWarpOptions options;
  for (Time time = kStartTime; time < kEndTime;)
    options.snapshot_times.push_back(time += 15 * kMinute);
  std::vector<WorkerIndex> lp_workers;
  for (std::uint32_t lp = 0; lp < definition.lp_count; ++lp)
    lp_workers.push_back(lp * worker_count / definition.lp_count);
  const ObjectPlacement placement =
      place_objects(definition, lp_workers,
                    flag == "--no-groups" ? 0 : definition.objects.size() / 4);
  if (flag != "--no-blocks") options.object_blocks = placement.blocks;
  const auto owners =
      std::make_shared<std::vector<WorkerIndex>>(placement.owners);
  std::deque<TimeWarpEngine> engines;
  for (Snapshot& part : split_snapshot(
           create_initial_snapshot(model, kStartTime), *owners, worker_count)) {
    engines.emplace_back(model, std::move(part), owners, engines.size(),
                         options);
  }

  const double start_seconds = get_user_seconds();
  // The sum over the rounds of the slowest worker's time for its events.
  double critical_seconds = 0;
  std::size_t round_count = 0;
  std::size_t batch_bytes = 0;
  std::size_t max_memory_bytes = 0;
  auto sample_time = options.snapshot_times.begin();
  for (Time gvt = kStartTime; gvt <= kEndTime; ++round_count) {
    const Time horizon =
        std::min(std::exchange(gvt, kMaxTime) + window, kEndTime);
    std::vector<RoutedBatch> batches;
    double slowest_seconds = 0;
    for (WorkerIndex self = 0; self < worker_count; ++self) {
      TimeWarpEngine& engine = engines[self];
      const double turn_start_seconds = get_thread_seconds();
      while (engine.run_events(horizon, 1000) > 0) {
      }
      slowest_seconds =
          std::max(slowest_seconds, get_thread_seconds() - turn_start_seconds);
      engine.flush_batches([&](WorkerIndex receiver, std::string batch) {
        batch_bytes += batch.size();
        batches.push_back({self, receiver, std::move(batch)});
      });
      gvt = std::min(gvt, engine.report_barrier_gvt());
      max_memory_bytes =
          std::max(max_memory_bytes, engine.get_statistics().memory_bytes);
    }
    critical_seconds += slowest_seconds;
    for (const RoutedBatch& batch : batches)
      engines[batch.receiver].receive_batch(batch.sender, batch.bytes);
    for (; sample_time != options.snapshot_times.end() && *sample_time < gvt;
         ++sample_time) {
      for (TimeWarpEngine& engine : engines) {
        engine.commit_through(*sample_time, nullptr);
        plant::count_kpis(definition, engine.take_snapshot());
      }
    }
    for (TimeWarpEngine& engine : engines)
      engine.commit_through(std::min(gvt - 1, kEndTime), nullptr);
  }
  const double seconds = get_user_seconds() - start_seconds;

  TimeWarpStatistics total;
  std::uint64_t digest = 0;
  for (const TimeWarpEngine& engine : engines) {
    total.merge(engine.get_statistics());
    digest += compute_digest(engine.take_snapshot());
  }
  fmt::print(
      "seconds={:.2f} critical_seconds={:.2f} rounds={} events={} undone={} "
      "remote={} batch_mib={} "
      "max_memory_mib={} digest={}\n",
      seconds, critical_seconds, round_count, total.committed_count,
      total.rolled_back_count,
      total.remote_event_count + total.remote_anti_message_count,
      batch_bytes >> 20, max_memory_bytes >> 20, format_digest(digest));
}

}  // namespace
}  // namespace twinwarp

int main(int argument_count, char** arguments) {
  namespace plant = twinwarp::plant;
  if (argument_count < 4) {
    fmt::print(stderr,
               "usage: time_warp_benchmark PLANT_FILE WORKER_COUNT WINDOW "
               "[--no-blocks | --no-groups]\n");
    return 2;
  }
  const plant::PlantModel model(
      plant::parse_plant(twinwarp::read_file(arguments[1]).value()).value(), 1,
      plant::Mode::kForecast);
  twinwarp::measure_rounds(model, std::stoi(arguments[2]),
                           twinwarp::parse_duration(arguments[3]).value(),
                           argument_count > 4 ? arguments[4] : "");
}
