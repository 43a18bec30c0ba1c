#include "plant/kpi/losses.h"

#include <algorithm>

#include "plant/kpi/deadlock.h"

namespace twinwarp::plant {
namespace {

// Whether the object counts in the KPIs' shares.
bool is_working_station(const ObjectDefinition& object) {
  return is_station(object.type) && !object.is_device();
}

// A gap in the flow leaves an object this much later than it has entered.
Duration get_gap_delay(const ObjectDefinition& object) {
  return object.type == ObjectType::kTransfer
             ? object.inputs[0].delay
             : object.parameters.process_time.mean;
}

// Returns a reverse postorder from the sources, in which only the links that
// close a loop lead to an earlier object.
std::vector<ObjectIndex> sort_by_flow(const ObjectDefinitions& objects) {
  std::vector<ObjectIndex> order;
  std::vector<bool> is_visited(objects.size());
  std::vector<std::pair<ObjectIndex, std::size_t>> stack;
  for (const bool is_source_required : {true, false}) {
    for (ObjectIndex root = 0; root < objects.size(); ++root) {
      if (is_visited[root] ||
          (is_source_required && !objects[root].inputs.empty()))
        continue;
      is_visited[root] = true;
      for (stack.emplace_back(root, 0); !stack.empty();) {
        const auto [object, output] = stack.back();
        ++stack.back().second;
        if (output == objects[object].outputs.size()) {
          order.push_back(object);
          stack.pop_back();
        } else if (const ObjectIndex peer =
                       objects[object].outputs[output].peer;
                   !is_visited[peer]) {
          is_visited[peer] = true;
          stack.emplace_back(peer, 0);
        }
      }
    }
  }
  std::ranges::reverse(order);
  return order;
}

}  // namespace

LossStatus derive_loss_status(const PlantDefinition& plant, ObjectIndex index,
                              std::string_view state, Time time) {
  LossStatus status = {time, index};
  // A failed object may have no state.
  if (get_model_bytes(state).size() < sizeof(Core)) {
    status.activity = Activity::kDown;
    return status;
  }
  const ObjectDefinition& object = plant.objects[index];
  const Core& core = StateView(state).get_core();
  const bool is_waiting = core.activity == Activity::kStarved ||
                          core.activity == Activity::kBlocked;
  status.is_removed = core.has_condition(kIsRemoved);
  if (status.is_removed || (is_waiting && !is_working_station(object)))
    return status;
  status.activity = core.activity;
  status.holds_body =
      core.activity == Activity::kStarved && core.part_count > 0;
  if (status.holds_body ||
      (core.activity == Activity::kBlocked && object.outputs.size() > 1)) {
    Snapshot snapshot;
    snapshot.objects = {{index, std::string(state)}};
    std::vector<plant::Wait> waits = list_waits(plant, snapshot);
    std::erase_if(waits, [](const plant::Wait& wait) {
      return wait.reason > plant::Wait::Reason::kLoan;
    });
    if (waits.size() == 1) status.target = waits[0].target;
  }
  return status;
}

void LossAttributor::add_window(const PlantDefinition& plant, Interval window,
                                std::vector<LossStatus> statuses,
                                bool follows_side_links) {
  const std::size_t object_count = plant.objects.size();
  plant_ = &plant;
  window_ = window;
  follows_side_links_ = follows_side_links;
  losses_.resize(object_count);
  for (std::vector<Signal>& signals : signals_) signals.resize(object_count);
  std::ranges::stable_sort(statuses, {}, [](const LossStatus& status) {
    return std::pair(status.object, status.time);
  });
  statuses_.assign(object_count, {});
  for (auto first = statuses.begin(); first != statuses.end();) {
    const auto last = std::find_if(first, statuses.end(), [&](auto& status) {
      return status.object != first->object;
    });
    statuses_[first->object] = {first, last};
    first = last;
  }
  // A split can starve one branch because another is blocked, and an assembly
  // blocks its line because it is starved of a component.
  const std::vector<ObjectIndex> order = sort_by_flow(plant.objects);
  for (auto object = order.rbegin(); object != order.rend(); ++object)
    update_signal(*object, kBlocking, false);
  for (const ObjectIndex object : order) update_signal(object, kStarving, true);
  for (auto object = order.rbegin(); object != order.rend(); ++object)
    update_signal(*object, kBlocking, true);
  trim_signals();
}

template <typename Visitor>
void LossAttributor::visit_causes(ObjectIndex index, Wait wait,
                                  ObjectIndex target, Interval interval,
                                  Visitor visit) const {
  const ObjectDefinition& object = plant_->objects[index];
  const Duration delay = wait == kStarving ? get_gap_delay(object) : 0;
  for (Time time = interval.begin; time < interval.end;) {
    Cause cause;
    Time end_time = interval.end;
    const auto read_signal = [&](const Signal& signal, Duration signal_delay) {
      // The signal of a link that closes a loop is not known yet.
      if (signal.end_time != window_.end) return Cause();
      const auto next = std::ranges::upper_bound(
          signal.pieces.begin() + 1, signal.pieces.end(), time - signal_delay,
          {}, &Piece::begin_time);
      if (next != signal.pieces.end())
        end_time = std::min(end_time, next->begin_time + signal_delay);
      return next[-1].cause;
    };
    if (target != kNoObject && target == object.pool) {
      if (follows_side_links_)
        cause = read_signal(signals_[kBlocking][target], 0);
      if (cause.rank == Cause::kNone) cause = {target, Cause::kRunning};
    }
    for (const Link& link :
         wait == kStarving ? object.inputs : object.outputs) {
      const bool is_component = link.credit_mode == CreditMode::kComponent;
      if (target != kNoObject ? link.peer != target
                              : wait == kStarving && is_component)
        continue;
      Cause peer_cause = read_signal(signals_[wait][link.peer], delay);
      // An assembly takes no component while it lacks a body.
      if (follows_side_links_ && wait == kBlocking && is_component &&
          peer_cause.rank == Cause::kNone)
        peer_cause = read_signal(signals_[kStarving][link.peer], 0);
      if (peer_cause.rank > cause.rank) cause = peer_cause;
    }
    visit(Interval{time, end_time}, cause);
    time = end_time;
  }
}

void LossAttributor::update_signal(ObjectIndex index, Wait wait,
                                   bool charges_waits) {
  const ObjectDefinition& object = plant_->objects[index];
  const bool is_charged = charges_waits && is_working_station(object) &&
                          object.area == area_.value_or(object.area) &&
                          index == station_.value_or(index);
  const bool is_end =
      (wait == kStarving ? object.inputs : object.outputs).empty();
  const Cause running = {index, Cause::kRunning};
  Signal& signal = signals_[wait][index];
  std::vector<Piece> pieces;
  for (const Piece& piece : signal.pieces) {
    if (piece.begin_time < window_.begin) pieces.push_back(piece);
  }
  const auto append_piece = [&](Interval interval, Cause cause) {
    if (pieces.empty() || pieces.back().cause != cause)
      pieces.push_back({interval.begin, cause});
  };
  const auto add_status = [&](const LossStatus& status, Interval interval) {
    if (interval.begin >= interval.end) return;
    const bool is_transport = !is_working_station(object) || status.is_removed;
    const Wait own_wait =
        status.activity == Activity::kBlocked ? kBlocking : kStarving;
    if (status.activity > Activity::kBlocked) {
      if (status.activity == Activity::kDown && wait == kStarving)
        losses_[index].down_time += interval.end - interval.begin;
      append_piece(interval, {index, Cause::kStopped});
    } else if (is_transport && !is_end) {
      // Between a blocked and a starved station, the transport is too slow.
      visit_causes(
          index, wait, kNoObject, interval, [&](Interval part, Cause cause) {
            append_piece(part,
                         cause.rank == Cause::kNone && get_gap_delay(object) > 0
                             ? running
                             : cause);
          });
    } else if (is_transport || status.activity == Activity::kWorking) {
      append_piece(interval, running);
    } else if (wait == kBlocking && own_wait == kStarving &&
               !status.holds_body) {
      append_piece(interval, {});
    } else {
      visit_causes(index, own_wait, status.target, interval,
                   [&](Interval part, Cause cause) {
                     if (cause.rank == Cause::kNone) cause = running;
                     append_piece(part, cause);
                     if (is_charged && own_wait == wait)
                       charge_wait(cause, wait, part.end - part.begin);
                   });
    }
  };
  LossStatus previous = {window_.begin};
  for (const LossStatus& status : statuses_[index]) {
    add_status(previous, {previous.time, status.time});
    previous = status;
  }
  add_status(previous, {previous.time, window_.end});
  signal = {std::move(pieces), window_.end};
}

void LossAttributor::charge_wait(Cause cause, Wait wait, Duration duration) {
  Loss& loss = losses_[cause.object];
  (wait == kStarving ? loss.starved_time : loss.blocked_time) += duration;
  if (cause.rank == Cause::kRunning) loss.slow_time += duration;
}

// The next window needs only what the successors of an object look back at.
void LossAttributor::trim_signals() {
  for (ObjectIndex index = 0; index < plant_->objects.size(); ++index) {
    Duration delay = 0;
    for (const Link& link : plant_->objects[index].outputs)
      delay = std::max(delay, get_gap_delay(plant_->objects[link.peer]));
    signals_[kBlocking][index] = {};
    std::vector<Piece>& pieces = signals_[kStarving][index].pieces;
    const auto next =
        std::ranges::upper_bound(pieces.begin() + 1, pieces.end(),
                                 window_.end - delay, {}, &Piece::begin_time);
    pieces = std::vector(next - 1, pieces.end());
  }
}

}  // namespace twinwarp::plant
