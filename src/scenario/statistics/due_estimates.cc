#include "scenario/statistics/due_estimates.h"

#include <algorithm>
#include <map>

#include "base/record_codec.h"
#include "plant/orders/due_orders.h"
#include "scenario/request.h"

namespace twinwarp {

std::vector<DueEstimate> estimate_due_orders(
    const pb::ScenarioRequest& request,
    const google::protobuf::RepeatedPtrField<pb::RunOutcome>& runs) {
  using plant::DueOrder;
  std::map<std::tuple<Time, std::string>, std::vector<Time>> departures;
  for (const pb::RunOutcome& run : runs) {
    for (const DueOrder& order : decode_array<DueOrder>(run.due_orders()))
      departures[{order.due_time, order.id.format_text()}].push_back(
          order.departure_time);
  }
  const Time end_time = request.fork_time() + request.horizon();
  std::vector<DueEstimate> estimates;
  for (auto& [key, times] : departures) {
    if (std::ssize(times) != runs.size()) continue;
    DueEstimate estimate = {*plant::PartId::parse_text(std::get<1>(key)),
                            std::get<0>(key)};
    if (estimate.due_time <= end_time ||
        std::ranges::count(times, DueOrder::kNotDeparted) == 0) {
      estimate.on_time = estimate_probability(
          std::ranges::count_if(
              times, [&](Time time) { return time <= estimate.due_time; }),
          runs.size());
    }
    std::erase_if(times, [&](Time time) { return time > end_time; });
    estimate.departure_times =
        estimate_time_percentiles(times, runs.size(), request.fork_time());
    estimates.push_back(estimate);
  }
  return estimates;
}

void limit_due_orders(const pb::ScenarioRequest& request, pb::RunOutcome& run) {
  constexpr std::size_t kMaxEntriesPerResult = 100'000;
  run.mutable_due_orders()->resize(std::min(
      run.due_orders().size(),
      kMaxEntriesPerResult / count_runs(request) * sizeof(plant::DueOrder)));
}

}  // namespace twinwarp
