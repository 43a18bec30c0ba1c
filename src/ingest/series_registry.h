#pragma once

#include "cluster/node_context.h"
#include "ingest/series.pb.h"

namespace twinwarp {

// Keeps the first claim for each sensor on the control nodes, so that two
// series do not merge by reaching different nodes. See
// journal/series-claims.md.
class SeriesRegistry {
 public:
  explicit SeriesRegistry(const NodeContext& context);

  // As TwinService::claim_series.
  void claim_series(const pb::SeriesClaims& claims,
                    Callback<pb::SeriesClaims> done);

 private:
  void store_claims(pb::SeriesClaims claims, Callback<pb::SeriesClaims> reply);

  const NodeContext& context_;
  // By key. Storage::read need not return them yet.
  absl::flat_hash_map<std::string, std::string> pending_values_;
  std::uint64_t consecutive_failure_count_ = 0;
};

}  // namespace twinwarp
