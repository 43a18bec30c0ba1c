#pragma once

// Which part has which ID. Each ID has a home object, which every object tells
// when the part arrives, and which remembers for a while how it left the plant.
// A reader asks the home object for the holder, and then exchanges identities
// with it. An exchange completes within one instant, so no cut has an ID twice.
// Only a live plant with body-ID sensors keeps all of this directory; see
// is_presence_recorded.

#include <optional>

#include "plant/state/step.h"
#include "plant/tracking/tracking_hooks.h"
#include "plant/tracking/tracking_records.h"

namespace twinwarp::plant {

// Whether the home object of `id` keeps a DepartureRecord. A source without a
// reader numbers its parts consecutively, which tells when they existed.
bool has_departure_record(const PlantDefinition& plant, const PartId& id);

// On the home of `id`, which a correction adopts at `object`. If the ID gets no
// record of its departure, this one tells that its serial number does not date
// its last stay.
void record_adoption(Step& step, const PartId& id, ObjectIndex object);

// Whether an order for the ID of `departure` counts as started.
bool completes_order(const DepartureRecord& departure);

// Frees the ID of a sighting that no part will get.
void cancel_reservation(Step& step, const SightingRecord& sighting);

// Handles kLocationUpdate and kLookup, which change only the directory.
void handle_directory_message(Step& step, const Event& event,
                              const Message& message);

// Whether the part `id` is in a slot or awaits assembly.
bool holds_part(const StateView& state, const PartId& id);

// Removes the part `id` from its slot, if it has one.
std::optional<Slot> take_part(Step& step, const PartId& id);

// Handles kAnnouncement.
void announce_part(Step& step, const Event& event, const Message& message);

// Gives `id`, which is reserved, to the part at `position`. The former ID has
// `reason`; without one, the caller has its departure reported.
void rename_part(Step& step, std::uint32_t position, PartId id,
                 std::optional<DepartureReason> reason);
// Gives `id`, which is reserved, to the next part here that has no real ID.
// Returns whether there is one.
bool name_anonymous_part(Step& step, PartId id);

enum ClaimOutcome : std::uint8_t {
  kExchanged,
  kRelocated,
  kExchangedAndWithdrawn,
  // A relocation has failed, because the part is in transit.
  kInTransit
};

// Asks `holder` to exchange the identity `id` for that of the part at
// `position`, or without a position to send the whole part. With
// `is_surplus`, the holder withdraws its part after the exchange.
void send_claim(Step& step, ObjectIndex holder, PartId id,
                std::optional<std::uint32_t> position, bool is_surplus);
// Handles kOffer and kClaim.
void handle_claim_message(Step& step, const Event& event,
                          const Message& message);
// Handles the kClaimReply to an offer. Returns the ID that was given away, if
// the holder has accepted it.
std::optional<PartId> complete_exchange(Step& step, const Message& reply);

}  // namespace twinwarp::plant
