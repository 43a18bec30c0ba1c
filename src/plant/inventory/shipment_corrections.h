#pragma once

// How a census corrects which bodies a sink has shipped. See
// journal/inventory-accounting.md.

#include "plant/inventory/inventory_records.h"

namespace twinwarp::plant {

// On a live sink: remembers that the part `id` has shipped, unless its home
// object does.
void record_generated_shipment(Step& step, const PartId& id);
// Handles InventoryStep::kShipmentQuery.
void answer_shipment_query(Step& step, const Message& query);

// On the home of `id`, which `requester` adopts. `last_holder` is as in its
// DepartureRecord, or kNoObject.
void notify_sinks_of_adoption(Step& step, const PartId& id,
                              ObjectIndex requester, ObjectIndex last_holder);
// Handles InventoryStep::kRecallNotice.
void count_recall_notice(Step& step);
// Offers `slot`, which an inventory omits, to its sink if the model may have
// shipped another body instead.
void offer_omitted_body(Step& step, const Slot& slot);
// Handles InventoryStep::kOmittedBody. Each recall accepts one offer.
void answer_omitted_body(Step& step, const Event& event, const Message& offer);

// On a sink: corrects the jobs on the ways of the accepted bodies.
void report_accepted_bodies(Step& step);
// On a sink: ships them, after the recalls.
void ship_accepted_bodies(Step& step);

// Handles InventoryStep::kCollectedBody, so that the return of `id` revokes the
// jobs that it has got.
void forward_collected_body(Step& step, const PartId& id);
// Handles InventoryStep::kCollectionEnd from `object`.
void move_departure(Step& step, ObjectIndex object, const Message& message);

}  // namespace twinwarp::plant
