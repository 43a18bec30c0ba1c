#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/status.h"
#include "base/task_queue.h"
#include "cluster/version_history.h"

namespace twinwarp {

using SharedModel = std::shared_ptr<const PartitionedModel>;

struct ModelLoader {
  // Thread-safe. May take seconds.
  std::function<absl::StatusOr<PartitionedModel>(const ModelSource&)>
      load_model;
  // Calls `work` off the protocol thread, and then `done` on it, unless the
  // node has been destroyed. If empty, both run in a task of the protocol
  // thread.
  std::function<void(std::function<void()> work, std::function<void()> done)>
      run_in_background;
  // A genesis with a later one is refused before it is loaded.
  ModelVersion version = 1;
};

// The revisions of the model that one node has in memory: the newest, those in
// use, and for a while those that were. Every RevisionId must be in the
// genesis, with its ancestors.
class ModelStore {
 public:
  ModelStore(const pb::Genesis& genesis, ModelLoader loader, TaskQueue& tasks)
      : genesis_(genesis), loader_(std::move(loader)), tasks_(tasks) {}

  // That of the last switch, which may lie ahead. It has the LPs of the objects
  // and sensors of all revisions. The reference stays valid.
  const PartitionedModel& get_newest_model() const { return newest_copy_; }
  // Follows a change of the genesis. Blocks unless the model is in memory.
  absl::Status update_newest_model();

  // Returns null unless the model is in memory.
  SharedModel find_model(RevisionId id);
  // Blocks unless the model is in memory.
  SharedModel get_model(RevisionId id);
  // Calls `done` at once if the model is in memory. A `delta` that is not empty
  // selects an edit of the revision, which the genesis need not have.
  void load_model(RevisionId id, Callback<SharedModel> done,
                  const std::string& delta = "");
  // The same for a revision that the genesis need not have yet, and that a
  // switch may choose.
  void load_revision(const pb::Revision& revision, Callback<SharedModel> done);

  void run_in_background(std::function<void()> work,
                         std::function<void()> done);

  // Sets the memory for models that nothing uses.
  void set_idle_limit(std::size_t bytes) { idle_limit_bytes_ = bytes; }
  // Counts as a use of the revisions that apply at `time` or later.
  void retain_models_from(Time time);
  void tick();

 private:
  struct Entry {
    SharedModel model;
    Time use_time = 0;
  };

  // Loads the revision `stored_id`, edited by `delta`, as `id`.
  void start_load(RevisionId id, RevisionId stored_id, const std::string& delta,
                  Callback<SharedModel> done);
  absl::StatusOr<SharedModel> find_or_load_model(RevisionId id);
  absl::StatusOr<SharedModel> add_model(RevisionId id,
                                        absl::StatusOr<PartitionedModel> model);

  const pb::Genesis& genesis_;
  const ModelLoader loader_;
  TaskQueue& tasks_;
  std::size_t idle_limit_bytes_ = SIZE_MAX;
  SharedModel newest_;
  PartitionedModel newest_copy_;
  std::map<RevisionId, Entry> entries_;
  // Of the last retain_models_from.
  std::vector<RevisionId> retained_ids_;
  std::map<RevisionId, std::vector<Callback<SharedModel>>> waiters_;
};

}  // namespace twinwarp
