#include "scenario/store/record_finalizer.h"

#include <fmt/format.h>

#include <utility>

namespace twinwarp {

void RecordFinalizer::begin_epoch(std::uint64_t epoch, StatusCallback done) {
  store_.fence_stores(
      epoch, lifetime_.guard_callback(
                 [this, epoch, done = std::move(done)](
                     absl::StatusOr<std::set<std::string>> chosen_ids) {
                   if (!chosen_ids.ok()) return done(chosen_ids.status());
                   if (std::exchange(epoch_, epoch) != epoch)
                     proposals_.clear();
                   chosen_ids_.merge(*chosen_ids);
                   done(absl::OkStatus());
                 }));
}

void RecordFinalizer::finalize_record(pb::ScenarioRecord proposal,
                                      Callback<pb::ScenarioRecord> done) {
  if (store_.is_finished(proposal.request().id()))
    return propose_stored_record(proposal.request().id(), std::move(done));
  propose_record(std::move(proposal), std::move(done));
}

void RecordFinalizer::read_record(const pb::ScenarioRead& read,
                                  Callback<pb::ScenarioRecord> done) {
  store_.read_record(
      read,
      lifetime_.guard_callback([this, done = std::move(done)](
                                   absl::StatusOr<pb::ScenarioRecord> record) {
        if (record.ok() && is_undecided(record->request().id()))
          return propose_stored_record(record->request().id(), done);
        done(std::move(record));
      }));
}

absl::StatusOr<pb::ScenarioRecord> RecordFinalizer::find_local_record(
    const pb::ScenarioRead& read) {
  if (!is_undecided(read.id())) return store_.find_local_record(read);
  propose_stored_record(read.id(), [](const auto& /*record*/) {});
  return absl::UnavailableError(fmt::format(
      "the final state of scenario id={} is being stored", read.id()));
}

void RecordFinalizer::propose_stored_record(const std::string& id,
                                            Callback<pb::ScenarioRecord> done) {
  pb::ScenarioRead read;
  read.set_id(id);
  // This copies a missing version. The store may learn of a newer one
  // meanwhile.
  store_.read_record(
      read, lifetime_.guard_callback(
                [this, read, done = std::move(done)](
                    const absl::StatusOr<pb::ScenarioRecord>& /*header*/) {
                  pb::ScenarioRead full_read = read;
                  full_read.set_detail(pb::ScenarioRead::AREA_SERIES);
                  auto record = store_.find_local_record(full_read);
                  if (!record.ok()) return done(record.status());
                  propose_record(*std::move(record), done);
                }));
}

void RecordFinalizer::propose_record(pb::ScenarioRecord record,
                                     Callback<pb::ScenarioRecord> done) {
  const std::string id = record.request().id();
  if (!get_record_version(record).is_final()) {
    return done(absl::UnavailableError(
        fmt::format("a node has lost its final record of scenario id={}", id)));
  }
  record.set_scheduler_epoch(epoch_);
  const pb::ScenarioRecord proposal =
      proposals_.try_emplace(id, std::move(record)).first->second;
  store_.write_record(
      proposal,
      lifetime_.guard_callback([this, id, proposal, done = std::move(done)](
                                   const absl::Status& status) {
        if (!status.ok()) return done(status);
        proposals_.erase(id);
        // Retention deletes the lowest ids.
        while (!chosen_ids_.empty() &&
               !store_.contains_record(*chosen_ids_.begin()))
          chosen_ids_.erase(chosen_ids_.begin());
        chosen_ids_.insert(id);
        done(proposal);
      }));
}

}  // namespace twinwarp
