#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "client/http_client.h"
#include "cluster/version_history.h"
#include "model/partitioned_model.h"
#include "model/plant_version.h"

namespace twinwarp {

// An export is silent while it finds no readings, and its client while it
// simulates. This length keeps both within the other side's timeout.
inline constexpr Duration kMaxExportLength = 5 * kMinute;

using ReadingConsumer = std::function<absl::Status(std::span<const Reading>)>;
// Passes the readings of (from, to] to `consume` in time order.
using ReadingSource = std::function<absl::Status(
    Time from, Time to, const ReadingConsumer& consume)>;

// With the first two arguments bound, the ReadingSource of an export's `route`.
absl::Status stream_export(HttpClient& client, std::string_view route,
                           Time from, Time to, const ReadingConsumer& consume);

absl::StatusOr<PartitionedModel> load_version(const pb::Genesis& genesis,
                                              VersionIndex version);

// Runs the sequential engine on a cluster's plant and seed, across its edits.
class Replay {
 public:
  // Begins with the committed state at `time`. The node of `client` must have
  // answered a query for the last time to replay, so that it knows every switch
  // before that.
  static absl::StatusOr<Replay> start_at(HttpClient& client, Time time);
  // Without `time`, it computes the initial state.
  static absl::StatusOr<Replay> start_at(HttpClient& client,
                                         pb::Genesis genesis,
                                         std::optional<Time> time);

  // Returns a replay that begins with the committed state at the later `time`,
  // and shares the model if that has the same version.
  absl::StatusOr<Replay> fork_at(HttpClient& client, Time time) const;

  absl::Status run_until(Time time, const ReadingSource& read_interval);
  // Applies the switches at the current time.
  absl::Status migrate_state();

  const pb::Genesis& get_genesis() const { return genesis_; }
  // The version of get_snapshot.
  const PlantVersion& get_plant() const;
  const Snapshot& get_snapshot() const { return snapshot_; }
  std::uint64_t get_reading_count() const { return reading_count_; }
  std::uint64_t get_resend_count() const { return resend_count_; }
  std::uint64_t get_event_count() const { return event_count_; }

 private:
  absl::Status run_version_until(Time time, const ReadingSource& read_interval);

  pb::Genesis genesis_;
  VersionIndex version_ = 0;
  PartitionedModel model_;
  Snapshot snapshot_;
  std::uint64_t reading_count_ = 0;
  std::uint64_t resend_count_ = 0;
  std::uint64_t event_count_ = 0;
};

struct ReplayInterval {
  // Absent means the last switch of the model version or, without one, the
  // initial state, which is computed locally.
  std::optional<Time> from;
  // Absent means the commit point.
  std::optional<Time> to;
  // 0 selects it by the cores and the size of the plant.
  unsigned thread_count = 0;
};

struct ReplayResult {
  Time from = 0;
  // The end of the interval, or of its first part whose digests differ.
  Time time = 0;
  std::string cluster_digest;
  std::string replay_digest;
  std::uint64_t reading_count = 0;
  // Included in reading_count.
  std::uint64_t resend_count = 0;
  std::uint64_t event_count = 0;
};

// Runs the sequential engine on a cluster's plant, seed and exported readings.
// Each thread replays one part of the interval from the committed state at its
// start. Memory use does not depend on the length of the interval. Fails for
// history of an earlier model version, and names the release that can replay
// it.
absl::StatusOr<ReplayResult> replay_history(const ClientOptions& options,
                                            const ReplayInterval& interval);

}  // namespace twinwarp
