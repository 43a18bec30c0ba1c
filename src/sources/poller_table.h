#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "consensus/register.pb.h"

// A poller closes its source after each poll. From its second poll on, a close
// starts an outage only if the next poll is overdue. See
// journal/outage-sources.md.
namespace twinwarp {

// The silence after which a writer that polls at `interval` has stopped.
inline Duration compute_poll_timeout(Duration interval, Duration max_hold) {
  return 2 * interval + max_hold;
}

// Returns the entry for `close`, whose watermark is its time, if it ends a
// poll. Unless the client states that with `is_poll`, the hold must have been
// brief. `hold_duration` is kMaxTime if it is unknown.
std::optional<pb::Poller> create_poller(const pb::ControlState& state,
                                        const pb::SourceLoss& close,
                                        bool is_poll, Duration hold_duration,
                                        Duration max_hold);
void record_poller(const pb::Poller& poller, pb::ControlState& state);
void erase_poller(const std::string& source, pb::ControlState& state);

bool has_overdue_poller(const pb::ControlState& state, Time now);
// Clears the deadlines that have passed at `now`, and returns their losses.
std::vector<pb::SourceLoss> take_overdue_closes(Time now,
                                                pb::ControlState& state);

}  // namespace twinwarp
