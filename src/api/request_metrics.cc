#include "api/request_metrics.h"

namespace twinwarp {

void RequestMetrics::RouteMetrics::record_response(int status,
                                                   Duration latency) {
  latency_seconds.Observe(static_cast<double>(latency) / kSecond);
  ++status_counts[status];
}

RequestMetrics::RequestMetrics()
    : latencies_("twinwarp_http_request_seconds",
                 "Time from the end of a request to the start of its response.",
                 {}) {}

RequestMetrics::RouteMetrics& RequestMetrics::get_route_metrics(
    const std::string& route) {
  if (const auto found = routes_.find(route); found != routes_.end()) {
    return found->second;
  }
  const prometheus::Histogram::BucketBoundaries boundaries = {
      0.001, 0.0025, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 3};
  return routes_
      .emplace(route,
               RouteMetrics{latencies_.Add({{"route", route}}, boundaries)})
      .first->second;
}

void RequestMetrics::write_metrics(MetricWriter& writer) const {
  writer.add_families(latencies_.Collect());
  for (const auto& [route, metrics] : routes_) {
    for (const auto& [status, count] : metrics.status_counts) {
      writer.add_counter(
          "http_responses_total", "HTTP responses.", count,
          {{"route", route}, {"status", std::to_string(status)}});
    }
  }
}

}  // namespace twinwarp
