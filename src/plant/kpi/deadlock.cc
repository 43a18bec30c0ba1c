#include "plant/kpi/deadlock.h"

#include <algorithm>
#include <span>

#include "absl/container/flat_hash_set.h"
#include "plant/flow/routing.h"
#include "plant/state/current_object.h"
#include "plant/state/held_parts.h"
#include "plant/tracking/gates.h"

namespace twinwarp::plant {
namespace {

using Reason = Wait::Reason;

// Whether the object cannot proceed through the target of `wait`.
bool is_unusable(const Wait& wait) {
  return wait.reason == Reason::kClosedOutput ||
         wait.reason == Reason::kUnselectedOutput;
}

void add_slot_waits(ObjectIndex index, const ObjectDefinition& object,
                    const Slot& slot, std::vector<Wait>& waits) {
  // A sink has no output. Its finished part awaits only an ID.
  for (std::size_t output = 0; output < object.outputs.size(); ++output) {
    const bool is_rework =
        object.has_rework_output && output + 1 == object.outputs.size();
    if (is_rework != (slot.verdict == Verdict::kRework)) continue;
    waits.push_back({index, object.outputs[output].peer, Reason::kSlot});
  }
}

// Whether the activity hides what the object waits for.
bool is_paused(const Core& core) {
  return !core.is_running() && (core.activity == Activity::kDown ||
                                core.activity == Activity::kOffShift);
}

// Returns the first part, or the one that a buffer without slots admits next.
std::optional<Slot> find_next_slot(const StateView& state) {
  if (state.get_core().part_count > 0) return state.get_slot(0);
  const auto* const record = state.find_record<RequestedPartRecord>(
      RequestedPartRecord::kForwardedKey);
  if (record == nullptr) return std::nullopt;
  return Slot{.part = record->get_part()};
}

// Whether that part may leave by `output` once the object runs again.
bool may_select_output(const ObjectDefinition& object, const StateView& state,
                       std::size_t output) {
  const std::optional<Slot> slot = find_next_slot(state);
  if ((slot && slot->verdict == Verdict::kRework) ||
      state.count_records<ClosedOutputRecord>() > 0) {
    return true;
  }
  if (object.routing == Routing::kRoundRobin) {
    return output ==
           count_routed_parts(object, state) % object.count_regular_outputs();
  }
  if (object.routing == Routing::kPercentage) {
    const auto* const selected = state.find_record<SelectedOutputRecord>();
    return selected == nullptr || selected->output == output;
  }
  if (!slot || (state.get_core().part_count > 0 &&
                get_current_parameters(object, state).batch_size > 1))
    return true;
  if (object.routing == Routing::kVariant)
    return output == object.attribute_outputs[slot->part.variant];
  return object.routing != Routing::kColor ||
         output == object.attribute_outputs[slot->part.color];
}

// Whether the receiver of `output` has yet to grant a credit that is due.
bool awaits_credit(const ObjectDefinition& object, const StateView& state,
                   std::size_t output) {
  const OutputState& link = state.get_outputs()[output];
  return !link.has_usable_credit() &&
         (object.outputs[output].credit_mode != CreditMode::kOnRequest ||
          link.request != OutputState::Request::kNone);
}

// An object with fixed routing has credits for the outputs that it cannot use.
void add_blocked_waits(ObjectIndex index, const ObjectDefinition& object,
                       const StateView& state, std::vector<Wait>& waits) {
  std::vector<Wait> candidates;
  add_slot_waits(index, object, state.get_slot(0), candidates);
  for (std::size_t output = 0; output < object.outputs.size(); ++output) {
    if (awaits_credit(object, state, output)) continue;
    const std::size_t erased_count =
        std::erase_if(candidates, [&](const Wait& wait) {
          return wait.target == object.outputs[output].peer;
        });
    if (erased_count > 0 && is_paused(state.get_core()) &&
        may_select_output(object, state, output))
      return;
  }
  for (Wait wait : candidates) {
    const std::size_t output =
        std::ranges::find(object.outputs, wait.target, &Link::peer) -
        object.outputs.begin();
    if (candidates.size() > 1 && !may_select_output(object, state, output))
      wait.reason = Reason::kUnselectedOutput;
    waits.push_back(wait);
  }
}

// Returns whether an empty object refuses a part for lack of space beyond its
// exit.
bool awaits_exit_slot(const ObjectDefinition& object, const StateView& state) {
  if (state.get_core().granted_count > 0) return false;
  if (object.reserves_exit) return !state.get_outputs()[0].has_usable_credit();
  if (get_current_parameters(object, state).capacity > 0) return false;
  for (std::size_t input = 0; input < object.inputs.size(); ++input) {
    if (state.get_inputs()[input].request_order != 0 ||
        object.inputs[input].credit_mode != CreditMode::kOnRequest) {
      return true;
    }
  }
  return false;
}

void add_empty_object_waits(ObjectIndex index, const ObjectDefinition& object,
                            const StateView& state, std::vector<Wait>& waits) {
  const bool has_pause = is_paused(state.get_core());
  if (awaits_exit_slot(object, state)) {
    for (std::size_t output = 0; output < object.outputs.size(); ++output) {
      if (has_pause && !awaits_credit(object, state, output) &&
          may_select_output(object, state, output))
        return;
    }
    for (std::size_t output = 0; output < object.outputs.size(); ++output) {
      waits.push_back({index, object.outputs[output].peer,
                       may_select_output(object, state, output)
                           ? Reason::kSlot
                           : Reason::kUnselectedOutput});
    }
    return;
  }
  for (const Link& link : object.inputs) {
    if (link.credit_mode == CreditMode::kComponent) continue;
    waits.push_back({index, link.peer,
                     has_pause ? Reason::kPartAfterPause : Reason::kPart});
  }
}

void add_object_waits(ObjectIndex index, const ObjectDefinition& object,
                      const StateView& state, std::vector<Wait>& waits) {
  const Core& core = state.get_core();
  // The next sighting moves parts, whatever they wait for.
  if (find_closed_gate(state, kReaderGate) != nullptr) return;
  if (!object.can_hold_parts()) return;
  // A silent gate shows as blocked or starved, but waits for its reading.
  const Stage stage =
      core.part_count > 0 ? state.get_slot(0).stage : Stage::kWaiting;
  Activity activity = core.activity;
  if (is_paused(core)) {
    // Its predecessors may wait only for the end of the pause.
    if (object.outputs.empty() ||
        (core.part_count > 0 && state.get_slot(0).verdict == Verdict::kScrap))
      return;
    if (!is_station(object.type) && !object.reserves_exit &&
        core.part_count > 0 &&
        core.part_count < get_current_parameters(object, state).capacity)
      return;
    activity =
        stage == Stage::kFinished ? Activity::kBlocked : Activity::kStarved;
  }
  if (activity == Activity::kBlocked && stage == Stage::kFinished) {
    return add_blocked_waits(index, object, state, waits);
  }
  if (activity != Activity::kStarved || stage != Stage::kWaiting) return;
  if (core.has_condition(kIsRemoved) && object.is_avoidable) return;
  if (core.part_count == 0) {
    add_empty_object_waits(index, object, state, waits);
  } else if (state.copy_record<LoanRecord>().count > 0) {
    waits.push_back({index, object.pool, Reason::kLoan});
  } else {
    for (std::uint32_t input = 0; input < object.inputs.size(); ++input) {
      if (object.inputs[input].credit_mode == CreditMode::kComponent &&
          object.uses_component(input, state.get_slot(0).part.variant) &&
          state.find_record<ComponentRecord>(input) == nullptr) {
        return waits.push_back(
            {index, object.inputs[input].peer, Reason::kPart});
      }
    }
  }
}

void mark_closed_outputs(const ObjectDefinition& object, const StateView& state,
                         std::span<Wait> waits) {
  if (state.count_records<ClosedOutputRecord>() == 0) return;
  absl::flat_hash_set<ObjectIndex> closed_peers;
  for (std::size_t output = 0; output < object.outputs.size(); ++output) {
    if (state.find_record<ClosedOutputRecord>(output) != nullptr)
      closed_peers.insert(object.outputs[output].peer);
  }
  const auto is_closed = [&](const Wait& wait) {
    return wait.reason == Reason::kSlot && closed_peers.contains(wait.target);
  };
  // Without an open output, a cycle may lead through a full, removed object.
  if (std::ranges::all_of(waits, is_closed)) return;
  for (Wait& wait : waits) {
    if (is_closed(wait)) wait.reason = Reason::kClosedOutput;
  }
}

// Returns the objects that wait, directly or not, only for each other.
std::vector<bool> find_stuck_objects(std::size_t object_count,
                                     const std::vector<Wait>& waits) {
  std::vector<bool> is_stuck(object_count);
  std::vector<std::vector<ObjectIndex>> waiters(object_count);
  // The senders and receivers of the links that get a credit after a pause.
  absl::flat_hash_set<std::pair<ObjectIndex, ObjectIndex>> paused_links;
  for (const Wait& wait : waits) {
    if (wait.reason == Reason::kPartAfterPause)
      paused_links.emplace(wait.target, wait.object);
    if (wait.reason == Reason::kNone || is_unusable(wait)) continue;
    is_stuck[wait.object] = true;
    waiters[wait.target].push_back(wait.object);
  }
  for (const Wait& wait : waits) {
    if (wait.reason == Reason::kNone ||
        (wait.reason == Reason::kSlot &&
         paused_links.contains({wait.object, wait.target})))
      is_stuck[wait.object] = false;
  }
  std::vector<ObjectIndex> queue;
  for (ObjectIndex object = 0; object < object_count; ++object) {
    if (!is_stuck[object]) queue.push_back(object);
  }
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (const ObjectIndex waiter : waiters[queue[next]]) {
      if (is_stuck[waiter]) queue.push_back(waiter);
      is_stuck[waiter] = false;
    }
  }
  return is_stuck;
}

}  // namespace

