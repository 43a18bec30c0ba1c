#include "node/node_incarnation.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <boost/asio/post.hpp>

#include "api/query/late_routes.h"
#include "api/scenario/scenario_routes.h"
#include "base/core_count.h"
#include "model/model_version.h"
#include "node/allocator.h"
#include "node/backup_routes.h"
#include "node/credentials.h"
#include "node/genesis.h"
#include "node/secrets.h"
#include "node/wire_version.h"
#include "placement/zones.h"

namespace twinwarp {
namespace {

void run_in_background(WorkerPool& pool, std::function<void()> work,
                       std::function<void()> done) {
  // Below the protocol thread, and above what-ifs.
  constexpr int kBackgroundNiceness = 10;
  pool.run_task(
      [work = std::move(work)] {
        setpriority(PRIO_PROCESS, gettid(), kBackgroundNiceness);
        work();
        return true;
      },
      [done = std::move(done)](bool) { done(); });
}

}  // namespace

NodeIncarnation::NodeIncarnation(const ClusterConfig& config, NodeIndex index,
                                 boost::asio::io_context& io_context,
                                 const Clock& clock, ApiServer& api_server,
                                 ProgramSwitch& program_switch,
                                 TokenTable* tokens)
    : config_(config),
      index_(index),
      io_context_(io_context),
      clock_(clock),
      api_server_(api_server),
      program_switch_(program_switch),
      tokens_(tokens),
      incarnation_(generate_random_id()),
      executor_(config.scenario_thread_count),
      completion_descriptor_(io_context,
                             dup(executor_.get_completion_descriptor())),
      tick_timer_(io_context) {}

NodeIncarnation::~NodeIncarnation() { api_server_.detach_service(); }

TcpNetworkOptions NodeIncarnation::get_network_options() const {
  TcpNetworkOptions options{
      .index = index_,
      .listen_host = config_.nodes[index_].listen_host,
      .format_version = get_wire_version(),
      .model_version = get_program_model_version(),
      .token = config_.cluster_token,
      .upgrade_id = program_switch_.get_upgrade_id(),
      .on_upgrade_id =
          std::bind_front(&ProgramSwitch::switch_program, &program_switch_),
      .on_other_release = [this] { program_switch_.record_other_release(); },
      .queue_limit_bytes = config_.memory_budget_bytes / 4};
  for (const NodeConfig& node : config_.nodes) {
    options.addresses.push_back(format_host_port(node.address));
  }
  if (config_.credentials_directory) {
    options.tls = get_tls_files(*config_.credentials_directory, index_);
  }
  return options;
}

absl::Status NodeIncarnation::start(DiskStorage::EarlierLayout earlier_layout) {
  const auto directory = config_.nodes[index_].get_database_directory();
  TWINWARP_ASSIGN_OR_RETURN(
      storage_, DiskStorage::open(
                    directory,
                    [this](auto function) {
                      boost::asio::post(io_context_, std::move(function));
                    },
                    earlier_layout));
  TWINWARP_ASSIGN_OR_RETURN(
      network_, TcpNetwork::create(io_context_, get_network_options()));
  twin_.emplace(
      TwinNodeOptions{
          .index = index_,
          .node_count = static_cast<std::uint32_t>(config_.nodes.size()),
          .incarnation = incarnation_,
          .address = format_host_port(config_.nodes[index_].address),
          .url = config_.nodes[index_].url,
          .zone = config_.nodes[index_].zone,
          .is_tiebreaker = find_tiebreaker(config_.list_zones()) == index_,
          .configured_zones = config_.list_zones(),
          .core_count = count_usable_cores(),
          .memory_budget_bytes = config_.memory_budget_bytes,
          .has_unbounded_optimism = config_.has_unbounded_optimism,
          .model_loader = {std::bind_front(load_node_model, config_.slow_lp),
                           std::bind_front(run_in_background,
                                           std::ref(loader_pool_)),
                           get_program_model_version()},
          .on_service_created =
              [this](TwinService& service) { attach_service(service); },
          .on_declared_lost = [this] { is_declared_lost_ = true; },
          .is_token_revoked =
              [this](const std::string& id) {
                return tokens_ != nullptr && tokens_->has_revoked_prefix(id);
              }},
      clock_, *network_, *storage_);
  network_->set_handler(*twin_);
  try {
    table_store_.emplace(*storage_);
    if (tokens_ != nullptr) feed_token_table(*table_store_, *tokens_);
    TWINWARP_RETURN_IF_ERROR(twin_->start());
  } catch (const StorageError& error) {
    TWINWARP_RETURN_IF_ERROR(get_storage_failure());
    return absl::DataLossError(error.what());
  }
  schedule_tick();
  await_completions();
  spdlog::info("started: incarnation={:016x} url={}", incarnation_,
               config_.nodes[index_].url);
  return absl::OkStatus();
}

void NodeIncarnation::attach_service(TwinService& service) {
  // The loaded plant keeps its huge pages. The first access to a new one can
  // stall a virtual machine for tens of milliseconds; see
  // journal/what-if-duty.md.
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  limit_thread_caches(config_.memory_budget_bytes / 16);
  scenarios_.emplace(
      ScenarioOptions{.incarnation = incarnation_,
                      .memory_budget_bytes = config_.memory_budget_bytes / 2,
                      .forecast_horizon = config_.forecast_horizon,
                      .baseline_threshold = config_.baseline_threshold},
      service, clock_, *storage_, executor_);
  late_archive_.emplace(
      service, clock_, *storage_,
      std::bind_front(run_in_background, std::ref(archive_pool_)));
  table_.emplace(service, clock_, *table_store_);
  access_.emplace(service, clock_, *table_, *storage_, tokens_, incarnation_);
  ApiContext& context = api_server_.attach_service(service, *access_);
  add_backup_routes(context);
  add_late_routes(context, *late_archive_);
  add_scenario_routes(context, *scenarios_);
}

void NodeIncarnation::schedule_tick() {
  tick_timer_.expires_after(std::chrono::nanoseconds(TwinNode::kTickInterval));
  tick_timer_.async_wait(lifetime_.guard_callback([this](auto) {
    schedule_tick();
    // Ingest that takes two thirds of the machine needs the rest for its peaks.
    constexpr double kDutyUnderHeavyIngest = 0.15;
    executor_.limit_duty(storage_->is_pacing() ? kDutyUnderHeavyIngest : 1);
    executor_.record_tick(TwinNode::kTickInterval);
    if (TwinService* service = twin_->get_service()) {
      MemoryAccount& memory = service->get_memory_account();
      memory.set_usage(MemoryConsumer::kSendQueues,
                       network_->get_total_queued_bytes());
      memory.set_usage(MemoryConsumer::kHttpBodies,
                       api_server_.get_body_bytes());
      // Unless the tails need them, the next what-if reuses the free pages.
      constexpr std::size_t kReleasedBytesPerTick = 256 << 10;
      const std::size_t budget_bytes = config_.memory_budget_bytes;
      const bool has_large_tails =
          memory
              .get_usages()[static_cast<std::size_t>(MemoryConsumer::kTails)] >
          budget_bytes / 8;
      release_free_pages(
          kReleasedBytesPerTick,
          budget_bytes / (has_large_tails || storage_->is_pacing() ? 16 : 2));
      // The models on both sides of an edit come on top of the budget. Its last
      // quarter is for the allocations between two ticks.
      constexpr std::size_t kModelBytesPerObject = 2 << 10;
      memory.set_heap_pressure(trim_heap(
          budget_bytes / 4 * 3 +
          service->get_model().object_lps.size() * kModelBytesPerObject));
    }
    twin_->tick();
    if (scenarios_) scenarios_->tick();
    if (late_archive_) late_archive_->tick();
    if (table_) table_->tick();
  }));
}

void NodeIncarnation::await_completions() {
  completion_descriptor_.async_wait(
      boost::asio::posix::descriptor_base::wait_read,
      lifetime_.guard_callback([this](auto) {
        executor_.run_completions();
        await_completions();
      }));
}

void NodeIncarnation::add_metrics(MetricWriter& writer) {
  writer.add_gauge("scenario_duty_ratio",
                   "The share of time for which a what-if thread may run.",
                   executor_.get_duty());
  const ThreadExecutor::Times& times = executor_.get_times();
  for (const auto& [state, duration] :
       {std::pair{"running", times.running.load()},
        {"preempted", times.preempted.load()},
        {"paused", times.paused.load()}}) {
    writer.add_counter("scenario_thread_seconds_total",
                       "The time for which what-if threads had a task.",
                       static_cast<double>(duration) / kSecond,
                       {{"state", state}});
  }
  writer.add_gauge("free_heap_bytes", "Resident memory that is not allocated.",
                   static_cast<double>(get_free_heap_bytes()));
  writer.add_gauge("peer_connections", "Open connections with other nodes.",
                   network_->get_connection_count());
}

}  // namespace twinwarp
