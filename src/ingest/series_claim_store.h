#pragma once

#include <string>

#include "absl/container/flat_hash_map.h"
#include "base/status.h"
#include "ingest/series.pb.h"
#include "storage/storage.h"

namespace twinwarp {

// Bounds a task on a control node's protocol thread.
inline constexpr int kMaxClaimsPerCall = 500;
// A bridge truncates a longer tag.
inline constexpr std::size_t kMaxClaimTagBytes = 1024;

std::string get_claim_key(const std::string& sensor);

// One control node's claims.
class SeriesClaimStore {
 public:
  explicit SeriesClaimStore(Storage& storage) : storage_(storage) {}

  // Keeps the first claim of each sensor, or else the first confirmed one, and
  // replies with those once they are durable. With `replaces_scope`, a claim
  // replaces one of the same source and another scope.
  void store_claims(pb::SeriesClaims claims, bool replaces_scope,
                    Callback<pb::SeriesClaims> reply);

  // Returns durable claims whose keys follow `after_key`; none at the end.
  pb::SeriesClaims read_page(const std::string& after_key) const;

 private:
  Storage& storage_;
  // By key. Storage::read need not return them yet.
  absl::flat_hash_map<std::string, std::string> pending_values_;
};

}  // namespace twinwarp
