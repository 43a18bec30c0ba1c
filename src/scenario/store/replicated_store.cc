#include "scenario/store/replicated_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "cluster/settings.h"
#include "placement/placement.h"
#include "twin/voter_quorum.h"

namespace twinwarp {
namespace {

constexpr Duration kCallTimeout = 2 * kSecond;
constexpr Duration kRepairInterval = kSecond;

}  // namespace

ReplicatedStore::ReplicatedStore(const ScenarioContext& context,
                                 Storage& storage)
    : context_(context), voters_(context.twin.get_genesis()), store_(storage) {
  register_calls();
  if (voters_.contains_node(context.twin.get_node_index())) {
    context.twin.set_missing_record_count(1);
  }
}

void ReplicatedStore::register_calls() {
  Messenger& messenger = context_.twin.get_messenger();
  messenger.register_service<pb::ScenarioRecord, pb::Empty>(
      [this](Peer, pb::ScenarioRecord& record, Callback<pb::Empty> reply) {
        if (absl::Status status = check_epoch(record); !status.ok())
          return reply(std::move(status));
        store_.write_record(std::move(record),
                            [reply = std::move(reply)] { reply(pb::Empty()); });
      });
  messenger.register_service<pb::ScenarioRead, pb::ScenarioRecord>(
      [this](Peer, pb::ScenarioRead& read,
             const Callback<pb::ScenarioRecord>& reply) {
        reply(read_local_record(read));
      });
  messenger.register_service<pb::ScenarioIndex, pb::ScenarioIndex>(
      [this](Peer, pb::ScenarioIndex& index,
             const Callback<pb::ScenarioIndex>& reply) {
        promised_epoch_ = std::max(promised_epoch_, index.promised_epoch());
        index.set_promised_epoch(promised_epoch_);
        auto send_index = [this, index, reply]() mutable {
          if (!index.has_digest() || index.digest() != store_.get_digest()) {
            for (const auto& [id, entry] : store_.get_index()) {
              *index.add_entries() = entry;
            }
          }
          reply(std::move(index));
        };
        // Only a fence needs the pending writes, which a frozen disk never
        // completes.
        if (index.has_digest()) return send_index();
        store_.flush_writes(std::move(send_index));
      });
}

absl::Status ReplicatedStore::check_epoch(
    const pb::ScenarioRecord& record) const {
  if (!get_record_version(record).is_final() ||
      (has_read_all_peers_ && record.scheduler_epoch() >= promised_epoch_)) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      fmt::format("the scheduler of epoch={} may have been replaced",
                  record.scheduler_epoch()));
}

void ReplicatedStore::tick() {
  const NodeIndex self = context_.twin.get_node_index();
  if (!voters_.contains_node(self)) return;
  copy_next_record();
  if (!is_repaired_) repair_after_restart();
  if (context_.get_monotonic_time() < next_repair_time_) return;
  next_repair_time_ = context_.get_monotonic_time() + kRepairInterval;
  last_repair_peer_ = voters_.get_successor(last_repair_peer_);
  if (last_repair_peer_ != self) {
    fetch_index(last_repair_peer_, /*is_complete=*/false,
                [](const auto& /*index*/) {});
  }
}

void ReplicatedStore::write_record(const pb::ScenarioRecord& record,
                                   StatusCallback done) {
  const auto quorum = std::make_shared<VoterQuorum>(
      context_.twin, QuorumRule::kLocalMajority, std::move(done));
  for (const NodeIndex node : voters_) {
    context_.twin.get_messenger().call_peer<pb::Empty>(
        node, Lane::kBulk, record, kCallTimeout,
        [this, quorum, node](const absl::StatusOr<pb::Empty>& reply) {
          // Each quorum needs the scheduler's own disk.
          if (node == context_.twin.get_node_index() && !reply.ok())
            context_.twin.probe_disk();
          quorum->record_reply(node, reply.status());
        });
  }
}

void ReplicatedStore::read_record(const pb::ScenarioRead& read,
                                  Callback<pb::ScenarioRecord> done) {
  if (!missing_records_.contains(read.id()))
    return done(read_local_record(read));
  fetch_record(read.id(), [this, read,
                           done = std::move(done)](const absl::Status& status) {
    if (!status.ok()) return done(status);
    done(read_local_record(read));
  });
}

