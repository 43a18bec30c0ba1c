#include "node/node_process.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/signal_set.hpp>

#include "base/files.h"
#include "base/system_clock.h"
#include "cluster/timeouts.h"
#include "node/credentials.h"
#include "node/node_incarnation.h"
#include "node/operator_routes.h"
#include "node/resource_metrics.h"
#include "node/secrets.h"
#include "node/task_timer.h"
#include "node/upgrade_routes.h"
#include "replication/disk_health.h"

namespace twinwarp {
namespace {

// How long I/O handlers run before the twin gets to flush and simulate.
constexpr Duration kHandlerTimeSlice = kMillisecond;
constexpr std::chrono::seconds kReopenDelay(1);
// A killed predecessor holds the lock until the kernel has freed its memory.
constexpr int kDataLockTimeoutMs = 3000;

class NodeProcess {
 public:
  NodeProcess(const ClusterConfig& config, NodeIndex index,
              ProgramSwitch& program_switch)
      : config_(config),
        index_(index),
        program_switch_(program_switch),
        data_directory_(config.nodes[index].data_directory),
        signals_(io_context_, SIGTERM, SIGINT, SIGHUP),
        api_server_(get_api_options(), io_context_, clock_) {}

  absl::Status run() {
    TWINWARP_RETURN_IF_ERROR(load_tokens());
    TWINWARP_RETURN_IF_ERROR(load_expiry_times());
    if (!config_.tag_map_file.empty()) {
      TWINWARP_ASSIGN_OR_RETURN(TagMap tag_map,
                                load_tag_map(config_.tag_map_file));
      api_server_.set_tag_map(std::move(tag_map));
    }
    TWINWARP_RETURN_IF_ERROR(create_directories_durably(data_directory_));
    TWINWARP_ASSIGN_OR_RETURN(
        const FileDescriptor lock,
        lock_directory(data_directory_, kDataLockTimeoutMs));
    add_operator_routes(
        api_server_.get_router(), index_, create_zone_map(config_.list_zones()),
        [this] { return incarnation_ ? &incarnation_->get_twin() : nullptr; });
    add_upgrade_routes(api_server_.get_router(), io_context_, program_switch_,
                       config_, [this] {
                         return incarnation_
                                    ? incarnation_->get_twin().get_service()
                                    : nullptr;
                       });
    api_server_.add_metric_source(
        [this](MetricWriter& writer) { add_metrics(writer); });
    TWINWARP_RETURN_IF_ERROR(api_server_.start());
    await_signal();
    while (!is_stopping_) {
      const absl::Status failure = run_incarnation();
      const bool is_declared_lost = incarnation_->is_declared_lost();
      incarnation_.reset();
      if (is_declared_lost) TWINWARP_RETURN_IF_ERROR(set_database_aside());
      if (!failure.ok()) TWINWARP_RETURN_IF_ERROR(recover_from(failure));
    }
    spdlog::info("stopped");
    return absl::OkStatus();
  }

 private:
  ApiServerOptions get_api_options() {
    const NodeConfig& node = config_.nodes[index_];
    ApiServerOptions options{
        .host = node.http_listen_host,
        .port = node.http_address.port,
        .max_body_quota_bytes = config_.memory_budget_bytes / 3};
    if (!config_.credentials_directory) return options;
    const TlsFiles files =
        get_tls_files(*config_.credentials_directory, index_);
    options.certificate_file = files.certificate;
    options.private_key_file = files.private_key;
    options.find_token = [this](std::string_view secret) {
      return tokens_.find_token(compute_sha256(secret));
    };
    options.is_token_revoked = [this](std::string_view secret) {
      return tokens_.is_revoked(compute_sha256(secret));
    };
    return options;
  }

  absl::Status load_tokens() {
    if (const auto& directory = config_.credentials_directory) {
      TWINWARP_ASSIGN_OR_RETURN(TokenFile file, read_token_file(*directory));
      TWINWARP_ASSIGN_OR_RETURN(file.authority_id,
                                compute_authority_id(*directory));
      tokens_.set_file(std::move(file));
    }
    return absl::OkStatus();
  }

  absl::Status load_expiry_times() {
    if (!config_.credentials_directory) return absl::OkStatus();
    const TlsFiles files =
        get_tls_files(*config_.credentials_directory, index_);
    TWINWARP_ASSIGN_OR_RETURN(expiry_times_["authority"],
                              check_certificate_expiry(files.authority));
    TWINWARP_ASSIGN_OR_RETURN(expiry_times_["node"],
                              check_certificate_expiry(files.certificate));
    return absl::OkStatus();
  }

  void await_signal() {
    signals_.async_wait([this](const boost::system::error_code&, int signal) {
      if (signal != SIGHUP) {
        is_stopping_ = true;
        return io_context_.stop();
      }
      const absl::Status status = load_tokens();
      spdlog::log(status.ok() ? spdlog::level::info : spdlog::level::err,
                  "reloading the token hashes: {}", status.ToString());
      await_signal();
    });
  }

