#include "plant/model/step.h"

#include <algorithm>

namespace twinwarp::plant {

void Step::reload_object() {
  set_condition(kIsRevised, true);
  object_ = CurrentObject(get_plant(), get_index(), get_view());
}

void Step::replace_link_states(std::span<const OutputState> outputs,
                               std::span<const InputState> inputs) {
  const std::size_t size = get_core().get_ring_offset() - sizeof(Core);
  get_core().output_count = get_core().input_count = 0;
  erase_bytes(sizeof(Core), size);
  get_core().output_count = outputs.size();
  get_core().input_count = inputs.size();
  insert_bytes(sizeof(Core), outputs.size_bytes() + inputs.size_bytes());
  for (std::size_t output = 0; output < outputs.size(); ++output) {
    get_output(output) = outputs[output];
  }
  for (std::size_t input = 0; input < inputs.size(); ++input) {
    get_input(input) = inputs[input];
  }
}

void Step::grow_ring() {
  const Core core = get_core();
  const auto slots = context_.modify_state_array<Slot>(core.get_ring_offset(),
                                                       core.slot_count);
  std::rotate(slots.begin(), slots.begin() + core.first_slot, slots.end());
  const std::uint32_t added_count = 1 + core.slot_count / 4;
  insert_bytes(core.get_records_offset(), added_count * sizeof(Slot));
  get_core().first_slot = 0;
  get_core().slot_count += added_count;
}

void Step::insert_bytes(std::size_t offset, std::size_t size) {
  const std::size_t tail_size = context_.get_state_size() - offset;
  context_.resize_state(offset + size + tail_size);
  std::byte* const tail =
      context_.modify_state_array<std::byte>(offset, size + tail_size).data();
  std::memmove(tail + size, tail, tail_size);
  std::memset(tail, 0, size);
  open_core();
}

void Step::erase_bytes(std::size_t offset, std::size_t size) {
  const std::size_t tail_size = context_.get_state_size() - offset - size;
  std::byte* const tail =
      context_.modify_state_array<std::byte>(offset, size + tail_size).data();
  std::memmove(tail, tail + size, tail_size);
  context_.resize_state(offset + tail_size);
  open_core();
}

}  // namespace twinwarp::plant