std::vector<Wait> list_waits(const PlantDefinition& definition,
                             const Snapshot& snapshot) {
  std::vector<Wait> waits;
  for (const ObjectState& state : snapshot.objects) {
    const StateView view(state.bytes);
    const CurrentObject object(definition, state.object, view);
    const std::size_t first_index = waits.size();
    add_object_waits(state.object, object.get_definition(), view, waits);
    mark_closed_outputs(object.get_definition(), view,
                        std::span(waits).subspan(first_index));
  }
  visit_parts(snapshot, [&](ObjectIndex object, const Slot& slot, Holding) {
    if (slot.part.carrier_pool != kNoIndex) {
      waits.push_back(
          {definition.pools[slot.part.carrier_pool], object, Reason::kReturn});
    }
    if (slot.vehicle != kNoIndex) {
      waits.push_back(
          {definition.objects[object].pool, object, Reason::kReturn});
    }
  });
  for (const Event& event : snapshot.pending_events) {
    const MessageKind kind = event.payload.decode<Message>().kind;
    if (kind == MessageKind::kTimer || kind == MessageKind::kShiftTimer)
      continue;
    waits.push_back({event.receiver, event.receiver, Reason::kNone});
    if (kind == MessageKind::kLend) {
      waits.push_back({event.sender, event.receiver, Reason::kReturn});
    }
  }
  return waits;
}

