#include "ingest/series_registry.h"

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "placement/placement.h"

namespace twinwarp {
namespace {

// How long a round waits for further replies if the first majority disagrees.
constexpr Duration kContestedClaimTimeout = 100 * kMillisecond;
constexpr Duration kClaimCopyRetryDelay = 500 * kMillisecond;

struct ClaimRound {
  // Confirms the owner of each sensor that has one. Returns whether all have.
  bool decide_owners(std::uint32_t quorum_size) {
    for (int index = 0; index < claims.claims_size(); ++index) {
      std::map<std::string_view, std::uint32_t> vote_counts;
      pb::SeriesClaim& owner = *claims.mutable_claims(index);
      for (const pb::SeriesClaims& reply : replies) {
        const pb::SeriesClaim& claim = reply.claims(index);
        if (!claim.is_confirmed() && ++vote_counts[claim.tag()] < quorum_size)
          continue;
        owner = claim;
        owner.set_is_confirmed(true);
        if (claim.is_confirmed()) break;
      }
    }
    return std::ranges::all_of(claims.claims(), &pb::SeriesClaim::is_confirmed);
  }

  void finish_round() {
    if (done) std::exchange(done, nullptr)(std::move(claims));
  }

  pb::SeriesClaims claims;
  Callback<pb::SeriesClaims> done;
  std::vector<pb::SeriesClaims> replies;
  std::uint32_t failure_count = 0;
};

struct ClaimListing {
  void add_page(const pb::SeriesClaims& page) {
    for (const pb::SeriesClaim& claim : page.claims()) {
      const auto [entry, is_new] =
          indexes.emplace(claim.sensor(), claims.claims_size());
      pb::SeriesClaim& listed =
          is_new ? *claims.add_claims() : *claims.mutable_claims(entry->second);
      if (!listed.is_confirmed()) listed = claim;
    }
  }

