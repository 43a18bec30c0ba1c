#include "simulator/planner.h"

#include <nlohmann/json.hpp>

#include "base/compression.h"
#include "kernel/sequential_engine.h"
#include "model/plant_version.h"
#include "plant/changes/changes.h"
#include "plant/changes/fork_state.h"
#include "plant/estimation/failure_factors.h"
#include "plant/model/plant_model.h"
#include "simulator/sequential_replay.h"

namespace twinwarp::simulator {
namespace {

// Uses no code of src/scenario.
std::uint64_t compute_expected_digest(SequentialReplay live,
                                      const pb::ScenarioRequest& request,
                                      std::uint64_t seed) {
  Snapshot fork = live.compute_snapshot(request.fork_time());
  plant::prune_fork(fork);
  const PartitionedModel& live_model = live.get_model();
  const plant::PlantDefinition& definition =
      live_model.get_plant().get_definition();
  const plant::PlantModel model(live_model.get_plant().share_definition(), seed,
                                plant::Mode::kForecast);
  SequentialEngine engine(model, fork);
  std::vector<Reading> fork_readings =
      plant::create_fork_readings(definition, fork);
  // The genesis of a simulated cluster has the default seed.
  plant::enable_failure_factors(seed, pb::Genesis().seed(), fork_readings);
  for (const std::vector<Reading>& readings :
       {fork_readings,
        plant::convert_changes(
            definition, nlohmann::json::parse(request.changes()), fork.time)
            .value()}) {
    for (const Reading& reading : readings) engine.add_reading(reading);
  }
  engine.run_until(fork.time + request.horizon());
  return compute_digest(engine.take_snapshot());
}

}  // namespace

void Planner::verify_results(const ReadingSet& history) const {
  for (const auto& [id, record] : finished_records_) {
    const pb::ScenarioRequest& request = record.request();
    pb::ScenarioResult result;
    result.ParseFromString(decompress_bytes(record.result()).value_or(""));
    const std::uint32_t replication_count =
        request.has_precision() ? std::max(result.scenario_runs_size(), 5)
                                : request.replication_count();
    const auto verify_runs = [&](const pb::ScenarioRequest& run_request,
                                 const auto& outcomes) {
      for (std::uint32_t run = 0; run < replication_count; ++run) {
        const std::uint64_t expected = compute_expected_digest(
            {get_cluster().get_model(), get_checker().get_switches(), history},
            run_request, request.seed() + run);
        const int index = static_cast<int>(run);
        if (index >= outcomes.size() || outcomes[index].digest() != expected) {
          throw Violation(
              "replication {} of scenario {} with changes={} differs from the "
              "sequential engine",
              run, request.id(), run_request.changes());
        }
      }
    };
    verify_runs(request, result.scenario_runs());
    if (!request.includes_baseline()) continue;
    pb::ScenarioRequest unchanged = request;
    unchanged.set_changes("[]");
    verify_runs(unchanged, result.baseline_runs());
  }
}

void Planner::perform_action() {
  if (remaining_submission_count_ > 0 && get_random().draw_one_in(4) &&
      get_checker().get_commit_point() >= kSimulationStart) {
    --remaining_submission_count_;
    submit_scenario();
  } else if (!unfinished_ids_.empty()) {
    poll_scenario(get_random().draw_element(unfinished_ids_));
  }
}

pb::ScenarioRequest Planner::draw_request() {
  Random& random = get_random();
  pb::ScenarioRequest request;
  request.set_fork_time(
      random.draw_uniform(kSimulationStart, get_checker().get_commit_point()));
  request.set_horizon(random.draw_uniform(2, 20) * kSecond);
  request.set_sample_interval(request.horizon() / (1 + random.draw_index(8)));
  request.set_seed(random.draw_index(1000));
  if (previous_request_ && !random.draw_one_in(3)) {
    // It can share, copy and extend the baselines of the previous request.
    request.set_fork_time(previous_request_->fork_time());
    request.set_seed(previous_request_->seed());
    request.set_sample_interval(
        std::min(previous_request_->sample_interval(), request.horizon()));
  }
  previous_request_ = request;
  request.set_replication_count(1 + random.draw_index(3));
  if (request.seed() % 8 == 0) {
    request.set_replication_count(10);
    request.mutable_precision()->set_kpi("job_count");
    request.mutable_precision()->set_half_width(0.5);
  }
  request.set_includes_baseline(!random.draw_one_in(3));
  request.set_changes(R"([{"object": "weld", "stop_for": "1s"}])");
  request.set_engine(random.draw_choice<pb::ScenarioRequest::Engine>(
      {pb::ScenarioRequest::AUTOMATIC, pb::ScenarioRequest::TIME_WARP}));
  if (random.draw_one_in(8))
    request.set_engine(pb::ScenarioRequest::SEQUENTIAL);
  if (request.engine() == pb::ScenarioRequest::TIME_WARP) {
    request.set_worker_count(2);
  } else if (random.draw_one_in(3)) {
    // As a request without "at" and "seed", which starts the ensemble.
    request.set_fork_time(get_checker().get_commit_point());
    request.set_allows_earlier_fork(true);
    request.clear_seed();
  }
  return request;
}

void Planner::submit_scenario() {
  const NodeIndex node = get_cluster().draw_node();
  get_cluster().send_request<pb::ScenarioRecord>(
      node,
      [&machine = get_cluster().get_machine(node), request = draw_request()](
          TwinService& twin, Callback<pb::ScenarioRecord> reply) {
        pb::ScenarioRequest validated = request;
        if (twin.get_statistics().commit_point >= request.fork_time()) {
          const pb::Genesis& genesis = twin.get_genesis();
          validated.set_revision(
              get_switch(genesis, find_version(genesis, request.fork_time()))
                  .revision());
        }
        machine.get_scenarios().submit_scenario(validated, std::move(reply));
      },
      [this, node](const absl::StatusOr<pb::ScenarioRecord>& record) {
        get_cluster().get_environment().write_trace(
            TraceLevel::kFaults, "node {} answers submit_scenario: {}", node,
            record.ok() ? record->request().id() : record.status().ToString());
        if (record.ok()) unfinished_ids_.push_back(record->request().id());
      });
}

void Planner::poll_scenario(const std::string& id) {
  const NodeIndex node = get_cluster().draw_node();
  get_cluster().send_request<pb::ScenarioRecord>(
      node,
      [&machine = get_cluster().get_machine(node), id](
          TwinService&, Callback<pb::ScenarioRecord> reply) {
        machine.get_scenarios().read_scenario(id, pb::ScenarioRead::RESULT,
                                              std::move(reply));
      },
      [this, node, id](const absl::StatusOr<pb::ScenarioRecord>& record) {
        if (absl::IsUnavailable(record.status()) ||
            (record.ok() &&
             record->state() == pb::ScenarioRecord::UNFINISHED)) {
          return;
        }
        if (!record.ok() || record->state() != pb::ScenarioRecord::DONE) {
          throw Violation(
              "node {} lost or failed the accepted scenario {}: {}", node, id,
              record.ok() ? record->error() : record.status().ToString());
        }
        std::erase(unfinished_ids_, id);
        if (!finished_records_.insert_or_assign(id, *record).second) return;
        restarted_run_count_ += record->execution().failed_attempt_count();
        differential_run_count_ += record->execution().differential_run_count();
      });
}

}  // namespace twinwarp::simulator
