#include "simulator/seed_runner.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <map>

#include "base/check.h"

namespace twinwarp::simulator {
namespace {

struct Child {
  std::uint64_t seed;
  int report_descriptor;
};

[[noreturn]] void run_child(const SimulationOptions& options,
                            std::uint32_t cpu_limit_seconds,
                            int report_descriptor) {
  const rlimit cpu_limit{cpu_limit_seconds, cpu_limit_seconds + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  try {
    const SimulationReport report = run_simulation(options);
    TWINWARP_CHECK(write(report_descriptor, &report, sizeof(report)) ==
                   sizeof(report));
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print("seed {} failed: {}\n", options.seed, error.what());
    std::fflush(stdout);
    _exit(1);
  }
}

class SeedRunner {
 public:
  explicit SeedRunner(const SeedRunOptions& options) : options_(options) {}

  bool run_all_seeds() {
    for (std::uint64_t index = 0; index < options_.seed_count &&
                                  failure_count_ < options_.max_failure_count;
         ++index) {
      start_child(options_.simulation.seed + index);
      if (children_.size() >= options_.job_count) wait_for_child();
    }
    while (!children_.empty()) wait_for_child();
    print_summary();
    return failure_count_ == 0;
  }

 private:
  void start_child(std::uint64_t seed) {
    std::array<int, 2> descriptors{};
    TWINWARP_CHECK(pipe(descriptors.data()) == 0);
    std::fflush(stdout);
    const pid_t process = fork();
    TWINWARP_CHECK(process >= 0);
    if (process == 0) {
      SimulationOptions simulation = options_.simulation;
      simulation.seed = seed;
      run_child(simulation, options_.cpu_limit_seconds, descriptors[1]);
    }
    close(descriptors[1]);
    children_[process] = {seed, descriptors[0]};
  }

  void wait_for_child() {
    int status = 0;
    rusage usage{};
    const Child child = children_.extract(wait3(&status, 0, &usage)).mapped();
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      cpu_time_ += time.tv_sec * kSecond + time.tv_usec * kMicrosecond;
    }
    SimulationReport report;
    if (read(child.report_descriptor, &report, sizeof(report)) ==
        sizeof(report)) {
      add_report(report);
    } else {
      ++failure_count_;
    }
    close(child.report_descriptor);
    if (WIFSIGNALED(status)) {
      fmt::print("seed {} failed: {}\n", child.seed,
                 strsignal(WTERMSIG(status)));
    }
  }

  void add_report(const SimulationReport& report) {
    ++pass_count_;
    total_.fingerprint += report.fingerprint;
    total_.simulated_duration += report.simulated_duration;
    total_.fault_count += report.fault_count;
    total_.declaration_count += report.declaration_count;
    total_.message_count += report.message_count;
    total_.reading_count += report.reading_count;
    total_.bulk_step_count += report.bulk_step_count;
    total_.compacted_segment_count += report.compacted_segment_count;
    total_.rolled_back_count += report.rolled_back_count;
    total_.remote_anti_message_count += report.remote_anti_message_count;
    total_.scenario_count += report.scenario_count;
    total_.restarted_run_count += report.restarted_run_count;
    total_.differential_run_count += report.differential_run_count;
    total_.version_switch_count += report.version_switch_count;
    total_.revision_count += report.revision_count;
    total_.resend_count += report.resend_count;
    total_.settings_change_count += report.settings_change_count;
  }

  void print_summary() const {
    fmt::print(
        "first_seed={} passed={} failed={} cpu_seconds={:.1f} "
        "simulated_seconds={} faults={} declarations={} messages={} "
        "readings={} bulk_steps={} compacted_segments={} "
        "rolled_back_events={} remote_anti_messages={} scenarios={} "
        "restarted_runs={} differential_runs={} version_switches={} "
        "revisions={} resends={} "
        "settings_changes={} "
        "fingerprint={:016x}\n",
        options_.simulation.seed, pass_count_, failure_count_,
        static_cast<double>(cpu_time_) / kSecond,
        total_.simulated_duration / kSecond, total_.fault_count,
        total_.declaration_count, total_.message_count, total_.reading_count,
        total_.bulk_step_count, total_.compacted_segment_count,
        total_.rolled_back_count, total_.remote_anti_message_count,
        total_.scenario_count, total_.restarted_run_count,
        total_.differential_run_count, total_.version_switch_count,
        total_.revision_count, total_.resend_count,
        total_.settings_change_count, total_.fingerprint);
  }

  const SeedRunOptions& options_;
  std::map<pid_t, Child> children_;
  std::uint64_t pass_count_ = 0;
  std::uint64_t failure_count_ = 0;
  Duration cpu_time_ = 0;
  SimulationReport total_;
};

}  // namespace

bool run_seeds(const SeedRunOptions& options) {
  return SeedRunner(options).run_all_seeds();
}

}  // namespace twinwarp::simulator
