#include "scenario/thread_executor.h"

#include <pthread.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <memory>

#include "base/check.h"
#include "base/cooperative_yield.h"

namespace twinwarp {
namespace {

constexpr std::size_t kTaskQueueCapacity = 1024;

}  // namespace

ThreadExecutor::ThreadExecutor(std::size_t thread_count)
    : submitted_tasks_(kTaskQueueCapacity),
      completed_tasks_(kTaskQueueCapacity),
      submission_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_SEMAPHORE)),
      completion_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  TWINWARP_CHECK(thread_count > 0);
  TWINWARP_CHECK(submission_descriptor_ >= 0 && completion_descriptor_ >= 0);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this] { run_thread(); });
  }
}

ThreadExecutor::~ThreadExecutor() {
  is_stopping_ = true;
  eventfd_write(submission_descriptor_, threads_.size());
  for (std::thread& thread : threads_) thread.join();
  submitted_tasks_.consume_all(std::default_delete<Task>());
  completed_tasks_.consume_all(std::default_delete<Task>());
  close(submission_descriptor_);
  close(completion_descriptor_);
}

void ThreadExecutor::submit_task(Task task) {
  waiting_tasks_.push_back(std::make_unique<Task>(std::move(task)));
  submit_waiting_tasks();
}

void ThreadExecutor::submit_waiting_tasks() {
  // This bound leaves room in both queues, so no push fails.
  while (!waiting_tasks_.empty() && pending_count_ < kTaskQueueCapacity) {
    ++pending_count_;
    submitted_tasks_.push(waiting_tasks_.front().release());
    waiting_tasks_.pop_front();
    eventfd_write(submission_descriptor_, 1);
  }
}

Executor::Task* ThreadExecutor::pop_submitted_task() {
  const std::lock_guard lock(worker_mutex_);
  Task* task = nullptr;
  submitted_tasks_.pop(task);
  return task;
}

void ThreadExecutor::push_completed_task(Task* task) {
  {
    const std::lock_guard lock(worker_mutex_);
    completed_tasks_.push(task);
  }
  eventfd_write(completion_descriptor_, 1);
}

void ThreadExecutor::run_completions() {
  eventfd_t completed_count = 0;
  if (eventfd_read(completion_descriptor_, &completed_count) != 0) return;
  // The count bounds the loop although completions submit further tasks.
  for (; completed_count > 0; --completed_count) {
    Task* task = completed_tasks_.front();
    completed_tasks_.pop();
    --pending_count_;
    submit_waiting_tasks();
    std::unique_ptr<Task>(task)->on_completed();
  }
}

void ThreadExecutor::record_tick(Duration interval) {
  const Time now = clock_.get_monotonic_time();
  const Duration cpu_time = get_thread_cpu_time();
  const Duration length = now - std::exchange(last_tick_time_, now);
  const Duration busy_duration =
      cpu_time - std::exchange(last_tick_cpu_time_, cpu_time);
  if (pending_count_ == 0) return;
  duty_controller_.record_interval(length, length - interval - busy_duration);
  duty_ = std::min(duty_controller_.get_duty(), max_duty_);
  // A stall of the whole process counts as one interval.
  const Duration worker_cpu_time = read_worker_cpu_time();
  starvation_meter_.record_interval(
      interval,
      worker_cpu_time - std::exchange(last_worker_cpu_time_, worker_cpu_time));
}

Duration ThreadExecutor::read_worker_cpu_time() {
  Duration cpu_time = 0;
  for (std::thread& thread : threads_) {
    clockid_t clock_id = 0;
    TWINWARP_CHECK(pthread_getcpuclockid(thread.native_handle(), &clock_id) ==
                   0);
    cpu_time += read_system_clock(clock_id);
  }
  return cpu_time;
}

void ThreadExecutor::run_thread() {
  pthread_setname_np(pthread_self(), "scenario");
  const sched_param parameters{};
  if (const int error =
          pthread_setschedparam(pthread_self(), SCHED_IDLE, &parameters)) {
    spdlog::warn("scenarios run at normal priority: SCHED_IDLE: errno={}",
                 error);
  }
  yield_core();
  PauseSchedule pauses;
  while (!is_stopping_) {
    eventfd_t unit = 0;
    if (eventfd_read(submission_descriptor_, &unit) != 0) continue;
    Task* const task = pop_submitted_task();
    if (task == nullptr) continue;
    const Time ready_time = clock_.get_monotonic_time();
    std::this_thread::sleep_for(
        std::chrono::nanoseconds(pauses.get_resume_time() - ready_time));
    const Time start_time = clock_.get_monotonic_time();
    const Duration start_cpu_time = get_thread_cpu_time();
    task->work();
    const Duration cpu_time = get_thread_cpu_time() - start_cpu_time;
    const Time end_time = clock_.get_monotonic_time();
    pauses.record_task(start_time, end_time, duty_);
    times_.paused += start_time - ready_time;
    times_.running += cpu_time;
    times_.preempted += std::max<Duration>(end_time - start_time - cpu_time, 0);
    push_completed_task(task);
  }
}

}  // namespace twinwarp
