#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/cluster_view.h"
#include "cluster/node_context.h"
#include "ingest/ingest.pb.h"
#include "ingest/poll_detector.h"
#include "kernel/reading.h"
#include "replication/binding_store.h"
#include "replication/replica_store.h"

namespace twinwarp {

// Remembers which source feeds each sensor with Model::is_outage_logged, such
// as a gate, so that the silence of the source can be logged as bad quality.
// Each replica stores this, before the reading that changes it and before a
// tail that it copies.
class GateSources final : public BindingStore {
 public:
  GateSources(const NodeContext& context, const ClusterView& view);

  // On the primary, for each reading and resend that it stores. `source` is
  // empty for an anonymous writer.
  void record_reading(const std::string& source, const Reading& reading,
                      bool is_holding);

  // Returns null if the source of the last reading of `sensor` is unknown.
  const std::string* find_source(SensorIndex sensor) const {
    const auto binding = bindings_.find(sensor);
    return binding == bindings_.end() ? nullptr
                                      : &binding->second.entry.source();
  }

  // Whether the last reading of `sensor` is known to be from the named
  // `source`.
  bool is_bound_to(SensorIndex sensor, const std::string& source) const {
    const std::string* const bound_source = find_source(sensor);
    return !source.empty() && bound_source != nullptr &&
           *bound_source == source;
  }

  // Whether no reading of its sensor is known to follow `reading`.
  bool is_newest_reading(const Reading& reading) const {
    const auto binding = bindings_.find(reading.sensor);
    return binding == bindings_.end() ||
           reading.time >= binding->second.last_time;
  }

  // Stores the changes and sends them to the replicas. Call it before their
  // readings are written: links and disks keep that order.
  void flush_changes();

  std::string encode_bindings(LpIndex lp) const override;
  void merge_bindings(std::string_view encoded) override;

  // Sends all bindings to the replicas of a new epoch, which may have lost a
  // message.
  void tick();

  // Returns an outage reading for each sensor of the sources in
  // `lost_watermarks` that has this node as its primary and does not have bad
  // quality already. It follows `closed_time`, the source's watermark and the
  // sensor's last reading.
  ReadingSet create_outage_readings(
      const std::map<std::string, Time>& lost_watermarks, Time closed_time,
      const ReplicaStore& replicas) const;

  // For each polled gate, a time through which it has no further reading.
  using OverduePolls = std::map<SensorIndex, Time>;
  // Of this primary, if `close_time` is closed.
  OverduePolls list_overdue_polls(Time close_time) const;
  // Those that the new `readings` end. Call it before record_reading.
  OverduePolls list_overdue_polls(const ReadingSet& readings) const;
  // Returns their outage readings, which follow `frozen_time`. A gate is listed
  // again only after another reading or epoch.
  ReadingSet take_poll_outages(OverduePolls polls, Time frozen_time,
                               const ReplicaStore& replicas);

 private:
  struct Binding {
    pb::GateBindings::Entry entry;
    // Of the newest reading that this node knows.
    Time last_time = kMinTime;
    // The value of that reading, if this node has stored it and it is a number.
    std::optional<double> last_number;
    PollDetector polls;
    // In which this node has last recorded a reading.
    std::uint64_t epoch = 0;
    // The key in pages_, once it has been stored.
    std::optional<std::uint64_t> page_number;
  };

  // As create_outage_readings, but by LP, and each at its source's watermark.
  std::map<LpIndex, std::map<SensorIndex, Reading>> list_lost_sensors(
      const std::map<std::string, Time>& lost_watermarks,
      const ReplicaStore& replicas) const;
  // Returns the poll_interval that `binding` has after `reading`, which is from
  // its source.
  Duration detect_polls(Binding& binding, const Reading& reading) const;
  Time get_poll_deadline(const Binding& binding) const;
  Binding& get_or_add_binding(SensorIndex sensor);
  void store_newer_entries(const pb::GateBindings& message);
  // Returns whether `entry` replaced an older one.
  bool merge_entry(const pb::GateBindings::Entry& entry);
  void send_bindings(const std::set<SensorIndex>& sensors, Lane lane) const;
  void store_bindings();
  // Adds `sensor` to the last page unless it has one.
  std::uint64_t assign_page(SensorIndex sensor);

  const NodeContext& context_;
  const ClusterView& view_;
  std::map<SensorIndex, Binding> bindings_;
  // The keys of bindings_. No revision changes the LP of a sensor.
  std::map<LpIndex, std::vector<SensorIndex>> lp_sensors_;
  // The sensors in each stored value.
  std::map<std::uint64_t, std::vector<SensorIndex>> pages_;
  // Those that an earlier format has stored, each under its own key.
  std::set<SensorIndex> unpaged_sensors_;
  // Those with a poll_interval whose outage has not been logged.
  std::set<SensorIndex> polled_sensors_;
  std::set<SensorIndex> unstored_sensors_;
  std::set<SensorIndex> unsent_sensors_;
  Time next_flush_time_ = 0;
  // The last epoch whose replicas were sent all bindings.
  std::uint64_t sent_epoch_ = 0;
};

}  // namespace twinwarp
