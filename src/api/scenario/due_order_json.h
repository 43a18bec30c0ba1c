#pragma once

#include <nlohmann/json_fwd.hpp>

#include "api/metrics.h"
#include "scenario/scenario.pb.h"

namespace twinwarp {

// Adds "orders" and its counts to `description` if an open order has a due
// time.
void add_due_estimates(const pb::ScenarioRequest& request,
                       const pb::ScenarioResult& result,
                       nlohmann::json& description);

// Both take the rolling forecast.
bool has_due_orders(const pb::ScenarioRecord& forecast);
void write_due_metrics(const pb::ScenarioRecord& forecast,
                       MetricWriter& writer);

}  // namespace twinwarp
