#include "kernel/event_context.h"

#include <cstring>
#include <stdexcept>

namespace twinwarp {

void EventContext::resize_state(std::size_t size) {
  if (size > kMaxStateSize) {
    throw std::length_error("size exceeds kMaxStateSize");
  }
  if (size == get_state_size()) return;
  if (log_ != nullptr) log_->save_size(*state_, kStateHeaderSize + size);
  state_->resize_bytes(kStateHeaderSize + size);
}

void EventContext::fail_object(std::uint32_t code) {
  if (get_failure_code(state_->get_bytes()) != 0) return;
  if (log_ != nullptr) log_->save_bytes(*state_, 0, sizeof(code));
  std::memcpy(state_->get_data(), &code, sizeof(code));
}

void EventContext::grow_outputs() {
  const std::size_t output_count = outputs_.size();
  outputs_.resize(2 * output_count + 1);
  next_output_ = &outputs_[output_count];
}

void EventContext::throw_out_of_range() {
  throw std::out_of_range("state access exceeds get_state_size()");
}

}  // namespace twinwarp
