#include "ingest/series_registry.h"

#include <memory>
#include <utility>

#include "storage/file_bytes.h"
#include "storage/storage_key.h"
#include "storage/value_files.h"

namespace twinwarp {
namespace {

constexpr char kClaimPrefix = 'b';

// A name has no zero byte, so no name equals the hash of a long one.
std::string get_claim_key(const std::string& sensor) {
  if (sensor.size() < ValueFiles::kMaxKeySize) return kClaimPrefix + sensor;
  return encode_key(kClaimPrefix,
                    {0, hash_bytes(sensor, 0), hash_bytes(sensor, 1)});
}

struct ClaimRound {
  pb::SeriesClaims claims;
  // `claims`, with each tag that a control node contradicts replaced.
  pb::SeriesClaims owners;
  Callback<pb::SeriesClaims> done;
  std::uint32_t reply_count = 0;
  std::uint32_t failure_count = 0;
};

}  // namespace

SeriesRegistry::SeriesRegistry(const NodeContext& context) : context_(context) {
  context.messenger.register_service<pb::SeriesClaims, pb::SeriesClaims>(
      [this](Peer, pb::SeriesClaims& claims, Callback<pb::SeriesClaims> reply) {
        store_claims(std::move(claims), std::move(reply));
      });
}

void SeriesRegistry::claim_series(const pb::SeriesClaims& claims,
                                  Callback<pb::SeriesClaims> done) {
  const auto round =
      std::make_shared<ClaimRound>(ClaimRound{claims, claims, std::move(done)});
  const auto handle_reply =
      [this,
       round](const absl::StatusOr<RoutedReply<pb::SeriesClaims>>& result) {
        if (!round->done) return;
        if (!result.ok()) {
          if (++round->failure_count + context_.get_quorum_size() <=
              context_.get_voter_count())
            return;
          ++consecutive_failure_count_;
          return std::exchange(round->done, nullptr)(result.status());
        }
        TWINWARP_CHECK(result->reply.claims_size() ==
                       round->claims.claims_size());
        for (int index = 0; index < round->claims.claims_size(); ++index) {
          const std::string& tag = result->reply.claims(index).tag();
          if (tag != round->claims.claims(index).tag())
            round->owners.mutable_claims(index)->set_tag(tag);
        }
        if (++round->reply_count < context_.get_quorum_size()) return;
        consecutive_failure_count_ = 0;
        std::exchange(round->done, nullptr)(std::move(round->owners));
      };
  for (NodeIndex voter = 0; voter < context_.get_voter_count(); ++voter) {
    send_hedged_call<pb::SeriesClaims>(
        context_.messenger,
        consecutive_failure_count_ == 0
            ? std::vector{PeerRoute(voter)}
            : context_.list_routes(voter, consecutive_failure_count_),
        claims, kRequestTimeout, handle_reply);
  }
}

void SeriesRegistry::store_claims(pb::SeriesClaims claims,
                                  Callback<pb::SeriesClaims> reply) {
  WriteBatch batch;
  for (pb::SeriesClaim& claim : *claims.mutable_claims()) {
    const std::string key = get_claim_key(claim.sensor());
    const auto pending = pending_values_.find(key);
    const auto stored = parse_message<pb::SeriesClaim>(
        pending != pending_values_.end()
            ? pending->second
            : context_.storage.read(key).value_or(""));
    if (!stored.tag().empty() && stored.scope() == claim.scope()) {
      claim = stored;
    } else {
      batch.put(key, pending_values_[key] = claim.SerializeAsString());
    }
  }
  if (pending_values_.empty()) return reply(std::move(claims));
  // An empty batch still waits for the earlier ones.
  context_.storage.write(batch, [this, batch, claims = std::move(claims),
                                 reply = std::move(reply)] {
    for (const WriteBatch::Operation& operation : batch.operations) {
      const auto pending = pending_values_.find(operation.key);
      if (pending != pending_values_.end() &&
          pending->second == *operation.argument)
        pending_values_.erase(pending);
    }
    reply(claims);
  });
}

}  // namespace twinwarp
