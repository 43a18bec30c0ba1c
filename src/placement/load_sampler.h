#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "cluster/control.pb.h"
#include "history/reading_set.h"
#include "model/partitioned_model.h"
#include "transport/network.h"

namespace twinwarp {

// Measures a node's input to the LoadBalancer, in one epoch.
class LoadSampler {
 public:
  LoadSampler(const Clock& clock, LpIndex lp_count)
      : clock_(clock), reading_counts_(lp_count) {}

  // Counts only after a hot window.
  void record_readings(const ReadingSet& readings,
                       const PartitionedModel& model) {
    if (!is_hot_) return;
    for (const Reading& reading : readings)
      ++reading_counts_[model.get_sensor_lp(reading.sensor)];
  }

  // Adds nothing until a window has ended. Requires: `report` has its flow.
  void add_load(NodeIndex node, pb::Report& report) {
    // A machine that is short of CPU time is saturated at a low share.
    limits_ingest_ |=
        report.flow().limit().reason() == pb::FlowLimit::INGEST_RATE;
    const Time now = clock_.get_monotonic_time();
    if (now - start_time_ < kWindow) return;
    const Duration cpu_time = clock_.get_cpu_time();
    pb::NodeLoad& load = (*report.mutable_node_loads())[node];
    load.set_window_number(++window_count_);
    load.set_cpu_share(
        static_cast<float>(cpu_time - std::exchange(cpu_time_, cpu_time)) /
        static_cast<float>(now - std::exchange(start_time_, now)));
    is_hot_ =
        std::exchange(limits_ingest_, false) || load.cpu_share() > kHotCpuShare;
    load.set_is_hot(is_hot_);
    for (LpIndex lp = 0; lp < reading_counts_.size(); ++lp) {
      const std::uint64_t count = std::exchange(reading_counts_[lp], 0);
      if (count > 0) (*load.mutable_reading_counts())[lp] = count;
    }
  }

 private:
  static constexpr Duration kWindow = kSecond;
  static constexpr float kHotCpuShare = 0.7F;

  const Clock& clock_;
  Time start_time_ = clock_.get_monotonic_time();
  Duration cpu_time_ = clock_.get_cpu_time();
  std::uint64_t window_count_ = 0;
  bool is_hot_ = false;
  bool limits_ingest_ = false;
  // By LP.
  std::vector<std::uint64_t> reading_counts_;
};

}  // namespace twinwarp
