#include "connectors/series_claimer.h"

#include <utility>

#include "ingest/series_claim_store.h"
#include "plant/definition/sensors.h"

namespace twinwarp {

void SeriesClaimer::add_binding(const SeriesBinding& binding) {
  const auto sensor = plant::find_sensor(plant_, binding.sensor);
  if (!sensor) return;
  pb::SeriesClaim claim;
  claim.set_sensor(binding.sensor);
  // The scope of such a binding is its SeriesForm or kToolBindingScope.
  if (has_qualified_name(plant_, *sensor) || binding.scope == kToolBindingScope)
    claim.mutable_sensor()->append('\0' + std::to_string(binding.scope));
  claim.set_source(options_.source);
  claim.set_scope(options_.scope);
  claim.set_tag(binding.tag.substr(0, kMaxClaimTagBytes));
  claims_.emplace_back(binding, std::move(claim));
  ++undecided_sensors_[binding.sensor].claim_count;
}

void SeriesClaimer::add_reading(OutgoingReading reading) {
  const auto entry = undecided_sensors_.find(reading.reading.sensor);
  if (entry == undecided_sensors_.end())
    return options_.send_reading(std::move(reading));
  entry->second.readings.push_back(std::move(reading));
  ++deferred_count_;
}

void SeriesClaimer::send_claims() {
  if (request_ || claims_.empty()) return;
  pb::SeriesClaims message;
  for (const auto& [binding, claim] : claims_) {
    *message.add_claims() = claim;
    if (message.claims_size() == kMaxClaimsPerCall) break;
  }
  request_ = client_.send_until_decided(
      client_.choose_endpoint(),
      {.method = "POST",
       .target = "/v1/series-claims",
       .body = message.SerializeAsString(),
       .content_type = "application/x-protobuf"},
      std::bind_front(&SeriesClaimer::handle_response, this,
                      message.claims_size()));
}

void SeriesClaimer::handle_response(
    std::size_t claim_count, const absl::StatusOr<ClientResponse>& response) {
  // After a rejection of the token, the writer reports that error.
  absl::flat_hash_map<std::string, std::string> owners;
  if (pb::SeriesClaims reply; response.ok() && response->status == 200 &&
                              reply.ParseFromString(response->body)) {
    for (const pb::SeriesClaim& claim : reply.claims())
      owners[claim.sensor()] = claim.is_confirmed() ? claim.tag() : "";
  }
  for (; claim_count > 0; --claim_count, claims_.pop_front()) {
    const auto& [binding, claim] = claims_.front();
    // The reply omits a sensor that the node's plant lacks.
    const std::string& owner =
        owners.try_emplace(claim.sensor(), claim.tag()).first->second;
    finish_claim(binding, owner == claim.tag(), owner);
  }
  request_.reset();
  send_claims();
  options_.flush_readings();
}

void SeriesClaimer::finish_claim(const SeriesBinding& binding, bool is_granted,
                                 const std::string& owner) {
  UndecidedSensor& sensor = undecided_sensors_.at(binding.sensor);
  std::vector<OutgoingReading> readings = std::exchange(sensor.readings, {});
  deferred_count_ -= readings.size();
  if (--sensor.claim_count == 0) undecided_sensors_.erase(binding.sensor);
  if (!is_granted) return options_.handle_conflict(binding, owner, readings);
  for (OutgoingReading& reading : readings) add_reading(std::move(reading));
}

}  // namespace twinwarp
