#include "api/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <iterator>

namespace twinwarp {

void MetricWriter::add_gauge(const std::string& name, const std::string& help,
                             double value, const MetricLabels& labels) {
  add_sample(name, help, prometheus::MetricType::Gauge, labels).gauge.value =
      value;
}

void MetricWriter::add_counter(const std::string& name, const std::string& help,
                               double value, const MetricLabels& labels) {
  add_sample(name, help, prometheus::MetricType::Counter, labels)
      .counter.value = value;
}

void MetricWriter::add_families(
    std::vector<prometheus::MetricFamily> families) {
  std::move(families.begin(), families.end(), std::back_inserter(families_));
}

std::string MetricWriter::serialize_metrics() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricWriter::add_sample(const std::string& name,
                                                   const std::string& help,
                                                   prometheus::MetricType type,
                                                   const MetricLabels& labels) {
  const std::string full_name = "twinwarp_" + name;
  auto family = std::find_if(
      families_.begin(), families_.end(),
      [&](const auto& candidate) { return candidate.name == full_name; });
  if (family == families_.end()) {
    family = families_.insert(family,
                              {.name = full_name, .help = help, .type = type});
  }
  prometheus::ClientMetric& sample = family->metric.emplace_back();
  for (const auto& [label, value] : labels) {
    sample.label.push_back({label, value});
  }
  return sample;
}

}  // namespace twinwarp
