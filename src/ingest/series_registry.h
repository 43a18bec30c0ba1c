#pragma once

#include "cluster/node_context.h"
#include "ingest/series_claim_store.h"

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
  // As TwinService::list_series_claims.
  void list_claims(const Callback<pb::SeriesClaims>& done);

  // Counts the participants whose claims this voter has yet to copy.
  std::size_t count_unread_voters(const pb::Configuration& configuration) const;

 private:
  using PageHandler = std::function<void(const pb::SeriesClaims&)>;

  std::vector<PeerRoute> list_routes(NodeIndex voter) const;
  // Returns this node's copy of `claim` if that is confirmed, or else null.
  const pb::SeriesClaim* find_local_owner(const pb::SeriesClaim& claim) const;
  void run_round(const pb::SeriesClaims& claims,
                 Callback<pb::SeriesClaims> done);
  // Stores the claims of `voter` that this node has missed or lost.
  void copy_claims(NodeIndex voter);
  // Starts with the page of `request`.
  void read_pages(PeerRoute route, const pb::SeriesPageRequest& request,
                  const PageHandler& handle_page, const StatusCallback& done);

  const NodeContext& context_;
  SeriesClaimStore store_;
  std::vector<NodeIndex> unread_voters_;
  std::uint64_t consecutive_failure_count_ = 0;
};

}  // namespace twinwarp
