#pragma once

#include <cstdint>
#include <map>

#include "absl/status/status.h"
#include "cluster/timeouts.h"

namespace twinwarp {

// Lets one attempt at a time validate and submit a repeatable request. Validity
// depends on the commit point, so concurrent attempts could otherwise be both
// accepted and refused. Keyed by the number of format_scenario_id.
class RequestReservations {
 public:
  // Takes over the reservation of an attempt older than kRequestTimeout.
  absl::Status reserve_number(std::uint64_t number, std::uint64_t attempt,
                              Time now) {
    std::erase_if(reservations_, [now](const auto& entry) {
      return now - entry.second.time > kRetention;
    });
    Reservation& reservation =
        reservations_.try_emplace(number, Reservation{attempt, now})
            .first->second;
    if (now - reservation.time > kRequestTimeout) reservation = {attempt, now};
    return check_reservation(number, attempt);
  }

  // Fails with kAborted if `attempt` has lost its reservation.
  absl::Status check_attempt(std::uint64_t attempt) const {
    for (const auto& [number, reservation] : reservations_) {
      if (reservation.attempt == attempt) return absl::OkStatus();
    }
    return absl::AbortedError(
        "the scheduler has changed, or a later request has the same "
        "request_id; repeat the request");
  }

  void release_number(std::uint64_t number, std::uint64_t attempt) {
    if (check_reservation(number, attempt).ok()) reservations_.erase(number);
  }

 private:
  // Of a reservation whose node never releases it.
  static constexpr Duration kRetention = 10 * kMinute;

  struct Reservation {
    std::uint64_t attempt = 0;
    Time time = 0;
  };

  absl::Status check_reservation(std::uint64_t number,
                                 std::uint64_t attempt) const {
    const auto entry = reservations_.find(number);
    if (entry != reservations_.end() && entry->second.attempt == attempt)
      return absl::OkStatus();
    return absl::UnavailableError(
        "another request with this request_id is being validated");
  }

  std::map<std::uint64_t, Reservation> reservations_;
};

}  // namespace twinwarp
