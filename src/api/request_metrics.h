#pragma once

#include <prometheus/family.h>
#include <prometheus/histogram.h>

#include <map>
#include <string>

#include "api/metrics.h"
#include "base/time.h"

namespace twinwarp {

// Counts responses, and measures the time from a request's last byte to them.
class RequestMetrics {
 public:
  struct RouteMetrics {
    void record_response(int status, Duration latency);

    prometheus::Histogram& latency_seconds;
    std::map<int, std::uint64_t> status_counts;
  };

  RequestMetrics();

  // The result is valid as long as this object.
  RouteMetrics& get_route_metrics(const std::string& route);

  void write_metrics(MetricWriter& writer) const;

 private:
  prometheus::Family<prometheus::Histogram> latencies_;
  std::map<std::string, RouteMetrics> routes_;
};

}  // namespace twinwarp
