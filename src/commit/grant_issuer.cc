#include "commit/grant_issuer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinwarp {
namespace {

// With more, waves cost the coordinator less.
constexpr int kMaxRevocationsPerSecond = 400;
constexpr Duration kMaxRevocationBacklog = 3 * kSecond;
constexpr Duration kGrantSuspension = 30 * kSecond;
// A commit by grants needs all primaries. In a larger cluster, each has a share
// of under one revocation a second, and some primary always exceeds that. See
// journal/thousand-nodes.md.
constexpr int kMaxGrantingMemberCount = kMaxRevocationsPerSecond;
// How far a source's clock may be ahead; less than history is written ahead.
constexpr Duration kMaxGrantLead = 150 * kMillisecond;

}  // namespace

GrantIssuer::GrantIssuer(
    const NodeContext& context, const pb::Configuration& configuration,
    const ClusterClock& clock, TreeRelay& tree,
    std::function<void(const pb::RevocationReply&)> on_revoked)
    : context_(context),
      configuration_(configuration),
      clock_(clock),
      tree_(tree),
      on_revoked_(std::move(on_revoked)) {
  grant_.set_primary(context.get_index());
  grant_.set_time(kMinTime);
  grant_.set_expected_time(kMinTime);
  if (configuration.members_size() > kMaxGrantingMemberCount)
    resume_time_ = kMaxTime;
}

Time GrantIssuer::get_watermark(const std::string& source) const {
  const auto entry = watermarks_.find(source);
  return entry == watermarks_.end() ? kMinTime : entry->second;
}

void GrantIssuer::record_watermark(const std::string& source, Time watermark) {
  if (watermark < closed_time_ || is_suspended()) return;
  Time& newest = watermarks_.try_emplace(source, watermark).first->second;
  newest = std::max(newest, watermark);
  // A writer without a hold that is in time never waits for a revocation.
  const Duration lateness = context_.get_settings().lateness();
  Time time = clock_.get_time() + (lateness > 0 ? -lateness : kMaxGrantLead);
  for (const auto& [name, entry] : watermarks_)
    time = std::min(time, entry - kGrantMargin);
  if (time == grant_.expected_time()) return;
  grant_.set_expected_time(time);
  send_grant(/*is_urgent=*/false);
}

void GrantIssuer::raise_grant(Time time, std::uint64_t batch_count) {
  time = std::min(time, get_target_time());
  if (revocation_ || time <= granted_time_) return;
  granted_time_ = time;
  grant_.set_time(time);
  grant_.set_batch_count(batch_count);
  send_grant(/*is_urgent=*/true);
}

void GrantIssuer::revoke_grant(Time time) {
  if (revocation_ || time > granted_time_) return;
  grant_.set_time(time - 1);
  grant_.set_sequence(grant_.sequence() + 1);
  count_revocation();
  pb::RevocationRequest request;
  request.set_epoch(configuration_.epoch());
  *request.mutable_grant() = grant_;
  Revocation& revocation = revocation_.emplace(context_.get_running_time());
  context_.messenger.call_peer<pb::RevocationReply>(
      configuration_.coordinator(), Lane::kLive, request,
      context_.get_call_timeout(),
      revocation.lifetime.guard_callback(
          [this](const absl::StatusOr<pb::RevocationReply>& reply) {
            // It then becomes overdue, and a wave voids the grant.
            if (!reply.ok()) return;
            TWINWARP_CHECK(grant_.time() < granted_time_);
            granted_time_ = grant_.time();
            revocation_.reset();
            on_revoked_(*reply);
          }));
}

void GrantIssuer::count_revocation() {
  const Time now = context_.get_running_time();
  backlog_end_time_ =
      std::max(backlog_end_time_, now) +
      kSecond * configuration_.members_size() / kMaxRevocationsPerSecond;
  if (backlog_end_time_ - now > kMaxRevocationBacklog) {
    resume_time_ = now + kGrantSuspension;
  }
}

bool GrantIssuer::is_revocation_overdue() const {
  return revocation_ && context_.get_running_time() - revocation_->start_time >
                            context_.get_heartbeat_interval();
}

void GrantIssuer::handle_wave(const pb::Directive::Wave& wave) {
  grant_.set_wave(wave.number());
  closed_time_ = wave.close_time();
  requested_time_ =
      wave.requests_grants() && !is_suspended() ? closed_time_ : kMinTime;
  // Such a source has lost its hold, or now writes to other nodes.
  std::erase_if(watermarks_, [this](const auto& entry) {
    return entry.second < closed_time_;
  });
  if (!wave.voids_grants()) return;
  revocation_.reset();
  granted_time_ = kMinTime;
  grant_.set_time(kMinTime);
  grant_.set_expected_time(kMinTime);
}

void GrantIssuer::send_grant(bool is_urgent) {
  grant_.set_sequence(grant_.sequence() + 1);
  tree_.set_grant(grant_, is_urgent);
}

}  // namespace twinwarp
