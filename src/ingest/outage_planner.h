#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/node_context.h"
#include "ingest/gate_sources.h"
#include "sources/source_loss.h"

namespace twinwarp {

// Decides the outage readings of a primary during one epoch. The first wave
// with a loss fixes its sensors and their times, so later readings get no
// outage. See journal/outage-sources.md.
class OutagePlanner {
 public:
  OutagePlanner(const NodeContext& context, const GateSources& gate_sources,
                const ReplicaStore& replicas)
      : context_(context), gate_sources_(gate_sources), replicas_(replicas) {}

  // Plans the new losses of `wave`, with watermarks of at most `max_watermark`.
  // Returns the readings to store now, which follow `closed_time`.
  ReadingSet take_due_outages(const pb::Directive::Wave& wave, Time closed_time,
                              Time max_watermark);

  // Cancels the planned outage that would directly follow `reading`. Call it
  // before GateSources::record_reading.
  void record_reading(const Reading& reading);

  // Of the planned outage that follows the last reading of `sensor`.
  std::optional<Time> find_outage_time(SensorIndex sensor) const;

  // The source_version of the last close of `source`, if that is recent.
  std::optional<std::uint64_t> find_close_version(
      const std::string& source) const;

 private:
  struct Outage {
    LossId loss_id;
    Reading reading;
  };

  void plan_outages(const std::map<std::string, const pb::SourceLoss*>& losses,
                    Time closed_time, Time max_watermark);

  // Whether an earlier epoch has stored `outage`, whose source was lost at
  // `watermark`.
  bool is_outage_stored(const Reading& outage, Time watermark);

  const NodeContext& context_;
  const GateSources& gate_sources_;
  const ReplicaStore& replicas_;
  // Until the first wave is planned: the time of the tail's last outage
  // reading of each sensor and source, for the LPs that have been searched.
  using StoredOutages = std::map<std::pair<SensorIndex, SourceId>, Time>;
  std::map<LpIndex, StoredOutages> stored_outages_;
  // The search starts after this time.
  Time lowest_watermark_ = kMaxTime;
  bool is_first_wave_ = true;
  // Those that are planned, until no wave names them and they are not recent.
  std::map<LossId, pb::SourceLoss> losses_;
  // The planned outages that follow the last reading of their sensor.
  std::map<SensorIndex, Outage> open_outages_;
  // Those that a later reading ends.
  std::vector<Outage> ended_outages_;
};

}  // namespace twinwarp
