#pragma once

#include <vector>

#include "api/admission.h"
#include "api/metrics.h"
#include "api/router.h"
#include "api/worker_pool.h"
#include "base/clock.h"
#include "twin/twin_service.h"

namespace twinwarp {

// What the routes of one TwinService share. Handlers and their callbacks may
// capture it by reference: none of them runs after its destruction.
struct ApiContext {
  TwinService& service;
  const Clock& clock;
  Router& router;
  WorkerPool& workers;
  ReadingAdmission& admission;
  std::vector<MetricSource> metric_sources;
};

}  // namespace twinwarp
