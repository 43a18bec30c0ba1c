#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

namespace twinwarp {

// Runs CPU-heavy work off the protocol thread. Destruction waits for running
// work and drops everything else.
class WorkerPool {
 public:
  explicit WorkerPool(boost::asio::io_context& io_context);
  ~WorkerPool();

  // Calls `work()` on a worker thread, then `done(result)` on the protocol
  // thread. `work` may use only what it owns and immutable data, and must not
  // throw. Both functions are destroyed on the protocol thread.
  template <typename Work, typename Done>
  void run_task(Work work, Done done) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    enqueue_task(
        [result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, done = std::move(done)]() mutable {
          done(std::move(**result));
        });
  }

 private:
  void enqueue_task(std::function<void()> work, std::function<void()> done);

  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace twinwarp
