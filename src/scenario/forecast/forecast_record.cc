#include "scenario/forecast/forecast_record.h"

#include "scenario/request.h"

namespace twinwarp {
namespace {

constexpr std::uint32_t kRecordReplicationCount = 30;

}  // namespace

std::optional<pb::ScenarioRequest> ForecastRecord::take_due_request() {
  const std::int64_t index = count_horizons();
  if (index <= requested_index_ || !context_.twin.get_statistics().is_ready ||
      context_.twin.get_statistics().is_in_bulk_step)
    return std::nullopt;
  requested_index_ = index;
  const Time fork_time = get_fork_time(index);
  pb::ScenarioRequest request;
  request.set_id(format_scenario_id(fork_time, 0));
  if (store_.contains_record(request.id())) return std::nullopt;
  request.set_name("Forecast for the record");
  request.set_planner("forecast");
  request.set_submit_time(fork_time);
  request.set_fork_time(fork_time);
  request.set_horizon(horizon_);
  request.set_replication_count(kRecordReplicationCount);
  request.set_revision(context_.definition->find_revision(fork_time));
  apply_request_defaults(*context_.definition,
                         context_.twin.get_genesis().seed(), request);
  return request;
}

absl::StatusOr<pb::ScenarioRecords> ForecastRecord::list_forecasts(
    std::size_t count) const {
  pb::ScenarioRecords list;
  pb::ScenarioRead read;
  read.set_detail(pb::ScenarioRead::RESULT);
  for (std::int64_t index = count_horizons(); index > 0 && count > 0;
       --index, --count) {
    read.set_id(format_scenario_id(get_fork_time(index), 0));
    if (!store_.is_finished(read.id())) continue;
    TWINWARP_ASSIGN_OR_RETURN(pb::ScenarioRecord record,
                              finalizer_.find_local_record(read));
    if (record.state() == pb::ScenarioRecord::DONE)
      *list.add_records() = std::move(record);
  }
  return list;
}

std::int64_t ForecastRecord::count_horizons() const {
  const Time commit_point = context_.twin.get_statistics().commit_point;
  if (horizon_ < kSecond || commit_point < get_fork_time(0)) return 0;
  return (commit_point - get_fork_time(0)) / horizon_;
}

Time ForecastRecord::get_fork_time(std::int64_t index) const {
  return context_.twin.get_genesis().start_time() + index * horizon_;
}

}  // namespace twinwarp
