#include "api/ingest/series_claims.h"

#include <utility>

#include "ingest/series_claim_store.h"

namespace twinwarp {

void confirm_bindings(TwinService& service, std::vector<SeriesBinding> bindings,
                      std::vector<SeriesBinding> contested,
                      SeriesBindings& confirmed,
                      Callback<std::vector<SeriesBinding>> done) {
  if (bindings.empty()) return done(std::move(contested));
  pb::SeriesClaims claims;
  for (; !bindings.empty() && claims.claims_size() < kMaxClaimsPerCall;
       bindings.pop_back()) {
    pb::SeriesClaim& claim = *claims.add_claims();
    claim.set_sensor(bindings.back().sensor);
    claim.set_scope(bindings.back().scope);
    claim.set_tag(bindings.back().tag);
  }
  service.claim_series(
      claims, [&service, &confirmed, claims, bindings = std::move(bindings),
               contested = std::move(contested), done = std::move(done)](
                  const absl::StatusOr<pb::SeriesClaims>& owners) mutable {
        if (!owners.ok()) return done(owners.status());
        for (int index = 0; index < claims.claims_size(); ++index) {
          const pb::SeriesClaim& owner = owners->claims(index);
          // The scope of a bridge's claim differs.
          const std::uint64_t scope = claims.claims(index).scope();
          if (owner.is_confirmed()) {
            confirmed.bind_series({owner.sensor(), scope, owner.tag()});
          } else {
            contested.push_back({owner.sensor(), scope, kContestedTag});
          }
        }
        confirm_bindings(service, std::move(bindings), std::move(contested),
                         confirmed, std::move(done));
      });
}

}  // namespace twinwarp
