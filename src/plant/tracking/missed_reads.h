#pragma once

// A body whose tag was not read stays ahead of the reader in the model, and
// every later body overtakes it by an exchange. Unless it is let through, each
// missed read would leave the reader's count one short for good.

#include "plant/state/step.h"

namespace twinwarp::plant {

// Whether the flow leads from `start` to this reader without closing a loop.
bool is_upstream_object(const Step& step, ObjectIndex start);

// Whether all bodies come here from the previous reader, and in its order.
bool is_order_fixed(const Step& step);

// Whether bodies come to this reader only by an inspection's rework link.
bool is_repair_reader(const Step& step);

// Whether the last sighted ID was known, and has overtaken no part without one.
bool is_order_restored(const Step& step);

// Whether a sighted body that the model has at `holder` has passed this reader
// too early: the order is fixed, and only the main flow leads there. If bodies
// can bypass this reader, whether the model has let it do so.
bool has_passed_early(const Step& step, ObjectIndex holder);

// This reader has given `id` to another part in exchange for a sighted one.
// `is_withdrawn` is whether its holder has withdrawn that part.
void record_overtaking(Step& step, PartId id, bool is_withdrawn);
// Returns whether `id` had been overtaken.
bool erase_overtaken_record(Step& step, PartId id);

// This reader has adopted a body or guessed its ID. If bodies can change their
// order, the model may have that body further upstream, under another ID.
void count_possible_duplicate(Step& step);

// This reader has let the overtaken body `id` pass unread. While that happens
// more often than possible duplicates explain, it withdraws no duplicate.
void count_missed_read(Step& step, PartId id);
// Handles kUnreadBody. If this reader does not sight the ID either, it has lost
// that read before, and the body was not in repair. With `flag`, a body that
// was in repair has left the ID at its own position.
void expect_unread_body(Step& step, const Message& message);

// Called when a sighting of `id` has been matched; see SightedIdRecord.
void record_sighted_id(Step& step, PartId id);

// Whether the part `id`, which a sighted body is overtaking, does not exist: no
// reader has seen it, or a counter here shows that it has not passed unread.
bool is_surplus_part(const Step& step, const PartId& id);

// Whether `id` has been overtaken for so long that it must have passed unread.
bool is_presumed_missed(const Step& step, const PartId& id);

}  // namespace twinwarp::plant
