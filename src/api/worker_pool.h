#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/time.h"
#include "http/http.h"

namespace twinwarp {

// Runs CPU-intensive work off the protocol thread. Destruction waits for
// running work and drops everything else.
class WorkerPool {
 public:
  WorkerPool(boost::asio::io_context& io_context, std::size_t thread_count);
  ~WorkerPool();

  // Calls `work()` on a worker thread, then `done(result)` on the protocol
  // thread. `work` may use only what it owns and immutable data. If it throws,
  // `done` is not called, so its Responder answers 503. Both functions are
  // destroyed on the protocol thread.
  template <typename Work, typename Done>
  void run_task(Work work, Done done) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    enqueue_task(
        [result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, done = std::move(done)]() mutable {
          done(std::move(**result));
        });
  }

  // Like run_task, but calls both functions at once unless `is_cpu_intensive`.
  template <typename Work, typename Done>
  void run_task_if_cpu_intensive(bool is_cpu_intensive, Work work, Done done) {
    if (is_cpu_intensive) return run_task(std::move(work), std::move(done));
    done(work());
  }

  // Answers with the HttpResponse that `work()` returns on a worker thread.
  template <typename Work>
  void respond_from_worker(const Responder& responder, Work work) {
    run_task(std::move(work), [responder](HttpResponse response) {
      responder.send_response(std::move(response));
    });
  }

  // Calls `done` on the protocol thread after `delay`.
  void run_after(Duration delay, std::function<void()> done);

 private:
  void enqueue_task(std::function<void()> work, std::function<void()> done);

  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace twinwarp
