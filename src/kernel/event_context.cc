#include "kernel/event_context.h"

#include <algorithm>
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
  if (has_failed()) return;
  if (log_ != nullptr) log_->save_bytes(*state_, 0, sizeof(code));
  std::memcpy(state_->get_data(), &code, sizeof(code));
}

void EventContext::grow_outputs() {
  const std::size_t output_count = get_outputs().size();
  const bool is_default_buffer = first_output_ == outputs_.data();
  outputs_.resize(std::max(outputs_.size(), 2 * output_count + 1));
  if (!is_default_buffer) std::ranges::copy(get_outputs(), outputs_.begin());
  first_output_ = outputs_.data();
  next_output_ = first_output_ + output_count;
  output_limit_ = first_output_ + outputs_.size();
}

void EventContext::throw_out_of_range() {
  throw std::out_of_range("state access exceeds get_state_size()");
}

}  // namespace twinwarp
