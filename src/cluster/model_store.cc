#include "cluster/model_store.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

// A model that nothing uses stays at least and at most this long.
constexpr Duration kMinIdleDuration = 50 * kMillisecond;
constexpr Duration kMaxIdleDuration = 5 * kMinute;
// Measured on the reference plant.
constexpr std::size_t kModelBytesPerObject = 1024;
// The last used model outlasts the idle limit by this, since the results of a
// what-if are polled. So does a revision that a switch may need.
constexpr Duration kReuseDuration = 5 * kSecond;

}  // namespace

absl::Status ModelStore::update_newest_model() {
  TWINWARP_ASSIGN_OR_RETURN(
      const SharedModel model,
      find_or_load_model(get_newest_revision_id(genesis_)));
  if (std::exchange(newest_, model) == model) return absl::OkStatus();
  if (model->set_revision_end_times) {
    model->set_revision_end_times(list_revision_end_times(genesis_));
  }
  newest_copy_ = *model;
  return absl::OkStatus();
}

SharedModel ModelStore::find_model(RevisionId id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return nullptr;
  entry->second.use_time = tasks_.get_running_time();
  return entry->second.model;
}

SharedModel ModelStore::get_model(RevisionId id) {
  // Only a revision that every node could load is chosen.
  return find_or_load_model(id).value();
}

void ModelStore::load_model(RevisionId id, Callback<SharedModel> done,
                            const std::string& delta) {
  // A switch to the same edit needs its own model, which it modifies.
  start_load(delta.empty() ? id : ~create_revision(id, delta).id(), id, delta,
             std::move(done));
}

void ModelStore::load_revision(const pb::Revision& revision,
                               Callback<SharedModel> done) {
  start_load(revision.id(), revision.parent_id(), revision.delta(),
             std::move(done));
}

void ModelStore::start_load(RevisionId id, RevisionId stored_id,
                            const std::string& delta,
                            Callback<SharedModel> done) {
  if (SharedModel model = find_model(id)) return done(std::move(model));
  waiters_[id].push_back(std::move(done));
  if (waiters_[id].size() > 1) return;
  // An expired model would otherwise be freed only after this load.
  tick();
  ModelSource source = create_model_source(genesis_, stored_id);
  if (!delta.empty()) source.deltas.push_back(delta);
  const auto loaded = std::make_shared<absl::StatusOr<PartitionedModel>>();
  run_in_background(
      [loaded, load = loader_.load_model, source = std::move(source)] {
        *loaded = load(source);
      },
      [this, id, loaded] {
        const absl::StatusOr<SharedModel> model =
            add_model(id, std::move(*loaded));
        const auto waiters = waiters_.extract(id);
        for (const Callback<SharedModel>& waiter : waiters.mapped())
          waiter(model);
      });
}

void ModelStore::run_in_background(std::function<void()> work,
                                   std::function<void()> done) {
  if (loader_.run_in_background) {
    return loader_.run_in_background(std::move(work), std::move(done));
  }
  tasks_.post_task(WorkClass::kRepair,
                   [work = std::move(work), done = std::move(done)] {
                     work();
                     done();
                   });
}

void ModelStore::retain_models_from(Time time) {
  retained_ids_.clear();
  for (VersionIndex version = find_version(genesis_, time);
       version < get_newest_version(genesis_); ++version) {
    find_model(retained_ids_.emplace_back(
        get_switch(genesis_, version).revision_id()));
  }
}

void ModelStore::tick() {
  if (entries_.size() <= 1) return;
  const Time now = tasks_.get_running_time();
  std::size_t idle_bytes = 0;
  // The last unused revision may be one side of a switch in progress.
  Time last_revision_use_time = kMinTime;
  Time last_use_time = kMinTime;
  for (auto& [id, entry] : entries_) {
    if (entry.model.use_count() > 1) {
      entry.use_time = now;
      continue;
    }
    idle_bytes += entry.model->object_lps.size() * kModelBytesPerObject;
    last_use_time = std::max(last_use_time, entry.use_time);
    if (id == 0 || find_revision(genesis_, id) != nullptr)
      last_revision_use_time = std::max(last_revision_use_time, entry.use_time);
  }
  const auto is_needed_for_switch = [&](RevisionId id) {
    return std::ranges::count(retained_ids_, id) > 0 ||
           (find_revision(genesis_, id) != nullptr &&
            find_revision_switch(genesis_, id) == nullptr);
  };
  const auto is_expired = [&](RevisionId id, const Entry& entry) {
    const Duration idle_duration = now - entry.use_time;
    if (idle_bytes <= idle_limit_bytes_ ||
        entry.use_time == last_revision_use_time) {
      return idle_duration >= kMaxIdleDuration;
    }
    return idle_duration >=
           (entry.use_time == last_use_time || is_needed_for_switch(id)
                ? kReuseDuration
                : kMinIdleDuration);
  };
  const auto oldest =
      std::ranges::min_element(entries_, {}, [&](const auto& entry) {
        return std::pair(!is_expired(entry.first, entry.second),
                         entry.second.use_time);
      });
  if (!is_expired(oldest->first, oldest->second)) return;
  run_in_background(
      [model = std::move(entries_.extract(oldest).mapped().model)]() mutable {
        model.reset();
      },
      [] {});
}

absl::StatusOr<SharedModel> ModelStore::find_or_load_model(RevisionId id) {
  if (SharedModel model = find_model(id)) return model;
  return add_model(id, loader_.load_model(create_model_source(genesis_, id)));
}

absl::StatusOr<SharedModel> ModelStore::add_model(
    RevisionId id, absl::StatusOr<PartitionedModel> model) {
  TWINWARP_RETURN_IF_ERROR(model.status());
  entries_.try_emplace(
      id, Entry{std::make_shared<PartitionedModel>(*std::move(model))});
  return find_model(id);
}

}  // namespace twinwarp
