#include "cluster/version_recorder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/genesis_store.h"
#include "cluster/revision.pb.h"
#include "cluster/settings.h"
#include "cluster/voter_set.h"

namespace twinwarp {
namespace {

constexpr Duration kRevisionFetchTimeout = 2 * kSecond;
constexpr std::uint32_t kMaxRevisionTimeoutFactor = 10;

// Whether the switches from `added` on are an upgrade, followed by those from
// `missing` on: the edits that the earlier release had not committed.
bool is_inserted_upgrade(const VersionSwitches& known,
                         VersionSwitches::const_iterator missing,
                         const VersionSwitches& switches,
                         VersionSwitches::const_iterator added) {
  const auto is_same_edit = [](const auto& left, const auto& right) {
    return left.time() == right.time() &&
           left.revision_id() == right.revision_id();
  };
  return added != switches.end() &&
         added->model_version() > missing->model_version() &&
         std::mismatch(missing, known.end(), std::next(added), switches.end(),
                       is_same_edit)
                 .first == known.end();
}

}  // namespace

VersionRecorder::VersionRecorder(pb::Genesis& genesis, NodeIndex node,
                                 Storage& storage, Messenger& messenger,
                                 ModelStore& models)
    : genesis_(genesis),
      node_(node),
      storage_(storage),
      messenger_(messenger),
      models_(models) {
  messenger.register_service<pb::RevisionRequest, pb::Revision>(
      [this](Peer, pb::RevisionRequest& request,
             const Callback<pb::Revision>& reply) {
        const pb::Revision* const revision =
            find_revision(genesis_, request.id());
        if (revision != nullptr) return reply(*revision);
        reply(absl::NotFoundError("this node lacks the revision"));
      });
  messenger.register_service<pb::RevisionAnnouncement, pb::Empty>(
      [this](Peer, pb::RevisionAnnouncement& announcement,
             const Callback<pb::Empty>& reply) {
        const pb::Revision& revision = announcement.revision();
        // The sender reports an invalid revision.
        if (revision.parent_id() == get_newest_revision_id(genesis_))
          models_.load_revision(revision, [](const auto&) {});
        reply(pb::Empty());
      });
}

void VersionRecorder::upgrade_format() {
  if (genesis_.format_version() == kFormatVersion) return;
  genesis_.set_format_version(kFormatVersion);
  store_genesis();
}

absl::Status VersionRecorder::record_switches(const VersionSwitches& switches) {
  const VersionSwitches& known = genesis_.switches();
  const auto [missing, added] = std::ranges::mismatch(
      known, switches,
      [](const pb::VersionSwitch& left, const pb::VersionSwitch& right) {
        return left.time() == right.time() &&
               left.model_version() == right.model_version();
      });
  if (missing != known.end() &&
      !is_inserted_upgrade(known, missing, switches, added)) {
    return absl::DataLossError(fmt::format(
        "the control nodes lack the switch to model_version={} at {}, which "
        "node {} has recorded",
        missing->model_version(), format_time(missing->time()), node_));
  }
  if (added == switches.end()) return absl::OkStatus();
  const RevisionId newest_id = switches.rbegin()->revision_id();
  TWINWARP_RETURN_IF_ERROR(prepare_revision(newest_id, /*source=*/0));
  *genesis_.mutable_switches() = switches;
  // Another child of its parent has been chosen.
  const auto is_obsolete = [&](const pb::Revision& revision) {
    const RevisionId parent_id = revision.parent_id();
    return find_revision_switch(genesis_, revision.id()) == nullptr &&
           parent_id != newest_id &&
           (parent_id == 0 ||
            find_revision_switch(genesis_, parent_id) != nullptr);
  };
  auto& revisions = *genesis_.mutable_revisions();
  revisions.erase(
      std::remove_if(revisions.begin(), revisions.end(), is_obsolete),
      revisions.end());
  store_genesis();
  return models_.update_newest_model();
}

void VersionRecorder::record_revision(pb::Revision revision) {
  if (find_revision(genesis_, revision.id()) != nullptr) return;
  *genesis_.add_revisions() = std::move(revision);
  store_genesis();
}

absl::Status VersionRecorder::prepare_revision(RevisionId id,
                                               NodeIndex source) {
  if (id == 0 || find_revision_switch(genesis_, id) != nullptr)
    return absl::OkStatus();
  RevisionId missing_id = id;
  while (const pb::Revision* const revision =
             find_revision(genesis_, missing_id)) {
    missing_id = revision->parent_id();
  }
  // The parent runs until the switch, and is needed for the migration.
  const auto is_loaded = [this](RevisionId needed_id) {
    if (models_.find_model(needed_id) != nullptr) return true;
    if (!std::exchange(is_preparing_, true)) {
      models_.load_model(needed_id,
                         [this](const absl::StatusOr<SharedModel>& model) {
                           is_preparing_ = false;
                           if (!model.ok())
                             spdlog::error("{}", model.status().ToString());
                         });
    }
    return false;
  };
  if (missing_id != 0) {
    fetch_revision(missing_id, source);
  } else if (is_loaded(id) &&
             is_loaded(find_revision(genesis_, id)->parent_id())) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(fmt::format(
      "node {} is loading the plant's revision {:016x}", node_, id));
}

// A quorum of the control nodes has each revision that a switch has chosen.
void VersionRecorder::fetch_revision(RevisionId id, NodeIndex source) {
  if (std::exchange(is_preparing_, true)) return;
  const VoterSet voters(genesis_);
  const std::uint32_t position = failed_fetch_count_ % (voters.size() + 1);
  const std::uint32_t pass = failed_fetch_count_ / (voters.size() + 1);
  const NodeIndex peer =
      position == 0 ? source : voters.get_node(node_ + position);
  const NodeIndex relay = pass / 2 % genesis_.node_count();
  pb::RevisionRequest request;
  request.set_id(id);
  messenger_.call_peer<pb::Revision>(
      pass % 2 == 0 || relay == node_ ? PeerRoute(peer)
                                      : PeerRoute(peer, relay),
      Lane::kBulk, request,
      kRevisionFetchTimeout * std::min(pass + 1, kMaxRevisionTimeoutFactor),
      [this](absl::StatusOr<pb::Revision> revision) {
        is_preparing_ = false;
        failed_fetch_count_ = revision.ok() ? 0 : failed_fetch_count_ + 1;
        if (revision.ok()) record_revision(*std::move(revision));
      });
}

void VersionRecorder::record_settings(const pb::Settings& settings) {
  if (settings.version() <= genesis_.settings().version()) return;
  *genesis_.mutable_settings() = settings;
  store_genesis();
}

void VersionRecorder::store_genesis() {
  WriteBatch batch;
  write_genesis(genesis_, node_, batch);
  storage_.write(std::move(batch), {});
}

}  // namespace twinwarp
