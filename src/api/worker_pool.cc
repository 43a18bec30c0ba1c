#include "api/worker_pool.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <list>

namespace twinwarp {
namespace {

// Two, so that one large request does not delay all others.
constexpr std::size_t kThreadCount = 2;

struct Task {
  std::function<void()> work;
  std::function<void()> done;
};

}  // namespace

struct WorkerPool::State {
  explicit State(boost::asio::io_context& protocol_context)
      : io_context(protocol_context) {}

  boost::asio::io_context& io_context;
  // Modified only on the protocol thread. Outlives `threads`.
  std::list<Task> tasks;
  boost::asio::thread_pool threads{kThreadCount};
};

WorkerPool::WorkerPool(boost::asio::io_context& io_context)
    : state_(std::make_shared<State>(io_context)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::enqueue_task(std::function<void()> work,
                              std::function<void()> done) {
  const auto task = state_->tasks.insert(state_->tasks.end(),
                                         {std::move(work), std::move(done)});
  auto complete_task = [weak_state = std::weak_ptr(state_), task] {
    const auto state = weak_state.lock();
    if (!state) return;
    const Task completed = std::move(*task);
    state->tasks.erase(task);
    completed.done();
  };
  boost::asio::post(state_->threads,
                    [&io_context = state_->io_context, task, complete_task] {
                      task->work();
                      boost::asio::post(io_context, complete_task);
                    });
}

}  // namespace twinwarp
