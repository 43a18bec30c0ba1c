#include "kernel/event_context.h"

#include <cstring>
#include <stdexcept>

namespace twinwarp {

void EventContext::fail_object(std::uint32_t code) {
  if (get_failure_code(storage_->bytes) != 0) return;
  std::memcpy(storage_->bytes.data(), &code, sizeof(code));
}

void EventContext::throw_out_of_range() {
  throw std::out_of_range("state access exceeds get_state_size()");
}

}  // namespace twinwarp
