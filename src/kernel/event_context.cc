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
  if (has_failed()) return;
  if (log_ != nullptr) log_->save_bytes(*state_, 0, sizeof(code));
  std::memcpy(state_->get_data(), &code, sizeof(code));
}

Payload& EventContext::refuse_event(std::uint32_t failure_code) {
  fail_object(failure_code);
  return refused_payload_;
}

void EventContext::throw_out_of_range() {
  throw std::out_of_range("state access exceeds get_state_size()");
}

}  // namespace twinwarp
