#include "plant/state/step.h"

#include <algorithm>

namespace twinwarp::plant {

void Step::reload_object() {
  set_condition(kIsRevised, true);
  object_ = CurrentObject(get_plant(), get_index(), get_view());
}

void Step::replace_link_states(std::span<const OutputState> outputs,
                               std::span<const InputState> inputs) {
  const std::size_t size = get_core().get_ring_offset() - sizeof(Core);
  erase_state_bytes(get_context(), sizeof(Core), size);
  get_core().output_count = outputs.size();
  get_core().input_count = inputs.size();
  insert_state_bytes(get_context(), sizeof(Core),
                     outputs.size_bytes() + inputs.size_bytes());
  for (std::size_t output = 0; output < outputs.size(); ++output) {
    get_output(output) = outputs[output];
  }
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    get_input(input) = inputs[input];
  }
}

Step& emplace_step(std::optional<Step>& step, const PlantModel& model,
                   EventContext& context) {
  return step.emplace(model, context);
}

void grow_ring(EventContext& context) {
  const Core core = context.read_state<Core>();
  const auto slots =
      context.modify_state_array<Slot>(core.get_ring_offset(), core.slot_count);
  std::rotate(slots.begin(), slots.begin() + core.first_slot, slots.end());
  const std::uint32_t added_count = 1 + core.slot_count / 4;
  insert_state_bytes(context, core.get_records_offset(),
                     added_count * sizeof(Slot));
  Core& grown = context.modify_state<Core>();
  grown.first_slot = 0;
  grown.slot_count += added_count;
}

void insert_state_bytes(EventContext& context, std::size_t offset,
                        std::size_t size) {
  const std::size_t tail_size = context.get_state_size() - offset;
  context.resize_state(offset + size + tail_size);
  std::byte* const tail =
      context.modify_state_array<std::byte>(offset, size + tail_size).data();
  std::memmove(tail + size, tail, tail_size);
  std::memset(tail, 0, size);
}

void erase_state_bytes(EventContext& context, std::size_t offset,
                       std::size_t size) {
  const std::size_t tail_size = context.get_state_size() - offset - size;
  std::byte* const tail =
      context.modify_state_array<std::byte>(offset, size + tail_size).data();
  std::memmove(tail, tail + size, tail_size);
  context.resize_state(offset + tail_size);
}

}  // namespace twinwarp::plant
