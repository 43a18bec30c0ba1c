#pragma once

#include <unistd.h>

#include <utility>

#include "api/worker_pool.h"
#include "base/core_count.h"
#include "base/system_clock.h"
#include "query/query_scheduler.h"

namespace twinwarp {

// Finalizes whole-plant queries and exports on a thread that no more urgent
// work class waits for, and within the share of their own class.
class QueryWorker {
 public:
  QueryWorker(boost::asio::io_context& io_context, QueryScheduler& scheduler)
      : scheduler_(scheduler), pool_(io_context, /*thread_count=*/1) {
    // On Linux this affects only the calling thread.
    pool_.run_task([] { return nice(10); }, [](int /*niceness*/) {});
  }

  // As WorkerPool::run_task.
  template <typename Work, typename Done>
  void run_task(Work work, Done done) {
    auto timed_work = [work = std::move(work)]() mutable {
      const Duration start_time = get_thread_cpu_time();
      auto result = work();
      return std::pair(std::move(result), get_thread_cpu_time() - start_time);
    };
    auto charge = [this, done = std::move(done)](auto outcome) mutable {
      scheduler_.charge_time(outcome.second / core_count_);
      done(std::move(outcome.first));
    };
    scheduler_.post_step([this, timed_work = std::move(timed_work),
                          charge = std::move(charge)]() mutable {
      pool_.run_task(std::move(timed_work), std::move(charge));
    });
  }

  // As WorkerPool::respond_from_worker.
  template <typename Work>
  void respond_from_worker(const Responder& responder, Work work) {
    run_task(std::move(work),
             std::bind_front(&Responder::send_response, responder));
  }

 private:
  QueryScheduler& scheduler_;
  const Duration core_count_ = count_usable_cores();
  WorkerPool pool_;
};

}  // namespace twinwarp