  // Returns OK when the process is stopping or its disk is declared lost.
  absl::Status run_incarnation() {
    incarnation_.emplace(config_, index_, io_context_, clock_, api_server_,
                         program_switch_,
                         config_.credentials_directory ? &tokens_ : nullptr);
    TWINWARP_RETURN_IF_ERROR(incarnation_->start(earlier_layout_));
    // Damage that an earlier incarnation found has been counted.
    if (incarnation_->is_salvaged() && !has_found_damage_)
      ++storage_failure_count_;
    has_found_damage_ = false;
    const absl::Status& failure = incarnation_->get_storage_failure();
    try {
      run_twin_while([&failure] { return failure.ok(); });
      if (absl::IsUnavailable(failure)) serve_cold_start();
    } catch (const StorageError& error) {
      if (failure.ok()) return absl::UnavailableError(error.what());
    }
    return failure;
  }

  void run_twin_while(absl::FunctionRef<bool()> may_run) {
    bool has_work = true;
    task_timer_.skip_interval();
    while (!is_stopping_ && may_run() && !incarnation_->is_declared_lost()) {
      if (!has_work) io_context_.run_one();
      const Time deadline = task_timer_.finish_task() + kHandlerTimeSlice;
      while (may_run() && io_context_.poll_one() != 0 &&
             task_timer_.finish_task() < deadline) {
      }
      has_work = may_run() && incarnation_->get_twin().run_pending_work();
      task_timer_.finish_task();
    }
  }

  // A cold start must read every copy of the register and of each tail. So a
  // node whose disk is too full for a write keeps answering until the cluster
  // commits. To the twin, the failed write is one that has not finished.
  void serve_cold_start() {
    TwinService* const service = incarnation_->get_twin().get_service();
    if (service == nullptr) return;
    const Time deadline = clock_.get_monotonic_time() + kRecoveryTimeout;
    const auto is_reading = std::make_shared<bool>(false);
    run_twin_while([&] {
      if (has_cluster_committed_ || !is_disk_full(incarnation_->get_space()))
        return false;
      if (!std::exchange(*is_reading, true)) {
        service->get_commit_point([this, is_reading](const auto& time) {
          has_cluster_committed_ |= time.ok();
          *is_reading = false;
        });
      }
      return clock_.get_monotonic_time() < deadline;
    });
  }

  absl::Status set_database_aside() const {
    const std::filesystem::path target =
        data_directory_ / fmt::format("lost-{}", clock_.get_wall_time());
    spdlog::warn("this node was declared lost: moving its database to {}",
                 target.string());
    return rename_durably(config_.nodes[index_].get_database_directory(),
                          target);
  }

  // Serves HTTP, with 503 for the twin, until the next attempt is due.
  absl::Status recover_from(const absl::Status& failure) {
    if (absl::IsAborted(failure)) {
      earlier_layout_ = DiskStorage::EarlierLayout::kConvert;
      return absl::OkStatus();
    }
    if (!absl::IsDataLoss(failure) && !absl::IsUnavailable(failure)) {
      return failure;
    }
    ++storage_failure_count_;
    has_found_damage_ = absl::IsDataLoss(failure);
    spdlog::error("storage failed, reopening: {}",
                  std::string(failure.message()));
    api_server_.set_detached_cause("this node's storage has failed: " +
                                   std::string(failure.message()));
    io_context_.run_for(kReopenDelay);
    api_server_.set_detached_cause("");
    return absl::OkStatus();
  }

  void add_metrics(MetricWriter& writer) {
    resource_metrics_.write_metrics(writer);
    writer.add_gauge("memory_budget_bytes", "The configured memory_budget.",
                     config_.memory_budget_bytes);
    writer.add_gauge(
        "longest_task_seconds",
        "CPU time of the protocol thread's longest task in the last one to two "
        "minutes, overestimated by at most 0.5 ms.",
        static_cast<double>(task_timer_.get_longest_duration()) / kSecond);
    writer.add_counter("storage_failures_total",
                       "Failed reads, writes and openings of the database.",
                       storage_failure_count_);
    for (const auto& [certificate, time] : expiry_times_) {
      writer.add_gauge("certificate_expiry_timestamp_seconds",
                       "Unix time at which a certificate in use expires.",
                       static_cast<double>(time) / kSecond,
                       {{"certificate", certificate}});
    }
    if (incarnation_) incarnation_->add_metrics(writer);
  }

  const ClusterConfig& config_;
  const NodeIndex index_;
  ProgramSwitch& program_switch_;
  const std::filesystem::path data_directory_;
  const SystemClock clock_;
  TaskTimer task_timer_{clock_};
  boost::asio::io_context io_context_{1};
  boost::asio::signal_set signals_;
  TokenTable tokens_;
  // Of the certificates that the process started with, by their metric label.
  std::map<std::string, Time> expiry_times_;
  ResourceMetrics resource_metrics_{data_directory_};
  ApiServer api_server_;
  // Has started whenever a handler runs.
  std::optional<NodeIncarnation> incarnation_;
  std::uint64_t storage_failure_count_ = 0;
  // A node first writes when a peer of its own release has answered.
  DiskStorage::EarlierLayout earlier_layout_ =
      DiskStorage::EarlierLayout::kKeepUntilWrite;
  bool has_found_damage_ = false;
  // Known only after a failed write; see serve_cold_start.
  bool has_cluster_committed_ = false;
  bool is_stopping_ = false;
};

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

absl::Status run_node(const ClusterConfig& config, NodeIndex index,
                      ProgramSwitch& program_switch) {
  TWINWARP_RETURN_IF_ERROR(check_node_index(config, index));
  raise_open_file_limit();
  // The failing system call reports these conditions.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  return NodeProcess(config, index, program_switch).run();
}

}  // namespace twinwarp
