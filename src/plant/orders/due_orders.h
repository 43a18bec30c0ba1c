#pragma once

// When the bodies of the orders with a due time leave the plant in a forecast.
// See journal/due-dates.md.

#include <span>
#include <string>
#include <vector>

#include "kernel/reading.h"
#include "kernel/snapshot.h"
#include "plant/orders/order_values.h"
#include "plant/state/step.h"

namespace twinwarp::plant {

// A run reports this many open orders at most: those that are due first.
inline constexpr std::size_t kMaxDueOrderCount = 1000;

void apply_due_change(Step& step, const DueChange& change);

inline bool is_exit(const ObjectDefinition& object) {
  return object.type == ObjectType::kSink ||
         object.type == ObjectType::kInspection;
}

// On a source with due times in a forecast: makes all exits log their
// departures.
void request_exit_logs(Step& step);
// Handles kExitLogRequest.
void start_exit_log(Step& step, bool notifies_other_exits);

// Of a reading of Parameter::kFork that makes its object log its departures.
inline constexpr std::uint32_t kExitLogSequence = 1U << 30;
// Returns such a reading for each exit if any of `changes` sets a due time,
// since a body may leave before that change.
std::vector<Reading> create_exit_log_readings(const PlantDefinition& plant,
                                              std::span<const Reading> changes,
                                              Time fork_time);

// Requires: the flag kLogsExits.
void log_exit(Step& step, const PartId& id, bool is_shipped);
// Whether a forecast from `fork` logs departures.
bool has_due_times(const Snapshot& fork);

// Trivially copyable.
struct DueOrder {
  static constexpr Time kNotDeparted = kMaxTime;
  static constexpr Time kScrapped = kMaxTime - 1;

  PartId id;
  Time due_time = 0;
  Time departure_time = kNotDeparted;
};

// Encodes what the objects of `snapshot`, which ends a forecast from
// `fork_time`, know of those orders.
std::string collect_due_evidence(const PlantDefinition& plant,
                                 const Snapshot& snapshot, Time fork_time);
// Takes the concatenated evidence of all objects. Returns the orders whose
// bodies had not left at the fork, sorted by due time.
std::vector<DueOrder> resolve_due_orders(std::string_view evidence);

}  // namespace twinwarp::plant
