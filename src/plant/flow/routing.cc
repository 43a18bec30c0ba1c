#include "plant/flow/routing.h"

#include <algorithm>
#include <span>
#include <vector>

#include "plant/tracking/tracking_hooks.h"

namespace twinwarp::plant {
namespace {

using Request = OutputState::Request;

// Returns whether `output` has a credit; if not, makes sure that one will come.
bool acquire_credit(AnyStep auto& step, std::size_t output, const Part& part,
                    bool needs_reply) {
  OutputState& state = step.get_output(output);
  if (state.credit_count > state.withheld_count) {
    // A buffer without slots cannot keep a pushed part.
    return state.is_suspended == 0 ||
           (step.is_tracked() && step.get_capacity() == 0 &&
            has_served_push(step) &&
            step.get_view().template find_record<ClosedOutputRecord>(output) ==
                nullptr);
  }
  const Link& link = step.get_output_links()[output];
  if (link.credit_mode == CreditMode::kOnRequest &&
      state.request == Request::kNone) {
    state.request = needs_reply ? Request::kSent : Request::kQueued;
    step.send_over_link(link, {.kind = MessageKind::kRequest,
                               .flag = needs_reply,
                               .part = {.carrier_pool = 0,
                                        .variant = part.variant,
                                        .color = part.color}});
  }
  return false;
}

std::size_t select_output_by_share(AnyStep auto& step,
                                   std::span<const double> weights,
                                   std::uint64_t sent_count) {
  const std::size_t output =
      select_by_weight(weights, step.draw_bits(Purpose::kRouting, sent_count));
  return has_closed_dependency(step, output)
             ? std::ranges::max_element(weights) - weights.begin()
             : output;
}

// Applies Routing::kPercentage or kRoundRobin to the successors in service.
// Returns nothing if none of them has a share.
std::optional<std::size_t> select_open_output(Step& step,
                                              std::uint64_t sent_count) {
  const ObjectDefinition& object = step.get_object();
  const bool has_shares = object.routing == Routing::kPercentage;
  std::vector<double> weights(object.count_regular_outputs());
  std::vector<std::size_t> outputs;
  for (std::size_t output = 0; output < weights.size(); ++output) {
    if (step.get_view().find_record<ClosedOutputRecord>(output) != nullptr)
      continue;
    weights[output] = has_shares ? object.output_weights[output] : 1;
    if (weights[output] > 0) outputs.push_back(output);
  }
  if (outputs.empty()) return std::nullopt;
  return has_shares ? select_output_by_share(step, weights, sent_count)
                    : outputs[sent_count % outputs.size()];
}

}  // namespace

std::uint64_t count_routed_parts(const ObjectDefinition& object,
                                 const StateView& state) {
  std::uint64_t sent_count = 0;
  for (const OutputState& output :
       state.get_outputs().first(object.count_regular_outputs())) {
    sent_count += output.sent_count;
  }
  return sent_count;
}

std::size_t select_fixed_output(AnyStep auto& step, const Part& part) {
  const ObjectDefinition& object = step.get_object();
  if (object.routing == Routing::kVariant) {
    return object.attribute_outputs[part.variant];
  }
  if (object.routing == Routing::kColor) {
    return object.attribute_outputs[part.color];
  }
  const std::uint64_t sent_count = count_routed_parts(object, step.get_view());
  if (step.has_condition(kIsRevised) &&
      step.get_view().template count_records<ClosedOutputRecord>() > 0) {
    if (const auto output = select_open_output(step, sent_count))
      return *output;
  }
  if (object.routing == Routing::kPercentage)
    return select_output_by_share(step, object.output_weights, sent_count);
  return sent_count % object.count_regular_outputs();
}

std::optional<std::size_t> select_free_output(AnyStep auto& step, Part part) {
  const std::size_t output_count = step.get_object().count_regular_outputs();
  for (std::size_t output = 0; output < output_count; ++output) {
    if (acquire_credit(step, output, part, output + 1 < output_count))
      return output;
    // The reply arrives in this instant, and decides whether to look further.
    if (step.get_output(output).request == Request::kSent) break;
    // A part waits before a buffer without slots, but not in it.
    if (step.is_tracked() &&
        (step.get_capacity() != 0 || step.get_core().part_count == 0) &&
        await_sighting(step, output)) {
      break;
    }
  }
  return std::nullopt;
}

std::optional<std::size_t> find_required_output(AnyStep auto& step,
                                                const Part& part) {
  if (step.get_object().routing == Routing::kFirstFree) return std::nullopt;
  const std::size_t output = select_fixed_output(step, part);
  if (step.has_condition(kIsRevised) &&
      step.get_view().template find_record<ClosedOutputRecord>(output) !=
          nullptr) {
    return std::nullopt;
  }
  return output;
}

std::optional<std::size_t> select_output(AnyStep auto& step, const Slot& slot) {
  if (step.kIsLinear) {
    if (!acquire_credit(step, 0, slot.part, false)) return std::nullopt;
    return 0;
  }
  const std::optional<std::size_t> output =
      slot.verdict == Verdict::kRework ? step.get_object().outputs.size() - 1
                                       : find_required_output(step, slot.part);
  if (!output) return select_free_output(step, slot.part);
  if (acquire_credit(step, *output, slot.part, false)) return output;
  if (step.get_object().routing == Routing::kPercentage) {
    static_cast<Step&>(step).upsert_record<SelectedOutputRecord>().output =
        *output;
  }
  return step.is_tracked() ? divert_part(step, slot, *output) : std::nullopt;
}

void request_output(Step& step, const Part& part) {
  if (const auto output = find_required_output(step, part)) {
    acquire_credit(step, *output, part, false);
  } else {
    select_free_output(step, part);
  }
}

bool awaits_all_outputs(Step& step) {
  if (step.is_tracked() || step.get_object().routing == Routing::kPercentage)
    return false;
  for (std::size_t output = 0; output < step.get_object().outputs.size();
       ++output) {
    const OutputState& state = step.get_output(output);
    if (state.credit_count > state.withheld_count ||
        (step.get_output_links()[output].credit_mode ==
             CreditMode::kOnRequest &&
         state.request == Request::kNone)) {
      return false;
    }
  }
  return true;
}

std::uint32_t select_batch_part(const Step& step) {
  const StateView state = step.get_view();
  const auto batch = state.copy_record<BatchRecord>();
  if (batch.released_count >= step.get_parameters().batch_size) return 0;
  for (std::uint32_t position = 0; position < state.get_core().part_count;
       ++position) {
    if (state.get_slot(position).part.color == batch.color) return position;
  }
  return 0;
}

void count_batch_part(Step& step, const Part& part) {
  const std::uint32_t batch_size = step.get_parameters().batch_size;
  auto& batch = step.upsert_record<BatchRecord>();
  if (batch.color != part.color || batch.released_count >= batch_size) {
    batch = {.color = part.color};
  }
  ++batch.released_count;
}

template std::size_t select_fixed_output(Step&, const Part&);
template std::optional<std::size_t> select_output(Step&, const Slot&);
template std::optional<std::size_t> select_free_output(Step&, Part);
template std::optional<std::size_t> find_required_output(Step&, const Part&);

}  // namespace twinwarp::plant
