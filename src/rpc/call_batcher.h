#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "base/status.h"
#include "base/task_queue.h"

namespace twinwarp {

// Keeps at most one call to a server in progress, so that a slow server gets
// fewer calls than a fast one. The requests that arrive meanwhile share later
// calls. A reply is thus always from a call that began after its request.
template <typename Request, typename Reply>
class CallBatcher {
 public:
  struct Operations {
    // Must call `done` within the timeout.
    std::function<void(const Request&, Duration timeout, Callback<Reply> done)>
        send_batch;
    // Returns false, and leaves `batch` unchanged, if it cannot serve
    // `request` too.
    std::function<bool(const Request& request, Request& batch)> merge_request;
    std::function<absl::Status()> create_timeout_error;
  };

  CallBatcher(TaskQueue& tasks, Operations operations)
      : tasks_(tasks), operations_(std::move(operations)) {}

  // `timeout` includes the wait for earlier calls. A batch is not sent once
  // all of its requests have timed out.
  void submit_request(const Request& request, Duration timeout,
                      Callback<Reply> done) {
    if (batches_.empty() ||
        !operations_.merge_request(request, batches_.back().request)) {
      batches_.push_back({request});
    }
    Batch& batch = batches_.back();
    batch.deadline =
        std::max(batch.deadline, tasks_.get_running_time() + timeout);
    const auto waiter = std::make_shared<Callback<Reply>>(std::move(done));
    batch.waiters.push_back(waiter);
    if (!is_calling_) return send_next_batch();
    tasks_.schedule_timer(timeout, lifetime_.guard_callback([this, waiter] {
      if (*waiter)
        std::exchange(*waiter, {})(operations_.create_timeout_error());
    }));
  }

 private:
  struct Batch {
    Request request;
    // The latest of its requests, in running time.
    Time deadline = kMinTime;
    // Each is empty after its timeout.
    std::vector<std::shared_ptr<Callback<Reply>>> waiters;
  };

  void send_next_batch() {
    const Time now = tasks_.get_running_time();
    while (is_calling_ && !batches_.empty() && batches_.front().deadline <= now)
      batches_.pop_front();
    is_calling_ = !batches_.empty();
    if (!is_calling_) return;
    Batch batch = std::move(batches_.front());
    batches_.pop_front();
    operations_.send_batch(
        batch.request, batch.deadline - now,
        lifetime_.guard_callback([this, waiters = std::move(batch.waiters)](
                                     const absl::StatusOr<Reply>& reply) {
          for (const auto& waiter : waiters) {
            if (*waiter) std::exchange(*waiter, {})(reply);
          }
          send_next_batch();
        }));
  }

  TaskQueue& tasks_;
  const Operations operations_;
  // Those that are not sent yet.
  std::deque<Batch> batches_;
  bool is_calling_ = false;
  const Lifetime lifetime_;
};

}  // namespace twinwarp
