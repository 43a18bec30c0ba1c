#include "scenario/scheduler/fork_time_selector.h"

#include <algorithm>

#include "scenario/request.h"

namespace twinwarp {
namespace {

constexpr Duration kForkCheckTimeout = 1500 * kMillisecond;

}  // namespace

void ForkTimeSelector::tick() {
  while (!selections_.empty() && selections_.begin()->second.deadline <=
                                     context_.get_monotonic_time()) {
    record_check(selections_.begin()->first, /*has_passed=*/false);
  }
}

std::optional<pb::ScenarioRequest> ForkTimeSelector::move_to_shared_fork(
    const pb::ScenarioRequest& request, BaselineMode mode) const {
  // A watched body may have entered the plant after the shared fork time.
  if (mode == BaselineMode::kUnused || !list_watched_parts(request).empty() ||
      estimate_run_duration(context_, request.horizon()) <=
          context_.baseline_threshold) {
    return std::nullopt;
  }
  const std::optional<Time> fork_time = directory_.find_best_fork_time(
      request,
      std::max(request.fork_time() - kMaxSharedForkAge,
               live_changes_.get_unchanged_since()),
      /*counts_unrecorded=*/mode == BaselineMode::kRecorded);
  // A simultaneous request may have a later fork time, and another revision.
  const pb::Genesis& genesis = context_.twin.get_genesis();
  if (!fork_time ||
      *fork_time >
          std::max<Time>(request.fork_time(),
                         context_.twin.get_statistics().commit_point) ||
      find_version(genesis, *fork_time) !=
          find_version(genesis, request.fork_time())) {
    return std::nullopt;
  }
  return move_fork_time(request, *fork_time);
}

void ForkTimeSelector::select_fork_time(const pb::ScenarioRequest& request,
                                        BaselineMode mode,
                                        Callback<pb::ScenarioRequest> done) {
  const std::uint64_t id = ++last_selection_id_;
  const Selection& selection = selections_[id] = {
      .request = request,
      .mode = mode,
      .done = std::move(done),
      .deadline = context_.get_monotonic_time() + kForkCheckTimeout,
      .moved_request = move_to_shared_fork(request, mode)};
  if (!selection.moved_request) return record_check(id, /*has_passed=*/false);
  const Time fork_time = selection.moved_request->fork_time();
  live_changes_.scan_through(
      request.fork_time(),
      lifetime_.guard_callback([=, this](const absl::Status& status) {
        record_check(id, status.ok() &&
                             live_changes_.get_unchanged_since() <= fork_time);
      }));
  detect_new_fault(
      context_,
      {request.selected_objects().begin(), request.selected_objects().end()},
      fork_time, request.fork_time(),
      lifetime_.guard_callback(
          [this, id](const absl::StatusOr<bool>& has_new_fault) {
            record_check(id, !has_new_fault.value_or(true));
          }));
}

void ForkTimeSelector::record_check(std::uint64_t selection_id,
                                    bool has_passed) {
  const auto item = selections_.find(selection_id);
  if (item == selections_.end() ||
      (has_passed && --item->second.pending_check_count > 0)) {
    return;
  }
  const Selection selection = std::move(selections_.extract(item).mapped());
  const pb::ScenarioRequest& request =
      has_passed ? selection.moved_request.value() : selection.request;
  // Simultaneous requests find these before this one is submitted.
  if (selection.mode == BaselineMode::kRecorded)
    directory_.acquire_entries(request, /*creates_entries=*/true);
  selection.done(request);
}

}  // namespace twinwarp