absl::StatusOr<pb::ScenarioRecord> ReplicatedStore::read_local_record(
    const pb::ScenarioRead& read) {
  if (auto record = store_.read_record(read)) return *std::move(record);
  return absl::NotFoundError(
      fmt::format("no scenario has id=\"{:.80}\"", read.id()));
}

absl::StatusOr<pb::ScenarioRecord> ReplicatedStore::find_local_record(
    const pb::ScenarioRead& read) {
  const auto missing = missing_records_.find(read.id());
  if (missing != missing_records_.end() &&
      !store_.contains_record(read.id(), missing->second.version)) {
    return absl::UnavailableError(fmt::format(
        "scenario id={} is being copied to the scheduler's node", read.id()));
  }
  return read_local_record(read);
}

void ReplicatedStore::synchronize_indexes(StatusCallback done) {
  fetch_indexes(
      /*is_complete=*/false,
      [done = std::move(done)](const absl::StatusOr<Indexes>& indexes) {
        done(indexes.status());
      });
}

void ReplicatedStore::fence_stores(std::uint64_t epoch,
                                   Callback<std::set<std::string>> done) {
  promised_epoch_ = std::max(promised_epoch_, epoch);
  const auto count_copies =
      [this, done = std::move(done)](const absl::StatusOr<Indexes>& indexes) {
        if (!indexes.ok()) return done(indexes.status());
        // A version that only evicted nodes have was never acknowledged.
        std::erase_if(missing_records_, [&](const auto& item) {
          return !indexes->contains(item.second.holder) &&
                 !is_participant(context_.twin.get_configuration(),
                                 item.second.holder);
        });
        std::map<std::string_view, std::vector<RecordVersion>> copies;
        for (const auto& [node, index] : *indexes) {
          merge_index(node, index);
          for (const pb::ScenarioIndex::Entry& entry : index.entries())
            copies[entry.id()].push_back(get_record_version(entry));
        }
        std::set<std::string> ids;
        for (const auto& [id, versions] : copies) {
          const RecordVersion newest = std::ranges::max(versions);
          if (newest.is_final() &&
              std::ranges::count(versions, newest) > voters_.size() / 2)
            ids.emplace_hint(ids.end(), id);
        }
        done(std::move(ids));
      };
  fetch_indexes(/*is_complete=*/true, count_copies);
}

void ReplicatedStore::fetch_indexes(bool is_complete, Callback<Indexes> done) {
  const auto indexes = std::make_shared<Indexes>();
  const auto quorum = std::make_shared<VoterQuorum>(
      context_.twin, QuorumRule::kLocalMajorityAfterAll,
      [indexes, done = std::move(done)](const absl::Status& status) {
        if (!status.ok()) return done(status);
        done(std::move(*indexes));
      });
  for (const NodeIndex node : voters_) {
    fetch_index(node, is_complete,
                [=](absl::StatusOr<pb::ScenarioIndex> index) {
                  if (index.ok()) (*indexes)[node] = std::move(*index);
                  quorum->record_reply(node, index.status());
                });
  }
}

std::optional<RecordVersion> ReplicatedStore::find_version(
    const std::string& id) const {
  std::optional<RecordVersion> version;
  if (const auto entry = store_.get_index().find(id);
      entry != store_.get_index().end())
    version = get_record_version(entry->second);
  const auto missing = missing_records_.find(id);
  if (missing == missing_records_.end()) return version;
  return std::max(version, std::optional(missing->second.version));
}

bool ReplicatedStore::is_accepted(const std::string& id) const {
  const std::optional<RecordVersion> version = find_version(id);
  return version && version->is_accepted();
}

std::optional<std::string> ReplicatedStore::find_id_with_suffix(
    const std::string& suffix) const {
  std::optional<std::string> best_id;
  const auto compare_ids = [&](const auto& records) {
    for (const auto& [id, entry] : records) {
      if (id.ends_with(suffix) &&
          (!best_id || find_version(id) > find_version(*best_id)))
        best_id = id;
    }
  };
  compare_ids(store_.get_index());
  compare_ids(missing_records_);
  return best_id;
}

bool ReplicatedStore::is_finished(const std::string& id) const {
  const std::optional<RecordVersion> version = find_version(id);
  return version && version->is_final();
}

