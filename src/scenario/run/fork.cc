#include "scenario/run/fork.h"

#include "base/check.h"
#include "base/compression.h"
#include "base/record_codec.h"
#include "cluster/version_history.h"
#include "history/codec.h"
#include "model/plant_version.h"
#include "plant/changes/fork_state.h"
#include "plant/kpi/kpi.h"

namespace twinwarp {
namespace {

constexpr char kForkFunction[] = "scenario.fork";
// The argument and the result are arrays of PartId.
constexpr char kCompletedIdFunction[] = "scenario.completed_ids";

std::string compress_snapshot(const Snapshot& snapshot) {
  return compress_bytes(pack_snapshot(snapshot).SerializeAsString());
}

Snapshot decompress_snapshot(std::string_view compressed) {
  pb::Snapshot packed;
  TWINWARP_CHECK(packed.ParseFromString(decompress_bytes(compressed).value()));
  return unpack_snapshot(packed);
}

// A what-if runs the current model version, on the revision of `state`.
SharedModel migrate_fork_state(const TwinService& twin, LpState& state,
                               const MapArguments& arguments) {
  const pb::Genesis& genesis = twin.get_genesis();
  SharedModel model = twin.get_models().get_model(
      get_switch(genesis, arguments.version).revision_id());
  model->migrate_snapshot(get_model_version(genesis, arguments.version),
                          model->version, state.snapshot);
  return model;
}

std::string create_lp_fork(const TwinService& twin, LpState state,
                           const MapArguments& arguments) {
  migrate_fork_state(twin, state, arguments);
  plant::prune_fork(state.snapshot);
  return compress_snapshot(state.snapshot);
}

std::string select_lp_completed_ids(const TwinService& twin, LpState state,
                                    const MapArguments& arguments) {
  const SharedModel model = migrate_fork_state(twin, state, arguments);
  return std::string(get_array_bytes(plant::select_completed_ids(
      model->get_plant().get_definition(), state.snapshot,
      decode_array<plant::PartId>(arguments.argument))));
}

std::string count_fork_kpis(const TwinService& twin, LpState state,
                            const MapArguments& arguments) {
  const SharedModel model = migrate_fork_state(twin, state, arguments);
  return plant::encode_kpi_totals(
      model->get_plant().count_kpis(state.snapshot));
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
  twin.register_history_function(
      kCompletedIdFunction,
      {.create_mapper =
           std::bind_front(create_state_mapper, StateSelection(),
                           StateFunction(std::bind_front(
                               select_lp_completed_ids, std::cref(twin)))),
       .caches_results = true});
  twin.register_history_function(
      kForkKpiFunction,
      {.create_mapper = std::bind_front(
           create_state_mapper, StateSelection(),
           StateFunction(std::bind_front(count_fork_kpis, std::cref(twin))))});
}

void load_fork(TwinService& twin, Time time, std::vector<LpIndex> lps,
               Callback<Fork> done) {
  twin.query_history(
      {.function = kForkFunction,
       .from = time,
       .to = time,
       .lps = std::move(lps)},
      [done = std::move(done)](absl::StatusOr<HistoryResult> parts) {
        if (!parts.ok()) return done(parts.status());
        done(std::make_shared<const HistoryResult>(*std::move(parts)));
      });
}

void load_completed_ids(TwinService& twin, Time time,
                        const std::vector<plant::PartId>& ids,
                        Callback<std::vector<plant::PartId>> done) {
  twin.query_history(
      {.function = kCompletedIdFunction,
       .argument = std::string(get_array_bytes(ids)),
       .from = time,
       .to = time},
      [done = std::move(done)](const absl::StatusOr<HistoryResult>& parts) {
        if (!parts.ok()) return done(parts.status());
        std::string bytes;
        for (const auto& part : *parts) bytes += part.at(0);
        done(decode_array<plant::PartId>(bytes));
      });
}

Fork compress_fork(const Snapshot& snapshot) {
  auto fork = std::make_shared<HistoryResult>(1);
  fork->front().push_back(compress_snapshot(snapshot));
  return fork;
}

Snapshot decompress_fork_part(const Fork& fork, std::size_t index) {
  return decompress_snapshot((*fork)[index].at(0));
}

Snapshot decompress_fork(const Fork& fork) {
  std::vector<Snapshot> parts;
  for (std::size_t index = 0; index < fork->size(); ++index) {
    parts.push_back(decompress_fork_part(fork, index));
  }
  return merge_snapshots(std::move(parts));
}

}  // namespace twinwarp
