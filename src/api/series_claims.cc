#include "api/series_claims.h"

#include <utility>

#include "ingest/series.pb.h"

namespace twinwarp {

void confirm_bindings(TwinService& service, std::vector<SeriesBinding> bindings,
                      std::vector<SeriesBinding> contested,
                      SeriesBindings& confirmed,
                      Callback<std::vector<SeriesBinding>> done) {
  // Bounds a task on a control node's protocol thread.
  constexpr int kMaxClaimsPerCall = 500;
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
      claims, [&service, &confirmed, bindings = std::move(bindings),
               contested = std::move(contested), done = std::move(done)](
                  const absl::StatusOr<pb::SeriesClaims>& owners) mutable {
        if (!owners.ok()) return done(owners.status());
        for (const pb::SeriesClaim& owner : owners->claims()) {
          if (owner.is_confirmed()) {
            confirmed.bind_series({owner.sensor(), owner.scope(), owner.tag()});
          } else {
            contested.push_back({owner.sensor(), owner.scope(), kContestedTag});
          }
        }
        confirm_bindings(service, std::move(bindings), std::move(contested),
                         confirmed, std::move(done));
      });
}

}  // namespace twinwarp