std::vector<std::vector<ObjectIndex>> find_deadlocks(
    const PlantDefinition& definition, const std::vector<Wait>& waits) {
  const std::size_t object_count = definition.objects.size();
  const std::vector<bool> is_stuck = find_stuck_objects(object_count, waits);
  // One wait for each object, chosen independently of the order of `waits`.
  std::vector<Wait> chosen(object_count, {.target = kNoObject});
  for (const Wait& wait : waits) {
    if (is_unusable(wait)) continue;
    Wait& best = chosen[wait.object];
    if (std::pair(wait.target, wait.reason) <
        std::pair(best.target, best.reason)) {
      best = wait;
    }
  }
  std::vector<std::vector<ObjectIndex>> cycles;
  std::vector<bool> is_visited(object_count);
  for (ObjectIndex start = 0; start < object_count; ++start) {
    if (!is_stuck[start]) continue;
    std::vector<ObjectIndex> path;
    ObjectIndex object = start;
    for (; !is_visited[object]; object = chosen[object].target) {
      is_visited[object] = true;
      path.push_back(object);
    }
    path.erase(path.begin(), std::find(path.begin(), path.end(), object));
    // A loop that is merely empty is not a deadlock.
    if (std::any_of(path.begin(), path.end(), [&](ObjectIndex member) {
          return chosen[member].reason != Reason::kPart &&
                 chosen[member].reason != Reason::kPartAfterPause;
        })) {
      cycles.push_back(std::move(path));
    }
  }
  return cycles;
}

}  // namespace twinwarp::plant
