#include "api/worker_pool.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <chrono>
#include <list>

namespace twinwarp {
namespace {

struct Task {
  std::function<void()> work;
  std::function<void()> done;
  std::optional<boost::asio::steady_timer> timer;
  bool has_failed = false;
};

}  // namespace

struct WorkerPool::State : std::enable_shared_from_this<State> {
  State(boost::asio::io_context& protocol_context, std::size_t thread_count)
      : io_context(protocol_context), threads(thread_count) {}

  // Returns a handler that completes `task` unless the pool has been destroyed.
  auto create_completion(std::list<Task>::iterator task) {
    return [weak_state = weak_from_this(), task](auto... /*error*/) {
      const auto state = weak_state.lock();
      if (!state) return;
      const Task completed = std::move(*task);
      state->tasks.erase(task);
      if (!completed.has_failed) completed.done();
    };
  }

  boost::asio::io_context& io_context;
  // Modified only on the protocol thread. Outlives `threads`.
  std::list<Task> tasks;
  boost::asio::thread_pool threads;
};

WorkerPool::WorkerPool(boost::asio::io_context& io_context,
                       std::size_t thread_count)
    : state_(std::make_shared<State>(io_context, thread_count)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::enqueue_task(std::function<void()> work,
                              std::function<void()> done) {
  const auto task = state_->tasks.insert(state_->tasks.end(),
                                         {std::move(work), std::move(done)});
  boost::asio::post(state_->threads,
                    [&io_context = state_->io_context, task,
                     completion = state_->create_completion(task)] {
                      try {
                        task->work();
                      } catch (const std::exception& error) {
                        spdlog::error("a request failed: {}", error.what());
                        task->has_failed = true;
                      }
                      boost::asio::post(io_context, completion);
                    });
}

void WorkerPool::run_after(Duration delay, std::function<void()> done) {
  const auto task =
      state_->tasks.insert(state_->tasks.end(), {.done = std::move(done)});
  task->timer.emplace(state_->io_context, std::chrono::nanoseconds(delay));
  task->timer->async_wait(state_->create_completion(task));
}

}  // namespace twinwarp