std::vector<std::string> ReplicatedStore::list_unfinished_ids() const {
  std::vector<std::string> ids;
  for (const auto& [id, entry] : store_.get_index()) {
    if (get_record_version(entry).is_runnable() &&
        !missing_records_.contains(id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<std::string> ReplicatedStore::list_ids(
    std::size_t limit, const std::string& before_id) const {
  std::set<std::string, std::greater<>> ids;
  const auto add_ids = [&](const auto& records) {
    auto entry =
        before_id.empty() ? records.end() : records.lower_bound(before_id);
    for (std::size_t count = 0; count < limit && entry != records.begin();) {
      if (!is_accepted((--entry)->first)) continue;
      ids.insert(entry->first);
      ++count;
    }
  };
  add_ids(store_.get_index());
  add_ids(missing_records_);
  std::vector<std::string> list(ids.begin(), ids.end());
  list.resize(std::min(list.size(), limit));
  return list;
}

void ReplicatedStore::fetch_index(NodeIndex peer, bool is_complete,
                                  Callback<pb::ScenarioIndex> done) {
  pb::ScenarioIndex request;
  if (!is_complete) request.set_digest(store_.get_digest());
  request.set_promised_epoch(promised_epoch_);
  context_.twin.get_messenger().call_peer<pb::ScenarioIndex>(
      peer, Lane::kBulk, request, kCallTimeout,
      [this, peer,
       done = std::move(done)](absl::StatusOr<pb::ScenarioIndex> index) {
        if (index.ok()) merge_index(peer, *index);
        done(std::move(index));
      });
}

void ReplicatedStore::merge_index(NodeIndex peer,
                                  const pb::ScenarioIndex& index) {
  promised_epoch_ = std::max(promised_epoch_, index.promised_epoch());
  for (const pb::ScenarioIndex::Entry& entry : index.entries()) {
    const RecordVersion version = get_record_version(entry);
    if (store_.contains_record(entry.id(), version)) continue;
    MissingRecord& missing =
        missing_records_.try_emplace(entry.id(), MissingRecord{version})
            .first->second;
    if (version >= missing.version) missing = {version, peer};
  }
}

void ReplicatedStore::fetch_record(const std::string& id, StatusCallback done) {
  const MissingRecord missing = missing_records_.at(id);
  const auto remove_missing_record = [this, id, missing, done] {
    const auto entry = missing_records_.find(id);
    if (entry != missing_records_.end() &&
        entry->second.version == missing.version) {
      missing_records_.erase(entry);
    }
    done(absl::OkStatus());
  };
  if (store_.contains_record(id, missing.version))
    return remove_missing_record();
  pb::ScenarioRead read;
  read.set_id(id);
  read.set_detail(pb::ScenarioRead::AREA_SERIES);
  const auto store_record =
      [this, remove_missing_record,
       done = std::move(done)](absl::StatusOr<pb::ScenarioRecord> record) {
        if (absl::IsNotFound(record.status())) return remove_missing_record();
        if (!record.ok()) return done(record.status());
        store_.write_record(*std::move(record), remove_missing_record);
      };
  context_.twin.get_messenger().call_peer<pb::ScenarioRecord>(
      missing.holder, Lane::kBulk, read, kCallTimeout, store_record);
}

void ReplicatedStore::repair_after_restart() {
  const pb::Configuration& configuration = context_.twin.get_configuration();
  if (configuration.epoch() == 0) return;
  std::size_t missing_count = missing_records_.size();
  for (const NodeIndex peer : voters_) {
    // An evicted node is the other fault, so a third has each record.
    if (read_peers_.contains(peer) || !is_participant(configuration, peer)) {
      continue;
    }
    ++missing_count;
    if (!requested_peers_.insert(peer).second) continue;
    fetch_index(peer, /*is_complete=*/false, [this, peer](const auto& index) {
      requested_peers_.erase(peer);
      if (index.ok()) read_peers_.insert(peer);
    });
  }
  has_read_all_peers_ |= missing_count == missing_records_.size();
  is_repaired_ = missing_count == 0;
  context_.twin.set_missing_record_count(missing_count);
}

// Copies the newest first, because those may be unfinished.
void ReplicatedStore::copy_next_record() {
  if (is_copying_ || missing_records_.empty()) return;
  auto next = missing_records_.lower_bound(last_copied_id_);
  if (next == missing_records_.begin()) next = missing_records_.end();
  last_copied_id_ = std::prev(next)->first;
  is_copying_ = true;
  fetch_record(last_copied_id_,
               [this](const absl::Status& /*status*/) { is_copying_ = false; });
}

}  // namespace twinwarp
