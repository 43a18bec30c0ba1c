#pragma once

// The hand-off protocol. A part may cross a link only against a credit, which
// the receiver grants for a free slot; see CreditMode.

#include <optional>

#include "plant/state/step.h"

namespace twinwarp::plant {

// The live twin must keep up with the clock, so an object that has moved this
// many parts in one instant pauses.
inline constexpr std::uint32_t kMaxBurstSize = 1024;

// The cost of a burst grows with the `part_count` that earlier ones have put
// into states and into the directory, and so does the pause after it.
constexpr Duration get_burst_pause(std::int64_t part_count) {
  return 250 * kMillisecond * (1 + part_count / 32768);
}

// Handles a message that has crossed a link.
void handle_link_message(AnyStep auto& step, const Event& event,
                         const Message& message);

// Appends the part of `arrival`, with its arrival time and previous object.
void admit_part(AnyStep auto& step, const Slot& arrival);

// Returns the message that moves the part of `slot` to another object.
Message create_part_message(const AnyStep auto& step, MessageKind kind,
                            const Slot& slot);

void send_credits(AnyStep auto& step, std::size_t input, std::uint32_t count);
void receive_credits(AnyStep auto& step, std::size_t output,
                     std::uint32_t count);

// Returns the input whose queued request is to be served next.
std::optional<std::size_t> find_next_request(AnyStep auto& step);

// Lets the finished part at position 0 leave, if it can. Returns whether a part
// has left.
bool release_part(AnyStep auto& step);

// Ends the job at position 0 and sends a part by `output`, whatever the routing
// says. It arrives after `delay`. Requires: `output` has a credit.
void force_hand_off(Step& step, std::size_t output, Duration delay);

// Does everything that the state allows now: finishes and starts jobs, sends
// parts and credits, and sets the activity and the timer. Ends every event.
void advance_object(AnyStep auto& step);

// Handles kPartCredit. Returns the credit if another part would use it.
void receive_part_credit(Step& step, const Message& message);

}  // namespace twinwarp::plant
