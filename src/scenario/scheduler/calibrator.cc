#include "scenario/scheduler/calibrator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/message_codec.h"
#include "scenario/request.h"

namespace twinwarp {
namespace {

// One node simulates a shift of a smaller plant in about the time that the
// start of a distributed run takes.
constexpr std::size_t kMinCalibratedObjectCount = 2000;
constexpr Duration kFirstPassDelay = 2 * kSecond;
constexpr Duration kPassInterval = kMinute;
constexpr Duration kMaxMeasurementAge = 15 * kMinute;
constexpr Duration kCalibrationTimeout = 5 * kSecond;
// Fewer live events per second do not load a node.
constexpr double kMinLiveEventRate = 100;
// Each worker executes about this many events.
constexpr Duration kCalibrationEventCount = 800'000;

pb::ScenarioRequest create_calibration_request(const ScenarioContext& context,
                                               std::size_t worker_count) {
  const auto objects_per_worker =
      static_cast<Duration>(context.definition->objects.size() / worker_count);
  pb::ScenarioRequest request;
  request.set_id("calibration");
  request.set_fork_time(context.twin.get_statistics().commit_point);
  request.set_horizon(std::clamp(
      kCalibrationEventCount * kObjectEventInterval / objects_per_worker,
      15 * kMinute, 2 * kHour));
  request.set_sample_interval(request.horizon());
  apply_request_defaults(*context.definition, context.twin.get_genesis().seed(),
                         request);
  return request;
}

}  // namespace

Calibrator::Calibrator(ScenarioContext& context, const ScenarioQueue& scenarios)
    : context_(context),
      scenarios_(scenarios),
      max_worker_count_(kMaxWorkerCount),
      next_start_time_(context.get_monotonic_time() + kFirstPassDelay),
      load_check_interval_(kFirstPassDelay),
      load_check_time_(context.get_monotonic_time()),
      checked_event_count_(context.twin.get_statistics().executed_event_count) {
}

// The live load changes the costs, as when a feed starts. Each change doubles
// the interval, so a load that keeps changing causes few passes.
void Calibrator::detect_load_change() {
  const Duration interval = context_.get_monotonic_time() - load_check_time_;
  if (interval < load_check_interval_) return;
  load_check_time_ += interval;
  const std::uint64_t count =
      context_.twin.get_statistics().executed_event_count;
  const double rate = std::max(
      kMinLiveEventRate,
      (static_cast<double>(count) - static_cast<double>(checked_event_count_)) *
          kSecond / static_cast<double>(interval));
  checked_event_count_ = count;
  if (rate < 2 * live_event_rate_ && live_event_rate_ < 2 * rate) return;
  live_event_rate_ = rate;
  load_check_interval_ = std::min(2 * load_check_interval_, kMaxMeasurementAge);
  context_.run_costs.expire_measurements();
  run_.reset();
  max_worker_count_ = kMaxWorkerCount;
  next_start_time_ = load_check_time_;
}

std::vector<NodeIndex> Calibrator::tick() {
  detect_load_change();
  context_.run_costs.discard_outliers(context_.get_monotonic_time());
  if (run_ != nullptr) poll_run();
  return {};
}

void Calibrator::poll_run() {
  const Time now = context_.get_monotonic_time();
  const pb::RunStatus& status = run_->get_status();
  if (status.has_result()) {
    const auto result = parse_message<pb::RunResult>(status.result());
    const pb::RunProfile& profile = result.profile();
    spdlog::info(
        "calibrated what-ifs: workers={} events={} rounds={} duration={}",
        profile.workers_size(), profile.event_count(), profile.round_count(),
        format_duration(profile.duration() / kMillisecond * kMillisecond));
    context_.run_costs.record_calibration(profile, now);
  } else if (status.has_failure() || !scenarios_.is_empty()) {
    max_worker_count_ = run_->get_nodes().size();
    next_start_time_ = now + kFirstPassDelay;
  } else if (run_->get_advancing_duration() > kCalibrationTimeout &&
             status.progress() < 0.5) {
    record_timeout();
  } else {
    return run_->tick();
  }
  run_.reset();
}

// The run has reported no profile, so all of its time counts as waiting.
void Calibrator::record_timeout() {
  pb::RunProfile profile;
  for (const NodeIndex node : run_->get_nodes()) {
    profile.add_workers()->set_node(node);
  }
  const double event_count_per_object =
      run_->get_status().progress() *
      static_cast<double>(run_->get_specification().request().horizon()) /
      kObjectEventInterval;
  profile.set_event_count(static_cast<std::uint64_t>(
      event_count_per_object *
      static_cast<double>(context_.definition->objects.size())));
  profile.set_duration(run_->get_advancing_duration());
  if (profile.workers_size() == 1)
    profile.mutable_workers(0)->set_busy_duration(profile.duration());
  context_.run_costs.record_calibration(profile, context_.get_monotonic_time());
}

bool Calibrator::needs_dispatch() const {
  return run_ == nullptr && scenarios_.is_empty() &&
         context_.definition->objects.size() >= kMinCalibratedObjectCount &&
         context_.get_monotonic_time() >= next_start_time_ &&
         context_.twin.get_statistics().commit_point >=
             context_.twin.get_genesis().start_time();
}

bool Calibrator::start_runs(DispatchStage stage, NodePool& pool) {
  const Time now = context_.get_monotonic_time();
  while (stage == DispatchStage::kMaintenance && needs_dispatch()) {
    const std::vector<NodeIndex> nodes =
        pool.select_idle_nodes(max_worker_count_);
    if (nodes.empty()) {
      max_worker_count_ = kMaxWorkerCount;
      next_start_time_ = now + kPassInterval;
      break;
    }
    max_worker_count_ = (nodes.size() + 2) / 4;
    if (context_.run_costs.get_measurement_time(nodes.size()) >
        now - kMaxMeasurementAge)
      continue;
    pb::RunSpecification specification =
        specify_run(create_calibration_request(context_, nodes.size()), 0);
    context_.run_costs.assign_workers(nodes, now, specification);
    specification.set_max_group_size(context_.get_max_group_size());
    run_ = std::make_unique<RunMonitor>(context_, std::move(specification),
                                        3 * kCalibrationTimeout);
  }
  return true;
}

}  // namespace twinwarp
