#include "simulator/simulation.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <set>
#include <vector>

#include "cluster/settings.h"
#include "placement/placement.h"
#include "placement/zones.h"
#include "simulator/abandoned_request.h"
#include "simulator/copy_checker.h"
#include "simulator/data_loss.h"
#include "simulator/fault_injector.h"
#include "simulator/message_format.h"
#include "simulator/offline_check.h"
#include "simulator/planner.h"
#include "simulator/power_loss.h"
#include "simulator/reader.h"
#include "simulator/revision_applier.h"
#include "simulator/segment_archive.h"
#include "simulator/settings_changer.h"
#include "simulator/writers.h"
#include "simulator/zone_loss.h"

namespace twinwarp::simulator {
namespace {

// The time allowed for each step of recovery. It covers doubled quarantines.
constexpr Duration kLivenessTimeout = 60 * kSecond;
// The longest that a task on the protocol thread may take.
constexpr Duration kMaxEventCost = 5 * kMillisecond;
// P4's bound.
constexpr Duration kMaxHealthyLag = 2 * kSecond;

class Simulation {
 public:
  explicit Simulation(const SimulationOptions& options)
      : environment_(options.seed, options.trace_level),
        random_(environment_.get_random()),
        parameters_(options.has_zones
                        ? draw_zone_parameters(options.node_count, random_)
                        : draw_parameters(options.node_count, random_,
                                          options.profile)),
        model_(parameters_.uses_plant
                   ? create_plant_model(parameters_.lp_count, random_,
                                        parameters_.applies_revisions)
                   : create_token_model(parameters_.lp_count, random_,
                                        parameters_.applies_revisions)),
        cluster_(environment_, parameters_, model_),
        checker_(environment_, parameters_, model_),
        injector_(cluster_),
        reader_(cluster_, checker_),
        plain_writer_(cluster_, checker_),
        planner_(cluster_, checker_) {
    cluster_.get_network().set_observer([this](NodeIndex sender,
                                               NodeIndex receiver, Lane lane,
                                               std::string_view message) {
      observe_message(sender, receiver, lane, message);
    });
    checker_.set_commit_observer([this] { injector_.observe_commit(); });
    injector_.get_context().on_wrong_clock_source = [this] {
      checker_.allow_extrapolation_error();
    };
    cluster_.set_write_observer(
        std::bind_front(&CopyChecker::check_write, &copy_checker_));
  }

  ~Simulation() { cluster_.set_write_observer({}); }

  SimulationReport run_phases() {
    environment_.write_trace(TraceLevel::kFaults, "model={} {}", model_.name,
                             format_parameters(parameters_));
    cluster_.create_cluster();
    start_clients();
    wait_for_repair();
    // An overloaded cluster must keep its epoch.
    if (parameters_.applies_revisions &&
        parameters_.profile != Profile::kOverload) {
      revision_applier_.start_actions(
          random_.draw_log_uniform(100 * kMillisecond, kSecond));
    }
    if (parameters_.adopts_zones) run_zone_adoption();
    run_zone_loss();
    if (parameters_.profile == Profile::kFaultModel ||
        parameters_.profile == Profile::kIntactDisks) {
      if (parameters_.profile == Profile::kFaultModel &&
          random_.draw_one_in(5)) {
        run_cold_start();
      }
      if (random_.draw_one_in(8)) {
        if (!parameters_.uses_plant && random_.draw_one_in(8)) {
          run_unbalanced_catch_up();
        } else {
          run_downtime(random_.draw_uniform(2 * kSecond, 9 * kSecond));
        }
      }
      run_with_faults();
      run_zone_loss();
    } else if (parameters_.profile == Profile::kDrains) {
      run_with_drains();
    } else if (parameters_.profile == Profile::kOverload) {
      run_with_overload();
    } else {
      run_without_faults();
    }
    const Time end_time = finish_writers();
    const std::vector<Reading> history = read_history(end_time);
    read_switches();
    verify_corrected_sources(injector_.get_context());
    planner_.verify_results({history.begin(), history.end()});
    if (parameters_.exceeds_fault_model()) {
      exceed_fault_model();
      // No reading follows end_time, so all later answers can be checked too.
      checker_.verify_history(history, environment_.get_time());
    } else {
      checker_.verify_history(history, end_time);
    }
    report_.reading_count = history.size();
    report_.resend_count =
        std::ranges::count_if(history, &Value::is_resent, &Reading::value);
    return complete_report();
  }

