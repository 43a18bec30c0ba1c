#include "commit/grant_relay.h"

#include <algorithm>

namespace twinwarp {
namespace {

// The coordinator's machine spends most of its time on packets, so a node
// limits those to its parent. See journal/commit-grants.md.
constexpr Duration kMinBatchInterval = 3500 * kMicrosecond;
constexpr Duration kMeanPacketInterval = 8 * kMillisecond;
constexpr Duration kMaxPacketBacklog = 8 * kMeanPacketInterval;

}  // namespace

GrantRelay::GrantRelay(const NodeContext& context, const ClusterView& view)
    : context_(context), view_(view) {
  context.messenger.register_receiver<pb::GrantBatch>(
      [this](Peer, pb::GrantBatch& batch) {
        if (batch.epoch() != view_.configuration.epoch()) return;
        for (const pb::Grant& grant : batch.grants()) add_grant(grant);
        get_unsent_batch().mutable_watermarks()->MergeFrom(batch.watermarks());
      });
}

void GrantRelay::add_grant(const pb::Grant& grant) {
  auto& grants = *get_unsent_batch().mutable_grants();
  const auto older =
      std::ranges::find(grants, grant.primary(), &pb::Grant::primary);
  *(older == grants.end() ? grants.Add() : &*older) = grant;
}

void GrantRelay::add_watermark(const std::string& source, Time time,
                               std::uint64_t source_version) {
  pb::AdmittedWatermark& watermark = *get_unsent_batch().add_watermarks();
  watermark.set_source(source);
  watermark.set_time(time);
  watermark.set_source_version(source_version);
}

void GrantRelay::flush_batch() {
  const pb::GrantBatch& batch = get_unsent_batch();
  const bool is_empty = batch.grants().empty() && batch.watermarks().empty();
  if (view_.parent == context_.get_index()) {
    if (is_empty) return;
    pb::RootGrants root;
    root.mutable_batch()->Swap(&unsent_);
    return context_.messenger.send_message(view_.parent, root);
  }
  const Time now = context_.get_running_time();
  if (!context_.messenger.has_buffered_messages(view_.parent) &&
      (is_empty || now - send_time_ < kMinBatchInterval ||
       backlog_end_time_ + kMeanPacketInterval - now > kMaxPacketBacklog)) {
    return;
  }
  backlog_end_time_ =
      std::min(std::max(backlog_end_time_, now) + kMeanPacketInterval,
               now + kMaxPacketBacklog);
  if (is_empty) return;
  send_time_ = now;
  context_.messenger.send_message(view_.parent, batch);
  unsent_.Clear();
}

pb::GrantBatch& GrantRelay::get_unsent_batch() {
  if (unsent_.epoch() != view_.configuration.epoch()) {
    unsent_.Clear();
    unsent_.set_epoch(view_.configuration.epoch());
  }
  return unsent_;
}

}  // namespace twinwarp
