#include "plant/tracking/search.h"

#include <algorithm>
#include <bit>

#include "plant/definition/flow_graph.h"
#include "plant/flow/flow.h"
#include "plant/flow/jobs.h"
#include "plant/flow/routing.h"
#include "plant/tracking/contents.h"
#include "plant/tracking/corrections.h"
#include "plant/tracking/directory.h"
#include "plant/tracking/gates.h"
#include "plant/tracking/outages.h"

namespace twinwarp::plant {
namespace {

using Level = SearchLevel;
using Outcome = SearchOutcome;

// Searches wait this many attempts for a reader to match its own sighting.
constexpr std::uint32_t kMaxYieldCount = 8;

bool is_origin(const SearchRecord& search) {
  return search.requester == kNoObject;
}

// Returns whether `search` may contradict what `level` stands for.
bool check_level(SearchRecord& search, Level level) {
  if (level <= search.level) return true;
  search.next_level = std::min(search.next_level, level);
  return false;
}

Level get_stoppage_level(Step& step) {
  const auto stoppage = step.get_view().copy_record<StoppageRecord>();
  const bool has_sampled_failure = stoppage.repair_time > step.get_time();
  return step.get_core().is_running() || has_sampled_failure
             ? Level::kPrediction
             : Level::kStoppage;
}

bool has_finished_part(Step& step) {
  return step.get_core().part_count > 0 &&
         step.get_slot(0).stage == Stage::kFinished;
}

// Returns the level at which the next part may leave this object.
Level get_exit_level(Step& step) {
  const GateRecord* const gate =
      find_closed_gate(step.get_view(), kCompletionGate);
  if (gate == nullptr || has_finished_part(step)) {
    return get_stoppage_level(step);
  }
  if (gate->get_count_difference() < 0) return Level::kPrediction;
  return gate->sampling_interval > 0 || gate->sensor_count == 0
             ? Level::kSparseGate
             : Level::kGate;
}

// Returns the level at which a part may enter this object.
Level get_entry_level(Step& step) {
  if (step.get_core().has_condition(kIsRemoved) &&
      step.get_object().is_avoidable) {
    return Level::kNone;
  }
  if (may_lack_passages(step)) return Level::kStoppage;
  if (is_gated_source(step)) return Level::kPartCount;
  return find_closed_gate(step.get_view(), kReaderGate) != nullptr
             ? Level::kGate
             : get_stoppage_level(step);
}

// Returns the level at which the part at position 0, or else the next one, may
// leave by `output`.
Level get_output_level(Step& step, const SearchRecord& search,
                       std::size_t output) {
  const ObjectDefinition& object = step.get_object();
  const bool is_rework = output >= object.count_regular_outputs();
  const bool needs_rework =
      has_finished_part(step) && step.get_slot(0).verdict == Verdict::kRework;
  if (!is_rework || needs_rework) return Level::kPrediction;
  // A lack of space is no evidence against a reported verdict.
  const bool has_verdicts =
      step.get_view().copy_record<VerdictRecord>().last_verdict !=
      Verdict::kNone;
  return has_verdicts && search.kind == SearchKind::kPush ? Level::kPartCount
                                                          : Level::kSideBranch;
}

// Returns the limit of `search` after the next part has left this object.
PullLimit compute_remaining_limit(Step& step, const SearchRecord& search) {
  auto limit = std::bit_cast<PullLimit>(search.argument);
  const Core& core = step.get_core();
  if (core.part_count == 0) {
    limit.max_skipped_time -= step.get_parameters().process_time.mean;
  } else if (step.get_slot(0).stage == Stage::kInProgress &&
             core.is_running()) {
    limit.max_skipped_time -= step.get_slot(0).ready_clock - core.work_clock;
  } else if (!step.get_slot(0).is_awaiting_reading()) {
    // That the part has been waiting here is only a guess.
    return {};
  }
  limit.max_skipped_time = std::max<Duration>(limit.max_skipped_time, -1);
  return limit;
}

// Whether the next part, which is here, cannot be the one that `search` is for.
bool exceeds_limit(Step& step, const SearchRecord& search) {
  if (step.get_core().part_count > 0) {
    const PartId& id = step.get_slot(0).part.id;
    // When an unread part left its source is only a guess.
    if (is_unread_id(id)) return false;
    // A body that only the model has sent to repair has shipped, so its part
    // can be a new body.
    const auto request = std::bit_cast<PullLimit>(search.argument);
    const bool is_sampled_repair =
        step.get_slot(0).part.is_reworked &&
        (request.accepts_reworked_part != 0 ||
         step.get_plant().objects[search.origin].section.is_rework_sampled);
    if (request.needs_anonymous_part != 0 && is_real_id(step.get_plant(), id) &&
        !is_sampled_repair)
      return true;
  }
  const PullLimit limit = compute_remaining_limit(step, search);
  return limit.is_limited != 0 && limit.max_skipped_time < 0;
}

std::uint32_t count_credits(Step& step, std::size_t output) {
  return step.get_output(output).credit_count;
}

// Grants a credit without delay, even if the object is stopped or gated.
void reserve_slot(Step& step, std::size_t input) {
  InputState& state = step.get_input(input);
  ++state.granted_count;
  state.request_order = 0;
  ++step.get_core().granted_count;
}

std::size_t count_links(Step& step, const SearchRecord& search) {
  return search.kind == SearchKind::kPush ? step.get_core().output_count
                                          : step.get_core().input_count;
}

// Returns the link that `search` tries after `index` others. The rework link
// comes last, unless it is the first.
std::size_t get_link(Step& step, const SearchRecord& search,
                     std::size_t index) {
  std::size_t count = count_links(step, search);
  if (search.kind == SearchKind::kPush) {
    const std::size_t regular_count = step.get_object().count_regular_outputs();
    if (index >= regular_count && search.first_link < regular_count) {
      return index;
    }
    if (search.first_link < regular_count) count = regular_count;
  }
  return (search.first_link + index) % count;
}

// Returns the only input whose lane has the body that `search` is for.
std::optional<std::size_t> find_holder_input(const Step& step,
                                             const SearchRecord& search) {
  const auto limit = std::bit_cast<PullLimit>(search.argument);
  if (search.kind != SearchKind::kPull || limit.has_holder == 0)
    return std::nullopt;
  const Links& inputs = step.get_object().inputs;
  std::optional<std::size_t> found;
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    if (!is_lane_of(step.get_plant().objects, inputs[input].peer, limit.holder))
      continue;
    if (found) return std::nullopt;
    found = input;
  }
  return found;
}

// Prefers that input, then one on which a part is waiting, and otherwise takes
// turns.
std::uint16_t select_first_input(Step& step, const SearchRecord& search) {
  const std::size_t input_count = step.get_core().input_count;
  if (input_count <= 1) return 0;
  if (const auto input = find_holder_input(step, search)) return *input;
  return find_next_request(step).value_or(
      (search.serial_number + search.origin) % input_count);
}

// Prefers the output that the routing selects, and then one with a credit.
std::uint16_t select_first_output(Step& step) {
  const ObjectDefinition& object = step.get_object();
  const std::size_t count = object.count_regular_outputs();
  std::size_t selected = 0;
  if (step.get_core().part_count > 0) {
    const Slot& slot = step.get_slot(0);
    if (slot.verdict == Verdict::kRework) return count;
    if (object.routing != Routing::kFirstFree) {
      selected = select_fixed_output(step, slot.part);
    }
  }
  for (std::size_t offset = 0; offset < count; ++offset) {
    const std::size_t output = (selected + offset) % count;
    if (step.get_output(output).has_usable_credit()) return output;
  }
  return selected;
}

// The functions named serve_* do what this object can do for a search. They
// return nothing if that takes the help of the next neighbor.

std::optional<Outcome> serve_pull(Step& step, SearchRecord& search) {
  if (is_origin(search)) {
    if (step.get_core().admitted_count == search.admitted_count) {
      return std::nullopt;
    }
    return Outcome::kFound;
  }
  const std::size_t output = search.requester_link;
  if (count_credits(step, output) == 0) return Outcome::kInconclusive;
  const bool is_empty = step.get_core().part_count == 0;
  const Level level =
      std::max({get_exit_level(step), get_output_level(step, search, output),
                is_empty ? get_entry_level(step) : Level::kPrediction});
  if (!check_level(search, level)) return Outcome::kNotFound;
  if ((!is_empty || step.get_object().type == ObjectType::kSource) &&
      exceeds_limit(step, search) && !check_level(search, Level::kGate)) {
    return Outcome::kNotFound;
  }
  if (is_empty && !prepare_source_part(step)) return std::nullopt;
  force_hand_off(step, output, 0);
  return Outcome::kFound;
}

// A push may enter a stopped transfer, as it may any stopped object.
bool has_push_credit(Step& step, SearchRecord& search, std::size_t output) {
  const OutputState& state = step.get_output(output);
  return state.credit_count > state.withheld_count &&
         (state.is_suspended == 0 ||
          (step.get_view().find_record<ClosedOutputRecord>(output) == nullptr &&
           check_level(search, Level::kStoppage)));
}

// Whether this oven has no slot beyond its exit for one more part. The plant
// may not reserve such slots, so no gate is contradicted for one.
bool lacks_exit_slot(Step& step, const SearchRecord& search) {
  const ObjectDefinition& object = step.get_object();
  const Core& core = step.get_core();
  return object.reserves_exit && search.level < Level::kGate &&
         !step.get_plant().objects[object.outputs[0].peer].has_body_id_sensor &&
         count_credits(step, 0) <= core.part_count + core.granted_count;
}

bool has_push_slot(Step& step, SearchRecord& search) {
  if (has_free_slot(step)) return true;
  const Core& core = step.get_core();
  if (core.part_count + core.granted_count > 0) return false;
  for (std::size_t output = 0; output < core.output_count; ++output) {
    if (has_push_credit(step, search, output)) return true;
  }
  return false;
}

// Returns the output just tried or the next one, if it has a credit.
std::optional<std::size_t> find_open_output(Step& step, SearchRecord& search) {
  const std::size_t end =
      std::min<std::size_t>(search.tried_count + 1, count_links(step, search));
  for (std::size_t index = std::max<int>(search.tried_count - 1, 0);
       index < end; ++index) {
    const std::size_t output = get_link(step, search, index);
    if (has_push_credit(step, search, output) &&
        check_level(search, get_output_level(step, search, output))) {
      return output;
    }
  }
  return std::nullopt;
}

// Whether `search` would force a part past a reader to make room for a body
// from a branch with a reader. No gate limits what the other branches supply,
// so their parts are the surplus.
bool is_overfilled_by_ungated_branch(Step& step, const SearchRecord& search) {
  const ObjectDefinitions& objects = step.get_plant().objects;
  const ObjectDefinition& origin = objects[search.origin];
  return search.level >= Level::kGate && !is_origin(search) &&
         origin.has_body_id_sensor && origin.section.split != kNoObject &&
         !origin.section.is_split_counted && origin.section.precedes_readers;
}

// Removes the part at position 0, or else a surplus one.
std::optional<Outcome> evict_part(Step& step, SearchRecord& search) {
  if (search.tried_count == 0) {
    if (is_overfilled_by_ungated_branch(step, search) &&
        withdraw_anonymous_parts(step, 1) > 0) {
      return Outcome::kFound;
    }
    const auto* const gate = find_closed_gate(step.get_view(), kCompletionGate);
    if (!is_origin(search) && gate != nullptr && gate->surplus_count > 0 &&
        gate->get_count_difference() > 0 && !has_finished_part(step)) {
      if (!check_level(search, Level::kPartCount)) return Outcome::kNotFound;
      --step.modify_record(gate).surplus_count;
      balance_content(step, 1, PartId(step.get_slot(0).part.id));
      return_unaccounted_part(step);
      remove_unaccounted_part(step);
      count_contradiction(step, kCompletionGate);
      return Outcome::kFound;
    }
    if (!is_origin(search) && !has_finished_part(step) &&
        has_skipped_count(step) && check_level(search, Level::kSideBranch))
      restore_skipped_count(step);
    if (!check_level(search, get_exit_level(step))) return Outcome::kNotFound;
  }
  force_job_end(step);
  if (is_awaiting_verdict(step) && !check_level(search, Level::kGate))
    return Outcome::kNotFound;
  if (retire_first_part(step)) return Outcome::kFound;
  if (search.tried_count == 0) search.first_link = select_first_output(step);
  const std::optional<std::size_t> output = find_open_output(step, search);
  if (!output) return std::nullopt;
  force_hand_off(step, *output, step.get_object().outputs[*output].delay);
  return Outcome::kFound;
}

// Makes a slot free. A buffer without slots needs one beyond its exit.
std::optional<Outcome> free_slot(Step& step, SearchRecord& search) {
  if (step.get_core().part_count > 0) return evict_part(step, search);
  if (step.get_core().granted_count > 0) return Outcome::kInconclusive;
  if (has_free_slot(step)) return Outcome::kFound;
  return std::nullopt;
}

Outcome serve_component_push(Step& step, std::size_t input) {
  if (step.get_view().find_record<ComponentRecord>(input) != nullptr &&
      !join_component_early(step, input)) {
    return Outcome::kInconclusive;
  }
  // The credit precedes the reply.
  if (step.get_input(input).granted_count == 0) send_credits(step, input, 1);
  return Outcome::kFound;
}

std::optional<Outcome> serve_push(Step& step, SearchRecord& search) {
  if (is_origin(search)) return free_slot(step, search);
  const std::size_t input = search.requester_link;
  const Link link = step.get_object().inputs[input];
  if (link.credit_mode == CreditMode::kComponent) {
    return serve_component_push(step, input);
  }
  if (link.delay == 0 && step.get_input(input).granted_count > 0 &&
      !step.get_plant().objects[link.peer].reserves_exit) {
    return Outcome::kFound;
  }
  if (!check_level(search, get_entry_level(step))) return Outcome::kNotFound;
  if (search.tried_count == 0 && lacks_exit_slot(step, search))
    return std::nullopt;
  if (step.get_object().reserves_exit && !search.is_inconclusive &&
      lacks_exit_slot(step, search) && !check_level(search, Level::kGate))
    return Outcome::kNotFound;
  if (!has_push_slot(step, search)) {
    const std::optional<Outcome> outcome = free_slot(step, search);
    if (outcome != Outcome::kFound) return outcome;
    // The object holds more than a capacity that has been reduced.
    if (!has_push_slot(step, search)) return Outcome::kInconclusive;
  }
  reserve_slot(step, input);
  step.send_message(
      link.peer, 0,
      {.kind = MessageKind::kCredit, .link = link.peer_link, .number = 1});
  return Outcome::kFound;
}

std::optional<Outcome> serve_naming(Step& step, const SearchRecord& search) {
  if (is_origin(search)) return std::nullopt;
  if (step.get_core().part_count == 0) {
    if (!is_gated_source(step)) {
      prepare_source_part(step);
    } else if (search.level == Level::kPartCount) {
      enter_part(step, search.argument);
      return Outcome::kFound;
    }
  }
  if (name_anonymous_part(step, search.argument)) return Outcome::kFound;
  // That reader would have seen the body.
  if (find_closed_gate(step.get_view(), kReaderGate) != nullptr) {
    return Outcome::kNotFound;
  }
  return std::nullopt;
}

// Returns whether `search` may use `input`, and gives a pull its credit.
bool prepare_input(Step& step, SearchRecord& search, std::size_t input,
                   SearchMessage& request) {
  const ObjectDefinition& object = step.get_object();
  const Link& link = object.inputs[input];
  if (link.credit_mode == CreditMode::kComponent) return false;
  if (search.kind == SearchKind::kName) return true;
  const bool leaves_main_flow =
      step.get_plant().objects[link.peer].is_in_side_branch &&
      !object.is_in_side_branch && object.inputs.size() > 1 &&
      step.get_input(input).request_order == 0;
  if (leaves_main_flow && !check_level(search, Level::kSideBranch))
    return false;
  if (step.get_input(input).granted_count > 0) return true;
  if (!has_free_slot(step)) {
    search.is_inconclusive = true;
    return false;
  }
  reserve_slot(step, input);
  request.has_credit = true;
  return true;
}

// Returns whether there was a neighbor left to ask.
bool ask_next_neighbor(Step& step, SearchRecord& search) {
  const bool is_push = search.kind == SearchKind::kPush;
  while (search.tried_count < count_links(step, search)) {
    const std::size_t index = get_link(step, search, search.tried_count++);
    const ObjectDefinition& object = step.get_object();
    const Link& link = is_push ? object.outputs[index] : object.inputs[index];
    SearchMessage request = {
        .kind = is_push ? MessageKind::kDownstreamSearch
                        : MessageKind::kUpstreamSearch,
        .link = link.peer_link,
        .origin = search.origin,
        .requester = step.get_index(),
        .serial_number = search.serial_number,
        .search_kind = search.kind,
        .level = search.level,
        .argument = search.kind == SearchKind::kPull && !is_origin(search)
                        ? std::bit_cast<SearchArgument>(
                              compute_remaining_limit(step, search))
                        : search.argument};
    if (is_push ? check_level(search, get_output_level(step, search, index))
                : prepare_input(step, search, index, request)) {
      const ObjectDefinitions& objects = step.get_plant().objects;
      if (objects[link.peer].lp != objects[step.get_index()].lp) {
        ++search.crossing_count;
      }
      step.send_message(link.peer, get_search_delay(step), request);
      return true;
    }
  }
  return false;
}

void send_reply(Step& step, const SearchRecord& search, Outcome outcome) {
  const std::size_t output = search.requester_link;
  if (search.has_credit && outcome != Outcome::kFound &&
      count_credits(step, output) > 0) {
    --step.get_output(output).credit_count;
    const Link& link = step.get_object().outputs[output];
    step.send_message(
        link.peer, 0,
        {.kind = MessageKind::kRelease, .link = link.peer_link, .number = 1});
  }
  step.send_message(search.requester, get_search_delay(step),
                    SearchReply{.outcome = outcome,
                                .serial_number = search.serial_number,
                                .origin = search.origin,
                                .next_level = search.next_level,
                                .crossing_count = search.crossing_count});
}

// Serves `search` or passes it on. `outcome` is set if it is already decided.
std::optional<SearchResult> continue_search(
    Step& step, SearchRecord search, std::optional<Outcome> outcome = {}) {
  if (!outcome) {
    outcome = search.kind == SearchKind::kPull   ? serve_pull(step, search)
              : search.kind == SearchKind::kPush ? serve_push(step, search)
                                                 : serve_naming(step, search);
  }
  if (!outcome && !ask_next_neighbor(step, search)) {
    outcome =
        search.is_inconclusive ? Outcome::kInconclusive : Outcome::kNotFound;
  }
  search.time = step.get_time();
  step.upsert_record<SearchRecord>() = search;
  step.set_tracking_flag(kIsTracked, true);
  step.set_tracking_flag(kIsLocked, !outcome);
  if (!outcome) return std::nullopt;
  if (is_origin(search)) {
    return SearchResult{search.kind, *outcome, search.next_level,
                        search.crossing_count};
  }
  if (search.kind == SearchKind::kPush && outcome == Outcome::kFound) {
    step.upsert_record<PushRecord>().time = step.get_time();
  }
  send_reply(step, search, *outcome);
  return std::nullopt;
}

std::optional<SearchResult> begin_step(Step& step, SearchRecord search) {
  search.admitted_count = step.get_core().admitted_count;
  if (search.kind != SearchKind::kPush) {
    search.first_link = select_first_input(step, search);
  }
  return continue_search(step, search);
}

// A part that a search took past a reader could no longer get its ID.
bool is_matching_sighting(const StateView& state, SearchKind kind) {
  // The reader may be waiting for this very pull to take its sighted part.
  if (kind == SearchKind::kPull && state.get_core().part_count > 0 &&
      state.find_record<ToleranceRecord>() != nullptr &&
      state.find_record_by_id<PassageRecord>(state.get_slot(0).part.id) ==
          nullptr) {
    return false;
  }
  return state.find_record<SightingRecord>() != nullptr &&
         state.copy_record<AttemptRecord>().failure_count < kMaxYieldCount;
}

void handle_request(Step& step, const SearchMessage& request) {
  const bool is_push = request.kind == MessageKind::kDownstreamSearch;
  const Core& core = step.get_core();
  if (request.link >= (is_push ? core.input_count : core.output_count)) return;
  if (request.has_credit) receive_credits(step, request.link, 1);
  if (!step.is_live()) return;
  const SearchRecord search = {.argument = request.argument,
                               .origin = request.origin,
                               .requester = request.requester,
                               .serial_number = request.serial_number,
                               .requester_link = request.link,
                               .kind = request.search_kind,
                               .level = request.level,
                               .has_credit = request.has_credit};
  const auto last = step.get_view().copy_record<SearchRecord>();
  if (last.origin == search.origin &&
      last.serial_number == search.serial_number &&
      last.time > step.get_time() - kMicrosecond) {
    return send_reply(step, search, Outcome::kNotFound);
  }
  if (core.has_tracking_flag(kIsLocked) ||
      is_matching_sighting(step.get_view(), search.kind)) {
    return send_reply(step, search, Outcome::kInconclusive);
  }
  begin_step(step, search);
}

std::optional<SearchResult> handle_reply(Step& step, const SearchReply& reply) {
  auto search = step.get_view().copy_record<SearchRecord>();
  if (!step.get_core().has_tracking_flag(kIsLocked) ||
      search.origin != reply.origin ||
      search.serial_number != reply.serial_number) {
    return std::nullopt;
  }
  search.next_level = std::min(search.next_level, reply.next_level);
  search.crossing_count += reply.crossing_count;
  // If the neighbor has helped and that does not suffice, a new search can.
  search.is_inconclusive |= reply.outcome != Outcome::kNotFound;
  if (search.kind == SearchKind::kName && reply.outcome == Outcome::kFound) {
    return continue_search(step, search, Outcome::kFound);
  }
  return continue_search(step, search);
}

}  // namespace

std::optional<SearchResult> start_search(Step& step, SearchKind kind,
                                         SearchLevel level,
                                         std::uint16_t serial_number,
                                         SearchArgument argument) {
  return begin_step(step, {.argument = argument,
                           .origin = step.get_index(),
                           .serial_number = serial_number,
                           .kind = kind,
                           .level = level});
}

std::optional<SearchResult> handle_search_message(Step& step,
                                                  const Event& event) {
  if (event.payload.decode<MessageKind>() == MessageKind::kSearchReply) {
    return handle_reply(step, event.payload.decode<SearchReply>());
  }
  handle_request(step, event.payload.decode<SearchMessage>());
  return std::nullopt;
}

bool has_free_slot(Step& step) {
  const Core& core = step.get_core();
  const std::uint32_t capacity = step.get_parameters().capacity;
  const std::uint32_t used_count = core.part_count + core.granted_count;
  if (capacity > 0) return used_count < capacity;
  return used_count == 0 &&
         std::ranges::any_of(step.get_view().get_outputs(),
                             &OutputState::has_usable_credit);
}

bool has_served_push(const Step& step) {
  return step.get_view().copy_record<PushRecord>().time == step.get_time();
}

}  // namespace twinwarp::plant