 private:
  void observe_message(NodeIndex sender, NodeIndex receiver, Lane /*lane*/,
                       std::string_view message) {
    ++report_.message_count;
    if (environment_.is_tracing(TraceLevel::kMessages)) {
      for (const std::string& line : format_message(message)) {
        environment_.write_trace(TraceLevel::kMessages, "    {} -> {}: {}",
                                 sender, receiver, line);
      }
    }
    if (!injector_.is_injecting()) return;
    visit_message_types(message, [&](std::uint32_t type, std::size_t size) {
      injector_.observe_message(sender, receiver, type, size);
    });
  }

  void begin_phase(std::string_view name) {
    environment_.write_trace(TraceLevel::kFaults, "PHASE {}, commit_point={}",
                             name, format_offset(checker_.get_commit_point()));
  }

  void start_clients() {
    const auto draw_interval = [this] {
      return random_.draw_one_in(12)
                 ? 3 * kMillisecond
                 : random_.draw_log_uniform(15 * kMillisecond,
                                            80 * kMillisecond);
    };
    reader_.start_actions(draw_interval());
    plain_writer_.start_actions(draw_interval());
    if (parameters_.runs_scenarios) planner_.start_actions(2 * draw_interval());
    for (std::uint32_t id = random_.draw_index(3U); id > 0; --id) {
      sources_.push_back(
          std::make_unique<HoldingSource>(cluster_, checker_, id));
      sources_.back()->start_actions(draw_interval());
    }
  }

  void run_without_faults() {
    begin_phase("healthy");
    wait_for_commit(environment_.get_time());
    const std::uint64_t epoch = cluster_.find_newest_configuration().epoch();
    if (detect_lag(parameters_.fault_phase_duration)) {
      report_stall("P4: without any fault, the commit lag exceeded 2s");
    }
    check_offline_completeness(cluster_, checker_);
    revision_applier_.record_switches();
    const pb::Configuration& newest = cluster_.find_newest_configuration();
    const auto is_expected = [&](const pb::CommitPoint& end) {
      return end.epoch() < epoch ||
             std::ranges::count(checker_.get_switches(), end.time(),
                                &pb::VersionSwitch::time) > 0;
    };
    if (newest.epoch() != epoch &&
        (!parameters_.applies_revisions ||
         !std::ranges::all_of(newest.epoch_ends(), is_expected))) {
      report_stall("an epoch ended without a fault or a switch");
    }
  }

  void run_zone_adoption() {
    begin_phase("zone adoption");
    parameters_.adopts_zones = false;
    for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
      cluster_.get_machine(node).begin_outage(Machine::StopMode::kKill);
      environment_.run_for(random_.draw_log_uniform(kMillisecond, kSecond));
      cluster_.get_machine(node).end_outage();
      wait_for_repair();
    }
  }

  void run_zone_loss() {
    if (parameters_.zones.empty()) return;
    begin_phase("zone loss");
    copy_disks(injector_.get_context());
    wait_for_commit(environment_.get_time());
    bool is_survivable = false;
    wait_for_status("the loss of a zone did not become survivable",
                    [&](const pb::ClusterStatus& status) {
                      is_survivable =
                          status.has_zone_risk() && status.zone_risk().empty();
                      // Drains may leave only one zone.
                      return is_survivable || status.drained_nodes_size() > 1;
                    });
    if (!is_survivable) return;
    const Time loss_time = environment_.get_time();
    const ZoneLoss loss = begin_zone_loss(injector_.get_context());
    for (const auto& source : sources_) source->set_lost_nodes(loss.nodes);
    wait_for_commit(loss_time + 100 * kMillisecond);
    // Earlier faults may have lengthened the timeouts.
    if (const Duration lag = environment_.get_time() - loss_time;
        lag > kMaxHealthyLag && !loss.is_partial &&
        injector_.get_fault_count() == 0) {
      report_stall("a zone loss took the commit lag to " +
                   format_duration(lag));
    }
    environment_.run_for(random_.draw_index(2 * kSecond));
    wait_for_commit(environment_.get_time());
    if (const NodeIndex node =
            cluster_.find_newest_configuration().coordinator();
        node == find_tiebreaker(parameters_.zones)) {
      throw Violation("the tiebreaker, node {}, is the coordinator", node);
    }
    loss.end();
    injector_.wait_for_late_machines();
    wait_for_repair();
    for (const auto& source : sources_) source->set_lost_nodes({});
  }

