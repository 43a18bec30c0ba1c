#include "simulator/environment.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdio>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace twinwarp::simulator {

std::string format_offset(Time time) {
  if (time == kMinTime) return "none";
  if (time < kSimulationStart) {
    return "-" + format_offset(kSimulationStart + (kSimulationStart - time));
  }
  const Duration offset = time - kSimulationStart;
  return fmt::format("{}.{:09}", offset / kSecond, offset % kSecond);
}

class Environment::LogSink
    : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit LogSink(const Environment& environment)
      : environment_(environment) {}

 protected:
  // NOLINTBEGIN(readability-identifier-naming)
  void sink_it_(const spdlog::details::log_msg& message) override {
    environment_.print_line(
        fmt::format("  {}: {}", environment_.log_label_, message.payload));
  }
  void flush_() override {}
  // NOLINTEND(readability-identifier-naming)

 private:
  const Environment& environment_;
};

Environment::Environment(std::uint64_t seed, TraceLevel trace_level)
    : random_(seed), trace_level_(trace_level) {
  spdlog::default_logger()->sinks() = {std::make_shared<LogSink>(*this)};
  spdlog::set_level(trace_level == TraceLevel::kNone ? spdlog::level::off
                                                     : spdlog::level::debug);
}

Environment::~Environment() { spdlog::default_logger()->sinks().clear(); }

void Environment::schedule_task(Duration delay, std::function<void()> task) {
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const std::size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index] = std::move(task);
  timers_.push_back({time_ + delay, next_sequence_++, task_index});
  std::push_heap(timers_.begin(), timers_.end(), std::greater<>());
}

void Environment::run_for(Duration duration) {
  const Time end_time = time_ + duration;
  while (!timers_.empty() && timers_.front().time <= end_time) {
    std::pop_heap(timers_.begin(), timers_.end(), std::greater<>());
    const Timer timer = timers_.back();
    timers_.pop_back();
    time_ = timer.time;
    const std::function<void()> task = std::move(tasks_[timer.task_index]);
    free_task_indexes_.push_back(timer.task_index);
    task();
  }
  time_ = end_time;
}

bool Environment::run_until(Duration timeout,
                            absl::FunctionRef<bool()> is_done) {
  const Time deadline = time_ + timeout;
  while (!is_done()) {
    if (time_ >= deadline) return false;
    run_for(kMillisecond);
  }
  return true;
}

void Environment::add_to_fingerprint(std::string_view bytes) {
  fingerprint_ =
      XXH3_64bits_withSeed(bytes.data(), bytes.size(),
                           fingerprint_ + static_cast<std::uint64_t>(time_));
}

void Environment::print_line(std::string_view line) const {
  fmt::print("{} {}\n", format_offset(time_), line);
  // The trace must be complete if an invariant check aborts the process.
  std::fflush(stdout);
}

}  // namespace twinwarp::simulator
