#include "scenario/run/fork.h"

#include <map>

#include "base/check.h"
#include "base/compression.h"
#include "cluster/version_history.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

constexpr char kForkFunction[] = "scenario.fork";

std::string compress_snapshot(const Snapshot& snapshot) {
  return compress_bytes(pack_snapshot(snapshot).SerializeAsString());
}

Snapshot decompress_snapshot(std::string_view compressed) {
  pb::Snapshot packed;
  TWINWARP_CHECK(packed.ParseFromString(decompress_bytes(compressed).value()));
  return unpack_snapshot(packed);
}

// The runs of a scenario all load the same time, and the function runs on the
// protocol thread, so it keeps its results for the most recent time.
class CachingForkFunction {
 public:
  explicit CachingForkFunction(const TwinService& twin) : twin_(twin) {}

  std::string operator()(const Segment& segment, Time /*from*/, Time time,
                         std::string_view /*argument*/) {
    if (time != time_) results_.clear();
    time_ = time;
    const std::vector<ObjectState>& objects =
        segment.checkpoint.snapshot.objects;
    if (objects.empty()) return compress_snapshot({.time = time});
    std::string& result = results_[objects.front().object];
    if (result.empty()) {
      // A what-if runs the current model, whatever the version at `time`.
      Snapshot snapshot = restore_snapshot(segment, time);
      const PartitionedModel& model = twin_.get_model();
      model.migrate_snapshot(
          get_model_version(twin_.get_genesis(), segment.version),
          model.version, snapshot);
      result = compress_snapshot(snapshot);
    }
    return result;
  }

 private:
  const TwinService& twin_;
  Time time_ = kMinTime;
  // By the first object of the LP.
  std::map<ObjectIndex, std::string> results_;
};

}  // namespace

void register_fork_function(TwinService& twin) {
  twin.register_history_function(kForkFunction, CachingForkFunction(twin));
}

void load_fork(TwinService& twin, Time time, std::vector<LpIndex> lps,
               Callback<Fork> done) {
  twin.query_history(
      {.function = kForkFunction,
       .from = time,
       .to = time,
       .lps = std::move(lps)},
      [done = std::move(done)](absl::StatusOr<HistoryResult> result) {
        if (!result.ok()) return done(result.status());
        done(std::make_shared<const HistoryResult>(*std::move(result)));
      });
}

Fork compress_fork(const Snapshot& snapshot) {
  auto fork = std::make_shared<HistoryResult>(1);
  fork->front().push_back(compress_snapshot(snapshot));
  return fork;
}

Snapshot decompress_fork(const Fork& fork) {
  std::vector<Snapshot> parts;
  for (const std::vector<std::string>& segments : *fork) {
    parts.push_back(decompress_snapshot(segments.at(0)));
  }
  return merge_snapshots(std::move(parts));
}

}  // namespace twinwarp
