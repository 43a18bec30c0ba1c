#include "api/ingest/series_claims.h"

#include <utility>

#include "formats/series/influx_series.h"
#include "ingest/series_claim_store.h"
#include "plant/definition/sensors.h"

namespace twinwarp {

void ContextExchange::add_context(pb::SeriesClaim& claim) const {
  const auto sensor = plant::find_sensor(*plant, claim.sensor());
  if (!sensor) return;
  for (const auto& [key, value] : monitor.get_first_fields(*sensor)) {
    if (!is_context_tag(key)) continue;
    pb::SeriesClaim::ContextTag& tag = *claim.add_context();
    tag.set_key(key);
    tag.set_value(value);
  }
}

void ContextExchange::compare_context(const pb::SeriesClaim& owner) const {
  const auto sensor = plant::find_sensor(*plant, owner.sensor());
  if (!sensor) return;
  // A tag that only the owner has may have been given to ignore_fields since.
  ContextFields fields = monitor.get_first_fields(*sensor);
  for (auto& [key, value] : fields) {
    for (const pb::SeriesClaim::ContextTag& tag : owner.context()) {
      if (tag.key() == key) value = tag.value();
    }
  }
  if (!fields.empty()) monitor.record_context(*plant, *sensor, fields);
}

void confirm_bindings(TwinService& service, std::vector<SeriesBinding> bindings,
                      std::vector<SeriesBinding> contested,
                      SeriesBindings& confirmed,
                      const ContextExchange& contexts,
                      Callback<std::vector<SeriesBinding>> done) {
  if (bindings.empty()) return done(std::move(contested));
  pb::SeriesClaims claims;
  for (; !bindings.empty() && claims.claims_size() < kMaxClaimsPerCall;
       bindings.pop_back()) {
    pb::SeriesClaim& claim = *claims.add_claims();
    claim.set_sensor(bindings.back().sensor);
    claim.set_scope(bindings.back().scope);
    claim.set_tag(bindings.back().tag);
    contexts.add_context(claim);
  }
  service.claim_series(
      claims,
      [&service, &confirmed, contexts, claims, bindings = std::move(bindings),
       contested = std::move(contested), done = std::move(done)](
          const absl::StatusOr<pb::SeriesClaims>& owners) mutable {
        if (!owners.ok()) return done(owners.status());
        for (int index = 0; index < claims.claims_size(); ++index) {
          const pb::SeriesClaim& owner = owners->claims(index);
          // The scope of a bridge's claim differs.
          const std::uint64_t scope = claims.claims(index).scope();
          if (owner.is_confirmed()) {
            confirmed.bind_series({owner.sensor(), scope, owner.tag()});
            if (owner.tag() == claims.claims(index).tag())
              contexts.compare_context(owner);
          } else {
            contested.push_back({owner.sensor(), scope, kContestedTag});
          }
        }
        confirm_bindings(service, std::move(bindings), std::move(contested),
                         confirmed, contexts, std::move(done));
      });
}

}  // namespace twinwarp