  void run_with_drains() {
    begin_phase("drains");
    wait_for_commit(environment_.get_time());
    std::set<NodeIndex> drained_nodes;
    std::set<NodeIndex> pending_nodes;
    absl::Status outcome;
    const auto run_with_bounded_lag = [&](Duration duration) {
      if (detect_lag(duration)) {
        report_stall("P4: a drain took the commit lag past 2s");
      }
      if (!outcome.ok()) report_stall("a drain failed: " + outcome.ToString());
    };
    const auto toggle_drain = [&](NodeIndex node) {
      const bool is_drained = drained_nodes.erase(node) == 0;
      if (is_drained) drained_nodes.insert(node);
      pending_nodes.insert(node);
      cluster_.send_request<bool>(
          cluster_.draw_node(), create_drain_request(node, is_drained),
          [&, node](const absl::StatusOr<bool>& result) {
            pending_nodes.erase(node);
            outcome.Update(result.status());
          });
    };
    // Three nodes must remain.
    std::vector<NodeIndex> nodes(cluster_.get_node_count());
    std::iota(nodes.begin(), nodes.end(), 0);
    random_.shuffle_elements(nodes);
    nodes.resize(std::min<std::size_t>(nodes.size() - 3, 4));
    for (int count = 0; count < 8; ++count) {
      const NodeIndex node = random_.draw_element(nodes);
      if (!pending_nodes.contains(node)) toggle_drain(node);
      run_with_bounded_lag(
          random_.draw_log_uniform(50 * kMillisecond, 2 * kSecond));
    }
    do {
      run_with_bounded_lag(2 * kSecond);
    } while (!pending_nodes.empty());
  }