  pb::SeriesClaims claims;
  // Into `claims`, by sensor.
  absl::flat_hash_map<std::string, int> indexes;
  std::uint32_t failure_count = 0;
  std::uint32_t success_count = 0;
};

}  // namespace

SeriesRegistry::SeriesRegistry(const NodeContext& context)
    : context_(context), store_(context.storage) {
  context.messenger.register_service<pb::SeriesClaims, pb::SeriesClaims>(
      [this](Peer, pb::SeriesClaims& claims, Callback<pb::SeriesClaims> reply) {
        store_.store_claims(std::move(claims), /*replaces_scope=*/true,
                            std::move(reply));
      });
  context.messenger.register_service<pb::SeriesPageRequest, pb::SeriesClaims>(
      [this](Peer, pb::SeriesPageRequest& request,
             const Callback<pb::SeriesClaims>& reply) {
        const bool is_known = request.has_known_digest() &&
                              request.known_digest() == store_.get_digest();
        reply(is_known ? pb::SeriesClaims()
                       : store_.read_page(request.page_index()));
      });
  if (!context.voters.contains_node(context.get_index())) return;
  for (const NodeIndex voter : context.voters) {
    if (voter == context.get_index()) continue;
    unread_voters_.push_back(voter);
    copy_claims(voter);
  }
  // With other voters, copy_claims moves the single claims into pages.
  if (unread_voters_.empty())
    store_.store_claims({}, /*replaces_scope=*/false, [](const auto&) {});
}

std::size_t SeriesRegistry::count_unread_voters(
    const pb::Configuration& configuration) const {
  return std::ranges::count_if(unread_voters_, [&](NodeIndex voter) {
    return is_participant(configuration, voter);
  });
}

void SeriesRegistry::claim_series(const pb::SeriesClaims& claims,
                                  Callback<pb::SeriesClaims> done) {
  pb::SeriesClaims owners;
  pb::SeriesClaims undecided;
  for (const pb::SeriesClaim& claim : claims.claims()) {
    pb::SeriesClaim& owner = *owners.add_claims();
    if (const pb::SeriesClaim* const local_owner = find_local_owner(claim)) {
      owner = *local_owner;
    } else {
      *undecided.add_claims() = claim;
    }
  }
  if (undecided.claims().empty()) {
    // The caller's next claims must not extend this task.
    return context_.tasks.post_task(
        WorkClass::kReadings,
        [done = std::move(done), owners = std::move(owners)] { done(owners); });
  }
  auto add_owners =
      [done, owners = std::move(owners)](
          const absl::StatusOr<pb::SeriesClaims>& decided) mutable {
        if (!decided.ok()) return done(decided.status());
        int index = 0;
        for (pb::SeriesClaim& owner : *owners.mutable_claims()) {
          if (!owner.is_confirmed()) owner = decided->claims(index++);
        }
        done(std::move(owners));
      };
  run_round(undecided,
            [this, done = std::move(done), add_owners = std::move(add_owners)](
                const absl::StatusOr<pb::SeriesClaims>& decided) {
              if (!decided.ok()) return done(decided.status());
              // Stores the confirmations, so that one surviving copy decides.
              run_round(*decided, add_owners);
            });
}

const pb::SeriesClaim* SeriesRegistry::find_local_owner(
    const pb::SeriesClaim& claim) const {
  const pb::SeriesClaim* const stored = store_.find_claim(claim.sensor());
  const bool is_owner =
      stored != nullptr && stored->is_confirmed() &&
      stored->source() == claim.source() && stored->scope() == claim.scope() &&
      stored->tag() == claim.tag() && !adds_context(claim, *stored);
  return is_owner ? stored : nullptr;
}

void SeriesRegistry::list_claims(const Callback<pb::SeriesClaims>& done) {
  const auto listing = std::make_shared<ClaimListing>();
  const auto handle_result = [this, listing, done](const absl::Status& status) {
    const std::uint32_t quorum_size = context_.get_quorum_size();
    if (status.ok() && ++listing->success_count == quorum_size) {
      consecutive_failure_count_ = 0;
      done(listing->claims);
    } else if (!status.ok() && ++listing->failure_count ==
                                   context_.voters.size() - quorum_size + 1) {
      ++consecutive_failure_count_;
      done(status);
    }
  };
  for (const NodeIndex voter : context_.voters) {
    const std::vector<PeerRoute> routes = list_routes(voter);
    read_pages(routes[consecutive_failure_count_ % routes.size()], {},
               std::bind_front(&ClaimListing::add_page, listing),
               handle_result);
  }
}

std::vector<PeerRoute> SeriesRegistry::list_routes(NodeIndex voter) const {
  if (consecutive_failure_count_ == 0) return {PeerRoute(voter)};
  return context_.list_routes(voter, consecutive_failure_count_);
}

void SeriesRegistry::run_round(const pb::SeriesClaims& claims,
                               Callback<pb::SeriesClaims> done) {
  const auto round =
      std::make_shared<ClaimRound>(ClaimRound{claims, std::move(done)});
  const auto handle_reply =
      [this,
       round](const absl::StatusOr<RoutedReply<pb::SeriesClaims>>& result) {
        if (!round->done) return;
        const std::uint32_t quorum_size = context_.get_quorum_size();
        if (!result.ok()) {
          if (++round->failure_count + quorum_size <= context_.voters.size())
            return;
          ++consecutive_failure_count_;
          return std::exchange(round->done, nullptr)(result.status());
        }
        TWINWARP_CHECK(result->reply.claims_size() ==
                       round->claims.claims_size());
        round->replies.push_back(result->reply);
        if (round->replies.size() < quorum_size) return;
        consecutive_failure_count_ = 0;
        if (round->decide_owners(quorum_size) ||
            round->replies.size() == context_.voters.size()) {
          return round->finish_round();
        }
        context_.tasks.schedule_timer(kContestedClaimTimeout,
                                      [round] { round->finish_round(); });
      };
  for (const NodeIndex voter : context_.voters) {
    send_hedged_call<pb::SeriesClaims>(context_.messenger, list_routes(voter),
                                       claims, kRequestTimeout, handle_reply);
  }
}

void SeriesRegistry::copy_claims(NodeIndex voter) {
  pb::SeriesPageRequest request;
  request.set_known_digest(store_.get_digest());
  read_pages(
      voter, request,
      [this](const pb::SeriesClaims& page) {
        store_.store_claims(page, /*replaces_scope=*/false, [](const auto&) {});
      },
      [this, voter](const absl::Status& status) {
        if (status.ok()) {
          // The reply waits until the pages are durable.
          return store_.store_claims({}, /*replaces_scope=*/false,
                                     [this, voter](const auto&) {
                                       std::erase(unread_voters_, voter);
                                     });
        }
        context_.tasks.schedule_timer(kClaimCopyRetryDelay,
                                      [this, voter] { copy_claims(voter); });
      });
}

void SeriesRegistry::read_pages(PeerRoute route,
                                const pb::SeriesPageRequest& request,
                                const PageHandler& handle_page,
                                const StatusCallback& done) {
  pb::SeriesPageRequest next_request;
  next_request.set_page_index(request.page_index() + 1);
  context_.messenger.call_peer<pb::SeriesClaims>(
      route, Lane::kBulk, request, kRequestTimeout,
      [=, this](const absl::StatusOr<pb::SeriesClaims>& page) {
        if (!page.ok() || page->claims().empty()) return done(page.status());
        handle_page(*page);
        read_pages(route, next_request, handle_page, done);
      });
}

}  // namespace twinwarp
