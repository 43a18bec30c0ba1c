#include "ingest/series_claim_store.h"

#include <utility>

#include "rpc/message_codec.h"
#include "storage/file_bytes.h"
#include "storage/storage_key.h"
#include "storage/value_files.h"

namespace twinwarp {
namespace {

constexpr char kClaimPrefix = 'b';
constexpr int kClaimsPerPage = 500;

}  // namespace

// A name has no zero byte, so no name equals the hash of a long one.
std::string get_claim_key(const std::string& sensor) {
  if (sensor.size() < ValueFiles::kMaxKeySize) return kClaimPrefix + sensor;
  return encode_key(kClaimPrefix,
                    {0, hash_bytes(sensor, 0), hash_bytes(sensor, 1)});
}

void SeriesClaimStore::store_claims(pb::SeriesClaims claims,
                                    bool replaces_scope,
                                    Callback<pb::SeriesClaims> reply) {
  WriteBatch batch;
  for (pb::SeriesClaim& claim : *claims.mutable_claims()) {
    const std::string key = get_claim_key(claim.sensor());
    const auto pending = pending_values_.find(key);
    const auto stored = parse_message<pb::SeriesClaim>(
        pending != pending_values_.end() ? pending->second
                                         : storage_.read(key).value_or(""));
    const bool is_replacement =
        stored.scope() == claim.scope() || stored.source() != claim.source()
            ? claim.is_confirmed() && !stored.is_confirmed()
            : replaces_scope;
    if (!stored.tag().empty() && !is_replacement) {
      claim = stored;
    } else {
      batch.put(key, pending_values_[key] = claim.SerializeAsString());
    }
  }
  if (pending_values_.empty()) return reply(std::move(claims));
  // An empty batch still waits for the earlier ones.
  storage_.write(batch, [this, batch, claims = std::move(claims),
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

pb::SeriesClaims SeriesClaimStore::read_page(
    const std::string& after_key) const {
  pb::SeriesClaims page;
  storage_.scan(after_key.empty() ? std::string{kClaimPrefix} : after_key,
                std::string{kClaimPrefix + 1},
                [&](std::string_view key, std::string_view value) {
                  if (key != after_key)
                    *page.add_claims() = parse_message<pb::SeriesClaim>(value);
                  return page.claims_size() < kClaimsPerPage;
                });
  return page;
}

}  // namespace twinwarp
