#pragma once

// How a census changes the contents of one object; see
// plant/inventory/census.h.

#include <vector>

#include "plant/inventory/inventory_records.h"

namespace twinwarp::plant {

// Includes the components that await assembly and the listed parts in transit.
std::vector<PartId> list_part_ids(const StateView& state);
// Whether list_part_ids omits nothing.
bool can_list_all_parts(const StateView& state);

// These handle the InventoryStep kClaim, kDelivery, kSerialReservation and
// kCarrierLoan.
void answer_claim(Step& step, const Message& claim);
void store_delivery(Step& step, const Message& delivery);
// Returns whether this object has yet to give that number to a part.
bool reserve_serial_number(Step& step, std::uint64_t serial_number);
void record_carrier_loan(Step& step);

// Calls offer_omitted_body for the parts that an inventory omits.
void offer_unlisted_parts(Step& step);

// Tells the gates, and the objects on the ways of moved bodies, what
// place_parts is about to do.
void report_corrections(Step& step);

// Consumes this object's InventoryRecord, PlacementRecords and
// PartClaimRecords. No other function changes the contents, so all objects
// change them at one event depth.
void place_parts(Step& step);

// Called after announce_part, and when that part arrives. A census needs its
// ExitMarks.
void record_transit_marks(Step& step, const Message& announcement);
void erase_transit_marks(Step& step, PartId sent_id);

// Called when a part that was withdrawn in transit reaches its transfer.
void discard_withdrawn_arrival(Step& step, Part part, Time send_time);

}  // namespace twinwarp::plant
