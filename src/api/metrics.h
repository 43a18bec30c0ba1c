#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

namespace twinwarp {

using MetricLabels = std::map<std::string, std::string>;

// Collects the samples of one scrape. Names get the prefix "twinwarp_".
class MetricWriter {
 public:
  void add_gauge(const std::string& name, const std::string& help, double value,
                 const MetricLabels& labels = {});
  void add_counter(const std::string& name, const std::string& help,
                   double value, const MetricLabels& labels = {});
  void add_families(std::vector<prometheus::MetricFamily> families);

  // Returns the Prometheus text format.
  std::string serialize_metrics() const;

 private:
  prometheus::ClientMetric& add_sample(const std::string& name,
                                       const std::string& help,
                                       prometheus::MetricType type,
                                       const MetricLabels& labels);

  std::vector<prometheus::MetricFamily> families_;
};

// Runs on the protocol thread for each scrape.
using MetricSource = std::function<void(MetricWriter& writer)>;

}  // namespace twinwarp
