#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/reading_writer.h"
#include "formats/series/series_resolver.h"
#include "ingest/series.pb.h"

namespace twinwarp {

// Claims the bindings of an MQTT bridge in the cluster, and defers the readings
// of each sensor until its claims are decided. Use it only on the thread of
// `client`.
class SeriesClaimer {
 public:
  struct Options {
    // As in pb::SeriesClaim.
    std::string source;
    std::uint64_t scope = 0;
    std::function<void(OutgoingReading)> send_reading;
    // The sensor belongs to the series `owner`, or is undecided if that is
    // empty. The deferred `readings` are not sent.
    std::function<void(const SeriesBinding&, const std::string& owner,
                       const std::vector<OutgoingReading>& readings)>
        handle_conflict;
    // Called after the other two, once for each response.
    std::function<void()> flush_readings;
  };

  // The first two arguments must outlive this object.
  SeriesClaimer(ClusterClient& client, const plant::PlantDefinition& plant,
                Options options)
      : client_(client), plant_(plant), options_(std::move(options)) {}

  // Call this before add_reading for the readings of `binding`.
  void add_binding(const SeriesBinding& binding);
  void add_reading(OutgoingReading reading);
  // Sends the next claims, unless a request is in progress.
  void send_claims();

  bool has_deferred_readings() const { return deferred_count_ > 0; }

 private:
  struct UndecidedSensor {
    std::size_t claim_count = 0;
    std::vector<OutgoingReading> readings;
  };

  // `response` is for the first `claim_count` of claims_.
  void handle_response(std::size_t claim_count,
                       const absl::StatusOr<ClientResponse>& response);
  void finish_claim(const SeriesBinding& binding, bool is_granted,
                    const std::string& owner);

  ClusterClient& client_;
  const plant::PlantDefinition& plant_;
  Options options_;
  std::deque<std::pair<SeriesBinding, pb::SeriesClaim>> claims_;
  absl::flat_hash_map<std::string, UndecidedSensor> undecided_sensors_;
  std::size_t deferred_count_ = 0;
  std::unique_ptr<PendingRequest> request_;
};

}  // namespace twinwarp
