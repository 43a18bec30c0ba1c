#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <utility>

#include "base/status.h"
#include "base/time.h"
#include "ingest/ingest.pb.h"

namespace twinwarp {

// Passes each pb::AdmitRequest to the current epoch. Keeps the undecided ones
// through a short change of epoch and repeats them, so that their writers see
// no error. Performs no I/O; each `now` is a running time.
class AdmissionDispatcher {
 public:
  using Admit =
      std::function<void(const pb::AdmitRequest&, Callback<pb::AdmitReply>)>;

  // How long requests wait after the end of an activated epoch. It spans a
  // recovery that another silent primary ends.
  static constexpr Duration kMaxWait = 500 * kMillisecond;

  // `refusal` is the result of a request that no epoch takes.
  explicit AdmissionDispatcher(absl::Status refusal)
      : refusal_(std::move(refusal)) {}

  void submit_request(pb::AdmitRequest message, Callback<pb::AdmitReply> reply,
                      Time now);
  // `admit` takes the requests from now on. `previous_epoch` is the last
  // activated one before `epoch`.
  void start_epoch(std::uint64_t epoch, std::uint64_t previous_epoch,
                   Admit admit);
  // Call for each epoch that fences this node, before the last one interrupts
  // its requests. `was_active`: that one was activated.
  void end_epoch(bool was_active, Time now);
  void expire_requests(Time now);
  // Whether an activated epoch has ended less than kMaxWait ago.
  bool is_waiting(Time now) const { return now < wait_end_time_; }

 private:
  struct Request {
    pb::AdmitRequest message;
    Callback<pb::AdmitReply> reply;
    // Those of an attempt that epoch_ interrupted; empty without one.
    std::string earlier_admissions;
  };
  using Entry = std::list<Request>::iterator;

  void start_attempt(Entry request);
  void finish_attempt(Entry request, absl::StatusOr<pb::AdmitReply> result);
  void send_result(Entry request, absl::StatusOr<pb::AdmitReply> result);
  void refuse_requests(bool includes_unstored);

  const absl::Status refusal_;
  // In the order of arrival.
  std::list<Request> requests_;
  // The last one that has started.
  std::uint64_t epoch_ = 0;
  // Null after its end.
  Admit admit_;
  Time wait_end_time_ = kMinTime;
};

}  // namespace twinwarp
