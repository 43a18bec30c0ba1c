#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "api/worker_pool.h"
#include "base/clock.h"
#include "http/http.h"

namespace twinwarp {

// Computes a response that does not depend on its request at most once in an
// interval. Each request gets one whose computation began after its arrival.
class SharedResponse {
 public:
  SharedResponse(const Clock& clock, WorkerPool& timers,
                 std::function<void(const Responder&)> compute_response)
      : clock_(clock),
        timers_(timers),
        compute_response_(std::move(compute_response)) {}

  void set_interval(Duration interval) { interval_ = interval; }

  void add_request(const Responder& responder) {
    responders_.push_back(responder);
    if (responders_.size() > 1) return;
    const Duration delay =
        start_time_ + interval_ - clock_.get_monotonic_time();
    if (delay <= 0) return start_computation();
    timers_.run_after(delay, [this] { start_computation(); });
  }

 private:
  void start_computation() {
    start_time_ = clock_.get_monotonic_time();
    compute_response_(Responder([responders = std::exchange(responders_, {})](
                                    const HttpResponse& response) {
      for (const Responder& responder : responders)
        responder.send_response(response);
    }));
  }

  const Clock& clock_;
  WorkerPool& timers_;
  const std::function<void(const Responder&)> compute_response_;
  Duration interval_ = 0;
  // Monotonic; of the last computation.
  Time start_time_ = 0;
  // Those that wait for the next computation.
  std::vector<Responder> responders_;
};

}  // namespace twinwarp
