#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "api/ingest/admission.h"
#include "api/metrics.h"
#include "api/query/plant_query.h"
#include "api/query/query_worker.h"
#include "api/worker_pool.h"
#include "base/clock.h"
#include "http/router.h"
#include "query/query_service.h"
#include "twin/twin_service.h"

namespace twinwarp {

class AccessService;
class PendingChanges;

// What the routes of one TwinService share. Handlers and their callbacks may
// capture it by reference: none of them runs after its destruction.
struct ApiContext {
  // Returns the newest revision, which may not have begun. It has the objects
  // and sensors of all revisions, and their names at any time. Only for the
  // protocol thread; the result may be used on any.
  std::shared_ptr<const plant::PlantDefinition> get_plant() const {
    return service.get_model().get_plant().share_definition();
  }

  TwinService& service;
  const Clock& clock;
  Router& router;
  WorkerPool& workers;
  // Only for readings, which become late if they wait.
  WorkerPool& ingest_workers;
  // For what-ifs, whose validation may take seconds.
  WorkerPool& scenario_workers;
  QueryWorker& query_worker;
  ReadingAdmission& admission;
  AccessService& access;
  std::vector<MetricSource> metric_sources;
  // Filled by register_snapshot_function.
  std::map<std::string, SnapshotFunction> snapshot_functions;
  // Evaluates a snapshot function on the forecast. Set by
  // add_scenario_routes.
  std::function<void(Time time, const PlantQuery& query,
                     Callback<PlantAnswer> done)>
      query_forecast;
  // Set by add_change_routes.
  std::shared_ptr<PendingChanges> pending_changes;
};

}  // namespace twinwarp
