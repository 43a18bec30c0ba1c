#include "cli/phold_processes.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <chrono>
#include <csignal>
#include <random>

#include "base/record_codec.h"
#include "base/system_clock.h"
#include "cli/command.h"
#include "scenario/run/distributed_worker.h"
#include "transport/port_reservation.h"
#include "transport/tcp_network.h"

namespace twinwarp {
namespace {

struct SubtreeResult {
  std::uint64_t digest = 0;
  TimeWarpStatistics statistics;
};

SubtreeResult decode_result(std::string_view encoded) {
  return remove_trailer<SubtreeResult>(encoded).value();
}

class PholdProgram : public WorkerProgram {
 public:
  explicit PholdProgram(std::unique_ptr<TimeWarpEngine> engine)
      : engine_(std::move(engine)) {}

  std::unique_ptr<TimeWarpEngine> create_engine() override {
    return std::move(engine_);
  }

  void record_sample(const TimeWarpEngine& engine) override {
    result_ = {compute_digest(engine.take_snapshot()), engine.get_statistics()};
  }

  std::string merge_results(std::vector<std::string> child_results) override {
    for (const std::string& encoded : child_results) {
      const SubtreeResult child = decode_result(encoded);
      result_.digest += child.digest;
      result_.statistics.merge(child.statistics);
    }
    std::string encoded;
    append_record(encoded, result_);
    return encoded;
  }

 private:
  std::unique_ptr<TimeWarpEngine> engine_;
  SubtreeResult result_;
};

// Connects one DistributedWorker to TCP.
class WorkerProcess : public NetworkHandler {
 public:
  WorkerProcess(const DistributedRunPlan& plan,
                const TcpNetworkOptions& options)
      : network_(get_or_throw(TcpNetwork::create(io_context_, options))),
        worker_(
            plan, options.index, executor_, clock_,
            [this](WorkerIndex receiver, std::string message) {
              network_->send_message(receiver, Lane::kScenario,
                                     std::move(message));
            },
            [this](absl::StatusOr<std::string> result) {
              result_ = get_or_throw(std::move(result));
            }) {
    network_->set_handler(*this);
  }

  void handle_message(NodeIndex sender, Lane /*lane*/,
                      std::string_view message) override {
    worker_.handle_message(sender, message);
  }

  void handle_link_failure(NodeIndex peer, Lane /*lane*/) override {
    throw CommandError(fmt::format("the link to process {} failed", peer));
  }

  SubtreeResult run_worker(std::unique_ptr<TimeWarpEngine> engine) {
    worker_.start(std::make_shared<PholdProgram>(std::move(engine)));
    while (!result_) {
      const bool has_work = executor_.run_pending_work();
      if (!has_work && !result_) io_context_.run_one();
      io_context_.poll();
    }
    return decode_result(*result_);
  }

  // Keeps the connections open until the process is killed.
  void serve_connections() { io_context_.run(); }

 private:
  boost::asio::io_context io_context_{1};
  InlineExecutor executor_;
  SystemClock clock_;
  std::unique_ptr<TcpNetwork> network_;
  DistributedWorker worker_;
  std::optional<std::string> result_;
};

// Kills its processes on destruction.
class ChildProcesses {
 public:
  ~ChildProcesses() {
    for (const pid_t child : children_) kill(child, SIGKILL);
    for (const pid_t child : children_) waitpid(child, nullptr, 0);
  }

  // Runs `function` in a new process, and returns when that has stopped itself
  // with SIGSTOP.
  void start_process(const std::function<void()>& function) {
    const pid_t child = fork();
    if (child < 0) throw CommandError("fork failed");
    if (child == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      try {
        function();
      } catch (const std::exception& error) {
        fmt::print(stderr, "twinwarp: {}\n", error.what());
      }
      _exit(1);
    }
    int status = 0;
    if (waitpid(child, &status, WUNTRACED) != child || !WIFSTOPPED(status)) {
      throw CommandError("a worker process exited during start-up");
    }
    children_.push_back(child);
  }

  void resume_processes() const {
    for (const pid_t child : children_) kill(child, SIGCONT);
  }

 private:
  std::vector<pid_t> children_;
};

}  // namespace

PholdResult run_phold_processes(const PholdModel& model, Time end_time,
                                WorkerIndex process_count,
                                const TimeWarpOptions& options) {
  std::random_device entropy;
  TcpNetworkOptions network_options{
      .token = fmt::format("{:x}{:x}", entropy(), entropy())};
  std::vector<PortReservation> ports;
  for (WorkerIndex worker = 0; worker < process_count; ++worker) {
    ports.push_back(get_or_throw(PortReservation::reserve_free_port()));
    network_options.addresses.push_back(
        fmt::format("127.0.0.1:{}", ports.back().get_port()));
  }
  const DistributedRunPlan plan{.worker_count = process_count,
                                .sample_times = {end_time}};
  const auto owners = std::make_shared<const std::vector<WorkerIndex>>(
      model.partition_objects(process_count));
  std::vector<Snapshot> parts =
      split_snapshot(create_initial_snapshot(model, 0), *owners, process_count);
  const auto create_engine = [&](WorkerIndex self) {
    return std::make_unique<TimeWarpEngine>(model, std::move(parts[self]),
                                            owners, self, options);
  };

  std::optional<WorkerProcess> process;
  // Destroyed first, so that no child sees this process's connections close.
  ChildProcesses children;
  for (WorkerIndex self = 1; self < process_count; ++self) {
    children.start_process([&] {
      network_options.index = self;
      process.emplace(plan, network_options);
      auto engine = create_engine(self);
      raise(SIGSTOP);
      process->run_worker(std::move(engine));
      process->serve_connections();
    });
  }
  process.emplace(plan, network_options);
  auto engine = create_engine(0);
  const auto start_time = std::chrono::steady_clock::now();
  children.resume_processes();
  const SubtreeResult result = process->run_worker(std::move(engine));
  const std::chrono::duration<double> elapsed =
      std::chrono::steady_clock::now() - start_time;
  return {result.digest, result.statistics, elapsed.count()};
}

}  // namespace twinwarp