  void run_with_overload() {
    begin_phase("overload");
    wait_for_commit(environment_.get_time() + kSecond);
    const std::uint64_t epoch = cluster_.find_newest_configuration().epoch();
    std::int64_t event_count = 1;
    for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
      event_count = std::max(
          event_count, static_cast<std::int64_t>(cluster_.get_machine(node)
                                                     .get_total_statistics()
                                                     .committed_event_count));
    }
    const auto set_event_cost = [this](Duration cost) {
      environment_.write_trace(TraceLevel::kFaults, "event_cost={}",
                               format_duration(cost));
      for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
        cluster_.get_machine(node).set_event_cost(cost);
      }
    };
    // Committed events alone need 1 to 5 times the CPU of the busiest node.
    const Duration saturating_cost =
        (checker_.get_commit_point() - kSimulationStart) / event_count;
    set_event_cost(
        std::min(kMaxEventCost,
                 random_.draw_uniform(saturating_cost, 5 * saturating_cost)));
    for (int count = 0; count < 2; ++count) {
      const Time commit_point = checker_.get_commit_point();
      environment_.run_for(4 * kSecond);
      if (checker_.get_commit_point() == commit_point) {
        report_stall("commit stopped under overload");
      }
    }
    set_event_cost(kMicrosecond);
    wait_for_commit(environment_.get_time());
    if (cluster_.find_newest_configuration().epoch() != epoch) {
      report_stall("overload, or the catch-up after it, ended the epoch");
    }
  }

  // Runs for `duration`, or until the lag exceeds P4's bound.
  bool detect_lag(Duration duration) {
    return environment_.run_until(duration, [this] {
      return environment_.get_time() - checker_.get_commit_point() >
             kMaxHealthyLag;
    });
  }

  void run_with_faults() {
    begin_phase("faults");
    injector_.start_injection();
    if (parameters_.changes_settings) {
      settings_changer_.start_actions(2 * parameters_.mean_fault_interval);
    }
    environment_.run_for(parameters_.fault_phase_duration);
    record_offline_states(injector_.get_context(), checker_);
    // Otherwise few faults would strike while a stopped cluster resumes.
    if (random_.draw_one_in(2)) {
      injector_.wait_for_late_machines();
      environment_.run_for(random_.draw_index(kSecond / 2));
    }
    injector_.stop_injection();
    settings_changer_.stop_actions();
    if (parameters_.profile == Profile::kFaultModel && random_.draw_one_in(3)) {
      begin_phase("lasting faults");
      injector_.end_excess_clock_steps();
      injector_.supervise_coordinator_clock();
      wait_for_commit(environment_.get_time());
    }
    begin_phase("healing");
    injector_.end_all_faults();
    wait_for_repair();
    wait_until("an acknowledged settings change is not in effect on every node",
               [this] { return settings_changer_.have_nodes_converged(); });
  }

  // The faults that follow strike during the bulk steps of the catch-up.
  void run_downtime(Duration duration) {
    begin_phase("downtime");
    const FaultEnd restore_power =
        begin_total_power_loss(injector_.get_context(), 0);
    environment_.run_for(2 * parameters_.settings.segment_duration() +
                         duration);
    restore_power();
    injector_.wait_for_late_machines();
  }

  // One slow machine makes the coordinator move primaries to faster replicas.
  // The faults that follow strike before it has restored the placement.
  void run_unbalanced_catch_up() {
    wait_for_commit(environment_.get_time() + kSecond);
    const auto count_primary_lps = [this](NodeIndex node) {
      return list_primary_lps(cluster_.find_newest_configuration(), node)
          .size();
    };
    const NodeIndex node = get_primary(cluster_.find_newest_configuration(), 0);
    const std::size_t lp_count = count_primary_lps(node);
    Machine& machine = cluster_.get_machine(node);
    const auto event_count = static_cast<std::int64_t>(
        machine.get_total_statistics().committed_event_count);
    machine.set_event_cost(std::min(
        kMaxEventCost, (checker_.get_commit_point() - kSimulationStart) /
                           (2 * event_count + 1)));
    run_downtime(40 * kSecond);
    environment_.run_until(20 * kSecond,
                           [&] { return count_primary_lps(node) < lp_count; });
    machine.set_event_cost(kMicrosecond);
  }

  // Machines stay away after a power loss until the status names them.
  void run_cold_start() {
    begin_phase("cold start");
    wait_for_commit(environment_.get_time());
    copy_disks(injector_.get_context());
    environment_.run_for(random_.draw_index(kSecond / 2));
    std::map<NodeIndex, FaultEnd> absences =
        run_power_loss_with_absent_machines(injector_.get_context());
    const Time power_time = environment_.get_time();
    // A cluster that guesses after a timeout does so meanwhile.
    environment_.run_for(
        random_.draw_index(4 * parameters_.settings.grace_period()));
    injector_.get_operator().supervise_absences(std::move(absences));
    wait_until(
        "a stopped cluster did not name absent nodes, or did not resume with "
        "those that it had named",
        [&] { return checker_.get_commit_point() > power_time; });
    injector_.get_operator().end_absences();
    wait_for_repair();
  }

  // Returns a committed time at or after every acknowledged reading.
  Time finish_writers() {
    begin_phase("finishing");
    plain_writer_.stop_actions();
    revision_applier_.stop_actions();
    planner_.stop_submissions();
    for (const auto& source : sources_) source->stop_readings();
    wait_until("a holding source's readings were not acknowledged", [this] {
      return std::none_of(sources_.begin(), sources_.end(),
                          [](const auto& source) {
                            return source->has_unacknowledged_readings();
                          });
    });
    if (!sources_.empty() && random_.draw_one_in(4)) {
      sources_.front()->close_source();
    } else if (!sources_.empty() && random_.draw_one_in(16)) {
      sources_.front()->abandon_source();
    }
    // The end of a hold logs outage readings, which the result must include.
    if (parameters_.exceeds_fault_model()) {
      wait_for_commit(environment_.get_time());
      wait_for_commit(environment_.get_time() + checker_.get_clock_error());
    }
    wait_until("a scenario did not finish",
               [this] { return !planner_.has_unfinished_scenarios(); });
    wait_for_commit(
        std::max({environment_.get_time(), plain_writer_.get_last_time(),
                  checker_.stop_recording_resends()}));
    wait_until("the commit lag did not return below 2s", [this] {
      return environment_.get_time() - checker_.get_commit_point() <
             kMaxHealthyLag;
    });
    return checker_.get_commit_point();
  }

  // Reads the states at `end_time`, and returns the readings through it.
  std::vector<Reading> read_history(Time end_time) {
    if (parameters_.has_retention()) return read_expiring_history(end_time);
    run_query({kSummaryFunction, "", end_time, end_time});
    return decode_records<Reading>(
        run_query({kReadingsFunction, "", kSimulationStart, end_time}));
  }

  pb::Genesis read_genesis() {
    const auto genesis = cluster_.wait_for_result<pb::Genesis>(kLivenessTimeout,
                                                               request_genesis);
    if (!genesis.ok() || get_newest_model_version(*genesis) !=
                             cluster_.get_installed_version()) {
      report_stall("the cluster did not switch to the installed model version");
    }
    return *genesis;
  }

  void read_switches() {
    report_.version_switch_count =
        get_newest_model_version(read_genesis()) - model_.partitioned.version;
    wait_until("a node did not learn a switch",
               [this] { return revision_applier_.record_switches(); });
    revision_applier_.verify_replies();
    report_.revision_count = get_newest_switch(read_genesis()).revision();
  }

  // The answers of the reader are checked against the result.
  std::vector<Reading> read_expiring_history(Time end_time) {
    const auto result = cluster_.wait_for_result<HistoryResult>(
        kLivenessTimeout,
        [](TwinService& service, Callback<HistoryResult> done) {
          const pb::Settings& settings = service.get_genesis().settings();
          const Time time =
              std::max(service.get_statistics().commit_point, kSimulationStart);
          service.query_history(
              {kReadingsFunction, "",
               std::max(kSimulationStart, get_retention_floor(settings, time)),
               time},
              std::move(done));
        });
    if (!result.ok()) {
      report_stall("P1: the retained history is unreadable: " +
                   result.status().ToString());
    }
    // Until then, the last segments may not have been sealed.
    const LpIndex lp_count = model_.partitioned.lp_count;
    const SegmentLayout layout =
        create_segment_layout(read_genesis(), lp_count);
    Time seal_time = end_time;
    for (LpIndex lp = 0; lp < lp_count; ++lp) {
      seal_time = std::max(
          seal_time, layout.get_end_time(layout.find_segment(lp, end_time)));
    }
    wait_for_commit(seal_time + kSecond / 2);
    environment_.run_for(kSecond / 2);
    return list_archived_readings(cluster_, end_time);
  }

  HistoryResult run_query(const HistoryQuery& query) {
    const auto invocation = checker_.begin_invocation(0);
    const auto result = cluster_.wait_for_result(kLivenessTimeout,
                                                 create_history_request(query));
    if (!result.ok()) {
      report_stall("P1: history is unreadable: " + result.status().ToString());
    }
    checker_.record_query(invocation, query, result);
    return *result;
  }

  // The cluster must stop and say why. The readers check its answers.
  void exceed_fault_model() {
    begin_phase("beyond the fault model");
    const Time commit_point = checker_.get_commit_point();
    const DataLoss loss = begin_data_loss(cluster_);
    for (NodeIndex node = 0; parameters_.profile == Profile::kOldControlDisks &&
                             node < get_voter_count(cluster_.get_node_count());
         ++node) {
      copy_checker_.record_old_register(cluster_.get_machine(node).get_disk(),
                                        commit_point);
    }
    const Time loss_time = environment_.get_time();
    copy_checker_.allow_last_deletions(loss_time + kSecond);
    environment_.run_for(random_.draw_log_uniform(kMillisecond, kSecond));
    loss.end();
    environment_.run_for(2 * parameters_.settings.grace_period() + kSecond);

    if (checker_.get_commit_point() > loss_time + checker_.get_clock_error()) {
      report_stall("commit continued although data was lost");
    }
    wait_for_status("the status did not name what is lost",
                    [&](const pb::ClusterStatus& status) {
                      return !status.healthy() &&
                             status.holding_commit().find(
                                 loss.expected_cause) != std::string::npos;
                    });
  }

  void wait_for_commit(Time time) {
    wait_until("the commit point did not reach " + format_offset(time),
               [&] { return checker_.get_commit_point() >= time; });
  }

  void wait_for_repair() {
    wait_for_status(
        "a machine was not repaired", [this](const pb::ClusterStatus& status) {
          for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
            if (!is_machine_repaired(cluster_, node, status)) {
              return false;
            }
          }
          return true;
        });
  }

  void wait_for_status(
      const std::string& failure,
      absl::FunctionRef<bool(const pb::ClusterStatus&)> is_expected) {
    const Time deadline = environment_.get_time() + kLivenessTimeout;
    while (true) {
      const auto status = cluster_.wait_for_result<pb::ClusterStatus>(
          3 * kSecond, request_status);
      if (status.ok() && is_expected(*status)) return;
      if (environment_.get_time() > deadline) report_stall(failure);
      environment_.run_for(30 * kMillisecond);
    }
  }

  void wait_until(const std::string& failure,
                  absl::FunctionRef<bool()> is_done) {
    if (!environment_.run_until(kLivenessTimeout, is_done)) {
      report_stall(failure);
    }
  }

  [[noreturn]] void report_stall(const std::string& failure) {
    const auto status = cluster_.wait_for_result<pb::ClusterStatus>(
        5 * kSecond, request_status);
    throw Violation(
        "liveness: {}; time={} commit_point={} {}", failure,
        format_offset(environment_.get_time()),
        format_offset(checker_.get_commit_point()),
        status.ok() ? format_status(*status) : status.status().ToString());
  }

  SimulationReport complete_report() {
    report_.fingerprint = environment_.get_fingerprint();
    report_.simulated_duration = environment_.get_time() - kSimulationStart;
    report_.scenario_count = planner_.get_result_count();
    report_.restarted_run_count = planner_.get_restarted_run_count();
    report_.differential_run_count = planner_.get_differential_run_count();
    report_.declaration_count =
        injector_.get_operator().get_declaration_count();
    report_.settings_change_count = settings_changer_.get_change_count();
    report_.fault_count = injector_.get_fault_count();
    for (NodeIndex node = 0; node < cluster_.get_node_count(); ++node) {
      const NodeStatistics statistics =
          cluster_.get_machine(node).get_total_statistics();
      report_.bulk_step_count += statistics.bulk_step_count;
      report_.compacted_segment_count = copy_checker_.get_compacted_count();
      report_.rolled_back_count += statistics.rolled_back_count;
      report_.remote_anti_message_count += statistics.remote_anti_message_count;
    }
    return report_;
  }

  Environment environment_;
  Random& random_;
  Parameters parameters_;
  TestModel model_;
  SimulatedCluster cluster_;
  InvariantChecker checker_;
  CopyChecker copy_checker_{cluster_, checker_};
  FaultInjector injector_;
  Reader reader_;
  PlainWriter plain_writer_;
  Planner planner_;
  SettingsChanger settings_changer_{cluster_, checker_};
  RevisionApplier revision_applier_{cluster_, checker_};
  std::vector<std::unique_ptr<HoldingSource>> sources_;
  SimulationReport report_;
};

}  // namespace

SimulationReport run_simulation(const SimulationOptions& options) {
  return Simulation(options).run_phases();
}

}  // namespace twinwarp::simulator
