#include "scenario/scheduler/run_monitor.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "scenario/membership.h"
#include "scenario/run/run_host.h"

namespace twinwarp {
namespace {

constexpr Duration kPollTimeout = 2 * kSecond;
// A run without progress is assumed to need this many times as long as it has
// stalled. Loading a fork takes up to a quarter of a run.
constexpr Duration kStallFactor = 4;
// New runs avoid a starved node for this long.
constexpr Duration kStarvationMemory = kMinute;

}  // namespace

RunMonitor::RunMonitor(ScenarioContext& context,
                       pb::RunSpecification specification,
                       Duration stall_timeout, Duration block_timeout)
    : context_(context),
      specification_(std::move(specification)),
      nodes_(specification_.nodes().begin(), specification_.nodes().end()),
      run_id_(context.generate_id()),
      stall_timeout_(stall_timeout),
      block_timeout_(block_timeout),
      start_time_(context.get_monotonic_time()),
      last_progress_time_(start_time_) {
  for (const NodeIndex node : nodes_) {
    incarnations_.push_back(
        get_active_incarnation(context.twin.get_configuration(), node));
    if (context.is_known_starved(node)) unavoidable_nodes_.insert(node);
  }
  pb::RunPoll poll;
  poll.set_run_id(run_id_);
  *poll.mutable_specification() = specification_;
  if (nodes_.size() == 1 && !specification_.has_query() &&
      (!specification_.has_baseline_use() ||
       specification_.baseline_use().is_recorded())) {
    for (const NodeIndex source : context.fork_relays.add_node(
             specification_.request().fork_time(), nodes_[0], start_time_)) {
      poll.mutable_specification()->add_fork_sources(source);
    }
  }
  send_poll(poll);
}

RunMonitor::~RunMonitor() {
  spdlog::log(
      nodes_.size() > 1 && !specification_.has_query() ? spdlog::level::info
                                                       : spdlog::level::debug,
      "run ended: id={} seed={} node={} workers={} differential={} copied={} "
      "progress={:.2f} start_ms={} total_ms={}",
      specification_.request().id(), specification_.request().seed(),
      nodes_.front(), nodes_.size(), status_.is_differential(),
      specification_.baseline_use().has_source_node(), status_.progress(),
      std::max<Duration>(first_progress_time_ - start_time_, 0) / kMillisecond,
      get_age() / kMillisecond);
  if (!status_.has_result()) {
    for (const auto& [node, time] : starvation_times_) {
      context_.starvation_end_times[node] =
          context_.get_monotonic_time() + kStarvationMemory;
    }
  }
  context_.is_dispatch_due = true;
  if (context_.is_handing_over && !specification_.result_key().empty()) return;
  pb::RunPoll poll;
  poll.set_run_id(run_id_);
  poll.set_aborts(true);
  send_poll(poll);
}

void RunMonitor::tick() {
  check_members();
  if (!has_outcome()) check_blocking_workers();
  if (status_.has_failure()) return;
  if (!status_.has_result() &&
      context_.get_monotonic_time() - last_progress_time_ > stall_timeout_) {
    return fail_attempt(fmt::format("the run made no progress for {}",
                                    format_duration(stall_timeout_)),
                        nodes_.front());
  }
  if (is_polling_) return;
  pb::RunPoll poll;
  poll.set_run_id(run_id_);
  send_poll(poll);
}

std::optional<Duration> RunMonitor::estimate_remaining_duration() const {
  const Duration stall = context_.get_monotonic_time() - last_progress_time_;
  if (nodes_.size() == 1 && stall >= kSecond) return kStallFactor * stall;
  const Duration observed = last_progress_time_ - first_progress_time_;
  if (first_progress_ == 0 || observed < kSecond ||
      status_.progress() <= first_progress_)
    return std::nullopt;
  return static_cast<Duration>(
      std::min(static_cast<double>(observed) * (1 - status_.progress()) /
                   (status_.progress() - first_progress_),
               double{24 * kHour}));
}

void RunMonitor::send_poll(const pb::RunPoll& poll) {
  is_polling_ = true;
  Callback<pb::RunStatus> on_status = [](const auto& /*status*/) {};
  if (!poll.aborts()) {
    on_status = lifetime_.guard_callback(
        std::bind_front(&RunMonitor::handle_status, this));
  }
  context_.twin.get_messenger().call_peer(nodes_.front(), Lane::kBulk, poll,
                                          kPollTimeout, std::move(on_status));
}

void RunMonitor::handle_status(absl::StatusOr<pb::RunStatus> status) {
  is_polling_ = false;
  if (!status.ok()) {
    return fail_attempt(std::string(status.status().message()), nodes_.front());
  }
  if (status_.has_failure() || status_.has_result()) return;
  if (status->progress() > status_.progress()) {
    const Time now = context_.get_monotonic_time();
    advancing_duration_ += std::min(
        now - std::exchange(last_progress_time_, now), kRunPollInterval);
    if (first_progress_ == 0) {
      first_progress_ = status->progress();
      first_progress_time_ = last_progress_time_;
    }
  }
  status_ = *std::move(status);
  record_starved_nodes();
}

void RunMonitor::record_starved_nodes() {
  const auto previous_times = std::exchange(starvation_times_, {});
  // Other nodes would be no faster.
  if (status_.starved_nodes_size() > std::max<int>(nodes_.size() / 2, 1))
    return;
  for (const NodeIndex node : status_.starved_nodes()) {
    if (unavoidable_nodes_.contains(node)) continue;
    starvation_times_[node] = previous_times.contains(node)
                                  ? previous_times.at(node)
                                  : context_.get_monotonic_time();
  }
}

// A restart repeats the work before the block, so waiting equally long first
// at most doubles the cost of either choice.
void RunMonitor::check_blocking_workers() {
  const Time now = context_.get_monotonic_time();
  const auto has_timed_out = [&](Time block_time) {
    return now - block_time >
           std::max(block_timeout_, block_time - start_time_);
  };
  for (const auto& [node, time] : starvation_times_) {
    if (!has_timed_out(time)) continue;
    is_blocked_ = true;
    return fail_attempt(
        fmt::format("the what-if threads of node {} get no CPU time", node),
        node);
  }
  if (nodes_.size() > 1 && status_.starved_nodes().empty() &&
      has_timed_out(last_progress_time_)) {
    is_blocked_ = true;
    fail_attempt(fmt::format("the run made no progress for {}",
                             format_duration((now - last_progress_time_) /
                                             kSecond * kSecond)),
                 nodes_.front());
  }
}

void RunMonitor::check_members() {
  const pb::Configuration& configuration = context_.twin.get_configuration();
  if (std::exchange(checked_epoch_, configuration.epoch()) ==
      configuration.epoch()) {
    return;
  }
  for (std::size_t worker = 0; worker < nodes_.size(); ++worker) {
    const NodeIndex node = nodes_[worker];
    // A recovered run may have lost a node before this attempt began.
    if (incarnations_[worker] == 0 ||
        get_active_incarnation(configuration, node) != incarnations_[worker]) {
      fail_attempt(fmt::format("node {} left the cluster or restarted", node),
                   node);
    }
  }
}

void RunMonitor::fail_attempt(std::string message, NodeIndex suspected_node) {
  if (status_.has_failure()) return;
  status_.mutable_failure()->set_message(std::move(message));
  status_.mutable_failure()->set_suspected_node(suspected_node);
}

}  // namespace twinwarp
