#pragma once

#include <fmt/format.h>

#include "cluster/timeouts.h"
#include "twin/twin_service.h"

namespace twinwarp {

// Fails with kUnavailable unless TwinService::has_current_switches.
inline absl::Status check_switches(const TwinService& service) {
  if (service.has_current_switches()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("node {} is not in the current epoch, and may lack a "
                  "revision of the plant",
                  service.get_node_index()));
}

// Succeeds if this node has every switch that was reported before the call.
inline void confirm_switches(TwinService& service, StatusCallback done) {
  service.get_commit_point(
      [&service, done = std::move(done)](const absl::StatusOr<Time>& time) {
        done(time.ok() ? check_switches(service) : time.status());
      });
}

// A later revision may accept a reading that `revision` has refused. So
// `submit`, which sends that request's watermark, runs only if there is none.
// Both together take at most kRequestTimeout.
template <typename Result>
void submit_if_newest_revision(
    TwinService& service, std::uint32_t revision,
    const std::function<void(Callback<Result>)>& submit,
    Callback<Result> done) {
  const auto finish = [pending = std::make_shared<Callback<Result>>(
                           std::move(done))](absl::StatusOr<Result> result) {
    if (*pending) std::exchange(*pending, nullptr)(std::move(result));
  };
  service.get_messenger().get_tasks().schedule_timer(kRequestTimeout, [finish] {
    finish(absl::UnavailableError("the readings are undecided"));
  });
  confirm_switches(service, [=, &service](const absl::Status& status) {
    if (!status.ok()) return finish(status);
    if (revision == get_newest_switch(service.get_genesis()).revision())
      return submit(finish);
    finish(absl::UnavailableError("the plant has changed during the request"));
  });
}

}  // namespace twinwarp
