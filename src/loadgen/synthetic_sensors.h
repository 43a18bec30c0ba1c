#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <random>
#include <span>
#include <vector>

#include "base/status.h"
#include "loadgen/excursion_schedule.h"
#include "loadgen/reading_stream.h"
#include "plant/generator/ground_truth.h"

namespace twinwarp {

// The defaults are the reference load.
struct SyntheticOptions {
  // Readings per second for the whole plant, over all shards.
  double rate = 30000;
  // The share of `rate` on the hot sensors.
  double skew = 0.25;
  // At most an eighth of the analog sensors are hot.
  std::uint32_t hot_sensor_count = 50;
  // The share of `rate` with which an analog value leaves or re-enters its
  // range.
  double transition_share = 0.011;
  std::uint64_t seed = 1;
  // Readers report external tags, as of VINs, instead of generated IDs.
  bool has_real_ids = false;
  // Periodic readings have few digits, little noise, and times without jitter.
  bool has_plc_values = false;
};

// The sensors of a simulated plant. Discrete sensors and range transitions
// report each change; periodic analog readings fill the rest of the rate.
class SyntheticSensors final : public ReadingStream {
 public:
  struct Revision {
    std::shared_ptr<const plant::PlantDefinition> definition;
    // Whether the stream has the readings of each sensor.
    std::vector<bool> is_in_shard;
  };

  // `start_time` is that of the twin.
  SyntheticSensors(Revision revision, const SyntheticOptions& options,
                   Time start_time);

  // The plant is rebuilt as load_revision() after `time`.
  struct Switch {
    Time time = 0;
    // Whether load_revision would have to wait for another thread.
    std::function<bool()> is_loading;
    std::function<Revision()> load_revision;
  };
  void add_switch(Switch next) { switches_.push_back(std::move(next)); }

  // Lengthens the cycle time of each object of type "station" by `share`. No
  // reading reports this change.
  absl::Status slow_down_stations(double share);

  // Runs the plant through `time` and discards its readings.
  void skip_until(Time time);

  // Returns the time through which the plant has run, and its state then.
  Time get_time() const { return time_; }
  Snapshot take_snapshot() const { return ground_truth_->take_snapshot(); }
  const plant::PlantDefinition& get_definition() const { return *definition_; }

  // Ends the stream after `time` and the excursions in progress then, so that
  // no object is left stopped by an analog value.
  void stop_at(Time time) {
    stop_time_ = std::min(stop_time_, std::max(time, time_ + 1));
  }

  Time generate_readings(Time end_time,
                         std::vector<Reading>& readings) override;
  bool is_exhausted() const override { return time_ >= stop_time_; }

 private:
  // Reads `sensors` in turn, one in each slot.
  struct Scan {
    std::vector<SensorIndex> sensors;
    double slot_duration = 0;
    std::size_t next_position = 0;
    // The start of the next slot, relative to `time_`.
    double next_slot_offset = 0;
    // Slots to leave empty, because a change was reported in their place.
    std::uint64_t skip_count = 0;
  };

  void start_revision(Revision revision);
  void migrate_plant(Revision next);
  // Starts the switches that are due, and returns the time through which the
  // plant can run. Unless `may_wait`, that is time_ during a switch.
  Time advance_switches(bool may_wait);
  void generate_step(Time end_time, std::vector<Reading>& readings);
  Scan create_scan(std::span<const SensorIndex> sensors, double rate) const;
  std::vector<Reading> run_plant(Time end_time);
  void run_scan(Scan& scan, Time end_time, std::vector<Reading>& readings);

  std::shared_ptr<const plant::PlantDefinition> definition_;
  std::vector<bool> is_in_shard_;
  std::unique_ptr<plant::GroundTruth> ground_truth_;
  std::unique_ptr<ExcursionSchedule> excursions_;
  // They end the excursions of the previous revision.
  std::vector<Reading> inherited_transitions_;
  std::deque<Switch> switches_;
  const SyntheticOptions options_;
  std::mt19937_64 random_;
  Scan hot_scan_;
  Scan cold_scan_;
  Time time_;
  Time stop_time_ = kMaxTime;
  // Runs migrate_plant, which owns all members but switches_ and the two times.
  std::future<void> migration_;
};

}  // namespace twinwarp
