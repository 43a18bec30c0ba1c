#include "scenario/run/fork.h"

#include <algorithm>
#include <iterator>
#include <numeric>

#include "base/check.h"
#include "base/compression.h"
#include "cluster/version_history.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

constexpr char kForkFunction[] = "scenario.fork";
// Many nodes load a whole fork at once. In one query each, that burst would
// delay the live twin. See journal/what-if-duty.md.
constexpr std::size_t kForkPageObjectCount = 3000;
constexpr Duration kForkPageInterval = 20 * kMillisecond;

std::string compress_snapshot(const Snapshot& snapshot) {
  return compress_bytes(pack_snapshot(snapshot).SerializeAsString());
}

Snapshot decompress_snapshot(std::string_view compressed) {
  pb::Snapshot packed;
  TWINWARP_CHECK(packed.ParseFromString(decompress_bytes(compressed).value()));
  return unpack_snapshot(packed);
}

// A what-if runs the current model, whatever the version of `state`.
std::string create_lp_fork(const TwinService& twin, LpState state,
                           const MapArguments& arguments) {
  const PartitionedModel& model = twin.get_model();
  model.migrate_snapshot(
      get_model_version(twin.get_genesis(), arguments.version), model.version,
      state.snapshot);
  return compress_snapshot(state.snapshot);
}

struct ForkLoad {
  Time time = 0;
  std::vector<LpIndex> remaining_lps;
  HistoryResult parts;
  Callback<Fork> done;
};

void load_fork_page(TwinService& twin, const std::shared_ptr<ForkLoad>& load) {
  const PartitionedModel& model = twin.get_model();
  std::vector<LpIndex>& remaining_lps = load->remaining_lps;
  const std::size_t count = std::clamp<std::size_t>(
      kForkPageObjectCount * model.lp_count / model.object_lps.size(), 1,
      remaining_lps.size());
  std::vector<LpIndex> lps(
      remaining_lps.end() - static_cast<std::ptrdiff_t>(count),
      remaining_lps.end());
  remaining_lps.resize(remaining_lps.size() - count);
  std::ranges::sort(lps);
  twin.query_history(
      {.function = kForkFunction,
       .from = load->time,
       .to = load->time,
       .lps = std::move(lps)},
      [&twin, load](absl::StatusOr<HistoryResult> page) {
        if (!page.ok()) return load->done(page.status());
        std::ranges::move(*page, std::back_inserter(load->parts));
        if (load->remaining_lps.empty()) {
          return load->done(
              std::make_shared<const HistoryResult>(std::move(load->parts)));
        }
        twin.get_messenger().get_tasks().schedule_timer(
            kForkPageInterval, [&twin, load] { load_fork_page(twin, load); });
      });
}

}  // namespace

void register_fork_function(TwinService& twin) {
  // The runs of a scenario all load the same time.
  twin.register_history_function(
      kForkFunction,
      {.create_mapper = std::bind_front(
           create_state_mapper, StateSelection{.has_reading_digest = true},
           StateFunction(std::bind_front(create_lp_fork, std::cref(twin)))),
       .caches_results = true});
}

void load_fork(TwinService& twin, Time time, std::vector<LpIndex> lps,
               Callback<Fork> done) {
  if (lps.empty()) {
    lps.resize(twin.get_model().lp_count);
    std::iota(lps.begin(), lps.end(), 0);
    // Each node starts at other LPs, and so asks other nodes.
    const std::size_t offset = twin.get_node_index() * lps.size() /
                               twin.get_genesis().node_count() % lps.size();
    std::rotate(lps.begin(), lps.begin() + static_cast<std::ptrdiff_t>(offset),
                lps.end());
  }
  load_fork_page(
      twin, std::make_shared<ForkLoad>(ForkLoad{.time = time,
                                                .remaining_lps = std::move(lps),
                                                .done = std::move(done)}));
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
